//! Figures and exit statuses of the sound history, whose timings are known.

use super::history::{CIRCLE, History, JOINER, at, visit};
use crate::record::{Fact, Motive, Outcome, Purpose, Requests, SocketSample, Traffic};

const JOIN: Purpose = Purpose::Join { block: 0, cold: false, misled: false };

#[test]
fn figures_follow_the_record_and_unexercised_ones_are_absent() {
    let report = History::sound().report();
    assert_eq!(report.exit_status(), 0, "{report}");
    assert_eq!(report.figures["join_p99_calm_ms"], 20.0);
    assert_eq!(report.figures["commit_p99_ms"], 10.0);
    assert_eq!(report.figures["handoff_done_s"], 0.5);
    assert_eq!(report.figures["recover_s"], 0.5);
    assert_eq!(report.joins["rush"].count, 1);
    for absent in
        ["join_p99_switch_ms", "join_p99_disturbed_ms", "reconnect_p99_ms", "write_gap_ms"]
    {
        assert!(!report.figures.contains_key(absent), "{absent}");
    }
}

#[test]
fn the_switch_and_the_write_gap_come_from_acknowledgements() {
    let mut history = History::sound();
    history.write(CIRCLE, 12.1, Motive::Traffic, Fact::Message);
    history.write(CIRCLE, 12.3, Motive::Traffic, Fact::Message);
    history.record.answers.writes.last_mut().unwrap().sent = at(12.15);
    for scheduled_s in [11.0, 11.2, 13.3, 13.4] {
        let join = visit(JOINER, JOIN, scheduled_s, Outcome::Finished);
        history
            .record
            .visits
            .push(crate::record::Visit { tenure: (scheduled_s > 13.0).into(), ..join });
    }
    let figures = history.report().figures;
    assert_eq!((figures["joins_in_switch"], figures["write_gap_ms"]), (2.0, 160.0));
}

#[test]
fn segments_count_only_with_every_replica_up_and_connections_always() {
    let mut history = History::sound();
    for second in 0..=25 {
        // The fault lasts from 9 s until the replica serves again at 10.5 s.
        let (segments, connections) = if second == 10 { (9_000, 70) } else { (10 * second, 5) };
        let at = at(second as f64);
        history.record.sockets.push(SocketSample {
            server: 0,
            replica: 1,
            at,
            traffic: Traffic { segments, ..Traffic::default() },
            connections,
        });
    }
    let figures = history.report().figures;
    assert_eq!(
        (figures["authority_segments_per_s"], figures["authority_connections"]),
        (205.0, 70.0)
    );
}

#[test]
fn a_homes_sockets_are_reported_and_are_no_authoritys() {
    let mut history = History::sound();
    history.record.sockets.extend((0..=20).map(|second| {
        let sent_bytes = if (6..=10).contains(&second) { 5_000 } else { 1_000 };
        let traffic =
            Traffic { sent_bytes, data_segments: 50, retransmitted: 1, ..Traffic::default() };
        SocketSample { server: 2, replica: 0, at: at(second.into()), traffic, connections: 9 }
    }));
    let report = history.report();
    let home = &report.network.replicas[0];
    assert_eq!((home.mean_sent_bytes_per_s, home.peak_sent_bytes_per_s), (2_000, 5_000));
    assert_eq!((home.retransmitted_segments, home.retransmitted_percent), (21, 2.0));
    assert!(!report.figures.contains_key("authority_connections"));
}

#[test]
fn amplification_is_not_hidden_by_calm_times_or_by_reopened_tails() {
    let mut history = History::sound();
    // From 8 s until 13.5 s users make one write and one join.
    let reopened = Purpose::Resume { quiet_since: None };
    let visits = [JOIN, reopened].map(|purpose| visit(JOINER, purpose, 9.5, Outcome::Finished));
    history.record.visits.extend(visits);
    let requests = |(at_s, count)| Requests { server: 0, at: at(at_s), count };
    history.record.requests.extend([(7.0, 100), (9.0, 3), (13.0, 4), (14.0, 100)].map(requests));
    assert_eq!(history.report().figures["amplification"], 3.5);
}

#[test]
fn exit_statuses_rank_gates_over_voids_over_budgets() {
    let mut history = History::sound();
    history.record.visits[0].ended = at(1.2);
    assert_eq!(history.report().exit_status(), 3);
    history.record.visits[0].began = at(1.15);
    assert_eq!(history.report().exit_status(), 4);
    (history.record.visits[0].outcome, history.record.visits[0].ended) =
        (Outcome::Unfinished, at(9.0));
    let report = history.report();
    assert_eq!((report.exit_status(), report.joins["rush"].unfinished), (1, 1));
    assert_eq!(report.figures["join_p99_calm_ms"], f64::MAX);
}

#[test]
fn the_plot_marks_events_and_keeps_names_as_text() {
    let mut history = History::sound();
    history.plan.scenario.name = "<script>".into();
    let svg = crate::report::plot(&history.plan, &history.record, &[]);
    assert!(svg.contains(">handoff<") && svg.contains(">kill<") && !svg.contains("<script>"));
}

#[test]
fn a_run_that_lacked_sockets_is_void_unless_an_answer_was_wrong() {
    let mut history = History::sound();
    history.record.sockets_lacked = 1;
    history.record.visits[0].ended = at(9.0);
    let report = history.report();
    assert_eq!(report.exit_status(), 4);
    assert_eq!(report.void.unwrap(), "the lab lacked a socket 1 times");
    history.record.answers.runs[1].id_sum ^= 1;
    assert_eq!(history.report().exit_status(), 1);
}

#[test]
fn a_server_that_waits_for_its_operator_misses_no_budget() {
    let missed = |is_beyond_brief, server| {
        let mut history = History::sound();
        let scenario = &mut history.plan.scenario;
        scenario.faults[0].beyond_brief = is_beyond_brief;
        scenario.budget.extend(["commit_p99_ms", "write_gap_ms"].map(|key| (key.into(), 100.0)));
        (history.record.faults[0].server, history.record.faults[0].recovered) = (server, None);
        for sent_s in [9.5, 16.0] {
            history.write(CIRCLE, sent_s, Motive::Traffic, Fact::Message);
            history.record.answers.writes.last_mut().unwrap().answered += at(2.0);
        }
        let budgets = history.report().budgets.into_iter();
        Vec::from_iter(budgets.filter(|one| one.1.met == Some(false)).map(|one| one.0))
    };
    assert_eq!(missed(false, 0), ["commit_p99_ms", "recover_s", "write_gap_ms"]);
    assert_eq!(missed(true, 0), [""; 0]);
    // Everyone else keeps their budgets.
    let history = History::sound();
    assert_ne!(history.plan.federation.home(history.owner), 2);
    assert!(missed(true, 2).contains(&"commit_p99_ms".into()));
}

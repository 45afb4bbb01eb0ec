//! What excuses a late request or a crash, and what a run must have recorded.

use super::history::{GROUPWIDE, History, JOINER, at, join, visit};
use super::{Gate::*, plant};
use crate::record::*;
use crate::scenario::SlowClients;

/// The join that arrived at 1 s, and was due at 3 s, is still unfinished at the end.
fn leave_unfinished(history: &mut History) {
    let join = &mut history.record.visits[0];
    (join.outcome, join.ended) = (Outcome::Unfinished, at(25.0));
}

#[test]
fn a_removal_excuses_a_join_only_before_its_deadline() {
    let removed = |sent_s| {
        move |history: &mut History| {
            leave_unfinished(history);
            let mut ban = history.record.answers.writes[4].clone();
            (ban.fact, ban.entry, ban.answer) = (Fact::Ban(JOINER), 0xbad, Answer::Unknown);
            history.record.answers.writes.push(Write { sent: at(sent_s), ..ban });
        }
    };
    plant(&[], removed(2.9));
    plant(&[EveryoneIn, Paging], removed(19.0));
    let mut history = History::sound();
    removed(19.0)(&mut history);
    assert_eq!(history.report().joins["rush"].unfinished, 1);
}

#[test]
fn a_removal_that_a_rejoin_undid_excuses_nothing() {
    let reconnect = |scheduled_s| {
        move |history: &mut History| {
            history.write(GROUPWIDE, 13.0, Motive::Control, Fact::Remove(JOINER));
            history.append(GROUPWIDE, join(JOINER));
            history.record.answers.runs[1].kind = super::TAIL;
            let visits = &mut history.record.visits;
            visits.push(visit(JOINER, Purpose::Rejoin, 14.0, Outcome::Finished));
            visits.push(visit(JOINER, Purpose::Reconnect, scheduled_s, Outcome::Refused));
        }
    };
    plant(&[], reconnect(13.5));
    plant(&[EveryoneIn, Paging], reconnect(15.0));
    plant(&[EveryoneIn, Paging], reconnect(11.0));
}

#[test]
fn a_later_ban_does_not_excuse_refusing_a_commit() {
    let refuse = |sent_s, answer| {
        move |history: &mut History| {
            let (author, first) = (history.banned, history.record.answers.writes[0].clone());
            let (sent, answered) = (at(sent_s), at(sent_s + 0.01));
            let write = Write { author, entry: 0xbad, sent, answered, answer, ..first };
            history.record.answers.writes.push(write);
        }
    };
    for answer in [Answer::Refused, Answer::NotMember] {
        plant(&[], refuse(6.0, answer));
        plant(&[EveryoneIn], refuse(5.0, answer));
    }
}

#[test]
fn an_overload_does_not_excuse_a_join_that_was_late_before_it() {
    let overload = |from_s| {
        move |history: &mut History| {
            leave_unfinished(history);
            let block = &mut history.plan.scenario.pagers[0];
            (block.beyond_brief, block.from_s) = (true, from_s);
        }
    };
    plant(&[], overload(2.0));
    plant(&[EveryoneIn], overload(10.0));
}

#[test]
fn a_slow_client_that_reconnects_is_held_to_the_deadline() {
    plant(&[EveryoneIn, Paging], |history| {
        let slow: SlowClients = toml::from_str("share = 1.0\nkbit_s = 64").unwrap();
        history.plan.scenario.slow_clients.push(slow);
        let late = visit(JOINER, Purpose::Reconnect, 5.0, Outcome::Finished);
        history.record.visits.push(Visit { ended: at(7.1), ..late });
    });
}

#[test]
fn a_fault_beyond_the_brief_excuses_only_its_own_server_and_no_earlier_lateness() {
    let crash = |server| {
        move |history: &mut History| {
            history.plan.scenario.faults[0].beyond_brief = true;
            history.record.crashes.push(Crash { server, text: "ended by itself".into() });
        }
    };
    plant(&[], crash(0));
    plant(&[EveryoneIn], crash(2));
    plant(&[EveryoneIn, Paging], |history| {
        history.plan.scenario.faults[0].beyond_brief = true;
        leave_unfinished(history);
    });
}

#[test]
fn a_run_that_did_not_record_what_its_scenario_asks_for_is_void() {
    let void = |lose: fn(&mut Record)| {
        let mut history = History::sound();
        lose(&mut history.record);
        let report = history.report();
        assert_eq!(report.exit_status(), 4, "{report}");
        report.void.unwrap()
    };
    let unread = "what 1 clients read is not in the record";
    let no_reads: fn(&mut Record) = |record| {
        (record.answers.runs, record.answers.snapshots, record.pagers) = Default::default();
    };
    assert_eq!(void(no_reads), unread);
    assert_eq!(void(|record| record.answers.snapshots.clear()), unread);
    assert_eq!(void(|record| drop(record.answers.runs.remove(0))), unread);
    assert_eq!(void(|record| drop(record.answers.runs.remove(1))), unread);
    assert_eq!(void(|record| record.answers.runs.truncate(3)), unread);
    assert_eq!(void(|record| record.faults.clear()), "fault 1 was never made");
    assert_eq!(void(|record| record.handoffs.clear()), "handoff 1 was never ordered");
    let unseen = "the scenario exercises the gate hidden, which checked nothing";
    assert_eq!(void(|record| record.answers.sightings.clear()), unseen);
}

#[test]
fn a_run_whose_switch_comes_after_its_rush_is_void() {
    let void = |from_s, to_s| {
        let mut history = History::sound();
        let scenario = &mut history.plan.scenario;
        scenario.budget.insert("join_p99_switch_ms".into(), 400.0);
        scenario.joins[0].shape.0.push(crate::scenario::Segment::Spike { from_s, to_s, count: 1 });
        history.report().void
    };
    // The handoff is ordered at 12 s, and ends at 12.5 s.
    assert_eq!(void(10.0, 12.2).unwrap(), "the switch at 12.5 s missed the joins \"rush\"");
    assert_eq!((void(10.0, 14.0), void(1.0, 5.0)), (None, None));
}

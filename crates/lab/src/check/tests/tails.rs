//! Figures of tails that a fault stalls. The sound history's fault lasts from 9 s until 10 s.

use super::history::{GROUPWIDE, History, JOINER, at, visit};
use crate::record::*;

/// The position of the commit that is acknowledged at 9.21 s.
const OWED: u64 = 16;

fn figure(key: &str, stall: impl FnOnce(&mut History)) -> Option<f64> {
    let mut history = History::sound();
    history.plan.scenario.budget.insert("tail_lag_p99_ms".into(), 100.0);
    history.write(GROUPWIDE, 9.2, Motive::Traffic, Fact::Message);
    stall(&mut history);
    history.report().figures.get(key).copied()
}

fn delay(quiet_s: f64, first: (u64, Micros), is_delivered: bool) -> impl FnOnce(&mut History) {
    let (quiet_since, last) = (at(quiet_s), is_delivered.then_some(first));
    let delay = Delay { reader: JOINER, stream: GROUPWIDE, quiet_since, first, last };
    move |history| history.record.delays.push(delay)
}

#[test]
fn a_stalled_tail_is_timed_from_the_fault_whether_or_not_its_client_noticed() {
    let reconnect = |stall| figure("reconnect_p99_ms", stall);
    assert_eq!(reconnect(delay(8.0, (OWED, at(17.0)), true)), Some(8_000.0));
    assert_eq!(reconnect(delay(8.0, (OWED, at(15.0)), false)), Some(6_000.0));
    assert_eq!(reconnect(delay(8.0, (OWED, at(9.3)), true)), None);
    assert_eq!(reconnect(delay(8.0, (OWED + 1, at(20.0)), false)), None);
}

#[test]
fn a_tail_that_its_client_reopens_late_is_timed_from_the_fault_if_it_was_quiet_since() {
    let reopen = |quiet_s: Option<f64>| {
        let purpose = Purpose::Resume { quiet_since: quiet_s.map(at) };
        let reopened = visit(JOINER, purpose, 10.9, Outcome::Finished);
        figure("reconnect_p99_ms", |history| history.record.visits.push(reopened))
    };
    assert_eq!(reopen(Some(8.0)), Some(1_920.0));
    assert_eq!(reopen(Some(10.5)), Some(20.0));
    assert_eq!(reopen(None), Some(20.0));
}

#[test]
fn after_the_loss_of_a_whole_server_a_tail_is_timed_from_its_end() {
    let took = figure("reconnect_p99_ms", |history| {
        history.record.faults[0].whole_server = true;
        delay(8.0, (OWED, at(17.0)), true)(history);
    });
    assert_eq!(took, Some(7_000.0));
}

#[test]
fn a_commit_that_a_tail_never_delivered_counts_in_its_lag() {
    assert_eq!(figure("tail_lag_p99_ms", delay(2.0, (12, at(5.01)), false)), Some(2_000.0));
}

#[test]
fn recovery_waits_for_the_tails_and_sees_a_relapse() {
    let late = |sent_s| {
        move |history: &mut History| {
            (history.record.handoffs, history.plan.scenario.handoffs) = Default::default();
            history.plan.scenario.budget.insert("recover_s".into(), 5.0);
            history.write(GROUPWIDE, sent_s, Motive::Traffic, Fact::Message);
            let delivery =
                Delivery { reader: JOINER, stream: GROUPWIDE, position: OWED + 1, at: at(17.0) };
            history.record.deliveries.push(delivery);
        }
    };
    assert_eq!(figure("recover_s", late(10.85)), Some(0.9));
    assert_eq!(figure("recover_s", late(12.85)), Some(2.9));
}

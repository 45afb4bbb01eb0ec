//! Figures about the moments around handoffs and faults.

use rustc_hash::FxHashMap;

use super::figures::Measured;
use super::samples::{Samples, latency};
use crate::check::timeline::{self, NEVER};
use crate::plan::{GroupNumber, Micros, SECOND, micros};
use crate::record::{Answer, Outcome, Purpose};

/// Service is calm from the start of a window of this length that meets the calm budgets.
const RECOVERY_WINDOW: Micros = SECOND;
const RECOVERY_STEP: Micros = SECOND / 10;

/// The latencies of the joins that arrived from a second before an old tenure's last
/// acknowledgement until a second after the next tenure's first.
pub(super) fn joins_in_switch(run: &Measured) -> Samples {
    let record = run.record;
    let receipts = record.answers.writes.iter().filter_map(|write| {
        Some((run.plan.stream(write.stream).group, write.receipt()?.tenure, write.answered))
    });
    let joined = record.visits.iter().filter(|visit| {
        visit.outcome == Outcome::Finished && matches!(visit.purpose, Purpose::Join { .. })
    });
    // A slow client hears of its acknowledgement long after it was given.
    let joined = joined.filter(|join| run.plan.slowness(join.user).is_none());
    let mut acknowledged = FxHashMap::default();
    for (group, tenure, at) in receipts.chain(joined.map(|one| (one.group, one.tenure, one.ended)))
    {
        let (first, last) = acknowledged.entry((group, tenure)).or_insert((at, at));
        (*first, *last) = (at.min(*first), at.max(*last));
    }
    let mut windows = FxHashMap::<GroupNumber, Vec<_>>::default();
    for handoff in record.handoffs.iter().filter(|handoff| handoff.done) {
        let times = |tenure| acknowledged.get(&(handoff.group, tenure));
        let last = times(handoff.tenure).map_or(handoff.requested, |times| times.1);
        let first = times(handoff.tenure + 1).map_or(handoff.ended, |times| times.0);
        let window = last.min(first) - SECOND..=last.max(first) + SECOND;
        windows.entry(handoff.group).or_default().push(window);
    }
    let joins = run.joins_where(|_| true).filter(|join| {
        windows.get(&join.group).into_iter().flatten().any(|span| span.contains(&join.scheduled))
    });
    joins.map(latency).collect()
}

/// The times in which a group had commits waiting and acknowledged none, around each handoff and
/// each fault of one replica.
pub(super) fn write_gaps(run: &Measured) -> Samples {
    let recover = micros(run.plan.scenario.recover_s());
    let mut writes = FxHashMap::<GroupNumber, Vec<_>>::default();
    for write in &run.record.answers.writes {
        let ended = if write.answer == Answer::Unknown { NEVER } else { write.answered };
        let group = run.plan.stream(write.stream).group;
        if !run.timeline.lapses(write.sent, write.answered)
            && !run.timeline.is_beyond_brief(Some(write.author), group, write.answered)
        {
            writes.entry(group).or_default().push((ended, write.sent));
        }
    }
    let mut gaps = Vec::new();
    for (group, mut writes) in writes {
        let handoffs = run.record.handoffs.iter().filter(|handoff| handoff.group == group);
        let mut windows = Vec::from_iter(handoffs.map(|one| (one.requested, one.ended + recover)));
        for fault in run.record.faults.iter().filter(|fault| !fault.whole_server) {
            let ended = fault.ended.unwrap_or(fault.began) + recover;
            if run.timeline.governs(fault.server, group, fault.began, ended) {
                windows.push((fault.began, ended));
            }
        }
        let outages = Vec::from_iter(run.timeline.outages(None, group));
        writes.sort_unstable();
        // A write that never got an answer would make every later quiet spell look like a gap.
        let unanswered = writes.partition_point(|write| write.0 < NEVER);
        writes.truncate(unanswered + 1);
        let mut waiting_since = NEVER;
        for index in (0..writes.len()).rev() {
            let (to, sent) = writes[index];
            let previous = index.checked_sub(1).map_or(Micros::MIN, |index| writes[index].0);
            if to == NEVER && sent < previous {
                continue;
            }
            waiting_since = waiting_since.min(sent);
            let from = waiting_since.max(previous);
            let overlaps = |span: &(Micros, Micros)| span.0 <= to && from <= span.1;
            if windows.iter().any(overlaps) && !outages.iter().any(overlaps) {
                gaps.push(to - from);
            }
        }
    }
    gaps.into_iter().collect()
}

/// How long it took, after each handoff, fault and overload, to meet the calm budgets again, and
/// for each struck replica to serve again.
pub(super) fn recoveries(run: &Measured) -> Samples {
    let joins = Vec::from_iter(run.joins.iter().map(|join| (join.scheduled, latency(join))));
    let budget = &run.plan.scenario.budget;
    let limits = [
        ("join_p99_calm_ms", &joins),
        ("commit_p99_ms", &run.commits),
        ("tail_lag_p99_ms", &run.tail_lags),
        ("heads_lag_p99_ms", &run.heads_lags),
    ];
    let limits = limits.iter().filter_map(|(key, requests)| Some((*budget.get(*key)?, *requests)));
    let limits = Vec::from_iter(limits);
    let is_calm = |from: &Micros| {
        limits.iter().all(|(limit_ms, requests)| {
            let index = |at| requests.partition_point(|request| request.0 < at);
            let window = &requests[index(*from)..index(from + RECOVERY_WINDOW)];
            let p99_ms = Samples::from_iter(window.iter().map(|request| request.1)).p99_ms();
            p99_ms.is_none_or(|p99_ms| p99_ms <= *limit_ms)
        })
    };
    let events = Vec::from_iter(timeline::events(run.record).chain(timeline::overloads(run.plan)));
    let recover = micros(run.plan.scenario.recover_s());
    let calm_again = events.iter().filter(|_| !limits.is_empty()).map(|&(_, ended)| {
        // Until the disturbed period ends, no calm figure would show a relapse.
        let next = events.iter().map(|event| event.0).filter(|began| *began > ended).min();
        let until = (ended + recover).min(next.unwrap_or(NEVER) - SECOND) - RECOVERY_WINDOW;
        let mut early =
            (0..=(until - ended) / RECOVERY_STEP).map(|step| ended + step * RECOVERY_STEP);
        let relapse = early.rfind(|start| !is_calm(start)).unwrap_or(ended);
        let mut starts = (0..).map(|step| relapse + step * RECOVERY_STEP);
        starts.find(is_calm).map_or(NEVER, |start| start - ended)
    });
    let whole_again = run
        .record
        .faults
        .iter()
        .filter(|fault| {
            !run.timeline.is_struck_beyond_brief(fault.server, fault.recovered.unwrap_or(NEVER))
        })
        .filter_map(|fault| Some(fault.recovered.unwrap_or(NEVER) - fault.ended?));
    calm_again.chain(whole_again).collect()
}

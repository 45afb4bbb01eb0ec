//! Whether the record holds what the scenario asked for. A gate cannot fail on what it never saw.

use rustc_hash::FxHashSet;

use super::{Gate, Gates};
use crate::plan::{Plan, SECOND, micros};
use crate::record::*;
use crate::scenario::Segment;

/// Names something that the run should have done or recorded, and did not.
pub fn find_unrecorded(plan: &Plan, record: &Record, gates: &Gates) -> Option<String> {
    let unrecorded = events(plan, record).or_else(|| reads(plan, record));
    unrecorded.or_else(|| checks(plan, record, gates)).or_else(|| missed_rush(plan, record))
}

/// A handoff that outlasts the joins that it was ordered among would switch in peace, and score well.
fn missed_rush(plan: &Plan, record: &Record) -> Option<String> {
    plan.scenario.budget.get("join_p99_switch_ms")?;
    record.handoffs.iter().filter(|handoff| handoff.done).find_map(|handoff| {
        let block = plan.scenario.joins.iter().position(|joins| {
            let is_on = |at| {
                let mut spans = joins.shape.0.iter().map(Segment::span_s);
                spans.any(|(from_s, to_s)| (micros(from_s)..=micros(to_s)).contains(&at))
            };
            plan.family_named(&joins.group).contains(&handoff.group)
                && is_on(handoff.requested)
                && !is_on(handoff.ended + SECOND)
        })?;
        let (label, at_s) = (plan.scenario.join_label(block), handoff.ended as f64 / SECOND as f64);
        Some(format!("the switch at {at_s:.1} s missed the joins {label:?}"))
    })
}

fn events(plan: &Plan, record: &Record) -> Option<String> {
    let scenario = &plan.scenario;
    let is_made = |block: &usize| record.faults.iter().any(|fault| fault.block == *block);
    if let Some(block) = (0..scenario.faults.len()).find(|block| !is_made(block)) {
        return Some(format!("fault {} was never made", block + 1));
    }
    let is_ordered = |block: &usize| record.handoffs.iter().any(|handoff| handoff.block == *block);
    if let Some(block) = (0..scenario.handoffs.len()).find(|block| !is_ordered(block)) {
        return Some(format!("handoff {} was never ordered", block + 1));
    }
    // An overload is not offered in full, and a twin run leaves out joins that might not happen.
    let visited = FxHashSet::from_iter(record.visits.iter().map(|one| (one.group, one.user)));
    let missing = plan.joins.iter().filter(|join| {
        let is_optional = scenario.joins[join.arrival.block as usize].beyond_brief
            || join.abandon && scenario.twin.is_some();
        !is_optional && !visited.contains(&(join.arrival.group, join.user))
    });
    if let count @ 1.. = missing.count() {
        return Some(format!("{count} joins were never made"));
    }
    let is_traffic = |write: &Write| write.motive != Motive::Control;
    let is_certain = |commit: &crate::plan::PlannedCommit| {
        scenario.commits[commit.arrival.block as usize].who == crate::scenario::Who::Any
    };
    let is_idle =
        plan.commits.iter().any(is_certain) && !record.answers.writes.iter().any(is_traffic);
    is_idle.then(|| "no commit was ever sent".into())
}

/// Whoever got online has a snapshot and a tail, a joiner has a first screen, and a pager its pages.
fn reads(plan: &Plan, record: &Record) -> Option<String> {
    let readers = |is_kind: fn(ReadKind) -> bool| {
        let runs = record.answers.runs.iter().filter(|run| is_kind(run.kind));
        FxHashSet::from_iter(runs.map(|run| (plan.stream(run.stream).group, run.reader)))
    };
    let snapshots = record.answers.snapshots.iter().map(|one| (one.group, one.reader));
    let snapshots = FxHashSet::from_iter(snapshots);
    let tails = readers(|kind| matches!(kind, ReadKind::Tail(_) | ReadKind::LastingTail(..)));
    let screens = readers(|kind| matches!(kind, ReadKind::Screen(..)));
    let pages = readers(|kind| kind == ReadKind::Page);
    let wants_screens = plan.scenario.clients.first_screen_commits > 0;
    let lost = record.answers.lost_snapshots.iter().map(|one| (one.group, one.reader));
    let lost = FxHashSet::from_iter(lost);
    let online = record.visits.iter().filter(|visit| {
        visit.outcome == Outcome::Finished && !lost.contains(&(visit.group, visit.user))
    });
    let unread = online.filter(|visit| {
        let who = (visit.group, visit.user);
        let is_owed_screen = wants_screens && matches!(visit.purpose, Purpose::Join { .. });
        !snapshots.contains(&who)
            || !tails.contains(&who)
            || is_owed_screen && !screens.contains(&who)
    });
    let pagers = record.pagers.iter().filter(|pager| pager.slots > 0);
    let count =
        unread.count() + pagers.filter(|one| !pages.contains(&(one.group, one.user))).count();
    (count > 0).then(|| format!("what {count} clients read is not in the record"))
}

fn checks(plan: &Plan, record: &Record, gates: &Gates) -> Option<String> {
    let has_readers = !plan.joins.is_empty()
        || !plan.reconnects.is_empty()
        || plan.groups.iter().any(|group| !group.online.is_empty());
    let is_read_back = !record.answers.final_streams.is_empty();
    let is_exercised = |gate| match gate {
        Gate::Authority | Gate::Atomic => has_readers,
        Gate::Paging => !plan.pagers.is_empty(),
        _ => is_read_back,
    };
    let is_idle = |gate| gates.tally(gate).checked + gates.tally(gate).beyond_brief == 0;
    let idle = Gate::ALL.into_iter().find(|(gate, _)| is_exercised(*gate) && is_idle(*gate));
    idle.map(|(_, key)| format!("the scenario exercises the gate {key}, which checked nothing"))
}

//! What a rescue takes out of a run's record, and what it cost.

use rustc_hash::FxHashSet;

use crate::plan::Plan;
use crate::record::*;

/// The rescues that were done.
pub fn done<'a>(plan: &'a Plan, record: &'a Record) -> impl Iterator<Item = &'a Handoff> {
    record.handoffs.iter().filter(|one| one.done && plan.scenario.handoffs[one.block].rescue)
}

/// Treats what the rescues have declared lost as never made. Returns how long before its fault the
/// oldest such commit was saved, if there was a rescue.
pub fn apply(plan: &Plan, starting: &[StartingStream], record: &mut Record) -> Option<Micros> {
    let rescues = Vec::from_iter(done(plan, record).cloned());
    let ordered = Vec::from_iter(rescues.iter().map(|it| (it.group, it.tenure + 1, it.requested)));
    ordered.first()?;
    let group_of = |stream| plan.stream(stream).group;
    let lost = record.answers.apply_losses(starting, group_of, &ordered);

    // Whoever's admission or removal is lost may rightly be refused, or get in.
    let snapshots = &record.answers.lost_snapshots;
    let readers = FxHashSet::from_iter(snapshots.iter().map(|it| (it.group, it.reader)));
    let has_lost_join = |it: &&Visit| {
        matches!(it.purpose, Purpose::Join { .. } | Purpose::SecondDevice | Purpose::Rejoin)
            && readers.contains(&(it.group, it.user))
    };
    let removed = lost.iter().filter_map(|write| match write.fact {
        Fact::Remove(user) | Fact::Ban(user) => Some((group_of(write.stream), user)),
        _ => None,
    });
    let joined = record.visits.iter().filter(has_lost_join).map(|it| (it.group, it.user));
    let unsure = FxHashSet::from_iter(joined.chain(removed));
    for visit in record.visits.iter_mut().filter(|it| unsure.contains(&(it.group, it.user))) {
        visit.circles.clear();
        if visit.outcome == Outcome::Refused || visit.purpose == Purpose::BannedRejoin {
            visit.outcome = Outcome::Abandoned;
        }
    }

    let reach = |rescue: &Handoff| {
        let faults = record.faults.iter().filter(|fault| {
            (fault.server, fault.whole_server) == (rescue.from, true)
                && fault.ended.is_none_or(|ended| ended >= rescue.requested)
        });
        let struck = faults.map(|fault| fault.began).fold(rescue.requested, Micros::min);
        let saved = lost.iter().map(|write| (group_of(write.stream), write.answered));
        let saved = saved.chain(snapshots.iter().map(|it| (it.group, it.received)));
        struck - saved.filter(|it| it.0 == rescue.group).map(|it| it.1).fold(struck, Micros::min)
    };
    let reach = rescues.iter().map(reach).max();
    record.notes.push(format!(
        "rescues lost {} writes, and heads of {} snapshots",
        lost.len(),
        snapshots.len()
    ));
    reach
}

/// The longest time from an order to rescue until the new tenure had let someone in.
pub fn first_join(plan: &Plan, record: &Record) -> Option<Micros> {
    let first = |rescue: &Handoff| {
        let joins = record.visits.iter().filter(|it| {
            matches!((it.purpose, it.outcome), (Purpose::Join { .. }, Outcome::Finished))
                && it.group == rescue.group
                && it.tenure > rescue.tenure
        });
        joins.map(|join| join.ended - rescue.requested).min()
    };
    done(plan, record).filter_map(first).max()
}

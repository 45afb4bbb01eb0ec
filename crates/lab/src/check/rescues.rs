//! What a rescue takes out of a run's record, and what it cost.

use guildhall_judge::Rule;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::plan::{Plan, micros};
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

    for rescue in &rescues {
        let is_late = |write: &&Write| {
            group_of(write.stream) == rescue.group
                && write.receipt().is_some_and(|it| it.tenure <= rescue.tenure)
                && write.sent > rescue.ended + record.answers.skew
        };
        let complaint = |write: &Write| Complaint {
            rule: Rule::Authority,
            reader: write.author,
            group: rescue.group,
            at: write.answered,
            text: "the old server confirmed a write that was sent after the rescue".into(),
        };
        let complaints = Vec::from_iter(lost.iter().filter(is_late).map(complaint));
        record.answers.complaints.extend(complaints);
    }
    rescues.iter().for_each(|rescue| excuse_visits(plan, record, rescue, &lost));

    let snapshots = &record.answers.lost_snapshots;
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

/// Whoever's admission `rescue` lost is rightly refused from then until they join again. Whoever's
/// removal it lost was rightly refused until then, and may get in afterwards.
fn excuse_visits(plan: &Plan, record: &mut Record, rescue: &Handoff, lost: &[Write]) {
    let (Record { visits, answers, .. }, group) = (record, rescue.group);
    let snapshots = answers.lost_snapshots.iter().filter(|it| it.group == group);
    let readers = FxHashSet::from_iter(snapshots.map(|it| it.reader));
    let (mut unjoined, mut back) = (FxHashSet::default(), FxHashMap::default());
    for visit in visits.iter_mut().filter(|it| it.group == group && readers.contains(&it.user)) {
        if !matches!(visit.purpose, Purpose::Join { .. } | Purpose::SecondDevice | Purpose::Rejoin)
        {
            continue;
        }
        if visit.outcome == Outcome::Finished && visit.tenure > rescue.tenure {
            let since = back.entry(visit.user).or_insert(visit.ended);
            *since = visit.ended.min(*since);
        } else {
            unjoined.insert(visit.user);
            visit.circles.clear();
        }
    }
    let (mut removed, mut banned) = (FxHashMap::default(), FxHashSet::default());
    for write in lost.iter().filter(|it| it.stream == plan.group(group).groupwide) {
        let (Fact::Remove(user) | Fact::Ban(user)) = write.fact else { continue };
        let since = removed.entry(user).or_insert(write.sent);
        *since = write.sent.min(*since);
        banned.extend((write.fact == Fact::Ban(user)).then_some(user));
    }
    // A client learns of the rescue within its deadline.
    let heard = rescue.ended + micros(plan.scenario.clients.deadline_s);
    for visit in visits.iter_mut().filter(|it| it.group == group) {
        let (user, began, ended) =
            (&visit.user, visit.scheduled - answers.skew, visit.ended + answers.skew);
        let is_after = ended >= rescue.requested;
        let is_unjoined =
            is_after && unjoined.contains(user) && back.get(user).is_none_or(|at| began <= *at);
        let is_removed = began <= heard && removed.get(user).is_some_and(|at| *at <= ended);
        let is_excused = match visit.purpose {
            Purpose::BannedRejoin => is_after && banned.contains(user),
            _ => visit.outcome == Outcome::Refused && (is_unjoined || is_removed),
        };
        if is_excused {
            visit.outcome = Outcome::Abandoned;
        }
    }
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

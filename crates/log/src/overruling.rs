//! The one change of membership that no leader makes, for when the voters can elect none.
//!
//! That is so if a learner or a newcomer has the best log, because the voters have lost their disks, or
//! if the operator has given most voters up. The replica with the best log then names itself a voter, in an
//! entry of a new term. The start rule keeps the others from electing anyone with less.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::gate::{Stage, Standing};
use crate::membership::{Member, Membership, planned_voters};

/// The membership that `replica` should write, if any. Its config has it `listed` so. `all` has its own
/// standing and its peers'.
pub fn overrule(
    now: &Membership,
    (replica, listed): (usize, &Member),
    all: &BTreeMap<usize, Standing>,
    lost: &BTreeSet<usize>,
) -> Option<Membership> {
    let rank = |number: &usize| {
        let place = (now.voters.contains(number), now.members.contains_key(number));
        (all[number].last, place, Reverse(*number))
    };
    let own = all[&replica].last;
    // Such a voter does not wait for this replica's log.
    let is_free = |voter: usize| {
        all.get(&voter)
            .is_some_and(|it| it.stage == Stage::Open || it.awaited.is_some() && it.awaited < own)
    };
    let can_lead = now.voters.contains(&replica) && now.is_quorum(|it| !lost.contains(&it));
    // A replica that joined after `now` may have more, and no entry may outrank that.
    if can_lead || all.keys().copied().max_by_key(rank) != Some(replica) || now.is_majority(is_free)
    {
        return None;
    }
    let mut next = now.clone();
    next.members.entry(replica).or_insert_with(|| listed.clone());
    next.voters = now.voters.difference(lost).copied().chain([replica]).collect();
    let others = planned_voters(&now.members).into_iter().filter(|it| all.contains_key(it));
    let adds_zone = |other: &usize| !next.share_a_zone([replica, *other]);
    let other =
        others.filter(|it| !next.voters.contains(it)).max_by_key(|it| (adds_zone(it), rank(it)));
    let lacks_zone = now.is_zoned() && next.share_a_zone(next.voters.iter().copied());
    let other = other.filter(|it| next.voters.len() < 2 || lacks_zone && adds_zone(it));
    next.voters.extend(other);
    next.joining.clear();
    Some(next.after(now))
}

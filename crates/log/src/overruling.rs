//! The one change of membership that no leader makes, for when the voters can elect none.
//!
//! That is so if a learner has the best log, because the voters have lost their disks, or if the
//! operator has given most voters up. The replica with the best log then names itself a voter, in an
//! entry of a new term. The start rule keeps the others from electing anyone with less.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use crate::gate::{Stage, Standing};
use crate::membership::{Membership, planned_voters};

/// The membership that `replica` should write, if any. `all` has its own standing and its peers'.
pub fn overrule(
    now: &Membership,
    replica: usize,
    all: &BTreeMap<usize, Standing>,
    lost: &BTreeSet<usize>,
) -> Option<Membership> {
    let rank = |number: usize| (all[&number].last, now.voters.contains(&number), Reverse(number));
    let members = || all.keys().copied().filter(|it| now.members.contains_key(it));
    let own = all[&replica].last;
    // A replica that joined after `now` may have more, and no entry may outrank that.
    if all.values().any(|it| it.last > own) {
        return None;
    }
    // Such a voter does not wait for this replica's log.
    let is_free = |voter: usize| {
        all.get(&voter)
            .is_some_and(|it| it.stage == Stage::Open || it.awaited.is_some() && it.awaited < own)
    };
    let can_lead = now.voters.contains(&replica) && now.is_quorum(|it| !lost.contains(&it));
    if can_lead || members().max_by_key(|it| rank(*it)) != Some(replica) || now.is_quorum(is_free) {
        return None;
    }
    let mut next = now.clone();
    next.voters = now.voters.difference(lost).copied().chain([replica]).collect();
    if next.voters.len() < 2 {
        let planned = planned_voters(&now.members);
        let others = members().filter(|it| *it != replica && planned.contains(it));
        next.voters.extend(others.max_by_key(|it| rank(*it)));
    }
    next.joining.clear();
    Some(next)
}

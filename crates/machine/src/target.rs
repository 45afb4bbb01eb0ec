//! A handoff as the incoming server decides it.

mod finish;
mod fold;
mod import;

use std::sync::Arc;

use guildhall_protocol::{Chain, Order, PublicKey, SecretKey, Time};

use super::format::Rule;
use super::{
    Changes, Group, Incoming, Known, NextStep, Outcome, Phase, TargetStep, TenureId, TenureState,
    View,
};

/// Incoming copies in one log. A ready one is kept for as long as its source says nothing.
pub(super) const COPIES_MAX: usize = 1024;

/// Why a copy is refused in its turn.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Fault {
    #[error(transparent)]
    Import(Box<dyn std::error::Error>),
    #[error("a slot does not follow the one before")]
    Link,
    #[error("too much has come with no whole cut")]
    Backlog,
    #[error("someone is removed from a circle who does not go from the group")]
    Removal,
    #[error("a circle has an heir, although none of its owners has left or been put out")]
    Heir,
    #[error("a seal has come without the activation")]
    EarlySeal,
    #[error("a seal does not name the server that follows it")]
    Seal,
    #[error("something other than a seal follows the heads that were ready")]
    Late,
    #[error("a user is in more than {} circles", import::COPIED_CIRCLES_MAX)]
    Circles,
    #[error("a stream has more jumps than this server's earlier release takes")]
    Jumps,
    #[error("the streams do not end where the source says, or disagree with each other")]
    Unfinished,
    #[error("it lacks a commit that the source has signed for the group's owner")]
    Incomplete,
    #[error("it does not go on from the copy that this standby has")]
    Spare,
}

impl View {
    /// Whether the tenure began here. Once it has been handed on and erased, only the chain shows it.
    pub fn has_activated(&self, id: TenureId) -> bool {
        self.has_kept(id) || !self.groups.contains_key(&id) && self.check_undeleted(id).is_err()
    }

    /// Whether the tenure began here, and is still held or has a successor. One that the operator has
    /// deleted may live on only in a former server's copy.
    pub fn has_kept(&self, id: TenureId) -> bool {
        match self.groups.get(&id) {
            Some(held) => !held.tenure.is_copy(),
            None => self.directory.get(&id.group).is_some_and(|known| known.tenure() > id),
        }
    }

    /// Whether there is a mandate for `attempt` at `order`, or a copy that it has made.
    pub fn has_attempt(&self, order: &Order, attempt: u64, now: Time) -> bool {
        self.mandates.find(order, attempt, now).is_some() || self.has_copy(order, attempt)
    }

    fn has_copy(&self, order: &Order, attempt: u64) -> bool {
        let held = self.groups.get(&TenureId { group: order.group, number: order.tenure });
        let copy =
            held.filter(|it| it.tenure.arrival == attempt).and_then(|it| it.tenure.incoming());
        copy.is_some_and(|copy| copy.succession.value.order.value == *order)
    }

    /// The copy that `attempt` at `order` has made, while it can still be refused.
    pub fn unpromised_copy(&self, order: &Order, attempt: u64) -> Option<&Arc<Group>> {
        let copy = self.groups.get(&TenureId { group: order.group, number: order.tenure })?;
        (self.has_copy(order, attempt) && copy.tenure.incoming()?.ready.is_none()).then_some(copy)
    }

    /// Whether there are too many incoming copies for another group's.
    pub fn is_full_of_copies(&mut self) -> bool {
        let is_incoming = |held: &Arc<Group>| held.tenure.incoming().is_some();
        let all = || self.groups.values().filter(|it| is_incoming(it)).map(|it| it.id());
        let arrivals = self.arrivals.get_or_insert_with(|| all().collect());
        if arrivals.len() >= COPIES_MAX {
            let is_here = |id: &&TenureId| self.groups.get(*id).is_some_and(is_incoming);
            *arrivals = arrivals.iter().filter(is_here).copied().collect();
        }
        debug_assert!(all().all(|id| arrivals.contains(&id)), "only an offer begins a copy");
        arrivals.len() >= COPIES_MAX
    }

    /// How much of the copies' blocks no checkpoint has stored.
    pub fn unsaved_copy_bytes(&self) -> usize {
        self.unsaved_copies.values().sum()
    }

    /// Stops counting what the checkpoint of `saved`, an earlier view, has stored of copies.
    pub fn forget_copies(&mut self, saved: &Self) {
        let left = |(id, bytes): (&TenureId, &usize)| {
            (*id, bytes - saved.unsaved_copies.get(id).unwrap_or(&0))
        };
        let left = self.unsaved_copies.iter().map(left).filter(|(_, bytes)| *bytes > 0);
        self.unsaved_copies = left.collect();
    }

    /// `None` if the step is not for the attempt that this server holds.
    pub(super) fn target_step(
        &mut self,
        id: TenureId,
        attempt: u64,
        step: TargetStep,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        match step {
            TargetStep::Mandate { order, terms, missing }
            | TargetStep::Demand { order, terms, missing }
                if self.has_copy(&order, attempt) =>
            {
                // After the promise the source may release at any moment, so nothing more is demanded.
                let Some(copy) = self.unpromised_copy(&order, attempt) else {
                    return Some(Outcome::Done);
                };
                if terms.heads.iter().any(|head| copy.must_look_up(head)) {
                    return None;
                }
                let (rows, now) = (copy.tenure.awaited.rows(), self.time);
                let copy = self.group_mut(id)?;
                copy.demand(terms, missing, now);
                let awaited = &mut Arc::make_mut(&mut copy.tenure).awaited;
                awaited.has_grown |= awaited.rows() > rows;
            }
            TargetStep::Mandate { order, terms, .. } => {
                self.mandates.insert(&order, attempt, terms, self.time);
            }
            TargetStep::Withdraw(order) => {
                self.mandates.remove(&order, attempt);
                if self.has_copy(&order, attempt) {
                    self.discard(id, changes);
                }
            }
            TargetStep::Accept { known, key, incoming } => {
                return self.accept(id, attempt, (known, key, incoming), changes);
            }
            TargetStep::AcceptMandated { known, key, incoming } => {
                let order = incoming.succession.value.order.value.clone();
                let now = self.time;
                let terms = self.mandates.find(&order, attempt, now)?.clone();
                self.accept(id, attempt, (known, key, incoming), changes)?;
                self.mandates.remove(&order, attempt);
                // A standby's copy is past most of the heads, which are missing until they are found.
                let heads = terms.heads.clone();
                self.group_mut(id)?.demand(terms, heads, now);
            }
            TargetStep::Follow { known, source, branch } => {
                return self.follow(id, attempt, (known, source, branch), changes);
            }
            step => return self.copy_step(id, attempt, step, changes),
        }
        Some(Outcome::Done)
    }

    fn copy_step(
        &mut self,
        id: TenureId,
        attempt: u64,
        step: TargetStep,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let held = self.groups.get(&id).filter(|held| held.tenure.arrival == attempt)?;
        let is_dead = matches!(step, TargetStep::Discard { even_ready: true });
        if !(is_dead && held.tenure.is_held_copy() && self.rules().has(Rule::AnyWholeCopy)) {
            held.tenure.source()?;
        }
        match step {
            TargetStep::Discard { even_ready } if even_ready || held.is_unpromised_copy() => {
                self.discard(id, changes);
                Some(Outcome::Done)
            }
            TargetStep::Erased(circles) if held.is_unpromised_copy() => {
                self.erase_circles(id, &circles)
            }
            TargetStep::Found(heads) => {
                let awaited = &mut Arc::make_mut(&mut self.group_mut(id)?.tenure).awaited;
                heads.into_iter().for_each(|head| awaited.note(head));
                Some(Outcome::Done)
            }
            TargetStep::Refusals(rows) => {
                let tenure = Arc::make_mut(&mut Arc::make_mut(self.groups.get_mut(&id)?).tenure);
                rows.into_iter().for_each(|row| tenure.refusals.insert(row));
                Some(Outcome::Done)
            }
            TargetStep::Misdated(misdated) => {
                Arc::make_mut(&mut self.group_mut(id)?.tenure).dating.inherit(misdated);
                Some(Outcome::Done)
            }
            TargetStep::Inherit { misdated, mut ancestry } => {
                let tenure = Arc::make_mut(&mut self.group_mut(id)?.tenure);
                tenure.dating.inherit(misdated);
                ancestry.keepers.retain(|it| {
                    if it.is_abandoned() {
                        return tenure.server_of(id.number) != Some(it.hint.server);
                    }
                    tenure.server_of(it.tenure) == Some(it.hint.server)
                        || tenure.chain.has_had_standby(it.hint.server)
                });
                tenure.ancestry = ancestry.inherited();
                Some(Outcome::Done)
            }
            // Nothing may come to be owed that a release would not bring.
            TargetStep::Foretold(rows) if held.is_unfinished_copy() => self.foretell(id, &rows),
            TargetStep::Purged(rows) if matches!(held.tenure.phase, Phase::Standby) => {
                self.purge_ahead(id, &rows)
            }
            TargetStep::Deposit(number, deposit) => self.take_deposit(id, number, deposit),
            TargetStep::Waypoints(rows) => {
                self.waypoints.inherit(id.group, held.time(self.time), rows);
                Some(Outcome::Done)
            }
            TargetStep::Waits(waits) => {
                self.group_mut(id)?.inherit_waits(&waits);
                Some(Outcome::Done)
            }
            // Only this clone is changed, so a command that fails leaves nothing.
            TargetStep::Import { runs, mut then } => {
                if let NextStep::UntimedCut { heads, time } = then {
                    then = NextStep::Cut { heads, time, taken: None };
                }
                self.take_runs((**held).clone(), runs, then, changes)
            }
            _ => None,
        }
    }

    fn accept(
        &mut self,
        id: TenureId,
        attempt: u64,
        (known, key, incoming): (Known, SecretKey, Incoming),
        changes: &mut Changes,
    ) -> Option<Outcome> {
        let later = self.offers.get(&id.group).is_none_or(|latest| *latest < (id.number, attempt));
        // An offer of a tenure that is already in the chain, or from another chain, is ignored.
        let extends = |ours: &Chain| known.chain.records().starts_with(ours.records());
        let is_ours = self.directory.get(&id.group).is_none_or(|ours| extends(&ours.chain));
        let held = self.groups.range(TenureId { number: 0, ..id }..=id);
        let copies = held.filter_map(|(_, held)| Some((&held.tenure, held.tenure.incoming()?)));
        let copies: Vec<_> = copies.collect();
        // The source of a ready copy may have released it. Only that source's chain can say not.
        let may_go = |(tenure, copy): (&Arc<TenureState>, &Incoming)| {
            copy.ready.is_none() || extends(&tenure.chain)
        };
        if !later || !is_ours || self.has_activated(id) || !copies.iter().copied().all(may_go) {
            return None;
        }
        let superseded: Vec<_> = copies.iter().map(|(tenure, _)| tenure.id).collect();
        if superseded.is_empty() && self.rules().has(Rule::Limits) && self.is_full_of_copies() {
            return None;
        }
        superseded.into_iter().for_each(|id| self.discard_for(id, Some(&known.chain), changes));
        self.offers.insert(id.group, (id.number, attempt));
        let tenure =
            TenureState::new(id, attempt, known.chain.clone(), key, Phase::Incoming(incoming));
        self.begin_copy(tenure, changes);
        self.arrivals.iter_mut().for_each(|it| _ = it.insert(id));
        // The directory is public, and would show that a copy has begun. But a tenure that a
        // restored server still believes in must stand down.
        let mut earlier = self.groups.range(TenureId { number: 0, ..id }..id);
        Some(if earlier.next().is_some() { self.learn(known, changes) } else { Outcome::Done })
    }
}

impl TenureState {
    /// The server of a tenure in the chain, or of this one while it is incoming.
    fn server_of(&self, tenure: u32) -> Option<PublicKey> {
        match self.incoming().filter(|_| tenure == self.id.number) {
            Some(incoming) => Some(incoming.succession.value.order.value.server),
            None => Some(self.chain.tenure(tenure)?.server),
        }
    }
}

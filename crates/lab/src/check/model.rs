//! The checker's own fold and visibility model. It uses nothing of the product's.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::plan::{Micros, StreamPlan, UserNumber};
use crate::record::{Digest, Fact, FinalSlot, StartingStream, Write, setting_digest};

/// One unbroken membership of a stream.
#[derive(Clone, Copy, Debug)]
pub struct Stay {
    pub joined: u64,
    pub floor: u64,
    /// The position of the commit that ended it.
    pub removed: Option<u64>,
}

/// The part of a stream's state that a snapshot shows to every member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct State {
    pub members: u32,
    pub settings: u64,
}

/// A commit that the fold's rules forbid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Breach {
    SecondJoin,
    BannedJoin,
    RepeatedEntry,
}

/// One stream's whole history, as far as the gates need it.
pub struct StreamModel<'a> {
    pub starting: &'a StartingStream,
    /// What the final check read, from `starting.length` on. `None` if it could not read.
    pub slots: Option<&'a [FinalSlot]>,
    pub owner: Option<UserNumber>,
    pub breaches: Vec<(u64, Breach)>,
    pub banned: FxHashSet<UserNumber>,
    stays: FxHashMap<UserNumber, Vec<Stay>>,
    /// The state from each position on at which it changed.
    states: Vec<(u64, State)>,
    /// When the highest position known to be saved rose, and to what.
    saved: Vec<(Micros, u64)>,
    /// For each position that a purge in the run covers: when the first was sent and answered.
    purged: FxHashMap<u64, (Micros, Micros)>,
    /// When the entry that ended or began a stay was first sent, by position.
    sent: FxHashMap<u64, Micros>,
}

impl<'a> StreamModel<'a> {
    pub fn new(
        plan: &StreamPlan,
        starting: &'a StartingStream,
        slots: Option<&'a [FinalSlot]>,
        writes: &[&Write],
        mut saved: Vec<(Micros, u64)>,
    ) -> Self {
        saved.extend(writes.iter().filter_map(|one| Some((one.answered, one.receipt()?.position))));
        saved.sort_unstable();
        saved.dedup_by(|later, earlier| later.1 <= earlier.1);
        let mut model = Self {
            starting,
            slots,
            owner: plan.members.first().copied(),
            breaches: Vec::new(),
            banned: FxHashSet::default(),
            stays: FxHashMap::default(),
            states: Vec::new(),
            saved,
            purged: FxHashMap::default(),
            sent: FxHashMap::default(),
        };
        model.fold(plan.full_history);
        writes.iter().for_each(|write| model.note(write));
        model
    }

    fn fold(&mut self, full_history: bool) {
        let starting = self.starting;
        let stay =
            |joined| Stay { joined, floor: if full_history { 0 } else { joined }, removed: None };
        self.stays.extend(starting.joins.iter().map(|(user, at)| (*user, vec![stay(*at)])));
        let mut settings = starting.settings.clone();
        let mut members = starting.joins.len() as u32;
        let mut entries = FxHashSet::default();
        let state = |members, settings: &std::collections::BTreeMap<u64, u64>| {
            let parts = settings.iter().map(|(key, value)| setting_digest(*key, *value));
            State { members, settings: parts.fold(0, u64::wrapping_add) }
        };
        self.states.push((starting.length.saturating_sub(1), state(members, &settings)));
        for (position, slot) in (starting.length..).zip(self.slots.unwrap_or_default()) {
            if !entries.insert(slot.entry) {
                self.breaches.push((position, Breach::RepeatedEntry));
            }
            match &slot.fact {
                Fact::Create { owner, settings: first } => {
                    (self.owner, members) = (Some(*owner), 1);
                    self.stays.insert(*owner, vec![stay(position)]);
                    settings.extend(first.iter().copied());
                }
                Fact::Set { key, value } => drop(settings.insert(*key, *value)),
                Fact::Join(user) if self.open_stay(*user).is_some() => {
                    self.breaches.push((position, Breach::SecondJoin));
                }
                Fact::Join(user) => {
                    let banned = self.banned.get(user);
                    self.breaches.extend(banned.map(|_| (position, Breach::BannedJoin)));
                    self.stays.entry(*user).or_default().push(stay(position));
                    members += 1;
                }
                Fact::Remove(user) | Fact::Ban(user) => {
                    self.banned.extend(matches!(slot.fact, Fact::Ban(_)).then_some(*user));
                    if let Some(stay) = self.open_stay(*user) {
                        stay.removed = Some(position);
                        members -= 1;
                    }
                }
                Fact::Message | Fact::Purge(_) | Fact::Seal | Fact::Other => continue,
            }
            self.states.push((position, state(members, &settings)));
        }
    }

    fn open_stay(&mut self, user: UserNumber) -> Option<&mut Stay> {
        self.stays.get_mut(&user)?.last_mut().filter(|stay| stay.removed.is_none())
    }

    fn note(&mut self, write: &Write) {
        match (&write.fact, write.receipt()) {
            (Fact::Purge(ranges), receipt) => {
                let answered = receipt.map_or(Micros::MAX, |_| write.answered);
                for position in ranges.iter().flat_map(Range::clone) {
                    let times = self.purged.entry(position).or_insert((write.sent, answered));
                    *times = (times.0.min(write.sent), times.1.min(answered));
                }
            }
            (Fact::Join(_) | Fact::Remove(_) | Fact::Ban(_), Some(receipt)) => {
                self.sent.insert(receipt.position, write.sent);
            }
            _ => {}
        }
    }

    /// How many slots the stream had after the drain.
    pub fn length(&self) -> u64 {
        self.starting.length + self.slots.map_or(0, |slots| slots.len() as u64)
    }

    pub fn slot(&self, position: u64) -> Option<&FinalSlot> {
        self.slots?.get(position.checked_sub(self.starting.length)? as usize)
    }

    /// The true id at a position, where it is known.
    pub fn id(&self, position: u64) -> Option<Digest> {
        self.slot(position).map(|slot| slot.id).or_else(|| self.starting.id(position))
    }

    pub fn is_message(&self, position: u64) -> bool {
        let slot = self.slot(position);
        slot.map_or(self.starting.messages.contains(position), |slot| slot.fact == Fact::Message)
    }

    /// The state after the commit at `position`, if that is no older than the start.
    pub fn state(&self, position: u64) -> Option<State> {
        let after = self.states.partition_point(|state| state.0 <= position);
        Some(self.states[after.checked_sub(1)?].1).filter(|_| position < self.length())
    }

    pub fn stays(&self, user: UserNumber) -> &[Stay] {
        self.stays.get(&user).map_or(&[], Vec::as_slice)
    }

    /// The user's stay, if they were a member after the commit at `position`.
    pub fn stay_at(&self, user: UserNumber, position: u64) -> Option<Stay> {
        let holds = |stay: &&Stay| {
            stay.joined <= position && stay.removed.is_none_or(|removed| position < removed)
        };
        self.stays(user).iter().find(holds).copied()
    }

    pub fn users(&self) -> impl Iterator<Item = UserNumber> {
        self.stays.keys().copied()
    }

    /// The highest position that any client knew to be saved before `at`.
    pub fn saved_before(&self, at: Micros) -> Option<u64> {
        let known = self.saved[..self.saved.partition_point(|saved| saved.0 < at)].last();
        known.map(|saved| saved.1).max(self.starting.length.checked_sub(1))
    }

    /// When the first purge of a position was sent, and when the first was acknowledged.
    pub fn purge_times(&self, position: u64) -> Option<(Micros, Micros)> {
        self.purged.get(&position).copied()
    }

    pub fn has_purges(&self) -> bool {
        !self.purged.is_empty()
    }

    /// When the generator sent the membership change at a position.
    pub fn sent(&self, position: u64) -> Option<Micros> {
        self.sent.get(&position).copied()
    }
}

//! One stream over a whole run: its states, who could read what, and what was known when.

mod channels;

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::fold::{Breach, State};
use crate::record::{
    Digest, Fact, Key, Micros, Names, Role, Slot, StartingStream, UserNumber, Values, Write,
};

/// An emptied circle keeps its messages for so long.
const EMPTY_S: u32 = 300;

/// One unbroken membership of a stream.
#[derive(Clone, Copy, Debug)]
pub struct Stay {
    pub joined: u64,
    pub floor: u64,
    /// The position of the commit that ended it.
    pub removed: Option<u64>,
    /// It is a stay in the group, as a channel sees it: from the head at the join, to the first commit
    /// after the removal.
    pub is_borrowed: bool,
}

impl Stay {
    /// Whether it lasts after the commit at `position`.
    pub fn holds_at(&self, position: u64) -> bool {
        self.joined <= position && self.removed.is_none_or(|removed| position < removed)
    }

    /// Whether `positions` lie between its floor and its removal.
    pub fn covers(&self, positions: &Range<u64>) -> bool {
        self.floor <= positions.start && self.end().is_none_or(|end| positions.end <= end)
    }

    /// The first position that its member may not read.
    pub fn end(&self) -> Option<u64> {
        self.removed.map(|removed| removed + u64::from(!self.is_borrowed))
    }
}

#[derive(Default)]
struct Membership {
    stays: Vec<Stay>,
    /// The digest of the user's row, from each position on at which it changed.
    rows: Vec<(u64, Digest)>,
}

/// The last value in `changes`, which are in order, that is from `position` or before.
fn latest<T: Copy>(changes: &[(u64, T)], position: u64) -> Option<T> {
    changes[..changes.partition_point(|change| change.0 <= position)].last().map(|change| change.1)
}

/// The first purge that covers each position, whether or not it holds a message.
#[derive(Default)]
struct Purges(FxHashMap<u64, u64>);

impl Purges {
    /// `commits` are in order, each with its position.
    fn new<'a>(commits: impl IntoIterator<Item = (u64, &'a Fact)>) -> Self {
        let (mut purges, mut expired) = (FxHashMap::default(), 0);
        let mut jumps = crate::fold::Jumps::default();
        for (position, fact) in commits {
            jumps.note(position, fact);
            let mut cover = |range: Range<u64>| {
                let covered = range.start..range.end.min(position);
                covered.for_each(|covered| _ = purges.entry(covered).or_insert(position));
            };
            match *fact {
                Fact::Purge(ref ranges) => ranges.iter().for_each(|it| cover(jumps.indexes(it))),
                Fact::Expire { before } => {
                    let before = jumps.index(before);
                    cover(expired..before);
                    expired = before.max(expired);
                }
                _ => {}
            }
        }
        Self(purges)
    }

    fn first(&self, position: u64) -> Option<u64> {
        self.0.get(&position).copied()
    }
}

/// How far a stream was known to be saved, over time.
#[derive(Default)]
pub struct Knowledge(Vec<(Micros, u64)>);

impl Knowledge {
    /// Each item is a position, and a time at which some client knew it to be saved.
    pub fn new(mut known: Vec<(Micros, u64)>) -> Self {
        known.sort_unstable();
        known.dedup_by(|later, earlier| later.1 <= earlier.1);
        Self(known)
    }

    /// The highest position that was known before `at`.
    pub fn before(&self, at: Micros) -> Option<u64> {
        self.0[..self.0.partition_point(|known| known.0 < at)].last().map(|known| known.1)
    }

    /// When `position` was first known.
    pub fn since(&self, position: u64) -> Option<Micros> {
        self.0.get(self.0.partition_point(|known| known.1 < position)).map(|known| known.0)
    }
}

/// What follows for one slot of the final history from those up to it.
#[derive(Clone, Copy, Default)]
struct Prefix {
    /// When its own entry was first sent, and the latest such time so far.
    sent: Option<Micros>,
    last_sent: Option<Micros>,
    id_sum: Digest,
    /// The index of the first message or purge from this slot on.
    next_counted: usize,
}

/// One stream's whole history, as far as the rules need it.
pub struct StreamModel<'a> {
    pub starting: &'a StartingStream,
    /// The final history from `starting.length` on. `None` if it could not be read.
    pub slots: Option<&'a [Slot]>,
    /// In order of position.
    pub breaches: Vec<(u64, Breach)>,
    /// With no final history, a purge that got no receipt, or follows a jump, may have covered anything.
    pub has_unknown_purges: bool,
    /// The first slot from after the circle's time was up. Its authority may then purge all texts.
    pub spent_at: Option<u64>,
    members: FxHashMap<UserNumber, Membership>,
    values: Vec<(u64, Values)>,
    closings: Vec<(UserNumber, u64)>,
    /// The leaves, kicks and bans that spare none of their user's circles.
    expulsions: FxHashMap<UserNumber, Vec<u64>>,
    purges: Purges,
    saved: Knowledge,
    prefixes: Vec<Prefix>,
    /// Of a channel: its id and whether its history is full, and where its citation moved.
    channel: Option<(Key, bool)>,
    citations: Vec<(u64, u64)>,
    rights: channels::Rights,
}

impl<'a> StreamModel<'a> {
    pub fn new(
        names: &dyn Names,
        starting: &'a StartingStream,
        slots: Option<&'a [Slot]>,
        writes: &[&Write],
        saved: Knowledge,
    ) -> Self {
        let purging = || writes.iter().filter(|write| matches!(write.fact, Fact::Purge(_)));
        let purges = match slots {
            Some(slots) => Purges::new((starting.length..).zip(slots.iter().map(|one| &one.fact))),
            None => {
                let saved = purging().filter_map(|one| Some((one.receipt()?.position, &one.fact)));
                Purges::new(std::collections::BTreeMap::from_iter(saved))
            }
        };
        // No write shows a jump.
        let is_placed = |one: &Write| match (&one.fact, one.receipt()) {
            (Fact::Purge(ranges), Some(receipt)) => ranges
                .iter()
                .all(|it| crate::fold::Jumps::default().index(it.end) <= receipt.position),
            _ => false,
        };
        let has_unknown_purges = slots.is_none() && !purging().all(|one| is_placed(one));
        let prefixes = prefixes(slots.unwrap_or_default(), writes);
        let (breaches, members, values) = Default::default();
        let mut model = Self {
            starting,
            slots,
            breaches,
            has_unknown_purges,
            spent_at: None,
            members,
            values,
            closings: Vec::new(),
            expulsions: FxHashMap::default(),
            purges,
            saved,
            prefixes,
            channel: None,
            citations: starting.citations.clone(),
            rights: Default::default(),
        };
        model.fold(names);
        model
    }

    fn fold(&mut self, names: &dyn Names) {
        let (starting, mut state) = (self.starting, State::new(names));
        for (position, time, fact) in starting.changes() {
            state.apply(position, time, &fact);
            self.note_channels(&state, position, &fact);
            self.note_rows(names, &mut state, position);
        }
        self.values.push((starting.length.saturating_sub(1), state.values()));
        let mut entries = FxHashSet::default();
        for (position, slot) in (starting.length..).zip(self.slots.unwrap_or_default()) {
            if !entries.insert(slot.entry) {
                state.breaches.push((position, Breach::RepeatedEntry));
            }
            state.moderate(position, slot);
            self.citations.extend(slot.cited.map(|cited| (position, cited)));
            match slot.fact {
                Fact::Timeout(user, for_s) => self
                    .rights
                    .timeouts
                    .entry(user)
                    .or_default()
                    .push((position, slot.time + for_s)),
                Fact::Close(user) if state.has_only(user) => self.closings.push((user, position)),
                Fact::Remove(user) | Fact::Ban(user)
                    if !state.spares_circles(slot.author, user) =>
                {
                    self.expulsions.entry(user).or_default().push(position)
                }
                _ => {}
            }
            let is_spent = position > 0
                && state.is_empty()
                && !self.is_channel()
                && state.settings.closed.is_none_or(|(_, at)| at + EMPTY_S < slot.time);
            self.spent_at = self.spent_at.or(is_spent.then_some(position));
            match slot.fact {
                Fact::Message => {}
                Fact::Expire { before } => {
                    let kept_s = if is_spent { Some(0) } else { state.settings.retention_s };
                    let newest = state
                        .settings
                        .jumps
                        .index(before)
                        .checked_sub(1)
                        .and_then(|newest| self.slot(newest));
                    let age_s = newest.map_or(u32::MAX, |old| slot.time.saturating_sub(old.time));
                    if kept_s.is_none_or(|kept_s| age_s < kept_s) {
                        state.breaches.push((position, Breach::EarlyExpiry));
                    }
                }
                _ => {
                    state.apply(position, slot.time, &slot.fact);
                    self.note_channels(&state, position, &slot.fact);
                    self.note_rows(names, &mut state, position);
                    self.values.push((position, state.values()));
                }
            }
        }
        self.breaches = state.breaches;
    }

    fn note_rows(&mut self, names: &dyn Names, state: &mut State, position: u64) {
        while let Some(user) = state.changed.pop() {
            let Some(row) = state.row(user) else {
                let stay = self.members.get_mut(&user).and_then(|one| one.stays.last_mut());
                stay.into_iter().for_each(|stay| _ = stay.removed.get_or_insert(position));
                continue;
            };
            if row.role > Role::Member || self.rights.roles.contains_key(&user) {
                self.rights.roles.entry(user).or_default().push((position, row.role));
            }
            let Membership { stays, rows } = self.members.entry(user).or_default();
            // Most users have one of each, and there may be a million of them.
            rows.reserve_exact(1);
            rows.push((position, row.digest(&names.key(user))));
            if stays.last().is_none_or(|stay| stay.removed.is_some()) {
                stays.reserve_exact(1);
                stays.push(Stay {
                    joined: row.joined,
                    floor: row.floor,
                    removed: None,
                    is_borrowed: false,
                });
            }
        }
    }

    /// How many slots the stream had at the end.
    pub fn length(&self) -> u64 {
        self.starting.length + self.slots.map_or(0, |slots| slots.len() as u64)
    }

    fn index(&self, position: u64) -> Option<usize> {
        Some(position.checked_sub(self.starting.length)? as usize)
    }

    pub fn slot(&self, position: u64) -> Option<&'a Slot> {
        self.slots?.get(self.index(position)?)
    }

    /// The true id at a position, where it is known.
    pub fn id(&self, position: u64) -> Option<Digest> {
        self.slot(position).map(|slot| slot.id).or_else(|| self.starting.id(position))
    }

    /// The wrapping sum of the known ids in `positions`.
    pub fn id_sum(&self, positions: Range<u64>) -> Digest {
        let before = |end: u64| self.prefix(end.checked_sub(1)?).map(|prefix| prefix.id_sum);
        let [start, end] = [positions.start, positions.end].map(|end| before(end).unwrap_or(0));
        self.starting.id_sum(positions).wrapping_add(end).wrapping_sub(start)
    }

    fn prefix(&self, position: u64) -> Option<&Prefix> {
        self.prefixes.get(self.index(position)?)
    }

    pub fn is_message(&self, position: u64) -> bool {
        let slot = self.slot(position);
        slot.map_or(self.starting.messages.contains(position), |slot| slot.fact == Fact::Message)
    }

    /// The first message or purge that is known to lie in `positions`.
    pub fn first_counted(&self, positions: Range<u64>) -> Option<u64> {
        let StartingStream { length, messages, purges, .. } = self.starting;
        let old = [messages, purges].into_iter().filter_map(|set| set.first_in(positions.clone()));
        old.min().or_else(|| {
            let next = self.prefix(positions.start.max(*length))?.next_counted as u64 + length;
            (next < positions.end.min(self.length())).then_some(next)
        })
    }

    /// The values after the commit at `position`, if that is no older than the start.
    pub fn values(&self, position: u64) -> Option<Values> {
        latest(&self.values, position).filter(|_| position < self.length())
    }

    /// The digest of a member's row after the commit at `position`.
    pub fn row(&self, user: UserNumber, position: u64) -> Option<Digest> {
        latest(&self.members.get(&user)?.rows, position)
    }

    /// Where the circle was closed with nobody in it but `user`, during `stay`.
    pub fn closings(&self, user: UserNumber, stay: &Stay) -> impl Iterator<Item = u64> {
        let own = self.closings.iter().filter(move |it| it.0 == user && stay.holds_at(it.1));
        own.map(|(_, position)| *position)
    }

    /// Where `user` left, or was kicked or banned by someone whom the guard does not bind.
    pub fn expulsions(&self, user: UserNumber) -> &[u64] {
        self.expulsions.get(&user).map_or(&[], Vec::as_slice)
    }

    pub fn stays(&self, user: UserNumber) -> &[Stay] {
        self.members.get(&user).map_or(&[], |member| &member.stays)
    }

    /// The user's stay, if they were a member after the commit at `position`.
    pub fn stay_at(&self, user: UserNumber, position: u64) -> Option<Stay> {
        self.stays(user).iter().find(|stay| stay.holds_at(position)).copied()
    }

    /// The same for an answer that starts at `start`. In a channel several stays can share a head.
    pub fn stay_from(&self, user: UserNumber, position: u64, start: u64) -> Option<Stay> {
        let mut stays = self.stays(user).iter().filter(|stay| stay.holds_at(position));
        stays.rfind(|stay| stay.floor <= start).copied().or_else(|| self.stay_at(user, position))
    }

    /// Everyone who was ever a member.
    pub fn users(&self) -> impl Iterator<Item = UserNumber> {
        self.members.keys().copied()
    }

    /// The highest position that any client knew to be saved before `at`.
    pub fn saved_before(&self, at: Micros) -> Option<u64> {
        self.saved.before(at).max(self.starting.length.checked_sub(1))
    }

    pub fn has_purges(&self) -> bool {
        !self.purges.0.is_empty()
    }

    /// The position of the first purge in the run of the message at `position`.
    pub fn purged_by(&self, position: u64) -> Option<u64> {
        self.purges.first(position).filter(|_| self.is_message(position))
    }

    /// When the entry at a position was first sent, if it is among the record's writes.
    pub fn sent(&self, position: u64) -> Option<Micros> {
        self.prefix(position)?.sent
    }

    /// A time before which the commit at `position` cannot have been made.
    pub fn made_after(&self, position: u64) -> Option<Micros> {
        self.prefix(position)?.last_sent
    }
}

fn prefixes(slots: &[Slot], writes: &[&Write]) -> Vec<Prefix> {
    let mut first_sent = FxHashMap::default();
    for write in writes {
        let sent = first_sent.entry(write.entry).or_insert(write.sent);
        *sent = write.sent.min(*sent);
    }
    let next = |before: &mut Prefix, slot: &Slot| {
        let sent = first_sent.get(&slot.entry).copied();
        let (last_sent, id_sum) = (before.last_sent.max(sent), before.id_sum.wrapping_add(slot.id));
        *before = Prefix { sent, last_sent, id_sum, next_counted: 0 };
        Some(*before)
    };
    let mut prefixes = Vec::from_iter(slots.iter().scan(Prefix::default(), next));
    let mut next_counted = slots.len();
    for (index, (prefix, slot)) in prefixes.iter_mut().zip(slots).enumerate().rev() {
        if matches!(slot.fact, Fact::Message | Fact::Purge(_) | Fact::Expire { .. }) {
            next_counted = index;
        }
        prefix.next_counted = next_counted;
    }
    prefixes
}

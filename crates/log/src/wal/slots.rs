//! Where each entry is: in memory, on disk, or both.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use super::segment::Place;
use crate::entry::{Content, Entry, Position, count_through};
use crate::membership::Membership;

/// The newest entries stay in memory up to this weight. Unsynced ones always do.
pub const CACHE_WEIGHT_MAX: u64 = 32 << 20;

#[derive(Clone)]
pub struct Slot {
    pub position: Position,
    pub weight: usize,
    pub cached: Option<Entry>,
    pub place: Option<Place>,
    /// Stays in memory.
    pub membership: Option<Arc<Membership>>,
    /// Tells this entry's write from that of a void one at the same position.
    ticket: u64,
}

impl Slot {
    pub fn on_disk(entry: &Entry, place: Place) -> Self {
        let (position, weight) = (entry.position, entry.weight());
        let membership = entry.membership().map(|it| it.membership);
        Self { position, weight, cached: None, place: Some(place), membership, ticket: 0 }
    }

    /// The entry, with a blank in place of any commands.
    pub fn outline(&self) -> Entry {
        let content = self.membership.clone().map_or(Content::Blank, Content::Membership);
        Entry { position: self.position, content }
    }
}

/// The entries after `trimmed`, without gaps. Those with a place come first, those cached last.
pub struct Slots {
    pub trimmed: Option<Position>,
    slots: VecDeque<Slot>,
    synced_count: usize,
    evicted_count: usize,
    cache_weight: usize,
}

impl Slots {
    pub fn new(trimmed: Option<Position>) -> Self {
        Self { trimmed, slots: VecDeque::new(), synced_count: 0, evicted_count: 0, cache_weight: 0 }
    }

    pub fn last(&self) -> Option<Position> {
        self.slots.back().map(|slot| slot.position).or(self.trimmed)
    }

    pub fn synced(&self) -> Option<Position> {
        self.synced_count.checked_sub(1).map(|rank| self.slots[rank].position).or(self.trimmed)
    }

    /// Whether the log can continue from `position`.
    pub fn meets(&self, position: Option<Position>) -> bool {
        let held = |at: Position| self.range(at.index..at.index + 1).any(|s| s.position == at);
        position == self.trimmed || position.is_some_and(held)
    }

    pub fn position_at(&self, index: u64) -> Option<Position> {
        let held = self.range(index..index + 1).next().map(|slot| slot.position);
        held.or(self.trimmed.filter(|it| it.index == index))
    }

    /// The part of `indexes` that is held.
    pub fn range(&self, indexes: Range<u64>) -> impl Iterator<Item = &Slot> {
        let start = self.rank(indexes.start);
        self.slots.range(start..self.rank(indexes.end).max(start))
    }

    pub fn push_synced(&mut self, slot: Slot) {
        self.slots.push_back(slot);
        (self.synced_count, self.evicted_count) = (self.slots.len(), self.slots.len());
    }

    pub fn push(&mut self, entry: Entry, ticket: u64) {
        assert_eq!(entry.position.index, count_through(self.last()), "a log has no gaps");
        let (position, weight) = (entry.position, entry.weight());
        self.cache_weight += weight;
        let (membership, cached) = (entry.membership().map(|it| it.membership), Some(entry));
        self.slots.push_back(Slot { position, weight, cached, place: None, membership, ticket });
    }

    /// The write with this ticket is synced.
    pub fn written(&mut self, ticket: u64, place: Place, cache_weight_max: usize) {
        if let Some(slot) = self.slots.get_mut(self.synced_count).filter(|s| s.ticket == ticket) {
            slot.place = Some(place);
            self.synced_count += 1;
        }
        while self.cache_weight > cache_weight_max && self.evicted_count < self.synced_count {
            let slot = &mut self.slots[self.evicted_count];
            slot.cached = None;
            self.cache_weight -= slot.weight;
            self.evicted_count += 1;
        }
    }

    /// The places of the first entries, as far as they share a segment.
    pub fn first_segment(&self) -> Vec<Place> {
        let mut places = self.slots.iter().map_while(|slot| slot.place.clone()).peekable();
        let segment = places.peek().map(|place| place.segment);
        places.take_while(|place| Some(place.segment) == segment).collect()
    }

    /// The entries from `first_index` on were copied to `places`. Some may be gone since.
    pub fn moved(&mut self, first_index: u64, places: Vec<Place>) {
        for slot in self.slots.range_mut(..self.synced_count.min(places.len())) {
            let rank = slot.position.index.checked_sub(first_index);
            if let Some(place) = rank.and_then(|rank| places.get(rank as usize)) {
                slot.place = Some(place.clone());
            }
        }
    }

    pub fn truncate(&mut self, from_index: u64) {
        let rank = self.rank(from_index);
        self.remove(rank..self.slots.len());
        self.synced_count = self.synced_count.min(rank);
        self.evicted_count = self.evicted_count.min(rank);
    }

    pub fn trim(&mut self, through: Position) {
        let rank = self.rank(through.index + 1);
        self.remove(0..rank);
        self.synced_count = self.synced_count.saturating_sub(rank);
        self.evicted_count = self.evicted_count.saturating_sub(rank);
        self.trimmed = Some(through);
    }

    fn remove(&mut self, ranks: Range<usize>) {
        let cached = self.slots.drain(ranks).filter(|slot| slot.cached.is_some());
        self.cache_weight -= cached.map(|slot| slot.weight).sum::<usize>();
    }

    fn rank(&self, index: u64) -> usize {
        index.saturating_sub(count_through(self.trimmed)).min(self.slots.len() as u64) as usize
    }
}

//! Which entries a stream committed lately, so that a retry lands once.

use std::collections::{HashMap, VecDeque};

use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::{GroupId, Hash, Slot, StreamId, Time};

/// Holds at least every entry whose deadline has not passed. It may hold older ones, which the
/// fold would refuse anyway, so replicas need not agree on exactly when they go.
#[derive(Clone, Debug, Default)]
pub struct Retries {
    positions: HashMap<[u8; 16], u64>,
    /// Keys with their deadlines, by position.
    queue: VecDeque<([u8; 16], Time)>,
    oldest: Option<u64>,
}

fn key(entry: &Hash) -> [u8; 16] {
    std::array::from_fn(|index| entry.0[index])
}

/// The latest time at which the slot's entry could be sent again.
pub fn deadline(slot: &Slot) -> Time {
    slot.entry().map_or(slot.time().saturating_add(DEADLINE_S_MAX), |entry| entry.deadline)
}

impl Retries {
    pub fn find(&self, entry: &Hash) -> Option<u64> {
        self.positions.get(&key(entry)).copied()
    }

    /// Notes an entry, and forgets those whose deadlines are before `now`.
    pub fn note(&mut self, entry: &Hash, position: u64, deadline: Time, now: Time) {
        while let Some((key, _)) = self.queue.pop_front_if(|(_, deadline)| *deadline < now) {
            self.positions.remove(&key);
            self.oldest = self.queue.front().map(|(key, _)| self.positions[key]);
        }
        if deadline >= now && self.positions.insert(key(entry), position).is_none() {
            self.queue.push_back((key(entry), deadline));
            self.oldest.get_or_insert(position);
        }
    }

    /// [`Self::note`] for a slot, which is hashed only if its deadline has not passed.
    pub fn note_slot(&mut self, names: (GroupId, StreamId), slot: &Slot, position: u64, now: Time) {
        if deadline(slot) >= now {
            let entry = match slot {
                Slot::Full { entry, .. } => entry.hashes(names.0, names.1).entry,
                Slot::Withheld { entry, .. } => *entry,
            };
            self.note(&entry, position, deadline(slot), now);
        }
    }

    /// The first position that is remembered.
    pub fn oldest(&self) -> Option<u64> {
        self.oldest
    }
}

//! Which entries a stream committed lately, so that a retry lands once.

use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::{Class, Entry, EntryHashes, Hash, Slot, Tag, Time, hash};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::leaves::Leaves;
use crate::diff;

/// Entries by deadline, and then by hash. A clone shares nothing that either can change. Entries
/// that arrive together have about the same deadline, so a write copies few nodes.
///
/// Replicas forget expired entries at different moments, and one may hold as withheld a slot that
/// another saw whole. [`Self::find`] gives them all one answer for a deadline that has not passed.
#[derive(Clone, Debug, Default)]
pub struct Retries {
    buckets: OrdMap<Time, Bucket>,
    count: usize,
    /// They are kept, forgotten and recalled with the entries.
    pub leaves: Leaves,
}

#[derive(Clone, Debug)]
struct Bucket {
    first_position: u64,
    /// The position, and the latest deadline that the entry can have.
    entries: OrdMap<Key, (u64, Time)>,
}

type Key = [u64; 2];

/// One entry of the index, as a checkpoint stores it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Retry {
    bucket: Time,
    key: Key,
    position: u64,
    latest: Time,
}

impl Retry {
    /// It is forgotten once this has passed.
    pub fn expiry(&self) -> Time {
        self.bucket
    }
}

fn key(entry: &Hash) -> Key {
    let (words, _) = entry.0.as_chunks();
    [words[0], words[1]].map(u64::from_le_bytes)
}

/// A withheld slot's two hashes are only the word of whoever sent it, so it stands for no entry but
/// the one that has both.
fn withheld_key(entry: &Hash, author: &Hash) -> Key {
    key(&hash(Tag::Server, &("withheld", entry, author)))
}

/// A withheld slot shows no deadline. It goes in a coarse bucket, so that two lookups find it.
fn coarse(deadline: Time) -> Time {
    deadline.div_ceil(DEADLINE_S_MAX).saturating_mul(DEADLINE_S_MAX)
}

impl Retries {
    /// The position of `entry`, which has these `hashes`. Only a message can have been withheld.
    pub fn find(&self, entry: &Entry, hashes: &EntryHashes) -> Option<u64> {
        let (deadline, is_message) = (entry.deadline, entry.content.class() == Class::Message);
        let whole = self.buckets.get(&deadline).and_then(|it| it.entries.get(&key(&hashes.entry)));
        let withheld = [deadline, deadline.saturating_add(DEADLINE_S_MAX)].map(|latest| {
            let bucket = self.buckets.get(&coarse(latest)).filter(|_| is_message)?;
            bucket.entries.get(&withheld_key(&hashes.entry, &hashes.author))
        });
        let found = withheld.into_iter().chain([whole]).flatten();
        found.filter(|(_, latest)| deadline <= *latest).map(|(position, _)| *position).max()
    }

    /// Notes a slot, and forgets the entries that had expired by its time or by `now`. `entry`
    /// gives its entry's hash, and is called only if that can still be sent again.
    pub fn note(&mut self, slot: &Slot, position: u64, now: Time, entry: impl FnOnce() -> Hash) {
        let now = now.max(slot.time());
        self.forget(now);
        self.leaves.note(slot, position, now);
        let deadline = slot.entry().map(|entry| entry.deadline);
        let latest = deadline.unwrap_or(slot.time().saturating_add(DEADLINE_S_MAX));
        if latest >= now {
            let key = match slot {
                Slot::Full { .. } | Slot::Stripped { .. } => key(&entry()),
                Slot::Withheld { entry, author, .. } => withheld_key(entry, author),
            };
            self.insert(Retry {
                bucket: deadline.unwrap_or(coarse(latest)),
                key,
                position,
                latest,
            });
        }
    }

    fn insert(&mut self, Retry { bucket, key, position, latest }: Retry) {
        let new = || Bucket { first_position: position, entries: OrdMap::new() };
        let bucket = self.buckets.entry(bucket).or_insert_with(new);
        bucket.first_position = bucket.first_position.min(position);
        match bucket.entries.insert(key, (position, latest)) {
            // A copy from another server may hold an entry twice, and stored rows come in any order.
            Some(later) if later.0 > position => drop(bucket.entries.insert(key, later)),
            Some(_) => {}
            None => self.count += 1,
        }
    }

    /// Takes those of `rows` that are live at `now`.
    pub fn extend(&mut self, rows: Vec<Retry>, now: Time) {
        rows.into_iter().filter(|row| row.expiry() >= now).for_each(|row| self.insert(row));
    }

    /// The rows that are live at `now`, and that `old` lacks.
    pub fn rows_since(&self, old: &Self, now: Time) -> Vec<Retry> {
        let (empty, mut rows) = (OrdMap::new(), Vec::new());
        for (&bucket, new) in self.buckets.range(now..) {
            let old = old.buckets.get(&bucket).map_or(&empty, |old| &old.entries);
            rows.extend(diff(old, &new.entries).filter_map(|(&key, _, row)| {
                row.map(|&(position, latest)| Retry { bucket, key, position, latest })
            }));
        }
        rows
    }

    pub fn forget(&mut self, now: Time) {
        self.leaves.forget(now);
        while let Some(&(expired, _)) = self.buckets.get_min().filter(|(at, _)| *at < now) {
            self.count -= self.buckets.remove(&expired).map_or(0, |bucket| bucket.entries.len());
        }
    }

    pub fn has_expired(&self, now: Time) -> bool {
        self.buckets.get_min().is_some_and(|(deadline, _)| *deadline < now)
            || self.leaves.first_expired(now).is_some()
    }

    /// How many entries are remembered, and under how many deadlines.
    pub fn counts(&self) -> (usize, usize) {
        (self.count + self.leaves.rows(), self.buckets.len())
    }

    /// The first position that is remembered.
    pub fn oldest(&self) -> Option<u64> {
        self.buckets.values().map(|bucket| bucket.first_position).chain(self.leaves.oldest()).min()
    }
}

//! Which entries a stream committed lately, so that a retry lands once.

use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::{Class, Entry, EntryHashes, Hash, Slot, Tag, Time, hash};
use imbl::OrdMap;

use super::leaves::Leaves;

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
            let new = || Bucket { first_position: position, entries: OrdMap::new() };
            let bucket = self.buckets.entry(deadline.unwrap_or(coarse(latest))).or_insert_with(new);
            let key = match slot {
                Slot::Full { .. } | Slot::Stripped { .. } => key(&entry()),
                Slot::Withheld { entry, author, .. } => withheld_key(entry, author),
            };
            let is_new = bucket.entries.insert(key, (position, latest)).is_none();
            self.count += usize::from(is_new);
        }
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

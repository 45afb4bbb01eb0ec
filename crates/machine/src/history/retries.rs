//! Which entries a stream committed lately, so that a retry lands once.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::{Class, Entry, EntryHashes, Hash, Slot, Tag, Time, hash};
use hashbrown::{DefaultHashBuilder, HashTable};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::leaves::Leaves;

/// The deadlines that share a bucket, and are forgotten together.
const BUCKET_S: u32 = 10;

/// Entries by deadline, and then by hash. Cloning is cheap, and the clone never changes.
///
/// Replicas forget expired entries at different moments, and one may hold as withheld a slot that
/// another saw whole. [`Self::find`] gives them all one answer for a deadline that has not passed.
#[derive(Clone, Debug, Default)]
pub struct Retries {
    /// The bucket that was last added to. Entries that arrive together have about the same deadline.
    current: Option<Bucket>,
    others: Arc<Vec<Bucket>>,
    count: usize,
    /// The earliest expiry of a bucket, and the latest of one with a withheld slot.
    first_expiry: Option<Time>,
    withheld_until: Time,
    /// They are kept, forgotten and recalled with the entries.
    pub leaves: Leaves,
}

/// The first rows of a table. Clones share the table, so that a new view copies nothing. One that
/// finds rows beyond its own, which another clone has added, makes its own table before it adds any.
#[derive(Clone, Debug)]
struct Bucket {
    expiry: Time,
    first_position: u64,
    len: usize,
    table: Arc<Mutex<Table>>,
}

#[derive(Debug, Default)]
struct Table {
    rows: Vec<Retry>,
    /// The index in `rows` of each key's last row.
    places: HashTable<u32>,
    /// The row before, with the same key. A copy from another server may hold an entry any number of times.
    earlier: BTreeMap<u32, u32>,
    /// Keyed, since authors can choose some bits of a hash. Nothing depends on its order.
    hasher: DefaultHashBuilder,
}

impl Table {
    fn push(&mut self, row: Retry) {
        let Self { rows, places, earlier, hasher } = self;
        let key_at = |place: &u32| rows[*place as usize].key;
        let rehash = |place: &u32| hasher.hash_one(key_at(place));
        let place = rows.len() as u32;
        places
            .entry(hasher.hash_one(row.key), |last| key_at(last) == row.key, rehash)
            .and_modify(|last| _ = earlier.insert(place, std::mem::replace(last, place)))
            .or_insert(place);
        rows.push(row);
    }
}

impl Bucket {
    fn find(&self, key: Key, deadline: Time) -> Option<u64> {
        let table = self.table.lock();
        let has_key = |place: &u32| table.rows[*place as usize].key == key;
        let last = table.places.find(table.hasher.hash_one(key), has_key);
        let places = std::iter::successors(last, |place| table.earlier.get(*place));
        let rows = places.filter_map(|place| table.rows[..self.len].get(*place as usize));
        rows.filter(|row| row.key == key && deadline <= row.latest).map(|row| row.position).max()
    }

    fn push(&mut self, row: Retry) {
        let mut table = self.table.lock();
        if table.rows.len() == self.len {
            table.push(row);
        } else {
            let mut own = Table::default();
            table.rows[..self.len].iter().chain([&row]).for_each(|row| own.push(*row));
            drop(table);
            self.table = Arc::new(Mutex::new(own));
        }
        (self.len, self.first_position) = (self.len + 1, self.first_position.min(row.position));
    }
}

type Key = [u64; 2];

/// One entry of the index, as a checkpoint stores it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Retry {
    key: Key,
    position: u64,
    /// The latest deadline that the entry can have.
    latest: Time,
    is_withheld: bool,
}

impl Retry {
    /// It is forgotten once this has passed.
    pub fn expiry(&self) -> Time {
        expiry(self.latest, self.is_withheld)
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
fn expiry(deadline: Time, is_withheld: bool) -> Time {
    let span = if is_withheld { DEADLINE_S_MAX } else { BUCKET_S };
    deadline.div_ceil(span).saturating_mul(span)
}

impl Retries {
    fn buckets(&self) -> impl Iterator<Item = &Bucket> {
        self.current.iter().chain(std::iter::once(&self.others).flat_map(|others| others.iter()))
    }

    fn bucket(&self, expiry: Time) -> Option<&Bucket> {
        self.buckets().find(|bucket| bucket.expiry == expiry)
    }

    /// The position of `entry`, which has these `hashes`. Only a message can have been withheld.
    pub fn find(&self, entry: &Entry, hashes: &EntryHashes) -> Option<u64> {
        self.find_by((entry.deadline, entry.content.class()), hashes)
    }

    pub fn find_by(&self, (deadline, class): (Time, Class), hashes: &EntryHashes) -> Option<u64> {
        let whole = self.bucket(expiry(deadline, false));
        let whole = whole.and_then(|bucket| bucket.find(key(&hashes.entry), deadline));
        if deadline > self.withheld_until || class != Class::Message {
            return whole;
        }
        let withheld = [deadline, deadline.saturating_add(DEADLINE_S_MAX)].map(|latest| {
            let bucket = self.bucket(expiry(latest, true))?;
            bucket.find(withheld_key(&hashes.entry, &hashes.author), deadline)
        });
        withheld.into_iter().fold(whole, Option::max)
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
            let (key, is_withheld) = match slot {
                Slot::Full { .. } | Slot::Stripped { .. } => (key(&entry()), false),
                Slot::Withheld { entry, author, .. } => (withheld_key(entry, author), true),
            };
            self.insert(Retry { key, position, latest, is_withheld });
        }
    }

    fn insert(&mut self, row: Retry) {
        let expiry = row.expiry();
        if self.current.as_ref().is_none_or(|current| current.expiry != expiry) {
            let others = Arc::make_mut(&mut self.others);
            let known = others.extract_if(.., |other| other.expiry == expiry).next();
            others.extend(std::mem::replace(&mut self.current, known));
        }
        let new = || Bucket { expiry, first_position: row.position, len: 0, table: Arc::default() };
        self.current.get_or_insert_with(new).push(row);
        self.count += 1;
        self.first_expiry = Some(self.first_expiry.map_or(expiry, |first| first.min(expiry)));
        if row.is_withheld {
            self.withheld_until = self.withheld_until.max(expiry);
        }
    }

    /// Takes those of `rows` that are live at `now`.
    pub fn extend(&mut self, rows: Vec<Retry>, now: Time) {
        rows.into_iter().filter(|row| row.expiry() >= now).for_each(|row| self.insert(row));
    }

    /// The rows that are live at `now`, less those that `old` is known to have.
    pub fn rows_since(&self, old: &Self, now: Time) -> Vec<Retry> {
        let mut rows = Vec::new();
        for new in self.buckets().filter(|bucket| bucket.expiry >= now) {
            let old = old.bucket(new.expiry).filter(|old| Arc::ptr_eq(&old.table, &new.table));
            rows.extend(&new.table.lock().rows[old.map_or(0, |it| it.len.min(new.len))..new.len]);
        }
        rows
    }

    pub fn forget(&mut self, now: Time) {
        self.leaves.forget(now);
        if self.first_expiry.is_some_and(|first| first < now) {
            self.current.take_if(|bucket| bucket.expiry < now);
            self.others =
                Arc::new(self.others.iter().filter(|it| it.expiry >= now).cloned().collect());
            self.count = self.buckets().map(|bucket| bucket.len).sum();
            self.first_expiry = self.buckets().map(|bucket| bucket.expiry).min();
        }
    }

    pub fn has_expired(&self, now: Time) -> bool {
        self.first_expiry.is_some_and(|first| first < now)
            || self.leaves.first_expired(now).is_some()
    }

    /// How many entries are remembered, and in how many buckets.
    pub fn counts(&self) -> (usize, usize) {
        (self.count + self.leaves.rows(), self.others.len() + usize::from(self.current.is_some()))
    }

    /// The first position that is remembered.
    pub fn oldest(&self) -> Option<u64> {
        self.buckets().map(|bucket| bucket.first_position).chain(self.leaves.oldest()).min()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn rows_of_one_key_take_one_place_so_that_they_slow_no_insertion() {
        let mut index = Retries::default();
        for position in 0..1_000 {
            index.insert(Retry { key: [1; 2], position, latest: 1, is_withheld: true });
        }
        let bucket = index.bucket(expiry(1, true)).unwrap();
        assert_eq!(bucket.find([1; 2], 1), Some(999));
        assert_eq!(bucket.table.lock().places.len(), 1);
    }

    proptest! {
        #[test]
        fn a_clone_finds_its_own_rows_and_no_other_clones(
            steps in vec((0..4_usize, 0..4_usize, 0..6_u64, 1..40_u32), 0..60),
        ) {
            let mut clones = vec![(Retries::default(), Vec::<Retry>::new()); 4];
            for (position, (from, to, key, latest)) in (0..).zip(steps) {
                let (mut index, mut model) = clones[from].clone();
                model.push(Retry { key: [key; 2], position, latest, is_withheld: false });
                index.insert(model[model.len() - 1]);
                let added = index.rows_since(&clones[from].0, 0);
                prop_assert!(added.iter().any(|row| row.position == position));
                clones[to] = (index, model);
                for (index, model) in &clones {
                    let at = expiry(latest, false);
                    let fits = |it: &&Retry| it.key == [key; 2] && it.expiry() == at;
                    let expected = model.iter().filter(fits).map(|row| row.position).max();
                    prop_assert_eq!(index.bucket(at).and_then(|it| it.find([key; 2], 0)), expected);
                }
            }
        }
    }
}

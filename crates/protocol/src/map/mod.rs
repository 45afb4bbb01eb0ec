//! A persistent Merkle map from public keys, with proofs for any range of hashed keys.
//!
//! It is a binary trie on the bits of each key's hash. A leaf sits at the shortest prefix that
//! is its own, so the shape, and thus the root, depends only on the contents.

mod deferred;
mod diff;
mod page;
mod proof;
mod row;
mod share;
#[cfg(test)]
mod tests;
mod together;
mod trie;

use std::cell::{Cell, RefCell};

use serde::de::{self, DeserializeOwned};
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeSeq};

use self::deferred::Deferred;
pub use self::deferred::{Both, JOB_ROWS};
use self::page::{CELLS, cell_of};
pub use self::proof::{MapProof, MapProofError, Token};
use self::row::{Edits, Row};
pub use self::share::Share;
use self::trie::{Link, Node};
use crate::codec::{hash_pair, hash_parts};
use crate::{Hash, PublicKey, Tag, decode, encode_into, hash};

/// The value of a row. A map holds it packed, and gives out copies.
pub trait MapValue: Clone + Serialize + DeserializeOwned {
    /// Without this a map is only an index, which has no root, proofs, ranks or differences.
    const IS_HASHED: bool = true;

    /// See [`MerkleMap::highest`].
    fn rank(&self) -> u64 {
        0
    }

    /// Leaves what is hashed, if it has a [text that can be erased](crate::Cover).
    fn strip(&mut self) {}

    /// Appends the bytes that stand for it in memory.
    fn pack(&self, bytes: &mut Vec<u8>) {
        encode_into(bytes, self);
    }

    /// The value that was packed as `bytes`.
    fn unpack(bytes: &[u8]) -> Self {
        decode(bytes).expect("it was packed so")
    }
}

impl MapValue for u64 {}

#[cfg(feature = "planted")]
thread_local! {
    /// How many rows [`MerkleMap::iter`] has given on this thread, for tests that count work.
    pub static ROWS_WALKED: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

/// An entry's author and the maker of its invite are sought in turn, about ten times. So each thread
/// remembers the last two paths.
pub(crate) fn path_of(key: &PublicKey) -> Hash {
    thread_local! {
        static KNOWN: RefCell<[Option<(PublicKey, Hash)>; 2]> = const { RefCell::new([None; 2]) };
        static LAST: Cell<usize> = const { Cell::new(0) };
    }
    KNOWN.with_borrow_mut(|known| {
        let found = known.iter().position(|it| it.as_ref().is_some_and(|it| it.0 == *key));
        let place = found.unwrap_or_else(|| LAST.get() ^ 1);
        LAST.set(place);
        match &known[place] {
            Some((_, path)) if found.is_some() => *path,
            _ => known[place].insert((*key, hash_path(key))).1,
        }
    })
}

/// The start of the hash by which a map keeps `key`.
pub fn path_start(key: &PublicKey) -> [u8; 8] {
    path_of(key).0.as_chunks().0[0]
}

fn hash_path(key: &PublicKey) -> Hash {
    hash_parts(Tag::MapPath, [&key.0])
}

/// The `count` bits of `path` from `depth` on, up to eight.
fn bits(path: &Hash, depth: usize, count: usize) -> usize {
    let byte = |at: usize| path.0.get(at).map_or(0, |it| usize::from(*it));
    (byte(depth / 8) << 8 | byte(depth / 8 + 1)) >> (16 - depth % 8 - count) & ((1 << count) - 1)
}

fn leaf_hash<V: MapValue>(key: &PublicKey, mut value: V) -> Hash {
    value.strip();
    hash(Tag::MapLeaf, &(key, value))
}

fn branch_hash(left: &Hash, right: &Hash) -> Hash {
    hash_pair(Tag::MapBranch, left, right)
}

/// See the module. Cloning is cheap, and the clone never changes.
#[derive(Clone, Debug)]
pub struct MerkleMap<V> {
    root: Link<V>,
    len: u64,
    deferred: Option<Box<Deferred<V>>>,
}

impl<V> Default for MerkleMap<V> {
    fn default() -> Self {
        Self { root: Link::default(), len: 0, deferred: None }
    }
}

impl<V: MapValue> MerkleMap<V> {
    /// The root hash, which is zero for an empty map.
    pub fn root(&self) -> Hash {
        const { assert!(V::IS_HASHED) };
        self.root.hash
    }

    /// The number of rows.
    pub fn len(&self) -> u64 {
        self.len
    }

    /// The memory that it asks for, shared or not.
    pub fn bytes(&self) -> u64 {
        self.root.bytes
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The value of `key`.
    #[inline]
    pub fn get(&self, key: &PublicKey) -> Option<V> {
        match self.deferred.as_ref().and_then(|deferred| deferred.get(key)) {
            Some(value) => value.cloned(),
            None if self.len == 0 => None,
            None => self.row(key).map(|row| row.value()),
        }
    }

    /// Whether `key` has a value, which is not unpacked.
    #[inline]
    pub fn contains(&self, key: &PublicKey) -> bool {
        match self.deferred.as_ref().and_then(|deferred| deferred.get(key)) {
            Some(value) => value.is_some(),
            None => self.len > 0 && self.row(key).is_some(),
        }
    }

    /// It sees no deferred edit.
    fn row(&self, key: &PublicKey) -> Option<Row<'_, V>> {
        // Most maps of invites have a few rows, and need no path.
        let mut rows = match self.root.page().filter(|page| page.len() <= CELLS) {
            Some(page) => page.rows(0..CELLS),
            None => {
                let path = path_of(key);
                let (link, depth) = self.root.towards(&path, usize::MAX);
                let cell = cell_of(&path, depth);
                link.page()?.rows(cell..cell + 1)
            }
        };
        rows.find(|row| row.key() == *key)
    }

    /// The value of a key whose hash begins with `start`.
    pub fn get_by_path(&self, start: [u8; 8]) -> Option<V> {
        self.row_by_path(start).map(|(_, value)| value)
    }

    /// The same, with the key.
    pub fn row_by_path(&self, start: [u8; 8]) -> Option<(PublicKey, V)> {
        self.find_in(Share::at(&start), |_| true)
    }

    /// A row of `share`, which is small, whose value `fits`.
    pub(crate) fn find_in(
        &self,
        share: Share,
        fits: impl Fn(&V) -> bool,
    ) -> Option<(PublicKey, V)> {
        let stored = self.root.rows_in(share).filter(|row| self.is_unedited(&row.key()));
        stored.map(Row::pair).chain(self.deferred_in(share)).find(|(_, value)| fits(value))
    }

    /// The last of the rows with the highest [rank](MapValue::rank). It reads one page.
    pub fn highest(&self) -> Option<(PublicKey, V)> {
        debug_assert_eq!(self.deferred_edits(), 0);
        let mut link = &self.root;
        while let Node::Branch(halves) = &link.node {
            link = halves.iter().filter(|half| !half.is_empty()).max_by_key(|half| half.rank)?;
        }
        link.rows().map(Row::pair).max_by_key(|(_, value)| value.rank())
    }

    /// Sets the value of `key`.
    pub fn insert(&mut self, key: PublicKey, value: V) {
        self.edit(key, Some(value));
    }

    /// Sets every row of `other`. Maps of different ranges of hashed keys merge at once.
    pub fn merge(&mut self, other: Self) {
        self.len += other.len - self.root.merge(other.root, 0);
    }

    /// Changes the value of `key`, if it has one.
    pub fn update(&mut self, key: &PublicKey, change: impl FnOnce(&mut V)) {
        if let Some(mut value) = self.get(key) {
            change(&mut value);
            self.insert(*key, value);
        }
    }

    /// Removes `key`, if it is there.
    pub fn remove(&mut self, key: &PublicKey) {
        self.edit(*key, None);
    }

    /// Every row, in the order of the keys' hashes.
    pub fn iter(&self) -> impl Iterator<Item = (PublicKey, V)> {
        self.iter_in(Share::at(&[]))
    }

    /// The same of one `share`.
    pub fn iter_in(&self, share: Share) -> impl Iterator<Item = (PublicKey, V)> {
        self.walk(share).map(Row::pair)
    }

    /// Only their keys.
    pub fn keys_in(&self, share: Share) -> impl Iterator<Item = PublicKey> {
        self.walk(share).map(|row| row.key())
    }

    fn walk(&self, share: Share) -> impl Iterator<Item = Row<'_, V>> {
        debug_assert_eq!(self.deferred_edits(), 0);
        let rows = self.root.rows_in(share);
        #[cfg(feature = "planted")]
        let rows = rows.inspect(|_| ROWS_WALKED.set(ROWS_WALKED.get() + 1));
        rows
    }

    fn of(leaves: &[row::Leaf<'_>]) -> Self {
        Self { root: Link::build(leaves, 0), len: leaves.len() as u64, deferred: None }
    }
}

impl<V: MapValue> FromIterator<(PublicKey, V)> for Edits {
    fn from_iter<I: IntoIterator<Item = (PublicKey, V)>>(rows: I) -> Self {
        let mut edits = Self::default();
        rows.into_iter().for_each(|(key, value)| edits.push(&key, hash_path(&key), Some(value)));
        edits
    }
}

/// Hashes each node once, where inserting would hash a whole path for each row. Of rows with one
/// key, the first is kept.
impl<V: MapValue> FromIterator<(PublicKey, V)> for MerkleMap<V> {
    fn from_iter<I: IntoIterator<Item = (PublicKey, V)>>(rows: I) -> Self {
        let edits = Edits::from_iter(rows);
        let mut leaves = Vec::from_iter(edits.leaves());
        leaves.sort_by_key(|leaf| leaf.path);
        leaves.dedup_by_key(|leaf| leaf.path);
        Self::of(&leaves)
    }
}

impl<V: MapValue> Serialize for MerkleMap<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut rows = serializer.serialize_seq(Some(self.len as usize))?;
        self.iter().try_for_each(|row| rows.serialize_element(&row))?;
        rows.end()
    }
}

impl<'de, V: MapValue> Deserialize<'de> for MerkleMap<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let edits = Edits::from_iter(Vec::<(PublicKey, V)>::deserialize(deserializer)?);
        let leaves = Vec::from_iter(edits.leaves());
        if !leaves.is_sorted_by(|left, right| left.path < right.path) {
            return Err(de::Error::custom("map rows are out of order"));
        }
        Ok(Self::of(&leaves))
    }
}

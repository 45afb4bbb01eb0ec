//! A persistent Merkle map from public keys, with proofs for any range of hashed keys.
//!
//! It is a binary trie on the bits of each key's hash. A leaf sits at the shortest prefix that
//! is its own, so the shape, and thus the root, depends only on the contents.

mod deferred;
mod diff;
mod proof;
mod together;
mod trie;

use std::cell::Cell;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser::SerializeSeq};

use self::deferred::Deferred;
pub use self::deferred::{Both, JOB_ROWS};
pub use self::proof::{MapProof, MapProofError, Token};
use self::trie::{Link, Node, Row, bit, sort_distinct};
use crate::{Hash, PublicKey, Tag, hash};

/// The value of a row.
pub trait MapValue: Clone + Serialize {
    /// See [`MerkleMap::highest`].
    fn rank(&self) -> u64 {
        0
    }

    /// What is hashed in its place, if it has a [text that can be erased](crate::Cover).
    fn stripped(&self) -> Option<Self> {
        None
    }
}

impl MapValue for u64 {}
impl MapValue for crate::Invite {}
impl MapValue for crate::Origin {}

#[cfg(feature = "planted")]
thread_local! {
    /// How many rows [`MerkleMap::iter`] has given on this thread, for tests that count work.
    pub static ROWS_WALKED: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

/// An entry's author is sought about ten times in a row, so each thread remembers the last path.
pub(crate) fn path_of(key: &PublicKey) -> Hash {
    thread_local!(static LAST: Cell<Option<(PublicKey, Hash)>> = const { Cell::new(None) });
    let known = LAST.get().filter(|(last, _)| last == key);
    let (_, path) = known.unwrap_or_else(|| (*key, hash(Tag::MapPath, key)));
    LAST.set(Some((*key, path)));
    path
}

/// The start of the hash by which a map keeps `key`.
pub fn path_start(key: &PublicKey) -> [u8; 8] {
    path_of(key).0.as_chunks().0[0]
}

fn leaf_hash<V: MapValue>(key: &PublicKey, value: &V) -> Hash {
    hash(Tag::MapLeaf, &(key, value.stripped().as_ref().unwrap_or(value)))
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
        self.root.hash
    }

    /// The number of rows.
    pub fn len(&self) -> u64 {
        self.len
    }

    /// Whether there are no rows.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The value of `key`.
    pub fn get(&self, key: &PublicKey) -> Option<&V> {
        let deferred = self.deferred.as_ref().and_then(|deferred| deferred.get(key));
        deferred.unwrap_or_else(|| self.get_in_trie(key))
    }

    fn get_in_trie(&self, key: &PublicKey) -> Option<&V> {
        // Most maps of bans and invites have one row or none, and need no path.
        if let Some(rows @ ([] | [_])) = self.root.node.list() {
            return rows.iter().find(|row| row.leaf.0 == *key).map(|row| &row.leaf.1);
        }
        let path = path_of(key);
        self.rows_near(&path).iter().find(|row| row.is(key, &path)).map(|row| &row.leaf.1)
    }

    fn rows_near(&self, path: &Hash) -> &[Row<V>] {
        let (mut node, mut depth) = (&self.root.node, 0);
        while let Node::Branch(halves) = node {
            (node, depth) = (&halves[bit(path, depth)].node, depth + 1);
        }
        node.list().unwrap_or_default()
    }

    /// The value of a key whose hash begins with `start`. It sees no deferred edit.
    pub fn get_by_path(&self, start: [u8; 8]) -> Option<&V> {
        self.row_by_path(start).map(|(_, value)| value)
    }

    /// The same, with the key.
    pub fn row_by_path(&self, start: [u8; 8]) -> Option<(&PublicKey, &V)> {
        let mut path = Hash::ZERO;
        path.0[..8].copy_from_slice(&start);
        self.rows_near(&path).iter().find(|row| row.may_be_at(&path)).map(Row::pair)
    }

    /// The last of the rows with the highest [rank](MapValue::rank). It costs as much as a lookup.
    pub fn highest(&self) -> Option<(&PublicKey, &V)> {
        debug_assert_eq!(self.deferred_edits(), 0);
        let mut node = &self.root.node;
        while let Node::Branch(halves) = node {
            let halves = halves.iter().filter(|half| !matches!(half.node, Node::Empty));
            node = &halves.max_by_key(|half| half.rank)?.node;
        }
        node.list()?.iter().map(Row::pair).max_by_key(|(_, value)| value.rank())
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
        if let Some(mut value) = self.get(key).cloned() {
            change(&mut value);
            self.insert(*key, value);
        }
    }

    /// Removes `key`, if it is there.
    pub fn remove(&mut self, key: &PublicKey) {
        self.edit(*key, None);
    }

    /// Every row, in the order of the keys' hashes.
    pub fn iter(&self) -> impl Iterator<Item = (&PublicKey, &V)> {
        debug_assert_eq!(self.deferred_edits(), 0);
        self.root.rows().map(|row| {
            #[cfg(feature = "planted")]
            ROWS_WALKED.set(ROWS_WALKED.get() + 1);
            row.pair()
        })
    }

    fn rows(pairs: impl IntoIterator<Item = (PublicKey, V)>) -> Vec<Row<V>> {
        pairs.into_iter().map(|(key, value)| Row::of((key, value).into(), &path_of(&key))).collect()
    }
}

/// Hashes each node once, where inserting would hash a whole path for each row. Of rows with one
/// key, the first is kept.
impl<V: MapValue> FromIterator<(PublicKey, V)> for MerkleMap<V> {
    fn from_iter<I: IntoIterator<Item = (PublicKey, V)>>(rows: I) -> Self {
        let mut leaves = Self::rows(rows);
        sort_distinct(&mut leaves);
        Self { root: Link::build(&leaves, 0), len: leaves.len() as u64, deferred: None }
    }
}

impl<V: MapValue> Serialize for MerkleMap<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut rows = serializer.serialize_seq(Some(self.len as usize))?;
        self.iter().try_for_each(|row| rows.serialize_element(&row))?;
        rows.end()
    }
}

impl<'de, V: MapValue + Deserialize<'de>> Deserialize<'de> for MerkleMap<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let leaves = Self::rows(Vec::<(PublicKey, V)>::deserialize(deserializer)?);
        if !leaves.is_sorted_by(|left, right| left.order(right).is_lt()) {
            return Err(de::Error::custom("map rows are out of order"));
        }
        Ok(Self { root: Link::build(&leaves, 0), len: leaves.len() as u64, deferred: None })
    }
}

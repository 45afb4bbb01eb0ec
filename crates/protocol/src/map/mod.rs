//! A persistent Merkle map from public keys, with proofs for any range of hashed keys.
//!
//! It is a binary trie on the bits of each key's hash. A leaf sits at the shortest prefix that
//! is its own, so the shape, and thus the root, depends only on the contents.

mod diff;
mod proof;
mod together;

use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser::SerializeSeq};

pub use self::proof::{MapProof, MapProofError, Token};
use crate::codec::hash_pair;
use crate::{Hash, PublicKey, Tag, hash};

#[derive(Clone, Debug, Default)]
enum Link<V> {
    #[default]
    Empty,
    Leaf(Arc<Leaf<V>>),
    Branch(Arc<Branch<V>>),
}

#[derive(Debug)]
struct Leaf<V> {
    hash: Hash,
    key: PublicKey,
    value: V,
}

#[derive(Clone, Debug)]
struct Branch<V> {
    hash: Hash,
    /// The highest of its rows'. No hash covers it.
    rank: u64,
    children: [Link<V>; 2],
}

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

impl<V: MapValue> Branch<V> {
    fn new(children: [Link<V>; 2]) -> Self {
        let mut branch = Self { hash: Hash::ZERO, rank: 0, children };
        branch.refresh();
        branch
    }

    /// Follows a change of its children.
    fn refresh(&mut self) {
        let [left, right] = &self.children;
        self.hash = hash_pair(Tag::MapBranch, &left.hash(), &right.hash());
        self.rank = left.rank().max(right.rank()).unwrap_or(0);
    }
}

fn path_of(key: &PublicKey) -> Hash {
    hash(Tag::MapPath, key)
}

fn leaf_hash<V: MapValue>(key: &PublicKey, value: &V) -> Hash {
    hash(Tag::MapLeaf, &(key, value.stripped().as_ref().unwrap_or(value)))
}

fn bit(path: &Hash, depth: usize) -> usize {
    usize::from(path.0[depth / 8] >> (7 - depth % 8) & 1)
}

impl<V: MapValue> Link<V> {
    fn hash(&self) -> Hash {
        match self {
            Self::Empty => Hash::ZERO,
            Self::Leaf(leaf) => leaf.hash,
            Self::Branch(branch) => branch.hash,
        }
    }

    fn rank(&self) -> Option<u64> {
        match self {
            Self::Empty => None,
            Self::Leaf(leaf) => Some(leaf.value.rank()),
            Self::Branch(branch) => Some(branch.rank),
        }
    }

    fn leaf(key: PublicKey, value: V) -> Self {
        Self::Leaf(Arc::new(Leaf { hash: leaf_hash(&key, &value), key, value }))
    }

    /// The subtree of `leaves`, which are sorted by path and distinct.
    fn build(leaves: &[(Hash, Self)], depth: usize) -> Self {
        match leaves {
            [] => Self::Empty,
            [(_, leaf)] => leaf.clone(),
            _ => {
                let (left, right) =
                    leaves.split_at(leaves.partition_point(|(path, _)| bit(path, depth) == 0));
                let children = [left, right].map(|half| Self::build(half, depth + 1));
                Self::Branch(Arc::new(Branch::new(children)))
            }
        }
    }

    /// Puts `new`, a leaf or nothing, in the place of `key`. Returns whether `key` was there.
    fn replace(&mut self, key: &PublicKey, path: &Hash, depth: usize, new: Self) -> bool {
        match self {
            Self::Leaf(other) if other.key != *key => {
                if matches!(new, Self::Leaf(_)) {
                    let mut pair = [(path_of(&other.key), self.clone()), (*path, new)];
                    pair.sort_by_key(|(path, _)| *path);
                    *self = Self::build(&pair, depth);
                }
                false
            }
            Self::Empty | Self::Leaf(_) => matches!(std::mem::replace(self, new), Self::Leaf(_)),
            Self::Branch(branch) => {
                let branch = Arc::make_mut(branch);
                let found = branch.children[bit(path, depth)].replace(key, path, depth + 1, new);
                match &branch.children {
                    [Self::Empty, only @ Self::Leaf(_)] | [only @ Self::Leaf(_), Self::Empty] => {
                        *self = only.clone();
                    }
                    _ => branch.refresh(),
                }
                found
            }
        }
    }

    /// Adds the leaves of `other`, and hashes each branch that changes once. Returns how many of
    /// them took the place of a leaf.
    fn merge(&mut self, other: Self, depth: usize) -> u64 {
        match (&mut *self, other) {
            (_, Self::Empty) => 0,
            (Self::Empty, other) => {
                *self = other;
                0
            }
            (_, Self::Leaf(leaf)) => {
                let key = leaf.key;
                self.replace(&key, &path_of(&key), depth, Self::Leaf(leaf)).into()
            }
            (Self::Leaf(leaf), other) => {
                let mut children = [Self::Empty, Self::Empty];
                let side = bit(&path_of(&leaf.key), depth);
                children[side] = std::mem::replace(self, Self::Empty);
                *self = Self::Branch(Arc::new(Branch { hash: Hash::ZERO, rank: 0, children }));
                self.merge(other, depth)
            }
            (Self::Branch(branch), Self::Branch(other)) => {
                let branch = Arc::make_mut(branch);
                let halves = branch.children.iter_mut().zip(Arc::unwrap_or_clone(other).children);
                let replaced = halves.map(|(half, other)| half.merge(other, depth + 1)).sum();
                branch.refresh();
                replaced
            }
        }
    }
}

/// See the module. Cloning is cheap, and the clone never changes.
#[derive(Clone, Debug)]
pub struct MerkleMap<V> {
    root: Link<V>,
    len: u64,
}

impl<V> Default for MerkleMap<V> {
    fn default() -> Self {
        Self { root: Link::Empty, len: 0 }
    }
}

impl<V: MapValue> MerkleMap<V> {
    /// The root hash, which is zero for an empty map.
    pub fn root(&self) -> Hash {
        self.root.hash()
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
        // Most maps of bans and invites have one row or none, and need no path.
        let path = if self.len > 1 { path_of(key) } else { Hash::ZERO };
        let (mut link, mut depth) = (&self.root, 0);
        loop {
            match link {
                Link::Empty => return None,
                Link::Leaf(leaf) => return (leaf.key == *key).then_some(&leaf.value),
                Link::Branch(branch) => link = &branch.children[bit(&path, depth)],
            }
            depth += 1;
        }
    }

    /// The last of the rows with the highest [rank](MapValue::rank). It costs as much as a lookup.
    pub fn highest(&self) -> Option<(&PublicKey, &V)> {
        let mut link = &self.root;
        loop {
            match link {
                Link::Empty => return None,
                Link::Leaf(leaf) => return Some((&leaf.key, &leaf.value)),
                Link::Branch(branch) => link = branch.children.iter().max_by_key(|it| it.rank())?,
            }
        }
    }

    /// Sets the value of `key`.
    pub fn insert(&mut self, key: PublicKey, value: V) {
        self.len += u64::from(!self.root.replace(&key, &path_of(&key), 0, Link::leaf(key, value)));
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
        self.len -= u64::from(self.root.replace(key, &path_of(key), 0, Link::Empty));
    }

    /// Every row, in the order of the keys' hashes.
    pub fn iter(&self) -> impl Iterator<Item = (&PublicKey, &V)> {
        let mut stack = vec![&self.root];
        std::iter::from_fn(move || {
            loop {
                match stack.pop()? {
                    Link::Empty => {}
                    Link::Leaf(leaf) => {
                        #[cfg(feature = "planted")]
                        ROWS_WALKED.set(ROWS_WALKED.get() + 1);
                        return Some((&leaf.key, &leaf.value));
                    }
                    Link::Branch(branch) => stack.extend(branch.children.iter().rev()),
                }
            }
        })
    }
}

/// Hashes each node once, where inserting would hash a whole path for each row. Of rows with one
/// key, the first is kept.
impl<V: MapValue> FromIterator<(PublicKey, V)> for MerkleMap<V> {
    fn from_iter<I: IntoIterator<Item = (PublicKey, V)>>(rows: I) -> Self {
        let leaf = |(key, value)| (path_of(&key), Link::leaf(key, value));
        let mut leaves: Vec<_> = rows.into_iter().map(leaf).collect();
        leaves.sort_by_key(|(path, _)| *path);
        leaves.dedup_by_key(|(path, _)| *path);
        Self { root: Link::build(&leaves, 0), len: leaves.len() as u64 }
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
        let rows = Vec::<(PublicKey, V)>::deserialize(deserializer)?.into_iter();
        let leaves: Vec<_> =
            rows.map(|(key, value)| (path_of(&key), Link::leaf(key, value))).collect();
        if !leaves.is_sorted_by(|left, right| left.0 < right.0) {
            return Err(de::Error::custom("map rows are out of order"));
        }
        Ok(Self { root: Link::build(&leaves, 0), len: leaves.len() as u64 })
    }
}

//! The trie in memory.
//!
//! A branch takes about as much room as a row, and a binary trie has more branches than rows. So a
//! small subtree is just a list of its rows, and the hashes inside it are computed when needed.

use std::cmp::Ordering;
use std::sync::Arc;

use super::{MapValue, leaf_hash, path_of};
use crate::codec::hash_pair;
use crate::{Hash, PublicKey, Tag};

/// A subtree is a list exactly while it has no more rows than this.
pub const LIST_ROWS_MAX: usize = 8;

/// A subtree, with what its parent needs to know of it.
#[derive(Clone, Debug)]
pub struct Link<V> {
    pub hash: Hash,
    /// The highest of its rows'. No hash covers it.
    pub rank: u64,
    pub node: Node<V>,
}

#[derive(Clone, Debug)]
pub enum Node<V> {
    Empty,
    /// In the order of their paths.
    List(Arc<[Row<V>]>),
    Branch(Arc<[Link<V>; 2]>),
}

#[derive(Clone, Debug)]
pub struct Row<V> {
    /// The start of its path, which nearly always tells it from its neighbours.
    prefix: u64,
    pub hash: Hash,
    pub leaf: Arc<(PublicKey, V)>,
}

fn prefix_of(path: &Hash) -> u64 {
    u64::from_be_bytes(path.0.as_chunks().0[0])
}

pub fn bit(path: &Hash, depth: usize) -> usize {
    usize::from(path.0[depth / 8] >> (7 - depth % 8) & 1)
}

impl<V: MapValue> Row<V> {
    pub fn of(leaf: Arc<(PublicKey, V)>, path: &Hash) -> Self {
        Self { prefix: prefix_of(path), hash: leaf_hash(&leaf.0, &leaf.1), leaf }
    }

    pub fn pair(&self) -> (&PublicKey, &V) {
        (&self.leaf.0, &self.leaf.1)
    }

    pub fn path(&self) -> Hash {
        path_of(&self.leaf.0)
    }

    pub fn may_be_at(&self, path: &Hash) -> bool {
        self.prefix == prefix_of(path)
    }

    pub fn is(&self, key: &PublicKey, path: &Hash) -> bool {
        self.may_be_at(path) && self.leaf.0 == *key
    }

    pub fn order(&self, other: &Self) -> Ordering {
        self.prefix.cmp(&other.prefix).then_with(|| self.path().cmp(&other.path()))
    }

    fn is_left_at(&self, depth: usize) -> bool {
        match depth {
            ..64 => self.prefix >> (63 - depth) & 1 == 0,
            _ => bit(&self.path(), depth) == 0,
        }
    }
}

/// Those of a subtree's `rows` that lie in each of its halves.
pub fn split<V: MapValue>(rows: &[Row<V>], depth: usize) -> [&[Row<V>]; 2] {
    rows.split_at(rows.partition_point(|row| row.is_left_at(depth))).into()
}

/// The hash of the subtree that holds `rows`.
pub fn hash_of<V: MapValue>(rows: &[Row<V>], depth: usize) -> Hash {
    match rows {
        [] => Hash::ZERO,
        [row] => row.hash,
        _ => {
            let [left, right] = split(rows, depth).map(|half| hash_of(half, depth + 1));
            hash_pair(Tag::MapBranch, &left, &right)
        }
    }
}

impl<V> Default for Link<V> {
    fn default() -> Self {
        Self { hash: Hash::ZERO, rank: 0, node: Node::Empty }
    }
}

impl<V> Node<V> {
    /// Its rows, unless it is a branch.
    pub fn list(&self) -> Option<&[Row<V>]> {
        match self {
            Self::Empty => Some(&[]),
            Self::List(rows) => Some(rows),
            Self::Branch(_) => None,
        }
    }
}

impl<V: MapValue> Link<V> {
    /// The subtree of `rows`, which are sorted by path and distinct.
    pub fn build(rows: &[Row<V>], depth: usize) -> Self {
        match rows.len() {
            ..=LIST_ROWS_MAX => Self::of(rows.into(), None, depth),
            _ => Self::branch(split(rows, depth).map(|half| Self::build(half, depth + 1))),
        }
    }

    /// The same without a copy. To be told the `rank` saves reading the rows' values.
    fn of(rows: Arc<[Row<V>]>, rank: Option<u64>, depth: usize) -> Self {
        match rows.len() {
            0 => Self::default(),
            1..=LIST_ROWS_MAX => {
                let rank = rank.or_else(|| rows.iter().map(|row| row.leaf.1.rank()).max());
                Self {
                    hash: hash_of(&rows, depth),
                    rank: rank.unwrap_or(0),
                    node: Node::List(rows),
                }
            }
            _ => Self::build(&rows, depth),
        }
    }

    fn branch(halves: [Self; 2]) -> Self {
        let (hash, rank) = Self::summary(&halves);
        Self { hash, rank, node: Node::Branch(Arc::new(halves)) }
    }

    fn summary([left, right]: &[Self; 2]) -> (Hash, u64) {
        (hash_pair(Tag::MapBranch, &left.hash, &right.hash), left.rank.max(right.rank))
    }

    pub fn rows(&self) -> impl Iterator<Item = &Row<V>> {
        let mut stack = vec![self];
        let next_list = move || loop {
            match &stack.pop()?.node {
                Node::Branch(halves) => stack.extend(halves.iter().rev()),
                node => return node.list(),
            }
        };
        std::iter::from_fn(next_list).flatten()
    }

    /// Puts `new` in the place of `key`. Returns whether `key` was there.
    pub fn replace(
        &mut self,
        key: &PublicKey,
        path: &Hash,
        depth: usize,
        new: Option<Row<V>>,
    ) -> bool {
        let Node::Branch(halves) = &mut self.node else {
            let rows = self.node.list().unwrap_or_default();
            let found = rows.iter().position(|row| row.is(key, path));
            let (gap, rank) = match (found, &new) {
                (Some(at), _) => (at..at + 1, None),
                (None, Some(new)) => {
                    let at = rows.partition_point(|row| row.order(new).is_lt());
                    (at..at, Some(self.rank.max(new.leaf.1.rank())))
                }
                (None, None) => return false,
            };
            let (before, after) = (rows[..gap.start].iter(), rows[gap.end..].iter());
            *self =
                Self::of(before.cloned().chain(new).chain(after.cloned()).collect(), rank, depth);
            return found.is_some();
        };
        let (halves, removes) = (Arc::make_mut(halves), new.is_none());
        let found = halves[bit(path, depth)].replace(key, path, depth + 1, new);
        match halves.each_ref().map(|half| half.node.list().filter(|_| removes)) {
            [Some(left), Some(right)] if left.len() + right.len() <= LIST_ROWS_MAX => {
                *self = Self::of(left.iter().chain(right).cloned().collect(), None, depth);
            }
            _ => (self.hash, self.rank) = Self::summary(halves),
        }
        found
    }

    /// Adds the rows of `other`, and hashes each branch that changes once. Returns how many of
    /// them took the place of a row.
    pub fn merge(&mut self, other: Self, depth: usize) -> u64 {
        match (self.node.list(), other.node.list()) {
            (_, Some([])) => 0,
            (Some([]), _) => {
                *self = other;
                0
            }
            (Some(old), Some(new)) => {
                let (mut rows, count) = ([new, old].concat(), old.len() + new.len());
                sort_distinct(&mut rows);
                *self = Self::build(&rows, depth);
                (count - rows.len()) as u64
            }
            _ => {
                let mut halves = std::mem::take(self).into_halves(depth);
                let pairs = halves.iter_mut().zip(other.into_halves(depth));
                let replaced = pairs.map(|(half, other)| half.merge(other, depth + 1)).sum();
                *self = Self::branch(halves);
                replaced
            }
        }
    }

    fn into_halves(self, depth: usize) -> [Self; 2] {
        match self.node {
            Node::Branch(halves) => Arc::unwrap_or_clone(halves),
            node => {
                split(node.list().unwrap_or_default(), depth).map(|it| Self::build(it, depth + 1))
            }
        }
    }
}

/// Of rows with one key, the first is kept.
pub fn sort_distinct<V: MapValue>(rows: &mut Vec<Row<V>>) {
    rows.sort_by(Row::order);
    rows.dedup_by(|one, other| one.order(other).is_eq());
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;
    use crate::MerkleMap;

    impl MapValue for u8 {
        fn rank(&self) -> u64 {
            u64::from(*self)
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        #[test]
        fn lists_and_branches_give_the_root_of_the_plain_trie(
            rounds in vec((btree_map(0..60_u8, 0..200_u8, 0..50), 0..3), 1..8),
        ) {
            let (mut map, mut model) = (MerkleMap::default(), BTreeMap::new());
            for (rows, way) in rounds {
                let rows = Vec::from_iter(rows.into_iter().map(|(key, it)| (PublicKey([key; 32]), it)));
                model.extend(rows.clone());
                match way {
                    0 => map.merge(rows.into_iter().collect()),
                    1 => rows.into_iter().for_each(|(key, value)| map.insert(key, value)),
                    _ => for (key, _) in rows {
                        map.remove(&key);
                        model.remove(&key);
                    },
                }
                let mut plain = MerkleMap::rows(model.clone());
                sort_distinct(&mut plain);
                prop_assert_eq!((map.root(), map.len()), (hash_of(&plain, 0), plain.len() as u64));
                let highest = plain.iter().map(Row::pair).max_by_key(|(_, value)| **value);
                prop_assert_eq!(map.highest(), highest);
                for key in (0..60).map(|key| PublicKey([key; 32])) {
                    prop_assert_eq!(map.get(&key), model.get(&key));
                    prop_assert_eq!(map.prove(&key).value(map.root(), &key), Ok(model.get(&key).copied()));
                }
            }
        }
    }
}

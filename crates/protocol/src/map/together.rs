//! Searches for many keys at once, which wait for memory together.

use std::sync::Arc;

use serde::Serialize;

use super::{Link, MerkleMap, bit, path_of};
use crate::PublicKey;

impl<V: Clone + Serialize> MerkleMap<V> {
    /// Whether every key has a value.
    pub fn contains_all(&self, keys: &[PublicKey]) -> bool {
        Self::search_together(keys.iter().map(|key| (self, key, false)), |_| {}) == keys.len()
    }

    /// Brings into the processor's cache all that reading each key in its map will touch, or
    /// changing it if its flag is set.
    pub fn warm<'a>(searches: impl Iterator<Item = (&'a Self, &'a PublicKey, bool)>)
    where
        V: 'a,
    {
        let touch = |sibling: &Link<V>| match sibling {
            Link::Empty => 0,
            Link::Leaf(leaf) => Arc::strong_count(leaf),
            Link::Branch(branch) => Arc::strong_count(branch),
        };
        let mut sum = 0;
        let found = Self::search_together(searches, |sibling| sum += touch(sibling));
        std::hint::black_box((sum, found));
    }

    /// How many of the keys have a value. The searches go down together, a level at a time, so
    /// that their waits for memory overlap. `passed` sees the siblings of those with a flag.
    fn search_together<'a>(
        searches: impl Iterator<Item = (&'a Self, &'a PublicKey, bool)>,
        mut passed: impl FnMut(&Link<V>),
    ) -> usize
    where
        V: 'a,
    {
        let mut searches: Vec<_> =
            searches.map(|(map, key, flag)| (&map.root, path_of(key), key, flag)).collect();
        let (mut depth, mut found) = (0, 0);
        while !searches.is_empty() {
            searches.retain_mut(|(link, path, key, flag)| {
                match link {
                    Link::Empty => {}
                    Link::Leaf(leaf) => found += usize::from(leaf.key == **key),
                    Link::Branch(branch) => {
                        let side = bit(path, depth);
                        if *flag {
                            passed(&branch.children[1 - side]);
                        }
                        *link = &branch.children[side];
                        return true;
                    }
                }
                false
            });
            depth += 1;
        }
        found
    }
}

//! Searches for many keys at once, which wait for memory together.

use std::hint::black_box;
use std::sync::Arc;

use super::{Link, MapValue, MerkleMap, bit, path_of};
use crate::PublicKey;

impl<V: MapValue> MerkleMap<V> {
    /// How many of the keys have a value that `fits`, each in its own map. The searches go down together,
    /// a level at a time, so that their waits for memory overlap.
    pub fn count_found<'a>(
        searches: impl Iterator<Item = (&'a Self, &'a PublicKey)>,
        fits: impl Fn(usize, &V) -> bool,
    ) -> usize
    where
        V: 'a,
    {
        Self::descend(searches, fits, |_| {})
    }

    /// Brings into the cache what inserting the keys will read: their paths, and the nodes beside
    /// those. An insert alone waits for each in turn, because counting a reference is atomic.
    pub fn warm_inserts<'a>(inserts: impl Iterator<Item = (&'a Self, &'a PublicKey)>)
    where
        V: 'a,
    {
        let mut sum = 0;
        Self::descend(inserts, |_, _| true, |beside| sum ^= beside.touch());
        black_box(sum);
    }

    fn descend<'a>(
        searches: impl Iterator<Item = (&'a Self, &'a PublicKey)>,
        fits: impl Fn(usize, &V) -> bool,
        mut beside: impl FnMut(&Link<V>),
    ) -> usize
    where
        V: 'a,
    {
        let mut searches: Vec<_> =
            searches.zip(0..).map(|((map, key), at)| (&map.root, path_of(key), key, at)).collect();
        let (mut depth, mut found) = (0, 0);
        while !searches.is_empty() {
            searches.retain_mut(|(link, path, key, at)| {
                match link {
                    Link::Empty => {}
                    Link::Leaf(leaf) => {
                        found += usize::from(leaf.key == **key && fits(*at, &leaf.value))
                    }
                    Link::Branch(branch) => {
                        let side = bit(path, depth);
                        beside(&branch.children[1 - side]);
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

impl<V> Link<V> {
    /// Reads the node's count of references and its hash.
    fn touch(&self) -> usize {
        match self {
            Self::Empty => 0,
            Self::Leaf(leaf) => Arc::strong_count(leaf) ^ usize::from(leaf.hash.0[31]),
            Self::Branch(branch) => Arc::strong_count(branch) ^ usize::from(branch.hash.0[31]),
        }
    }
}

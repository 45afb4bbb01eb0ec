//! Searches for many keys at once, which wait for memory together.

use serde::Serialize;

use super::{Link, MerkleMap, bit, path_of};
use crate::PublicKey;

impl<V: Clone + Serialize> MerkleMap<V> {
    /// How many of the keys have a value, each in its own map. The searches go down together, a
    /// level at a time, so that their waits for memory overlap.
    pub fn count_found<'a>(searches: impl Iterator<Item = (&'a Self, &'a PublicKey)>) -> usize
    where
        V: 'a,
    {
        let mut searches: Vec<_> =
            searches.map(|(map, key)| (&map.root, path_of(key), key)).collect();
        let (mut depth, mut found) = (0, 0);
        while !searches.is_empty() {
            searches.retain_mut(|(link, path, key)| {
                match link {
                    Link::Empty => {}
                    Link::Leaf(leaf) => found += usize::from(leaf.key == **key),
                    Link::Branch(branch) => {
                        *link = &branch.children[bit(path, depth)];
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

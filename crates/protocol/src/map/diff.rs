//! The rows in which two maps differ.

use super::{Link, MapValue, MerkleMap, Node};
use crate::PublicKey;

type Rows<'a, V> = Vec<(&'a PublicKey, Option<&'a V>)>;

impl<V: MapValue> MerkleMap<V> {
    /// What turns `old` into this map: each key's new value, or `None` if it was removed. Subtrees
    /// with equal hashes are skipped, so the cost follows the difference and not the size.
    pub fn changes_from<'a>(&'a self, old: &'a Self) -> Rows<'a, V> {
        let mut rows = Vec::new();
        diff(&old.root, &self.root, &mut rows);
        rows
    }
}

fn diff<'a, V: MapValue>(old: &'a Link<V>, new: &'a Link<V>, rows: &mut Rows<'a, V>) {
    match (&old.node, &new.node) {
        _ if old.hash == new.hash => {}
        (Node::Branch(old), Node::Branch(new)) => {
            old.iter().zip(new.iter()).for_each(|(old, new)| diff(old, new, rows));
        }
        // One side is a short list, so the nested searches are linear.
        _ => {
            let old = Vec::from_iter(old.rows());
            let mut is_kept = vec![false; old.len()];
            let first = rows.len();
            for row in new.rows() {
                match old.iter().position(|old| old.hash == row.hash) {
                    Some(at) => is_kept[at] = true,
                    None => rows.push((&row.leaf.0, Some(&row.leaf.1))),
                }
            }
            let set = first..rows.len();
            for (old, _) in old.into_iter().zip(is_kept).filter(|(_, is_kept)| !is_kept) {
                if rows[set.clone()].iter().all(|(key, _)| **key != old.leaf.0) {
                    rows.push((&old.leaf.0, None));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::btree_map;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_changes_are_exactly_the_rows_that_differ(
            old in btree_map(0..30_u8, 0..2_u64, 0..30),
            new in btree_map(0..30_u8, 0..2_u64, 0..30),
        ) {
            let map = |rows: &BTreeMap<u8, u64>| {
                MerkleMap::from_iter(rows.iter().map(|(&key, &value)| (PublicKey([key; 32]), value)))
            };
            let (old_map, new_map) = (map(&old), map(&new));
            let changes = new_map.changes_from(&old_map).into_iter();
            let mut changes = Vec::from_iter(changes.map(|(key, value)| (key.0[0], value)));
            changes.sort();
            let differing = (0..30).filter(|key| old.get(key) != new.get(key));
            prop_assert_eq!(changes, Vec::from_iter(differing.map(|key| (key, new.get(&key)))));
        }
    }
}

//! The rows in which two maps differ.

use std::sync::Arc;

use super::{Leaf, Link, MapValue, MerkleMap};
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
    match (old, new) {
        // What the maps share is not even read.
        (Link::Branch(old), Link::Branch(new)) if Arc::ptr_eq(old, new) => {}
        (Link::Leaf(old), Link::Leaf(new)) if Arc::ptr_eq(old, new) => {}
        _ if old.hash() == new.hash() => {}
        (Link::Branch(old), Link::Branch(new)) => {
            old.children.iter().zip(&new.children).for_each(|(old, new)| diff(old, new, rows));
        }
        // One side has at most one leaf, so the nested searches are linear.
        _ => {
            let (old, new) = (leaves(old), leaves(new));
            let set = new.iter().filter(|new| old.iter().all(|old| old.hash != new.hash));
            rows.extend(set.map(|&leaf| (&leaf.key, Some(&leaf.value))));
            let removed = old.iter().filter(|old| new.iter().all(|new| new.key != old.key));
            rows.extend(removed.map(|&leaf| (&leaf.key, None)));
        }
    }
}

fn leaves<V>(link: &Link<V>) -> Vec<&Leaf<V>> {
    let (mut leaves, mut stack) = (Vec::new(), vec![link]);
    while let Some(link) = stack.pop() {
        match link {
            Link::Empty => {}
            Link::Leaf(leaf) => leaves.push(&**leaf),
            Link::Branch(branch) => stack.extend(branch.children.iter().rev()),
        }
    }
    leaves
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

//! The rows in which two maps differ.

use std::cmp::Ordering;

use super::{MapValue, MerkleMap, Node, Row};
use crate::PublicKey;

impl<V: MapValue> MerkleMap<V> {
    /// What turns `old` into this map: each key's new value, or `None` if it was removed. Subtrees
    /// with equal hashes are skipped, so the cost follows the difference and not the size.
    pub fn changes_from(&self, old: &Self) -> impl Iterator<Item = (PublicKey, Option<V>)> {
        const { assert!(V::IS_HASHED) };
        let (mut next, mut later) = (Some((&old.root, &self.root)), Vec::new());
        let differing = move || loop {
            let (old, new) = next.take().or_else(|| later.pop())?;
            match (&old.node, &new.node) {
                _ if old.hash == new.hash => {}
                (Node::Branch(old), Node::Branch(new)) => {
                    later.extend(old.iter().zip(&**new).rev())
                }
                _ => return Some(compare(old.rows(), new.rows())),
            }
        };
        std::iter::from_fn(differing).flatten()
    }
}

/// Both are in the order of their paths.
fn compare<'a, 'b, V: MapValue>(
    old: impl Iterator<Item = Row<'a, V>>,
    new: impl Iterator<Item = Row<'b, V>>,
) -> impl Iterator<Item = (PublicKey, Option<V>)> {
    let (mut old, mut new) = (old.peekable(), new.peekable());
    std::iter::from_fn(move || {
        loop {
            let order = match (old.peek(), new.peek()) {
                (Some(old), Some(new)) if old.key() == new.key() => Ordering::Equal,
                (Some(old), Some(new)) => old.path().cmp(&new.path()),
                (old, new) => new.is_some().cmp(&old.is_some()),
            };
            match (old.next_if(|_| order.is_le()), new.next_if(|_| order.is_ge())) {
                (Some(old), Some(new)) if old.packed == new.packed => {}
                // A row that has only been stripped is the same.
                (Some(old), Some(new)) if old.leaf().hash == new.leaf().hash => {}
                (_, Some(new)) => return Some((new.key(), Some(new.value()))),
                (old, None) => return Some((old?.key(), None)),
            }
        }
    })
}

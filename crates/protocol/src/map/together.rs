//! Searches for many keys at once, which wait for memory together.

use std::hint::black_box;
use std::sync::Arc;

use super::{MapValue, MerkleMap, Node, bit, path_of};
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
        Self::descend(inserts, |_, _| true, |node| sum ^= node.touch_children());
        black_box(sum);
    }

    fn descend<'a>(
        searches: impl Iterator<Item = (&'a Self, &'a PublicKey)>,
        fits: impl Fn(usize, &V) -> bool,
        mut copied: impl FnMut(&Node<V>),
    ) -> usize
    where
        V: 'a,
    {
        let mut searches: Vec<_> =
            searches.zip(0..).map(|((map, key), at)| (&map.root, path_of(key), key, at)).collect();
        let (mut depth, mut ends) = (0, Vec::new());
        while !searches.is_empty() {
            searches.retain_mut(|(link, path, key, at)| {
                copied(&link.node);
                if let Node::Branch(halves) = &link.node {
                    *link = &halves[bit(path, depth)];
                    return true;
                }
                let rows = link.node.list().into_iter().flatten();
                ends.extend(
                    rows.filter(|row| row.may_be_at(path)).map(|row| (row.pair(), *key, *at)),
                );
                false
            });
            depth += 1;
        }
        ends.into_iter().filter(|((held, value), key, at)| held == key && fits(*at, value)).count()
    }
}

impl<V> Node<V> {
    /// Reads the counts of references that a copy of it raises.
    fn touch_children(&self) -> usize {
        let count = |node: &Self| match node {
            Self::Empty => 0,
            Self::List(rows) => Arc::strong_count(rows),
            Self::Branch(halves) => Arc::strong_count(halves),
        };
        match self {
            Self::Empty => 0,
            Self::List(rows) => rows.iter().map(|row| Arc::strong_count(&row.leaf)).sum(),
            Self::Branch(halves) => halves.iter().map(|half| count(&half.node)).sum(),
        }
    }
}

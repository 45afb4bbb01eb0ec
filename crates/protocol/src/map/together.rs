//! Searches for many keys at once, which wait for memory together.

use std::hint::black_box;
use std::sync::Arc;

use super::{Link, MapValue, MerkleMap, Node, bit, path_of};
use crate::{Hash, PublicKey};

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
        let found =
            Link::find(searches.map(|(map, key)| (&map.root, path_of(key), key)), 0, |_| {});
        found.into_iter().filter(|(at, value)| fits(*at, value)).count()
    }

    /// Brings into the cache what inserting the keys will read: their paths, and the nodes beside
    /// those. An insert alone waits for each in turn, because counting a reference is atomic.
    pub fn warm_inserts<'a>(inserts: impl Iterator<Item = (&'a Self, &'a PublicKey)>)
    where
        V: 'a,
    {
        Link::warm(inserts.map(|(map, key)| (&map.root, path_of(key), key)), 0);
    }
}

/// A subtree, and the path and the key that are sought in it.
type Search<'a, V> = (&'a Link<V>, Hash, &'a PublicKey);

impl<V: MapValue> Link<V> {
    /// See [`MerkleMap::warm_inserts`].
    pub(super) fn warm<'a>(inserts: impl Iterator<Item = Search<'a, V>>, depth: usize)
    where
        V: 'a,
    {
        // They are read in a loop of their own, in which nothing waits for what it has read.
        let mut copied = Vec::new();
        Self::find(inserts, depth, |node| copied.push(node));
        black_box(copied.into_iter().map(Node::touch_children).sum::<usize>());
    }

    /// The values that are found in subtrees at `depth`, each with the number of its search.
    pub(super) fn find<'a>(
        searches: impl Iterator<Item = Search<'a, V>>,
        mut depth: usize,
        mut passed: impl FnMut(&'a Node<V>),
    ) -> Vec<(usize, &'a V)>
    where
        V: 'a,
    {
        let searches = Vec::from_iter(searches);
        let mut nodes = Vec::from_iter(searches.iter().map(|(link, ..)| &link.node).enumerate());
        let mut lists = Vec::with_capacity(nodes.len());
        while !nodes.is_empty() {
            nodes.retain_mut(|(at, node)| {
                passed(node);
                let Node::Branch(halves) = node else {
                    lists.extend(node.list().map(|rows| (*at, rows)));
                    return false;
                };
                *node = &halves[bit(&searches[*at].1, depth)].node;
                true
            });
            // A branch on what is not in the cache would hold up the reads behind it.
            black_box(nodes.iter().filter(|(_, node)| matches!(node, Node::Empty)).count());
            depth += 1;
        }
        let rows = || lists.iter().flat_map(|&(at, rows)| rows.iter().map(move |row| (at, row)));
        let ends = || rows().filter(|(at, row)| row.may_be_at(&searches[*at].1));
        black_box(ends().count());
        let ends = Vec::from_iter(ends().map(|(at, row)| (at, row.pair())));
        let found = ends.into_iter().filter(|(at, (key, _))| *key == searches[*at].2);
        found.map(|(at, (_, value))| (at, value)).collect()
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

//! Searches for many keys at once, which wait for memory together.

use std::hint::black_box;
use std::sync::Arc;

use super::page::{Page, cell_of};
use super::{Link, MapValue, MerkleMap, Node, Row, Share, bits, path_of};
use crate::{Hash, PublicKey};

const CACHE_LINE_BYTES: usize = 64;

impl<V: MapValue> MerkleMap<V> {
    /// How many of the keys have a value that `fits`, each in its own map. The searches go down together,
    /// a level at a time, so that their waits for memory overlap.
    pub fn count_found<'a>(
        searches: impl Iterator<Item = (&'a Self, &'a PublicKey)>,
        fits: impl Fn(V) -> bool,
    ) -> usize
    where
        V: 'a,
    {
        let found = Link::find(searches.map(|(map, key)| (&map.root, path_of(key), key)));
        found.into_iter().flatten().filter(|row| fits(row.value())).count()
    }

    /// Brings into the cache what seeking the keys will read.
    pub fn warm_searches<'a>(searches: impl Iterator<Item = (&'a Self, &'a PublicKey)>)
    where
        V: 'a,
    {
        Link::cells_of(searches.map(|(map, key)| (&map.root, path_of(key))));
    }

    /// The same for searches in small `shares`.
    pub(crate) fn warm_shares(&self, shares: impl Iterator<Item = Share>) {
        Link::cells_of(shares.map(|share| (&self.root, share.first())));
    }

    /// Brings into the cache what inserting the keys will read: their paths, and the nodes beside
    /// those. An insert alone waits for each in turn, because counting a reference is atomic.
    pub fn warm_inserts<'a>(inserts: impl Iterator<Item = (&'a Self, &'a PublicKey)>)
    where
        V: 'a,
    {
        Link::warm(inserts.map(|(map, key)| (&map.root, path_of(key))), 0);
    }
}

impl<V: MapValue> Link<V> {
    /// See [`MerkleMap::warm_inserts`].
    pub(super) fn warm<'a>(inserts: impl Iterator<Item = (&'a Self, Hash)>, depth: usize)
    where
        V: 'a,
    {
        // They are read in loops of their own, in which nothing waits for what it has read.
        let mut copied = Vec::with_capacity(64);
        let pages = Self::descend(inserts, depth, |halves| copied.push(halves));
        let lines = pages.iter().flat_map(|it| it.0.bytes().iter().step_by(CACHE_LINE_BYTES));
        black_box(lines.fold(0, |sum, byte| sum ^ byte));
        let touch = |half: &Self| match &half.node {
            Node::Page(page) => page.bytes()[0].into(),
            Node::Branch(halves) => Arc::strong_count(halves),
        };
        black_box(copied.into_iter().flatten().map(touch).sum::<usize>());
    }

    /// The row of each key, under the root that it comes with.
    pub(super) fn find<'a>(
        searches: impl Iterator<Item = (&'a Self, Hash, &'a PublicKey)>,
    ) -> Vec<Option<Row<'a, V>>>
    where
        V: 'a,
    {
        let searches = Vec::from_iter(searches);
        let cells = Self::cells_of(searches.iter().map(|it| (it.0, it.1)));
        let keys = cells.into_iter().zip(searches.iter().map(|it| it.2));
        keys.map(|(cell, key)| Row::all(cell).find(|row| row.key() == *key)).collect()
    }

    /// The rows near each path, which are then in the cache.
    fn cells_of<'a>(searches: impl Iterator<Item = (&'a Self, Hash)>) -> Vec<&'a [u8]>
    where
        V: 'a,
    {
        let pages = Self::descend(searches, 0, |_| {});
        let cells = Vec::from_iter(pages.iter().map(|(page, cell)| page.packed(*cell..cell + 1)));
        let lines = cells.iter().flat_map(|cell| cell.iter().step_by(CACHE_LINE_BYTES));
        black_box(lines.fold(0, |sum, byte| sum ^ byte));
        cells
    }

    /// The page and the cell of each path, in subtrees at `depth`.
    fn descend<'a>(
        searches: impl Iterator<Item = (&'a Self, Hash)>,
        depth: usize,
        mut passed: impl FnMut(&'a [Self; 2]),
    ) -> Vec<(&'a Page<V>, usize)>
    where
        V: 'a,
    {
        let mut searches = Vec::from_iter(searches.map(|(link, path)| (link, path, depth)));
        // A branch on what is not in the cache would hold up the reads behind it.
        while black_box(searches.iter().filter(|it| it.0.page().is_none()).count()) > 0 {
            for (link, path, depth) in &mut searches {
                if let Node::Branch(halves) = &link.node {
                    passed(halves);
                    (*link, *depth) = (&halves[bits(path, *depth, 1)], *depth + 1);
                }
            }
        }
        let end =
            |(link, path, depth): (&'a Self, _, _)| Some((link.page()?, cell_of(&path, depth)));
        searches.into_iter().filter_map(end).collect()
    }
}

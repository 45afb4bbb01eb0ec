//! The trie in memory: branches that views share, above [pages](super::page).

use std::sync::Arc;

use super::page::{CELL_BITS, CELLS, PAGE_ROWS_MAX, Page, cell_of, hash_of_cells};
use super::row::{Leaf, Row, edited, split};
use super::{MapValue, Share, bits, branch_hash};
use crate::Hash;

/// A branch has more rows than this. So a page that has just been split is not joined at once.
pub const BRANCH_ROWS_ABOVE: usize = PAGE_ROWS_MAX / 2;

/// Its counts of references.
const ARC_BYTES: u64 = 16;

/// A subtree, with what its parent needs to know of it.
#[derive(Clone, Debug)]
pub struct Link<V> {
    pub hash: Hash,
    /// The highest of its rows'. No hash covers it.
    pub rank: u64,
    /// The memory that it takes.
    pub bytes: u64,
    pub node: Node<V>,
}

#[derive(Clone, Debug)]
pub enum Node<V> {
    Page(Page<V>),
    Branch(Arc<[Link<V>; 2]>),
}

impl<V> Default for Link<V> {
    fn default() -> Self {
        Self { hash: Hash::ZERO, rank: 0, bytes: 0, node: Node::Page(Page::default()) }
    }
}

impl<V> Link<V> {
    pub fn page(&self) -> Option<&Page<V>> {
        if let Node::Page(page) = &self.node { Some(page) } else { None }
    }

    pub fn is_empty(&self) -> bool {
        self.page().is_some_and(|page| page.len() == 0)
    }

    pub fn pages(&self) -> impl Iterator<Item = &Page<V>> {
        let (mut next, mut later) = (Some(self), Vec::new());
        std::iter::from_fn(move || {
            loop {
                match &next.take().or_else(|| later.pop())?.node {
                    Node::Branch(halves) => later.extend(halves.iter().rev()),
                    Node::Page(page) => return Some(page),
                }
            }
        })
    }

    pub fn rows(&self) -> impl Iterator<Item = Row<'_, V>> {
        self.pages().flat_map(|page| page.rows(0..CELLS))
    }

    /// The page on the way of `path` from the root, or the branch at `depth_max`. Also its depth.
    pub fn towards(&self, path: &Hash, depth_max: usize) -> (&Self, usize) {
        let (mut link, mut depth) = (self, 0);
        while let (Node::Branch(halves), true) = (&link.node, depth < depth_max) {
            (link, depth) = (&halves[bits(path, depth, 1)], depth + 1);
        }
        (link, depth)
    }

    /// The rows of `share`, if this is the root.
    pub fn rows_in(&self, share: Share) -> impl Iterator<Item = Row<'_, V>> {
        let (link, depth) = self.towards(&share.first(), share.depth());
        let (below, first) = (share.depth() - depth, cell_of(&share.first(), depth));
        let cells = first..first + (CELLS >> below.min(CELL_BITS));
        let rows = link.pages().flat_map(move |page| page.rows(cells.clone()));
        rows.filter(move |row| below <= CELL_BITS || share.has(&row.path()))
    }
}

impl<V: MapValue> Link<V> {
    /// The subtree of `leaves`, which are sorted by path and distinct.
    pub fn build(leaves: &[Leaf<'_>], depth: usize) -> Self {
        match leaves.len() {
            0 => Self::default(),
            1..=PAGE_ROWS_MAX => Self::of(Page::default().with(leaves, depth).0, highest(leaves)),
            _ => Self::branch(split(leaves, depth).map(|half| Self::build(half, depth + 1))),
        }
    }

    fn of(page: Page<V>, rank: u64) -> Self {
        let hash = if V::IS_HASHED { hash_of_cells(&page.cells()) } else { Hash::ZERO };
        let bytes = if page.len() > 0 { ARC_BYTES + page.bytes().len() as u64 } else { 0 };
        Self { hash, rank, bytes, node: Node::Page(page) }
    }

    fn branch(halves: [Self; 2]) -> Self {
        let (hash, rank, bytes) = Self::summary(&halves);
        Self { hash, rank, bytes, node: Node::Branch(Arc::new(halves)) }
    }

    pub fn summary([left, right]: &[Self; 2]) -> (Hash, u64, u64) {
        let hash = if V::IS_HASHED { branch_hash(&left.hash, &right.hash) } else { Hash::ZERO };
        let own_bytes = ARC_BYTES + size_of::<[Self; 2]>() as u64;
        (hash, left.rank.max(right.rank), own_bytes + left.bytes + right.bytes)
    }

    fn leaves(&self) -> Vec<Leaf<'_>> {
        self.rows().map(|row| row.leaf()).collect()
    }

    /// Makes `edits`, which are sorted by path and distinct. Returns how many of their keys were there.
    pub fn put(&mut self, edits: &[Leaf<'_>], depth: usize) -> u64 {
        let (new, found) = match &mut self.node {
            _ if edits.is_empty() => return 0,
            Node::Page(page) if page.len() + edits.len() > PAGE_ROWS_MAX => {
                let (leaves, found) = edited(page.rows(0..CELLS), edits);
                (Self::build(&leaves, depth), found)
            }
            Node::Page(page) => {
                let (page, found) = page.with(edits, depth);
                let rank = match found > 0 && self.rank > 0 {
                    true => page.rows(0..CELLS).map(|row| row.value().rank()).max().unwrap_or(0),
                    false => self.rank.max(highest(edits)),
                };
                (Self::of(page, rank), found)
            }
            Node::Branch(halves) => {
                let (halves, [left, right]) = (Arc::make_mut(halves), split(edits, depth));
                let found = halves[0].put(left, depth + 1) + halves[1].put(right, depth + 1);
                let rows = || Some(halves[0].page()?.len() + halves[1].page()?.len());
                if found == 0 || rows().is_none_or(|rows| rows > BRANCH_ROWS_ABOVE) {
                    (self.hash, self.rank, self.bytes) = Self::summary(halves);
                    return found;
                }
                (Self::build(&self.leaves(), depth), found)
            }
        };
        *self = new;
        found
    }

    /// Adds the rows of `other`, and hashes each branch that changes once. Returns how many of
    /// them took the place of a row.
    pub fn merge(&mut self, other: Self, depth: usize) -> u64 {
        let theirs = match other.node {
            _ if self.is_empty() => {
                *self = other;
                return 0;
            }
            Node::Page(_) => return self.put(&other.leaves(), depth),
            Node::Branch(halves) => Arc::unwrap_or_clone(halves),
        };
        let mut halves = match std::mem::take(self) {
            Self { node: Node::Branch(halves), .. } => Arc::unwrap_or_clone(halves),
            page => split(&page.leaves(), depth).map(|half| Self::build(half, depth + 1)),
        };
        let pairs = halves.iter_mut().zip(theirs);
        let replaced = pairs.map(|(half, other)| half.merge(other, depth + 1)).sum();
        *self = Self::branch(halves);
        replaced
    }
}

fn highest(leaves: &[Leaf<'_>]) -> u64 {
    leaves.iter().map(|leaf| leaf.rank).max().unwrap_or(0)
}

//! A small subtree, packed into one allocation.
//!
//! A page has a *cell* for each subtree [`CELL_BITS`] levels below it, and keeps only the cells' hashes.
//! An edit or a proof works out again those inside one cell, and those above the cells.

use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;

use super::row::{Leaf, Row, edited, hash_of};
use super::{MapValue, bits, branch_hash};
use crate::Hash;

pub const CELL_BITS: usize = 3;
pub const CELLS: usize = 1 << CELL_BITS;
/// More rows would take less memory each, and longer to edit (`journal/decisions/a-compact-roster.md`).
pub const PAGE_ROWS_MAX: usize = 40;

/// How many rows each cell has, and then where each ends.
const HEAD_BYTES: usize = CELLS * (1 + size_of::<u32>());

/// The head, the rows in the order of their paths, and the hash of each cell that has any.
pub struct Page<V>(Option<Arc<[u8]>>, PhantomData<fn() -> V>);

/// What the subtrees above a cell need to know of it.
#[derive(Clone, Copy)]
pub struct Cell {
    pub rows: usize,
    pub hash: Hash,
}

/// The hash of the subtree that has just these cells.
pub fn hash_of_cells(cells: &[Cell]) -> Hash {
    fn joined(cells: &[Cell]) -> Cell {
        if let [cell] = cells {
            return *cell;
        }
        let (left, right) = cells.split_at(cells.len() / 2);
        match [joined(left), joined(right)] {
            [Cell { rows: 0, .. }, only @ Cell { rows: ..=1, .. }]
            | [only @ Cell { rows: 1, .. }, Cell { rows: 0, .. }] => only,
            [left, right] => {
                Cell { rows: left.rows + right.rows, hash: branch_hash(&left.hash, &right.hash) }
            }
        }
    }
    joined(cells).hash
}

/// The cell of `path` in a page at `depth`.
pub fn cell_of(path: &Hash, depth: usize) -> usize {
    bits(path, depth, CELL_BITS)
}

impl<V> Page<V> {
    pub fn bytes(&self) -> &[u8] {
        self.0.as_deref().unwrap_or(&[0; HEAD_BYTES])
    }

    pub fn len(&self) -> usize {
        self.bytes()[..CELLS].iter().map(|rows| usize::from(*rows)).sum()
    }

    fn start(&self, cell: usize) -> usize {
        let ends = self.bytes()[CELLS..HEAD_BYTES].as_chunks().0;
        HEAD_BYTES + cell.checked_sub(1).map_or(0, |last| u32::from_le_bytes(ends[last]) as usize)
    }

    pub fn packed(&self, cells: Range<usize>) -> &[u8] {
        &self.bytes()[self.start(cells.start)..self.start(cells.end)]
    }

    pub fn rows(&self, cells: Range<usize>) -> impl Iterator<Item = Row<'_, V>> {
        Row::all(self.packed(cells))
    }

    pub fn cells(&self) -> [Cell; CELLS] {
        let bytes = self.bytes();
        let mut hashes = bytes[self.start(CELLS)..].as_chunks().0.iter();
        std::array::from_fn(|cell| {
            let hash = if bytes[cell] > 0 { hashes.next() } else { None };
            Cell { rows: bytes[cell].into(), hash: hash.map_or(Hash::ZERO, |it| Hash(*it)) }
        })
    }
}

impl<V: MapValue> Page<V> {
    /// The page after `edits`, which leave it small enough, and how many of their keys it had.
    pub fn with(&self, mut edits: &[Leaf<'_>], depth: usize) -> (Self, u64) {
        let added: usize = edits.iter().map(|it| it.packed.len() + size_of::<Hash>()).sum();
        let mut bytes = Vec::with_capacity(self.bytes().len() + added);
        bytes.resize(HEAD_BYTES, 0);
        let (mut cells, mut found, mut copied) = (self.cells(), 0, 0);
        let mut lengths: [usize; CELLS] = std::array::from_fn(|it| self.packed(it..it + 1).len());
        while let Some(first) = edits.first() {
            let cell = cell_of(&first.path, depth);
            let count = edits.partition_point(|it| cell_of(&it.path, depth) == cell);
            let own = edits.split_off(..count).unwrap_or_default();
            let (leaves, replaced) = edited(self.rows(cell..cell + 1), own);
            bytes.extend_from_slice(self.packed(copied..cell));
            leaves.iter().for_each(|leaf| bytes.extend_from_slice(leaf.packed));
            lengths[cell] = leaves.iter().map(|leaf| leaf.packed.len()).sum();
            let hash = if V::IS_HASHED { hash_of(&leaves, depth + CELL_BITS) } else { Hash::ZERO };
            (cells[cell], found, copied) =
                (Cell { rows: leaves.len(), hash }, found + replaced, cell + 1);
        }
        bytes.extend_from_slice(self.packed(copied..CELLS));
        let mut end = 0;
        for (at, (cell, length)) in cells.iter().zip(lengths).enumerate() {
            end += u32::try_from(length).expect("a row is far smaller");
            bytes[at] = cell.rows as u8;
            bytes[CELLS..].as_chunks_mut().0[at] = end.to_le_bytes();
            if V::IS_HASHED && cell.rows > 0 {
                bytes.extend_from_slice(&cell.hash.0);
            }
        }
        (Self((end > 0).then(|| bytes.into()), PhantomData), found)
    }
}

impl<V> Default for Page<V> {
    fn default() -> Self {
        Self(None, PhantomData)
    }
}

impl<V> Clone for Page<V> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), PhantomData)
    }
}

impl<V> std::fmt::Debug for Page<V> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} rows", self.len())
    }
}

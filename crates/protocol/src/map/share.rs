//! Parts of a map, by which a large one is built or read a piece at a time.

use crate::Hash;

/// The keys whose hashes begin with the same bits.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    /// Those bits, and then zeros.
    start: u64,
    depth: u32,
}

impl Share {
    /// Divides all keys evenly, in order, into at least so many shares and fewer than twice that.
    pub fn all(count: usize) -> Vec<Self> {
        let depth = count.next_power_of_two().ilog2();
        let share = |index: u64| Self { start: index.unbounded_shl(64 - depth), depth };
        (0..1 << depth).map(share).collect()
    }

    /// Which of `shares`, which are [all](Self::all), has the key with this [start](crate::path_start).
    pub fn index(shares: &[Self], start: [u8; 8]) -> usize {
        u64::from_be_bytes(start).unbounded_shr(64 - shares.len().ilog2()) as usize
    }

    /// The keys whose hashes begin with `start`, which has up to eight bytes.
    pub(crate) fn at(start: &[u8]) -> Self {
        let mut padded = [0; 8];
        padded[..start.len()].copy_from_slice(start);
        Self { start: u64::from_be_bytes(padded), depth: 8 * start.len() as u32 }
    }

    pub(super) fn depth(self) -> usize {
        self.depth as usize
    }

    pub(super) fn first(self) -> Hash {
        let mut path = Hash::ZERO;
        path.0[..8].copy_from_slice(&self.start.to_be_bytes());
        path
    }

    pub(super) fn has(self, path: &Hash) -> bool {
        (u64::from_be_bytes(path.0.as_chunks().0[0]) ^ self.start).leading_zeros() >= self.depth
    }
}

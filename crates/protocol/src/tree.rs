//! The Merkle tree over a stream's commit ids, kept as its peaks.
//!
//! The root folds the peaks from the left, so an append costs two hashes on average however
//! long the stream is. Every proof is a list of whole subtrees that fill a range of positions.

use crate::codec::hash_pair;
use crate::{Hash, Tag};

/// No stream is longer, which keeps sums of positions from overflowing.
pub const SIZE_MAX: u64 = 1 << 53;

/// The perfect subtree over the `2^level` positions from `start`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    /// Its height. A commit id has level 0.
    pub level: u32,
    /// Its first position, a multiple of `2^level`.
    pub start: u64,
}

impl Node {
    /// The position after its last.
    pub fn end(self) -> u64 {
        self.start + (1 << self.level)
    }
}

/// The fewest subtrees that cover `start..end`, in order.
pub fn cover(mut start: u64, end: u64) -> impl Iterator<Item = Node> {
    std::iter::from_fn(move || {
        let level = end.checked_sub(start)?.checked_ilog2()?.min(start.trailing_zeros());
        let node = Node { level, start };
        start = node.end();
        Some(node)
    })
}

/// The subtrees that prove the first `prefix` ids to be part of a tree of `size`: those from
/// there to the end of the peak that they fall in.
pub fn closing(prefix: u64, size: u64) -> impl Iterator<Item = Node> {
    cover(prefix, closing_end(prefix, size))
}

fn closing_end(prefix: u64, size: u64) -> u64 {
    cover(0, size).map(Node::end).find(|&end| end >= prefix).unwrap_or(size)
}

/// The parent of two subtrees.
pub fn parent(left: &Hash, right: &Hash) -> Hash {
    hash_pair(Tag::TreeNode, left, right)
}

/// The subtree over `ids`, whose number is a power of two.
pub fn subtree(ids: &[Hash]) -> Hash {
    match ids {
        [id] => *id,
        _ => {
            let (left, right) = ids.split_at(ids.len() / 2);
            parent(&subtree(left), &subtree(right))
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Peak {
    hash: Hash,
    /// The fold of all peaks up to and including this one.
    root: Hash,
}

/// The right edge of a tree: enough to compute its root and to append.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Frontier {
    size: u64,
    peaks: Vec<Peak>,
}

impl Frontier {
    /// The tree of `size` with these peaks, if they are the right number.
    pub fn from_peaks(size: u64, peaks: &[Hash]) -> Option<Self> {
        Self::default().filled(size, peaks)
    }

    /// How many ids the tree holds.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// The root, or zero for an empty tree.
    pub fn root(&self) -> Hash {
        self.peaks.last().map_or(Hash::ZERO, |peak| peak.root)
    }

    /// The peaks, largest first.
    pub fn peaks(&self) -> Vec<Hash> {
        self.peaks.iter().map(|peak| peak.hash).collect()
    }

    /// The hash of `node`, if that is one of the peaks.
    pub fn peak(&self, node: Node) -> Option<Hash> {
        let is_peak = node.start >> node.level & 1 == 0
            && node.end() >> node.level == self.size >> node.level;
        is_peak.then(|| self.peaks[node.start.count_ones() as usize].hash)
    }

    /// Appends one id.
    pub fn push(&mut self, id: impl Into<Hash>) {
        self.push_subtree(0, id.into());
        self.fold_from(self.peaks.len() - 1);
    }

    /// Gives the peaks from `first` on their roots.
    fn fold_from(&mut self, first: usize) {
        let mut root = self.peaks[..first].last().map_or(Hash::ZERO, |peak| peak.root);
        for peak in &mut self.peaks[first..] {
            root = hash_pair(Tag::TreeRoot, &root, &peak.hash);
            peak.root = root;
        }
    }

    /// Appends a subtree, and leaves its peak without a root. The size must be a multiple of `2^level`.
    fn push_subtree(&mut self, level: u32, mut hash: Hash) {
        let merges = (self.size >> level).trailing_ones() as usize;
        for left in self.peaks.drain(self.peaks.len() - merges..).rev() {
            hash = parent(&left.hash, &hash);
        }
        self.peaks.push(Peak { hash, root: Hash::ZERO });
        self.size += 1 << level;
    }

    /// The tree grown to `size` by the subtrees that [`cover`] the gap, if they do.
    pub fn filled(mut self, size: u64, subtrees: &[Hash]) -> Option<Self> {
        if !(self.size..SIZE_MAX).contains(&size) {
            return None;
        }
        let (mut subtrees, mut unchanged) = (subtrees.iter(), self.peaks.len());
        for node in cover(self.size, size) {
            self.push_subtree(node.level, *subtrees.next()?);
            unchanged = unchanged.min(self.peaks.len() - 1);
        }
        self.fold_from(unchanged);
        subtrees.next().is_none().then_some(self)
    }

    /// Whether `prefix`, by the subtrees of [`closing`], is the start of this tree.
    pub fn descends_from(&self, prefix: Self, closing: &[Hash]) -> bool {
        let end = closing_end(prefix.size, self.size);
        prefix.filled(end, closing).is_some_and(|grown| self.peaks.starts_with(&grown.peaks))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_peak_is_found_as_one() {
        let (mut tree, mut ids) = (Frontier::default(), Vec::new());
        for size in 1..=70 {
            ids.push(Hash([size as u8; 32]));
            tree.push(ids[size as usize - 1]);
            for level in 0..8 {
                for node in (0..128).step_by(1 << level).map(|start| Node { level, start }) {
                    let is_peak = cover(0, size).any(|peak| peak == node);
                    let hash = is_peak.then(|| subtree(&ids[node.start as usize..][..1 << level]));
                    assert_eq!(tree.peak(node), hash, "{node:?} of {size}");
                }
            }
        }
    }
}

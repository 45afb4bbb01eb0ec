//! The Merkle tree over a statement's heads.

use serde::{Deserialize, Serialize};

use crate::{Hash, Head, Tag, bounded, hash, tree};

/// Enough for the most heads that a statement can have.
const DEPTH_MAX: usize = crate::limits::SNAPSHOT_STREAMS_MAX.ilog2() as usize;

/// The way from one head to the root of them all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeadPath {
    /// Its place among them.
    pub index: u32,
    /// From the leaves up.
    #[serde(deserialize_with = "bounded::list::<DEPTH_MAX, _, _>")]
    pub siblings: Vec<Hash>,
}

/// Each level of the tree, from the leaves up to the root.
pub(crate) fn levels(heads: &[Head]) -> impl Iterator<Item = Vec<Hash>> {
    let leaves = Vec::from_iter(heads.iter().map(|head| hash(Tag::Head, head)));
    let parent = |pair: &[Hash]| tree::parent(&pair[0], pair.get(1).unwrap_or(&Hash::ZERO));
    std::iter::successors(Some(leaves), move |level| {
        (level.len() > 1).then(|| level.chunks(2).map(parent).collect())
    })
}

impl HeadPath {
    pub(crate) fn root(&self, head: &Head) -> Hash {
        let up = |node, (level, sibling)| match self.index >> level & 1 {
            0 => tree::parent(&node, sibling),
            _ => tree::parent(sibling, &node),
        };
        (0..DEPTH_MAX).zip(&self.siblings).fold(hash(Tag::Head, head), up)
    }
}

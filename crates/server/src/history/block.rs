//! The unit in which history is stored.

use std::sync::OnceLock;

use guildhall_protocol::{
    Content, GroupId, Hash, Header, Opening, Positions, Slot, Slots, StreamId, Tip, decode, tree,
};
use serde::{Deserialize, Serialize};

/// The height of the subtree that a block is.
pub const BLOCK_LEVEL: u32 = 6;
pub const BLOCK_SLOTS: u64 = 1 << BLOCK_LEVEL;

/// Slots from a multiple of [`BLOCK_SLOTS`]. With its opening and its root, a block yields every
/// tree node that ends in it, so the tree needs no storage of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block {
    pub opening: Opening,
    pub slots: Slots,
    /// The root of its ids, or zero while it is not full.
    pub root: Hash,
    #[serde(skip)]
    ids: OnceLock<Vec<Hash>>,
}

/// A purge that stored blocks may not reflect yet.
#[derive(Debug)]
pub struct Purge {
    pub position: u64,
    /// Ascending and disjoint.
    pub ranges: Vec<Positions>,
}

impl Purge {
    /// The purge that `content` is, leaving out what lies before `expired`.
    pub fn of(content: &Content, position: u64, expired: u64) -> Option<Self> {
        let ranges = content.purged();
        let ranges = ranges.iter().map(|range| range.start.max(expired)..range.end);
        let ranges: Vec<_> = ranges.filter(|range| !range.is_empty()).collect();
        (!ranges.is_empty()).then_some(Self { position, ranges })
    }

    pub fn meets(&self, positions: Positions) -> bool {
        let next = self.ranges.partition_point(|range| range.end <= positions.start);
        self.ranges.get(next).is_some_and(|range| range.start < positions.end)
    }

    /// The indices of the blocks that it touches.
    pub fn blocks(&self) -> impl Iterator<Item = u64> {
        self.ranges
            .iter()
            .flat_map(|range| range.start / BLOCK_SLOTS..range.end.div_ceil(BLOCK_SLOTS))
    }
}

/// A block's bytes were made by this server or passed a checksum.
pub fn stored_slot(encoded: &[u8]) -> Slot {
    decode(encoded).expect("a stored slot decodes")
}

pub fn subtree(ids: &[Hash]) -> Hash {
    match ids {
        [id] => *id,
        _ => {
            let (left, right) = ids.split_at(ids.len() / 2);
            tree::parent(&subtree(left), &subtree(right))
        }
    }
}

impl Block {
    pub fn new(opening: Opening, slots: Slots, ids: Vec<Hash>) -> Self {
        let root = if ids.len() as u64 == BLOCK_SLOTS { subtree(&ids) } else { Hash::ZERO };
        Self { opening, slots, root, ids: ids.into() }
    }

    /// A full block whose root is known, and whose ids are computed only if a reader needs them.
    pub fn with_root(opening: Opening, slots: Slots, root: Hash) -> Self {
        Self { opening, slots, root, ids: OnceLock::new() }
    }

    pub fn start(&self) -> u64 {
        self.opening.position
    }

    /// Each slot's header, recomputed.
    pub fn headers(&self, group: GroupId, stream: StreamId) -> impl Iterator<Item = Header> {
        let mut tip = self.tip(group, stream);
        let append = move |slot| tip.append(&stored_slot(slot)).expect("a stored slot links").0;
        self.slots.encoded().map(append)
    }

    pub fn ids(&self, group: GroupId, stream: StreamId) -> &[Hash] {
        self.ids
            .get_or_init(|| self.headers(group, stream).map(|header| header.id().into()).collect())
    }

    fn tip(&self, group: GroupId, stream: StreamId) -> Tip {
        Tip::open(group, stream, &self.opening).expect("a stored opening opens")
    }

    /// The opening of `position`, which is in this block or just after it.
    pub fn opening_at(&self, group: GroupId, stream: StreamId, position: u64) -> Opening {
        let count = (position - self.start()) as usize;
        let mut opening = self.opening.clone();
        if count > 0 {
            let ids = self.ids(group, stream);
            for (slot, id) in self.slots.encoded().zip(ids).take(count) {
                opening.pass(slot, *id).expect("a stored slot decodes");
            }
            let peak = |node: tree::Node| subtree(&ids[node.start as usize..node.end() as usize]);
            opening.peaks.extend(tree::cover(0, count as u64).map(peak));
        }
        opening
    }

    /// The subtree of `level` that ends where this full block does.
    pub fn node_ending_here(&self, level: u32) -> Hash {
        let siblings = self.opening.peaks.iter().rev().take((level - BLOCK_LEVEL) as usize);
        siblings.fold(self.root, |right, left| tree::parent(left, &right))
    }

    /// This block with the messages that `purges` cover withheld, if it still holds any.
    pub fn purged<'a>(
        &self,
        group: GroupId,
        stream: StreamId,
        purges: impl IntoIterator<Item = &'a Purge>,
    ) -> Option<Self> {
        let positions = self.start()..self.start() + BLOCK_SLOTS;
        let purges: Vec<_> =
            purges.into_iter().filter(|purge| purge.meets(positions.clone())).collect();
        if purges.is_empty() {
            return None;
        }
        let (mut packed, mut changed) = (Vec::new(), false);
        for (position, encoded) in positions.zip(self.slots.encoded()) {
            let slot = stored_slot(encoded);
            let purge = purges.iter().find(|purge| purge.meets(position..position + 1));
            let withheld = purge.and_then(|purge| slot.withheld(group, stream, purge.position));
            changed |= withheld.is_some();
            Slots::pack(&mut packed, &withheld.unwrap_or(slot));
        }
        changed.then(|| Self { slots: Slots(packed.into()), ..self.clone() })
    }
}

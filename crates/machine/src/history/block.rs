//! The unit in which history is stored.

use std::sync::OnceLock;

use guildhall_protocol::tree::subtree;
use guildhall_protocol::{
    GroupId, Hash, Header, Opening, Slot, Slots, StreamId, Tip, decode, tree,
};
use serde::{Deserialize, Serialize};

use super::Purges;

/// The height of the subtree that a block is.
pub const BLOCK_LEVEL: u32 = 6;
pub const BLOCK_SLOTS: u64 = 1 << BLOCK_LEVEL;

/// The positions in the block with this index.
pub fn block_positions(index: u64) -> std::ops::Range<u64> {
    index * BLOCK_SLOTS..(index + 1) * BLOCK_SLOTS
}

/// Slots from a multiple of [`BLOCK_SLOTS`]. With its opening and its root, a block yields every
/// tree node that ends in it, so the tree needs no storage of its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Block {
    pub opening: Opening,
    pub slots: Slots,
    /// The root of its ids, or zero while it is not full.
    pub root: Hash,
    /// How many of its first slots are left out of `slots`, because the store has them. Only a
    /// stream holds such a block: see [`super::Archive::complete`].
    #[serde(skip)]
    pub(super) left_out: u64,
    #[serde(skip)]
    ids: OnceLock<Vec<Hash>>,
}

/// A block's bytes were made by this server or passed a checksum.
pub fn stored_slot(encoded: &[u8]) -> Slot {
    decode(encoded).expect("a stored slot decodes")
}

impl Block {
    pub fn new(opening: Opening, slots: Slots, ids: Vec<Hash>) -> Self {
        let root = if ids.len() as u64 == BLOCK_SLOTS { subtree(&ids) } else { Hash::ZERO };
        Self { opening, slots, root, left_out: 0, ids: ids.into() }
    }

    /// A full block whose root is known, and whose ids are computed only if a reader needs them.
    pub fn with_root(opening: Opening, slots: Slots, root: Hash) -> Self {
        Self { opening, slots, root, left_out: 0, ids: OnceLock::new() }
    }

    /// This block with `slots`, which begin `left_out` slots after its start.
    pub(super) fn with_slots(&self, left_out: u64, slots: Slots) -> Self {
        Self { left_out, slots, ..self.clone() }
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

    /// The opening of `position`, which is in this block of the stream that ends at `tip`.
    pub fn opening_at(&self, tip: &Tip, position: u64) -> Opening {
        let count = (position - self.start()) as usize;
        let mut opening = self.opening.clone();
        if count > 0 {
            let ids = self.ids(tip.group(), tip.stream());
            for (slot, id) in self.slots.encoded().zip(ids).take(count) {
                opening.pass(slot, *id).expect("a stored slot decodes");
            }
            let under = |node: tree::Node| {
                &ids[(node.start - self.start()) as usize..(node.end() - self.start()) as usize]
            };
            // Near the head, the large ones are still the tip's.
            let peak = |node| tip.tree().peak(node).unwrap_or_else(|| subtree(under(node)));
            opening.peaks.extend(tree::cover(self.start(), position).map(peak));
        }
        opening
    }

    /// The subtree of `level` that ends where this full block does.
    pub fn node_ending_here(&self, level: u32) -> Hash {
        let siblings = self.opening.peaks.iter().rev().take((level - BLOCK_LEVEL) as usize);
        siblings.fold(self.root, |right, left| tree::parent(left, &right))
    }

    /// The longer of two copies of a block, with all withheld that either withholds.
    pub(super) fn merged(&self, other: &Self) -> Self {
        let is_longer = self.slots.count() >= other.slots.count();
        let (longer, shorter) = if is_longer { (self, other) } else { (other, self) };
        let (mut others, mut packed) = (shorter.slots.encoded(), Vec::new());
        for own in longer.slots.encoded() {
            let withheld = others.next().filter(|other| Slot::purge_of(other).is_some());
            Slots::pack(&mut packed, &stored_slot(withheld.unwrap_or(own)));
        }
        longer.with_slots(0, Slots(packed.into()))
    }

    /// This block with its pending purges applied, if it still holds any of their text.
    pub fn purged(&self, group: GroupId, stream: StreamId, purges: &Purges) -> Option<Self> {
        let positions = self.start() + self.left_out..self.start() + BLOCK_SLOTS;
        if !purges.meet(positions.clone()) {
            return None;
        }
        let withhold = |(position, encoded): (u64, &[u8])| match purges.stripped().get(&position) {
            Some(&purge) => stored_slot(encoded).stripped(purge),
            None => purges
                .pending_at(position)
                .and_then(|purge| stored_slot(encoded).withheld(group, stream, purge)),
        };
        let withheld: Vec<_> = positions.zip(self.slots.encoded()).map(withhold).collect();
        withheld.iter().find(|slot| slot.is_some())?;
        let mut packed = Vec::new();
        for (withheld, encoded) in withheld.into_iter().zip(self.slots.encoded()) {
            Slots::pack(&mut packed, &withheld.unwrap_or_else(|| stored_slot(encoded)));
        }
        Some(self.with_slots(self.left_out, Slots(packed.into())))
    }
}

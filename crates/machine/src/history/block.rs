//! The unit in which history is stored.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use guildhall_protocol::tree::subtree;
use guildhall_protocol::{
    Counts, GroupId, Hash, Header, Opening, Positions, Slot, Slots, StreamId, Tip, decode, tree,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Purges;
use super::skeleton::is_lost;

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
    /// No purge changes them, so a block's versions share them.
    #[serde(skip)]
    ids: Arc<OnceLock<Vec<Hash>>>,
    #[serde(skip)]
    layout: OnceLock<Box<Layout>>,
    /// The last opening that was asked for, without its peaks. In a rush each screen starts just after the last.
    #[serde(skip)]
    last_asked: OnceLock<Arc<Mutex<Opening>>>,
}

/// What finds a block's messages.
#[derive(Clone, Debug)]
struct Layout {
    /// Where each slot starts in the packed bytes, and where the last ends.
    offsets: [u32; BLOCK_SLOTS as usize + 1],
    /// A bit for each slot that readers of messages are sent, backwards and forwards.
    unskipped: [u64; 2],
}

/// A block's bytes were made by this server or passed a checksum.
pub fn stored_slot(encoded: &[u8]) -> Slot {
    decode(encoded).expect("a stored slot decodes")
}

impl Block {
    pub fn new(opening: Opening, slots: Slots, ids: Vec<Hash>) -> Self {
        let root = if ids.len() as u64 == BLOCK_SLOTS { subtree(&ids) } else { Hash::ZERO };
        Self {
            opening,
            slots,
            root,
            left_out: 0,
            ids: Arc::new(ids.into()),
            layout: OnceLock::new(),
            last_asked: OnceLock::new(),
        }
    }

    /// A full block whose root is known, and whose ids are computed only if a reader needs them.
    pub fn with_root(opening: Opening, slots: Slots, root: Hash) -> Self {
        let (ids, layout, last_asked) = Default::default();
        Self { opening, slots, root, left_out: 0, ids, layout, last_asked }
    }

    /// This block with `slots`, which begin `left_out` slots after its start.
    pub(super) fn with_slots(&self, left_out: u64, slots: Slots) -> Self {
        let (layout, last_asked) = Default::default();
        Self { left_out, slots, layout, last_asked, ..self.clone() }
    }

    pub fn start(&self) -> u64 {
        self.opening.position
    }

    fn layout(&self) -> &Layout {
        self.layout.get_or_init(|| {
            let mut layout = Box::new(Layout { offsets: [0; _], unskipped: [0; 2] });
            // Only the count of purges matters here, and no plain slot changes that.
            let mut counts = Counts(self.opening.messages);
            for (index, slot) in self.slots.encoded().enumerate() {
                layout.offsets[index + 1] = layout.offsets[index] + 2 + slot.len() as u32;
                let mut is_sent = [!Slot::is_skippable(slot); 2];
                if is_sent[0] && Slot::message_time(slot).is_none() {
                    let (slot, before) = (stored_slot(slot), counts.less_purges());
                    counts = counts.after(slot.entry());
                    is_sent[0] = slot.changes_settings() || counts.less_purges() != before;
                }
                for (bits, is_sent) in layout.unskipped.iter_mut().zip(is_sent) {
                    *bits |= u64::from(is_sent) << index;
                }
            }
            layout
        })
    }

    /// The slot at `position`, with its length.
    pub(super) fn packed_slot(&self, position: u64) -> Bytes {
        let offsets = &self.layout().offsets[(position - self.start()) as usize..];
        self.slots.0.slice(offsets[0] as usize..offsets[1] as usize)
    }

    /// A bit for each of its slots within `positions` that readers of messages are sent.
    pub(super) fn unskipped(&self, positions: &Positions, forwards: bool) -> u64 {
        let below =
            |position: u64| (1u128 << position.saturating_sub(self.start()).min(BLOCK_SLOTS)) - 1;
        self.layout().unskipped[usize::from(forwards)]
            & (below(positions.end) & !below(positions.start)) as u64
    }

    /// The opening of `position`, without its peaks and its previous id.
    pub(super) fn bare_opening_at(&self, position: u64) -> Opening {
        let mut opening = Opening { peaks: Vec::new(), ..self.opening };
        for slot in self.slots.encoded().take((position - self.start()) as usize) {
            opening.pass(slot, Hash::ZERO).expect("a stored slot decodes");
        }
        opening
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
            let bare = || Opening { peaks: Vec::new(), ..self.opening };
            let mut last = self.last_asked.get_or_init(|| Arc::new(bare().into())).lock();
            if last.position > position {
                *last = bare();
            }
            let passed = (last.position - self.start()) as usize;
            for (slot, id) in self.slots.encoded().zip(ids).take(count).skip(passed) {
                last.pass(slot, *id).expect("a stored slot decodes");
            }
            opening = Opening { peaks: opening.peaks, ..*last };
            drop(last);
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
            let is_better =
                |it: &&[u8]| !is_lost(it) && (is_lost(own) || Slot::purge_of(it).is_some());
            Slots::pack(&mut packed, &stored_slot(others.next().filter(is_better).unwrap_or(own)));
        }
        longer.with_slots(0, Slots(packed.into()))
    }

    /// This block with its pending purges applied, if it still holds any of their text.
    pub fn purged(&self, group: GroupId, stream: StreamId, purges: &Purges) -> Option<Self> {
        let positions = self.start() + self.left_out..self.start() + BLOCK_SLOTS;
        if !purges.meet(positions.clone()) {
            return None;
        }
        let withhold = |(position, encoded): (u64, &[u8])| {
            let stripper = purges.stripped().get(&position).copied();
            let purge = stripper.or_else(|| purges.pending_at(position))?;
            let mut slot = stored_slot(encoded);
            match &mut slot {
                Slot::Full { .. } if stripper.is_some() => slot.stripped(purge),
                Slot::Full { .. } => slot.withheld(group, stream, purge),
                // A range passes over a text that is in use, which only that later purge takes.
                Slot::Stripped { purge: named, .. }
                    if stripper.is_none() && *named > purge && !is_lost(encoded) =>
                {
                    None
                }
                Slot::Withheld { purge: named, .. } | Slot::Stripped { purge: named, .. } => {
                    let is_other = std::mem::replace(named, purge) != purge;
                    (is_other && (is_lost(encoded) || purges.lists_missing(purge))).then_some(slot)
                }
            }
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

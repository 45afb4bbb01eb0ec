//! The block that is not full yet.

use std::sync::Arc;

use bytes::Bytes;
use guildhall_protocol::{GroupId, Hash, Opening, Slot, Slots, StreamId, Tip};

use super::Block;
use super::block::stored_slot;

/// A piece grows up to this size. Every view has its own copy of the last piece, and shares the
/// others, so that a new view costs neither a large copy nor a reference count for each slot.
const PIECE_BYTES: usize = 4 << 10;
/// A checkpoint moves more than this to the store, so that an idle stream holds little memory.
const HELD_BYTES_MAX: usize = 32 << 10;
/// The same of what the authority has committed in a circle. A renewal, a removal or a new key does
/// that in thousands at once and is never refused for want of room, so it must not keep any.
const AUTHORED_BYTES_MAX: usize = 512;

/// What a copy of the last piece has to spare, so that the next join or short message fits.
const ROOM_BYTES: usize = 512;

#[derive(Debug)]
pub struct OpenBlock {
    opening: Arc<Opening>,
    /// How many of the first slots are only in the store.
    pub left_out: u64,
    /// Their size, before any purge since they were stored.
    pub left_out_bytes: usize,
    /// The other slots, packed.
    pieces: Vec<Bytes>,
    last_piece: Vec<u8>,
    /// How much of those counts against [`AUTHORED_BYTES_MAX`].
    authored_bytes: usize,
    /// Versions that differ only in what they leave out share them.
    pub ids: Arc<Vec<Hash>>,
}

fn with_room<T: Copy>(items: &[T], room: usize) -> Vec<T> {
    let mut copy = Vec::with_capacity(items.len() + room);
    copy.extend_from_slice(items);
    copy
}

fn is_authored_in_circle(slot: &Slot, group: GroupId, stream: StreamId) -> bool {
    stream != group.stream() && slot.entry().is_some_and(|entry| entry.content.is_by_authority())
}

/// A clone is made in order to append, so it has room for that.
impl Clone for OpenBlock {
    fn clone(&self) -> Self {
        Self {
            opening: self.opening.clone(),
            left_out: self.left_out,
            left_out_bytes: self.left_out_bytes,
            pieces: self.pieces.clone(),
            last_piece: with_room(&self.last_piece, ROOM_BYTES),
            authored_bytes: self.authored_bytes,
            ids: self.ids.clone(),
        }
    }
}

impl OpenBlock {
    pub fn new(opening: Opening) -> Self {
        Self {
            opening: Arc::new(opening),
            left_out: 0,
            left_out_bytes: 0,
            pieces: Vec::new(),
            last_piece: Vec::new(),
            authored_bytes: 0,
            ids: Arc::default(),
        }
    }

    pub fn of((block, left_out_bytes): (&Block, usize), group: GroupId, stream: StreamId) -> Self {
        let (pieces, ids) = (vec![block.slots.0.clone()], block.ids(group, stream).to_vec());
        let is_authored = |slot: &&[u8]| is_authored_in_circle(&stored_slot(slot), group, stream);
        Self {
            pieces,
            authored_bytes: block.slots.encoded().filter(is_authored).map(<[u8]>::len).sum(),
            ids: ids.into(),
            left_out: block.left_out,
            left_out_bytes,
            ..Self::new(block.opening.clone())
        }
    }

    /// Appends `slot`, with which `tip` ends.
    pub fn push(&mut self, slot: &Slot, packed: &[u8], tip: &Tip) {
        if is_authored_in_circle(slot, tip.group(), tip.stream()) {
            self.authored_bytes += packed.len();
        }
        self.last_piece.extend_from_slice(packed);
        if self.last_piece.len() >= PIECE_BYTES {
            self.pieces.push(std::mem::take(&mut self.last_piece).into_boxed_slice().into());
        }
        if Arc::get_mut(&mut self.ids).is_none() {
            self.ids = with_room(&self.ids, 2).into();
        }
        Arc::make_mut(&mut self.ids).push(tip.previous().into());
    }

    pub fn block(&self) -> Block {
        let pieces: Vec<&[u8]> =
            self.pieces.iter().map(|piece| &piece[..]).chain([&self.last_piece[..]]).collect();
        let slots = Slots(pieces.concat().into());
        let mut block = Block::new((*self.opening).clone(), slots, self.ids.to_vec());
        block.left_out = self.left_out;
        block
    }

    /// The last `count` slots, if the last piece has them.
    pub fn newest(&self, count: u64) -> Option<Slots> {
        let slots = Slots(Bytes::copy_from_slice(&self.last_piece));
        Some(slots.slice(slots.count().checked_sub(count)?, count))
    }

    pub fn bytes(&self) -> usize {
        self.pieces.iter().map(Bytes::len).sum::<usize>() + self.last_piece.len()
    }

    /// With its ids, its room to grow, and the last checkpoint's copy of what views do not share.
    pub fn footprint(&self) -> usize {
        let unshared = self.last_piece.len() + size_of_val(&self.ids[self.left_out as usize..]);
        self.bytes() + size_of_val(&self.ids[..]) + 2 * unshared
    }

    /// Whether a checkpoint stores its slots as a block, and not with the stream's state.
    pub fn is_large(&self) -> bool {
        self.bytes() > HELD_BYTES_MAX || self.authored_bytes > AUTHORED_BYTES_MAX
    }

    /// Whether it is worth storing in [pieces](super::pieces).
    pub fn is_long(&self) -> bool {
        self.left_out_bytes + self.bytes() > HELD_BYTES_MAX
    }

    /// Lets go of the slots that a checkpoint of `saved`, an earlier version, has stored as a block.
    pub fn forget(&mut self, saved: &Self) {
        if saved.is_large() && saved.opening.position == self.opening.position {
            let stored = saved.ids.len() as u64;
            let rest = self.block().slots.slice(stored - self.left_out, u64::MAX);
            self.left_out_bytes += self.bytes() - rest.0.len();
            self.authored_bytes = self.authored_bytes.saturating_sub(saved.authored_bytes);
            (self.left_out, self.last_piece) = (stored, Vec::new());
            self.pieces = vec![Bytes::copy_from_slice(&rest.0)];
        }
    }
}

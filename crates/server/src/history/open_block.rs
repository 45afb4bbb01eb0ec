//! The block that is not full yet.

use std::sync::Arc;

use bytes::Bytes;
use guildhall_protocol::{GroupId, Hash, Opening, Slots, StreamId};

use super::Block;

/// A piece grows up to this size. Every view has its own copy of the last piece, and shares the
/// others, so that a new view costs neither a large copy nor a reference count for each slot.
const PIECE_BYTES: usize = 4 << 10;

#[derive(Clone, Debug)]
pub struct OpenBlock {
    opening: Arc<Opening>,
    /// Packed slots.
    pieces: Vec<Bytes>,
    last_piece: Vec<u8>,
    pub ids: Vec<Hash>,
}

impl OpenBlock {
    pub fn new(opening: Opening) -> Self {
        Self {
            opening: Arc::new(opening),
            pieces: Vec::new(),
            last_piece: Vec::new(),
            ids: Vec::new(),
        }
    }

    pub fn of(block: &Block, group: GroupId, stream: StreamId) -> Self {
        let (pieces, ids) = (vec![block.slots.0.clone()], block.ids(group, stream).to_vec());
        Self { pieces, ids, ..Self::new(block.opening.clone()) }
    }

    pub fn push(&mut self, packed: &[u8], id: Hash) {
        self.last_piece.extend_from_slice(packed);
        if self.last_piece.len() >= PIECE_BYTES {
            self.pieces.push(std::mem::take(&mut self.last_piece).into_boxed_slice().into());
        }
        self.ids.push(id);
    }

    pub fn block(&self) -> Block {
        let pieces: Vec<&[u8]> =
            self.pieces.iter().map(|piece| &piece[..]).chain([&self.last_piece[..]]).collect();
        Block::new((*self.opening).clone(), Slots(pieces.concat().into()), self.ids.clone())
    }
}

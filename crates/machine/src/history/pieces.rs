//! A large block that is not full is stored in pieces, so that a checkpoint adds only its new slots.
//!
//! Its own key then holds a small *list*, and each piece has a key in the same space, by its first
//! position. Its skeleton is stored alike. Storing the block whole, as when it is full, ends both.

use std::ops::Range;

use bytes::Bytes;
use guildhall_protocol::{Hash, Opening, Slots, decode, encode};
use guildhall_store::{Batch, Key, Life, Store, StoreError};
use serde::{Deserialize, Serialize};

use super::{BLOCK_SLOTS, Block, block_positions};

/// The index of a stream's first piece. No stream has so many blocks.
const PIECES: u64 = 1 << 63;
/// Begins a list, where a block has its first position.
const MARK: [u8; 8] = [0xff; 8];

#[derive(Serialize, Deserialize)]
pub(super) struct List {
    mark: [u8; 8],
    opening: Opening,
    /// How many slots each piece has.
    counts: Vec<u8>,
}

/// The key of the block that `key` names, or names a piece of.
pub(super) fn block_of(key: Key) -> Key {
    Key { index: key.index.checked_sub(PIECES).map_or(key.index, |at| at / BLOCK_SLOTS), ..key }
}

/// The indexes that the pieces of the block at `key` can have.
fn indexes(key: Key) -> Range<u64> {
    let Range { start, end } = block_positions(key.index);
    PIECES + start..PIECES + end
}

fn piece_key(key: Key, slots_before: u64) -> Key {
    Key { index: indexes(key).start + slots_before, ..key }
}

/// The length of each piece of the block at `key`. Reads no file.
pub(super) fn lengths(store: &dyn Store, key: Key) -> Vec<u32> {
    store.lengths(key.space, indexes(key))
}

/// Has `batch` remove the pieces of the block at `key`, if it has any.
pub(super) fn remove(store: &dyn Store, batch: &mut Batch, key: Key) {
    if !lengths(store, key).is_empty() {
        batch.deletions.extend(indexes(key).map(|index| Key { index, ..key }));
    }
}

impl List {
    pub fn new(opening: Opening) -> Self {
        Self { mark: MARK, opening, counts: Vec::new() }
    }

    fn decode(value: &[u8]) -> Option<Self> {
        value.starts_with(&MARK).then(|| decode(value).ok())?
    }

    fn stored(store: &dyn Store, key: Key) -> Option<Self> {
        Self::decode(&store.get(key).ok()??)
    }

    /// The list at `key`, if it has so many `slots`, and the store lists all its pieces.
    pub fn ending_at(store: &dyn Store, key: Key, slots: u64) -> Option<Self> {
        let pieces = Some(lengths(store, key).len()).filter(|count| *count > 0)?;
        Self::stored(store, key).filter(|it| (it.slots(), it.counts.len()) == (slots, pieces))
    }

    fn slots(&self) -> u64 {
        self.counts.iter().copied().map(u64::from).sum()
    }

    fn keys(&self, key: Key) -> impl Iterator<Item = (Key, u64)> {
        self.counts.iter().copied().map(u64::from).scan(0, move |before, count| {
            *before += count;
            Some((piece_key(key, *before - count), count))
        })
    }

    /// Has `batch` add `slots` to the block at `key`, which this lists.
    pub fn append(mut self, batch: &mut Batch, (key, life): (Key, Life), slots: &Slots) {
        batch.puts.push((piece_key(key, self.slots()), life, slots.0.clone()));
        self.counts.push(slots.count() as u8);
        batch.puts.push((key, life, encode(&self).into_boxed_slice().into()));
    }

    /// `None` if a piece is not as it is listed.
    fn join(self, store: &dyn Store, key: Key) -> Result<Option<Block>, StoreError> {
        let mut packed = Vec::with_capacity(lengths(store, key).iter().sum::<u32>() as usize);
        for (piece, count) in self.keys(key) {
            match store.get(piece)?.map(Slots).filter(|slots| slots.count() == count) {
                Some(slots) => packed.extend_from_slice(&slots.0),
                None => return Ok(None),
            }
        }
        Ok(Some(Block::with_root(self.opening, Slots(packed.into()), Hash::ZERO)))
    }
}

/// The block at `key`, however it is stored.
pub(super) fn read(store: &dyn Store, key: Key) -> Result<Option<Block>, StoreError> {
    let mut failed: Option<Bytes> = None;
    while let Some(value) = store.get(key)? {
        let Some(list) = List::decode(&value) else {
            return decode(&value).map(Some).or(Err(StoreError::DamagedValue(key)));
        };
        if let Some(block) = list.join(store, key)? {
            return Ok(Some(block));
        }
        // A checkpoint that has replaced the pieces meanwhile has also replaced their list.
        if failed.replace(value.clone()) == Some(value) {
            return Err(StoreError::DamagedValue(key));
        }
    }
    Ok(None)
}

/// Whether the block at `key` lists a piece that no later read will give.
pub(super) fn has_lost_any(store: &dyn Store, key: Key) -> bool {
    let is_lost = |(piece, _): (Key, _)| {
        store.lengths(piece.space, piece.index..piece.index + 1).is_empty()
            || store.is_spoilt(piece)
    };
    List::stored(store, key).is_some_and(|list| {
        list.keys(key).any(is_lost)
            && List::stored(store, key).is_some_and(|now| now.counts == list.counts)
    })
}

/// `skeleton`, with the texts of those pieces of its block at `key` that can be read.
pub(super) fn fill(store: &dyn Store, key: Key, skeleton: Block) -> Block {
    if lengths(store, key).is_empty() {
        return skeleton;
    }
    let (mut packed, mut at, count) = (Vec::new(), 0, skeleton.slots.count());
    while at < count {
        let piece = store.get(piece_key(key, at)).ok().flatten().map(Slots);
        let slots = piece.unwrap_or_else(|| skeleton.slots.slice(at, 1));
        packed.extend_from_slice(&slots.0);
        at += slots.count();
    }
    skeleton.with_slots(0, Slots(packed.into()))
}

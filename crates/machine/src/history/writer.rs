//! Stores blocks, each with its skeleton.

use std::sync::atomic::Ordering;

use guildhall_protocol::{GroupId, StreamId, encode};
use guildhall_store::{Batch, Key, Life, Put, StoreError};

use super::pieces::{self, List};
use super::{Archive, BLOCK_SLOTS, Block, ReadError, skeleton_key};

impl Archive {
    /// Waits for any other writer of blocks to finish.
    pub fn writer(&self) -> BlockWriter<'_> {
        let _only = self.writing.lock();
        let batch = Batch::default();
        BlockWriter { archive: self, batch, bytes: 0, has_copy: false, is_newest: false, _only }
    }
}

/// Writes blocks in bounded memory. A block is safe to store before the checkpoint that counts
/// it, because every replica makes the same one, and a purge is committed before it is applied.
pub struct BlockWriter<'a> {
    archive: &'a Archive,
    pub batch: Batch,
    bytes: usize,
    /// Some of the blocks belong to a copy that may yet be dropped.
    pub has_copy: bool,
    /// No view here is further on than these blocks, so they replace whatever is stored.
    pub(super) is_newest: bool,
    _only: parking_lot::MutexGuard<'a, ()>,
}

impl BlockWriter<'_> {
    /// A block that has lost texts is stored in its skeleton's place, and leaves a hole in its own.
    pub fn put(
        &mut self,
        key: Key,
        names: (GroupId, StreamId),
        block: &Block,
    ) -> Result<(), StoreError> {
        assert_eq!(block.start(), key.index * BLOCK_SLOTS, "a block is stored under its own index");
        self.write_if_full()?;
        if block.lost_texts() == 0 {
            self.push(key, Life::Sealed, block);
            self.push(skeleton_key(key), Life::Apart, &block.skeleton(names));
        } else {
            self.put_hole(key);
            self.push(skeleton_key(key), Life::Apart, block);
        }
        Ok(())
    }

    /// As [`Self::put`], for a block that [`Self::append`] is to add to.
    pub(super) fn put_first_piece(
        &mut self,
        key: Key,
        names: (GroupId, StreamId),
        block: &Block,
    ) -> Result<(), StoreError> {
        if block.lost_texts() > 0 || block.slots.count() == BLOCK_SLOTS {
            return self.put(key, names, block);
        }
        self.write_if_full()?;
        [key, skeleton_key(key)].into_iter().for_each(|key| self.remove_pieces(key));
        self.push_pieces(key, names, block, [(); 2].map(|()| List::new(block.opening.clone())));
        Ok(())
    }

    /// Adds the slots of `block`, if the store has just those that it leaves out, and in pieces.
    pub(super) fn append(
        &mut self,
        key: Key,
        names: (GroupId, StreamId),
        block: &Block,
    ) -> Result<bool, StoreError> {
        self.write_if_full()?;
        let list = |key| List::ending_at(&*self.archive.store, key, block.left_out);
        match [key, skeleton_key(key)].map(list) {
            [Some(own), Some(skeletons)] if block.lost_texts() == 0 => {
                self.push_pieces(key, names, block, [own, skeletons]);
                Ok(true)
            }
            _ => Ok(false),
        }
    }

    fn push_pieces(
        &mut self,
        key: Key,
        names: (GroupId, StreamId),
        block: &Block,
        [own, skeletons]: [List; 2],
    ) {
        let skeleton = block.skeleton(names);
        self.bytes += block.slots.0.len() + skeleton.slots.0.len();
        own.append(&mut self.batch, (key, Life::Changing), &block.slots);
        skeletons.append(&mut self.batch, (skeleton_key(key), Life::Second), &skeleton.slots);
    }

    fn remove_pieces(&mut self, key: Key) {
        pieces::remove(&*self.archive.store, &mut self.batch, key);
    }

    /// Makes the skeleton of a stored block anew, if that can be read.
    pub fn put_skeleton(&mut self, key: Key, names: (GroupId, StreamId)) -> Result<(), StoreError> {
        self.write_if_full()?;
        if let Ok(block) = self.archive.load(key) {
            self.push(skeleton_key(key), Life::Apart, &block.skeleton(names));
        }
        Ok(())
    }

    fn write_if_full(&mut self) -> Result<(), StoreError> {
        let step_bytes = self.archive.volumes.as_ref().map_or(usize::MAX, |it| it.step_bytes());
        if self.bytes >= self.archive.batch_bytes.min(step_bytes) {
            self.write(&mut std::iter::empty())?;
        }
        Ok(())
    }

    fn push(&mut self, key: Key, if_full: Life, block: &Block) {
        self.bytes += block.slots.0.len();
        let life = match if_full {
            _ if block.slots.count() == BLOCK_SLOTS => if_full,
            Life::Apart => Life::Second,
            _ => Life::Changing,
        };
        self.remove_pieces(key);
        self.batch.puts.push((key, life, encode(block).into_boxed_slice().into()));
    }

    /// Stores a fellow's copy of a block, which is no older than any here. Where the fellow has
    /// nothing of it, a hole takes its place. That never replaces a copy that may be sound.
    pub fn take(
        &mut self,
        key: Key,
        names: (GroupId, StreamId),
        block: Option<Block>,
    ) -> Result<(), StoreError> {
        self.archive.may_be_ahead.store(true, Ordering::SeqCst);
        if let Some(whole) = block.as_ref().filter(|it| it.lost_texts() == 0) {
            return self.put(key, names, whole);
        }
        let stored = match self.archive.remains(key) {
            Err(ReadError::Unreadable) if !self.archive.is_lost(key) => {
                return Err(StoreError::DamagedValue(key));
            }
            stored => stored.ok(),
        };
        match (block, stored) {
            (Some(block), Some(stored)) => self.put(key, names, &block.filled_from(&stored, names)),
            (Some(block), None) => self.put(key, names, &block),
            (None, Some(_)) if !self.archive.is_lost(key) => Err(StoreError::DamagedValue(key)),
            (None, _) => {
                self.put_hole(key);
                Ok(())
            }
        }
    }

    /// A hole is an empty value, which reads as damaged.
    pub(super) fn put_hole(&mut self, key: Key) {
        self.archive.holes_written.fetch_add(1, Ordering::SeqCst);
        [key, skeleton_key(key)].into_iter().for_each(|key| self.remove_pieces(key));
        self.batch.puts.push((key, Life::Sealed, <_>::default()));
        self.batch.puts.push((skeleton_key(key), Life::Apart, <_>::default()));
    }

    pub fn commit(self) -> Result<(), StoreError> {
        self.commit_with(std::iter::empty())
    }

    /// See [`guildhall_store::Store::commit_with`].
    pub fn commit_with(mut self, mut more: impl Iterator<Item = Put>) -> Result<(), StoreError> {
        self.write(&mut more)
    }

    fn write(&mut self, more: &mut dyn Iterator<Item = Put>) -> Result<(), StoreError> {
        let (Archive { store, volumes, .. }, bytes) =
            (self.archive, std::mem::take(&mut self.bytes));
        if let Some(volumes) = volumes.as_ref().filter(|_| bytes > 0) {
            self.archive.rewrite(|store| volumes.make_room(store, bytes, self.has_copy))?;
        }
        store.commit_with(std::mem::take(&mut self.batch), more)
    }
}

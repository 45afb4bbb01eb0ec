//! One log's stored blocks, and what is cached of them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::future::poll_fn;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::Poll;

use futures::task::AtomicWaker;
use guildhall_protocol::tree::Node;
use guildhall_protocol::{Hash, Slots, Span, decode};
use guildhall_store::{Key, Space, Store, StoreError};
use parking_lot::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::messages::{Hop, Tally};
use super::{BLOCK_SLOTS, Block, BlockWriter, Stream, pieces, skeleton_key, skeleton_space};

const BLOCK_CACHE_BYTES: u64 = 32 << 20;
const SPAN_CACHE_BYTES: u64 = 16 << 20;
const SUMMARY_CACHE_ITEMS: usize = 20_000;
const NODE_CACHE_ITEMS: usize = 100_000;
/// Adjacent blocks are read together only up to this size, since a reader may want just one.
const RUN_BYTES_MAX: u64 = 2 << 20;
/// A long run of block writes is committed in pieces of about this size.
const BATCH_BYTES: usize = 32 << 20;

/// Why history could not be read. Another replica, or a later view, may do better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// The reader may not touch the disk.
    #[error("the block is not in memory")]
    NotInMemory,
    /// The store has moved on from the reader's view, by a purge or an erasure.
    #[error("the view is out of date")]
    Stale,
    /// The disk failed, or the block is damaged and waits for repair.
    #[error("a block cannot be read")]
    Unreadable,
    /// No other replica has the block either.
    #[error("a block is lost")]
    Lost,
}

#[derive(Clone)]
pub(super) struct BySize;

impl<K> Weighter<K, Arc<Block>> for BySize {
    fn weight(&self, _: &K, block: &Arc<Block>) -> u64 {
        block.slots.0.len() as u64 + 3000
    }
}

impl<K> Weighter<K, Span> for BySize {
    fn weight(&self, _: &K, span: &Span) -> u64 {
        span.slots.0.len() as u64 + 1500
    }
}

/// The disk space that a store has.
pub trait Room: Send + Sync {
    /// The most that one batch of blocks may hold.
    fn step_bytes(&self) -> usize;
    /// Comes before `bytes` of blocks are stored, and fails if they must not be. Blocks.
    fn make_room(&self, store: &dyn Store, bytes: usize, is_copy: bool) -> io::Result<()>;
    /// How much may be taken to write state anew that is stored already. Blocks.
    fn room_for_state(&self) -> u64;
}

pub struct Archive {
    pub store: Arc<dyn Store>,
    /// Asked for room before blocks are written. `None` outside a running replica.
    pub volumes: Option<Arc<dyn Room>>,
    /// No release that cannot read [pieces] may open this store any more.
    pub may_take_pieces: AtomicBool,
    /// The stored checkpoint says so, and such a release would leave its files alone.
    pub(crate) takes_pieces: AtomicBool,
    /// By key, [`Stream::scrubbed`] and the slots needed, so that no later view finds a block from
    /// before a purge or from before it grew.
    pub(super) blocks: Cache<(Key, u64, u64), Arc<Block>, BySize>,
    pub(super) nodes: Cache<(Space, Node), Hash>,
    /// By the block that each opens.
    pub(super) tallies: Cache<(Space, u64), Tally>,
    /// By the position that each leaves, and whether it goes forwards.
    pub(super) hops: Cache<(Space, u64, bool), Hop>,
    /// The size and the digest of full blocks with nothing withheld, as of the stream's last purge.
    pub(super) summaries: Cache<(Key, u64), (usize, Hash)>,
    /// Seals and purges, by position and the end of their closing.
    pub(super) spans: Cache<(Space, u64, u64), Span, BySize>,
    /// Held by whoever writes blocks, so that none changes between being read and being replaced.
    pub(super) writing: Mutex<()>,
    pub(super) batch_bytes: usize,
    /// Each with whether every fellow has said that it lacks the value too.
    damaged: Mutex<BTreeMap<Key, bool>>,
    damage_found: AtomicWaker,
    pub(super) holes_written: AtomicU64,
    /// A catch-up has stored blocks that it may still need.
    pub(super) may_be_ahead: AtomicBool,
}

impl Archive {
    pub fn new(store: Arc<dyn Store>) -> Self {
        Self::with_caches(store, |full| full)
    }

    /// `sized` gives the size of each cache and buffer from its full one.
    pub fn with_caches(store: Arc<dyn Store>, sized: impl Fn(u64) -> u64) -> Self {
        let items = |full: usize| sized(full as u64) as usize;
        Self {
            store,
            volumes: None,
            may_take_pieces: AtomicBool::new(false),
            takes_pieces: AtomicBool::new(false),
            blocks: Cache::with_weighter(256, sized(BLOCK_CACHE_BYTES), BySize),
            nodes: Cache::new(items(NODE_CACHE_ITEMS)),
            tallies: Cache::new(items(SUMMARY_CACHE_ITEMS)),
            hops: Cache::new(items(SUMMARY_CACHE_ITEMS)),
            summaries: Cache::new(items(SUMMARY_CACHE_ITEMS)),
            spans: Cache::with_weighter(256, sized(SPAN_CACHE_BYTES), BySize),
            writing: Mutex::default(),
            batch_bytes: items(BATCH_BYTES),
            damaged: Mutex::default(),
            damage_found: AtomicWaker::new(),
            holes_written: AtomicU64::new(0),
            may_be_ahead: AtomicBool::new(false),
        }
    }

    /// Reads a block from the disk, as it was stored.
    pub fn load(&self, key: Key) -> Result<Block, ReadError> {
        let damaged = || {
            self.report_damage(key);
            ReadError::Unreadable
        };
        match pieces::read(&*self.store, key) {
            Ok(Some(block)) => Ok(block),
            Ok(None) => Err(ReadError::Stale),
            Err(StoreError::DamagedValue(_)) => Err(damaged()),
            Err(error) => {
                tracing::warn!(%error, "cannot read history");
                Err(damaged())
            }
        }
    }

    /// The stored block, or its skeleton if it is lost.
    pub fn remains(&self, key: Key) -> Result<Block, ReadError> {
        match self.load(key) {
            // A backup that has lost a whole file does not list its blocks.
            Err(error) if error == ReadError::Stale || self.is_lost(key) => {
                let skeleton = pieces::read(&*self.store, skeleton_key(key)).ok().flatten();
                skeleton.map(|it| pieces::fill(&*self.store, key, it)).ok_or(error)
            }
            loaded => loaded,
        }
    }

    /// Whether no later read will give even [`Self::remains`]. Blocks.
    pub fn has_no_remains(&self, key: Key) -> bool {
        self.is_lost(key) && (!self.has(skeleton_key(key)) || self.is_lost(skeleton_key(key)))
    }

    /// Whether the store lists the value. Reads no file.
    pub fn has(&self, key: Key) -> bool {
        !self.store.lengths(key.space, key.index..key.index + 1).is_empty()
    }

    /// The blocks of `stream` that have no skeleton, as before data format 5. Reads no file.
    pub fn without_skeletons<'a>(&'a self, stream: &'a Stream) -> impl Iterator<Item = Key> {
        let keys = (0..stream.stored_blocks()).map(|index| Key { space: stream.space, index });
        keys.filter(|key| !self.has(skeleton_key(*key)))
    }

    /// No catch-up needs what it has stored any more. After a loss that may be of another history.
    pub fn end_catch_ups(&self) {
        self.may_be_ahead.store(false, Ordering::SeqCst);
    }

    /// Those of some adjacent blocks that can be read. [`Self::load`] says why another cannot.
    pub fn load_run(&self, space: Space, indices: Range<u64>) -> BTreeMap<u64, Block> {
        let lengths = self.store.lengths(space, indices.clone()).into_iter().map(u64::from);
        if lengths.sum::<u64>() > RUN_BYTES_MAX {
            return BTreeMap::new();
        }
        let values = self.store.get_run(space, indices.clone()).unwrap_or_default();
        indices
            .zip(values)
            .filter_map(|(index, bytes)| Some((index, decode(&bytes?).ok()?)))
            .collect()
    }

    /// Whether no later read will give this block. Blocks.
    pub fn is_lost(&self, key: Key) -> bool {
        self.store.lengths(key.space, key.index..key.index + 1) == [0]
            || self.store.is_spoilt(key)
            || pieces::has_lost_any(&*self.store, key)
    }

    /// Rises whenever a purge passes over a lost block, which makes earlier copies of that too old to store.
    pub fn holes_written(&self) -> u64 {
        self.holes_written.load(Ordering::SeqCst)
    }

    /// Reports the holes that a refill has left in `stream`. Reads no file.
    pub fn report_holes(&self, stream: &Stream) {
        let lengths = self.store.lengths(stream.space, 0..stream.stored_blocks());
        for (index, _) in (0..).zip(lengths).filter(|(_, length)| *length == 0) {
            self.report_damage(Key { space: stream.space, index });
        }
    }

    pub fn report_damage(&self, key: Key) {
        if let Entry::Vacant(new) = self.damaged.lock().entry(pieces::block_of(key)) {
            new.insert(false);
            tracing::warn!("a stored value is damaged, and will be replaced");
            self.damage_found.wake();
        }
    }

    /// Runs one of the store's rewrites, and reports the damage that any has met. Blocks.
    pub fn rewrite<T>(&self, rewrite: impl FnOnce(&dyn Store) -> T) -> T {
        let result = rewrite(&*self.store);
        self.store.take_damaged().into_iter().for_each(|key| self.report_damage(key));
        result
    }

    /// Returns once some value is damaged. Only one task may wait.
    pub async fn until_damaged(&self) {
        poll_fn(|context| {
            self.damage_found.register(context.waker());
            if self.damaged.lock().is_empty() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await
    }

    pub fn damaged(&self) -> Vec<Key> {
        self.damaged.lock().keys().copied().collect()
    }

    pub fn note_lost_everywhere(&self, key: Key, is_so: bool) {
        self.damaged.lock().entry(key).and_modify(|it| *it = is_so);
    }

    /// What a reader is told who has met `error` at `key`.
    pub(super) fn explain(&self, key: Key, error: ReadError) -> ReadError {
        if self.damaged.lock().get(&key) == Some(&true) { ReadError::Lost } else { error }
    }

    pub fn mended(&self, key: Key) {
        self.damaged.lock().remove(&key);
    }

    /// Drops cached text, some of which has been purged or erased.
    pub fn forget_text(&self) {
        self.blocks.clear();
    }

    /// `block` with the slots that it leaves out. `load` gives what the store has of it, which is
    /// at least those: a stored block is never replaced by a shorter one.
    pub(super) fn complete<E>(
        block: Arc<Block>,
        load: impl FnOnce() -> Result<Arc<Block>, E>,
    ) -> Result<Arc<Block>, E> {
        if block.left_out == 0 {
            return Ok(block);
        }
        let first = load()?.slots.slice(0, block.left_out);
        Ok(Arc::new(block.with_slots(0, Slots([&first.0[..], &block.slots.0].concat().into()))))
    }

    /// Adds to `writer` each full block of `stream` that the store lacks, its open block if that is
    /// large, and each block that the store holds unpurged.
    ///
    /// A catch-up and the machine that it will replace store the same blocks, each as of its own
    /// place in the log and in either order. So meanwhile a stored block only grows and withholds more.
    pub fn save_blocks(
        &self,
        stream: &Stream,
        writer: &mut BlockWriter<'_>,
    ) -> Result<(), StoreError> {
        let (group, id) = (stream.tip().group(), stream.tip().stream());
        let key = |index| Key { space: stream.space, index };
        let load = |index| {
            self.remains(key(index)).map(Arc::new).or(Err(StoreError::DamagedValue(key(index))))
        };
        let last = stream.size() / BLOCK_SLOTS;
        let has_last = self.has(key(last));
        let merges = !writer.is_newest && self.may_be_ahead.load(Ordering::SeqCst);
        let mut unsaved = stream.unsaved.clone();
        if stream.open.is_large() {
            unsaved.insert(last, Arc::new(stream.open.block()));
        }
        let has_pieces =
            stream.open.is_long() && !writer.is_newest && self.takes_pieces.load(Ordering::Relaxed);
        let is_stored = |index: &u64| (*index < last || has_last) && !unsaved.contains_key(index);
        for index in stream.purges.pending_blocks().filter(is_stored) {
            match load(index).map(|block| block.purged(group, id, &stream.purges)) {
                Ok(Some(block)) => writer.put(key(index), (group, id), &block)?,
                Ok(None) => {}
                // Its bytes may still show the text. If a fellow has the block, a repair brings it back.
                Err(_) if self.has_no_remains(key(index)) => writer.put_hole(key(index)),
                Err(error) => return Err(error),
            }
        }
        for (index, block) in unsaved {
            let in_pieces = has_pieces && index == last;
            let purged = |it: Arc<Block>| it.purged(group, id, &stream.purges).map_or(it, Arc::new);
            if in_pieces
                && block.left_out > 0
                && !stream.purges.meet(block.start()..block.start() + block.left_out)
                && writer.append(key(index), (group, id), &purged(block.clone()))?
            {
                continue;
            }
            let stored = (merges && self.has(key(index))).then(|| load(index)).transpose()?;
            let block = Self::complete(block, || stored.clone().map_or_else(|| load(index), Ok))?;
            let block = purged(stored.map(|it| Arc::new(block.merged(&it))).unwrap_or(block));
            match in_pieces {
                true => writer.put_first_piece(key(index), (group, id), &block)?,
                false => writer.put(key(index), (group, id), &block)?,
            }
        }
        Ok(())
    }

    /// Stores the blocks of a stream that is being built apart from any log, and lets go of them.
    pub fn flush(
        &self,
        stream: &mut Stream,
        mut writer: BlockWriter<'_>,
    ) -> Result<(), StoreError> {
        writer.is_newest = true;
        self.may_be_ahead.store(true, Ordering::SeqCst);
        self.save_blocks(stream, &mut writer)?;
        writer.commit()?;
        stream.forget(&stream.clone());
        Ok(())
    }

    /// Whether `bytes` more of blocks would leave the disk's reserve whole. Blocks.
    pub fn has_room(&self, bytes: usize) -> bool {
        let fits =
            |it: &Arc<dyn Room>| self.rewrite(|store| it.make_room(store, bytes, true).is_ok());
        self.volumes.as_ref().is_none_or(fits)
    }

    /// See [`Room::room_for_state`].
    pub fn room_for_state(&self) -> u64 {
        self.volumes.as_ref().map_or(u64::MAX, |it| it.room_for_state())
    }

    /// Applies the pending purges of `stream` to those of its full blocks that can be read from the
    /// store, and adds none. It only makes room: no erasure rests on it.
    pub fn shrink(&self, stream: &Stream, writer: &mut BlockWriter<'_>) -> Result<(), StoreError> {
        let (group, id, full) =
            (stream.tip().group(), stream.tip().stream(), stream.size() / BLOCK_SLOTS);
        for index in stream.purges.pending_blocks().take_while(|index| *index < full) {
            let key = Key { space: stream.space, index };
            if let Some(block) =
                self.load(key).ok().and_then(|it| it.purged(group, id, &stream.purges))
            {
                writer.put(key, (group, id), &block)?;
            }
        }
        Ok(())
    }

    /// The bytes of a stream's blocks, stored or not. Reads no file.
    pub fn size_of(&self, stream: &Stream) -> u64 {
        let spaces = [stream.space, skeleton_space(stream.space)].into_iter();
        let blocks = stream.stored_blocks();
        let stored = spaces.flat_map(|space| {
            let last = Key { space, index: blocks.saturating_sub(1) };
            [self.store.lengths(space, 0..blocks), pieces::lengths(&*self.store, last)].concat()
        });
        stored.map(u64::from).sum::<u64>() + stream.unsaved_bytes() as u64
    }
}

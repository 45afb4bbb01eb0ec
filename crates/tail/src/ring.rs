//! A stream's recent batches, within limits of age and size.
//!
//! What light readers skip has a limit of its own, past which only its ids are kept. So no rush of
//! joins pushes out a message that one of them still waits for.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use crate::Batch;
use crate::run::Kind;

/// A reader further behind than this is served by a backfill.
pub(crate) const RING_AGE: Duration = Duration::from_secs(8);
/// For the slots that only full readers get, and again for all the rest.
pub(crate) const RING_BYTES: usize = 8 << 20;
/// A search first walks back so far from the end.
const NEAR_BATCHES: usize = 16;

/// See the module.
#[derive(Default)]
pub(crate) struct Ring {
    /// With no gap.
    entries: VecDeque<Entry>,
    /// So many of the oldest hold nothing that light readers skip.
    thinned: usize,
    skippable_bytes: usize,
    /// The size of all else that has ever been added.
    added_bytes: u64,
    /// Where the last batch ends that has anything that light readers skip.
    joins_end: u64,
}

struct Entry {
    /// Where the batch before it ended. Its own start may be earlier.
    start: u64,
    batch: Arc<Batch>,
    added_at: Instant,
    /// The ring's `added_bytes` before it.
    offset: u64,
}

fn slot_bytes(batch: &Batch, is_counted: impl Fn(Kind) -> bool) -> usize {
    let runs = batch.runs.iter().filter(|run| is_counted(run.kind));
    runs.flat_map(|run| &run.slots).map(|slots| slots.0.len()).sum()
}

impl Batch {
    /// The size of its slots and its outline.
    pub(crate) fn held_bytes(&self) -> usize {
        slot_bytes(self, |_| true) + self.outline_bytes()
    }
}

impl Entry {
    fn skippable_bytes(&self) -> usize {
        slot_bytes(&self.batch, |kind| kind == Kind::Other)
    }
}

impl Ring {
    /// Adds `batch` from `start` on.
    pub fn push(&mut self, start: u64, batch: Arc<Batch>, now: Instant) {
        self.drop_oldest(self.count_beyond(RING_BYTES));
        while self.skippable_bytes > RING_BYTES {
            let entry = &mut self.entries[self.thinned];
            if let bytes @ 1.. = entry.skippable_bytes() {
                entry.batch = Arc::new(entry.batch.thinned());
                self.skippable_bytes -= bytes;
            }
            self.thinned += 1;
        }
        let size = slot_bytes(&batch, |kind| kind > Kind::Other)
            + batch.outline_bytes()
            + size_of_val(&batch.warrants[..]);
        if batch.runs.iter().any(|run| run.kind == Kind::Other) {
            self.joins_end = batch.end;
        }
        let entry = Entry { start, batch, added_at: now, offset: self.added_bytes };
        self.added_bytes += size as u64;
        self.skippable_bytes += entry.skippable_bytes();
        self.entries.push_back(entry);
    }

    /// How many of the oldest do not fit in the newest `bytes`.
    fn count_beyond(&self, bytes: usize) -> usize {
        let is_beyond = |entry: &Entry| self.added_bytes - entry.offset > bytes as u64;
        let is_any = self.entries.front().is_some_and(is_beyond);
        if is_any { self.entries.partition_point(is_beyond) } else { 0 }
    }

    fn drop_oldest(&mut self, count: usize) {
        self.thinned = self.thinned.saturating_sub(count);
        self.entries.drain(..count).for_each(|it| self.skippable_bytes -= it.skippable_bytes());
    }

    pub fn clear(&mut self) {
        self.drop_oldest(self.entries.len());
    }

    /// Drops the batches that are too old, or end by `end`. They may hold text that has been purged since.
    pub fn age(&mut self, now: Instant, end: u64) {
        let is_old = |entry: &&Entry| entry.added_at + RING_AGE <= now || entry.batch.end <= end;
        self.drop_oldest(self.entries.iter().take_while(is_old).count());
    }

    /// Where the batches end that later ones have pushed half way out, or 0.
    pub fn crowded_end(&self) -> u64 {
        let count = self.count_beyond(RING_BYTES / 2);
        count.checked_sub(1).map_or(0, |last| self.entries[last].batch.end)
    }

    /// Where the oldest batch starts.
    pub fn start(&self) -> Option<u64> {
        Some(self.entries.front()?.start)
    }

    /// Whether it has any joins, or other commits that light readers skip.
    pub fn has_joins(&self) -> bool {
        self.start().is_some_and(|start| start < self.joins_end)
    }

    /// When the newest came.
    pub fn filled_at(&self) -> Option<Instant> {
        Some(self.entries.back()?.added_at)
    }

    /// The batches that end after `position`. Most readers are a tick from the end, and each probe
    /// of an old batch misses the processor's cache.
    pub fn after(&self, position: u64) -> impl Iterator<Item = &Arc<Batch>> {
        let is_before = |entry: &Entry| entry.batch.end <= position;
        let index = match self.entries.iter().rev().take(NEAR_BATCHES).position(is_before) {
            Some(later) => self.entries.len() - later,
            None => self.entries.partition_point(is_before),
        };
        self.entries.range(index..).map(|entry| &entry.batch)
    }
}

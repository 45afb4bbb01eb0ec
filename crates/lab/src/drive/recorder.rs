//! Collects a [`Record`] from many threads without making them wait for each other.

use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::{Mutex, MutexGuard};

use crate::record::Record;

const SHARDS: usize = 256;

/// One part of the record for each thread.
pub struct Recorder(Vec<Mutex<Record>>);

impl Default for Recorder {
    fn default() -> Self {
        Self((0..SHARDS).map(|_| Mutex::default()).collect())
    }
}

impl Recorder {
    /// This thread's part.
    pub fn part(&self) -> MutexGuard<'_, Record> {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static SHARD: usize = THREADS.fetch_add(1, Ordering::Relaxed) % SHARDS);
        self.0[SHARD.with(|shard| *shard)].lock()
    }

    /// Adds a note, unless this thread has made it before.
    pub fn note(&self, note: String) {
        let notes = &mut self.part().notes;
        if !notes.contains(&note) {
            notes.push(note);
        }
    }

    /// Takes all that has been recorded.
    pub fn take(&self) -> Record {
        let mut record = Record::default();
        self.0.iter().for_each(|part| record.merge(std::mem::take(&mut part.lock())));
        record.notes.sort();
        record.notes.dedup();
        record
    }
}

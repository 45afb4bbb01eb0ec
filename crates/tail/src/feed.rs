//! One stream's recent batches, and who is reading them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use guildhall_protocol::{StreamId, Tip};
use parking_lot::{Mutex, RwLock};
use tokio::time::Instant;

use crate::listener::Listener;
use crate::{Batch, Wakes};

/// A reader further behind than this is served by a backfill.
pub(crate) const RING_AGE: Duration = Duration::from_secs(8);
const RING_BYTES: usize = 8 << 20;
/// Readers that wait their turn fall behind alike, so a few joined batches serve them all.
const JOINED_MAX: usize = 8;

pub(crate) enum Next {
    Batch(Arc<Batch>),
    /// The position is before this one, where the oldest batch starts.
    Behind(u64),
    Idle,
}

/// See the module.
pub struct Feed {
    /// The stream.
    pub stream: StreamId,
    /// Where the source's last batch ended. Only the source uses it.
    pub tip: Mutex<Option<Tip>>,
    /// It waits in the fan-out's list to be filled.
    pub(crate) is_stirred: AtomicBool,
    /// The position after the last batch. An idle reader looks at nothing else.
    end: AtomicU64,
    state: RwLock<State>,
    joined: Mutex<VecDeque<Arc<Batch>>>,
}

#[derive(Default)]
struct State {
    /// Consecutive, and ending at `end`.
    ring: VecDeque<(Instant, Arc<Batch>)>,
    ring_bytes: usize,
    listeners: BTreeMap<u64, Arc<Listener>>,
}

impl State {
    fn drop_while(&mut self, is_unwanted: impl Fn(Instant, usize) -> bool) {
        while let Some((_, oldest)) =
            self.ring.pop_front_if(|(added, _)| is_unwanted(*added, self.ring_bytes))
        {
            self.ring_bytes -= oldest.size_bytes();
        }
    }
}

impl Feed {
    pub(crate) fn new(stream: StreamId, end: u64) -> Self {
        let (tip, is_stirred, state, joined) = Default::default();
        Self { stream, tip, is_stirred, end: end.into(), state, joined }
    }

    /// The position after the last batch.
    pub fn end(&self) -> u64 {
        self.end.load(Ordering::Acquire)
    }

    /// Adds what is new of `batch`. If that leaves a gap, the older batches are dropped.
    pub fn push(self: &Arc<Self>, batch: Arc<Batch>, wakes: &mut Wakes) {
        let (mut state, end) = (self.state.write(), self.end());
        if batch.end <= end {
            return;
        }
        let batch = batch.since(end);
        state.drop_while(|_, bytes| batch.start > end || bytes > RING_BYTES);
        state.ring_bytes += batch.size_bytes();
        self.end.store(batch.end, Ordering::Release);
        state.ring.push_back((Instant::now(), batch));
        state.listeners.values().for_each(|listener| wakes.add(listener));
        wakes.filled.push(Arc::downgrade(self));
    }

    /// Moves on to `end` without the batches between. Readers that need them will backfill.
    pub fn skip_to(&self, end: u64, wakes: &mut Wakes) {
        let mut state = self.state.write();
        state.drop_while(|_, _| true);
        self.end.fetch_max(end, Ordering::AcqRel);
        state.listeners.values().for_each(|listener| wakes.add(listener));
    }

    /// When the last batch came, if it is still here.
    pub(crate) fn filled_at(&self) -> Option<Instant> {
        Some(self.state.read().ring.back()?.0)
    }

    /// Drops the batches that are too old. They may hold text that has been purged since.
    pub(crate) fn age(&self, now: Instant) {
        self.state.write().drop_while(|added, _| added + RING_AGE <= now);
        self.joined.lock().clear();
    }

    /// What a reader at `position` gets next: all that waits for it, as far as one batch can hold.
    pub(crate) fn next(&self, position: u64) -> Next {
        if position >= self.end() {
            return Next::Idle;
        }
        let ring = &self.state.read().ring;
        let index = ring.partition_point(|(_, batch)| batch.end <= position);
        let batches = ring.range(index..).map(|(_, batch)| batch);
        let count = Batch::joinable(batches.clone());
        let batch = match ring.get(index) {
            None => return Next::Behind(self.end()),
            Some((_, first)) if first.start > position => return Next::Behind(first.start),
            Some((_, first)) if count == 1 => first.clone(),
            Some(_) => self.join(batches.take(count).collect()),
        };
        Next::Batch(batch.since(position))
    }

    fn join(&self, batches: Vec<&Arc<Batch>>) -> Arc<Batch> {
        let positions = (batches[0].start, batches[batches.len() - 1].end);
        let mut joined = self.joined.lock();
        if let Some(same) = joined.iter().find(|batch| (batch.start, batch.end) == positions) {
            return same.clone();
        }
        joined.truncate(JOINED_MAX - 1);
        joined.push_front(Batch::join(&batches));
        joined[0].clone()
    }

    pub(crate) fn subscribe(&self, listener: &Arc<Listener>) {
        self.state.write().listeners.insert(listener.number, listener.clone());
    }

    /// Returns whether nobody is left.
    pub(crate) fn unsubscribe(&self, listener: &Listener) -> bool {
        let listeners = &mut self.state.write().listeners;
        listeners.remove(&listener.number);
        listeners.is_empty()
    }
}

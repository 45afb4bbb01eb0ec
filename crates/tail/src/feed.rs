//! One stream's recent batches, and who is reading them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering, fence};
use std::sync::{Arc, Weak};
use std::time::Duration;

use guildhall_protocol::{Positions, Slots, StreamId, Tip};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::Batch;
use crate::listener::{Listener, Waker};

/// A reader further behind than this is served by a backfill.
pub(crate) const RING_AGE: Duration = Duration::from_secs(8);
const RING_BYTES: usize = 8 << 20;
/// Readers that wait their turn fall behind alike, so a few joined batches serve them all.
const JOINED_MAX: usize = 8;
/// A search of the ring first walks back so far from its end.
const NEAR_BATCHES: usize = 16;

/// Those to wake after some change to hubs or feeds.
#[derive(Default)]
pub struct Wakes {
    pub(crate) wakers: Vec<Arc<Waker>>,
    pub(crate) filled: Vec<Weak<Feed>>,
}

impl Wakes {
    pub(crate) fn add(&mut self, listener: &Listener) {
        listener.has_changed.store(true, Ordering::Release);
        self.add_waker(&listener.waker);
    }

    pub(crate) fn add_waker(&mut self, waker: &Arc<Waker>) {
        if !waker.is_due.swap(true, Ordering::AcqRel) {
            self.wakers.push(waker.clone());
        }
    }
}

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
    pub(crate) is_queued: AtomicBool,
    /// The position after the last batch. An idle reader looks at nothing else.
    end: AtomicU64,
    /// The tenure whose batches have come since the source was last told what to send, so that
    /// each later one will too.
    flowing_from: Mutex<Option<u32>>,
    /// One of those two has changed.
    moved: Notify,
    state: RwLock<State>,
    /// Apart from the ring, so that nobody who reads that waits while thousands are told.
    listeners: Mutex<BTreeMap<u64, Arc<Listener>>>,
    joined: Mutex<VecDeque<Arc<Batch>>>,
}

#[derive(Default)]
struct State {
    /// Consecutive, and ending at `end`.
    ring: VecDeque<(Instant, Arc<Batch>)>,
    ring_bytes: usize,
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

/// The index of the first batch that ends after `position`. Most readers are a tick from the end,
/// and each probe of an old batch misses the processor's cache.
fn index_of(ring: &VecDeque<(Instant, Arc<Batch>)>, position: u64) -> usize {
    let is_before = |(_, batch): &(Instant, Arc<Batch>)| batch.end <= position;
    match ring.iter().rev().take(NEAR_BATCHES).position(is_before) {
        Some(later) => ring.len() - later,
        None => ring.partition_point(is_before),
    }
}

impl Feed {
    pub(crate) fn new(stream: StreamId, end: u64) -> Self {
        let (tip, is_queued, flowing_from, moved, state, listeners, joined) = Default::default();
        Self {
            stream,
            tip,
            is_queued,
            end: end.into(),
            flowing_from,
            moved,
            state,
            listeners,
            joined,
        }
    }

    /// The position after the last batch.
    pub fn end(&self) -> u64 {
        self.end.load(Ordering::Acquire)
    }

    /// Gives a feed that has no position yet the position `end`.
    pub(crate) fn place(&self, end: u64) {
        let _state = self.state.write();
        let _ = self.end.compare_exchange(0, end, Ordering::AcqRel, Ordering::Acquire);
    }

    /// Whether all that `tenure` sends of the stream from now on will get here.
    pub fn is_flowing(&self, tenure: u32) -> bool {
        *self.flowing_from.lock() == Some(tenure)
    }

    /// Notes that batches which were on their way may be lost.
    pub(crate) fn interrupt(&self) {
        *self.flowing_from.lock() = None;
        self.moved.notify_waiters();
    }

    /// Returns once the feed has reached `end`, or has stopped flowing from `tenure`. A wait for a
    /// later one's commits would tell a former authority when they come.
    pub async fn until_reached(&self, end: u64, tenure: u32) {
        loop {
            let moved = self.moved.notified();
            if self.end() >= end || !self.is_flowing(tenure) {
                return;
            }
            moved.await;
        }
    }

    /// The slots at `positions`, if they are all here.
    pub fn slots(&self, positions: Positions) -> Option<Slots> {
        let (ring, Positions { start, end }) = (&self.state.read().ring, positions);
        let index = index_of(ring, start);
        (ring.get(index)?.1.start <= start && end <= self.end()).then_some(())?;
        let batches = ring.range(index..).map(|(_, batch)| batch).take_while(|it| it.start < end);
        let within = |batch: &Arc<Batch>| {
            let first = start.max(batch.start);
            batch.slots().slice(first - batch.start, end - first).0
        };
        Some(Slots(Vec::from_iter(batches.map(within)).concat().into()))
    }

    /// Adds what is new of `batch`. If that leaves a gap, the older batches are dropped.
    pub fn push(self: &Arc<Self>, batch: Arc<Batch>, wakes: &mut Wakes) {
        let (mut state, end) = (self.state.write(), self.end());
        *self.flowing_from.lock() = Some(batch.tenure());
        if batch.end <= end {
            return;
        }
        let batch = batch.since(end);
        state.drop_while(|_, bytes| batch.start > end || bytes > RING_BYTES);
        state.ring_bytes += batch.size_bytes();
        self.end.store(batch.end, Ordering::Release);
        state.ring.push_back((Instant::now(), batch));
        drop(state);
        wakes.filled.push(Arc::downgrade(self));
        self.tell(wakes);
    }

    /// Moves on to `end` without the batches between. Readers that need them will backfill.
    pub fn skip_to(&self, end: u64, wakes: &mut Wakes) {
        let mut state = self.state.write();
        state.drop_while(|_, _| true);
        self.end.fetch_max(end, Ordering::AcqRel);
        drop(state);
        self.tell(wakes);
    }

    /// Tells everyone that the end has moved.
    fn tell(&self, wakes: &mut Wakes) {
        self.moved.notify_waiters();
        // With the fence in `Waker::wake`: a tail that is seen to be due will see the new end.
        fence(Ordering::SeqCst);
        let is_due = |waker: &Waker| !waker.is_trunk && waker.is_due.load(Ordering::Relaxed);
        let listeners = self.listeners.lock();
        listeners.values().filter(|it| !is_due(&it.waker)).for_each(|it| wakes.add(it));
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
        let index = index_of(ring, position);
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
        self.listeners.lock().insert(listener.number, listener.clone());
    }

    pub(crate) fn unsubscribe(&self, listener: &Listener) {
        self.listeners.lock().remove(&listener.number);
    }

    /// Whether anyone reads it.
    pub fn is_followed(&self) -> bool {
        !self.listeners.lock().is_empty()
    }
}

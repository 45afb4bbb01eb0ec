//! One stream's recent batches, and who is reading them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use guildhall_protocol::{PublicKey, StreamId};
use parking_lot::RwLock;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::Batch;
use super::hub::Listener;
use super::wakes::Wakes;

/// A reader further behind than this is served by a backfill.
const RING_AGE: Duration = Duration::from_secs(8);
const RING_BYTES: usize = 8 << 20;
/// A feed outlives its last reader by this long, in case another comes.
const LINGER: Duration = Duration::from_secs(2);

/// Waking a reader costs about 20 µs, so at this pace a feed uses at most a fifth of a core,
const PACE_PER_READER: Duration = Duration::from_micros(100);
/// until its commits would wait longer than this.
const PACE_MAX: Duration = Duration::from_millis(120);

/// How a feed ends.
#[derive(Clone, Debug)]
pub enum Close {
    /// The stream is sealed. Once all of a tail's streams are, it ends with this redirect.
    Sealed(Bytes),
    /// Its readers must resume.
    Renew,
}

pub enum Next {
    Batch(Arc<Batch>),
    /// The position is before the oldest batch.
    Behind,
    Idle,
    Closed(Close),
}

pub struct Feed {
    pub stream: StreamId,
    /// Wakes the task that fills the feed.
    pub stirred: Notify,
    /// Rises with every change, so that an idle cursor need not take the lock.
    version: AtomicU64,
    state: RwLock<State>,
    wakes: Arc<Wakes>,
}

struct State {
    ring: VecDeque<(Instant, Arc<Batch>)>,
    ring_bytes: usize,
    end: u64,
    /// The last heartbeat, and the version that it made.
    beat: Option<(Arc<Batch>, u64)>,
    closed: Option<Close>,
    readers: BTreeMap<u64, Subscriber>,
    last_left: Instant,
}

struct Subscriber {
    listener: Arc<Listener>,
    start: u64,
    /// It reads no other stream, so it has no other batches to wait for.
    alone: bool,
    /// No longer of use as a witness.
    spent: bool,
}

impl Feed {
    pub(super) fn new(stream: StreamId, end: u64, wakes: Arc<Wakes>) -> Self {
        let state = State {
            ring: VecDeque::new(),
            ring_bytes: 0,
            end,
            beat: None,
            closed: None,
            readers: BTreeMap::new(),
            last_left: Instant::now(),
        };
        Self {
            stream,
            stirred: Notify::new(),
            version: AtomicU64::new(1),
            state: RwLock::new(state),
            wakes,
        }
    }

    pub fn end(&self) -> u64 {
        self.state.read().end
    }

    /// How long to wait between two wakes.
    pub fn pace(&self) -> Duration {
        (PACE_PER_READER * self.state.read().readers.len() as u32).min(PACE_MAX)
    }

    pub(super) fn version(&self) -> u64 {
        self.version.load(Ordering::Acquire)
    }

    /// Makes a change. Readers see it when they next look, which [`Self::wake`] makes them do.
    fn change(&self, change: impl FnOnce(&mut State, u64)) {
        let mut state = self.state.write();
        change(&mut state, self.version.fetch_add(1, Ordering::AcqRel) + 1);
    }

    pub fn wake(&self) {
        let readers = &self.state.read().readers;
        let those = |alone| readers.values().filter(move |reader| reader.alone == alone);
        those(true).for_each(|reader| reader.listener.wake());
        self.wakes.soon(those(false).map(|reader| &reader.listener));
    }

    /// Adds a batch or a heartbeat. If it does not start at the end, the older ones are dropped.
    pub fn push(&self, batch: Arc<Batch>) {
        self.change(|state, version| {
            let (now, joins_on) = (Instant::now(), batch.start == state.end);
            while let Some((added, oldest)) = state.ring.front()
                && (!joins_on || now - *added > RING_AGE || state.ring_bytes > RING_BYTES)
            {
                state.ring_bytes -= oldest.size_bytes();
                state.ring.pop_front();
            }
            if let Some(user) = batch.removed {
                let removed = |reader: &&mut Subscriber| {
                    reader.listener.user == user && reader.start < batch.end
                };
                state.readers.values_mut().filter(removed).for_each(|reader| reader.spent = true);
            }
            state.end = batch.end;
            state.ring_bytes += batch.size_bytes();
            match batch.end > batch.start {
                true => state.ring.push_back((now, batch)),
                false => state.beat = Some((batch, version)),
            }
        });
    }

    /// Moves on to `end` without the batches between. Readers that need them will backfill.
    pub fn skip_to(&self, end: u64) {
        self.change(|state, _| {
            (state.ring, state.ring_bytes, state.end) = (VecDeque::new(), 0, end)
        });
    }

    pub(super) fn close(&self, close: Close) {
        self.change(|state, _| state.closed = Some(close));
        self.wake();
    }

    /// What a reader at `position` gets next, who has seen the heartbeats up to `version`.
    pub(super) fn next(&self, position: u64, version: u64) -> Next {
        let state = self.state.read();
        if position < state.end {
            let index = state.ring.partition_point(|(_, batch)| batch.end <= position);
            return match state.ring.get(index).filter(|(_, batch)| batch.start <= position) {
                Some((_, batch)) => Next::Batch(batch.clone()),
                None => Next::Behind,
            };
        }
        match (&state.closed, &state.beat) {
            (Some(close), _) => Next::Closed(close.clone()),
            (_, Some((beat, made))) if beat.end == position && *made > version => {
                Next::Batch(beat.clone())
            }
            _ => Next::Idle,
        }
    }

    pub(super) fn subscribe(&self, listener: &Arc<Listener>, start: u64, alone: bool) {
        let reader = Subscriber { listener: listener.clone(), start, alone, spent: false };
        self.state.write().readers.insert(listener.number, reader);
    }

    pub(super) fn unsubscribe(&self, listener: &Listener) {
        let mut state = self.state.write();
        state.readers.remove(&listener.number);
        state.last_left = Instant::now();
    }

    pub(super) fn is_abandoned(&self) -> bool {
        let state = self.state.read();
        state.readers.is_empty() && state.last_left.elapsed() >= LINGER
    }

    /// The reader on whose behalf a home can follow the stream, and the position to go on from.
    pub fn witness(&self) -> Option<(PublicKey, u64)> {
        let state = self.state.read();
        let first = state
            .readers
            .values()
            .filter(|reader| !reader.spent)
            .min_by_key(|reader| reader.start)?;
        Some((first.listener.user, first.start.max(state.end)))
    }

    /// Makes the tails of `user` resume, because the authority no longer lets the home read for them.
    pub fn dismiss(&self, user: PublicKey) {
        for reader in
            self.state.write().readers.values_mut().filter(|reader| reader.listener.user == user)
        {
            reader.spent = true;
            reader.listener.renew();
        }
    }
}

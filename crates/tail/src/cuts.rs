//! Where a home's new tails begin, so that the joins between can cross its trunk as a few subtrees.
//!
//! A tail begins at a snapshot's head, and the home can lead it on only if that ends a subtree. Where
//! this replica cannot know the heads, it sends every id. If it is wrong, the tail takes a backfill.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use guildhall_protocol::{Head, Positions, StreamId};
use parking_lot::Mutex;
use tokio::time::Instant;

/// Joins are held for half as long. So a head has been sent by then, or its stream followed anew after a handoff.
const KEPT_FOR: Duration = Duration::from_secs(3);
const HEADS_MAX: usize = 512;
/// A home that opens so many tails within a long round trip may be asking other replicas too.
const BUSY: (usize, Duration) = (12, Duration::from_millis(300));

/// The skipped commits whose own ids are sent.
pub(crate) enum Cuts {
    /// All that are known.
    All,
    /// Those at these positions, which ascend.
    At(Vec<u64>),
}

/// One trunk's. A clone is the same.
#[derive(Clone)]
pub(crate) struct Beginnings(Arc<Mutex<State>>);

struct State {
    under_way: usize,
    /// When the last opens came.
    arrivals: VecDeque<Instant>,
    heads: VecDeque<(Instant, StreamId, u64)>,
    /// When a tail may last have begun at a head that is not among those.
    missed_at: Instant,
}

/// An open with a tail, from before its cut is taken until its heads are known.
pub struct ExpectedTail(pub(crate) Vec<Beginnings>);

impl Beginnings {
    /// The home's earlier tails began elsewhere.
    pub fn new() -> Self {
        let (under_way, arrivals, heads) = Default::default();
        Self(Arc::new(Mutex::new(State { under_way, arrivals, heads, missed_at: Instant::now() })))
    }

    /// For an [`ExpectedTail`].
    pub fn expecting(&self) -> Self {
        let (state, now) = (&mut *self.0.lock(), Instant::now());
        state.under_way += 1;
        state.arrivals.push_front(now);
        state.arrivals.truncate(BUSY.0);
        if state.arrivals.get(BUSY.0 - 1).is_some_and(|oldest| now < *oldest + BUSY.1) {
            state.missed_at = now;
        }
        self.clone()
    }

    /// For a batch of `stream` at `positions`, which are all committed.
    pub fn cuts(&self, stream: StreamId, positions: Positions) -> Cuts {
        let state = self.0.lock();
        if state.under_way > 0 || state.missed_at.elapsed() < KEPT_FOR {
            return Cuts::All;
        }
        let own = state.heads.iter().filter(|it| it.1 == stream && positions.contains(&it.2));
        let mut heads = Vec::from_iter(own.map(|(.., position)| *position));
        heads.sort_unstable();
        Cuts::At(heads)
    }
}

impl ExpectedTail {
    /// Its snapshot has these.
    pub fn begins_at(self, heads: &[Head]) {
        let now = Instant::now();
        for state in &self.0 {
            let state = &mut *state.0.lock();
            let old = state.heads.partition_point(|(at, ..)| *at + KEPT_FOR <= now);
            state.heads.drain(..old);
            match state.heads.len() + heads.len() <= HEADS_MAX {
                true => state.heads.extend(heads.iter().map(|it| (now, it.stream, it.position))),
                false => state.missed_at = now,
            }
        }
    }
}

impl Drop for ExpectedTail {
    fn drop(&mut self) {
        self.0.iter().for_each(|state| state.0.lock().under_way -= 1);
    }
}

//! Fetches what lies before a feed's ring once, for all the readers who lack it.
//!
//! Readers fall behind together: at a handoff, or when a trunk moves. So they take turns, and each
//! first looks at what the others have brought. A reader's right to it is the same as to the ring,
//! once the feed has come as far: the word of a block goes ahead of the feed, but not of a backfill.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::Batch;
use crate::ring::RING_AGE;

/// One batch for a reader who is behind the feed, if they may have it.
pub type Backfill = BoxFuture<'static, Option<Arc<Batch>>>;

/// Readers who have shared a batch go on from its end, so a few serve them all.
const KEPT_MAX: usize = 8;

/// What a reader can use: batches of at least this tenure, and if it is light, with ids for slots.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Need {
    pub tenure: u32,
    pub is_light: bool,
}

/// See the module.
#[derive(Default)]
pub(crate) struct Backfills(Mutex<State>);

#[derive(Default)]
struct State {
    /// The latest first. The fan-out holds them, while it has room.
    kept: VecDeque<(Instant, Weak<Batch>)>,
    /// Apart for each need, since a fetch from an earlier tenure may wait for a server that is gone.
    turns: BTreeMap<Need, Arc<Semaphore>>,
}

impl State {
    fn age(&mut self, now: Instant) {
        self.kept.retain(|(fetched, _)| now < *fetched + RING_AGE);
    }

    fn find(&mut self, from: u64, need: Need) -> Option<Arc<Batch>> {
        self.age(Instant::now());
        let serves = |batch: &Arc<Batch>| {
            (batch.start..batch.end).contains(&from)
                && batch.can_start_at(from)
                && batch.tenure() >= need.tenure
                && (need.is_light || batch.is_whole())
        };
        self.kept.iter().filter_map(|(_, batch)| batch.upgrade()).find(serves)
    }

    fn turns(&mut self, need: Need) -> Arc<Semaphore> {
        self.turns.retain(|_, turns| !turns.is_closed() && Arc::strong_count(turns) > 1);
        self.turns.entry(need).or_insert_with(|| Semaphore::new(1).into()).clone()
    }
}

impl Backfills {
    /// Drops the batches that are too old. They may hold text that has been purged since.
    pub fn age(&self, now: Instant) {
        self.0.lock().age(now);
    }

    pub fn find(&self, from: u64, need: Need) -> Option<Arc<Batch>> {
        self.0.lock().find(from, need)
    }

    pub fn turns(&self, need: Need) -> Arc<Semaphore> {
        self.0.lock().turns(need)
    }

    pub fn keep(&self, batch: &Arc<Batch>) {
        let kept = &mut self.0.lock().kept;
        kept.truncate(KEPT_MAX - 1);
        kept.push_front((Instant::now(), Arc::downgrade(batch)));
    }
}

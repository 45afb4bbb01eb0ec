//! One stream's recent batches, and when each of its readers is due them.
//!
//! A full reader is due every batch, and a light one each that brings it a slot. All else is held
//! back until it has waited for [`TRUNK_HOLD`] or [`HOLD`]. None of that looks at any other stream.

use std::collections::{BTreeMap, VecDeque};
use std::future::ready;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use guildhall_protocol::{Positions, PublicKey, Slots, StreamId, TailMode, Tip};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::Batch;
use crate::backfills::{Backfill, Backfills, Need};
use crate::listener::{Listener, Waker};
use crate::ring::Ring;
use crate::stretch::{Audience, Stretch};
use crate::waiters::Waiters;

/// Joins gather for this long, or until there are so many. A busy home is sent the id of each, and
/// more would not fit a connection's first window.
pub(crate) const TRUNK_HOLD: Duration = Duration::from_millis(1500);
const TRUNK_HELD_MAX: u64 = 384;
/// How much longer a light tail's head may lag. A spot check allows it 10 s in all, and the ring keeps 8.
pub(crate) const HOLD: Duration = Duration::from_millis(3500);
/// Readers that wait their turn fall behind alike, so a few stretches serve them all.
const SHARED_MAX: usize = 16;

/// Those to wake after some change to hubs or feeds.
#[derive(Default)]
pub struct Wakes {
    pub(crate) wakers: Vec<Arc<Waker>>,
    pub(crate) filled: Vec<Filled>,
    /// The size of those batches.
    pub(crate) filled_bytes: usize,
}

/// A feed that got a batch, and where that ends.
pub(crate) type Filled = (Weak<Feed>, u64);

impl Wakes {
    pub(crate) fn add(&mut self, listener: &Listener) {
        listener.has_changed.store(true, Ordering::Release);
        self.add_waker(listener.waker.clone());
    }

    pub(crate) fn add_waker(&mut self, waker: Arc<Waker>) {
        if !waker.is_due.swap(true, Ordering::AcqRel) {
            self.wakers.push(waker);
        }
    }
}

/// Whoever can find a user's tails.
pub(crate) trait Readers: Send + Sync + 'static {
    /// The feed of `stream` has a commit that removes `user`.
    fn hasten(&self, user: PublicKey, stream: StreamId, wakes: &mut Wakes);
    /// Keeps `batch` for a while, for others who lack it.
    fn hold_backfill(&self, batch: Arc<Batch>);
}

/// How many trunks and tails read a feed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Followers {
    light: usize,
    full: usize,
}

impl Followers {
    pub fn count(&mut self, is_light: bool) -> &mut usize {
        if is_light { &mut self.light } else { &mut self.full }
    }

    /// Whether all are light, if there are any.
    pub fn are_light(self) -> Option<bool> {
        (self.light + self.full > 0).then_some(self.full == 0)
    }
}

/// See the module.
pub struct Feed {
    /// The stream.
    pub stream: StreamId,
    /// Where the source's last batch ended. Only the source uses it.
    pub tip: Mutex<Option<Tip>>,
    /// It waits in the fan-out's list to be filled.
    pub(crate) is_queued: AtomicBool,
    /// Changed only while the hub is locked.
    pub(crate) followers: Mutex<Followers>,
    pub(crate) trunks: Mutex<BTreeMap<u64, Arc<Listener>>>,
    pub(crate) backfills: Backfills,
    /// See [`Self::clear_for`].
    pub(crate) cleared: Mutex<Option<(PublicKey, u64)>>,
    readers: Weak<dyn Readers>,
    /// The tenure whose batches have come since the source was last told what to send, so that
    /// each later one will too.
    flowing_from: Mutex<Option<u32>>,
    /// That or the end has changed.
    moved: Notify,
    /// It ends where the feed does, unless it is empty. The end moves only while this is locked.
    ring: RwLock<Ring>,
    /// For each mode. A lighter one is never due more, and all are due what lies before the ring.
    tails: [Waiters; 3],
    /// Whether the ring held any when the last batch came.
    has_joins: AtomicBool,
    /// What a light trunk to another server is due, unless tails of messages are due more.
    light_trunks_end: AtomicU64,
    /// The latest, each with the limit that it was made for.
    shared: RwLock<VecDeque<(u64, Arc<Stretch>)>>,
}

impl Feed {
    pub(crate) fn new(stream: StreamId, readers: &Arc<impl Readers>) -> Arc<Self> {
        let (tip, is_queued, followers, trunks, flowing_from, moved, ring, tails, shared) =
            Default::default();
        let readers = Arc::downgrade(readers);
        Arc::new(Self {
            stream,
            tip,
            is_queued,
            followers,
            trunks,
            backfills: Backfills::default(),
            cleared: Mutex::default(),
            readers,
            flowing_from,
            moved,
            ring,
            tails,
            has_joins: AtomicBool::default(),
            light_trunks_end: AtomicU64::default(),
            shared,
        })
    }

    pub(crate) fn tails(&self, mode: TailMode) -> &Waiters {
        &self.tails[mode as usize]
    }

    /// The position after the last batch.
    pub fn end(&self) -> u64 {
        self.tails(TailMode::Full).due()
    }

    /// The position up to which a trunk is due the stream, if it `may_wait` for joins or not.
    pub(crate) fn trunk_end(&self, may_wait: bool) -> u64 {
        let light = || self.light_trunks_end.load(Ordering::Acquire);
        if may_wait { light().max(self.tails(TailMode::Messages).due()) } else { self.end() }
    }

    /// Makes all before `end` due to tails of the `lightest` mode, and so to the others.
    fn release(&self, lightest: TailMode, end: u64, wakes: &mut Wakes) {
        let gives_way = self.has_joins.load(Ordering::Relaxed);
        for tails in &self.tails[..=lightest as usize] {
            tails.raise(end, |tail| {
                tail.gives_way.store(gives_way, Ordering::Relaxed);
                wakes.add_waker(tail);
            });
        }
    }

    /// Gives a feed that nobody follows, and that has no position yet, the position `end`.
    pub(crate) fn place(&self, end: u64) {
        let _ring = self.ring.write();
        if self.end() == 0 {
            self.release(TailMode::Heads, end, &mut Wakes::default());
        }
    }

    /// A batch that holds `from`. The reader's own `fetch` is made only if no other's will do.
    pub(crate) fn backfill(self: &Arc<Self>, from: u64, need: Need, fetch: Backfill) -> Backfill {
        let found = self.backfills.find(from, need);
        if let Some(batch) = found.filter(|batch| batch.end <= self.end()) {
            return ready(Some(batch)).boxed();
        }
        let (feed, turns) = (self.clone(), self.backfills.turns(need));
        let fetch_in_turn = async move {
            let _turn = turns.acquire().await;
            if let Some(batch) = feed.backfills.find(from, need) {
                feed.until_reached(batch.end, batch.tenure()).await;
                if batch.end <= feed.end() {
                    return Some(batch);
                }
            }
            let Some(batch) = fetch.await else {
                // It may be this user's fault or everyone's. The others need not find out one by one.
                turns.close();
                return None;
            };
            feed.backfills.keep(&batch);
            feed.readers.upgrade().inspect(|it| it.hold_backfill(batch.clone()));
            Some(batch)
        };
        // Others wait for it, so it must not wait for a slow reader to be polled.
        let (task, fetched) = fetch_in_turn.remote_handle();
        tokio::spawn(task);
        fetched.boxed()
    }

    /// The source has sent all before `end` for `user`, ahead of their grants.
    pub fn clear_for(&self, user: PublicKey, end: u64) {
        *self.cleared.lock() = Some((user, end));
    }

    /// The position up to which `user` needs no grant.
    pub(crate) fn cleared_for(&self, user: PublicKey) -> u64 {
        self.cleared.lock().filter(|(cleared, _)| *cleared == user).map_or(0, |(_, end)| end)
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

    /// The slots that are [held](Batch::runs) of `positions`, if their batches are all here.
    pub fn runs(&self, positions: Positions) -> Option<Vec<(Positions, Slots)>> {
        let (ring, Positions { mut start, end }) = (self.ring.read(), positions);
        (ring.start()? <= start && end <= self.end()).then_some(())?;
        let mut runs = Vec::new();
        for batch in ring.after(start).take_while(|batch| batch.start < end) {
            let new = std::mem::replace(&mut start, batch.end)..end;
            let within = batch.runs.iter().filter_map(|run| run.within(&new));
            runs.extend(within.filter_map(|run| Some((run.positions, run.slots?))));
        }
        Some(runs)
    }

    /// The slots at `positions`, if they are all here.
    pub fn slots(&self, positions: Positions) -> Option<Slots> {
        let runs = self.runs(positions.clone())?;
        let count: u64 = runs.iter().map(|(run, _)| run.end - run.start).sum();
        let packed = Vec::from_iter(runs.iter().map(|(_, slots)| &slots.0[..]));
        (positions.start + count == positions.end).then(|| Slots(packed.concat().into()))
    }

    /// Adds what is new of `batch`. If that leaves a gap, the older batches are dropped.
    pub fn push(self: &Arc<Self>, batch: Arc<Batch>, wakes: &mut Wakes) {
        let (mut ring, end) = (self.ring.write(), self.end());
        *self.flowing_from.lock() = Some(batch.tenure());
        if batch.end <= end {
            return;
        }
        if batch.start > end {
            ring.clear();
            self.release(TailMode::Heads, batch.start, wakes);
        }
        ring.push(batch.start.max(end), batch.clone(), Instant::now());
        let ring = parking_lot::RwLockWriteGuard::downgrade(ring);
        self.has_joins.store(ring.has_joins(), Ordering::Relaxed);
        let has_news = batch.runs.iter().any(|run| run.kind >= TailMode::Messages.into());
        self.release(if has_news { TailMode::Messages } else { TailMode::Full }, batch.end, wakes);
        self.release(TailMode::Heads, ring.crowded_end(), wakes);
        if !batch.removals.is_empty() || batch.end >= self.trunk_end(true) + TRUNK_HELD_MAX {
            self.light_trunks_end.fetch_max(batch.end, Ordering::AcqRel);
        }
        drop(ring);
        for (user, _) in &batch.removals {
            self.readers.upgrade().inspect(|it| it.hasten(*user, self.stream, wakes));
        }
        wakes.filled.push((Arc::downgrade(self), batch.end));
        wakes.filled_bytes += batch.held_bytes();
        self.tell(wakes);
    }

    /// Moves on to `end` without the batches between. Readers that need them will backfill.
    pub fn skip_to(&self, end: u64, wakes: &mut Wakes) {
        let mut ring = self.ring.write();
        ring.clear();
        self.release(TailMode::Heads, end, wakes);
        drop(ring);
        self.tell(wakes);
    }

    /// Tells all but tails that the end has moved.
    fn tell(&self, wakes: &mut Wakes) {
        self.moved.notify_waiters();
        self.trunks.lock().values().for_each(|trunk| wakes.add(trunk));
    }

    /// When the last batch came, if it is still here.
    pub(crate) fn filled_at(&self) -> Option<Instant> {
        self.ring.read().filled_at()
    }

    /// All before `end` has waited for [`TRUNK_HOLD`].
    pub(crate) fn end_trunk_hold(&self, end: u64, wakes: &mut Wakes) {
        if end > self.trunk_end(true) {
            self.light_trunks_end.fetch_max(self.end(), Ordering::AcqRel);
            self.tell(wakes);
        }
    }

    /// All before `end` has waited for [`HOLD`].
    pub(crate) fn end_hold(&self, end: u64, wakes: &mut Wakes) {
        self.release(TailMode::Heads, end, wakes);
    }

    /// Drops all that is too old, as the batch that reaches `end` is.
    pub(crate) fn age(&self, end: u64) {
        let now = Instant::now();
        self.backfills.age(now);
        let mut ring = self.ring.write();
        ring.age(now, end);
        let start = ring.start().unwrap_or(u64::MAX);
        self.shared.write().retain(|(_, stretch)| stretch.start >= start);
    }

    /// What a reader at `position` gets next, up to the batch that reaches `until`. If that is not
    /// here, the error is a later position from which it may be.
    pub(crate) fn next(
        &self,
        position: u64,
        until: u64,
        audience: Audience,
    ) -> Result<Arc<Stretch>, u64> {
        let is_same = |(limit, it): &&(u64, Arc<Stretch>)| {
            *limit == until && it.start == position && it.audience == audience
        };
        if let Some((_, stretch)) = self.shared.read().iter().find(is_same) {
            return Ok(stretch.clone());
        }
        let ring = self.ring.read();
        let (start, mut batches) = (ring.start().unwrap_or(self.end()), ring.after(position));
        let first = batches.next().filter(|_| start <= position).ok_or(start)?;
        if !audience.can_use(first, position) {
            return Err(first.end);
        }
        let mut end = first.end;
        let later = batches.take_while(|batch| std::mem::replace(&mut end, batch.end) < until);
        let stretch = Arc::new(Stretch::new(position, first, later, audience));
        let mut shared = self.shared.write();
        shared.truncate(SHARED_MAX - 1);
        shared.push_front((until, stretch.clone()));
        Ok(stretch)
    }

    /// Whether anyone reads it.
    pub fn is_followed(&self) -> bool {
        self.followers.lock().are_light().is_some()
    }
}

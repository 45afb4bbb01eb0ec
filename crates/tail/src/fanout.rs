//! Decides when feeds are filled and readers are woken, for all the groups of a replica.
//!
//! A write to a reader costs far more than a frame in it, so work gathers for a tick. The ticks
//! lie on a fixed grid, so where a stream's batches end depends on no other stream.
//!
//! Each trunk's ticks begin at its own beat. Hundreds of flushes at once would queue on the
//! replica's link for half a tick, with the log's messages and every answer behind them.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::coop::consume_budget;
use tokio::time::Instant;

use crate::feed::{Filled, HOLD, TRUNK_HOLD};
use crate::listener::Waker;
use crate::rate_limit::RateLimit;
use crate::recent::Recent;
use crate::ring::RING_AGE;
use crate::sweep::{Sweep, TAILS, TRUNKS, until_notified};
use crate::{Batch, Feed, Wakes};

/// Busy feeds are filled once in each.
const BEAT: Duration = Duration::from_millis(10);
const BEATS_PER_TICK: u64 = 5;
/// On a full link, a reader rests for at most this much more. Past that, a home would ping its trunk.
const EXTRA_REST_MAX: Duration = Duration::from_millis(450);
/// The first commit of a stream that has been quiet this long does not wait for a tick.
const LULL: Duration = Duration::from_secs(1);
/// What a feed is told when one of its batches is so old, with where that batch ends.
type Aged = fn(&Feed, u64, &mut Wakes);
const AGES: [(Duration, Aged); 3] = [
    (TRUNK_HOLD, Feed::end_trunk_hold),
    (HOLD, Feed::end_hold),
    (RING_AGE, |feed, end, _| feed.age(end)),
];

/// Whoever can fill a feed, or with none, find out whether its source has ended.
pub(crate) trait Fill: Send + Sync {
    /// Returns whether the feed needs another turn.
    fn fill<'a>(&'a self, feed: Option<Arc<Feed>>, wakes: &'a mut Wakes) -> BoxFuture<'a, bool>;
}

type Queued = (Arc<dyn Fill>, Option<Arc<Feed>>);

/// The first beat after `beat` with which a tick of that `phase` begins.
fn next_tick(beat: u64, phase: u64) -> u64 {
    beat + BEATS_PER_TICK - (beat + phase % BEATS_PER_TICK) % BEATS_PER_TICK
}

/// See the module. Its [task](Self::run) must be running.
pub struct Fanout {
    began: Instant,
    tail_sweep: Sweep,
    trunk_sweep: Sweep,
    state: Mutex<State>,
    work: Notify,
    /// Beats that a reader rests beyond its tick.
    extra_rest: AtomicU64,
    /// Each has a budget of its own, so that full tails cannot use up what light ones need.
    pub(crate) full_tails: RateLimit,
    pub(crate) direct_light_tails: RateLimit,
    pub(crate) listeners_made: AtomicU64,
    pub(crate) open_tails: AtomicUsize,
    /// How much all rings together may hold, and as much of backfills.
    bytes_max: Box<dyn Fn() -> usize + Send + Sync>,
}

#[derive(Default)]
struct State {
    urgent: Vec<Queued>,
    queued: Vec<Queued>,
    trunks: Vec<Arc<Waker>>,
    tails: Vec<Arc<Waker>>,
    /// When `queued` and `trunks` are next served, and when `tails` are. `None` while they are empty.
    beat_due: Option<Instant>,
    tick_due: Option<Instant>,
    /// When each batch came, by which of the [`AGES`] it reaches next.
    aging: [VecDeque<(Instant, Filled)>; AGES.len()],
    filled: Recent<()>,
    backfills: Recent<Arc<Batch>>,
}

impl State {
    /// A batch that newer ones have pushed beyond `bytes_max` reaches all ages at once.
    fn take_aged(&mut self, now: Instant, bytes_max: usize) -> Vec<(Aged, Arc<Feed>, u64)> {
        self.backfills.trim(now, bytes_max);
        let pushed_out = self.filled.trim(now, bytes_max);
        let (mut aged, mut passed) = (Vec::new(), Vec::new());
        for (queue, (age, tell)) in self.aging.iter_mut().zip(AGES) {
            queue.extend(passed);
            let count =
                queue.partition_point(|(at, _)| *at + age <= now || Some(*at) <= pushed_out);
            passed = Vec::from_iter(queue.drain(..count));
            aged.extend(
                passed.iter().filter_map(|(_, (feed, end))| Some((tell, feed.upgrade()?, *end))),
            );
        }
        aged
    }

    fn next_aged(&self) -> Option<Instant> {
        let ages =
            self.aging.iter().zip(AGES).filter_map(|(it, (age, _))| Some(it.front()?.0 + age));
        ages.chain(self.backfills.next_expiry()).min()
    }
}

impl Fanout {
    /// For a replica with so many `cores`.
    pub fn new(cores: usize) -> Self {
        let (state, work, extra_rest, listeners_made, open_tails) = Default::default();
        let [tail_sweep, trunk_sweep] = [TAILS, TRUNKS].map(|pace| Sweep::new(pace, cores));
        Self {
            began: Instant::now(),
            tail_sweep,
            trunk_sweep,
            state,
            work,
            extra_rest,
            full_tails: RateLimit::new(cores),
            direct_light_tails: RateLimit::new(cores),
            listeners_made,
            open_tails,
            bytes_max: Box::new(|| usize::MAX),
        }
    }

    /// Its feeds keep only so many bytes of recent commits in all, and as many of backfills.
    pub fn within(self, bytes_max: impl Fn() -> usize + Send + Sync + 'static) -> Self {
        Self { bytes_max: Box::new(bytes_max), ..self }
    }

    pub(crate) fn hold_backfill(&self, batch: Arc<Batch>) {
        let (now, bytes_max) = (Instant::now(), (self.bytes_max)());
        let backfills = &mut self.state.lock().backfills;
        if backfills.next_expiry().is_none() {
            self.work.notify_one();
        }
        backfills.push(now, batch.held_bytes(), batch);
        backfills.trim(now, bytes_max);
    }

    /// How many users' tails are open.
    pub fn open_tails(&self) -> usize {
        self.open_tails.load(Ordering::Relaxed)
    }

    /// Packets have lately `queued` for so long on this replica's link. Readers are then woken less
    /// often, since a flush is a packet and its acknowledgement, however little it brings.
    pub fn set_queueing(&self, queued: Duration) {
        let beats = (2 * queued).min(EXTRA_REST_MAX).div_duration_f64(BEAT) as u64;
        self.extra_rest.store(beats - beats % BEATS_PER_TICK, Ordering::Relaxed);
    }

    fn beat(&self) -> u64 {
        (self.began.elapsed().as_millis() / BEAT.as_millis()) as u64
    }

    /// The first whole multiple of `step` from `at` on. What is due together wakes a thread once.
    fn on_grid(&self, at: Instant, step: Duration) -> Instant {
        let since = (at - self.began).as_nanos().next_multiple_of(step.as_nanos());
        self.began + Duration::from_nanos(since as u64)
    }

    /// The start of the last tick that begins within `period`.
    pub(crate) fn tick_within(&self, period: Duration) -> Instant {
        let tick = BEAT * BEATS_PER_TICK as u32;
        self.on_grid(Instant::now() + period + Duration::from_nanos(1), tick) - tick
    }

    /// Has the task run at the start of `beat`, if not before.
    fn need(&self, due: &mut Option<Instant>, beat: u64) {
        let at = self.began + Duration::from_millis(beat * BEAT.as_millis() as u64);
        if due.is_none_or(|due| at < due) {
            *due = Some(at);
            self.work.notify_one();
        }
    }

    pub(crate) fn queue(&self, hub: Arc<dyn Fill>, feed: Option<&Arc<Feed>>) {
        if feed.is_some_and(|feed| feed.is_queued.swap(true, Ordering::AcqRel)) {
            return;
        }
        let is_busy = feed.and_then(|feed| feed.filled_at()).is_some_and(|at| at.elapsed() < LULL);
        let (queued, mut state) = ((hub, feed.cloned()), self.state.lock());
        if is_busy {
            state.queued.push(queued);
            self.need(&mut state.beat_due, self.beat() + 1);
        } else {
            state.urgent.push(queued);
            self.work.notify_one();
        }
    }

    /// Wakes readers for what a trunk brought. Its sender has paced that already.
    pub fn wake(&self, wakes: Wakes) {
        let trunks = self.wake_rested(wakes, u64::MAX);
        self.wake_now(&trunks);
    }

    /// Wakes each reader at most once a tick.
    pub fn wake_paced(&self, wakes: Wakes) {
        self.trunk_sweep.add(self.wake_rested(wakes, self.beat()));
    }

    /// Returns the trunks among those, for the caller to wake.
    fn wake_rested(&self, wakes: Wakes, rested_by: u64) -> Vec<Arc<Waker>> {
        let Wakes { wakers, filled, filled_bytes } = wakes;
        if wakers.is_empty() && filled.is_empty() {
            return Vec::new();
        }
        let (rested, resting): (Vec<_>, Vec<_>) =
            wakers.into_iter().partition(|it| it.rests_until.load(Ordering::Relaxed) <= rested_by);
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.aging[0].is_empty() && !filled.is_empty() {
            self.work.notify_one();
        }
        if filled_bytes > 0 {
            state.filled.push(now, filled_bytes, ());
            if state.filled.is_over((self.bytes_max)()) {
                self.need(&mut state.beat_due, self.beat() + 1);
            }
        }
        state.aging[0].extend(filled.into_iter().map(|batch| (now, batch)));
        for waker in resting {
            let rests_until = waker.rests_until.load(Ordering::Relaxed);
            if waker.is_trunk() {
                state.trunks.push(waker);
                self.need(&mut state.beat_due, rests_until);
            } else {
                state.tails.push(waker);
                self.need(&mut state.tick_due, rests_until);
            }
        }
        drop(state);
        let (trunks, tails): (Vec<_>, _) = rested.into_iter().partition(|it| it.is_trunk());
        self.tail_sweep.add(tails);
        trunks
    }

    fn wake_now(&self, wakers: &[Arc<Waker>]) {
        let beat = self.beat() + self.extra_rest.load(Ordering::Relaxed);
        wakers.iter().for_each(|waker| waker.wake(next_tick(beat, waker.phase)));
    }

    /// Fills feeds and wakes readers. Never returns.
    pub async fn run(self: Arc<Self>) {
        let wake = |round: &[_]| self.wake_now(round);
        let trunks = self.trunk_sweep.run(wake, Instant::now);
        let tails = self.tail_sweep.run(wake, || self.full_tails.paid_at());
        tokio::join!(biased; self.keep_time(), trunks, tails);
    }

    /// Fills the feeds that were queued, and takes up the readers that were put off.
    async fn keep_time(&self) {
        loop {
            let now = Instant::now();
            let (queued, (is_beat, is_tick), aged) = {
                let state = &mut *self.state.lock();
                let is_beat = state.beat_due.take_if(|due| *due <= now).is_some();
                let is_tick = state.tick_due.take_if(|due| *due <= now).is_some();
                let mut queued = std::mem::take(&mut state.urgent);
                if is_beat {
                    queued.append(&mut state.queued);
                }
                (queued, (is_beat, is_tick), state.take_aged(now, (self.bytes_max)()))
            };
            let mut wakes = Wakes::default();
            aged.into_iter().for_each(|(tell, feed, end)| tell(&feed, end, &mut wakes));
            for (hub, feed) in queued {
                if hub.fill(feed.clone(), &mut wakes).await {
                    self.queue(hub, feed.as_ref());
                }
                consume_budget().await;
            }
            if is_tick {
                wakes.wakers.splice(..0, self.state.lock().tails.drain(..));
            }
            if is_beat {
                wakes.wakers.splice(..0, self.state.lock().trunks.drain(..));
            }
            self.wake_paced(wakes);
            let due = {
                let state = self.state.lock();
                let aged = state.next_aged().map(|at| self.on_grid(at, BEAT));
                [state.beat_due, state.tick_due, aged].into_iter().flatten().min()
            };
            until_notified(&self.work, due).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn busy_trunks_take_turns_and_each_is_woken_once_a_tick() {
        guildhall_testhost::run(async {
            let (fanout, began) = (Arc::new(Fanout::new(1)), Instant::now());
            tokio::spawn(fanout.clone().run());
            let times_woken = async |phase| {
                let waker = Arc::new(Waker { phase, ..Waker::default() });
                let mut times = Vec::new();
                while times.len() < 4 {
                    let mut wakes = Wakes::default();
                    wakes.add_waker(waker.clone());
                    fanout.wake_paced(wakes);
                    waker.woken.notified().await;
                    times.push(began.elapsed().as_millis());
                }
                times
            };
            let times = tokio::join!(times_woken(0), times_woken(1), times_woken(u64::MAX - 1));
            assert_eq!(times, (vec![0, 50, 100, 150], vec![0, 40, 90, 140], vec![0, 10, 60, 110]));
        });
    }
}

//! Wakes readers in turn, as fast as the replica has time for them.
//!
//! Thousands of tails, or hundreds of trunks, woken at once would stand in the scheduler's queues, ahead of every join and
//! write. So only a few are woken at a time, and the next few once the scheduler has run dry. The
//! more readers there are, the longer each waits for its turn, and the more it gets in it.
//!
//! Their packets would stand in the link's queue in the same way, and no clock shows that. So full
//! tails go at the pace of their budget of bytes, and a crowd of light ones is spread evenly over
//! some of the time that it can spare. Tails of messages spare it only while their stream has joins.
//!
//! Tails of messages go first, then those of heads, and full ones get the time that is left.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use guildhall_protocol::TailMode;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::{Instant, timeout_at};

use crate::listener::Waker;

/// How much of a replica one kind of reader may take.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// Those that are woken together, for each core. A request waits for about so many.
    round_per_core: usize,
    /// The time that is left to other threads and to the kernel's sending, for each unit of work.
    rest_per_work: f64,
    /// One who has waited this long goes with the next round, however large that makes it.
    patience: Duration,
}

pub(crate) const TAILS: Pace =
    Pace { round_per_core: 16, rest_per_work: 1.0 / 3.0, patience: Duration::MAX };
/// A flush costs several times a tail's frame, and most of that whatever its size. Its replica also
/// has the log to run, and each join passes through the scheduler there several times. But a full
/// scheduler never runs dry, and a later flush only carries the same bytes, so none waits over a tick.
pub(crate) const TRUNKS: Pace =
    Pace { round_per_core: 4, rest_per_work: 2.0, patience: Duration::from_millis(50) };

/// So much rest may be owed, which lets a short sweep go at full speed. No round earns more,
/// since a long one shows only that the process was held up.
const BURST: Duration = Duration::from_millis(5);

/// For each kind of reader, the most urgent first: the longest that a crowd is spread over.
const SPANS: [Duration; 4] =
    [Duration::ZERO, Duration::from_millis(250), Duration::from_millis(800), Duration::ZERO];
/// A smaller crowd gets its share of that.
const CROWD_PER_CORE: u32 = 1000;
/// Those who are due within this go together, so a few readers wait for no clock.
const SLACK: Duration = Duration::from_millis(2);

const FULL: usize = 3;

fn rank(reader: &Waker) -> usize {
    match reader.mode {
        Some(TailMode::Messages) => reader.gives_way.load(Ordering::Relaxed).into(),
        Some(TailMode::Heads) => 2,
        Some(TailMode::Full) | None => FULL,
    }
}

/// The readers of one kind, each with when it is due. Those times never fall.
struct Queue {
    readers: VecDeque<(Instant, Arc<Waker>)>,
    last_due: Instant,
}

impl Queue {
    fn add(&mut self, readers: Vec<Arc<Waker>>, (span, crowd): (Duration, u32), now: Instant) {
        self.last_due = self.last_due.max(now);
        let left = now + span - self.last_due;
        let gap = (span / crowd).min(left / readers.len().max(1) as u32);
        for reader in readers {
            self.last_due += gap;
            self.readers.push_back((self.last_due, reader));
        }
    }
}

pub(crate) struct Sweep {
    pace: Pace,
    cores: usize,
    waiting: Mutex<[Queue; SPANS.len()]>,
    added: Notify,
}

impl Sweep {
    pub fn new(pace: Pace, cores: usize) -> Self {
        let now = Instant::now();
        let waiting = SPANS.map(|_| Queue { readers: VecDeque::new(), last_due: now }).into();
        Self { pace, cores, waiting, added: Notify::new() }
    }

    pub fn add(&self, readers: Vec<Arc<Waker>>) {
        if readers.is_empty() {
            return;
        }
        let mut kinds = SPANS.map(|_| Vec::new());
        readers.into_iter().for_each(|reader| kinds[rank(&reader)].push(reader));
        let (mut waiting, now) = (self.waiting.lock(), Instant::now());
        for ((queue, readers), span) in waiting.iter_mut().zip(kinds).zip(SPANS) {
            queue.add(readers, (span, CROWD_PER_CORE * self.cores as u32), now);
        }
        self.added.notify_one();
    }

    /// The readers whose turn it is, or else when the next is due. No kind is before its `start`.
    fn next_round(
        &self,
        starts: [Instant; SPANS.len()],
    ) -> Result<Vec<Arc<Waker>>, Option<Instant>> {
        let (mut round, mut waiting, now) = (Vec::new(), self.waiting.lock(), Instant::now());
        let size = self.pace.round_per_core * self.cores;
        for (Queue { readers, .. }, start) in waiting.iter_mut().zip(starts) {
            // No kind waits for good.
            let room = size.saturating_sub(round.len()).max(size / 8);
            let goes = |(place, (due, _)): &(usize, &(Instant, _))| {
                start.max(*due) <= now + SLACK
                    && (*place < room || now - *due >= self.pace.patience)
            };
            let count = readers.iter().enumerate().take_while(goes).count();
            round.extend(readers.drain(..count).map(|(_, reader)| reader));
        }
        let first = |(it, start): (&Queue, Instant)| Some(it.readers.front()?.0.max(start));
        let next = || waiting.iter().zip(starts).filter_map(first).min();
        if round.is_empty() { Err(next()) } else { Ok(round) }
    }

    /// Gives each reader to `wake` in its turn. Never returns. `paid_at` says when the budget will
    /// have paid for what full readers were sent.
    pub async fn run(&self, wake: impl Fn(&[Arc<Waker>]), paid_at: impl Fn() -> Instant) {
        let (mut rested_at, mut starts) = (Instant::now(), SPANS.map(|_| Instant::now()));
        loop {
            let round = match self.next_round(starts.map(|it| it.max(rested_at - BURST))) {
                Ok(round) => round,
                Err(due) => {
                    until_notified(&self.added, due).await;
                    continue;
                }
            };
            let began = Instant::now();
            wake(&round);
            yield_now().await;
            let took = began.elapsed();
            let rest = took.mul_f64(self.pace.rest_per_work).min(BURST);
            rested_at = rested_at.max(began) + took + rest;
            // Asked once for a round, or readers who catch up could put the next off for good.
            if round.last().is_some_and(|it| rank(it) == FULL) {
                starts[FULL] = paid_at();
            }
        }
    }
}

/// Returns at `due`, if not before.
pub(crate) async fn until_notified(notify: &Notify, due: Option<Instant>) {
    match due {
        Some(due) => drop(timeout_at(due, notify.notified()).await),
        None => notify.notified().await,
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use super::*;

    /// When the last of the `readers` is woken, in ms, if each round takes `work_ms`.
    fn last_woken(pace: Pace, readers: usize, work_ms: u64) -> u128 {
        guildhall_testhost::run(async move {
            let (sweep, began, woken) = (Sweep::new(pace, 1), Instant::now(), AtomicUsize::new(0));
            sweep.add(Vec::from_iter((0..readers).map(|_| Arc::default())));
            let count = |round: &[_]| _ = woken.fetch_add(round.len(), Ordering::Relaxed);
            let mut run = std::pin::pin!(sweep.run(count, Instant::now));
            loop {
                let before = woken.load(Ordering::Relaxed);
                assert!(futures::poll!(&mut run).is_pending());
                let pause_ms = match woken.load(Ordering::Relaxed) {
                    now if now == readers => return began.elapsed().as_millis(),
                    now if now > before => work_ms,
                    _ => 1,
                };
                tokio::time::sleep(Duration::from_millis(pause_ms)).await;
            }
        })
    }

    #[test]
    fn trunks_take_a_third_of_the_time_and_a_held_up_round_earns_no_long_rest() {
        assert_eq!(last_woken(TRUNKS, 10 * TRUNKS.round_per_core, 2), 9 * 6 - 5);
        assert_eq!(last_woken(TAILS, 10 * TAILS.round_per_core, 1000), 9 * 1005 - 5);
    }

    /// K580. Four at a time, these took 990 ms.
    #[test]
    fn a_full_scheduler_keeps_no_trunk_waiting_for_much_over_a_tick() {
        assert_eq!(last_woken(TRUNKS, 133, 25), 55);
    }

    #[test]
    fn full_tails_wait_until_the_last_round_is_paid_for() {
        guildhall_testhost::run(async {
            let (sweep, times, began) =
                (Sweep::new(TAILS, 1), Mutex::new(Vec::new()), Instant::now());
            let reader = |_| Arc::new(Waker { mode: Some(TailMode::Full), ..Waker::default() });
            sweep.add((0..3 * TAILS.round_per_core).map(reader).collect());
            let note = |_: &[_]| times.lock().push(began.elapsed().as_millis());
            let run = sweep.run(note, || Instant::now() + Duration::from_millis(7));
            assert!(tokio::time::timeout(Duration::from_secs(1), run).await.is_err());
            assert_eq!(*times.lock(), [0, 7, 14]);
        });
    }

    #[test]
    fn light_tails_pass_any_number_of_full_ones_which_still_move() {
        guildhall_testhost::run(async {
            let (sweep, modes) = (Sweep::new(TAILS, 1), Mutex::new(Vec::new()));
            for mode in [TailMode::Full, TailMode::Heads, TailMode::Messages].map(Some) {
                sweep.add((0..500).map(|_| Arc::new(Waker { mode, ..Waker::default() })).collect());
            }
            let run = sweep.run(
                |round| modes.lock().extend(round.iter().flat_map(|it| it.mode)),
                Instant::now,
            );
            assert!(futures::poll!(std::pin::pin!(run)).is_pending());
            let round =
                [&[TailMode::Messages; 16][..], &[TailMode::Heads; 2], &[TailMode::Full; 2]];
            assert_eq!(*modes.lock(), round.concat());
        });
    }

    /// When each reader of two cores is woken, in ms, if a crowd comes every 100.
    fn times_woken(mode: TailMode, crowds: &[usize], gives_way: bool) -> Vec<u128> {
        guildhall_testhost::run(async {
            let (sweep, times, began) =
                (Sweep::new(TAILS, 2), Mutex::new(Vec::new()), Instant::now());
            let add = async {
                for &count in crowds {
                    let reader = |_| {
                        Arc::new(Waker {
                            mode: Some(mode),
                            gives_way: gives_way.into(),
                            ..Waker::default()
                        })
                    };
                    sweep.add((0..count).map(reader).collect());
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
                tokio::time::sleep(Duration::from_secs(1)).await;
            };
            let note = |round: &[_]| {
                times.lock().extend(round.iter().map(|_| began.elapsed().as_millis()))
            };
            tokio::select! { () = add => {}, () = sweep.run(note, Instant::now) => {} }
            times.into_inner()
        })
    }

    #[test]
    fn a_few_light_tails_go_at_once_and_a_crowd_evenly_within_its_span() {
        use TailMode::*;
        assert_eq!(times_woken(Messages, &[16], true), [0; 16]);
        assert_eq!(times_woken(Messages, &[4000], false), [0; 4000]);
        for (mode, crowds, last) in [
            (Messages, &[800][..], 100),
            (Messages, &[4000], 250),
            (Messages, &[4000, 1600], 350),
            (Heads, &[9000], 800),
        ] {
            let times = times_woken(mode, crowds, mode == Messages);
            assert_eq!(times.len(), crowds.iter().sum::<usize>());
            assert!((last - 5..=last).contains(&times[times.len() - 1]), "{crowds:?}");
            assert!(times.chunk_by(PartialEq::eq).all(|together| together.len() <= 100));
        }
    }

    #[test]
    fn a_request_waits_for_one_round_of_tails_and_no_round_waits_for_a_clock() {
        guildhall_testhost::run(async {
            let (sweep, served) = (Arc::new(Sweep::new(TAILS, 1)), Arc::new(AtomicUsize::new(0)));
            let (began, (ask, asked)) = (Instant::now(), tokio::sync::watch::channel(()));
            let wakers = Vec::from_iter((0..5000).map(|_| Arc::<Waker>::default()));
            let tails = Vec::from_iter(wakers.iter().cloned().map(|waker| {
                let (served, ask) = (served.clone(), ask.clone());
                tokio::spawn(async move {
                    waker.woken.notified().await;
                    if served.fetch_add(1, Ordering::Relaxed) == 100 {
                        ask.send_replace(());
                    }
                })
            }));
            let request = tokio::spawn(async move {
                { asked }.changed().await.unwrap();
                served.load(Ordering::Relaxed)
            });
            sweep.add(wakers);
            tokio::spawn(async move {
                sweep.run(|round| round.iter().for_each(|waker| waker.wake(0)), Instant::now).await;
            });
            assert!(request.await.unwrap() <= 100 + TAILS.round_per_core);
            futures::future::try_join_all(tails).await.unwrap();
            assert_eq!(began.elapsed(), Duration::ZERO);
        });
    }
}

//! Wakes readers in turn, as fast as the replica has time for them.
//!
//! Thousands of tails, or hundreds of trunks, woken at once would stand in the scheduler's queues, ahead of every join and
//! write. So only a few are woken at a time, and the next few once the scheduler has run dry. The
//! more readers there are, the longer each waits for its turn, and the more it gets in it.
//!
//! Their packets would stand in the link's queue in the same way, and no clock shows that. So a crowd
//! of light tails is also spread evenly over some of the time that they can spare.
//!
//! Tails of messages go first, then those of heads, and full ones get the time that is left.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use guildhall_protocol::TailMode;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::listener::Waker;

/// How much of a replica one kind of reader may take.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// Those that are woken together, for each core. A request waits for about so many.
    round_per_core: usize,
    /// The time that is left to other threads and to the kernel's sending, for each unit of work.
    rest_per_work: f64,
}

pub(crate) const TAILS: Pace = Pace { round_per_core: 16, rest_per_work: 1.0 / 3.0 };
/// A flush costs several times a tail's frame, and most of that whatever its size. Its replica also
/// has the log to run, and each join passes through the scheduler there several times.
pub(crate) const TRUNKS: Pace = Pace { round_per_core: 4, rest_per_work: 2.0 };

/// So much rest may be owed, which lets a short sweep go at full speed. No round earns more,
/// since a long one shows only that the process was held up.
const BURST: Duration = Duration::from_millis(5);

/// For each kind of reader, the most urgent first: the longest that a crowd is spread over.
const SPANS: [Duration; 3] =
    [Duration::from_millis(250), Duration::from_millis(800), Duration::ZERO];
/// A smaller crowd gets its share of that.
const CROWD_PER_CORE: u32 = 1000;
/// Those who are due within this go together, so a few readers wait for no clock.
const SLACK: Duration = Duration::from_millis(4);

fn rank(reader: &Waker) -> usize {
    match reader.mode {
        Some(TailMode::Messages) => 0,
        Some(TailMode::Heads) => 1,
        Some(TailMode::Full) | None => 2,
    }
}

/// The readers of one kind, each with when it is due. Those times never fall.
struct Queue {
    readers: VecDeque<(Instant, Arc<Waker>)>,
    last_due: Instant,
    span: Duration,
}

impl Queue {
    fn add(&mut self, readers: Vec<Arc<Waker>>, crowd: u32, now: Instant) {
        self.last_due = self.last_due.max(now);
        let left = now + self.span - self.last_due;
        let gap = (self.span / crowd).min(left / readers.len().max(1) as u32);
        for reader in readers {
            self.last_due += gap;
            self.readers.push_back((self.last_due, reader));
        }
    }
}

pub(crate) struct Sweep {
    round: usize,
    crowd: u32,
    rest_per_work: f64,
    waiting: Mutex<[Queue; SPANS.len()]>,
    added: Notify,
}

impl Sweep {
    pub fn new(Pace { round_per_core, rest_per_work }: Pace, cores: usize) -> Self {
        let queue = |span| Queue { readers: VecDeque::new(), last_due: Instant::now(), span };
        let (round, crowd) = (round_per_core * cores, CROWD_PER_CORE * cores as u32);
        Self { round, crowd, rest_per_work, waiting: SPANS.map(queue).into(), added: Notify::new() }
    }

    pub fn add(&self, readers: Vec<Arc<Waker>>) {
        if !readers.is_empty() {
            let mut kinds = SPANS.map(|_| Vec::new());
            readers.into_iter().for_each(|reader| kinds[rank(&reader)].push(reader));
            let (mut waiting, now) = (self.waiting.lock(), Instant::now());
            waiting.iter_mut().zip(kinds).for_each(|(queue, it)| queue.add(it, self.crowd, now));
            self.added.notify_one();
        }
    }

    /// The readers whose turn it is, or else when the next is due.
    fn next_round(&self) -> Result<Vec<Arc<Waker>>, Option<Instant>> {
        let (mut round, mut waiting, soon) =
            (Vec::new(), self.waiting.lock(), Instant::now() + SLACK);
        for Queue { readers, .. } in &mut *waiting {
            // No kind waits for good.
            let room = self.round.saturating_sub(round.len()).max(self.round / 8);
            let count = readers.iter().take(room).take_while(|(due, _)| *due <= soon).count();
            round.extend(readers.drain(..count).map(|(_, reader)| reader));
        }
        let next = || waiting.iter().filter_map(|it| Some(it.readers.front()?.0)).min();
        if round.is_empty() { Err(next()) } else { Ok(round) }
    }

    /// Gives each reader to `wake` in its turn. Never returns.
    pub async fn run(&self, wake: impl Fn(&[Arc<Waker>])) {
        let mut rested_at = Instant::now();
        loop {
            let round = match self.next_round() {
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
            rested_at = rested_at.max(began) + took + took.mul_f64(self.rest_per_work).min(BURST);
            if rested_at > began + took + BURST {
                sleep_until(rested_at - BURST).await;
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
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    /// When the last of 10 rounds of trunks is woken, if each takes `work`.
    fn last_woken(work: Duration) -> Duration {
        guildhall_testhost::run(async move {
            let (sweep, began) = (Sweep::new(TRUNKS, 1), Instant::now());
            sweep.add(Vec::from_iter((0..10 * TRUNKS.round_per_core).map(|_| Arc::default())));
            let rounds = AtomicUsize::new(0);
            let mut run = std::pin::pin!(sweep.run(|_| _ = rounds.fetch_add(1, Ordering::Relaxed)));
            loop {
                let before = rounds.load(Ordering::Relaxed);
                assert!(futures::poll!(&mut run).is_pending());
                match rounds.load(Ordering::Relaxed) {
                    10 => return began.elapsed(),
                    now if now > before => tokio::time::sleep(work).await,
                    _ => tokio::time::sleep(Duration::from_millis(1)).await,
                }
            }
        })
    }

    #[test]
    fn trunks_take_a_third_of_the_time_and_a_held_up_round_earns_no_long_rest() {
        let [busy, held_up] = [2, 1000].map(Duration::from_millis).map(last_woken);
        assert_eq!((busy.as_millis(), held_up.as_millis()), (9 * 6 - 5, 9 * 1005 - 5));
    }

    #[test]
    fn light_tails_pass_any_number_of_full_ones_which_still_move() {
        guildhall_testhost::run(async {
            let (sweep, modes) = (Sweep::new(TAILS, 1), Mutex::new(Vec::new()));
            for mode in [TailMode::Full, TailMode::Heads, TailMode::Messages].map(Some) {
                sweep.add((0..500).map(|_| Arc::new(Waker { mode, ..Waker::default() })).collect());
            }
            let run = sweep.run(|round| modes.lock().extend(round.iter().flat_map(|it| it.mode)));
            assert!(futures::poll!(std::pin::pin!(run)).is_pending());
            let round =
                [&[TailMode::Messages; 16][..], &[TailMode::Heads; 2], &[TailMode::Full; 2]];
            assert_eq!(*modes.lock(), round.concat());
        });
    }

    /// When each reader of two cores is woken, in ms, if a crowd comes every 100.
    fn times_woken(mode: TailMode, crowds: &[usize]) -> Vec<u128> {
        guildhall_testhost::run(async {
            let (sweep, times, began) =
                (Sweep::new(TAILS, 2), Mutex::new(Vec::new()), Instant::now());
            let add = async {
                for &count in crowds {
                    let reader = |_| Arc::new(Waker { mode: Some(mode), ..Waker::default() });
                    sweep.add((0..count).map(reader).collect());
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
                tokio::time::sleep(Duration::from_secs(1)).await;
            };
            let note = |round: &[_]| {
                times.lock().extend(round.iter().map(|_| began.elapsed().as_millis()))
            };
            tokio::select! { () = add => {}, () = sweep.run(note) => {} }
            times.into_inner()
        })
    }

    #[test]
    fn a_few_light_tails_go_at_once_and_a_crowd_evenly_within_its_span() {
        use TailMode::*;
        assert_eq!(times_woken(Messages, &[32]), [0; 32]);
        for (mode, crowds, last) in [
            (Messages, &[800][..], 100),
            (Messages, &[4000], 250),
            (Messages, &[4000, 1600], 350),
            (Heads, &[9000], 800),
        ] {
            let times = times_woken(mode, crowds);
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
                sweep.run(|round| round.iter().for_each(|waker| waker.wake(0))).await;
            });
            assert!(request.await.unwrap() <= 100 + TAILS.round_per_core);
            futures::future::try_join_all(tails).await.unwrap();
            assert_eq!(began.elapsed(), Duration::ZERO);
        });
    }
}

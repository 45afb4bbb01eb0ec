//! When a busy log's rounds leave.
//!
//! A round costs the replicas far more than a command in it. So while callers come fast, they wait for
//! the next beat. Beats lie on a grid of the wall clock, so all replicas' batches reach the leader
//! together, and share one round. Clocks that differ cost only that: each replica then has its own.
//! Pressing callers wait for no beat, unless they are themselves the rush.
//! `journal/decisions/the-logs-pipeline.md` has the figures.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Callers are counted over this long.
const WINDOW: Duration = Duration::from_millis(100);
/// With fewer in a window, most beats would gather nobody.
const CALLERS_MIN: usize = 64;
/// With so many pressing callers in a window, each replica would always have a round under way for them.
const PRESSING_MAX: usize = 32;
/// The time between beats is the first of these that a round fits in. Rounds slow down when processors are
/// short, and would then miss each other's beats. Each grid is part of the one before, since replicas may differ.
const PERIODS: [Duration; 3] =
    [Duration::from_millis(4), Duration::from_millis(8), Duration::from_millis(16)];

/// How busy writes are, or reads.
pub struct Beat(Mutex<Windows>);

struct Windows {
    began: Instant,
    present: Window,
    last: Window,
}

#[derive(Clone, Copy, Default)]
struct Window {
    callers: usize,
    /// Only this replica's own.
    pressing: usize,
    /// One came while another waited. A caller who is alone gains nothing by waiting, however quick.
    is_shared: bool,
    rounds: u32,
    /// All of those together.
    took: Duration,
}

impl Default for Beat {
    fn default() -> Self {
        let (present, last) = Default::default();
        Self(Mutex::new(Windows { began: Instant::now(), present, last }))
    }
}

impl Windows {
    fn advance(&mut self) -> &mut Self {
        let age = self.began.elapsed();
        if age >= WINDOW {
            let ended = std::mem::take(&mut self.present);
            self.last = if age < 2 * WINDOW { ended } else { Window::default() };
            self.began += age;
        }
        self
    }
}

impl Beat {
    pub fn count(&self, callers: usize) {
        self.0.lock().advance().present.callers += callers;
    }

    /// Counts a pressing caller of this replica's. Returns whether those are few enough to leave at once.
    pub fn press(&self) -> bool {
        let mut windows = self.0.lock();
        let Windows { present, last, .. } = windows.advance();
        present.pressing += 1;
        present.pressing.max(last.pressing) < PRESSING_MAX
    }

    /// One of this replica's callers has come while another waits.
    pub fn note_shared(&self) {
        self.0.lock().advance().present.is_shared = true;
    }

    /// A round of this replica's has ended.
    pub fn note_round(&self, took: Duration) {
        let mut windows = self.0.lock();
        let present = &mut windows.advance().present;
        (present.rounds, present.took) = (present.rounds + 1, present.took + took);
    }

    /// The time between beats, while there are any. Replicas that are far apart need none, since each has
    /// one round under way at a time.
    pub fn period(&self, round_trip: Duration) -> Option<Duration> {
        let Window { callers, is_shared, rounds, took, .. } = self.0.lock().advance().last;
        (is_shared && callers >= CALLERS_MIN && round_trip < PERIODS[0]).then_some(())?;
        // Where not even the longest fits, rounds are rare enough as it is.
        PERIODS.into_iter().find(|period| took <= *period * rounds)
    }
}

/// How long it is from the time `wall` to the next beat.
pub fn until_next(wall: Duration, period: Duration) -> Duration {
    period - Duration::from_nanos((wall.as_nanos() % period.as_nanos()) as u64)
}

//! The run's time, which counts from the end of setup.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant};

use guildhall_host::{Clock, SystemClock};
use guildhall_protocol::Time;

use crate::plan::{Micros, SECOND};

/// Until the start is set, it seems to be this far away.
const FAR: Micros = 86_400 * SECOND;

/// Converts a length of time, of which a negative one is none.
pub fn duration(micros: Micros) -> Duration {
    Duration::from_micros(micros.max(0) as u64)
}

/// A monotonic clock whose zero is set once.
pub struct RunClock {
    origin: Instant,
    zero: AtomicI64,
}

impl Default for RunClock {
    fn default() -> Self {
        Self { origin: Instant::now(), zero: AtomicI64::new(FAR) }
    }
}

impl RunClock {
    pub fn now(&self) -> Micros {
        self.origin.elapsed().as_micros() as Micros - self.zero.load(Ordering::Relaxed)
    }

    /// Makes `start` the run's time zero.
    pub fn start_at(&self, start: Instant) {
        self.zero.store((start - self.origin).as_micros() as Micros, Ordering::Relaxed);
    }

    /// An earlier reading, as it counts now. It may be from before the start was set.
    pub fn rebased(&self, at: Micros) -> Micros {
        if at < -FAR / 2 { at + FAR - self.zero.load(Ordering::Relaxed) } else { at }
    }

    /// The wall clock's reading at a time of the run. Setup counts as now.
    pub fn wall(&self, at: Micros) -> Time {
        let now = self.now();
        let ahead = if now < -FAR / 2 { 0 } else { at - now };
        (SystemClock.wall().as_secs() as i64 + ahead / SECOND) as Time
    }

    pub async fn sleep_until(&self, at: Micros) {
        let left = at - self.now();
        if left > 0 {
            tokio::time::sleep(duration(left)).await;
        }
    }

    /// For the threads that pace arrivals, which need finer timers than the runtime has.
    pub fn block_until(&self, at: Micros) {
        std::thread::sleep(duration(at - self.now()));
    }
}

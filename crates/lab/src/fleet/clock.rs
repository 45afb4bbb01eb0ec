//! One machine's estimate of the run's shared time.
//!
//! Clocks of separate machines drift tens of milliseconds apart in ten minutes, so each follows
//! another's for the whole run. The system's clock is left alone.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

use crate::plan::Micros;

/// A clock drifts by at most one part in this many.
const DRIFT: Micros = 10_000;
/// A reading counts as this many drifts slower for its age, so that a fresh one replaces it in time.
const AGEING: Micros = 3;

/// The zero of the monotonic clock, which is the same for all processes of a machine.
pub fn machine_origin() -> Instant {
    // Each try is too early by the time between its two readings.
    let tries = (0..16).filter_map(|_| {
        Instant::now().checked_sub(Duration::try_from(clock_gettime(ClockId::Monotonic)).ok()?)
    });
    tries.max().expect("an instant is a reading of the monotonic clock")
}

/// A question to the machine that is followed, and its answer.
#[derive(Clone, Copy)]
pub struct Reading {
    /// By this machine's own clock.
    pub asked: Micros,
    pub answered: Micros,
    /// The shared time that it told, and how far off that may be.
    pub told: (Micros, Micros),
}

impl Reading {
    fn round_trip(self) -> Micros {
        self.answered - self.asked
    }

    /// This takes the way there to be as long as the way back. Queues make them differ, which is
    /// why the quickest reading is the best.
    fn offset(self) -> Micros {
        self.told.0.saturating_sub(self.asked.midpoint(self.answered))
    }
}

/// The shared time, as an offset from a machine's own.
#[derive(Default)]
pub struct SharedClock {
    best: Option<Reading>,
    /// The largest correction so far, and the error of the clock that is followed.
    corrected: Micros,
    inherited: Micros,
}

impl SharedClock {
    pub fn hear(&mut self, reading: Reading) {
        self.inherited = self.inherited.max(reading.told.1);
        let best = self.best.get_or_insert(reading);
        let correction = reading.offset().saturating_sub(best.offset()).saturating_abs();
        let allowance = (reading.answered - best.answered) * AGEING / DRIFT;
        // Each reading is right to within half its round trip, and so is the clock that it read.
        let doubt = reading.round_trip().midpoint(best.round_trip()) + allowance;
        let proves_wrong = correction > doubt.saturating_add(self.inherited);
        if proves_wrong || reading.round_trip() <= best.round_trip() + allowance {
            (*best, self.corrected) = (reading, self.corrected.max(correction));
        }
    }

    /// The shared time when this machine's own is `now`, and how far off it may have been so far.
    pub fn tell(&self, now: Micros) -> Option<(Micros, Micros)> {
        let best = self.best?;
        let own_error = self.corrected.max((now - best.answered) / DRIFT);
        Some((now.saturating_add(best.offset()), own_error.saturating_add(self.inherited)))
    }

    /// Errors before the run do not count.
    pub fn forget_errors(&mut self) {
        (self.corrected, self.inherited) = (0, 0);
    }
}

#[cfg(test)]
mod tests {
    use rand::Rng;

    use super::*;
    use crate::plan::{MILLISECOND, SECOND, sequence};

    #[test]
    fn a_drifting_clock_stays_within_its_stated_error_through_congestion() {
        let truth = |own: Micros| 7 * SECOND + own + own / 20_000;
        let (mut clock, mut random) = (SharedClock::default(), sequence(1, "delays", 0));
        let mut worst = 0;
        for asked in (0..600 * SECOND).step_by(250_000) {
            let queued = if asked / SECOND % 60 > 50 { 200 * MILLISECOND } else { 0 };
            let mut delay = || 40 * MILLISECOND + random.random_range(0..2_500);
            let arrived = asked + delay() + queued;
            let answered = arrived + delay();
            clock.hear(Reading { asked, answered, told: (truth(arrived), 0) });
            worst = worst.max((clock.tell(answered).unwrap().0 - truth(answered)).abs());
        }
        let stated = clock.tell(600 * SECOND).unwrap().1;
        assert!(worst <= stated && stated < 3 * MILLISECOND, "{worst} {stated}");
    }

    #[test]
    fn a_reading_that_was_held_up_one_way_does_not_replace_a_quick_one() {
        let mut clock = SharedClock::default();
        clock.hear(Reading { asked: 0, answered: 100, told: (10, 0) });
        clock.hear(Reading { asked: 1_000, answered: 21_000, told: (20_990, 0) });
        assert_eq!(clock.tell(21_000), Some((20_960, 2)));
    }

    #[test]
    fn a_clock_that_jumped_is_set_at_once_and_the_jump_counts() {
        let mut clock = SharedClock::default();
        clock.hear(Reading { asked: 0, answered: 1_000, told: (500, 0) });
        clock.hear(Reading { asked: 2_000, answered: 6_000, told: (SECOND + 4_000, 30) });
        assert_eq!(clock.tell(6_000), Some((SECOND + 6_000, SECOND + 30)));
    }
}

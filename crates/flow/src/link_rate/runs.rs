//! Tells a shared delay from chance.
//!
//! What all readers share delays writes in runs, and their own jitter and loss delay them at random. So
//! the chance is taken from the writes that follow a prompt one, which a full link hardly changes.

use std::time::{Duration, Instant};

use super::TRIAL;

/// At least so many in a row, within so long, are telling.
const RUN: (u32, Duration) = (8, Duration::from_secs(1));
/// The readers' own ways make such a run no more often than this.
const FALSE_ALARMS: f64 = 1e-6;
/// Their chance to be late is taken from about so many writes.
const CHANCE_WRITES: f64 = 200.0;

#[derive(Debug)]
pub(super) struct Runs {
    /// How many writes in a row were delayed, and when the first was sent.
    pub run: (u32, Instant),
    was_prompt: bool,
    /// The chance that a write is delayed on a free link, and how many writes that rests on.
    pub chance: (f64, f64),
    /// Writes that were in time in this [`TRIAL`], and all of them.
    tally: (u32, u32),
}

impl Runs {
    pub fn new(now: Instant, chance: f64) -> Self {
        Self { run: (0, now), was_prompt: false, chance: (chance, 1.0), tally: (0, 0) }
    }

    /// Returns whether this write completes a telling run.
    pub fn take(&mut self, sent: Instant, is_prompt: bool, began_clear: bool) -> bool {
        if (began_clear || !is_prompt) && std::mem::replace(&mut self.was_prompt, is_prompt) {
            let (chance, writes) = &mut self.chance;
            *writes = (*writes + 1.0).min(CHANCE_WRITES);
            *chance += (f64::from(!is_prompt) - *chance) / *writes;
        }
        // Where none has ever been in time, next to no connection begins on a clear link.
        if began_clear || self.chance.1 == 1.0 && !is_prompt {
            self.tally = (self.tally.0 + u32::from(is_prompt), self.tally.1 + 1);
        }
        let (count, began) = self.run;
        self.run = match is_prompt {
            true => (if began_clear { 0 } else { count }, began),
            false if count > 0 && sent < began + RUN.1 => (count + 1, began),
            false => (1, sent),
        };
        !is_prompt && self.run.0 >= self.telling()
    }

    /// Ends a trial. Returns whether the limit was in vain.
    pub fn end_trial(&mut self) -> bool {
        let (in_time, all) = std::mem::take(&mut self.tally);
        all >= TRIAL.0 && in_time * 10 < all
    }

    /// Whether a telling run may have begun. It lapses, since no connection that begins meanwhile can end it.
    pub fn is_forming(&self, now: Instant) -> bool {
        self.run.0 >= self.telling() / 4 && now < self.run.1 + RUN.1
    }

    fn telling(&self) -> u32 {
        ((FALSE_ALARMS.ln() / self.chance.0.ln()).abs() as u32).max(RUN.0)
    }
}

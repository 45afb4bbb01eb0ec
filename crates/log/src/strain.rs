//! Lengthens a replica's waits while its own timers run late.
//!
//! On a machine that is short of processor time, a leader is late without being lost. Replacing
//! it, and turning callers away meanwhile, would add to the load and make the next one late too.

use std::time::Duration;

/// Timers that are usually this late leave the waits as they are. Twice as late doubles them.
const LATENESS_FREE: Duration = Duration::from_millis(25);
const STRETCH_MAX: f64 = 12.0;
/// The inverse of one timer's weight in the average.
const SPAN: u32 = 8;

/// A moving average of how late the timers were.
#[derive(Default)]
pub struct Strain(Duration);

impl Strain {
    /// One pause, however long, counts for no more than [`LATENESS_FREE`].
    pub fn note(&mut self, lateness: Duration) {
        let lateness = lateness.min(self.stretch(LATENESS_FREE * SPAN));
        self.0 = ((self.0 * (SPAN - 1) + lateness) / SPAN).min(LATENESS_FREE.mul_f64(STRETCH_MAX));
    }

    pub fn is_felt(&self) -> bool {
        self.0 > LATENESS_FREE
    }

    pub fn stretch(&self, wait: Duration) -> Duration {
        if self.is_felt() { wait.mul_f64(self.0.div_duration_f64(LATENESS_FREE)) } else { wait }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAIT: Duration = Duration::from_millis(100);

    #[test]
    fn one_pause_stretches_nothing_and_lasting_lateness_only_so_far_and_so_long() {
        let mut strain = Strain::default();
        strain.note(Duration::from_secs(60));
        assert_eq!(strain.stretch(WAIT), WAIT);
        (0..20).for_each(|_| strain.note(Duration::from_secs(60)));
        assert_eq!(strain.stretch(WAIT).as_millis(), 1200);
        (0..20).for_each(|_| strain.note(Duration::ZERO));
        assert_eq!(strain.stretch(WAIT), WAIT);
    }
}

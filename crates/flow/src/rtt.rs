//! The round-trip estimator of RFC 6298.

use std::time::Duration;

/// Scheduling alone can delay an answer by this much, however short the path.
pub const TIMEOUT_MIN: Duration = Duration::from_millis(100);
/// Before any sample. A first call pays for two handshakes: 240 ms in all on an 80 ms link.
const TIMEOUT_FIRST: Duration = Duration::from_millis(350);
/// One sample counts for at most this many timeouts, so that an outage is not taken for a path.
const SAMPLE_TIMEOUTS_MAX: u32 = 2;

/// One peer's smoothed round trip and its variation.
#[derive(Clone, Copy, Debug, Default)]
pub struct Rtt(Option<(Duration, Duration)>);

impl Rtt {
    /// Takes the time from a request to its answer.
    pub fn sample(&mut self, took: Duration) {
        let took = took.min(self.timeout() * SAMPLE_TIMEOUTS_MAX);
        self.0 = Some(match self.0 {
            None => (took, took / 2),
            Some((smoothed, variation)) => {
                ((smoothed * 7 + took) / 8, (variation * 3 + smoothed.abs_diff(took)) / 4)
            }
        });
    }

    /// Whether there has been no sample yet.
    pub fn is_unknown(&self) -> bool {
        self.0.is_none()
    }

    /// How long an answer may take before its absence means something.
    pub fn timeout(&self) -> Duration {
        self.0.map_or(TIMEOUT_FIRST, |(smoothed, variation)| {
            smoothed + (variation * 4).max(TIMEOUT_MIN)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(samples_ms: impl IntoIterator<Item = u64>) -> u128 {
        let mut rtt = Rtt::default();
        samples_ms.into_iter().for_each(|ms| rtt.sample(Duration::from_millis(ms)));
        rtt.timeout().as_millis()
    }

    #[test]
    fn the_timeout_settles_a_margin_above_a_steady_path_of_any_length() {
        assert_eq!([0, 80, 3000].map(|ms| after([ms; 200])), [100, 180, 3099]);
    }

    #[test]
    fn one_answer_that_waited_out_an_outage_does_not_hide_the_next_outage() {
        assert!(after([80; 50].into_iter().chain([15_000])) < 500);
    }
}

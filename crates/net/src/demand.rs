//! What a link has carried lately, and how many new connections would take that over at once.

use std::time::{Duration, Instant};

/// Older bytes count for less, by a factor of e for each so long.
pub(crate) const MEMORY: Duration = Duration::from_secs(2);
/// What TCP sends before its first acknowledgement, with packets of 1,500 bytes.
pub(crate) const FIRST_WINDOW_BYTES: f64 = 14_000.0;
/// Traffic piles up for about so many round trips while a group changes servers.
const PAUSE_ROUND_TRIPS: f64 = 3.0;

/// A recent rate, in bytes a second, as of some moment.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand(Option<(f64, Instant)>);

impl Demand {
    pub fn add(&mut self, bytes: usize, now: Instant) {
        self.0 = Some((self.rate(now) + bytes as f64 / MEMORY.as_secs_f64(), now));
    }

    pub fn rate(&self, now: Instant) -> f64 {
        self.0.map_or(0.0, |(rate, at)| rate * (-(now - at).div_duration_f64(MEMORY)).exp())
    }
}

/// How many new connections send, in their first round trip, what a pause leaves of `rate`.
pub(crate) fn connections_for(rate: f64, first_window: f64, round_trip: Duration) -> usize {
    (rate * PAUSE_ROUND_TRIPS * round_trip.as_secs_f64() / first_window).ceil() as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_busy_link_on_a_long_path_needs_several_connections() {
        let (mut demand, began) = (Demand::default(), Instant::now());
        let at = |ms| began + Duration::from_millis(ms);
        (0..400).for_each(|tick| demand.add(14_000, at(50 * tick)));
        let needed = |now, ms| {
            connections_for(demand.rate(at(now)), FIRST_WINDOW_BYTES, Duration::from_millis(ms))
        };
        assert_eq!([needed(20_000, 4), needed(20_000, 80), needed(30_000, 80)], [1, 5, 1]);
    }
}

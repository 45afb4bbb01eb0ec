//! What a link has carried lately, and how many new connections would take that over at once.

use std::time::{Duration, Instant};

use crate::pieces::EARLY_STRIPES_MAX;

/// Older bytes count for less, by a factor of e for each so long.
pub(crate) const MEMORY: Duration = Duration::from_secs(2);
/// What TCP sends before its first acknowledgement, with packets of 1,500 bytes.
pub(crate) const FIRST_WINDOW_BYTES: f64 = 14_000.0;
/// What Linux lets a new connection be sent, however large its packets are.
const FIRST_RECEIVE_WINDOW_BYTES: f64 = 64_000.0;
/// Traffic piles up for about so many round trips while a group changes servers.
const PAUSE_ROUND_TRIPS: f64 = 3.0;

/// On a shorter path, a round trip more is not worth a connection.
const LONG_PATH: Duration = Duration::from_millis(50);
/// Fewer wide calls a second are not worth one either: it would have closed before the next.
const WIDE_RATE_MIN: f64 = 0.01;

/// What a link has lately carried in a second.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load {
    /// For calls, and for stripes.
    pub bytes: [f64; 2],
    /// Replies to [wide calls](guildhall_host::Net::call_wide).
    pub wide: f64,
}

/// A recent rate for each second, as of some moment.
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

/// How many connections give each wide call one to itself, and windows for its early stripes. A lost
/// packet then holds up no other call, and none waits for room. It goes by the calls that have been
/// answered, so a narrow or a dead path earns few.
pub(crate) fn size_for_wide(rate: f64, round_trip: Duration) -> usize {
    let under_way = (2.0 * rate * round_trip.as_secs_f64()).ceil() as usize;
    if round_trip < LONG_PATH || rate < WIDE_RATE_MIN { 1 } else { under_way + EARLY_STRIPES_MAX }
}

/// How many new connections, for calls and for stripes, send in their first round trip what a pause
/// leaves of those rates.
pub(crate) fn warm_sizes(rates: [f64; 2], first_window: f64, round_trip: Duration) -> [usize; 2] {
    let piled_up = rates.map(|rate| rate * PAUSE_ROUND_TRIPS * round_trip.as_secs_f64());
    let [calls, stripes] = piled_up.map(|it| it / first_window.min(FIRST_RECEIVE_WINDOW_BYTES));
    let calls = calls.ceil().max(1.0) as usize;
    // After a pause every first screen is new, so an answer is at its largest just when the flushes
    // have a backlog. Unless they leave half a window, each gets connections of its own.
    if stripes > 0.5 { [calls + 1, stripes.ceil() as usize] } else { [calls, 0] }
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
            let rates = [0.0, demand.rate(at(now))];
            warm_sizes(rates, FIRST_WINDOW_BYTES, Duration::from_millis(ms))[1]
        };
        assert_eq!([needed(20_000, 4), needed(20_000, 80), needed(30_000, 80)], [0, 5, 0]);
    }

    #[test]
    fn wide_calls_earn_connections_only_on_a_long_path_and_by_their_rate() {
        let size = |(rate, ms)| size_for_wide(rate, Duration::from_millis(ms));
        assert_eq!([(500.0, 8), (0.001, 220), (0.2, 220), (20.0, 220)].map(size), [1, 1, 3, 11]);
    }

    #[test]
    fn large_packets_do_not_widen_what_a_new_connections_receiver_offers() {
        let sizes = |rates| warm_sizes(rates, 600_000.0, Duration::from_millis(80));
        assert_eq!([[0.0, 230_000.0], [830_000.0, 760_000.0]].map(sizes), [[2, 1], [5, 3]]);
    }
}

//! When a set of connections doubles. No I/O and no clock.
//!
//! It is told only of a backlog that the peer's own bytes have shown, so silence adds nothing.

use std::time::{Duration, Instant};

/// A doubling that raised the rate by less found the path full, not the connections' windows.
const GAIN_MIN: f64 = 1.25;

/// A backlog that has just been seen.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Backlog {
    /// It has lasted from then until `now`.
    pub since: Instant,
    pub now: Instant,
    /// All bytes that have crossed the set.
    pub moved: u64,
    /// A few round trips: long enough for a rate to show.
    pub period: Duration,
    /// Bytes a second below which the set is [crowded](crowded_below).
    pub crowded_below: f64,
}

/// A connection starts with a whole first window. If those that there are cannot keep half of one
/// under way, they are starving each other, or the path is too short for windows to matter.
pub(crate) fn crowded_below(connections: usize, first_window: f64, round_trip: Duration) -> f64 {
    connections as f64 * first_window / 2.0 / round_trip.as_secs_f64()
}

#[derive(Debug, Default)]
pub(crate) struct Growth {
    seen: Option<Instant>,
    grown: Option<Instant>,
    /// When the present measurement began, and what had moved by then.
    measuring: Option<(Instant, u64)>,
    /// Bytes a second before the last doubling, or the least under a backlog since. So a path that
    /// has become worse is judged by what it carries now.
    rate_before: f64,
}

impl Growth {
    /// Whether to give an empty set its first connection. That needs no measurement.
    pub fn separates(&mut self, Backlog { now, period, .. }: Backlog) -> bool {
        let is_due = self.grown.is_none_or(|grown| now >= grown + period);
        if is_due {
            *self = Self { grown: Some(now), ..Self::default() };
        }
        is_due
    }

    /// Whether to double a set that is at its least, on a link that has lately carried `rate`.
    pub fn begins(&mut self, backlog: Backlog, rate: f64) -> bool {
        rate > backlog.crowded_below && self.separates(backlog)
    }

    /// Whether to double a set that has grown before, and all of whose connections are open.
    pub fn continues(&mut self, backlog: Backlog) -> bool {
        let Backlog { since, now, moved, period, crowded_below } = backlog;
        let is_unbroken = self.seen.replace(now).is_some_and(|seen| since <= seen + period);
        let Some((began, before)) = self.measuring.filter(|it| is_unbroken && it.1 <= moved) else {
            self.measuring = Some((now, moved));
            return false;
        };
        if now < began + period {
            return false;
        }
        let rate = (moved - before) as f64 / (now - began).as_secs_f64();
        let has_risen = rate > crowded_below.max(self.rate_before * GAIN_MIN);
        self.rate_before = if has_risen { rate } else { rate.min(self.rate_before) };
        self.measuring = (!has_risen).then_some((now, moved));
        has_risen
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::demand::FIRST_WINDOW_BYTES;

    const PERIOD: Duration = Duration::from_millis(360);

    /// The size of a set after a minute in which a backlog is seen each `gap_ms`. `rate` gives bytes
    /// a millisecond, from the time and the size.
    fn size_after(gap_ms: u64, rate: impl Fn(u64, u64) -> u64) -> u64 {
        let (mut growth, began, mut size, mut moved) = (Growth::default(), Instant::now(), 1, 0);
        for ms in (0..60_000).step_by(gap_ms as usize) {
            moved += rate(ms, size) * gap_ms;
            let now = began + Duration::from_millis(ms);
            let crowded_below =
                crowded_below(size as usize, FIRST_WINDOW_BYTES, Duration::from_millis(80));
            let backlog = Backlog { since: now, now, moved, period: PERIOD, crowded_below };
            if if size == 1 {
                growth.begins(backlog, rate(ms, size) as f64 * 1e3)
            } else {
                growth.continues(backlog)
            } {
                size *= 2;
            }
        }
        size
    }

    #[test]
    fn it_stops_one_doubling_past_what_the_path_carries() {
        let with_path = |path: u64| size_after(50, |_, size| (700 * size).min(path));
        assert_eq!([125, 1400, 2800, 5600].map(with_path), [2, 4, 8, 16]);
    }

    #[test]
    fn an_uneven_rate_on_a_narrow_path_earns_only_the_first_doubling() {
        assert_eq!(size_after(50, |ms, _| [20, 125][(ms / 1000 % 2) as usize]), 2);
    }

    #[test]
    fn a_backlog_now_and_then_earns_only_the_first_doubling() {
        assert_eq!(size_after(1000, |_, size| 700 * size), 2);
    }

    #[test]
    fn a_backlog_that_hardly_moves_earns_no_connection() {
        assert_eq!([0, 80].map(|rate| size_after(50, |_, _| rate)), [1, 1]);
    }

    #[test]
    fn a_path_that_gets_worse_is_tried_again() {
        let each = |ms: u64| if ms < 10_000 { 700 } else { [100, 140][(ms / 1000 % 2) as usize] };
        assert!(size_after(50, |ms, size| (each(ms) * size).min(1400)) >= 16);
    }

    #[test]
    fn a_peer_that_refuses_the_first_doubling_is_asked_once_in_a_period() {
        let (mut growth, began) = (Growth::default(), Instant::now());
        let times = (0..3600).map(|ms| began + Duration::from_millis(ms));
        let backlogs = times.map(|now| Backlog {
            since: now,
            now,
            moved: 0,
            period: PERIOD,
            crowded_below: 0.0,
        });
        assert_eq!(backlogs.filter(|backlog| growth.begins(*backlog, 1.0)).count(), 10);
    }
}

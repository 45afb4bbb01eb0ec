//! How many bytes of a copy, or of pages, may be on the wire. No I/O and no clock.
//!
//! It grows from what was acknowledged, and shrinks on two signs that it has filled the link. Pings,
//! which wait in the same queues as joins, come late while a larger window brings no higher rate. Or
//! its own fragments come late, as they do where each connection has a queue to itself. Late pings
//! alone mean nothing: a busy machine makes those too, and yielding to it would starve the copy.

use std::time::Duration;

use tokio::time::Instant;

/// With its headers, it fits the first window of a new connection.
pub const FRAGMENT_BYTES_MIN: usize = 12 << 10;
/// The window is cut into this many fragments: two for each connection to each of three replicas.
const FRAGMENTS: usize = 96;
const BYTES_MIN: usize = 3 * FRAGMENT_BYTES_MIN;
const BYTES_MAX: usize = FRAGMENTS * (160 << 10);
/// A ping is late if it takes this much longer than the quickest.
const QUEUE_MAX: Duration = Duration::from_millis(25);
/// For this many rounds of pings after the link was full, the window grows only gently.
const GENTLE_ROUNDS: usize = 16;
/// The link is full once the window has grown by the first factor, and the rate not by the second.
const TRIAL_GROWTH: f64 = 1.25;
const TRIAL_GAIN: f64 = 1.05;
/// It then falls to what the link carries with no queue, but to no less than this part of the window
/// that had the best rate: the rest of the delay may be somebody else's.
const KNEE_SHARE: f64 = 0.65;
/// A fragment is late after this and [`LATE_ROUND_TRIPS`]. Loss lets a connection carry only a part
/// of one in each round trip, and the next must already be waiting there.
const LATE: Duration = Duration::from_millis(250);
const LATE_ROUND_TRIPS: u32 = 5;

/// See the module.
#[derive(Debug)]
pub struct BulkWindow {
    bytes: usize,
    in_flight_bytes: usize,
    /// The quickest ping of all.
    round_trip: Option<Duration>,
    is_crowded: bool,
    /// Delay alone shows a full link.
    trusts_delay: bool,
    /// A ping that left before this belongs to a round that has been judged.
    round_began: Instant,
    acknowledged_bytes: usize,
    /// In the last round that was judged.
    bytes_per_s: u64,
    /// The best rate since the window last shrank, in bytes a second, and the window that had it.
    knee: (f64, usize),
    rounds_since_full: usize,
}

impl BulkWindow {
    /// The smallest window.
    pub fn new(now: Instant) -> Self {
        Self {
            bytes: BYTES_MIN,
            in_flight_bytes: 0,
            round_trip: None,
            is_crowded: false,
            trusts_delay: false,
            round_began: now,
            acknowledged_bytes: 0,
            bytes_per_s: 0,
            knee: (0.0, BYTES_MIN),
            rounds_since_full: GENTLE_ROUNDS,
        }
    }

    /// For many paths. It is told only the time spent in queues, in place of each round trip. The
    /// kernel measures that, so a busy machine adds none, and the window yields to any.
    pub fn for_delays(now: Instant) -> Self {
        Self { round_trip: Some(Duration::ZERO), trusts_delay: true, ..Self::new(now) }
    }

    /// Of the empty link, as far as it has been seen.
    pub fn round_trip(&self) -> Duration {
        self.round_trip.unwrap_or_default()
    }

    /// Its size.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What was acknowledged in the last round.
    pub fn bytes_per_s(&self) -> u64 {
        self.bytes_per_s
    }

    /// How much to send at a time.
    pub fn fragment_bytes(&self) -> usize {
        (self.bytes / FRAGMENTS).max(FRAGMENT_BYTES_MIN)
    }

    /// Whether another fragment may go.
    pub fn has_room(&self) -> bool {
        self.in_flight_bytes < self.bytes
    }

    /// A fragment is on the wire.
    pub fn sent(&mut self, bytes: usize) {
        self.in_flight_bytes += bytes;
    }

    /// A fragment has left the wire: acknowledged, if it is known how long that `took`.
    pub fn ended(&mut self, bytes: usize, took: Option<Duration>) {
        let was_used = self.in_flight_bytes >= self.bytes / 2;
        self.in_flight_bytes -= bytes;
        let Some(took) = took else { return };
        self.acknowledged_bytes += bytes;
        let late = LATE + LATE_ROUND_TRIPS * self.round_trip();
        if took > late {
            self.bytes = self.bytes.saturating_sub(bytes / 2).max(BYTES_MIN);
        } else if was_used && self.rounds_since_full > 0 && !(self.is_crowded && self.trusts_delay)
        {
            // It doubles with each round trip only while neither sign is near.
            let is_far =
                !self.is_crowded && self.rounds_since_full >= GENTLE_ROUNDS && took < late / 2;
            self.bytes = (self.bytes + if is_far { bytes } else { bytes / 8 }).min(BYTES_MAX);
        }
    }

    /// The first ping of a round to come back speaks for it, so one slow replica counts for nothing.
    pub fn pinged(&mut self, sent: Instant, now: Instant) {
        let took = now - sent;
        self.round_trip = Some(self.round_trip.map_or(took, |least| least.min(took)));
        if sent >= self.round_began {
            self.end_round(now, took);
        }
    }

    /// Judges the time since the last round, in which a round trip `took` so long.
    pub fn end_round(&mut self, now: Instant, took: Duration) {
        let length = now - std::mem::replace(&mut self.round_began, now);
        let rate = std::mem::take(&mut self.acknowledged_bytes) as f64 / length.as_secs_f64();
        self.bytes_per_s = rate as u64;
        let base = self.round_trip();
        self.is_crowded = took > base + QUEUE_MAX;
        self.rounds_since_full += 1;
        // What it acknowledged was sent under the larger window.
        if self.rounds_since_full == 1 {
            return;
        }
        // Less than one more fragment could not have raised the rate.
        let tried_bytes = (self.knee.1 as f64 * TRIAL_GROWTH) as usize;
        let tried_bytes = tried_bytes.max(self.knee.1 + 3 * FRAGMENT_BYTES_MIN / 2).min(BYTES_MAX);
        if self.is_crowded && self.trusts_delay {
            self.bytes = ((self.bytes as f64 * KNEE_SHARE) as usize).max(2 * FRAGMENT_BYTES_MIN);
            self.rounds_since_full = 0;
        } else if rate > self.knee.0 * TRIAL_GAIN {
            self.knee = (rate, self.bytes);
        } else if self.is_crowded && self.bytes >= tried_bytes {
            let unqueued = self.bytes as f64 * base.div_duration_f64(took);
            self.bytes = (unqueued.max(self.knee.1 as f64 * KNEE_SHARE) as usize).max(BYTES_MIN);
            (self.knee, self.rounds_since_full) = ((0.0, self.bytes), 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(80);

    /// Plays `rounds` on a link with one queue, to which something else adds `others_ms` in each
    /// round. Returns the share of the link that the copy had, and the longest wait that it
    /// caused, both in the second half.
    fn play(bytes_per_s: f64, others_ms: impl Fn(u32) -> u64, rounds: u32) -> (f64, Duration) {
        let mut now = Instant::now();
        let (mut window, mut carried, mut span, mut worst) =
            (BulkWindow::new(now), 0, 0.0, ROUND_TRIP);
        for round in 0..rounds {
            let (size, mut count) = (window.fragment_bytes(), 0);
            while window.has_room() {
                window.sent(size);
                count += 1;
            }
            let own = ROUND_TRIP.max(Duration::from_secs_f64((count * size) as f64 / bytes_per_s));
            let took = own + Duration::from_millis(others_ms(round));
            window.pinged(now, now + took);
            now += took;
            // Each that is acknowledged makes room for another.
            for _ in 0..count {
                window.ended(size, Some(took));
                window.sent(size);
            }
            (0..count).for_each(|_| window.ended(size, None));
            if round >= rounds / 2 {
                (carried, span) = (carried + count * size, span + took.as_secs_f64());
                worst = worst.max(own);
            }
        }
        (carried as f64 / span / bytes_per_s, worst - ROUND_TRIP)
    }

    #[test]
    fn it_fills_a_link_of_any_rate_and_keeps_its_queue_short() {
        for bytes_per_s in [1e6, 1e7, 1e8] {
            let (share, queue) = play(bytes_per_s, |_| 0, 400);
            assert!(share > 0.9 && queue < 2 * QUEUE_MAX, "{bytes_per_s}: {share}, {queue:?}");
        }
    }

    #[test]
    fn delay_that_it_does_not_cause_does_not_starve_it() {
        let steady = |round: u32| if round < 2 { 0 } else { 60 };
        let random =
            |round: u32| u64::from(round.wrapping_pow(3).wrapping_mul(2_654_435_761) >> 8) % 70;
        let shares = [play(1e8, steady, 400).0, play(1e8, random, 400).0];
        assert!(shares.iter().all(|share| *share > 0.5), "{shares:?}");
    }
}

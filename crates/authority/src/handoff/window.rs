//! How many bytes of a copy may be on the wire. No I/O and no clock.
//!
//! It grows from what was acknowledged, and shrinks on two signs that the link is full: pings, which
//! wait in the same queues as joins, come late; or its own fragments do, where each connection has
//! a queue to itself.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// With its headers, it fits the first window of a new connection.
pub const FRAGMENT_BYTES_MIN: usize = 12 << 10;
/// The window is cut into this many fragments: two for each connection to each of three replicas.
const FRAGMENTS: usize = 96;
const BYTES_MIN: usize = 3 * FRAGMENT_BYTES_MIN;
const BYTES_MAX: usize = FRAGMENTS * (160 << 10);
/// What a copy may add to the round trip of others.
const QUEUE_MAX: Duration = Duration::from_millis(25);
/// A fragment is late after this and [`LATE_ROUND_TRIPS`]. Loss lets a connection carry only a part
/// of one in each round trip, and the next must already be waiting there.
const LATE: Duration = Duration::from_millis(250);
const LATE_ROUND_TRIPS: u32 = 5;
/// Delay that outlasts this many rounds, in each of which the window shrank, is not the copy's.
/// Yielding to it would starve the copy and help nobody.
const ROUNDS_KEPT: usize = 16;
/// Less than all, so that the copy does give way to traffic that has grown.
const FLOOR_SHARE: f64 = 0.8;

/// From one ping's answer to the next one's.
struct Round {
    ping: Duration,
    length: Duration,
    acknowledged_bytes: usize,
}

pub struct Window {
    bytes: usize,
    in_flight_bytes: usize,
    /// Since pings last showed a queue.
    calm_rounds: usize,
    /// The quickest ping of all.
    round_trip: Option<Duration>,
    rounds: VecDeque<Round>,
    acknowledged_bytes: usize,
    /// A ping that left before this belongs to a round that has been judged.
    round_began: Instant,
}

impl Window {
    pub fn new(now: Instant) -> Self {
        Self {
            bytes: BYTES_MIN,
            in_flight_bytes: 0,
            calm_rounds: ROUNDS_KEPT,
            round_trip: None,
            rounds: VecDeque::new(),
            acknowledged_bytes: 0,
            round_began: now,
        }
    }

    /// Of the empty link, as far as it has been seen.
    pub fn round_trip(&self) -> Duration {
        self.round_trip.unwrap_or_default()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn fragment_bytes(&self) -> usize {
        (self.bytes / FRAGMENTS).max(FRAGMENT_BYTES_MIN)
    }

    pub fn has_room(&self) -> bool {
        self.in_flight_bytes < self.bytes
    }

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
            self.shrink_to(self.bytes.saturating_sub(bytes / 2));
        } else if was_used && self.calm_rounds > 0 {
            // It doubles with each round trip only while neither sign is near.
            let is_far = self.calm_rounds >= ROUNDS_KEPT && took < late / 2;
            let more = if is_far { bytes } else { bytes / 8 };
            self.bytes = (self.bytes + more).min(BYTES_MAX);
        }
    }

    /// The first ping of a round to come back speaks for it, so one slow replica counts for nothing.
    pub fn pinged(&mut self, sent: Instant, now: Instant) {
        let took = now - sent;
        self.round_trip = Some(self.round_trip.map_or(took, |least| least.min(took)));
        if sent < self.round_began {
            return;
        }
        let length = now - std::mem::replace(&mut self.round_began, now);
        let acknowledged_bytes = std::mem::take(&mut self.acknowledged_bytes);
        self.rounds.truncate(ROUNDS_KEPT - 1);
        self.rounds.push_front(Round { ping: took, length, acknowledged_bytes });
        let base = self.rounds.iter().map(|round| round.ping).fold(took, Duration::min);
        self.calm_rounds += 1;
        if took > base + QUEUE_MAX {
            self.calm_rounds = 0;
            // To what the link carries with no queue, so that the next rounds see it empty.
            let share = base.div_duration_f64(took).max(0.5);
            // What the link has lately carried in a round trip needs no queue, so the rest of the
            // delay is somebody else's.
            let floor = self.best_rate() * base.as_secs_f64() * FLOOR_SHARE;
            self.shrink_to(self.bytes.min(floor.max(self.bytes as f64 * share) as usize));
        }
    }

    /// Bytes a second, over a few rounds together because acknowledgements come in bursts.
    fn best_rate(&self) -> f64 {
        let rate = |rounds: &[&Round]| {
            let bytes: usize = rounds.iter().map(|round| round.acknowledged_bytes).sum();
            bytes as f64 / rounds.iter().map(|round| round.length).sum::<Duration>().as_secs_f64()
        };
        Vec::from_iter(&self.rounds).windows(3).map(rate).fold(0.0, f64::max)
    }

    fn shrink_to(&mut self, bytes: usize) {
        self.bytes = bytes.max(BYTES_MIN);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(80);

    /// Plays `rounds` on a link with one queue, in which others keep `others` waiting from the third
    /// round on. Returns the share of the link that the copy had, and the longest wait that it
    /// caused, both in the second half.
    fn play(bytes_per_s: f64, others: Duration, rounds: u32) -> (f64, Duration) {
        let mut now = Instant::now();
        let (mut window, mut carried, mut span, mut worst) = (Window::new(now), 0, 0.0, ROUND_TRIP);
        for round in 0..rounds {
            let (size, mut count) = (window.fragment_bytes(), 0);
            while window.has_room() {
                window.sent(size);
                count += 1;
            }
            let own = ROUND_TRIP.max(Duration::from_secs_f64((count * size) as f64 / bytes_per_s));
            let took = own + if round >= 2 { others } else { Duration::ZERO };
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
            let (share, queue) = play(bytes_per_s, Duration::ZERO, 400);
            assert!(share > 0.9 && queue < 2 * QUEUE_MAX, "{bytes_per_s}: {share}, {queue:?}");
        }
    }

    #[test]
    fn delay_that_it_does_not_cause_does_not_starve_it() {
        let (share, _) = play(1e7, Duration::from_millis(60), 400);
        assert!(share > 0.4, "{share}");
    }
}

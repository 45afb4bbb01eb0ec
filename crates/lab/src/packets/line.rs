//! One direction of a link: when each packet arrives, if it does.

use std::fmt::{self, Display, Formatter};
use std::time::{Duration, Instant};

use rand::Rng;

use crate::plan::Sequence;

#[derive(Clone, Copy)]
pub struct Conditions {
    pub delay: Duration,
    /// A random extra of up to this much.
    pub jitter: Duration,
    pub loss_share: f64,
    pub mbit_s: Option<f64>,
    /// The longest that a packet waits for its turn at that rate.
    pub queue: Duration,
}

impl Display for Conditions {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let percent = self.loss_share as f32 * 100.0;
        write!(out, "a round trip of {:?}, {percent}% loss each way", self.delay * 2)?;
        self.mbit_s.iter().try_for_each(|rate| write!(out, ", {rate} Mbit/s"))
    }
}

/// A queue that drops at its tail, and then a path that keeps packets in order.
pub struct Line {
    conditions: Conditions,
    random: Sequence,
    /// When the last packet left the queue, and when it arrives.
    last: Option<(Instant, Instant)>,
}

impl Line {
    pub fn new(conditions: Conditions, random: Sequence) -> Self {
        Self { conditions, random, last: None }
    }

    /// When a packet of `bytes` that is sent `now` arrives. `None` if it is lost.
    pub fn arrival(&mut self, now: Instant, bytes: usize) -> Option<Instant> {
        let Conditions { delay, jitter, loss_share, mbit_s, queue } = self.conditions;
        let (free, arrived) = self.last.unwrap_or((now, now));
        if free > now + queue {
            return None;
        }
        let sending_s = mbit_s.map_or(0.0, |mbit_s| bytes as f64 * 8.0 / (mbit_s * 1e6));
        let left = free.max(now) + Duration::from_secs_f64(sending_s);
        let arrives = arrived.max(left + delay + jitter.mul_f64(self.random.random()));
        self.last = Some((left, arrives));
        (!self.random.random_bool(loss_share)).then_some(arrives)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// How long each packet takes of `count` that are sent at once.
    fn burst(count: usize, change: impl FnOnce(&mut Conditions)) -> Vec<Duration> {
        let (delay, jitter, queue) = (40 * MS, Duration::ZERO, 3 * MS);
        let mut conditions = Conditions { delay, jitter, loss_share: 0.0, mbit_s: None, queue };
        change(&mut conditions);
        let mut line = Line::new(conditions, crate::plan::sequence(1, "line", 0));
        let now = Instant::now();
        (0..count).filter_map(|_| Some(line.arrival(now, 1_250)? - now)).collect()
    }

    #[test]
    fn a_limited_line_spaces_packets_and_drops_what_its_queue_cannot_hold() {
        assert_eq!(burst(9, |it| it.mbit_s = Some(10.0)), [41, 42, 43, 44].map(|ms| ms * MS));
    }

    #[test]
    fn a_line_loses_its_share_and_jitter_reorders_nothing() {
        let took = burst(100_000, |it| (it.loss_share, it.jitter) = (0.01, 2 * MS));
        assert!((98_850..99_150).contains(&took.len()), "{}", took.len());
        assert!(took.is_sorted() && took.iter().all(|one| (40 * MS..=42 * MS).contains(one)));
    }
}

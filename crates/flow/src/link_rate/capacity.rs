//! Tells a queue from a stall, by what the link would have to carry.
//!
//! A queue is made of bytes. If writes go from prompt to overdue while so many are sent, the link carries
//! about that many in the time between and the delay that was added. A stall takes no bytes, and so gives
//! a capacity far below what the link has just been seen to carry. Nor does a queue leap: its first overdue
//! write is only just so, where a stall's waits longest.

use std::time::{Duration, Instant};

use super::{LASTING, LATE_AFTER, OVERDUE_AFTER, RATE_MIN, doubled};

/// A rate counts as carried if no write was overdue for so long,
const PROOF: Duration = Duration::from_millis(100);
/// and is forgotten with this half-life, since a link may shrink.
const PROOF_KEPT: Duration = Duration::from_secs(2);

/// A watched write: when it went, and how many bytes had by then.
#[derive(Clone, Copy, Debug)]
pub struct Mark {
    pub(super) at: Instant,
    pub(super) bytes: u64,
}

#[derive(Debug)]
pub(super) struct Capacity {
    /// The last prompt write, and when the first since went.
    prompt: Option<(Mark, Option<Instant>)>,
    /// While writes are overdue: when the first went, and the bytes a second by which a queue would explain it,
    /// unless it has turned out to be a stall's.
    implied: Option<(Instant, Option<f64>)>,
    /// No write has been overdue since this one.
    proof: Option<Mark>,
    /// The most bytes a second that the link has carried, as of a moment.
    carried: (f64, Instant),
}

impl Capacity {
    pub fn new(now: Instant) -> Self {
        Self { prompt: None, implied: None, proof: None, carried: (0.0, now) }
    }

    /// Takes a write that was in time, though perhaps late.
    pub fn take_in_time(&mut self, write: Mark, is_late: bool) {
        self.implied = None;
        match &mut self.prompt {
            Some((last, _)) if write.at < last.at => return,
            Some((_, next)) if is_late => _ = next.get_or_insert(write.at),
            None if is_late => {}
            prompt => *prompt = Some((write, None)),
        }
        let first = *self.proof.get_or_insert(write);
        if write.at >= first.at + PROOF {
            let queued = if is_late { OVERDUE_AFTER } else { LATE_AFTER };
            let rate = rate_between(first, write, write.at - first.at + queued);
            (self.carried, self.proof) =
                ((rate.max(self.carried(write.at)), write.at), Some(write));
        }
    }

    pub fn take_overdue(&mut self, write: Mark) {
        self.proof = None;
        if let Some((last, next)) = &mut self.prompt {
            let took = write.at.saturating_duration_since(*next.get_or_insert(write.at));
            let rate = rate_between(*last, write, took + OVERDUE_AFTER - LATE_AFTER);
            self.implied.get_or_insert((write.at, Some(rate)));
        }
    }

    /// Takes a write that was far more than overdue.
    pub fn take_stalled(&mut self, write: Mark) {
        self.implied.iter_mut().filter(|it| it.0 == write.at).for_each(|it| it.1 = None);
    }

    /// When the first of the writes went that are overdue now, if any has ever been prompt.
    pub fn onset(&self) -> Option<Instant> {
        self.implied.map(|it| it.0)
    }

    pub fn is_stalled(&self, now: Instant) -> bool {
        self.implied.is_some_and(|(since, rate)| rate.is_none() && now < since + LASTING)
    }

    /// Whether a queue explains that writes are overdue.
    pub fn is_queue(&self, now: Instant) -> bool {
        let least = RATE_MIN.max(self.carried(now) / 2.0);
        self.implied.is_some_and(|(since, rate)| rate >= Some(least) || now >= since + LASTING)
    }

    /// The bytes a second that the link is known to carry.
    pub fn carried(&self, now: Instant) -> f64 {
        self.carried.0 / doubled(self.carried.1, now, PROOF_KEPT)
    }
}

fn rate_between(first: Mark, last: Mark, time: Duration) -> f64 {
    last.bytes.saturating_sub(first.bytes) as f64 / time.as_secs_f64()
}

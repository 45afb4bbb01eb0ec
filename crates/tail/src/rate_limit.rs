//! One budget of bytes for many tails, so that they cannot fill the link that trunks and the log need.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream, StreamExt};
use guildhall_protocol::limits::{IDLE_STATUS_REPEAT, STATUS_PERIOD};
use guildhall_protocol::{Frame, Status};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

const BYTES_PER_CORE_S: usize = 32 << 20;
/// So much of the budget may be saved up: about a round of tails. More would overflow the link's queue.
const BURST: Duration = Duration::from_millis(10);
/// A budget that is used up for so long no longer evens bursts out, and its readers are falling behind.
const BEHIND_AFTER: Duration = Duration::from_secs(5);

/// Frames go in the order in which they became ready. Each tail has one waiting, so tails take turns.
#[derive(Clone)]
pub struct RateLimit {
    bytes_per_s: f64,
    /// When the frames so far would have been sent, with nothing saved up.
    spent_until: Arc<Mutex<Instant>>,
    /// When some of the budget was last left unused.
    idle_at: Arc<Mutex<Instant>>,
    /// What frames cost, as a part of their size, while readers are behind.
    price_behind: f64,
}

impl RateLimit {
    /// For a replica with so many `cores`.
    pub fn new(cores: usize) -> Self {
        let [spent_until, idle_at] = [(); 2].map(|()| Arc::new(Mutex::new(Instant::now())));
        Self {
            bytes_per_s: (BYTES_PER_CORE_S * cores) as f64,
            spent_until,
            idle_at,
            price_behind: 1.0,
        }
    }

    /// The same budget, for a home's tails. Those are its job, so they may catch up at twice the rate.
    pub fn at_home(&self) -> Self {
        Self { price_behind: 0.5, ..self.clone() }
    }

    /// When the frames so far will have been paid for.
    pub fn paid_at(&self) -> Instant {
        *self.spent_until.lock()
    }

    /// When `bytes` more may go, unless that is now.
    fn spend(&self, bytes: usize) -> Option<Reservation> {
        let (now, mut spent_until) = (Instant::now(), self.spent_until.lock());
        let wait = spent_until.saturating_duration_since(now + BURST);
        let mut idle_at = self.idle_at.lock();
        *idle_at = if now > *spent_until + BURST { now } else { *idle_at };
        let price = if now > *idle_at + BEHIND_AFTER { self.price_behind } else { 1.0 };
        let cost = Duration::from_secs_f64(price * bytes as f64 / self.bytes_per_s);
        *spent_until = now.max(*spent_until) + cost;
        (!wait.is_zero()).then(|| Reservation { limit: self.clone(), due: now + wait, cost })
    }

    /// The same frames, within the budget. A long wait is filled with statuses, so it is not taken for silence.
    pub fn apply(self, frames: BoxStream<'static, Bytes>) -> BoxStream<'static, Bytes> {
        type Held = Option<Box<(Reservation, Bytes)>>;
        let next = async |(limit, mut frames, held): (Self, BoxStream<'static, Bytes>, Held)| {
            let (mut held, patience) = match held {
                Some(held) => (held, IDLE_STATUS_REPEAT),
                None => {
                    let frame = frames.next().await?;
                    let wait = (!Frame::is_status(&frame)).then(|| limit.spend(frame.len()));
                    let Some(reservation) = wait.flatten() else {
                        return Some((frame, (limit, frames, None)));
                    };
                    let is_long = reservation.due > Instant::now() + STATUS_PERIOD / 16;
                    let patience = if is_long { Duration::ZERO } else { STATUS_PERIOD };
                    (Box::new((reservation, frame)), patience)
                }
            };
            let status_at = Instant::now() + patience;
            Box::pin(sleep_until(held.0.due.min(status_at))).await;
            if status_at < held.0.due {
                return Some((
                    Frame::Status(Status::Waiting).to_bytes(),
                    (limit, frames, Some(held)),
                ));
            }
            held.0.cost = Duration::ZERO;
            Some((held.1, (limit, frames, None)))
        };
        stream::unfold((self, frames, None), next).boxed()
    }
}

/// A frame's place in the budget. One that is never sent gives its `cost` back.
struct Reservation {
    limit: RateLimit,
    due: Instant,
    cost: Duration,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        *self.limit.spent_until.lock() -= self.cost;
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[test]
    fn tails_share_the_budget_evenly_and_are_told_that_they_wait() {
        guildhall_testhost::run(async {
            let (limit, frame) = (RateLimit::new(1), Bytes::from(vec![0xff; 1 << 20]));
            let read = async |_| {
                let frames = limit.clone().apply(stream::repeat(frame.clone()).boxed());
                let frames = frames.take_until(tokio::time::sleep(Duration::from_secs(100)));
                let count = async |(statuses, others), frame: Bytes| match Frame::is_status(&frame)
                {
                    true => (statuses + 1, others),
                    false => (statuses, others + 1),
                };
                frames.fold((0, 0), count).await
            };
            for (statuses, mebibytes) in &join_all((0..32).map(read)).await[1..] {
                assert!((99..=101).contains(mebibytes) && statuses >= mebibytes);
            }
        });
    }

    /// K2552.
    #[test]
    fn a_homes_tails_that_have_been_behind_for_a_while_get_twice_the_budget() {
        guildhall_testhost::run(async {
            let frames = stream::repeat(Bytes::from(vec![0xff; 1 << 20])).take(32 * 25);
            let began = Instant::now();
            RateLimit::new(1).at_home().apply(frames.boxed()).count().await;
            assert_eq!(began.elapsed().as_secs_f64().round(), 15.0);
        });
    }

    #[test]
    fn a_tail_that_waits_for_minutes_is_never_silent_for_longer_than_an_idle_one() {
        guildhall_testhost::run(async {
            let (limit, frame) = (RateLimit::new(1), Bytes::from_static(&[0xff; 8]));
            limit.spend(200 * BYTES_PER_CORE_S);
            let (mut frames, began) = (limit.apply(stream::iter([frame]).boxed()), Instant::now());
            while tokio::time::timeout(IDLE_STATUS_REPEAT + STATUS_PERIOD, frames.next())
                .await
                .expect("a frame")
                .is_some()
            {}
            assert!(began.elapsed() > Duration::from_secs(199));
        });
    }
}

//! Telling a peer that has gone from one that is slow.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep};

/// How many chunks and bytes the replies to one call have brought, and when the last came.
#[derive(Clone, Copy)]
pub(crate) struct Received {
    pub chunks: u64,
    pub bytes: u64,
    pub at: Instant,
}

#[derive(Clone)]
pub(crate) struct Meter(Arc<Mutex<Received>>);

impl Meter {
    pub fn new() -> Self {
        Self(Arc::new(Mutex::new(Received { chunks: 0, bytes: 0, at: Instant::now() })))
    }

    pub fn count(&self, bytes: usize) {
        let mut received = self.0.lock();
        let (chunks, bytes) = (received.chunks + 1, received.bytes + bytes as u64);
        *received = Received { chunks, bytes, at: Instant::now() };
    }

    pub fn read(&self) -> Received {
        *self.0.lock()
    }
}

/// Watches a reply, and the connection under it, for a time in which no byte moves.
pub(crate) struct Silence {
    meter: Meter,
    /// The reply's chunks and the connection's progress, as they were at the last look.
    seen: (u64, u64),
    /// Within how long after a chunk the next is promised.
    period: Duration,
    /// What is waited for now: `period` since the last chunk, or the first wait.
    wait: Duration,
    timer: Pin<Box<Sleep>>,
    /// When the promise was first seen to be broken.
    overdue: Option<Instant>,
}

impl Silence {
    pub fn new(meter: &Meter, progress: u64, first: Duration, period: Duration) -> Self {
        let (meter, seen) = (meter.clone(), (meter.read().chunks, progress));
        Self { meter, seen, period, wait: first, timer: Box::pin(sleep(first)), overdue: None }
    }

    /// Notes that the frame which has just come promises the next within `period`.
    pub fn expect_within(&mut self, period: Duration) {
        if std::mem::replace(&mut self.period, period) > period {
            self.timer.as_mut().reset(Instant::now() + period);
            (self.wait, self.overdue) = (period, None);
        }
    }

    /// Waits for the next look, and returns whether the peer is silent. Safe to cancel.
    ///
    /// The margin begins only when the promise is seen to be broken. So a process that did not run,
    /// or did not read, first takes in what has come meanwhile.
    pub async fn look(
        &mut self,
        progress: impl Fn() -> u64,
        margin: impl Fn() -> Duration,
    ) -> bool {
        (&mut self.timer).await;
        let (received, now) = (self.meter.read(), Instant::now());
        let before = std::mem::replace(&mut self.seen, (received.chunks, progress()));
        self.overdue = (self.seen == before).then(|| self.overdue.unwrap_or(now));
        let due = match self.overdue {
            Some(since) => since + margin(),
            None if received.chunks == before.0 => now + self.wait,
            None => {
                self.wait = self.period;
                received.at + self.wait
            }
        };
        let is_silent = self.overdue.is_some() && due <= now;
        self.timer.as_mut().reset(if is_silent { now + self.wait } else { due });
        is_silent
    }

    /// Returns once the peer is silent. Safe to cancel.
    pub async fn until(&mut self, progress: impl Fn() -> u64, margin: impl Fn() -> Duration) {
        while !self.look(&progress, &margin).await {}
    }
}

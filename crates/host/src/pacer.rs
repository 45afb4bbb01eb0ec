//! Makes pages give way to live traffic on the link that they share.
//!
//! All of a process's pages share one [`BulkWindow`]. Bytes count as unacknowledged for one round
//! trip of their connection, so nobody keeps a place by not reading. Large live answers count too,
//! and never wait.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream};
use guildhall_flow::{BulkWindow, FRAGMENT_BYTES_MIN, RETRY_MAX, Turns};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::Response;

/// Enough for a turn of each magnitude of queue.
const ROUND_FRAGMENTS_MIN: u32 = 6;
/// So little never waits.
const STATUS_BYTES_MAX: usize = 1 << 10;

/// What a connection's acknowledgements show.
#[derive(Clone, Copy, Debug)]
pub struct RoundTrip {
    /// How long they take.
    pub smoothed: Duration,
    /// How much of that is spent in queues, if the connection has been busy enough to tell.
    pub queued: Option<Duration>,
}

/// See the module. Clones share the window.
#[derive(Clone)]
pub struct Pacer(Arc<Shared>);

struct Shared {
    state: Mutex<State>,
    /// Pages take turns by the magnitude of the queues that they meet. So a crowd on slow links of
    /// their own cannot hide the one reader who shows that the shared link is free.
    turns: Turns<Option<u32>>,
}

impl Default for Pacer {
    fn default() -> Self {
        let turns = Turns::new(guildhall_flow::Room::of(1));
        Self(Arc::new(Shared { state: Mutex::default(), turns }))
    }
}

impl std::fmt::Debug for Pacer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.state.lock().window.fmt(formatter)
    }
}

struct State {
    window: BulkWindow,
    /// When bytes will have been acknowledged, and how many.
    flights: BinaryHeap<Reverse<(Instant, usize)>>,
    /// When the last bytes of a page will have.
    pages_end: Instant,
    round_end: Instant,
    round_fragments: u32,
    /// The shortest queue that any connection has met in this round, and in the last. A longer one
    /// is its reader's own.
    queued: (Option<Duration>, Duration),
}

impl Default for State {
    fn default() -> Self {
        let (now, (flights, queued)) = (Instant::now(), Default::default());
        Self {
            window: BulkWindow::for_delays(now),
            flights,
            pages_end: now,
            round_end: now,
            round_fragments: 0,
            queued,
        }
    }
}

impl State {
    fn advance(&mut self, now: Instant) {
        while let Some(&Reverse((_, bytes))) = self.flights.peek().filter(|it| it.0.0 <= now) {
            self.flights.pop();
            self.window.ended(bytes, Some(self.queued.1));
        }
    }

    /// Returns when the bytes will no longer count.
    fn send(&mut self, now: Instant, bytes: usize, path: RoundTrip) -> Instant {
        let end = now + path.smoothed.min(RETRY_MAX);
        self.window.sent(bytes);
        self.flights.push(Reverse((end, bytes)));
        self.queued.0 = self.queued.0.into_iter().chain(path.queued).min();
        self.round_fragments = self.round_fragments.saturating_add(1);
        let is_over = now > self.round_end && self.round_fragments >= ROUND_FRAGMENTS_MIN;
        if let Some(queued) = self.queued.0.take_if(|_| is_over) {
            self.round_fragments = 0;
            self.window.end_round(now, queued);
            (self.round_end, self.queued.1) = (end, queued);
        }
        end
    }

    /// How many of a page's `bytes` may go now, or else when to ask again.
    fn send_page(&mut self, bytes: usize, path: RoundTrip) -> Result<usize, Instant> {
        let now = Instant::now();
        self.advance(now);
        if let Some(first) = self.flights.peek().filter(|_| !self.window.has_room()) {
            return Err(first.0.0);
        }
        let bytes = bytes.min((self.window.bytes() / 16).max(FRAGMENT_BYTES_MIN));
        self.pages_end = self.pages_end.max(self.send(now, bytes, path));
        Ok(bytes)
    }

    fn send_live(&mut self, bytes: usize, path: impl Fn() -> Option<RoundTrip>) {
        let now = Instant::now();
        if let Some(path) = (now <= self.pages_end).then(path).flatten() {
            // They cross behind a window of pages.
            let windows = 1.0 + bytes as f64 / self.window.bytes() as f64;
            self.send(now, bytes, RoundTrip { smoothed: path.smoothed.mul_f64(windows), ..path });
        }
    }
}

impl Pacer {
    /// `response`, as fast as it may go. Nothing is held back if its `path` is unknown.
    pub fn pace<P>(&self, response: Response, is_read: bool, path: P) -> Response
    where
        P: Fn() -> Option<RoundTrip> + Clone + Send + Sync + 'static,
    {
        let pacer = self.clone();
        if !is_read {
            let count = move |chunk: &Bytes| {
                if chunk.len() >= FRAGMENT_BYTES_MIN {
                    pacer.0.state.lock().send_live(chunk.len(), &path);
                }
            };
            return response.inspect(count).boxed();
        }
        let next = async |(mut rest, pacer, path): (Bytes, Self, P)| {
            let bytes = Some(rest.len()).filter(|bytes| *bytes > 0)?;
            let bytes =
                if bytes < STATUS_BYTES_MAX { bytes } else { pacer.admit(bytes, &path).await };
            Some((rest.split_to(bytes), (rest, pacer, path)))
        };
        response.flat_map(move |it| stream::unfold((it, pacer.clone(), path.clone()), next)).boxed()
    }

    /// Waits until some of a page's `bytes` may go, and returns how many.
    async fn admit<P>(&self, bytes: usize, path: &P) -> usize
    where
        P: Fn() -> Option<RoundTrip> + Clone + Send + 'static,
    {
        let Some(first) = path() else { return bytes };
        let (shared, path) = (self.0.clone(), path.clone());
        let mut wait = Box::pin(async move {
            let _turn =
                shared.turns.take(first.queued.and_then(|it| it.as_millis().checked_ilog(8))).await;
            loop {
                let sent = shared.state.lock().send_page(bytes, path().unwrap_or(first));
                match sent {
                    Ok(bytes) => return bytes,
                    Err(later) => sleep_until(later).await,
                }
            }
        });
        if let Some(bytes) = (&mut wait).now_or_never() {
            return bytes;
        }
        // A task of its own, since a response whose reader has stalled is not polled.
        let (task, admitted) = wait.remote_handle();
        tokio::spawn(task);
        admitted.await
    }
}

//! Runs either end of an HTTP/2 connection, and ends it when it is dead or idle.

use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::task::AtomicWaker;
use h2::PingPong;
use tokio::time::{Instant, Sleep, sleep};

use crate::link::Link;
use crate::watch::{Patience, Watch};

/// A connection that keeps finding work lets other tasks run after this many rounds.
const ROUNDS_MAX: usize = 4;
const SENDS_PER_WINDOW: u32 = 2;
const SEND_WINDOW: Duration = Duration::from_millis(2);

/// Data frames this large make bulk transfers cheaper.
pub(crate) const FRAME_BYTES_MAX: u32 = 64 << 10;
pub(crate) const HEADER_BYTES_MAX: u32 = 8 << 10;
/// Calls that one server may have open on one connection to another.
pub(crate) const SERVER_CALLS_MAX: u32 = 1 << 18;
/// The library ends a connection after this many stream errors in its whole life. Data that
/// crosses a cancellation can count as one, so its default of 1,024 is too few between servers.
pub(crate) const STREAM_ERRORS_MAX: usize = 1 << 20;

/// One end of a connection.
pub(crate) trait Endpoint {
    /// Does what can be done now. Ready when the connection has ended.
    fn poll_work(&mut self, context: &mut Context) -> Poll<()>;
    fn has_calls(&self) -> bool;

    /// Whether many tasks write to it, and a millisecond matters less than their system calls.
    fn is_shared(&self) -> bool {
        false
    }
}

/// Runs `endpoint` until it ends, fails or outlasts `patience`.
pub(crate) async fn drive(
    endpoint: &mut impl Endpoint,
    link: Link,
    pings: Option<PingPong>,
    patience: Patience,
) {
    let mut watch = Watch::new(pings, patience);
    let mut pace = endpoint.is_shared().then(Pace::new);
    let wakes = Arc::new(Wakes::default());
    let waker = Waker::from(wakes.clone());
    std::future::poll_fn(|task| {
        wakes.task.register(task.waker());
        let context = &mut Context::from_waker(&waker);
        for _ in 0..ROUNDS_MAX {
            wakes.state.swap(WORKING, Ordering::AcqRel);
            if endpoint.poll_work(context).is_ready() {
                return Poll::Ready(());
            }
            if wakes.state.load(Ordering::Acquire) == WORKING {
                break;
            }
        }
        let waits = pace.as_mut().is_some_and(|pace| link.has_unsent() && pace.waits(context));
        if !waits && let Poll::Ready(Err(_)) = link.poll_send(context) {
            return Poll::Ready(());
        }
        if watch.poll_end(context, || link.take_activity(), || endpoint.has_calls()).is_ready() {
            return Poll::Ready(());
        }
        if wakes.state.swap(WAITING, Ordering::AcqRel) == WOKEN {
            task.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await;
}

/// Holds a shared connection to [`SENDS_PER_WINDOW`], so that a burst of small answers leaves in
/// a few large writes.
struct Pace {
    window_end: Pin<Box<Sleep>>,
    sends: u32,
}

impl Pace {
    fn new() -> Self {
        Self { window_end: Box::pin(sleep(Duration::ZERO)), sends: 0 }
    }

    /// Whether a send must wait. If so, `context` is woken when it may go.
    fn waits(&mut self, context: &mut Context) -> bool {
        let now = Instant::now();
        if now >= self.window_end.deadline() {
            self.window_end.as_mut().reset(now + SEND_WINDOW);
            self.sends = 0;
        }
        self.sends += 1;
        self.sends > SENDS_PER_WINDOW && self.window_end.as_mut().poll(context).is_pending()
    }
}

const WAITING: u8 = 0;
const WORKING: u8 = 1;
const WOKEN: u8 = 2;

/// Notes wake-ups that arrive while the driver works. It answers them with another round before
/// it sends, where the scheduler would have sent twice and roused another thread.
#[derive(Default)]
struct Wakes {
    state: AtomicU8,
    task: AtomicWaker,
}

impl Wake for Wakes {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if self.state.swap(WOKEN, Ordering::AcqRel) == WAITING {
            self.task.wake();
        }
    }
}

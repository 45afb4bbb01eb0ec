//! Runs either end of a connection, and ends it when it is dead or idle.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use futures::task::AtomicWaker;
use guildhall_host::Lane;

use crate::session::{Backlog, SharedSession};
use crate::watch::{Patience, Pings, Usage, Watch};

/// A connection that keeps finding work lets other tasks run after this many rounds.
const ROUNDS_MAX: usize = 4;

/// Data frames this large make bulk transfers cheaper.
pub(crate) const FRAME_BYTES_MAX: u32 = 64 << 10;
pub(crate) const HEADER_BYTES_MAX: u32 = 8 << 10;
/// Calls that a replica may have open on one connection to another.
pub(crate) const SERVER_CALLS_MAX: u32 = 1 << 18;
/// The same for any other server, which may be a stranger. A home's trunk has nearly so many under way, on a long path.
pub(crate) const PEER_CALLS_MAX: u32 = 1 << 13;
/// The library ends a connection after this many stream errors in its whole life. Data that
/// crosses a cancellation can count as one, so its default of 1,024 is too few between servers.
pub(crate) const STREAM_ERRORS_MAX: usize = 1 << 20;

/// The most that an unread reply holds, and that a reply moves in one round trip.
pub(crate) const fn reply_window_bytes(lane: Lane) -> u32 {
    match lane {
        Lane::Live => 1 << 20,
        Lane::History | Lane::Copy | Lane::Log => 16 << 20,
    }
}

/// One end of a connection.
pub(crate) trait Endpoint {
    /// Does what can be done now. Ready when the connection has ended.
    fn poll_work(&mut self, context: &mut Context) -> Poll<()>;
    fn usage(&self) -> Usage;
    /// Follows each try to send all that was written. The socket may have left a `backlog`.
    fn sent(&mut self, _backlog: Option<Backlog>) {}
}

/// Runs `endpoint` until it ends, fails or outlasts `patience`.
pub(crate) async fn drive(
    endpoint: &mut impl Endpoint,
    link: SharedSession,
    pings: Option<Pings>,
    patience: Patience,
) {
    let mut watch = Watch::new(pings, patience, link.gauge().clone());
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
        match link.poll_send(context) {
            Poll::Ready(Err(_)) => return Poll::Ready(()),
            Poll::Ready(Ok(())) => endpoint.sent(None),
            Poll::Pending => endpoint.sent(Some(link.backlog())),
        }
        if watch.poll_end(context, || link.take_activity(), || endpoint.usage()).is_ready() {
            return Poll::Ready(());
        }
        if wakes.state.swap(WAITING, Ordering::AcqRel) == WOKEN {
            task.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await;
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

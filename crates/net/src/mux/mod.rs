//! A thin framing for users' calls and those between logs, in place of HTTP/2. `docs/spec/protocol.md` has its rules.
//!
//! A user's connection is mostly one quiet tail. This keeps no buffer for it while it is idle, and
//! has no headers, settings or priorities to pay for.

mod answer;
mod frame;
mod state;
#[cfg(test)]
mod tests;

use std::io::{self, IoSlice};
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

pub(crate) use answer::Answering;
use bytes::Bytes;
use frame::Kind;
use guildhall_host::Lane;
use parking_lot::Mutex;
use state::State;

use crate::drive::reply_window_bytes;
use crate::session::SharedSession;

/// Open calls on one connection.
pub(crate) const CALLS_MAX: usize = 256;
/// A response is not polled while more of it is unsent, and a peer is not read while it has more
/// pongs and refusals to take.
const AHEAD_BYTES_MAX: usize = 64 << 10;

/// A call has ended early, with this HTTP status or else 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Reset(pub u16);

/// What a connection's task shares with its calls: the state, and how to wake that task.
#[derive(Clone)]
pub(crate) struct Mux(Arc<Mutex<(State, Option<Waker>)>>);

impl Mux {
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let (state, task) = &mut *self.0.lock();
        let outcome = change(state);
        task.take_if(|_| state.has_output()).into_iter().for_each(Waker::wake);
        outcome
    }

    /// Sends a request, unless the connection has ended.
    pub fn call(&self, request: Bytes) -> Option<Channel> {
        Some(Channel { number: self.change(|state| state.open(request))?, mux: self.clone() })
    }

    pub fn ping(&self) {
        self.change(|state| state.tell(Kind::Ping, 0, 0));
    }

    pub fn take_pong(&self) -> bool {
        self.change(|state| std::mem::take(&mut state.has_pong))
    }
}

/// One end of one call. Dropping it before the response's end resets the call.
pub(crate) struct Channel {
    mux: Mux,
    number: u32,
}

impl Channel {
    pub fn poll_read(&self, context: &mut Context) -> Poll<Option<Result<Bytes, Reset>>> {
        self.mux.change(|state| state.read(self.number, context.waker()))
    }
}

impl Drop for Channel {
    fn drop(&mut self) {
        self.mux.change(|state| state.leave(self.number, Reset(0)));
    }
}

/// Moves bytes between a [`Mux`] and its session. Dropping it breaks every call.
pub(crate) struct Driver {
    pub mux: Mux,
    session: SharedSession,
}

impl Driver {
    pub fn new(session: SharedSession, lane: Lane, is_server: bool) -> Self {
        let state = State::new(is_server, reply_window_bytes(lane) as usize);
        Self { mux: Mux(Arc::new(Mutex::new((state, None)))), session }
    }

    /// Takes in one record.
    fn poll_receive(&self, context: &mut Context, begun: &mut Vec<u32>) -> Poll<io::Result<()>> {
        if self.mux.0.lock().0.control.len() > AHEAD_BYTES_MAX {
            ready!(self.poll_transmit(context))?;
        }
        let take = |bytes: &[u8]| self.mux.0.lock().0.receive(bytes, begun);
        let taken = ready!(self.session.poll_take(context, take))?;
        Poll::Ready(taken.map_err(|_| io::ErrorKind::InvalidData.into()))
    }

    fn poll_transmit(&self, context: &mut Context) -> Poll<io::Result<()>> {
        self.mux.0.lock().0.transmit(|head, data| {
            self.session
                .poll_gather(context, &[IoSlice::new(head), IoSlice::new(data)])
                .map_ok(drop)
        })
    }

    /// Does a caller's work. Ready when the connection has ended.
    pub fn poll_calls(&self, context: &mut Context) -> Poll<io::Result<()>> {
        while self.poll_receive(context, &mut Vec::new())?.is_ready() {}
        self.mux.0.lock().1.get_or_insert_with(|| context.waker().clone());
        let _ = self.poll_transmit(context)?;
        Poll::Pending
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.mux.change(State::close);
    }
}

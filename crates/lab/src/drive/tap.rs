//! Watches one client's calls, beneath the client library.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use guildhall_host::{Call, Expected, Lane, Net, NetError, Reply, ServerKey, Stage};
use guildhall_net::{ByteStream, Dial, HttpNet};
use guildhall_protocol::{Hash, Open, Operation, Problem, Request, Tagged};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::io::InspectReader;

use super::World;
use super::scan::Scanner;
use super::settling::Settled;
use crate::plan::{Micros, StreamNumber};

/// What has passed a [`Tap`].
#[derive(Default)]
pub struct Seen {
    /// The digest and the time of each request for a tail since the last snapshot was taken. A
    /// client's checks ask for snapshots too, but beside a tail that goes on.
    pub opens: Mutex<Vec<(Hash, Micros)>>,
    /// How many such calls are under way, and the first time since then that none was.
    tails: Mutex<(usize, Option<Micros>)>,
    /// The circles that responses named in any way.
    pub circles: Mutex<Vec<StreamNumber>>,
    /// The same for answers to `Offers`, which are not among those.
    pub offers: Mutex<Vec<StreamNumber>>,
    /// Told when a tail is asked for.
    pub opened: Notify,
    /// Told when a server says that it is busy.
    pub turned_away: Notify,
    pub settled: Settled,
    /// The times of [`Steps`](crate::record::Steps).
    pub connected: OnceLock<Micros>,
    pub greeted: OnceLock<Micros>,
    pub answered: Mutex<Option<Micros>>,
    pub requests: AtomicU32,
    pub connections: AtomicU32,
    /// What its sockets receive counts as a reader's bytes.
    pub is_metered: AtomicBool,
}

impl Seen {
    /// Since when the client has been without its tail, or asking for another.
    pub fn reopening_since(&self) -> Option<Micros> {
        let asked = self.opens.lock().first().map(|open| open.1);
        asked.into_iter().chain(self.tails.lock().1).min()
    }

    /// Starts afresh at a snapshot, and returns the requests that may have brought it.
    pub fn take_opens(&self) -> Vec<(Hash, Micros)> {
        self.tails.lock().1 = None;
        std::mem::take(&mut self.opens.lock())
    }
}

/// A call for a tail, until the client lets go of it.
struct TailCall(Arc<World>, Arc<Seen>);

impl Drop for TailCall {
    fn drop(&mut self) {
        let (count, none_since) = &mut *self.1.tails.lock();
        *count -= 1;
        if *count == 0 {
            none_since.get_or_insert(self.0.clock.now());
        }
    }
}

/// Watches the same client beneath TLS.
pub struct SocketTap {
    pub world: Arc<World>,
    pub dial: Arc<dyn Dial>,
    pub seen: Arc<Seen>,
}

impl Dial for SocketTap {
    fn dial(
        &self,
        address: SocketAddr,
        lane: Lane,
    ) -> BoxFuture<'static, io::Result<Box<dyn ByteStream>>> {
        self.seen.connections.fetch_add(1, Ordering::Relaxed);
        let (world, seen) = (self.world.clone(), self.seen.clone());
        let (caller, timed) = (seen.clone(), world.clone());
        let count = move |bytes: &[u8]| {
            seen.greeted.get_or_init(|| world.clock.now());
            if seen.is_metered.load(Ordering::Relaxed) {
                world.recorder.part().reader_bytes.count(world.clock.now(), bytes.len() as u64);
            }
        };
        let dialed = self.dial.dial(address, lane);
        Box::pin(async move {
            let stream = dialed.await?;
            caller.connected.get_or_init(|| timed.clock.now());
            Ok(Box::new(InspectReader::new(stream, count)) as _)
        })
    }
}

/// A client's own connections.
pub struct Tap {
    pub world: Arc<World>,
    pub net: Arc<HttpNet>,
    /// For a cheap client: what carries its calls to its home instead.
    pub shared: Option<super::cheap::SharedNet>,
    pub seen: Arc<Seen>,
}

impl Tap {
    fn net_to(&self, address: &str) -> &HttpNet {
        self.shared.as_ref().and_then(|it| it.net_to(address)).unwrap_or(&self.net)
    }
}

// A method left to its default would give the client another network than a user's.
#[deny(clippy::missing_trait_methods)]
impl Net for Tap {
    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        self.seen.requests.fetch_add(1, Ordering::Relaxed);
        let (request, mut tail) = (Request::from_bytes(&call.body).ok(), None);
        let ask = request.as_ref().and_then(Request::ask);
        let is_for_offers =
            ask.is_some_and(|it| matches!(it.value.operation, Operation::Offers { .. }));
        if call.lane == Lane::Live
            && let Some(ask) = ask
            && matches!(ask.value.operation, Operation::Open(Open { tail: Some(_), .. }))
        {
            self.seen.opens.lock().push((ask.value.digest(), self.world.clock.now()));
            self.seen.opened.notify_one();
            self.seen.tails.lock().0 += 1;
            tail = Some(TailCall(self.world.clone(), self.seen.clone()));
        }
        // Mocks repeat what they like, so only real servers' answers are searched.
        let is_mock = self.world.mocks.get().is_some_and(|mocks| mocks.has_key(&call.server));
        let marks = Some(self.world.marks.clone()).filter(|_| !is_mock);
        let (seen, mut scanner, mut is_first) = (self.seen.clone(), Scanner::default(), true);
        let watch = move |chunk: &Bytes| {
            // The call for a tail lasts as long as this does.
            if let Some(TailCall(world, _)) = tail.as_ref().filter(|_| is_first) {
                *seen.answered.lock() = Some(world.clock.now());
            }
            if std::mem::take(&mut is_first)
                && matches!(guildhall_protocol::Frame::problem(chunk), Some(Problem::Busy { .. }))
            {
                seen.turned_away.notify_one();
            }
            if let Some(marks) = &marks {
                let found = if is_for_offers { &seen.offers } else { &seen.circles };
                scanner.scan(marks, chunk, &mut found.lock());
            }
        };
        self.net_to(&call.address)
            .call(call)
            .map(|reply| Ok(reply?.inspect_ok(watch).boxed()))
            .boxed()
    }

    fn call_wide(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        self.call(call)
    }

    fn forget_connections(&self) {
        self.net.forget_connections();
    }

    fn close(&self, address: &str) {
        self.net.close(address);
    }

    fn progress(&self, address: &str) -> u64 {
        self.net_to(address).progress(address)
    }

    fn round_trip(&self, address: &str) -> Option<Duration> {
        self.net_to(address).round_trip(address)
    }

    fn stage(&self, address: &str, lane: Lane) -> Option<tokio::sync::watch::Receiver<Stage>> {
        self.net_to(address).stage(address, lane)
    }

    fn failed_calls(&self) -> Vec<guildhall_host::FailedCall> {
        self.net.failed_calls()
    }

    fn links_max(&self) -> usize {
        self.net.links_max()
    }

    fn warm(&self, server: ServerKey, address: &str, expected: Expected) {
        self.net.warm(server, address, expected);
    }
}

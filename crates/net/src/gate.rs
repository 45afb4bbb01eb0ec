//! Decides which requests reach the handler, and bounds what they hold on the way.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use guildhall_host::{Handler, Incoming, Lane, OpenFiles, Response, Route, ServerKey};
use guildhall_protocol::Crowd;
use http::request::Parts;
use http::{Method, StatusCode, header};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

use crate::handshakes::Handshakes;
use crate::path;
use crate::seats::{InUse, Seat};
use crate::stripes::{Dealers, Places};
use crate::unsent::Account;

/// Requests this small are not counted, so a flood of large ones cannot shut out joins.
const SMALL_REQUEST_BYTES: usize = 4 << 10;
/// A peer's calls past this many draw on only half of the listener's, so that greedy peers leave
/// room for modest ones.
const MODEST_CALLS_MAX: usize = 16;
/// See [`Limits::request_timeout`].
const STEP_BYTES: usize = 16 << 10;
/// The memory that there must be for each open call, and for each connection. Either takes less
/// even if its caller does their worst, apart from what is counted in bytes.
const CALL_BYTES: usize = 32 << 10;
const CONNECTION_BYTES: usize = 64 << 10;
const REPLICA_REQUEST_TIMEOUT: Duration = Duration::from_secs(300);

/// What one listener allows. Fellow replicas are exempt from the shared caps on calls and bytes.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Past so many, one that may be a stranger's is closed, or else the new one. By default what [`OpenFiles`] leaves for them.
    pub connections_max: usize,
    /// So many of those are kept for fellow replicas, or one in 64 if that is more.
    pub replica_connections: usize,
    /// Further calls get 503.
    pub calls_max: usize,
    /// Open calls on one HTTP connection whose caller proved no key. At least 100.
    pub anonymous_calls_max: u32,
    /// Open calls of one server key, on all its connections. Further ones get 503.
    pub key_calls_max: usize,
    /// Handshakes that wait for their turn: of each crowd, of other users, of servers, and on the log's lane.
    /// Further connections are closed before any cryptography.
    pub handshakes_waiting_max: usize,
    /// Bytes of requests that are still arriving, past each one's first 4 KiB. More get 503.
    pub request_buffer_bytes_max: usize,
    /// Bytes of responses that callers have not taken, on all listeners that share their
    /// [`Connections`](crate::Connections). Past it, those whose bytes have waited most are closed.
    pub unsent_bytes_max: usize,
    /// The time for TLS and the start of HTTP.
    pub handshake_timeout: Duration,
    /// The time for each 16 KiB of a request's body to arrive. A slower one gets 408.
    pub request_timeout: Duration,
    /// A response is dropped when its reader has taken nothing for this long.
    pub stall_timeout: Duration,
    /// A connection is closed after this long without a sign of life. Servers that have no call
    /// open get ten times as long.
    pub silence_timeout: Duration,
}

impl Limits {
    /// The same limits, or lower ones where a process with so much memory could not hold them.
    pub fn within_memory(self, memory_bytes: u64) -> Self {
        let memory = usize::try_from(memory_bytes).unwrap_or(usize::MAX);
        Self {
            connections_max: self.connections_max.min(memory / CONNECTION_BYTES),
            calls_max: self.calls_max.min(memory / CALL_BYTES),
            request_buffer_bytes_max: self.request_buffer_bytes_max.min(memory / 8),
            unsent_bytes_max: self.unsent_bytes_max.min(memory / 4),
            ..self
        }
    }

    pub(crate) fn kept_for_replicas(&self) -> usize {
        self.replica_connections.max(self.connections_max / 64)
    }

    /// Past so many connections of any kind, a user gets in only in place of another.
    pub(crate) fn for_users(&self) -> usize {
        self.connections_max.saturating_sub(self.kept_for_replicas() + self.connections_max / 16)
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            connections_max: OpenFiles::of_process().incoming(0),
            replica_connections: 0,
            calls_max: 500_000,
            anonymous_calls_max: 256,
            key_calls_max: 1 << 15,
            handshakes_waiting_max: 1 << 14,
            request_buffer_bytes_max: 256 << 20,
            unsent_bytes_max: 512 << 20,
            handshake_timeout: Duration::from_secs(10),
            request_timeout: Duration::from_secs(10),
            stall_timeout: Duration::from_secs(30),
            silence_timeout: Duration::from_secs(120),
        }
    }
}

/// The way from one listener to the handler.
pub(crate) struct Gate {
    pub(crate) limits: Limits,
    pub(crate) dealers: Dealers,
    pub(crate) handshakes: Handshakes,
    own_key: Option<ServerKey>,
    pub(crate) handler: Arc<dyn Handler>,
    calls: Arc<Semaphore>,
    greedy_calls: Arc<Semaphore>,
    /// Each key's [`Peer::calls`], and the size at which the dead ones are next removed.
    keys: Mutex<(HashMap<ServerKey, Weak<Semaphore>>, usize)>,
    request_bytes: Semaphore,
}

/// Whose calls count together: those of one key, or of one connection that proved none.
#[derive(Clone)]
pub(crate) struct Peer {
    pub(crate) key: Option<ServerKey>,
    pub(crate) lane: Lane,
    pub(crate) origin: Option<guildhall_host::Origin>,
    seat: Seat,
    calls: Arc<Semaphore>,
    /// Of this connection alone.
    pub(crate) account: Account,
    /// Its hello had a mark, and its first request, which shows what that stood for, is still to come.
    pub(crate) is_marked: Arc<AtomicBool>,
}

/// A response, and its place among the open calls.
pub(crate) struct Admitted {
    pub(crate) response: Response,
    _places: Places,
    _in_use: Option<InUse>,
}

impl Gate {
    pub(crate) fn new(
        limits: Limits,
        own_key: Option<ServerKey>,
        handler: Arc<dyn Handler>,
    ) -> Self {
        let permits = |count: usize| Semaphore::new(count.min(Semaphore::MAX_PERMITS));
        let calls = Arc::new(permits(limits.calls_max));
        let request_bytes = permits(limits.request_buffer_bytes_max);
        let greedy_calls = Arc::new(permits(limits.calls_max / 2));
        let (dealers, keys) = Default::default();
        let handshakes = Handshakes::new(limits.handshakes_waiting_max, handler.clone());
        Self {
            limits,
            dealers,
            handshakes,
            own_key,
            handler,
            calls,
            greedy_calls,
            keys,
            request_bytes,
        }
    }

    /// The peer at the other end of a new connection.
    pub(crate) fn peer(&self, key: Option<ServerKey>, lane: Lane, seat: Seat) -> Peer {
        let calls = Arc::new(Semaphore::new(self.limits.key_calls_max));
        let account = match self.is_replica(key) {
            true => Account::default(),
            false => seat.open_account(self.limits.unsent_bytes_max),
        };
        // A front has counted the users whose requests it passes on.
        let origin = seat.origin().filter(|_| !self.is_replica(key));
        let is_marked = Arc::default();
        let Some(proved) = key else {
            return Peer { key, lane, origin, seat, calls, account, is_marked };
        };
        let (keys, tidy_at) = &mut *self.keys.lock();
        if keys.len() > *tidy_at {
            keys.retain(|_, calls| calls.strong_count() > 0);
            *tidy_at = 2 * keys.len() + 16;
        }
        let calls = keys.get(&proved).and_then(Weak::upgrade).unwrap_or(calls);
        keys.insert(proved, Arc::downgrade(&calls));
        Peer { key, lane, origin, seat, calls, account, is_marked }
    }

    pub(crate) fn places(&self, peer: &Peer) -> Result<Places, StatusCode> {
        let take = |calls: &Arc<Semaphore>| calls.clone().try_acquire_owned().map_err(overloaded);
        let open = self.limits.key_calls_max - peer.calls.available_permits();
        let greedy = (open >= MODEST_CALLS_MAX).then(|| take(&self.greedy_calls)).transpose()?;
        Ok([Some(take(&peer.calls)?), Some(take(&self.calls)?), greedy])
    }

    pub(crate) fn is_replica(&self, caller: Option<ServerKey>) -> bool {
        caller.is_some() && caller == self.own_key
    }

    /// Checks a request, reads its body and starts its response.
    pub(crate) async fn admit<E>(
        &self,
        peer: &Peer,
        head: Parts,
        body: impl Stream<Item = Result<Bytes, E>>,
    ) -> Result<Admitted, StatusCode> {
        let route = self.route(peer.key, &head)?;
        drop(head);
        self.begin(peer, route, body).await
    }

    /// Reads the body of a request that is allowed, and starts its response.
    pub(crate) async fn begin<E>(
        &self,
        peer: &Peer,
        route: Route,
        body: impl Stream<Item = Result<Bytes, E>>,
    ) -> Result<Admitted, StatusCode> {
        let caller = peer.key;
        let trusted = self.is_replica(caller);
        let in_use = (!trusted).then(|| peer.seat.begin_call());
        let (places, time_limit) = if trusted {
            (Default::default(), REPLICA_REQUEST_TIMEOUT)
        } else {
            (self.places(peer)?, self.limits.request_timeout)
        };
        let body = self.read(route, (trusted, time_limit), body).await?;
        if peer.is_marked.swap(false, Relaxed)
            && let Some(crowd) = Crowd::of(&body)
        {
            self.handshakes.note(crowd);
            peer.seat.join(crowd);
        }
        if caller.is_none() && Crowd::is_direct_return(&body) {
            peer.seat.be_guest();
        }
        let probe = peer.account.socket().filter(|_| caller.is_none()).and_then(|it| it.probe());
        let request = Incoming { origin: peer.origin.clone(), probe, caller, route, body };
        let is_read = peer.lane == Lane::History || self.handler.is_read(&request);
        let response = self.handler.clone().handle(request);
        let (account, socket) = (peer.account.clone(), peer.account.socket());
        let response = response.map(move |chunk| account.hold(chunk)).boxed();
        let response = peer.seat.pacer().pace(response, is_read, move || socket?.round_trip());
        Ok(Admitted { response, _places: places, _in_use: in_use })
    }

    fn route(&self, caller: Option<ServerKey>, head: &Parts) -> Result<Route, StatusCode> {
        let route = [
            Route::Client,
            Route::Trunk,
            Route::Server,
            Route::Log,
            Route::Replica,
            Route::Sibling,
            Route::Front,
        ]
        .into_iter()
        .find(|route| path(*route) == head.uri.path())
        .ok_or(StatusCode::NOT_FOUND)?;
        let allowed = match route {
            Route::Client => true,
            Route::Server | Route::Trunk => caller.is_some(),
            Route::Log | Route::Replica | Route::Sibling | Route::Front => self.is_replica(caller),
        };
        let declared_bytes = head.headers.get(header::CONTENT_LENGTH);
        let declared_bytes = declared_bytes.and_then(|value| value.to_str().ok()?.parse().ok());
        if !allowed {
            Err(StatusCode::FORBIDDEN)
        } else if head.method != Method::POST {
            Err(StatusCode::METHOD_NOT_ALLOWED)
        } else if declared_bytes > Some(route.request_bytes_max()) {
            Err(StatusCode::PAYLOAD_TOO_LARGE)
        } else {
            Ok(route)
        }
    }

    /// Counts bytes as they arrive, so that a declared length reserves nothing. The body is a
    /// copy, because a slice that the handler kept would pin the connection's whole read buffer.
    async fn read<E>(
        &self,
        route: Route,
        (trusted, time_limit): (bool, Duration),
        chunks: impl Stream<Item = Result<Bytes, E>>,
    ) -> Result<Bytes, StatusCode> {
        let mut chunks = pin!(chunks);
        let mut body = Vec::new();
        let mut held: Option<SemaphorePermit> = None;
        let mut due = Instant::now() + time_limit;
        while let Some(chunk) =
            timeout_at(due, chunks.next()).await.or(Err(StatusCode::REQUEST_TIMEOUT))?
        {
            let chunk = chunk.map_err(|_| StatusCode::BAD_REQUEST)?;
            let size = body.len() + chunk.len();
            if size > route.request_bytes_max() {
                return Err(StatusCode::PAYLOAD_TOO_LARGE);
            }
            if !trusted && size > SMALL_REQUEST_BYTES {
                let count = (size - body.len().max(SMALL_REQUEST_BYTES)) as u32;
                let more = self.request_bytes.try_acquire_many(count).map_err(overloaded)?;
                match &mut held {
                    Some(held) => held.merge(more),
                    None => held = Some(more),
                }
            }
            if size / STEP_BYTES > body.len() / STEP_BYTES {
                due = Instant::now() + time_limit;
            }
            body.extend_from_slice(&chunk);
        }
        Ok(body.into_boxed_slice().into())
    }
}

fn overloaded<E>(_: E) -> StatusCode {
    StatusCode::SERVICE_UNAVAILABLE
}

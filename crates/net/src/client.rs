//! Outgoing calls, over a pool of connections.

use std::collections::HashMap;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, Stream};
use guildhall_host::{Call, Lane, Net, NetError, OpenFiles, Reply, Route, Task, Threads};
use h2::RecvStream;
use h2::client::{ResponseFuture, SendRequest};
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{Request, StatusCode, Uri, header};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;

use crate::connect::{Dial, Target, connect};
use crate::drive::{Endpoint, drive};
use crate::link::SharedSession;
use crate::path::Path;
use crate::watch::{Patience, Usage};
use crate::{Identity, Resolver, lane_name, path};

/// Live work may keep a healthy peer's history threads waiting for seconds.
const HISTORY_PATIENCE_FACTOR: u32 = 10;

/// How an [`HttpNet`] calls. Start from [`NetOptions::user`] or [`NetOptions::server`].
#[derive(Clone)]
pub struct NetOptions {
    /// The key to prove to whoever is called.
    pub identity: Option<Identity>,
    /// Whether loopback and private addresses may be called. [`Route::Replica`] always may.
    pub allow_private_addresses: bool,
    /// Whether loopback may be called even if other private addresses may not.
    pub allow_loopback: bool,
    /// The limit on each of resolving, connecting and the handshake. A slow path stretches it.
    pub connect_timeout: Duration,
    /// Calls fail when the peer owes a sign of life and gives none for this long, pings
    /// notwithstanding. A slow path stretches it, and the history lane waits ten times as long.
    pub dead_after: Duration,
    /// After this much silence a connection without calls closes, and one whose live replies have
    /// all begun is pinged.
    pub idle_after: Duration,
    /// Past this many connections, the longest unused is closed. If all are in use, calls that
    /// need another fail, except to replicas.
    pub connections_max: usize,
    /// One permit for each socket that is open or connecting, except to replicas. Clones share it.
    pub sockets: Arc<Semaphore>,
    /// Resolves names. Clones share its limit.
    pub resolver: Arc<Resolver>,
    /// Runs history connections. Without it they run with the others.
    pub threads: Option<Arc<dyn Threads>>,
    /// The local address that connections come from, if the system should not choose.
    pub source_ip: Option<IpAddr>,
    /// Replaces plain TCP, and `source_ip` with it.
    pub dial: Option<Arc<dyn Dial>>,
}

impl NetOptions {
    /// For a user's client, which proves no key and may call its own machine.
    pub fn user() -> Self {
        Self {
            identity: None,
            allow_private_addresses: true,
            allow_loopback: false,
            connect_timeout: Duration::from_secs(10),
            dead_after: Duration::from_secs(30),
            idle_after: Duration::from_secs(60),
            connections_max: 256,
            sockets: Arc::new(Semaphore::new(Semaphore::MAX_PERMITS)),
            resolver: Arc::new(Resolver::system()),
            threads: None,
            source_ip: None,
            dial: None,
        }
    }

    /// For a server, which follows strangers' hints and so refuses private addresses.
    pub fn server(identity: Identity) -> Self {
        let sockets = OpenFiles::of_process().outgoing();
        Self {
            identity: Some(identity),
            allow_private_addresses: false,
            connect_timeout: Duration::from_secs(5),
            dead_after: Duration::from_secs(3),
            idle_after: Duration::from_secs(600),
            // The rest are for those that are closing, and for names with several addresses.
            connections_max: (sockets - sockets / 6).min(8192),
            sockets: Arc::new(Semaphore::new(sockets)),
            ..Self::user()
        }
    }
}

/// Calls over HTTP/2 and pinned TLS. Its connections close once it and their replies are dropped.
pub struct HttpNet(Arc<Pool>);

impl HttpNet {
    /// Opens nothing yet. Connections will run on the current runtime, if there is one, and
    /// otherwise on that of their first call.
    pub fn new(options: NetOptions) -> Self {
        let live = Handle::try_current().ok();
        let (connections, paths) = Default::default();
        Self(Arc::new(Pool { options: Arc::new(options), live, connections, paths }))
    }
}

impl Net for HttpNet {
    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        Box::pin(self.0.clone().call(call))
    }

    fn forget_connections(&self) {
        for (connection, _) in self.0.connections.lock().drain().map(|(_, entry)| entry) {
            connection.pooled.store(false, Ordering::Relaxed);
        }
    }
}

struct Pool {
    options: Arc<NetOptions>,
    /// A live connection must not end up on the history threads because they called first.
    live: Option<Handle>,
    connections: Mutex<HashMap<Target, (Arc<Connection>, Instant)>>,
    /// By address. They outlast connections, so that the next try is as patient as the last.
    paths: Mutex<HashMap<Arc<str>, Path>>,
}

type Opened = Result<SendRequest<Bytes>, NetError>;

/// Held by the pool and by each open call. The last to let go closes it.
struct Connection {
    opened: Shared<oneshot::Receiver<Opened>>,
    pooled: AtomicBool,
    /// Calls whose replies have not begun.
    awaiting: AtomicUsize,
    _task: Task,
}

/// Counts a call in [`Connection::awaiting`] until it is dropped.
struct Awaiting(Arc<Connection>);

impl Awaiting {
    fn new(connection: &Arc<Connection>) -> Self {
        connection.awaiting.fetch_add(1, Ordering::Relaxed);
        Self(connection.clone())
    }
}

impl Drop for Awaiting {
    fn drop(&mut self) {
        self.0.awaiting.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Pool {
    async fn call(self: Arc<Self>, call: Call) -> Result<Reply, NetError> {
        if call.body.len() > call.route.request_bytes_max() {
            return Err(NetError::Oversized(call.body.len()));
        }
        let allow_private = self.options.allow_private_addresses || call.route == Route::Replica;
        let target = Target {
            server: call.server,
            address: call.address.clone(),
            lane: call.lane,
            allow_private,
        };
        let mut retried = false;
        let (response, connection, _awaiting) = loop {
            let connection = self.connection(&target, call.route)?;
            let awaiting = Awaiting::new(&connection);
            let opened = connection.opened.clone().await;
            let sender = opened.inspect_err(|_| self.retire(&target, &connection));
            match send(sender.map_err(broken)??, &call) {
                Ok(response) => break (response, connection, awaiting),
                Err(error) if retried => return Err(broken(error)),
                // The connection is closing and nothing was sent, so a new one is safe to try.
                Err(_) => self.retire(&target, &connection),
            }
            retried = true;
        };
        let response = response.await.map_err(broken)?;
        match response.status() {
            StatusCode::OK => Ok(Box::pin(Body(Some((response.into_body(), connection))))),
            status => Err(broken(format!("the server refused the call: {status}"))),
        }
    }

    fn connection(
        self: &Arc<Self>,
        target: &Target,
        route: Route,
    ) -> Result<Arc<Connection>, NetError> {
        let mut connections = self.connections.lock();
        if let Some((connection, used)) = connections.get_mut(target) {
            *used = Instant::now();
            return Ok(connection.clone());
        }
        if connections.len() >= self.options.connections_max {
            let unused = connections.iter().filter(|(_, (held, _))| Arc::strong_count(held) == 1);
            match unused.min_by_key(|(_, (_, used))| *used).map(|(target, _)| target.clone()) {
                Some(oldest) => drop(connections.remove(&oldest)),
                None if route == Route::Replica => {}
                None => return Err(NetError::Unreachable("too many open connections".into())),
            }
        }
        let connection = Arc::new_cyclic(|connection| self.open(target, route, connection.clone()));
        connections.insert(target.clone(), (connection.clone(), Instant::now()));
        Ok(connection)
    }

    fn open(
        self: &Arc<Self>,
        target: &Target,
        route: Route,
        connection: Weak<Connection>,
    ) -> Connection {
        let (sender, opened) = oneshot::channel();
        let place = Place { pool: Arc::downgrade(self), target: target.clone(), connection };
        let mut task = run((place, self.path(target)), route, self.options.clone(), sender).boxed();
        if let Some(dial) = &self.options.dial {
            task = dial.wrap(task);
        }
        let task = match (&self.options.threads, &self.live) {
            (Some(threads), _) if target.lane == Lane::History => threads.spawn_history(task),
            (_, Some(live)) => live.spawn(task),
            (_, None) => tokio::spawn(task),
        };
        let (pooled, awaiting) = (AtomicBool::new(true), AtomicUsize::new(0));
        Connection { opened: opened.shared(), pooled, awaiting, _task: Task(task) }
    }

    fn path(&self, target: &Target) -> Path {
        let mut paths = self.paths.lock();
        if paths.len() / 2 > self.options.connections_max {
            paths.retain(|_, path| !path.is_unused());
        }
        paths.entry(target.address.clone()).or_default().clone()
    }

    /// Gives a connection no more calls. A successor under the same target stays.
    fn retire(&self, target: &Target, connection: &Connection) {
        let mut connections = self.connections.lock();
        if connection.pooled.swap(false, Ordering::Relaxed) {
            connections.remove(target);
        }
    }
}

/// Where a connection's task finds its own entry in the pool.
struct Place {
    pool: Weak<Pool>,
    target: Target,
    connection: Weak<Connection>,
}

impl Place {
    fn leave(&self) {
        let Some(pool) = self.pool.upgrade() else { return };
        // The entry is complete only once the call that opened it has released the lock.
        drop(pool.connections.lock());
        if let Some(connection) = self.connection.upgrade() {
            pool.retire(&self.target, &connection);
        }
    }
}

/// A connection's whole life. It leaves the pool before its callers learn of a failure, so that
/// their next call opens a new one.
async fn run(
    (place, path): (Place, Path),
    route: Route,
    options: Arc<NetOptions>,
    opened: oneshot::Sender<Opened>,
) {
    let result = Box::pin(connect((&place.target, &path), route == Route::Replica, &options)).await;
    let (sender, mut http, link, _socket_place) = match result {
        Ok(parts) => parts,
        Err(error) => {
            place.leave();
            return drop(opened.send(Err(error)));
        }
    };
    drop(opened.send(Ok(sender)));
    // Lets the first request share a packet with the end of the handshake.
    tokio::task::yield_now().await;
    let factor = if place.target.lane == Lane::History { HISTORY_PATIENCE_FACTOR } else { 1 };
    let (dead_after, idle_after) = (options.dead_after * factor, options.idle_after);
    let patience = Patience { dead_after, quiet_after: idle_after, idle_after, path };
    let pings = http.ping_pong();
    drive(&mut Calling { http: &mut http, place: &place }, link, pings, patience).await;
    place.leave();
}

struct Calling<'a> {
    http: &'a mut h2::client::Connection<SharedSession>,
    place: &'a Place,
}

impl Endpoint for Calling<'_> {
    fn poll_work(&mut self, context: &mut Context) -> Poll<()> {
        self.http.poll_unpin(context).map(drop)
    }

    fn usage(&self) -> Usage {
        let Some(connection) = self.place.connection.upgrade() else { return Usage::None };
        let pooled =
            self.place.pool.strong_count() > 0 && connection.pooled.load(Ordering::Relaxed);
        let is_awaiting = connection.awaiting.load(Ordering::Relaxed) > 0;
        match self.place.target.lane {
            _ if Arc::strong_count(&connection) <= 1 + usize::from(pooled) => Usage::None,
            Lane::Live if !is_awaiting => Usage::Open,
            _ => Usage::Awaiting,
        }
    }
}

fn send(mut sender: SendRequest<Bytes>, call: &Call) -> Result<ResponseFuture, h2::Error> {
    let request = Uri::builder()
        .scheme(Scheme::HTTPS)
        .authority(Authority::from_static(lane_name(call.lane)))
        .path_and_query(PathAndQuery::from_static(path(call.route)))
        .build()
        .and_then(|uri| Request::post(uri).header(header::CONTENT_LENGTH, call.body.len()).body(()))
        .expect("every part is a valid constant");
    let (response, mut body) = sender.send_request(request, false)?;
    // A failure from here on reaches the caller through `response`.
    let _ = body.send_data(call.body.clone(), true);
    Ok(response)
}

/// A reply, which lets go of its connection when it ends.
struct Body(Option<(RecvStream, Arc<Connection>)>);

impl Stream for Body {
    type Item = Result<Bytes, NetError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        while let Some((stream, _)) = &mut self.0 {
            match ready!(stream.poll_data(context)) {
                Some(Ok(chunk)) if chunk.is_empty() => {}
                Some(Ok(chunk)) => {
                    // This fails only on a broken stream, which the next poll reports.
                    let _ = stream.flow_control().release_capacity(chunk.len());
                    return Poll::Ready(Some(Ok(chunk)));
                }
                end => {
                    self.0 = None;
                    return Poll::Ready(end.map(|failure| failure.map_err(broken)));
                }
            }
        }
        Poll::Ready(None)
    }
}

fn broken(error: impl ToString) -> NetError {
    NetError::Broken(error.to_string())
}

//! Outgoing calls.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, Either, OptionFuture, ready};
use futures::{StreamExt, TryStreamExt};
use guildhall_host::{
    Call, Expected, FailedCall, Lane, Net, NetError, OpenFiles, Reply, Route, ServerKey, Stage,
    Threads,
};
use guildhall_protocol::Crowd;
use http::{HeaderValue, StatusCode};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, watch};
use tokio::time::Instant;

use crate::connect::Target;
use crate::connection::{Body, Sender, Unsent, broken, refused};
use crate::demand::Load;
use crate::dial::Dial;
use crate::gather::{EarlyStripes, Gathering};
use crate::link::{Dialler, Kind, Link};
use crate::link_table::LinkTable;
use crate::path::Path;
use crate::pieces::{BACKLOG, PIECES};
use crate::{Identity, Resolver, path, unattended};

/// How an [`HttpNet`] calls. Start from [`NetOptions::user`] or [`NetOptions::server`].
#[derive(Clone)]
pub struct NetOptions {
    /// The key to prove to whoever is called.
    pub identity: Option<Identity>,
    /// Its own server's replicas, by number. A call to one connects to no other.
    pub replicas: tokio::sync::watch::Receiver<Vec<Arc<str>>>,
    /// Whether loopback and private addresses may be called. An internal route always may.
    pub allow_private_addresses: bool,
    /// Whether loopback may be called even if other private addresses may not.
    pub allow_loopback: bool,
    /// The limit on each of connecting and the handshake. A slow path stretches it.
    pub connect_timeout: Duration,
    /// The kernel sends a lost first packet again only after a second, so a lone address is dialled once
    /// more after this long. If it was only far, that costs it a packet and no connection.
    pub redial_after: Duration,
    /// Calls fail when the peer owes a sign of life and gives none for this long, pings
    /// notwithstanding. A slow path stretches it, and the history lane waits ten times as long
    /// for a peer whose host acknowledges.
    pub dead_after: Duration,
    /// After this much silence a connection without calls closes, and one whose live replies have
    /// all begun is pinged.
    pub idle_after: Duration,
    /// Past this many links, the longest unused is closed. If all are in use, calls that need
    /// another fail, except to replicas. Pools may add an eighth as many connections in all.
    pub connections_max: usize,
    /// One permit for each socket that is open or connecting, except to replicas. Clones share it.
    pub sockets: Arc<Semaphore>,
    /// Resolves names. Clones share its limit.
    pub resolver: Arc<Resolver>,
    /// Runs history connections. Without it they run with the others.
    pub threads: Option<Arc<dyn Threads>>,
    /// The local address that connections come from, if the system should not choose.
    pub source_ip: Option<IpAddr>,
    /// Whether a user or a log offers the thin framing. Turn it off only to test or measure HTTP/2.
    pub thin_framing: bool,
    /// Replaces plain TCP, and `source_ip` with it.
    pub dial: Option<Arc<dyn Dial>>,
}

impl NetOptions {
    /// For a user's client, which proves no key and may call its own machine.
    pub fn user() -> Self {
        Self {
            identity: None,
            replicas: tokio::sync::watch::channel(Vec::new()).1,
            allow_private_addresses: true,
            allow_loopback: false,
            connect_timeout: Duration::from_secs(10),
            redial_after: Duration::from_millis(150),
            dead_after: Duration::from_secs(30),
            idle_after: Duration::from_secs(60),
            connections_max: 256,
            sockets: Arc::new(Semaphore::new(Semaphore::MAX_PERMITS)),
            resolver: Arc::new(Resolver::system()),
            threads: None,
            source_ip: None,
            thin_framing: true,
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
            // The rest are for pools, those that are closing, and names with several addresses.
            connections_max: (sockets - sockets / 6).min(8192),
            sockets: Arc::new(Semaphore::new(sockets)),
            ..Self::user()
        }
    }
}

/// Calls over HTTP/2 and pinned TLS. Its connections close once it and their replies are dropped.
pub struct HttpNet(Arc<Links>);

impl HttpNet {
    /// Opens nothing yet. Connections will run on the current runtime, if there is one, and
    /// otherwise on that of their first call.
    pub fn new(options: NetOptions) -> Self {
        let spares = Arc::new(Semaphore::new(options.connections_max / 8));
        let dialler = Arc::new(Dialler { options, live: Handle::try_current().ok(), spares });
        let (links, paths) = Default::default();
        Self(Arc::new(Links { dialler, links, paths }))
    }

    fn begin(&self, call: Call, is_wide: bool) -> BoxFuture<'static, Result<Reply, NetError>> {
        let call = Box::pin(self.0.clone().call(call, is_wide));
        match self.0.dialler.options.identity {
            Some(_) => call,
            None => Box::pin(unattended::run(call)),
        }
    }
}

impl Net for HttpNet {
    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        self.begin(call, false)
    }

    fn call_wide(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        self.begin(call, true)
    }

    fn forget_connections(&self) {
        *self.0.links.lock() = LinkTable::default();
    }

    fn close(&self, address: &str) {
        self.0.links.lock().close(address);
    }

    fn progress(&self, address: &str) -> u64 {
        let path = self.0.paths.lock().get(address).cloned();
        path.map_or(0, |path| path.progress())
    }

    fn round_trip(&self, address: &str) -> Option<Duration> {
        self.0.paths.lock().get(address)?.round_trip()
    }

    fn stage(&self, address: &str, lane: Lane) -> Option<watch::Receiver<Stage>> {
        self.0
            .links
            .lock()
            .to(address)
            .filter(|it| it.target.lane == lane)
            .find_map(|it| it.stage())
    }

    fn links_max(&self) -> usize {
        self.0.dialler.options.connections_max
    }

    fn failed_calls(&self) -> Vec<FailedCall> {
        let failed = |(address, path): (&Arc<str>, &Path)| {
            let (error, at) = path.failure()?;
            let address = address.split('#').next()?.into();
            Some(FailedCall { address, reason: error.to_string(), age_s: at.elapsed().as_secs() })
        };
        self.0.paths.lock().iter().filter_map(failed).collect()
    }

    fn warm(&self, server: ServerKey, address: &str, expected: Expected) {
        let of_bytes = |bytes| Load { bytes, wide: 0.0 };
        let (lane, load) = match expected {
            Expected::Like(other) => (Lane::Live, self.0.load_of(other)),
            Expected::CallsLike(other) => {
                let load = self.0.load_of(other);
                (Lane::Live, Load { bytes: [load.bytes[0], 0.0], ..load })
            }
            Expected::BytesPerSecond(rate) => (Lane::Live, of_bytes([rate as f64; 2])),
            Expected::Requests(lane, rate) => (lane, of_bytes([rate as f64, 0.0])),
        };
        let target = Target {
            server,
            address: address.into(),
            lane,
            is_replica: false,
            is_brief: false,
            thin_route: self.0.thin_route(lane, Route::Client),
        };
        if let Ok(link) = self.0.link(&target) {
            link.warm(load);
        }
    }
}

struct Links {
    dialler: Arc<Dialler>,
    links: Mutex<LinkTable>,
    /// By address. They outlast connections, so that the next try is as patient as the last.
    paths: Mutex<HashMap<Arc<str>, Path>>,
}

impl Links {
    async fn call(self: Arc<Self>, call: Call, is_wide: bool) -> Result<Reply, NetError> {
        let Call { server, address, lane, route, body } = call;
        if body.len() > route.request_bytes_max() {
            return Err(NetError::Oversized(body.len()));
        }
        let is_server = self.dialler.options.identity.is_some();
        let is_brief =
            is_server && lane == Lane::History && matches!(route, Route::Client | Route::Server);
        let thin_route = self.thin_route(lane, route);
        let target =
            Target { server, address, lane, is_replica: route.is_internal(), is_brief, thin_route };
        let is_pooled = matches!(route, Route::Trunk | Route::Server);
        let (began, mut retried) = (Instant::now(), false);
        let (response, open, link, was_queued, early) = loop {
            let link = self.link(&target)?;
            if !is_server && lane == Lane::Live && link.stage().is_none() {
                *link.crowd.lock() = Crowd::of(&body);
            }
            let (mut open, was_queued) = match (is_pooled, is_server) {
                (true, _) => link.least_busy(body.len()),
                (false, true) => (link.first(), false),
                (false, false) => (link.place_for_user().await, false),
            };
            let early =
                (is_pooled && is_wide).then(|| EarlyStripes::beside(&link, &open)).flatten();
            // A read can be sent twice, and nothing else watches an idle connection for pages.
            let is_watched = is_pooled && lane == Lane::History && !retried;
            let signs = is_watched.then(|| open.connection.gauge.signs()).flatten();
            let mute_after = link.path.limit(self.dialler.options.dead_after) / 2;
            let watch = signs.map(|signs| (signs, link.path.timeout()));
            // A link that has been closed or forgotten must not live on in its calls.
            let link = Arc::downgrade(&{ link });
            let name = early.as_ref().map_or(HeaderValue::from_static("0"), |it| it.name.clone());
            let pieces = is_pooled.then_some((PIECES, name));
            let sent = match open.sender().await {
                Ok(Sender::Thin(_)) if Some(route) != thin_route => {
                    return Err(refused(StatusCode::FORBIDDEN));
                }
                Ok(Sender::Thin(mux)) => match mux.call(body.clone()) {
                    Some(channel) => return open.reply(channel).await,
                    None => Err(Unsent::Closing(broken("the connection has ended"))),
                },
                _ => open.send(path(route), pieces, body.clone()).await,
            };
            let unsent = match sent {
                Ok(response) => match watch {
                    None => break (Either::Right(response), open, link, was_queued, early),
                    Some((signs, patience)) => tokio::select! {
                        biased;
                        head = response => {
                            break (Either::Left(ready(head)), open, link, was_queued, early);
                        }
                        () = open.connection.until_lost(signs, patience) => {
                            Unsent::Closing(broken("nothing is acknowledged"))
                        }
                        () = open.connection.until_mute(mute_after) => {
                            Unsent::Closing(broken("no ping is answered"))
                        }
                    },
                },
                Err(unsent) => unsent,
            };
            link.upgrade().inspect(|link| link.remove(&open.connection.gauge));
            match unsent {
                Unsent::Closing(_) if !retried => retried = true,
                Unsent::Closing(error) | Unsent::Unopened(error) => return Err(error),
            }
        };
        let early = OptionFuture::from(early.map(EarlyStripes::send)).await;
        let (mut head, stream) = response.await.map_err(broken)?.into_parts();
        if head.status != StatusCode::OK {
            return Err(refused(head.status));
        }
        let reply = Body::new(stream, open).boxed();
        if route == Route::Client || lane == Lane::Log {
            return Ok(reply);
        }
        link.upgrade().filter(|_| is_pooled && is_wide).inspect(Link::answered_wide);
        let backlog = head.headers.contains_key(BACKLOG).then(Instant::now);
        if let Some((since, link)) = was_queued.then_some(began).or(backlog).zip(link.upgrade()) {
            link.saw_backlog(Kind::Calls, since);
        }
        let reply = match head.headers.remove(PIECES) {
            Some(name) => Gathering::new(link.clone(), name, reply, early).boxed(),
            None => reply,
        };
        // A fellow replica's replies count too, since it may be passing on a far server's.
        let answered = Instant::now();
        let count =
            move |bytes: &Bytes| _ = link.upgrade().map(|it| it.carried(answered, bytes.len()));
        Ok(reply.inspect_ok(count).boxed())
    }

    fn thin_route(&self, lane: Lane, route: Route) -> Option<Route> {
        match self.dialler.options.identity {
            None => Some(Route::Client),
            Some(_) => ((lane, route) == (Lane::Log, Route::Log)).then_some(route),
        }
    }

    fn load_of(&self, address: &str) -> Load {
        let links = self.links.lock();
        let loads =
            links.to(address).filter(|it| it.target.lane != Lane::History).map(|it| it.load());
        loads.fold(Load::default(), |sum, load| Load {
            bytes: [0, 1].map(|kind| sum.bytes[kind] + load.bytes[kind]),
            wide: sum.wide + load.wide,
        })
    }

    fn link(&self, target: &Target) -> Result<Arc<Link>, NetError> {
        let mut links = self.links.lock();
        if let Some(link) = links.use_link(target) {
            return Ok(link);
        }
        let has_room = links.count() < self.dialler.options.connections_max || links.make_room();
        if !has_room && !target.is_replica {
            return Err(NetError::Unreachable("too many open connections".into()));
        }
        let link = Link::new(self.dialler.clone(), target.clone(), self.path(target));
        links.add(link.clone());
        Ok(link)
    }

    fn path(&self, target: &Target) -> Path {
        let mut paths = self.paths.lock();
        if paths.len() / 2 > self.dialler.options.connections_max {
            paths.retain(|_, path| !path.is_unused());
        }
        paths.entry(target.address.clone()).or_default().clone()
    }
}

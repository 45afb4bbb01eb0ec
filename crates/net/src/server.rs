//! The listener for callers that pin this server's key.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use guildhall_host::{Handler, Lane, ServerKey, Task, Threads};
use guildhall_protocol::Mark;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::task::{JoinSet, yield_now};
use tokio::time::timeout;

use crate::answer::answer;
use crate::drive::{self, Endpoint, drive};
use crate::gate::{Gate, Limits, Peer};
use crate::gauge::Gauge;
use crate::handshakes::{ANSWER_PREFIX, Claim, Turn, hello, hello_again, turn_away};
use crate::listen::accept_all;
use crate::lobby::Lobby;
use crate::mux::{self, Driver};
use crate::path::Path;
use crate::seats::{Connections, Lease, Refusals, Seat, Standing};
use crate::session::{Backlog, Session, SharedSession};
use crate::tcp::Descriptor;
use crate::unsent::{Charge, STREAM_BYTES};
use crate::watch::{Patience, Pings, Usage};
use crate::{Identity, REPLICA_PREFIX, SERVER_PREFIX, lane_name};

/// Longer than servers keep their own idle connections, so that the caller is the one to close.
const SERVER_IDLE_FACTOR: u32 = 10;

/// A frame's head and one byte, which is enough to have a stream made and refused.
const CALL_BYTES_MIN: usize = 10;

/// HTTP/2 keeps its tables at their largest. A user's connection that has had more calls at once would
/// keep more than is reckoned for it, so it is closed once it has none.
const KEPT_CALLS_MAX: usize = 16;

/// How [`serve`] works.
#[derive(Clone)]
pub struct ServeOptions {
    /// Runs history connections, their handlers included.
    pub threads: Arc<dyn Threads>,
    /// What callers may use.
    pub limits: Limits,
    /// What counts against the limit on connections.
    pub connections: Connections,
    /// Which replica this is. A connection that is meant for another is refused.
    pub replica: Option<usize>,
    /// At a front: connects to the replica to which another server's connection is passed on, still
    /// encrypted, as a balancer would.
    pub pass_servers_to: Option<Connector>,
}

/// See [`ServeOptions::pass_servers_to`].
pub type Connector = Arc<dyn Fn() -> BoxFuture<'static, io::Result<TcpStream>> + Send + Sync>;

impl ServeOptions {
    /// The default limits.
    pub fn new(threads: Arc<dyn Threads>) -> Self {
        Self {
            threads,
            limits: Limits::default(),
            connections: Connections::under(guildhall_host::Shortage::of_process()),
            replica: None,
            pass_servers_to: None,
        }
    }
}

/// A caller who leaves the lobby for the live threads.
struct Hello {
    socket: std::net::TcpStream,
    read: Vec<u8>,
    claim: Claim,
    lane: Lane,
    /// With how much of [`ANSWER_PREFIX`] has been sent. One who is passed on needs none.
    turn: Option<(Turn, usize)>,
}

struct Server {
    identity: Identity,
    replica: Option<usize>,
    pass_servers_to: Option<Connector>,
    threads: Arc<dyn Threads>,
    gate: Arc<Gate>,
    refusals: Refusals,
}

/// Answers calls until the future is dropped, which closes every connection. It never returns.
///
/// On the history lane the handler runs on the history threads, and so does whatever it passes
/// to `tokio::spawn`. The same goes for a fellow replica's calls on the log lane.
pub async fn serve(
    listener: TcpListener,
    identity: Identity,
    options: ServeOptions,
    handler: Arc<dyn Handler>,
) {
    let gate = Arc::new(Gate::new(options.limits, Some(identity.key()), handler));
    let ServeOptions { threads, limits, connections: seats, replica, pass_servers_to } = options;
    let refusals = Refusals::new("public");
    let server = Arc::new(Server { identity, replica, pass_servers_to, threads, gate, refusals });
    let listener = listener.into_std().expect("the runtime has the listener");
    let _lobby = Lobby::start(server.clone().let_in(listener, seats.clone(), Handle::current()));
    match seats.shed(limits.unsent_bytes_max, &server.refusals).await {}
}

impl Server {
    /// Runs in the lobby, and starts a task on the `live` threads for each caller whose turn has come.
    async fn let_in(
        self: Arc<Self>,
        listener: std::net::TcpListener,
        seats: Connections,
        live: Handle,
    ) {
        let listener =
            TcpListener::from_std(listener).expect("the system has room to watch a socket");
        let open = Arc::new(parking_lot::Mutex::new(JoinSet::new()));
        let run = |socket, seat: Seat, mut lease: Lease| {
            let (server, open, live) = (self.clone(), open.clone(), live.clone());
            async move {
                match lease.run_part(Box::pin(server.line_up(socket, &seat))).await {
                    Some(Ok(hello)) => {
                        let open = &mut *open.lock();
                        while open.try_join_next().is_some() {}
                        open.spawn_on(lease.run(server.take(hello, seat)), &live);
                    }
                    Some(Err(error)) => tracing::debug!(%error, "a handshake failed"),
                    None => {}
                }
            }
        };
        let fits = |seat| {
            let server = &self;
            async move { server.make_room(&seat, 0).await }
        };
        let is_crowded = || self.gate.handshakes.is_crowded();
        match accept_all((listener, &seats), is_crowded, fits, run).await {}
    }

    /// A connection's life, from the lobby on.
    async fn take(self: Arc<Self>, hello: Hello, seat: Seat) {
        match Box::pin(self.accept(hello, seat)).await {
            Ok(connection) => connection.await,
            Err(error) => tracing::debug!(%error, "a handshake failed"),
        }
    }

    /// Whether `seat` can be had with `kept` places left free.
    async fn make_room(&self, seat: &Seat, kept: usize) -> bool {
        let limit = self.gate.limits.connections_max;
        seat.fit(limit.saturating_sub(kept), &*self.gate.handler, &self.refusals).await
    }

    /// All that comes before any cryptography.
    async fn line_up(&self, socket: TcpStream, seat: &Seat) -> io::Result<Hello> {
        let (limit, mut read) = (self.gate.limits.handshake_timeout, Vec::new());
        let ((called, claim, lane), socket) = {
            let (hello, socket) = Box::pin(timeout(limit, hello(socket, &mut read))).await??;
            (read_name(hello.client_hello().server_name().unwrap_or_default()), socket)
        };
        if called.zip(self.replica).is_some_and(|(called, own)| called != own) {
            return Err(io::Error::other("the caller wants another replica"));
        }
        let (lines, is_user) = (&self.gate.handshakes, matches!(claim, Claim::User(_)));
        if self.pass_servers_to.is_some() && !is_user {
            if !seat.fit_address(&self.refusals) {
                return Err(turn_away(&socket));
            }
            return Ok(Hello { socket: socket.into_std()?, read, claim, lane, turn: None });
        }
        let line = lines.line_of(claim);
        if is_user {
            let limit = self.gate.limits.for_users();
            if line.crowd().is_some_and(|crowd| !seat.fit_crowd(crowd, limit, &self.refusals)) {
                return Err(turn_away(&socket));
            }
            let terms = (limit, lines.is_long(&line));
            if !Box::pin(seat.fit_user(terms, &*self.gate.handler, &self.refusals)).await {
                return Err(turn_away(&socket));
            }
        }
        seat.prove(if is_user { Standing::InLine } else { Standing::Connecting });
        let turn = Some(lines.wait_aloud(&line, &socket).await?);
        seat.prove(Standing::Connecting);
        Ok(Hello { socket: socket.into_std()?, read, claim, lane, turn })
    }

    /// Shakes hands, and returns the rest of the connection's life.
    async fn accept(&self, hello: Hello, seat: Seat) -> io::Result<BoxFuture<'static, ()>> {
        let (Hello { socket, read, claim, lane, turn }, gate) = (hello, self.gate.clone());
        let (limits, full) = (&gate.limits, || io::Error::other("too many connections"));
        let (mut socket, limit) = (TcpStream::from_std(socket)?, limits.handshake_timeout);
        let Some((turn, told)) = turn else {
            let connect = self.pass_servers_to.as_ref().ok_or(io::ErrorKind::Unsupported)?;
            let mut replica = timeout(limit, connect()).await??;
            tokio::io::AsyncWriteExt::write_all(&mut replica, &read).await?;
            seat.prove(Standing::User { calls: 1 });
            return Ok(Box::pin(async move {
                drop(tokio::io::copy_bidirectional(&mut socket, &mut replica).await);
            }));
        };
        // A task that comes from another thread may run ahead of those that were ready.
        yield_now().await;
        drop(turn);
        let hello = hello_again(&read).ok_or(io::ErrorKind::InvalidData)?;
        let mut tls = match hello.into_connection(self.identity.serving()) {
            Ok(tls) => tls,
            Err((error, mut alert)) => {
                // The alert tells the peer why, if the socket has room.
                let _ = alert.write_all(&mut socket.into_std()?);
                return Err(io::Error::other(error));
            }
        };
        tls.write_tls(&mut &mut [0; ANSWER_PREFIX.len()][..told])?;
        let session = timeout(limit, Session::handshake(tls.into(), &mut socket, drop)).await??;
        let caller = session.peer_key();
        if !matches!(claim, Claim::User(_)) && caller.is_none() {
            return Err(io::Error::other("a caller who sent a server's name proved no key"));
        }
        let is_log = claim == Claim::Log && gate.is_replica(caller);
        if session.is_thin() && caller.is_some() && !is_log {
            return Err(io::Error::other("the thin framing is for users and logs"));
        }
        seat.prove(match caller {
            None => Standing::User { calls: 0 },
            Some(key) if gate.is_replica(caller) => Standing::Kept(key),
            Some(key) => {
                let fits = self.make_room(&seat, limits.kept_for_replicas()).await;
                fits.then_some(()).ok_or_else(full)?;
                Standing::Server(key)
            }
        });
        if !gate.is_replica(caller) {
            seat.hold_backlog(&socket)?;
        }
        let peer = gate.peer(caller, lane, seat);
        peer.is_marked.store(matches!(claim, Claim::User(Some(_))), Relaxed);
        if lane != Lane::History && !is_log {
            return Ok(converse(gate, peer, session, socket));
        }
        // The socket moves too, or live threads would still handle its readiness.
        let (socket, session) = (socket.into_std()?, Box::new(session));
        let moved = Box::pin(async move {
            if let Ok(socket) = TcpStream::from_std(socket) {
                converse(gate, peer, *session, socket).await;
            }
        });
        let spawn = if is_log { Threads::spawn_log } else { Threads::spawn_history };
        let mut task = Task(spawn(&*self.threads, moved));
        Ok(Box::pin(async move { drop((&mut task.0).await) }))
    }
}

/// Which replica the server name of a handshake wants, what it claims, and its lane.
fn read_name(name: &str) -> (Option<usize>, Claim, Lane) {
    let numbered = name.strip_prefix(REPLICA_PREFIX).and_then(|rest| rest.split_once('.'));
    let (replica, name) = numbered.map_or((None, name), |(it, rest)| (it.parse().ok(), rest));
    let (claim, lane) = match name.strip_prefix(SERVER_PREFIX) {
        Some(lane) if lane == lane_name(Lane::Log) => (Claim::Log, lane),
        Some(lane) if lane.ends_with(".invalid") => (Claim::Server, lane),
        _ => {
            match name.split_once('.').and_then(|(it, lane)| Some((Mark::from_label(it)?, lane))) {
                Some((mark, lane)) => (Claim::User(Some(mark)), lane),
                None => (Claim::User(None), name),
            }
        }
    };
    let named =
        [Lane::History, Lane::Copy, Lane::Log].into_iter().find(|it| lane_name(*it) == lane);
    (replica, claim, named.unwrap_or(Lane::Live))
}

fn converse(
    gate: Arc<Gate>,
    peer: Peer,
    session: Session,
    socket: TcpStream,
) -> BoxFuture<'static, ()> {
    let (is_thin, descriptor) = (session.is_thin(), Some(Descriptor::of(&socket)));
    let link = SharedSession::new(session, (Box::new(socket), descriptor), Arc::default());
    let factor = if peer.key.is_some() { SERVER_IDLE_FACTOR } else { 1 };
    let silence = gate.limits.silence_timeout;
    let patience = Patience {
        dead_after: silence / 2,
        is_low_priority: false,
        quiet_after: silence / 2,
        idle_after: silence * factor,
        path: Path::default(),
    };
    if is_thin {
        let driver = Driver::new(link.clone(), peer.lane, true);
        let pings = Some(Pings::Thin(driver.mux.clone()));
        let mut answering = mux::Answering::new(driver, gate, peer);
        return Box::pin(async move { drive(&mut answering, link, pings, patience).await });
    }
    Box::pin(async move {
        let mut answering = {
            let (start, limit) =
                (settings(peer.key, &gate).handshake(link.clone()), gate.limits.handshake_timeout);
            let Ok(Ok(http)) = Box::pin(timeout(limit, start)).await else { return };
            let peer = (peer, link.gauge().clone());
            Box::new(Answering {
                http,
                peer,
                gate,
                calls: FuturesUnordered::new(),
                was_busy: false,
                backlog: None,
            })
        };
        let pings = answering.http.ping_pong().map(Pings::Http);
        drive(&mut *answering, link, pings, patience).await;
    })
}

/// How many calls one connection may have open. Further ones wait at the caller.
fn calls_max(caller: Option<ServerKey>, gate: &Gate) -> u32 {
    match caller {
        None => gate.limits.anonymous_calls_max,
        Some(_) if gate.is_replica(caller) => drive::SERVER_CALLS_MAX,
        Some(_) => drive::PEER_CALLS_MAX,
    }
}

fn settings(caller: Option<ServerKey>, gate: &Gate) -> h2::server::Builder {
    let mut settings = h2::server::Builder::new();
    let calls_max = calls_max(caller, gate);
    let (window_bytes, unsent_bytes_max) = match caller {
        None => (1 << 20, 64 << 10),
        Some(_) => {
            settings.max_frame_size(drive::FRAME_BYTES_MAX);
            settings.max_local_error_reset_streams(Some(drive::STREAM_ERRORS_MAX));
            // What another server's reply has handed over can no longer go by a stripe.
            let unsent_bytes_max = if gate.is_replica(caller) { 256 << 10 } else { 32 << 10 };
            (16 << 20, unsent_bytes_max)
        }
    };
    settings
        .max_concurrent_streams(calls_max)
        // Cancelling every open call at once is fair use, not a flood.
        .max_pending_accept_reset_streams(calls_max as usize)
        .initial_window_size(window_bytes)
        .initial_connection_window_size(window_bytes)
        .max_send_buffer_size(unsent_bytes_max)
        .max_header_list_size(drive::HEADER_BYTES_MAX);
    settings
}

struct Answering {
    http: h2::server::Connection<SharedSession, Bytes>,
    gate: Arc<Gate>,
    peer: (Peer, Arc<Gauge>),
    /// A user's few calls run inside the connection's task, so their frames cross no threads.
    /// A server's many calls get a task each, and use every core.
    calls: FuturesUnordered<BoxFuture<'static, ()>>,
    /// The user has had more than [`KEPT_CALLS_MAX`] at once.
    was_busy: bool,
    /// For what waits behind a full socket and is no part of a response's body.
    backlog: Option<Charge>,
}

impl Endpoint for Answering {
    fn poll_work(&mut self, context: &mut Context) -> Poll<()> {
        loop {
            while let Poll::Ready(Some(())) = self.calls.poll_next_unpin(context) {}
            if self.calls.is_empty() && std::mem::take(&mut self.was_busy) {
                self.http.graceful_shutdown();
            }
            let mut started = false;
            while let Poll::Ready(next) = self.http.poll_accept(context) {
                let Some(Ok((request, respond))) = next else { return Poll::Ready(()) };
                let call = answer(self.gate.clone(), self.peer.clone(), Box::new(request), respond);
                if self.peer.0.key.is_some() {
                    tokio::spawn(call);
                } else {
                    self.calls.push(Box::pin(call));
                    self.was_busy |= self.calls.len() > KEPT_CALLS_MAX;
                    started = true;
                }
            }
            if !started {
                return Poll::Pending;
            }
        }
    }

    /// HTTP/2 goes on reading while it cannot write, and keeps each stream that it has refused or
    /// reset until it can say so. It does not tell how many those are, so the worst is assumed.
    fn sent(&mut self, backlog: Option<Backlog>) {
        let Some(Backlog { read_bytes, unsent_bytes }) = backlog else {
            self.backlog = None;
            return;
        };
        let Peer { key, account, .. } = &self.peer.0;
        let streams = (read_bytes / CALL_BYTES_MIN).min(calls_max(*key, &self.gate) as usize);
        self.backlog
            .get_or_insert_with(|| account.open())
            .set(streams * STREAM_BYTES + unsent_bytes);
    }

    fn usage(&self) -> Usage {
        if self.http.has_streams() { Usage::Open } else { Usage::None }
    }
}

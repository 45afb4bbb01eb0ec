//! Opens an outgoing connection.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use guildhall_flow::WAIT_LIMIT;
use guildhall_host::{Lane, NetError, Random, Route, ServerKey, Stage, SystemRandom};
use guildhall_protocol::Crowd;
use h2::client::{Connection, SendRequest};
use rustls::ClientConnection;
use rustls::pki_types::ServerName;
use tokio::sync::watch;
use tokio::time::{Duration, Instant, timeout};

use crate::dial::{Dialled, Place, dial_any};
use crate::drive::{
    FRAME_BYTES_MAX, HEADER_BYTES_MAX, SERVER_CALLS_MAX, STREAM_ERRORS_MAX, reply_window_bytes,
};
use crate::gauge::Gauge;
use crate::handshakes::{ANSWER_PREFIX, promise_after};
use crate::mux::Driver;
use crate::path::{Path, TIMEOUTS};
use crate::resolver::Found;
use crate::session::{ByteStream, Session, SharedSession};
use crate::{Identity, NetOptions, REPLICA_PREFIX, SERVER_PREFIX, address, lane_name};

/// The largest that HTTP/2 allows, so that unread replies leave room for the others.
const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;
/// The lowest limit that HTTP/2 allows. A frame is handed over only once it is whole, and until
/// then a user on a slow link cannot tell that their answer is arriving.
const FRAME_BYTES_MIN: u32 = 16 << 10;
/// Calls sent before the server has stated its limit. No server's is lower.
const FIRST_CALLS_MAX: usize = 100;

/// What calls must have in common to share a connection.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Target {
    pub(crate) server: ServerKey,
    pub(crate) address: Arc<str>,
    pub(crate) lane: Lane,
    /// A connection to a fellow replica may lead to a private address, so it carries nothing else.
    pub(crate) is_replica: bool,
    /// A server is passing news to another, as it does to hundreds of homes and then to none.
    pub(crate) is_brief: bool,
    /// It is for one route that has the thin framing: a user's, or that between logs.
    pub(crate) thin_route: Option<Route>,
}

/// What the two ends have agreed on.
pub(crate) enum Framing {
    Http(SendRequest<Bytes>, Box<Connection<SharedSession>>),
    Thin(Driver),
}

/// The path keeps the outcome, for the operator.
pub(crate) async fn connect(
    (target, path, crowd): (&Target, &Path, Option<Crowd>),
    watchers: (Arc<Gauge>, &watch::Sender<Stage>),
    options: &NetOptions,
) -> Result<(Framing, SharedSession, Place), NetError> {
    let opened = open((target, path, crowd), watchers, options).await;
    let (is_news, address) = (path.note_outcome(opened.as_ref().err()), &*target.address);
    match &opened {
        // Any other address may be a stranger's, who could fill the log.
        Err(error) if is_news && target.is_replica && !options.replicas.borrow().is_empty() => {
            tracing::warn!(address, %error, "cannot call a replica");
        }
        Err(error) if is_news => tracing::debug!(address, %error, "cannot call a server"),
        _ => {}
    }
    opened
}

async fn open(
    (target, path, crowd): (&Target, &Path, Option<Crowd>),
    (gauge, stage): (Arc<Gauge>, &watch::Sender<Stage>),
    options: &NetOptions,
) -> Result<(Framing, SharedSession, Place), NetError> {
    path.until_welcome().await;
    let (is_replica, least) = (target.is_replica, options.connect_timeout);
    let name = target.address.split_once('#').map_or(&*target.address, |(name, _)| name);
    let Found { addresses, is_stale } =
        options.resolver.find(name, is_replica).await.map_err(unreachable)?;
    let allow_private = options.allow_private_addresses || is_replica;
    let candidates = address::allowed(addresses, allow_private, options.allow_loopback)?;
    let dialling = dial_any(candidates, (target, path.round_trip()), options);
    let dialled = timeout(path.limit(least), dialling).await;
    let dialled = dialled.unwrap_or_else(|_| Err(io::Error::other("timed out")));
    let stale =
        if is_stale { ", at its last known address: its name does not resolve now" } else { "" };
    let Dialled { mut socket, descriptor, place, took: opened_in } =
        dialled.map_err(|error| unreachable(format_args!("{error}{stale}")))?;
    // Karn's rule: a first packet that was sent again may have waited out an outage, or only a very
    // long path. The handshake tells which.
    let is_doubtful = descriptor.is_some_and(|socket| socket.has_resent());
    if !is_doubtful {
        path.connected(opened_in);
    }
    stage.send_replace(Stage::Connected);
    let prefix = if options.identity.is_some() { SERVER_PREFIX } else { "" };
    let replica = options.replicas.borrow().iter().position(|it| is_replica && **it == *name);
    let replica = replica.map(|number| format!("{REPLICA_PREFIX}{number}.")).unwrap_or_default();
    let salt = || <dyn Random>::bytes(&SystemRandom);
    let mark = crowd.map(|crowd| format!("{}.", crowd.mark(salt()))).unwrap_or_default();
    let name = [&replica, prefix, &mark, lane_name(target.lane)].concat();
    let name = ServerName::try_from(name).map_err(unreachable)?;
    let is_thin = options.thin_framing && target.thin_route.is_some();
    let config = Identity::calling(options.identity.as_ref(), is_thin);
    let tls = ClientConnection::new(config, name).map_err(unreachable)?;
    let (began, limit) = (Instant::now(), path.limit(least.max(opened_in * TIMEOUTS)));
    let session = shake_hands(tls, socket.as_mut(), (path, stage), limit).await?;
    let took = began.elapsed();
    if is_doubtful {
        path.connected(opened_in.min(took));
    }
    path.shook_hands(took);
    if session.peer_key() != Some(target.server) {
        return Err(NetError::WrongKey);
    }
    let is_thin = session.is_thin();
    let link = SharedSession::new(session, (socket, descriptor), gauge);
    if is_thin {
        return Ok((Framing::Thin(Driver::new(link.clone(), target.lane, false)), link, place));
    }
    let is_users_live = options.identity.is_none() && target.lane == Lane::Live;
    let (sender, connection) = h2::client::Builder::new()
        .enable_push(false)
        .initial_window_size(reply_window_bytes(target.lane))
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .initial_max_send_streams(FIRST_CALLS_MAX)
        .max_frame_size(if is_users_live { FRAME_BYTES_MIN } else { FRAME_BYTES_MAX })
        .max_header_list_size(HEADER_BYTES_MAX)
        .max_concurrent_reset_streams(SERVER_CALLS_MAX as usize)
        .max_local_error_reset_streams(Some(STREAM_ERRORS_MAX))
        .handshake(link.clone())
        .await
        .map_err(unreachable)?;
    Ok((Framing::Http(sender, Box::new(connection)), link, place))
}

/// Waits in the server's line for as long as it says to, and otherwise for `limit`.
async fn shake_hands(
    tls: ClientConnection,
    socket: &mut dyn ByteStream,
    (path, stage): (&Path, &watch::Sender<Stage>),
    limit: Duration,
) -> Result<Session, NetError> {
    let received = AtomicUsize::new(0);
    let heard = |bytes| {
        received.store(bytes, Relaxed);
        if bytes <= ANSWER_PREFIX.len() {
            path.heard();
            stage.send_replace(Stage::InLine);
        }
    };
    let silence = async {
        let (mut words, mut promised) = (stage.subscribe(), Duration::ZERO);
        loop {
            let is_last = promised <= WAIT_LIMIT;
            let wait = if is_last { promised + limit } else { WAIT_LIMIT };
            match timeout(wait, words.changed()).await {
                Ok(_) => promised = promise_after(received.load(Relaxed)),
                Err(_) if is_last => return,
                // A promise that still holds is as good as a sign of life.
                Err(_) => {
                    promised -= WAIT_LIMIT;
                    path.heard();
                }
            }
        }
    };
    let session = tokio::select! {
        biased;
        session = Session::handshake(tls.into(), socket, heard) => session,
        () = silence => return Err(unreachable("timed out: its host answers, but not the process")),
    };
    if session.is_err() && received.load(Relaxed) == ANSWER_PREFIX.len() {
        path.turned_away();
        return Err(NetError::Crowded);
    }
    session.map_err(|error| {
        unreachable(format_args!(
            "no handshake, so another program or replica may be there: {error}"
        ))
    })
}

fn unreachable(error: impl ToString) -> NetError {
    NetError::Unreachable(error.to_string())
}

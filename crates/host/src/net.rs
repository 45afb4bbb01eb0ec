//! Calls between processes: one request, answered by a stream of bytes.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// A server's Ed25519 public key, which its TLS handshake proves.
pub type ServerKey = [u8; 32];

/// Who a request is meant to come from. Each route has its own request format and size limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Route {
    /// Anyone.
    Client,
    /// The other side of a handoff, which proved its key.
    Server,
    /// A home, which proved its key.
    Trunk,
    /// A fellow replica's log. The body begins with the log's number.
    Log,
    /// A fellow replica, for all else about what it holds.
    Replica,
    /// A fellow replica or a front as a home, which needs none of its logs.
    Sibling,
    /// A front, for its server's directory.
    Front,
}

impl Route {
    /// Whether the caller has to prove the key of the server that it calls.
    pub const fn is_internal(self) -> bool {
        matches!(self, Self::Log | Self::Replica | Self::Sibling | Self::Front)
    }

    /// The largest request body that the route accepts.
    pub const fn request_bytes_max(self) -> usize {
        match self {
            Self::Client | Self::Server => 1 << 20,
            // A user's largest request, and what their home adds to it.
            Self::Trunk => (1 << 20) + (4 << 10),
            Self::Log | Self::Replica | Self::Sibling | Self::Front => 256 << 20,
        }
    }
}

/// Lanes never share a connection, so bulk transfers cannot delay a join or a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Lane {
    /// Joins, writes and tails.
    Live,
    /// Pages, served by low-priority threads.
    History,
    /// A handoff's copy and a replica's refill, which writers may come to wait for.
    Copy,
    /// Consensus between replicas.
    Log,
}

/// An outgoing request.
#[derive(Clone, Debug)]
pub struct Call {
    /// The key that the other end must prove before anything is sent.
    pub server: ServerKey,
    /// `host:port`. A `#` and a number after it only keep connections apart.
    pub address: Arc<str>,
    /// Which connection carries the call.
    pub lane: Lane,
    /// Which request format `body` has.
    pub route: Route,
    /// The whole request.
    pub body: Bytes,
}

/// A received request.
#[derive(Clone, Debug)]
pub struct Incoming {
    /// The server key that the caller proved, if any. Always set except on [`Route::Client`], and
    /// always this server's own on an [internal](Route::is_internal) route.
    pub caller: Option<ServerKey>,
    /// Where it comes from, if that has quotas.
    pub origin: Option<crate::Origin>,
    /// Watches its connection, if that can be done.
    pub probe: Option<Probe>,
    /// Which request format `body` has.
    pub route: Route,
    /// The whole request.
    pub body: Bytes,
}

/// Finds out whether the next write to one connection meets a queue.
#[derive(Clone)]
pub struct Probe(Arc<dyn Fn(Duration) -> Option<Promptness> + Send + Sync>);

/// Whether a write was acknowledged in time. `None` if that cannot be told.
type Promptness = BoxFuture<'static, Option<bool>>;

impl Probe {
    /// See [`Self::watch`].
    pub fn new(watch: impl Fn(Duration) -> Option<Promptness> + Send + Sync + 'static) -> Self {
        Self(Arc::new(watch))
    }

    /// The write has the connection's quickest round trip, half of that for jitter, and `slack`. `None` if earlier ones are
    /// still on their way.
    pub fn watch(&self, slack: Duration) -> Option<Promptness> {
        self.0(slack)
    }
}

impl std::fmt::Debug for Probe {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Probe")
    }
}

/// A response as its sender makes it. It is polled only as fast as the caller reads, and dropped
/// when the caller goes away. Chunk boundaries carry no meaning.
pub type Response = BoxStream<'static, Bytes>;

/// A response as its caller reads it. Dropping it cancels the call.
pub type Reply = BoxStream<'static, Result<Bytes, NetError>>;

/// Why a call failed. The request may or may not have arrived.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NetError {
    /// No connection could be made.
    #[error("cannot connect: {0}")]
    Unreachable(String),
    /// The server has turned the connection away, before any handshake.
    #[error("the server has too many callers")]
    Crowded,
    /// The other end proved another key than the one asked for.
    #[error("the server at that address has another key")]
    WrongKey,
    /// The operator does not allow calls to this address.
    #[error(
        "the address is private, and this server calls those only with `allow_private_addresses`"
    )]
    Forbidden,
    /// The call ended early.
    #[error("connection lost: {0}")]
    Broken(String),
    /// A frame was longer than the reader allows.
    #[error("a frame of {0} bytes is over the limit")]
    Oversized(usize),
}

/// An address to which the last connection did not open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailedCall {
    /// `host:port`.
    pub address: String,
    /// The [`NetError`], in words.
    pub reason: String,
    /// How long ago that was.
    pub age_s: u64,
}

/// The traffic that a link is [warmed](Net::warm) for.
#[derive(Clone, Copy, Debug)]
pub enum Expected<'a> {
    /// What is exchanged with this address now, pages aside.
    Like(&'a str),
    /// The same, without its lasting replies.
    CallsLike(&'a str),
    /// So much in answers, and as much in lasting replies.
    BytesPerSecond(u64),
    /// So many bytes a second in requests, on this lane.
    Requests(Lane, u64),
}

/// How far a connection has come. No request is sent before it is open.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Stage {
    /// The peer's host has not answered.
    #[default]
    Dialling,
    /// It has, as that of a frozen process does too.
    Connected,
    /// The peer is busy. It has said to wait for the handshake, and repeats that ever more rarely.
    InLine,
    /// The handshake is done.
    Open,
}

/// Makes calls, over connections that it opens on demand and keeps warm.
pub trait Net: Send + Sync + 'static {
    /// Sends a request. Callers set their own time limits.
    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>>;

    /// As [`Self::call`], for a reply that may be more than one connection sends in a round trip.
    fn call_wide(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        self.call(call)
    }

    /// Makes later calls open new connections, as they must once the machine has changed network.
    fn forget_connections(&self) {}

    /// Closes the connections to `address`, each as soon as its calls have ended.
    fn close(&self, _address: &str) {}

    /// A count that rises while bytes come from `address`, or leave a backlog for it. A frame
    /// can take minutes on a slow link, so this, and not a whole frame, shows that a peer lives.
    fn progress(&self, _address: &str) -> u64 {
        0
    }

    /// How long the last connection to `address` took to open, before its handshake, and without
    /// any wait for an outage to end.
    fn round_trip(&self, _address: &str) -> Option<Duration> {
        None
    }

    /// Follows the connection to `address` on `lane`, if there is one.
    fn stage(&self, _address: &str, _lane: Lane) -> Option<watch::Receiver<Stage>> {
        None
    }

    /// How many addresses can be called at once.
    fn links_max(&self) -> usize {
        8192
    }

    /// For the operator only: it shows what this process can reach.
    fn failed_calls(&self) -> Vec<FailedCall> {
        Vec::new()
    }

    /// Readies a link to `address` for traffic that is about to begin: the live one, unless it says.
    fn warm(&self, _server: ServerKey, _address: &str, _expected: Expected) {}
}

/// Answers calls.
pub trait Handler: Send + Sync + 'static {
    /// Starts the response to a request. The work happens as the response is polled.
    fn handle(self: Arc<Self>, request: Incoming) -> Response;

    /// Whether a user asks for a page, which gives way to live traffic on whichever lane it comes.
    fn is_read(&self, _request: &Incoming) -> bool {
        false
    }

    /// Whether enough of those who call for `group` themselves, to join it or else to return, already
    /// wait for their turns. The others then wait before the handshake, where they cost nothing.
    fn has_backlog(&self, _group: [u8; 32], _is_joining: bool) -> bool {
        false
    }

    /// How long packets have lately waited on this process's link, if that is full. Users then come in
    /// slowly, since a handshake is many packets and one who waits is almost none.
    fn link_queue(&self) -> Option<std::time::Duration> {
        None
    }

    /// Whether `server` has standing here, which a key that anyone can make does not. Asked when
    /// connections run short, and those of a known server are then kept.
    fn knows(&self, _server: ServerKey) -> bool {
        false
    }
}

//! The real network and threads behind [`guildhall_host`].
//!
//! A call is a `POST` to its route's path, such as `/v1/client`, over HTTP/2 and TLS 1.3. Its body is
//! the request, and a status of 200 is followed by the streamed response. A server is known by the
//! Ed25519 key that its handshake proves; names and dates in certificates are ignored.
//!
//! A user's connection, or a log's, has a thinner framing instead, if both ends know it.
//! Between servers, calls and the pieces of long replies are spread over a pool of connections.
//!
//! [`HttpNet`] makes calls, [`serve`] answers them, and [`serve_web`] answers browsers.

mod address;
mod answer;
mod chunks;
mod client;
mod connect;
mod connection;
mod deal;
mod demand;
mod dial;
mod drive;
mod entropy;
mod gate;
mod gather;
mod gauge;
mod growth;
mod handshakes;
mod identity;
mod link;
mod link_table;
mod listen;
mod lobby;
mod mux;
mod path;
mod pieces;
mod resolver;
mod seats;
mod server;
mod session;
mod spare;
mod stripes;
mod tcp;
mod threads;
mod unattended;
mod unsent;
mod watch;
mod web;

use std::sync::Arc;

use guildhall_host::{Host, Lane, Route, SystemClock, SystemDisk, SystemRandom, Threads};

pub use client::{HttpNet, NetOptions};
pub use dial::{Dial, connect_tcp};
pub use gate::Limits;
pub use identity::Identity;
pub use listen::{Port, listen, raise_open_file_limit, socket_for};
pub use resolver::{Found, Resolver};
pub use seats::Connections;
pub use server::{ServeOptions, serve};
pub use session::ByteStream;
pub use threads::SystemThreads;
pub use web::{StaticFile, WebCertificate, WebError, WebOptions, serve_web};

/// The real machine. The current runtime becomes its live threads.
///
/// # Panics
/// Outside a tokio runtime.
pub fn system_host(mut options: NetOptions) -> Host {
    let threads: Arc<dyn Threads> =
        options.threads.get_or_insert_with(|| Arc::new(SystemThreads::new())).clone();
    Host {
        net: Arc::new(HttpNet::new(options)),
        disk: Arc::new(SystemDisk),
        clock: Arc::new(SystemClock),
        random: Arc::new(SystemRandom),
        threads,
        memory_bytes: guildhall_host::system_memory_bytes(),
        shortage: guildhall_host::Shortage::of_process(),
    }
}

const fn path(route: Route) -> &'static str {
    match route {
        Route::Client => "/v1/client",
        Route::Server => "/v1/server",
        Route::Trunk => "/v1/trunk",
        // Every release's logs call here, so a replica of another one is known for what it is.
        Route::Log => "/v1/replica",
        Route::Replica => "/v1/fellow",
        Route::Sibling => "/v1/sibling",
        Route::Front => "/v1/front",
    }
}

/// With a number and a dot, begins the name in the TLS handshake of a call to a fellow replica. All
/// three prove one key, so only this keeps a connection from lasting at an address that has changed hands.
const REPLICA_PREFIX: &str = "replica-";

/// What a caller who will prove a key puts before its lane's name in the TLS handshake.
const SERVER_PREFIX: &str = "server.";

/// The name sent in the TLS handshake and in each request. Servers treat any other as live.
const fn lane_name(lane: Lane) -> &'static str {
    match lane {
        Lane::Live => "live.invalid",
        Lane::History => "history.invalid",
        Lane::Copy => "copy.invalid",
        Lane::Log => "log.invalid",
    }
}

//! A server whose behaviour each request names, and a network that can be watched and frozen.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use guildhall_host::{
    Call, Handler, Incoming, Lane, Net, NetError, Reply, Response, Route, ServerKey, Task,
};
use guildhall_net::{
    ByteStream, Dial, HttpNet, Identity, Limits, NetOptions, ServeOptions, SystemThreads,
    connect_tcp, listen, serve,
};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

pub const SEED: [u8; 32] = [1; 32];
/// The bytes that known servers' seeds are made of.
const KNOWN: std::ops::Range<u8> = 2..8;
/// The group that has a backlog, if the script says so.
pub const CROWDED: [u8; 32] = [7; 32];
pub const FLOOD_CHUNK_BYTES: usize = 10_000;
pub const TRICKLE_BYTES: usize = 2000;

/// Echoes a request, unless it is one of a few words.
#[derive(Default)]
pub struct Script {
    pub handled: AtomicUsize,
    pub has_backlog: AtomicBool,
    /// Any request is answered as a tail is.
    pub holds_all: AtomicBool,
    pub flooded_bytes: AtomicUsize,
    /// Each open response holds a clone.
    open: Arc<()>,
}

impl Script {
    pub fn open_responses(&self) -> usize {
        Arc::strong_count(&self.open) - 1
    }
}

impl Handler for Script {
    fn knows(&self, server: ServerKey) -> bool {
        KNOWN.into_iter().any(|seed| Identity::new(&[seed; 32]).key() == server)
    }

    fn has_backlog(&self, group: [u8; 32], _: bool) -> bool {
        group == CROWDED && self.has_backlog.load(SeqCst)
    }

    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        self.handled.fetch_add(1, SeqCst);
        let open = self.open.clone();
        let one = |bytes: Bytes| stream::iter([bytes]);
        let response = match &request.body[..] {
            b"hold" => one("held".into()).chain(stream::pending()).boxed(),
            b"caller" => one(request.caller.map(Vec::from).unwrap_or_default().into()).boxed(),
            b"thread" => stream::once(async { thread_name().into() }).boxed(),
            b"panic" => one("so far".into()).chain(stream::once(fail())).boxed(),
            b"mixed" => stream::iter(mixed_chunks()).boxed(),
            b"trickle" => {
                stream::iter(0..TRICKLE_BYTES).then(|_| drip()).chain(stream::pending()).boxed()
            }
            b"count" => {
                stream::iter((0..).step_by(30_011)).map(|at| counting(at, 30_011).into()).boxed()
            }
            b"flood" => stream::repeat_with(move || {
                self.flooded_bytes.fetch_add(FLOOD_CHUNK_BYTES, SeqCst);
                Bytes::from_static(&[7; FLOOD_CHUNK_BYTES])
            })
            .boxed(),
            _ if self.holds_all.load(SeqCst) => one(request.body).chain(stream::pending()).boxed(),
            _ => one(request.body).boxed(),
        };
        response.inspect(move |_| drop(open.clone())).boxed()
    }
}

/// A part of a sequence in which a piece that is out of place shows.
pub fn counting(start: usize, size: usize) -> Vec<u8> {
    (start..start + size).map(|at| (at ^ at >> 8 ^ at >> 16) as u8).collect()
}

/// One byte, after the connection has had a chance to send the one before.
async fn drip() -> Bytes {
    tokio::spawn(tokio::task::yield_now()).await.unwrap();
    Bytes::from_static(&[7])
}

async fn fail() -> Bytes {
    tokio::task::yield_now().await;
    panic!("the handler failed, as the test asked")
}

/// Chunks on both sides of each size at which the transport joins or splits them.
pub fn mixed_chunks() -> Vec<Bytes> {
    let sizes = [0, 1, 300, 8191, 0, 0, 8192, 5, 16_384, 70_000, 1, 1, 2_000_000, 3, 0];
    let sizes = sizes.into_iter().chain([1; 600]).chain(sizes).enumerate();
    sizes.map(|(index, size)| (0..size).map(|at| (index + at) as u8).collect()).collect()
}

pub fn thread_name() -> String {
    std::thread::current().name().unwrap_or_default().into()
}

pub struct Server {
    pub address: SocketAddr,
    pub script: Arc<Script>,
    pub task: Task,
}

impl Server {
    pub fn start(limits: Limits) -> Self {
        Self::start_at(([127, 0, 0, 1], 0).into(), limits)
    }

    pub fn start_at(address: SocketAddr, limits: Limits) -> Self {
        let listener = listen(address).unwrap();
        let (address, script) = (listener.local_addr().unwrap(), Arc::<Script>::default());
        let options =
            ServeOptions { limits, ..ServeOptions::new(Arc::new(SystemThreads::with_cores(1))) };
        let task = Task::spawn(serve(listener, Identity::new(&SEED), options, script.clone()));
        Self { address, script, task }
    }

    pub fn call(&self, body: impl Into<Bytes>) -> Call {
        static KEY: std::sync::LazyLock<[u8; 32]> =
            std::sync::LazyLock::new(|| Identity::new(&SEED).key());
        let address = self.address.to_string().into();
        Call { server: *KEY, address, lane: Lane::Live, route: Route::Client, body: body.into() }
    }
}

pub fn user() -> HttpNet {
    HttpNet::new(NetOptions::user())
}

/// A user who speaks only HTTP/2, as the TypeScript client does.
pub fn http_user() -> HttpNet {
    HttpNet::new(NetOptions { thin_framing: false, ..NetOptions::user() })
}

/// Options for a server that may call loopback, and that a busy machine does not alarm.
pub fn peer(seed: [u8; 32]) -> NetOptions {
    NetOptions { identity: Some(Identity::new(&seed)), ..NetOptions::user() }
}

pub async fn fetch(net: &HttpNet, call: Call) -> Result<Vec<u8>, NetError> {
    soon(async { Ok(net.call(call).await?.try_collect::<Vec<_>>().await?.concat()) }).await
}

/// Opens a call that stays open.
pub async fn hold(net: &HttpNet, server: &Server) -> Reply {
    let mut reply = soon(net.call(server.call("hold"))).await.unwrap();
    assert_eq!(soon(reply.next()).await, Some(Ok("held".into())));
    reply
}

pub fn assert_refused(result: Result<Vec<u8>, NetError>, status: &str) {
    assert!(matches!(&result, Err(NetError::Broken(why)) if why.contains(status)), "{result:?}");
}

/// Turns a hang into a failure.
pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    timeout(Duration::from_secs(60), future).await.expect("still waiting after a minute")
}

pub async fn until(condition: impl Fn() -> bool) {
    soon(async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    })
    .await;
}

/// A relay under TLS.
#[derive(Clone, Default)]
pub struct Tap(pub Arc<Traffic>);

#[derive(Default)]
pub struct Traffic {
    pub dialled: AtomicUsize,
    pub closed: AtomicUsize,
    /// Reads of what the client sent, which are at most its writes.
    pub flights: AtomicUsize,
    /// The same, of what the server sent.
    pub answers: AtomicUsize,
    /// Bytes that the server has sent on each connection.
    pub received: Mutex<Vec<Arc<AtomicUsize>>>,
    pub frozen: watch::Sender<bool>,
    /// The wait after each 16 KiB.
    pub pause: Duration,
    pub connect_time: Duration,
}

impl Tap {
    pub fn net(&self, options: NetOptions) -> HttpNet {
        // A starved machine must not add to the dials that are counted.
        let redial_after = Duration::from_secs(3600);
        HttpNet::new(NetOptions { dial: Some(Arc::new(self.clone())), redial_after, ..options })
    }

    pub fn dialled(&self) -> usize {
        self.0.dialled.load(SeqCst)
    }

    pub fn closed(&self) -> usize {
        self.0.closed.load(SeqCst)
    }

    async fn pump(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: impl AsyncWrite + Unpin,
        count_read: impl Fn(usize),
    ) -> io::Result<()> {
        let mut buffer = vec![0; 16 << 10];
        while let count @ 1.. = from.read(&mut buffer).await? {
            count_read(count);
            self.0.frozen.subscribe().wait_for(|frozen| !frozen).await.unwrap();
            to.write_all(&buffer[..count]).await?;
            if !self.0.pause.is_zero() {
                sleep(self.0.pause).await;
            }
        }
        Ok(())
    }
}

/// Counts a connection as closed, also one that is given up while it is being dialled.
struct Closes(Tap);

impl Drop for Closes {
    fn drop(&mut self) {
        self.0.0.closed.fetch_add(1, SeqCst);
    }
}

impl Dial for Tap {
    fn dial(&self, to: SocketAddr, _: Lane) -> BoxFuture<'static, io::Result<Box<dyn ByteStream>>> {
        self.0.dialled.fetch_add(1, SeqCst);
        let (tap, closes) = (self.clone(), Closes(self.clone()));
        Box::pin(async move {
            if !tap.0.connect_time.is_zero() {
                sleep(tap.0.connect_time).await;
            }
            let (from_server, to_server) = connect_tcp(to).await?.into_split();
            let (near, far) = tokio::io::duplex(16 << 10);
            let (from_client, to_client) = tokio::io::split(far);
            let received = Arc::<AtomicUsize>::default();
            tap.0.received.lock().push(received.clone());
            tokio::spawn(async move {
                let count_flight = |_| _ = tap.0.flights.fetch_add(1, SeqCst);
                let count_answer = |bytes| {
                    tap.0.answers.fetch_add(1, SeqCst);
                    received.fetch_add(bytes, SeqCst);
                };
                tokio::select! {
                    _ = tap.pump(from_client, to_server, count_flight) => {}
                    _ = tap.pump(from_server, to_client, count_answer) => {}
                }
                drop(closes);
            });
            Ok(Box::new(near) as _)
        })
    }
}

/// The cryptography of an ordinary TLS peer.
pub fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

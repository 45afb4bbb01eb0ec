//! Measures the transport on loopback, against a server in a process of its own. Linux only.
//!
//! `cargo run --release -p guildhall-net --example transport_costs [threads for each side]`
//!
//! With `HTTP2=1`, users leave out the thin framing.

use std::io::{self, BufRead, BufReader};
use std::net::SocketAddr;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use futures::{StreamExt, stream};
use guildhall_host::{Call, Handler, Incoming, Lane, Net, Reply, Response, Route, ServerKey};
use guildhall_net::{
    ByteStream, Dial, HttpNet, Identity, NetOptions, ServeOptions, SystemThreads, connect_tcp,
    listen, raise_open_file_limit, serve,
};
use rustix::time::{ClockId, clock_gettime};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SEED: [u8; 32] = [1; 32];
const FRAME: Bytes = Bytes::from_static(&[7; 300]);
const PAGE: Bytes = Bytes::from_static(&PAGE_BYTES);
static PAGE_BYTES: [u8; 300_000] = [7; 300_000];

/// This process's CPU time in microseconds and resident memory in bytes.
fn usage() -> [f64; 2] {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    let pages = std::fs::read_to_string("/proc/self/statm").unwrap();
    let resident: f64 = pages.split(' ').nth(1).unwrap().parse().unwrap();
    [time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3, resident * 4096.0]
}

struct Service(watch::Sender<()>);

impl Handler for Service {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        let one = |bytes| stream::iter([bytes]);
        match &request.body[..] {
            b"usage" => one(usage().map(f64::to_le_bytes).concat().into()).boxed(),
            b"page" => one(PAGE).boxed(),
            b"pages" => stream::repeat(PAGE).take(300).boxed(),
            b"frames" => stream::repeat(FRAME).take(2_000_000).boxed(),
            b"publish" => one(self.0.send(()).map(|()| FRAME).unwrap()).boxed(),
            b"tail" => {
                let next = async |mut changes: watch::Receiver<()>| {
                    changes.changed().await.ok().map(|()| (FRAME, changes))
                };
                one(FRAME).chain(stream::unfold(self.0.subscribe(), next)).boxed()
            }
            _ => one(request.body).boxed(),
        }
    }
}

/// Serves until its parent closes standard input.
async fn run_server() {
    let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
    println!("{}", listener.local_addr().unwrap());
    let options = ServeOptions::new(Arc::new(SystemThreads::with_cores(1)));
    let service = Arc::new(Service(watch::Sender::default()));
    tokio::spawn(serve(listener, Identity::new(&SEED), options, service));
    tokio::task::spawn_blocking(|| io::stdin().lines().count()).await.unwrap();
}

#[derive(Clone)]
struct Target {
    key: ServerKey,
    address: Arc<str>,
    control: Arc<HttpNet>,
    _process: Arc<Child>,
}

impl Target {
    fn start(threads: usize) -> Self {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args([&threads.to_string(), "serve"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = command.spawn().unwrap();
        let line = BufReader::new(process.stdout.take().unwrap()).lines().next();
        let (key, address) = (Identity::new(&SEED).key(), line.unwrap().unwrap().into());
        Self { key, address, control: Arc::new(user()), _process: Arc::new(process) }
    }

    async fn open(&self, net: &HttpNet, lane: Lane, body: impl Into<Bytes>) -> Reply {
        let (server, address) = (self.key, self.address.clone());
        let call = Call { server, address, lane, route: Route::Client, body: body.into() };
        net.call(call).await.unwrap()
    }

    async fn fetch(&self, net: &HttpNet, lane: Lane, body: impl Into<Bytes>) {
        self.open(net, lane, body).await.for_each(async |chunk| drop(chunk.unwrap())).await;
    }

    async fn tail(&self, net: &HttpNet) -> Reply {
        let mut reply = self.open(net, Lane::Live, "tail").await;
        reply.next().await.unwrap().unwrap();
        reply
    }

    async fn usage(&self) -> [f64; 4] {
        let bytes = self.open(&self.control, Lane::Live, "usage").await.next().await;
        let bytes = bytes.unwrap().unwrap();
        let server = |index: usize| f64::from_le_bytes(bytes.as_chunks().0[index]);
        let [time, memory] = usage();
        [server(0), time, server(1), memory]
    }

    /// Prints what each of `count` things cost the server and the client.
    async fn measure<T>(&self, name: &str, count: usize, work: impl Future<Output = T>) -> T {
        let (before, start) = (self.usage().await, Instant::now());
        let result = work.await;
        let (rate, after) = (count as f64 / start.elapsed().as_secs_f64(), self.usage().await);
        let [server_us, client_us, server_bytes, client_bytes] =
            std::array::from_fn(|index| (after[index] - before[index]) / count as f64);
        print!("{name:<44} {rate:>9.0}/s  server {server_us:>7.2} us  client {client_us:>7.2} us");
        if name.starts_with("open") {
            print!("  server {server_bytes:.0} B  client {client_bytes:.0} B");
        }
        println!();
        result
    }

    /// Runs `count` jobs, `width` at a time.
    async fn repeat<F>(
        &self,
        name: &str,
        count: usize,
        width: usize,
        job: impl Fn(Self) -> F + Clone + Send + 'static,
    ) where
        F: Future<Output = ()> + Send,
    {
        let workers = (0..width).map(|_| {
            let (target, job) = (self.clone(), job.clone());
            tokio::spawn(async move {
                for _ in 0..count / width {
                    job(target.clone()).await;
                }
            })
        });
        let all = async { join_all(workers).await.into_iter().for_each(Result::unwrap) };
        self.measure(name, count, all).await;
    }

    /// Sends one frame to every tail, a hundred times.
    async fn fan_out(&self, name: &str, tails: Vec<Reply>) {
        let (count, (sender, mut received)) = (tails.len(), mpsc::unbounded_channel());
        for tail in tails {
            let sender = sender.clone();
            tokio::spawn(tail.take(100).for_each(move |frame| {
                sender.send(frame.unwrap().len()).unwrap();
                async {}
            }));
        }
        let rounds = async {
            for _ in 0..100 {
                self.fetch(&self.control, Lane::Live, "publish").await;
                let mut sizes = Vec::new();
                while sizes.len() < count {
                    received.recv_many(&mut sizes, count).await;
                }
            }
        };
        self.measure(name, 100 * count, rounds).await;
    }
}

/// A link with a round trip of 80 ms.
struct Distant;

async fn delay(mut from: impl AsyncRead + Unpin, mut to: impl AsyncWrite + Unpin) {
    let (sender, mut travelling) = mpsc::unbounded_channel();
    let take = async move {
        let mut bytes = Vec::with_capacity(64 << 10);
        while let Ok(1..) = from.read_buf(&mut bytes).await {
            let _ = sender.send((Instant::now() + Duration::from_millis(40), bytes.split_off(0)));
        }
    };
    let give = async {
        while let Some((due, bytes)) = travelling.recv().await {
            tokio::time::sleep_until(due).await;
            let _ = to.write_all(&bytes).await;
        }
    };
    tokio::join!(take, give);
}

impl Dial for Distant {
    fn dial(&self, to: SocketAddr, _: Lane) -> BoxFuture<'static, io::Result<Box<dyn ByteStream>>> {
        Box::pin(async move {
            let (from_server, to_server) = connect_tcp(to).await?.into_split();
            let (near, far) = tokio::io::duplex(1 << 20);
            let (from_client, to_client) = tokio::io::split(far);
            tokio::spawn(delay(from_client, to_server));
            tokio::spawn(delay(from_server, to_client));
            Ok(Box::new(near) as _)
        })
    }
}

fn user() -> HttpNet {
    let thin_framing = std::env::var_os("HTTP2").is_none();
    HttpNet::new(NetOptions { thin_framing, ..NetOptions::user() })
}

fn home_options() -> NetOptions {
    NetOptions { allow_private_addresses: true, ..NetOptions::server(Identity::new(&[2; 32])) }
}

async fn measure_tails(target: &Target) {
    let home = HttpNet::new(home_options());
    let tails = stream::iter(0..5000).then(async |_| target.tail(&user()).await).collect();
    let users = target.measure("open tail, own connection", 5000, tails).await;
    let tails = stream::iter(0..1000).then(|_| target.tail(&home)).collect();
    let shared: Vec<_> = target.measure("open tail, shared connection", 1000, tails).await;
    drop(shared);
    target.fan_out("frame to 5,000 connections", users).await;
    let tails = join_all((0..1000).map(|_| target.tail(&home))).await;
    target.fan_out("frame to 1,000 tails on one connection", tails).await;
}

async fn measure_requests(target: &Target) {
    let connect = async |target: Target| target.fetch(&user(), Lane::Live, FRAME).await;
    target.repeat("new connection and request, 1 at a time", 3000, 1, connect).await;
    target.repeat("new connection and request, 64 at a time", 6400, 64, connect).await;
    for (who, options) in [("user", NetOptions::user()), ("server", home_options())] {
        let net = Arc::new(HttpNet::new(options));
        let job = |lane: Lane, body: Bytes| {
            let net = net.clone();
            move |target: Target| {
                let (net, body) = (net.clone(), body.clone());
                async move { target.fetch(&net, lane, body).await }
            }
        };
        for (count, width) in [(20_000, 1), (128_000, 64)] {
            let name = format!("warm request by a {who}, {width} at a time");
            target.repeat(&name, count, width, job(Lane::Live, FRAME)).await;
        }
        let name = format!("300 KB page for a {who}, 4 at a time");
        target.repeat(&name, 4000, 4, job(Lane::History, "page".into())).await;
    }
}

async fn run_client(threads: usize) {
    let target = Target::start(threads);
    measure_tails(&target).await;
    measure_requests(&target).await;
    let frames = target.fetch(&target.control, Lane::Live, "frames");
    target.measure("frame of a backlog", 2_000_000, frames).await;
    let distant = HttpNet::new(NetOptions { dial: Some(Arc::new(Distant)), ..home_options() });
    for lane in [Lane::Live, Lane::History] {
        target.fetch(&distant, lane, FRAME).await;
        let name = format!("MB of one {lane:?} reply at 80 ms");
        target.measure(&name, 90, target.fetch(&distant, lane, "pages")).await;
    }
}

fn main() {
    raise_open_file_limit();
    let threads = std::env::args().nth(1).map_or(2, |count| count.parse().unwrap());
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(threads).enable_all().build().unwrap();
    if std::env::args().nth(2).is_some() {
        runtime.block_on(run_server());
    } else {
        runtime.block_on(run_client(threads));
    }
}

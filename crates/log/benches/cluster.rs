//! Three replicas of two threads each, over loopback TLS, with real files under `TMPDIR`.
//!
//! `taskset -c 0-5 cargo bench -p guildhall-log`

use std::io;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use futures::executor::block_on;
use futures::future::{BoxFuture, ready};
use guildhall_host::{Handler, Incoming, Response};
use guildhall_log::{Config, Log, Machine};
use guildhall_net::{Identity, NetOptions, ServeOptions, listen, serve, system_host};
use tokio::runtime::Runtime;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LOGS: u8 = 3;
const RUN: Duration = Duration::from_secs(3);

/// Counts bytes, so that the figures are the log's own. Its checkpoints save nothing.
#[derive(Default)]
struct Sink {
    unsaved_bytes: usize,
}

impl Machine for Sink {
    type Outcome = ();
    type Staged = ();

    fn opened_mark(&self) -> Option<Vec<u8>> {
        None
    }
    fn apply(&mut self, _: u32, command: Bytes) {
        self.unsaved_bytes += command.len();
    }
    fn apply_loss(&mut self, _: u64) {}
    fn publish(&mut self) {}
    fn wants_checkpoint(&self) -> bool {
        self.unsaved_bytes > 32 << 20
    }
    fn checkpoint(&mut self, _: Vec<u8>) -> BoxFuture<'static, io::Result<()>> {
        self.unsaved_bytes = 0;
        ready(Ok(())).boxed()
    }
    fn checkpoint_saved(&mut self) {}
    fn manifest(&self) -> Box<dyn FnOnce() -> Bytes + Send> {
        Box::new(Bytes::new)
    }
    fn fetch(&self, _: Bytes, _: usize) -> BoxFuture<'static, io::Result<()>> {
        ready(Ok(())).boxed()
    }
    fn install(&mut self, (): ()) {}
}

struct Logs(Vec<Log<Sink>>);

impl Handler for Logs {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        self.0[usize::from(request.body[0])].handle(request.body.slice(1..))
    }
}

struct Replica {
    runtime: Runtime,
    logs: Arc<Logs>,
}

fn start(directory: &std::path::Path) -> Vec<Replica> {
    let bind = |_| {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).enable_all().build().unwrap();
        let listener = runtime.block_on(async { listen(([127, 0, 0, 1], 0).into()).unwrap() });
        (runtime, listener)
    };
    let bound: Vec<_> = (0..3).map(bind).collect();
    let addresses: Vec<Arc<str>> = bound
        .iter()
        .map(|(_, listener)| listener.local_addr().unwrap().to_string().into())
        .collect();
    let mut replicas = Vec::new();
    for (replica, (runtime, listener)) in bound.into_iter().enumerate() {
        let logs = runtime.block_on(async {
            let (identity, mut logs) = (Identity::new(&[1; 32]), Vec::new());
            let host = system_host(NetOptions::server(identity.clone()));
            for number in 0..LOGS {
                let directory = directory.join(format!("{replica}-{number}"));
                let (server, members) =
                    (identity.key(), guildhall_log::voters_at(addresses.iter().map(|it| &**it)));
                let config =
                    Config { number, logs: 3, server, replica, members, command_set: 1, directory };
                let log = Log::open(host.clone(), config, Sink::default()).await.unwrap();
                log.settle(guildhall_log::Doubt::New);
                logs.push(log);
            }
            let logs = Arc::new(Logs(logs));
            tokio::spawn(serve(listener, identity, ServeOptions::new(host.threads), logs.clone()));
            logs
        });
        replicas.push(Replica { runtime, logs });
    }
    replicas
}

/// Spent by all threads so far. Linux only.
fn cpu_seconds() -> f64 {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    fields.skip(11).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}

/// Runs `callers` loops on log 0 of each replica. They confirm if there is no command size.
fn measure(name: &str, replicas: &[Replica], callers: usize, command_bytes: Option<usize>) {
    let (began, cpu_before) = (Instant::now(), cpu_seconds());
    let caller = |replica: &Replica| {
        let (log, command) =
            (replica.logs.0[0].clone(), command_bytes.map(|n| Bytes::from(vec![7; n])));
        replica.runtime.spawn(async move {
            let (mut times, mut refused) = (Vec::new(), 0);
            while began.elapsed() < RUN {
                let asked = Instant::now();
                let result = match &command {
                    Some(command) => log.propose(command.clone()).await,
                    None => log.confirm().await,
                };
                match result {
                    Ok(()) => times.push(asked.elapsed()),
                    Err(_) => {
                        refused += 1;
                        tokio::time::sleep(Duration::from_millis(5)).await;
                    }
                }
            }
            (times, refused)
        })
    };
    let tasks: Vec<_> =
        replicas.iter().cycle().take(callers * replicas.len()).map(caller).collect();
    let (times, refused): (Vec<_>, Vec<usize>) =
        tasks.into_iter().map(|t| block_on(t).unwrap()).unzip();
    let (seconds, cpu) = (began.elapsed().as_secs_f64(), cpu_seconds() - cpu_before);
    let mut times = times.concat();
    times.sort();
    let rate = times.len() as f64 / seconds;
    let [p50, p99, longest] = [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!(
        "{name:<34} {rate:>8.0}/s {:>4.0} MB/s  p50 {p50:>8.2?}  p99 {p99:>8.2?}  max {longest:>8.2?}  \
         {:.1} cores  {} refused  term {}",
        rate * command_bytes.unwrap_or(0) as f64 / 1e6,
        cpu / seconds,
        refused.iter().sum::<usize>(),
        replicas[0].logs.0[0].status().term,
    );
}

/// Keeps a replica's threads busy with many tasks of 200 µs.
fn saturate(replica: &Replica, span: Duration) {
    let began = Instant::now();
    for _ in 0..64 {
        replica.runtime.spawn(async move {
            while began.elapsed() < span {
                let turn = Instant::now();
                while turn.elapsed() < Duration::from_micros(200) {}
                tokio::task::yield_now().await;
            }
        });
    }
}

fn main() {
    let directory = tempfile::tempdir().unwrap();
    let mut replicas = start(directory.path());
    sleep(Duration::from_secs(3));
    let cpu_before = cpu_seconds();
    sleep(Duration::from_secs(10));
    let percent = (cpu_seconds() - cpu_before) * 10.0 / 3.0;
    println!("idle, {LOGS} logs: {percent:.2}% of a core for each replica");
    let (leader, follower) = (&replicas[..1], &replicas[1..2]);
    measure("one writer on the leader", leader, 1, Some(300));
    measure("one writer on a follower", follower, 1, Some(300));
    measure("one reader on the leader", leader, 1, None);
    measure("one reader on a follower", follower, 1, None);
    measure("8 writers on each", &replicas, 8, Some(300));
    measure("1,000 readers on each", &replicas, 1000, None);
    measure("1,000 writers on each", &replicas, 1000, Some(300));
    measure("8 writers of 1 MiB on a follower", follower, 8, Some(1 << 20));
    sleep(Duration::from_secs(6));
    replicas.iter().for_each(|replica| saturate(replica, 2 * RUN));
    measure("100 writers on each, saturated", &replicas, 100, Some(300));
    let lost = replicas.remove(0);
    std::thread::spawn(move || {
        sleep(Duration::from_secs(1));
        lost.runtime.shutdown_background();
    });
    measure("the same, and the leader dies", &replicas, 100, Some(300));
}

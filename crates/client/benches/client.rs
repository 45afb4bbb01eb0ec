//! A join's cost, a writer's rate and an audit's rate, against one three-replica server that runs
//! in this process, over TLS on loopback and with fsync. Linux only.
//!
//!     cargo bench -p guildhall-client -- [COMMITS]

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use guildhall_client::{Client, Environment, Group, Options, SharedAuthorCheck, View, Writer};
use guildhall_host::{Random, SystemClock, SystemRandom};
use guildhall_net::{HttpNet, Identity, NetOptions, ServeOptions, listen, serve, system_host};
use guildhall_protocol::verify::{AuthorCheck, CheckAll};
use guildhall_protocol::{Content, Hint, InviteLink, Policy, SecretKey};
use guildhall_server::{Allow, Config, Server};
use tokio::runtime::Builder;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const JOINS: u32 = 500;
/// Entries signed ahead and then written at a time, well within their deadline.
const ROUND: usize = 200_000;
/// Entries that one task has under way.
const WINDOW: usize = 1024;

#[tokio::main]
async fn main() -> Result<()> {
    let commits = std::env::args().find_map(|text| text.parse().ok()).unwrap_or(1_000_000);
    let directory = tempfile::tempdir()?;
    let authority = start(&directory.path().join("authority"), 3).await?;
    let home = start(&directory.path().join("home"), 1).await?;
    let group = client(Options::default()).found(&authority, "Bench", Policy::Full).await?;
    let stream = group.id().stream();
    let link = group.invite(&[stream], Duration::from_secs(3600), None).await?;

    write(&group, commits).await?;
    let tasks = std::thread::available_parallelism()?.get();
    let began = Instant::now();
    let audited = group.audit(stream, tasks, |_| {}).await?.progress.commits;
    println!(
        "audit: {:.0} commits/s on {tasks} tasks",
        per_second(audited as usize, began.elapsed())
    );

    let checks: [(&str, Arc<dyn AuthorCheck>); 2] =
        [("checks all", Arc::new(CheckAll)), ("shares", Arc::new(SharedAuthorCheck::new(4096)))];
    for (label, authors) in checks {
        let options = Options { home: Some(home.clone()), authors, ..Options::default() };
        let (link, runtime) = (link.clone(), Builder::new_current_thread().enable_all().build()?);
        let thread = std::thread::Builder::new().name(label.into());
        let joining = thread.spawn(move || runtime.block_on(joins(&link, options)))?;
        let (cpu, wall) = joining.join().expect("the joins panicked")?;
        println!("join that {label}: {cpu:?} of the client's CPU, {wall:?} in all");
    }
    Ok(())
}

fn per_second(count: usize, elapsed: Duration) -> f64 {
    count as f64 / elapsed.as_secs_f64()
}

fn new_key() -> SecretKey {
    SecretKey::from_seed(<dyn Random>::bytes(&SystemRandom))
}

/// A client with connections of its own.
fn device(key: SecretKey, options: Options) -> Client {
    let net = Arc::new(HttpNet::new(NetOptions::user()));
    let (clock, random) = (Arc::new(SystemClock), Arc::new(SystemRandom));
    Client::new(key, Environment { net, clock, random }, options)
}

fn client(options: Options) -> Client {
    device(new_key(), options)
}

async fn start(directory: &Path, replicas: usize) -> Result<Hint> {
    let (key, mut listeners, mut addresses) = (new_key(), Vec::new(), Vec::new());
    for _ in 0..replicas {
        listeners.push(listen("127.0.0.1:0".parse()?)?);
        addresses.push(listeners[addresses.len()].local_addr()?.to_string());
    }
    let open = |(replica, listener): (usize, _)| {
        let directory = directory.join(replica.to_string());
        let config = Config {
            key: key.clone(),
            name: "bench".into(),
            addresses: addresses.clone(),
            web: None,
            replica,
            replicas: addresses.clone(),
            sealed_directory: None,
            placement: <_>::default(),
            directory,
            logs: Config::LOGS_DEFAULT,
            registrations: Allow::Anyone,
            groups: Allow::Anyone,
            handoffs: Allow::Nobody,
            quotas: guildhall_server::MemberQuotas::NONE,
            witness: None,
            command_set: Config::COMMAND_SET,
        };
        let identity = Identity::new(key.seed());
        async move {
            let options = NetOptions::server(identity.clone());
            let host = system_host(NetOptions { allow_private_addresses: true, ..options });
            let options = ServeOptions::new(host.threads.clone());
            tokio::spawn(serve(listener, identity, options, Server::open(host, config).await?));
            anyhow::Ok(())
        }
    };
    try_join_all(listeners.into_iter().enumerate().map(open)).await?;
    Ok(Hint { server: key.public(), addresses })
}

async fn write(group: &Group, commits: usize) -> Result<()> {
    let writer =
        Writer::new(client(Options::default()).invited(&group.last_known_link(Vec::new())));
    let content =
        Content::Message { content_type: "text/plain".into(), body: vec![b'x'; 100].into() };
    let (mut written, mut elapsed) = (0, Duration::ZERO);
    while written < commits {
        let sign = |_| {
            let (group, content) = (group.clone(), content.clone());
            let signing = (0..ROUND / 8).map(move |_| (group.clone(), content.clone()));
            let sign = |(group, content): (Group, _)| async move {
                group.sign(group.id().stream(), content).await
            };
            tokio::spawn(stream::iter(signing).then(sign).try_collect::<Vec<_>>())
        };
        let shares = try_join_all((0..8).map(sign)).await?;
        let began = Instant::now();
        let carry = |entries: Vec<_>| {
            let writer = writer.clone();
            let commit = move |entry| {
                let writer = writer.clone();
                async move { writer.commit(entry).await }
            };
            let receipts = stream::iter(entries).map(commit).buffer_unordered(WINDOW);
            tokio::spawn(receipts.try_fold(0, |count, _| async move { Ok(count + 1) }))
        };
        let shares = shares.into_iter().collect::<Result<Vec<_>, _>>()?;
        for count in try_join_all(shares.into_iter().map(carry)).await? {
            written += count?;
        }
        elapsed += began.elapsed();
    }
    println!("writer: {:.0} commits/s on one stream", per_second(written, elapsed));
    Ok(())
}

fn thread_cpu() -> Result<Duration> {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(Duration::from_nanos(statistics.split(' ').next().unwrap_or_default().parse()?))
}

/// The mean CPU time and wall time of a join on a new connection, with a screen of 50.
async fn joins(link: &InviteLink, options: Options) -> Result<(Duration, Duration)> {
    let keys: Vec<_> = (0..JOINS).map(|_| new_key()).collect();
    for key in &keys {
        device(key.clone(), options.clone()).register(&format!("{:.16}", key.public())).await?;
    }
    let (cpu, began) = (thread_cpu()?, Instant::now());
    for key in keys {
        device(key, options.clone()).join(link, &View::default()).await?;
    }
    Ok(((thread_cpu()? - cpu) / JOINS, began.elapsed() / JOINS))
}

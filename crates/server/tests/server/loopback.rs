//! The server on real sockets and threads, all on this machine's loopback.

use std::sync::Arc;

use futures::future::join_all;
use guildhall_client::{Client, Environment, Error, Group, Options, View};
use guildhall_host::{Call, Frames, Host, Lane, Route, Task};
use guildhall_net::{
    Identity, NetOptions, ServeOptions, SystemThreads, listen, serve, system_host,
};
use guildhall_protocol::limits::FRAME_BYTES_MAX;
use guildhall_protocol::{Hint, Operation, Policy, Request, StreamId};
use guildhall_server::{Config, Server};
use tokio::net::TcpListener;

use crate::harness::*;

struct Running {
    hint: Hint,
    servers: Vec<(Arc<Server>, Task)>,
    _directory: tempfile::TempDir,
}

fn host(options: NetOptions) -> Host {
    system_host(NetOptions { threads: Some(Arc::new(SystemThreads::with_cores(2))), ..options })
}

fn listener() -> (TcpListener, String) {
    let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

async fn start(name: &str, replicas: usize, allow_loopback: bool) -> Running {
    let (listeners, addresses): (Vec<_>, Vec<_>) = (0..replicas).map(|_| listener()).unzip();
    let directory = tempfile::tempdir().unwrap();
    let shared =
        Config { addresses: addresses.clone(), replicas: addresses, ..config(name, replicas) };
    let open = async |(replica, listener): (usize, TcpListener)| {
        let directory = directory.path().join(replica.to_string());
        let config = Config { replica, directory, sealed_directory: None, ..shared.clone() };
        let identity = Identity::new(config.key.seed());
        let host = host(NetOptions { allow_loopback, ..NetOptions::server(identity.clone()) });
        let server = Server::open(host.clone(), config).await.unwrap();
        let serving = serve(listener, identity, ServeOptions::new(host.threads), server.clone());
        (server, Task::spawn(serving))
    };
    let servers = join_all(listeners.into_iter().enumerate().map(open)).await;
    Running { hint: shared.hint(), servers, _directory: directory }
}

impl Running {
    async fn stop(self) {
        join_all(self.servers.iter().map(|(server, _)| server.shutdown())).await;
    }
}

fn client(host: &Host, name: &str, home: Option<Hint>) -> Client {
    let options = Options { home, time_limit: seconds(60), ..Options::default() };
    Client::new(key_of(name), Environment::from(host), options)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_users_hint_leads_a_server_to_a_private_address_only_if_its_operator_allows() {
    let host = host(NetOptions::user());
    for allowed in [false, true] {
        let (server, (bait, address)) = (start("home", 1, allowed).await, listener());
        let user = client(&host, "ada", Some(server.hint.clone()));
        user.register("ada").await.unwrap();
        let addresses = vec![address.clone(), address.replace("127.0.0.1", "localhost")];
        let hints = vec![Hint { server: key_of("bait").public(), addresses }];
        let (home, group) = (server.hint.server, guildhall_protocol::GroupId([7; 32]));
        let lookup = guildhall_protocol::Lookup {
            user: user.user(),
            home,
            group,
            known: 0,
            tenure: 0,
            hints,
        };
        call(&host, &server.hint, &Request::Lookup(key_of("ada").sign(lookup))).await;
        let patience = if allowed { seconds(30) } else { ms(200) };
        assert_eq!(timeout(patience, bait.accept()).await.is_ok(), allowed);
        server.stop().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_owners_order_does_not_lead_a_server_to_a_private_address() {
    let (host, (bait, address)) = (host(NetOptions::user()), listener());
    let server = start("first", 3, false).await;
    let owner = client(&host, "owner", None);
    let group = owner.found(&server.hint, "Guild", Policy::Full).await.unwrap();
    let target = Hint { server: key_of("bait").public(), addresses: vec![address] };
    tokio::select! {
        _ = bait.accept() => panic!("the server connected"),
        ended = group.hand_off(&target) => assert!(matches!(ended, Err(Error::HandoffFailed(_)))),
    }
    server.stop().await;
}

/// Returns how long the first replica took to answer.
async fn call(host: &Host, server: &Hint, request: &Request) -> Duration {
    let (address, body) = (server.addresses[0].as_str().into(), request.to_bytes());
    let call =
        Call { server: server.server.0, address, lane: Lane::Live, route: Route::Client, body };
    let began = Instant::now();
    let mut frames = Frames::new(host.net.call(call).await.unwrap(), FRAME_BYTES_MAX);
    frames.next().await.unwrap().unwrap();
    began.elapsed()
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [low, median, high] = [10, 50, 90].map(|percent| times[times.len() * percent / 100]);
    println!("{what:<48} p10 {low:>9.1?}  p50 {median:>9.1?}  p90 {high:>9.1?}  n {}", times.len());
}

async fn post(group: &Group, stream: StreamId, count: usize) {
    let mut entries = Vec::new();
    for _ in 0..count {
        entries.push(group.sign(stream, text(&"x".repeat(100))).await.unwrap());
    }
    group.submit(entries).await.unwrap();
}

/// Prints the figures in docs/promises.md.
#[tokio::test(flavor = "multi_thread", worker_threads = 8)]
#[ignore = "a measurement: run it with --ignored and --nocapture"]
async fn timing_channel() {
    let host = host(NetOptions::user());
    let servers = [start("first", 3, true).await, start("second", 3, true).await];
    let owner = client(&host, "owner", None)
        .found(&servers[0].hint, "Guild", Policy::SinceJoin)
        .await
        .unwrap();
    time_handoffs(&owner, &servers, "no hidden commits").await;
    let mut circles = Vec::new();
    for _ in 0..250 {
        circles.push(owner.create_circle("hidden", Policy::Full).await.unwrap());
    }
    time_refusals(&host, &owner, &servers[0].hint, circles[0]).await;
    time_joins(&host, &owner, &circles).await;
    for _ in 0..2 {
        let hidden = join_all(
            circles.iter().map(|&circle| owner.read(circle, guildhall_protocol::Window::NONE)),
        )
        .await;
        let hidden: u64 = hidden.into_iter().map(|read| read.unwrap().stream.readable().end).sum();
        time_handoffs(&owner, &servers, &format!("{hidden} hidden commits")).await;
        for circles in circles.chunks(10).cycle().take(100) {
            join_all(circles.iter().map(|&circle| post(&owner, circle, 250))).await;
        }
    }
    join_all(servers.map(Running::stop)).await;
}

async fn time_handoffs(owner: &Group, servers: &[Running; 2], what: &str) {
    let mut times = Vec::new();
    for target in [1, 0, 1, 0, 1, 0] {
        let began = Instant::now();
        owner.hand_off(&servers[target].hint).await.unwrap();
        times.push(began.elapsed());
        sleep(seconds(1)).await;
    }
    report(&format!("handoff, {what}"), times);
}

/// The second absent stream shows how far two equal cases differ.
async fn time_refusals(host: &Host, owner: &Group, server: &Hint, hidden: StreamId) {
    let link = owner.invite(&[owner.id().stream()], HOUR, None).await.unwrap();
    client(host, "outsider", None).join(&link, &View::default()).await.unwrap();
    let (mut wire, outsider) = (Wire::new(host.clone(), owner.id()), key_of("outsider"));
    wire.tenure = link.tenure;
    let streams =
        [("hidden", hidden), ("absent", StreamId([1; 32])), ("absent", StreamId([2; 32]))];
    for kind in ["read", "write"] {
        let mut times = vec![Vec::new(); 3];
        for _ in 0..15_000 {
            let index = host.random.below(3) as usize;
            let request = match (kind, streams[index].1) {
                ("read", stream) => wire.ask(&outsider, Operation::Read(whole(stream))),
                (_, stream) => wire.submit(vec![wire.entry(&outsider, stream, text("knock"))]),
            };
            times[index].push(call(host, server, &request).await);
        }
        for ((name, _), times) in streams.iter().zip(times) {
            report(&format!("refused {kind}, {name} stream"), times);
        }
    }
}

/// The rates take turns, so that the machine's other work falls on all alike.
async fn time_joins(host: &Host, owner: &Group, circles: &[StreamId]) {
    let link = owner.invite(&[owner.id().stream()], HOUR, None).await.unwrap();
    let rates = [0, 1000, 10_000];
    let mut times = vec![Vec::new(); rates.len()];
    for round in 0..30 {
        let (rate, owner, circles) = (rates[round % 3], owner.clone(), circles.to_vec());
        let _hidden = Task::spawn(async move {
            let mut ticks = tokio::time::interval(ms(2));
            for circle in circles.into_iter().cycle().take_while(|_| rate > 0) {
                ticks.tick().await;
                let owner = owner.clone();
                tokio::spawn(async move { post(&owner, circle, rate / 500).await });
            }
        });
        sleep(ms(100)).await;
        for number in 0..50 {
            let (joiner, began) =
                (client(host, &format!("{round}-{number}"), None), Instant::now());
            joiner.join(&link, &View::default()).await.unwrap();
            times[round % 3].push(began.elapsed());
            sleep(ms(5)).await;
        }
    }
    for (rate, times) in rates.iter().zip(times) {
        report(&format!("join, {rate} hidden commits/s"), times);
    }
}

//! Measures what the time of an answer gives away about hidden circles, over real sockets.

use futures::future::join_all;
use guildhall_client::{Group, View};
use guildhall_host::{Host, Task};
use guildhall_net::NetOptions;
use guildhall_protocol::{Hint, Operation, Policy, StreamId};

use crate::harness::*;
use crate::reachable::loopback::{Running, call, client, host, start};

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [low, median, high] =
        [10, 50, 90].map(|percent| times[times.len() * percent / 100].as_micros());
    println!("{what:<48} p10 {low:>8} µs  p50 {median:>8} µs  p90 {high:>8} µs  n {}", times.len());
}

async fn post(group: &Group, stream: StreamId, count: usize) {
    let mut entries = Vec::new();
    for _ in 0..count {
        entries.push(group.sign(stream, text(&"x".repeat(100))).await.unwrap());
    }
    group.submit(entries).await.unwrap();
}

/// Prints the figures in journal/runs/the-timing-channel.md.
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
    (wire.tenure, wire.reader) = (link.tenure, Some(owner.clone()));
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

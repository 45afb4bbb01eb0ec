//! A link between servers, over connections that each carry only so much.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, StreamExt, TryStreamExt};
use guildhall_host::{Call, Expected, Lane, Net, NetError, Reply, Route};
use guildhall_net::{HttpNet, Limits, NetOptions};
use tokio::time::sleep;

use crate::fixture::*;

/// A long path, with at most 3 MB/s each way on each connection.
fn narrow() -> Tap {
    let [pause, connect_time] = [5, 80].map(Duration::from_millis);
    Tap(Arc::new(Traffic { pause, connect_time, ..Traffic::default() }))
}

fn trunk(server: &Server, body: impl Into<bytes::Bytes>) -> Call {
    Call { route: Route::Trunk, ..server.call(body) }
}

/// Reads on from byte `at` of the counting reply, and checks every byte.
async fn read_until(reply: &mut Reply, at: &mut usize, is_done: impl Fn(usize) -> bool) {
    soon(async {
        while !is_done(*at) {
            let chunk = reply.next().await.unwrap().unwrap();
            assert!(chunk == counting(*at, chunk.len()), "wrong bytes at {at}");
            *at += chunk.len();
        }
    })
    .await;
}

#[tokio::test]
async fn a_reply_with_a_backlog_spreads_up_to_the_cap_and_keeps_its_order() {
    let (server, tap) = (Server::start(Limits::default()), narrow());
    let net = tap.net(peer([2; 32]));
    let (reply, at) = (&mut net.call(trunk(&server, "count")).await.unwrap(), &mut 0);
    read_until(reply, at, |_| tap.dialled() > 4).await;
    let end = *at + (30 << 20);
    read_until(reply, at, |at| at > end).await;
    assert!(tap.dialled() <= 1 + 16, "{} connections", tap.dialled());
    assert_eq!(fetch(&net, trunk(&server, "mixed")).await.unwrap(), mixed_chunks().concat());
}

#[tokio::test]
async fn dropping_a_spread_reply_drops_its_response() {
    let (server, tap) = (Server::start(Limits::default()), narrow());
    let net = tap.net(peer([2; 32]));
    let mut reply = net.call(trunk(&server, "count")).await.unwrap();
    read_until(&mut reply, &mut 0, |_| tap.dialled() > 3).await;
    drop(reply);
    until(|| server.script.open_responses() == 0).await;
    drop(net);
    until(|| tap.closed() == tap.dialled()).await;
}

#[tokio::test]
async fn a_spread_reply_breaks_when_its_server_goes() {
    let (server, tap) = (Server::start(Limits::default()), narrow());
    let net = tap.net(peer([2; 32]));
    let mut reply = net.call(trunk(&server, "count")).await.unwrap();
    read_until(&mut reply, &mut 0, |_| tap.dialled() > 3).await;
    drop(server);
    let last = soon(reply.collect::<Vec<_>>()).await.pop();
    assert!(matches!(last, Some(Err(NetError::Broken(_)))), "{last:?}");
}

#[tokio::test]
async fn small_calls_and_users_keep_to_one_connection() {
    let (server, tap) = (Server::start(Limits::default()), narrow());
    let net = tap.net(peer([2; 32]));
    for echo in join_all((0..100).map(|_| fetch(&net, trunk(&server, "small")))).await {
        assert_eq!(echo.unwrap(), b"small");
    }
    assert_eq!(tap.dialled(), 1);
    let mut reply = tap.net(NetOptions::user()).call(server.call("count")).await.unwrap();
    read_until(&mut reply, &mut 0, |at| at > 4 << 20).await;
    assert_eq!(tap.dialled(), 2);
}

#[tokio::test]
async fn a_silent_peer_gets_no_further_connection_and_shows_no_progress() {
    let (server, tap) = (Server::start(Limits::default()), Tap::default());
    let (net, address) = (tap.net(peer([2; 32])), server.address.to_string());
    fetch(&net, trunk(&server, vec![1; 1000])).await.unwrap();
    tap.0.frozen.send_replace(true);
    let before = net.progress(&address);
    let mut calls = join_all((0..50).map(|_| fetch(&net, trunk(&server, vec![1; 200_000]))));
    assert!((&mut calls).now_or_never().is_none());
    sleep(Duration::from_secs(1)).await;
    assert_eq!((tap.dialled(), net.progress(&address)), (1, before));
    tap.0.frozen.send_replace(false);
    assert!(calls.await.iter().all(Result::is_ok));
    assert!(net.progress(&address) > before);
}

#[tokio::test]
async fn a_far_link_is_warmed_for_the_traffic_of_a_near_one() {
    let (old, new) = (Server::start(Limits::default()), Server::start(Limits::default()));
    let connect_time = Duration::from_millis(80);
    let tap = Tap(Arc::new(Traffic { connect_time, ..Traffic::default() }));
    let net = tap.net(peer([2; 32]));
    for _ in 0..500 {
        fetch(&net, trunk(&old, vec![1; 10_000])).await.unwrap();
    }
    let (call, before) = (trunk(&new, "hold"), tap.dialled());
    net.warm(call.server, &call.address, Expected::Like(&old.address.to_string()));
    until(|| tap.dialled() >= before + 16).await;
    assert_eq!(soon(net.call(call).await.unwrap().next()).await, Some(Ok("held".into())));
    assert_eq!(tap.dialled(), before + 16);
}

#[tokio::test]
async fn closing_an_address_lets_its_calls_end_first() {
    let (server, tap) = (Server::start(Limits::default()), Tap::default());
    let net: HttpNet = tap.net(NetOptions::user());
    let (mut reply, at) = (net.call(server.call("count")).await.unwrap(), &mut 0);
    net.close(&server.address.to_string());
    read_until(&mut reply, at, |at| at > 4 << 20).await;
    assert_eq!(tap.0.closed.load(SeqCst), 0);
    drop(reply);
    until(|| tap.closed() == 1).await;
}

#[tokio::test]
async fn stripes_count_as_their_callers_calls() {
    let (server, tap) = (Server::start(Limits { key_calls_max: 3, ..Limits::default() }), narrow());
    let net = tap.net(peer([2; 32]));
    let (reply, at) = (&mut net.call(trunk(&server, "count")).await.unwrap(), &mut 0);
    read_until(reply, at, |_| tap.dialled() > 4).await;
    assert_refused(fetch(&net, trunk(&server, "one more")).await, "503");
    let end = *at + (2 << 20);
    read_until(reply, at, |at| at > end).await;
}

/// A link whose connections are all for calls, and all open.
async fn link_for_calls(server: &Server, tap: &Tap) -> HttpNet {
    let (old, net) = (Server::start(Limits::default()), tap.net(peer([2; 32])));
    for _ in 0..500 {
        fetch(&net, trunk(&old, vec![1; 10_000])).await.unwrap();
    }
    let (call, before) = (trunk(server, ""), tap.dialled());
    net.warm(call.server, &call.address, Expected::Like(&old.address.to_string()));
    let has_shaken_hands = |count: &&Arc<AtomicUsize>| count.load(SeqCst) > 0;
    until(|| tap.0.received.lock().iter().filter(has_shaken_hands).count() >= before + 16).await;
    tap.0.received.lock().drain(..before);
    net
}

async fn fetch_wide(net: &HttpNet, call: Call) -> Vec<u8> {
    let reply = soon(net.call_wide(call)).await.unwrap();
    soon(reply.try_collect::<Vec<_>>()).await.unwrap().concat()
}

#[tokio::test]
async fn wide_calls_on_a_long_path_earn_connections_without_a_backlog() {
    let connect_time = Duration::from_millis(80);
    let tap = Tap(Arc::new(Traffic { connect_time, ..Traffic::default() }));
    let (server, net) = (Server::start(Limits::default()), tap.net(peer([2; 32])));
    join_all((0..20).map(|_| fetch(&net, trunk(&server, "short")))).await;
    assert_eq!(tap.dialled(), 1);
    join_all((0..20).map(|_| fetch_wide(&net, trunk(&server, "short")))).await;
    until(|| tap.dialled() >= 3).await;
}

#[tokio::test]
async fn a_wide_reply_takes_two_more_connections_that_it_has_not_had_to_ask_for() {
    let connect_time = Duration::from_millis(80);
    let tap = Tap(Arc::new(Traffic { connect_time, ..Traffic::default() }));
    let server = Server::start(Limits::default());
    let net = link_for_calls(&server, &tap).await;
    let (received, body) = (tap.0.received.lock().clone(), counting(0, 1_000_000));
    assert!(fetch_wide(&net, trunk(&server, body.clone())).await == body);
    assert_eq!(received.iter().filter(|count| count.load(SeqCst) > 8000).count(), 3);
}

#[tokio::test]
async fn the_stripes_of_a_wide_call_end_with_it_whichever_arrives_first() {
    let connect_time = Duration::from_millis(80);
    let tap = Tap(Arc::new(Traffic { connect_time, ..Traffic::default() }));
    let server = Server::start(Limits { key_calls_max: 64, ..Limits::default() });
    let net = link_for_calls(&server, &tap).await;
    for size in [0, 10, 100_000].into_iter().cycle().take(300) {
        let body = counting(0, size);
        assert!(fetch_wide(&net, trunk(&server, body.clone())).await == body);
    }
}

#[tokio::test]
async fn a_near_link_that_is_slow_only_parts_its_calls_from_a_lasting_reply() {
    for (lane, connections) in [(Lane::Live, 2), (Lane::History, 1)] {
        let server = Server::start(Limits::default());
        // At most 0.3 MB/s on each connection, which no window of so short a path explains.
        let tap = Tap(Arc::new(Traffic { pause: Duration::from_millis(50), ..Traffic::default() }));
        let net = tap.net(peer([2; 32]));
        let reply = &mut net.call(Call { lane, ..trunk(&server, "count") }).await.unwrap();
        read_until(reply, &mut 0, |at| at > 400 << 10 && tap.dialled() >= connections).await;
        assert_eq!(tap.dialled(), connections);
    }
}

#[tokio::test]
async fn a_connection_for_passing_news_is_closed_long_before_one_for_pages() {
    let (server, tap) = (Server::start(Limits::default()), Tap::default());
    let [dead_after, idle_after] = [3, 600].map(Duration::from_secs);
    let net = tap.net(NetOptions { dead_after, idle_after, ..peer([2; 32]) });
    let page = Call { lane: Lane::History, ..trunk(&server, "page") };
    fetch(&net, page.clone()).await.unwrap();
    fetch(&net, Call { route: Route::Client, ..page.clone() }).await.unwrap();
    tokio::time::pause();
    let began = tokio::time::Instant::now();
    until(|| tap.closed() == 1).await;
    assert!(began.elapsed() < Duration::from_secs(15), "{:?}", began.elapsed());
    tokio::time::resume();
    fetch(&net, page).await.unwrap();
    assert_eq!((tap.dialled(), tap.closed()), (2, 1));
}

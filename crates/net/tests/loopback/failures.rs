//! Cancellation, slow readers and lost peers.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::{FutureExt, StreamExt};
use guildhall_host::{Call, Lane, Net, NetError, Route, Task};
use guildhall_net::{HttpNet, Limits, NetOptions, listen};
use tokio::io::copy_bidirectional;
use tokio::time::sleep;

use crate::fixture::*;

/// Users' calls and servers' calls run differently in the server.
fn both_callers() -> [NetOptions; 2] {
    [NetOptions::user(), peer([2; 32])]
}

#[tokio::test]
async fn dropping_a_reply_drops_its_response_and_keeps_the_connection() {
    for options in both_callers() {
        let (server, tap) = (Server::start(Limits::default()), Tap::default());
        let net = tap.net(options);
        for body in ["hold", "flood"] {
            let mut reply = net.call(server.call(body)).await.unwrap();
            assert!(soon(reply.next()).await.unwrap().is_ok());
            assert_eq!(server.script.open_responses(), 1);
            drop(reply);
            until(|| server.script.open_responses() == 0).await;
        }
        assert!(fetch(&net, server.call("again")).await.is_ok());
        assert_eq!(tap.dialled(), 1);
    }
}

#[tokio::test]
async fn a_connection_closes_with_the_last_of_its_net_and_replies() {
    for options in both_callers() {
        let (server, tap) = (Server::start(Limits::default()), Tap::default());
        let net = tap.net(options);
        let mut reply = net.call(server.call("flood")).await.unwrap();
        drop(net);
        let mut bytes = 0;
        while bytes < 4 << 20 {
            bytes += soon(reply.next()).await.unwrap().unwrap().len();
        }
        drop(reply);
        until(|| tap.closed() == 1 && server.script.open_responses() == 0).await;
    }
}

#[tokio::test]
async fn a_failed_handler_breaks_the_reply_and_not_the_server() {
    let server = Server::start(Limits::default());
    for net in both_callers().map(HttpNet::new) {
        assert!(matches!(fetch(&net, server.call("panic")).await, Err(NetError::Broken(_))));
        assert!(fetch(&net, server.call("again")).await.is_ok());
    }
}

#[tokio::test]
async fn a_restart_breaks_open_replies_and_the_next_call_reconnects() {
    for (options, lane) in both_callers().into_iter().zip([Lane::Live, Lane::History]) {
        let mut server = Server::start(Limits::default());
        let net = HttpNet::new(options);
        let mut reply = net.call(Call { lane, ..server.call("hold") }).await.unwrap();
        assert!(reply.next().await.unwrap().is_ok());
        server.task.0.abort();
        assert!((&mut server.task.0).await.is_err());
        let restarted = Server::start_at(server.address, Limits::default());
        assert!(matches!(soon(reply.next()).await, Some(Err(NetError::Broken(_)))));
        assert_eq!(reply.next().await, None);
        until(|| server.script.open_responses() == 0).await;
        assert_eq!(fetch(&net, Call { lane, ..restarted.call("back") }).await, Ok(b"back".into()));
    }
}

#[tokio::test]
async fn a_silent_listener_times_out_and_is_dialled_afresh() {
    let (server, tap) = (Server::start(Limits::default()), Tap::default());
    let silent = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let connect_timeout = Duration::from_millis(100);
    let net = tap.net(NetOptions { connect_timeout, ..NetOptions::user() });
    let address = silent.local_addr().unwrap().to_string().into();
    let call = Call { address, ..server.call("anyone") };
    for attempt in 1..=2 {
        assert_eq!(
            fetch(&net, call.clone()).await,
            Err(NetError::Unreachable("timed out: its host answers, but not the process".into()))
        );
        assert_eq!(tap.dialled(), attempt);
    }
}

#[tokio::test]
async fn an_unread_reply_is_bounded_stalls_no_other_and_is_dropped() {
    for options in both_callers() {
        let stall_timeout = Duration::from_secs(1);
        let server = Server::start(Limits { stall_timeout, ..Limits::default() });
        let net = HttpNet::new(options);
        let unread = net.call(server.call("flood")).await.unwrap();
        until(|| server.script.flooded_bytes.load(SeqCst) >= 1 << 20).await;
        assert!(fetch(&net, server.call("mixed")).await.unwrap() == mixed_chunks().concat());
        until(|| server.script.open_responses() == 0).await;
        assert!(server.script.flooded_bytes.load(SeqCst) <= (1 << 20) + 2 * FLOOD_CHUNK_BYTES);
        let last = soon(unread.collect::<Vec<_>>()).await.pop();
        assert!(matches!(last, Some(Err(NetError::Broken(_)))), "{last:?}");
    }
}

#[tokio::test]
async fn a_reader_that_stops_reading_its_socket_is_dropped() {
    let stall_timeout = Duration::from_millis(300);
    let (server, tap) =
        (Server::start(Limits { stall_timeout, ..Limits::default() }), Tap::default());
    let net = tap.net(NetOptions::user());
    let _reply = net.call(Call { lane: Lane::Log, ..server.call("flood") }).await.unwrap();
    tap.0.frozen.send_replace(true);
    until(|| server.script.open_responses() == 0).await;
}

#[tokio::test]
async fn a_slow_reader_outlasts_the_stall_limit() {
    let stall_timeout = Duration::from_secs(2);
    let server = Server::start(Limits { stall_timeout, ..Limits::default() });
    let mut reply = user().call(server.call("flood")).await.unwrap();
    for _ in 0..50 {
        assert!(reply.next().await.unwrap().is_ok());
        sleep(stall_timeout / 20).await;
    }
    assert_eq!(server.script.open_responses(), 1);
}

#[tokio::test]
async fn a_quiet_peer_is_kept_and_a_frozen_one_is_noticed_at_both_ends() {
    let dead_after = Duration::from_millis(600);
    let limits = Limits { silence_timeout: dead_after, ..Limits::default() };
    let (server, tap) = (Server::start(limits), Tap::default());
    let net = tap.net(NetOptions { dead_after, idle_after: dead_after, ..peer([2; 32]) });
    let mut reply = hold(&net, &server).await;
    sleep(dead_after * 3).await;
    assert_eq!(reply.next().now_or_never(), None);
    tap.0.frozen.send_replace(true);
    assert!(matches!(soon(reply.next()).await, Some(Err(NetError::Broken(_)))));
    until(|| server.script.open_responses() == 0).await;
    tap.0.frozen.send_replace(false);
    assert!(fetch(&net, server.call("thawed")).await.is_ok());
}

#[tokio::test]
async fn a_quiet_reply_is_not_pinged_and_the_next_call_finds_its_peer_dead() {
    let dead_after = Duration::from_millis(600);
    let (server, tap) = (Server::start(Limits::default()), Tap::default());
    let net = tap.net(NetOptions { dead_after, ..peer([2; 32]) });
    let mut reply = hold(&net, &server).await;
    sleep(dead_after).await;
    let flights = tap.0.flights.load(SeqCst);
    sleep(dead_after * 2).await;
    assert_eq!(tap.0.flights.load(SeqCst), flights);
    tap.0.frozen.send_replace(true);
    assert!(matches!(fetch(&net, server.call("anyone")).await, Err(NetError::Broken(_))));
    assert!(matches!(soon(reply.next()).await, Some(Err(NetError::Broken(_)))));
}

#[tokio::test]
async fn a_user_is_sent_each_answer_at_once() {
    let (server, tap) = (Server::start(Limits::default()), Tap::default());
    let net = tap.net(NetOptions::user());
    let (mut reply, mut bytes) = (soon(net.call(server.call("trickle"))).await.unwrap(), 0);
    while bytes < TRICKLE_BYTES {
        bytes += soon(reply.next()).await.unwrap().unwrap().len();
    }
    assert!(tap.0.answers.load(SeqCst) > TRICKLE_BYTES / 4);
}

/// A fellow's calls in the thin framing, and in HTTP/2.
const FRAMINGS: [(Lane, Route); 2] = [(Lane::Log, Route::Log), (Lane::Copy, Route::Replica)];

#[tokio::test]
async fn a_connection_that_is_busy_either_way_is_not_taken_for_dead() {
    for (lane, route) in FRAMINGS {
        stay_busy(lane, route).await;
    }
}

async fn stay_busy(lane: Lane, route: Route) {
    let server = Server::start(Limits::default());
    let tap = Tap(Arc::new(Traffic { pause: Duration::from_millis(10), ..Traffic::default() }));
    let net = tap.net(NetOptions { dead_after: Duration::from_millis(600), ..peer(SEED) });
    // Each direction takes over two seconds, during which a pong would wait behind data.
    let call = Call { lane, route, ..server.call(vec![5; 3 << 20]) };
    assert_eq!(fetch(&net, call).await.map(|echo| echo.len()), Ok(3 << 20));
}

#[tokio::test]
async fn a_server_leaves_no_open_connection_at_a_frozen_peer() {
    let frozen = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let connect_timeout = Duration::from_millis(500);
    let net = HttpNet::new(NetOptions { connect_timeout, ..peer([2; 32]) });
    let address = frozen.local_addr().unwrap().to_string().into();
    let call = Call { address, ..Server::start(Limits::default()).call("anyone?") };
    assert!(matches!(fetch(&net, call).await, Err(NetError::Unreachable(_))));
    let (left, _) = frozen.accept().await.unwrap();
    until(|| left.peer_addr().is_err()).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_read_takes_a_new_connection_when_a_firewall_has_forgotten_the_idle_one() {
    use socket2::{SockFilter, SockRef};
    const RETURN: u16 = 6;

    let (server, firewall) =
        (Server::start(Limits::default()), listen(([127, 0, 0, 1], 0).into()).unwrap());
    let address = firewall.local_addr().unwrap().to_string().into();
    let call = Call { address, lane: Lane::History, route: Route::Trunk, ..server.call("page") };
    let ((sender, mut passed), beyond) = (tokio::sync::mpsc::unbounded_channel(), server.address);
    let _relay = Task::spawn(async move {
        while let Ok((mut caller, _)) = firewall.accept().await {
            sender.send(SockRef::from(&caller).try_clone().unwrap()).unwrap();
            let mut callee = guildhall_net::connect_tcp(beyond).await.unwrap();
            tokio::spawn(async move { copy_bidirectional(&mut caller, &mut callee).await });
        }
    });
    // No connection is taken for dead while the test runs.
    let net = HttpNet::new(NetOptions { dead_after: Duration::from_secs(600), ..peer([2; 32]) });
    assert_eq!(fetch(&net, call.clone()).await.unwrap(), b"page");
    // Its kernel now drops each packet that arrives.
    passed.recv().await.unwrap().attach_filter(&[SockFilter::new(RETURN, 0, 0, 0)]).unwrap();
    assert_eq!(fetch(&net, call).await.unwrap(), b"page");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_backlog_that_a_cut_makes_is_no_sign_of_life() {
    for (lane, route) in FRAMINGS {
        upload_into_a_cut(lane, route).await;
    }
}

#[cfg(target_os = "linux")]
async fn upload_into_a_cut(lane: Lane, route: Route) {
    use socket2::{SockFilter, SockRef};
    const RETURN: u16 = 6;

    let (server, firewall) =
        (Server::start(Limits::default()), listen(([127, 0, 0, 1], 0).into()).unwrap());
    let address: Arc<str> = firewall.local_addr().unwrap().to_string().into();
    let call = |body: Vec<u8>| Call { address: address.clone(), lane, route, ..server.call(body) };
    let net = HttpNet::new(NetOptions { dead_after: Duration::from_secs(600), ..peer(SEED) });
    let first = tokio::spawn(net.call(call(vec![1])));
    let (mut caller, _) = firewall.accept().await.unwrap();
    let socket = SockRef::from(&caller).try_clone().unwrap();
    let mut callee = guildhall_net::connect_tcp(server.address).await.unwrap();
    let _relay =
        Task::spawn(async move { drop(copy_bidirectional(&mut caller, &mut callee).await) });
    first.await.unwrap().unwrap().count().await;
    // Its kernel now drops each packet that arrives, and those that are on their way do.
    socket.attach_filter(&[SockFilter::new(RETURN, 0, 0, 0)]).unwrap();
    sleep(Duration::from_millis(500)).await;
    let before = net.progress(&address);
    let _upload = Task::spawn(net.call(call(vec![5; 3 << 20])).map(drop));
    sleep(Duration::from_millis(500)).await;
    assert_eq!(net.progress(&address), before);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn the_wait_of_a_connection_for_a_cut_to_end_is_no_round_trip() {
    use socket2::{SockFilter, SockRef};
    const RETURN: u16 = 6;

    let (server, firewall) =
        (Server::start(Limits::default()), listen(([127, 0, 0, 1], 0).into()).unwrap());
    let address: Arc<str> = firewall.local_addr().unwrap().to_string().into();
    SockRef::from(&firewall).attach_filter(&[SockFilter::new(RETURN, 0, 0, 0)]).unwrap();
    let (net, began) = (HttpNet::new(peer(SEED)), tokio::time::Instant::now());
    let call = tokio::spawn(net.call(Call { address: address.clone(), ..server.call(vec![1]) }));
    sleep(Duration::from_millis(500)).await;
    SockRef::from(&firewall).detach_filter().unwrap();
    let (mut caller, _) = firewall.accept().await.unwrap();
    let waited = began.elapsed();
    let mut callee = guildhall_net::connect_tcp(server.address).await.unwrap();
    let _relay =
        Task::spawn(async move { drop(copy_bidirectional(&mut caller, &mut callee).await) });
    call.await.unwrap().unwrap().count().await;
    assert!(waited >= Duration::from_secs(1), "TCP repeats a lost first packet after a second");
    assert!(net.round_trip(&address).unwrap() <= began.elapsed() - Duration::from_secs(1));
}

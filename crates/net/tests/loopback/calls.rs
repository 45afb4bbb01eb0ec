//! Who may call whom, and how calls share connections.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use futures::StreamExt;
use futures::future::join_all;
use guildhall_host::{Call, Lane, NetError, Route};
use guildhall_net::{HttpNet, Identity, Limits, NetOptions};

use crate::fixture::*;

#[test]
fn an_identity_is_the_seeds_ed25519_key() {
    let pair = Ed25519KeyPair::from_seed_unchecked(&SEED).unwrap();
    assert_eq!(Identity::new(&SEED).key(), pair.public_key().as_ref());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn bytes_arrive_whole_on_every_lane() {
    let server = Server::start(Limits::default());
    for net in [user(), http_user(), HttpNet::new(peer([2; 32]))] {
        for lane in [Lane::Live, Lane::History, Lane::Log] {
            for size in [0, 1, 16_384, 65_536, Route::Client.request_bytes_max()] {
                let body: Vec<u8> = (0..size).map(|at| (at % 251) as u8).collect();
                let echo = fetch(&net, Call { lane, ..server.call(body.clone()) }).await;
                assert!(echo.unwrap() == body, "{lane:?} {size}");
            }
            let mixed = fetch(&net, Call { lane, ..server.call("mixed") }).await;
            assert!(mixed.unwrap() == mixed_chunks().concat());
        }
    }
}

#[tokio::test]
async fn a_user_is_handed_a_live_reply_16_kib_at_a_time() {
    let (server, net) = (Server::start(Limits::default()), http_user());
    let reply = guildhall_host::Net::call(&net, server.call(vec![0; 60_000])).await.unwrap();
    let sizes: Vec<_> = reply.map(|chunk| chunk.unwrap().len()).collect().await;
    assert_eq!(sizes.iter().sum::<usize>(), 60_000);
    assert!(sizes.iter().all(|size| *size <= 16 << 10), "{sizes:?}");
}

#[tokio::test]
async fn a_server_with_another_key_gets_nothing_but_the_hello() {
    let (server, tap) = (Server::start(Limits::default()), Tap::default());
    let net = tap.net(peer([2; 32]));
    let call = Call { server: Identity::new(&[3; 32]).key(), ..server.call("secret") };
    assert_eq!(fetch(&net, call).await, Err(NetError::WrongKey));
    until(|| tap.closed() == 1).await;
    assert_eq!(tap.0.flights.load(SeqCst), 1);
    assert_eq!(server.script.handled.load(SeqCst), 0);
}

#[tokio::test]
async fn the_first_request_travels_with_the_end_of_the_handshake() {
    let (server, tap) = (Server::start(Limits::default()), Tap::default());
    let net = tap.net(NetOptions::user());
    let call = tokio::spawn(guildhall_host::Net::call(&net, server.call("hold")));
    let flights_when_handled = async {
        while server.script.handled.load(SeqCst) == 0 {
            tokio::task::yield_now().await;
        }
        tap.0.flights.load(SeqCst)
    };
    assert_eq!(soon(flights_when_handled).await, 2);
    assert!(call.await.unwrap().is_ok());
}

#[tokio::test]
async fn each_route_admits_only_its_callers() {
    let server = Server::start(Limits::default());
    let callers = [
        (None, &[Route::Client][..]),
        (Some([2; 32]), &[Route::Client, Route::Server]),
        (Some(SEED), &[Route::Client, Route::Server, Route::Log, Route::Replica, Route::Sibling]),
    ];
    for (seed, allowed) in callers {
        let net = HttpNet::new(seed.map_or_else(NetOptions::user, peer));
        let key = seed.map(|seed| Identity::new(&seed).key().to_vec()).unwrap_or_default();
        for route in [Route::Log, Route::Replica, Route::Sibling, Route::Server, Route::Client] {
            let result = fetch(&net, Call { route, ..server.call("caller") }).await;
            if allowed.contains(&route) {
                assert_eq!(result, Ok(key.clone()));
            } else {
                assert_refused(result, "403");
            }
        }
    }
    assert_eq!(server.script.handled.load(SeqCst), 8);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_fellow_calls_the_logs_on_their_lane_and_may_send_more_than_a_window() {
    let server = Server::start(Limits::default());
    let call = |body: Vec<u8>| Call { lane: Lane::Log, route: Route::Log, ..server.call(body) };
    for stranger in [user(), HttpNet::new(peer([2; 32]))] {
        assert!(fetch(&stranger, call(vec![1])).await.is_err());
    }
    assert_eq!(server.script.handled.load(SeqCst), 0);
    let fellow = HttpNet::new(peer(SEED));
    for size in [0, 1, 17 << 20] {
        assert_eq!(fetch(&fellow, call(vec![5; size])).await.map(|echo| echo.len()), Ok(size));
    }
}

#[tokio::test]
async fn a_server_calls_private_addresses_only_for_its_replicas() {
    let (server, tap) = (Server::start(Limits::default()), Tap::default());
    let net = tap.net(NetOptions::server(Identity::new(&SEED)));
    for host in ["127.0.0.1", "localhost", "[::ffff:127.0.0.1]"] {
        let address = format!("{host}:{}", server.address.port()).into();
        let call = Call { address, route: Route::Server, ..server.call("hint") };
        assert_eq!(fetch(&net, call).await, Err(NetError::Forbidden), "{host}");
    }
    assert_eq!(tap.dialled(), 0);
    assert!(fetch(&net, Call { route: Route::Replica, ..server.call("vote") }).await.is_ok());
    assert_eq!(fetch(&net, server.call("hint")).await, Err(NetError::Forbidden));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn racing_calls_open_one_connection_for_each_lane() {
    let (server, tap) = (Server::start(Limits::default()), Tap::default());
    let net = std::sync::Arc::new(tap.net(NetOptions::user()));
    let calls = (0..1500).map(|index| {
        let lane = [Lane::Live, Lane::History, Lane::Log][index % 3];
        let (net, call) = (net.clone(), Call { lane, ..server.call(index.to_string()) });
        tokio::spawn(async move { fetch(&net, call).await })
    });
    for (index, echo) in join_all(calls).await.into_iter().enumerate() {
        assert_eq!(echo.unwrap(), Ok(index.to_string().into_bytes()));
    }
    assert_eq!(tap.dialled(), 3);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_connection_between_replicas_holds_and_cancels_many_calls() {
    let (server, tap) = (Server::start(Limits::default()), Tap::default());
    let net = tap.net(peer(SEED));
    let kept = hold(&net, &server).await;
    let replies = join_all((0..30_000).map(|_| hold(&net, &server))).await;
    assert_eq!(fetch(&net, server.call("among")).await, Ok(b"among".into()));
    assert_eq!(server.script.open_responses(), 30_001);
    drop(replies);
    until(|| server.script.open_responses() == 1).await;
    assert_eq!(fetch(&net, server.call("after")).await, Ok(b"after".into()));
    assert_eq!(tap.dialled(), 1);
    drop(kept);
}

#[tokio::test]
async fn a_full_pool_closes_an_unused_connection_and_never_a_busy_one() {
    let (server, tap) = (Server::start(Limits::default()), Tap::default());
    let net = tap.net(NetOptions { connections_max: 1, ..NetOptions::user() });
    let other_lane = Call { lane: Lane::Log, ..server.call("other") };
    let reply = hold(&net, &server).await;
    assert!(matches!(fetch(&net, other_lane.clone()).await, Err(NetError::Unreachable(_))));
    drop(reply);
    assert!(fetch(&net, other_lane).await.is_ok());
    until(|| tap.closed() == 1).await;
}

#[tokio::test]
async fn an_idle_connection_closes_and_the_next_call_opens_another() {
    let (server, tap) = (Server::start(Limits::default()), Tap::default());
    let idle_after = Duration::from_millis(1);
    let net = tap.net(NetOptions {
        idle_after,
        dead_after: Duration::from_secs(6),
        ..NetOptions::user()
    });
    assert!(fetch(&net, server.call("first")).await.is_ok());
    until(|| tap.closed() == 1).await;
    assert!(fetch(&net, server.call("second")).await.is_ok());
    assert_eq!(tap.dialled(), 2);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn connections_come_from_the_chosen_address() {
    let server = Server::start(Limits::default());
    let listener = guildhall_net::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap().to_string().into();
    let source_ip = Some([127, 0, 0, 9].into());
    let net = HttpNet::new(NetOptions { source_ip, ..NetOptions::user() });
    let seen = async { listener.accept().await.unwrap().1.ip() };
    let (_, seen) = tokio::join!(fetch(&net, Call { address, ..server.call("") }), soon(seen));
    assert_eq!(Some(seen), source_ip);
}

//! Strangers who want twice as many connections as a listener has.

use futures::{FutureExt, StreamExt};
use guildhall_host::{Net, Reply};
use guildhall_net::{HttpNet, Limits, NetOptions, connect_tcp};

use crate::fixture::*;

const LIMIT: u8 = 64;

fn start() -> Server {
    Server::start(Limits { connections_max: LIMIT.into(), ..Limits::default() })
}

/// Holds a call, if the server lets it.
async fn try_hold(options: NetOptions, server: &Server) -> Option<Reply> {
    soon(HttpNet::new(options).call(server.call("hold"))).await.ok()
}

fn is_open(reply: &mut Reply) -> bool {
    reply.next().now_or_never().is_none()
}

#[tokio::test]
async fn known_servers_and_replicas_stay_and_get_in_whatever_strangers_hold() {
    for kind in ["sockets", "calls", "keys"] {
        let server = start();
        let mut trunk = hold(&HttpNet::new(peer([2; 32])), &server).await;
        let mut tail = hold(&user(), &server).await;
        let (mut sockets, mut replies) = (Vec::new(), Vec::new());
        for stranger in 0..2 * LIMIT {
            match kind {
                "sockets" => sockets.push(connect_tcp(server.address).await.unwrap()),
                "calls" => replies.push(try_hold(NetOptions::user(), &server).await),
                _ => replies.push(try_hold(peer([100 + stranger; 32]), &server).await),
            }
        }
        for seed in [[3; 32], [4; 32], SEED] {
            replies.push(Some(hold(&HttpNet::new(peer(seed)), &server).await));
        }
        assert!(is_open(&mut trunk) && is_open(&mut tail), "with {kind}");
        drop((sockets, replies));
        soon(async { while fetch(&user(), server.call("again")).await.is_err() {} }).await;
    }
}

#[tokio::test]
async fn a_user_takes_the_place_of_the_one_who_has_been_idle_longest() {
    let (server, mut users) = (start(), Vec::new());
    for _ in 0..59 {
        let tap = Tap::default();
        let net = tap.net(NetOptions::user());
        fetch(&net, server.call("once")).await.unwrap();
        users.push((tap, net));
    }
    fetch(&users[0].1, server.call("twice")).await.unwrap();
    let _newcomers = (hold(&user(), &server).await, hold(&user(), &server).await);
    until(|| users[1].0.closed() + users[2].0.closed() == 2).await;
    assert_eq!(users.iter().map(|(tap, _)| tap.closed()).sum::<usize>(), 2);
}

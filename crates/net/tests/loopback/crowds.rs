//! A crowd waits before the handshake, in a line of its own.

use std::sync::atomic::Ordering::SeqCst;

use guildhall_host::{Lane, Net, NetError, Stage};
use guildhall_net::Limits;
use guildhall_protocol::{GroupId, Request};

use crate::fixture::*;

#[tokio::test]
async fn other_groups_users_pass_a_crowd_whose_group_has_a_backlog() {
    let server = Server::start(Limits::default());
    let join = |group| {
        server.call(Request::Chain { group: GroupId(group), known: 0, last: None }.to_bytes())
    };
    fetch(&user(), join(CROWDED)).await.unwrap();
    server.script.has_backlog.store(true, SeqCst);

    let (nets, address) = (Vec::from_iter((0..200).map(|_| user())), server.address.to_string());
    let crowd = Vec::from_iter(nets.iter().map(|net| tokio::spawn(net.call(join(CROWDED)))));
    let stages = || nets.iter().map(|net| net.stage(&address, Lane::Live).map(|it| *it.borrow()));
    until(|| stages().all(|it| matches!(it, Some(Stage::InLine | Stage::Open)))).await;
    for other in [join([8; 32]), join([8; 32]), server.call("a write")] {
        fetch(&user(), other).await.unwrap();
    }
    assert_eq!(server.script.handled.load(SeqCst), 4);

    server.script.has_backlog.store(false, SeqCst);
    for call in crowd {
        assert!(soon(call).await.unwrap().is_ok());
    }
}

#[tokio::test]
async fn one_groups_tails_leave_an_eighth_of_the_users_places_to_others() {
    let server = Server::start(Limits { connections_max: 128, ..Limits::default() });
    server.script.holds_all.store(true, SeqCst);
    let follow = async |group| {
        let request = Request::Chain { group: GroupId(group), known: 0, last: None };
        soon(user().call(server.call(request.to_bytes()))).await
    };
    let mut tails = Vec::new();
    let refusal = loop {
        match follow(CROWDED).await {
            Ok(tail) => tails.push(tail),
            Err(error) => break error,
        }
    };
    assert_eq!((tails.len(), refusal), (104, NetError::Crowded));
    for other in 100..110 {
        tails.push(follow([other; 32]).await.unwrap());
        assert_eq!(follow(CROWDED).await.err(), Some(NetError::Crowded));
    }
}

//! A crowd waits before the handshake, in a line of its own.

use std::sync::atomic::Ordering::SeqCst;

use guildhall_host::{Lane, Net, Stage};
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

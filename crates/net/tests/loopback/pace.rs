//! Answers to another server leave in a few writes, and none is left behind.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::StreamExt;
use guildhall_host::Net;
use guildhall_net::{Limits, NetOptions};
use tokio::time::Instant;

use crate::fixture::*;

/// Reads a trickle on a warm connection. Returns how many pieces it came in, and how long it took.
async fn trickle(options: NetOptions) -> (usize, Duration) {
    // No ping or other timer comes to the aid of a send that was held and forgotten.
    let silence_timeout = Duration::from_secs(3600);
    let server = Server::start(Limits { silence_timeout, ..Limits::default() });
    let tap = Tap::default();
    let net = tap.net(NetOptions { dead_after: silence_timeout, ..options });
    fetch(&net, server.call("warm")).await.unwrap();
    let (before, began) = (tap.0.answers.load(SeqCst), Instant::now());
    let (mut reply, mut bytes) = (soon(net.call(server.call("trickle"))).await.unwrap(), 0);
    while bytes < TRICKLE_BYTES {
        bytes += soon(reply.next()).await.unwrap().unwrap().len();
    }
    (tap.0.answers.load(SeqCst) - before, began.elapsed())
}

#[tokio::test]
async fn a_server_is_sent_at_most_two_writes_in_two_milliseconds() {
    let (pieces, took) = trickle(peer([2; 32])).await;
    // The first and last windows are partial, and the relay splits a write at 16 KiB.
    assert!(pieces <= took.as_millis() as usize + 8, "{pieces} pieces in {took:?}");
}

#[tokio::test]
async fn a_user_is_sent_each_answer_at_once() {
    let (pieces, _) = trickle(NetOptions::user()).await;
    assert!(pieces > TRICKLE_BYTES / 4, "{pieces} pieces");
}

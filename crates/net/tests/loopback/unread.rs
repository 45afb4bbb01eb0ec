//! Callers who make a listener hold bytes, by not reading or by sending what nobody reads.

use std::future::poll_fn;
use std::time::Duration;

use futures::future::{join_all, select_all};
use futures::{FutureExt, StreamExt};
use guildhall_host::Net;
use guildhall_net::{HttpNet, Limits, WebOptions};
use rustls::pki_types::PrivateKeyDer;
use rustls::sign::CertifiedKey;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;

use crate::fixture::*;
use crate::limits::{plain_client, plain_tls, post};

const UNSENT_BYTES_MAX: usize = 4 << 20;

/// Nothing is dropped for its age.
fn limits() -> Limits {
    let (stall_timeout, silence_timeout) = (Duration::from_secs(600), Duration::from_secs(600));
    Limits {
        unsent_bytes_max: UNSENT_BYTES_MAX,
        stall_timeout,
        silence_timeout,
        ..Limits::default()
    }
}

fn fresh_key() -> Option<CertifiedKey> {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let certificate = rcgen::CertificateParams::default().self_signed(&key).unwrap();
    let key = PrivateKeyDer::Pkcs8(key.serialize_der().into());
    let signer = rustls::crypto::aws_lc_rs::sign::any_supported_type(&key).unwrap();
    Some(CertifiedKey::new(vec![certificate.into()], signer))
}

/// Its kernel takes little on its behalf.
async fn narrow_socket(server: &Server) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    socket.connect(server.address).await.unwrap()
}

#[tokio::test]
async fn another_servers_further_calls_wait_and_any_number_may_be_cancelled() {
    let (server, tap) = (Server::start(Limits::default()), Tap::default());
    let net = tap.net(peer([2; 32]));
    let _kept = hold(&net, &server).await;
    for _ in 0..30 {
        let replies = join_all((1..8192).map(|_| hold(&net, &server))).await;
        let mut extra = tokio::spawn(net.call(server.call("extra")));
        assert!(timeout(Duration::from_millis(20), &mut extra).await.is_err());
        drop(replies);
        assert!(soon(extra).await.unwrap().is_ok());
        until(|| server.script.open_responses() == 1).await;
    }
    assert_eq!(tap.dialled(), 1);
}

#[tokio::test]
async fn callers_who_read_no_refusal_are_closed_and_nobody_else() {
    let server = Server::start(limits());
    let mut trunk = hold(&HttpNet::new(peer([2; 32])), &server).await;
    let flood = async || -> std::io::Result<()> {
        let mut tls = plain_tls(narrow_socket(&server).await, fresh_key()).await;
        tls.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await?;
        // Whole calls for the path `/`, at the authority `x`.
        let call =
            |id: u32| [&[0, 0, 6, 1, 5], &id.to_be_bytes()[..], b"\x83\x87\x84\x01\x01x"].concat();
        for first in (1..).step_by(1024) {
            tls.write_all(&Vec::from_iter((first..first + 1024).step_by(2).flat_map(call))).await?;
        }
        Ok(())
    };
    let (closed, _, _others) = soon(select_all((0..16).map(|_| flood().boxed_local()))).await;
    assert!(closed.is_err() && trunk.next().now_or_never().is_none());
    assert_eq!(fetch(&user(), server.call("still")).await.unwrap(), b"still");
}

#[tokio::test]
async fn answers_that_are_not_read_are_held_only_up_to_a_limit() {
    const ANSWER_BYTES: usize = 200_000;
    let (server, mut unread) = (Server::start(limits()), Vec::new());
    let mut tail = hold(&user(), &server).await;
    for _ in 0..40 {
        let (mut sender, _) = plain_client(&server, None).await;
        let (response, mut body) = sender.send_request(post().body(()).unwrap(), false).unwrap();
        body.send_data(vec![0; ANSWER_BYTES].into(), true).unwrap();
        unread.push(soon(response).await.unwrap());
    }
    until(|| server.script.open_responses() <= 1 + UNSENT_BYTES_MAX / ANSWER_BYTES).await;
    assert!(server.script.open_responses() > 10 && tail.next().now_or_never().is_none());
    // One who reads has more under way than any of the others, and has not waited as long.
    assert_eq!(fetch(&user(), server.call(vec![0; 1 << 20])).await.unwrap().len(), 1 << 20);
}

#[tokio::test]
async fn so_are_those_for_browsers() {
    let server = crate::web::start(WebOptions { limits: limits(), ..WebOptions::default() });
    let mut unread = Vec::new();
    for count in 1..=12 {
        let mut socket = narrow_socket(&server).await;
        let head = "POST /v1/client HTTP/1.1\r\nhost: here\r\ncontent-length: 1000000\r\n\r\n";
        socket.write_all(&[head.as_bytes(), &[0; 1_000_000]].concat()).await.unwrap();
        until(|| server.script.handled.load(std::sync::atomic::Ordering::SeqCst) == count).await;
        unread.push(socket);
    }
    until(|| server.script.open_responses() <= 4).await;
}

#[tokio::test]
async fn a_stripes_body_is_not_kept_and_nor_is_one_whose_request_never_comes() {
    let stripe = |number| {
        let request = post().uri("https://server/v1/stripe").header("early", 1);
        request.header("pieces", number).body(()).unwrap()
    };
    let server = Server::start(Limits { request_timeout: Duration::from_secs(600), ..limits() });
    let (mut sender, _) = plain_client(&server, fresh_key()).await;
    let mut stripes = Vec::new();
    // More than the connection's window, which opens again only for what the server has let go of.
    for number in 1..=20 {
        let (response, mut body) = sender.send_request(stripe(number), false).unwrap();
        let mut left = 1 << 20;
        while left > 0 {
            body.reserve_capacity(left);
            let room = soon(poll_fn(|context| body.poll_capacity(context))).await.unwrap().unwrap();
            body.send_data(vec![0; room].into(), false).unwrap();
            left -= room;
        }
        stripes.push((response, body));
    }

    let server = Server::start(Limits { request_timeout: Duration::from_millis(100), ..limits() });
    let (mut sender, _) = plain_client(&server, fresh_key()).await;
    assert_eq!(soon(sender.send_request(stripe(1), true).unwrap().0).await.unwrap().status(), 404);
}

#[test]
fn a_small_machine_has_lower_limits_and_a_large_one_the_usual() {
    let usual = Limits { connections_max: 200_000, ..Limits::default() };
    let figures = |it: Limits| {
        [
            it.connections_max,
            it.calls_max,
            it.request_buffer_bytes_max >> 20,
            it.unsent_bytes_max >> 20,
        ]
    };
    assert_eq!(figures(usual.within_memory(1 << 30)), [16_384, 32_768, 128, 256]);
    assert_eq!(figures(usual.within_memory(16 << 30)), [200_000, 500_000, 256, 512]);
}

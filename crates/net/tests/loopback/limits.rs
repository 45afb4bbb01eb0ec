//! What a caller who ignores the rules gets.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use guildhall_host::{Call, Net, NetError, Route};
use guildhall_net::{HttpNet, Identity, Limits, NetOptions, connect_tcp};
use h2::SendStream;
use h2::client::{ResponseFuture, SendRequest};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, DigitallySignedStruct, Error, SignatureScheme};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;

use crate::fixture::*;

#[derive(Debug)]
struct TrustAnyone;

type Checked = Result<HandshakeSignatureValid, Error>;

impl ServerCertVerifier for TrustAnyone {
    fn verify_server_cert(
        &self,
        _: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Checked {
        unreachable!()
    }

    fn verify_tls13_signature(
        &self,
        _: &[u8],
        _: &CertificateDer,
        _: &DigitallySignedStruct,
    ) -> Checked {
        Ok(HandshakeSignatureValid::assertion())
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }
}

/// An ordinary TLS client.
pub async fn plain_tls(socket: TcpStream, certified: Option<CertifiedKey>) -> TlsStream<TcpStream> {
    let config = ClientConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .unwrap()
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(TrustAnyone));
    let config = match certified {
        Some(certified) => {
            config.with_client_cert_resolver(Arc::new(SingleCertAndKey::from(certified)))
        }
        None => config.with_no_client_auth(),
    };
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    connector.connect(socket.peer_addr().unwrap().ip().into(), socket).await.unwrap()
}

/// An ordinary HTTP/2 client, and the server's certificate.
pub async fn plain_client(
    server: &Server,
    certified: Option<CertifiedKey>,
) -> (SendRequest<Bytes>, CertificateDer<'static>) {
    let tls = plain_tls(connect_tcp(server.address).await.unwrap(), certified).await;
    let certificate = tls.get_ref().1.peer_certificates().unwrap()[0].clone();
    let (sender, connection) = h2::client::handshake(tls).await.unwrap();
    tokio::spawn(connection);
    (sender, certificate)
}

/// Starts a request and leaves its body unfinished.
fn begin(
    sender: &mut SendRequest<Bytes>,
    request: http::request::Builder,
    bytes: usize,
) -> (ResponseFuture, SendStream<Bytes>) {
    let (response, mut body) = sender.send_request(request.body(()).unwrap(), false).unwrap();
    body.send_data(vec![0; bytes].into(), false).unwrap();
    (response, body)
}

pub fn post() -> http::request::Builder {
    http::Request::post("https://server/v1/client")
}

async fn status((response, _body): (ResponseFuture, SendStream<Bytes>)) -> u16 {
    soon(response).await.unwrap().status().as_u16()
}

/// Shows `certificate` without having its key.
fn borrowed(certificate: CertificateDer<'static>) -> CertifiedKey {
    let other = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let other = PrivateKeyDer::Pkcs8(other.serialize_der().into());
    let signer = rustls::crypto::aws_lc_rs::sign::any_supported_type(&other).unwrap();
    CertifiedKey::new(vec![certificate], signer)
}

#[tokio::test]
async fn a_copied_certificate_proves_nothing_at_either_end() {
    let server = Server::start(Limits::default());
    let (_, certificate) = plain_client(&server, None).await;
    let (mut sender, _) = plain_client(&server, Some(borrowed(certificate.clone()))).await;
    let request = http::Request::post("https://server/v1/replica").body(()).unwrap();
    assert!(soon(async { sender.send_request(request, true)?.0.await }).await.is_err());
    assert_eq!(server.script.handled.load(SeqCst), 0);

    let resolver = Arc::new(SingleCertAndKey::from(borrowed(certificate)));
    let config = rustls::ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_no_client_auth()
        .with_cert_resolver(resolver);
    let listener = guildhall_net::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap().to_string().into();
    let impostor = async {
        let socket = listener.accept().await.unwrap().0;
        tokio_rustls::TlsAcceptor::from(Arc::new(config)).accept(socket).await
    };
    let net = user();
    let (result, accepted) =
        tokio::join!(fetch(&net, Call { address, ..server.call("x") }), impostor);
    assert!(
        matches!(&result, Err(NetError::Unreachable(why)) if why.contains("BadSignature")),
        "{result:?}"
    );
    assert!(accepted.is_err());
}

#[tokio::test]
async fn bad_requests_are_refused_before_they_end() {
    let server = Server::start(Limits::default());
    let (mut sender, _) = plain_client(&server, None).await;
    let over = Route::Client.request_bytes_max() + 1;
    assert_eq!(status(begin(&mut sender, post().header("content-length", over), 1)).await, 413);
    assert_eq!(status(begin(&mut sender, post(), over)).await, 413);
    assert_eq!(status(begin(&mut sender, post().method("PUT"), 1)).await, 405);
    assert_eq!(status(begin(&mut sender, post().uri("https://server/v2"), 1)).await, 404);
    assert_eq!(fetch(&user(), server.call(vec![0; over])).await, Err(NetError::Oversized(over)));
    assert_eq!(server.script.handled.load(SeqCst), 0);
}

#[tokio::test]
async fn an_unfinished_request_times_out() {
    let request_timeout = Duration::from_millis(100);
    let server = Server::start(Limits { request_timeout, ..Limits::default() });
    let (mut sender, _) = plain_client(&server, None).await;
    assert_eq!(status(begin(&mut sender, post(), 10)).await, 408);
}

#[tokio::test]
async fn a_full_request_buffer_refuses_large_requests_only() {
    let (request_buffer_bytes_max, request_timeout) = (50_000, Duration::from_secs(120));
    let server =
        Server::start(Limits { request_buffer_bytes_max, request_timeout, ..Limits::default() });
    let (mut sender, _) = plain_client(&server, None).await;
    let (first, second) = (begin(&mut sender, post(), 40_000), begin(&mut sender, post(), 40_000));
    let (refused, waiting) = soon(futures::future::select(first.0, second.0)).await.factor_first();
    assert_eq!(refused.unwrap().status(), 503);
    let net = user();
    assert!(fetch(&net, server.call(vec![0; 4096])).await.is_ok());
    assert_refused(fetch(&net, server.call(vec![0; 60_000])).await, "503");
    let replica = Call { route: Route::Replica, ..server.call(vec![0; 5 << 20]) };
    assert!(fetch(&HttpNet::new(peer(SEED)), replica).await.is_ok());
    drop((waiting, first.1, second.1));
    soon(async { while fetch(&net, server.call(vec![0; 50_000])).await.is_err() {} }).await;
}

#[tokio::test]
async fn calls_past_the_cap_are_refused_except_from_replicas() {
    let server = Server::start(Limits { calls_max: 1, ..Limits::default() });
    let net = user();
    let reply = hold(&net, &server).await;
    assert_refused(fetch(&net, server.call("more")).await, "503");
    assert!(fetch(&HttpNet::new(peer(SEED)), server.call("more")).await.is_ok());
    drop(reply);
    until(|| server.script.open_responses() == 0).await;
    assert!(fetch(&net, server.call("more")).await.is_ok());
}

#[tokio::test]
async fn one_key_has_one_limit_on_all_its_connections() {
    let server = Server::start(Limits { key_calls_max: 3, ..Limits::default() });
    let nets = [2, 2, 2, 3].map(|seed| HttpNet::new(peer([seed; 32])));
    let mut replies = futures::future::join_all([0, 0, 1].map(|at| hold(&nets[at], &server))).await;
    assert_refused(fetch(&nets[2], server.call("more")).await, "503");
    assert!(fetch(&nets[3], server.call("another key")).await.is_ok());
    replies.pop();
    soon(async { while fetch(&nets[2], server.call("room")).await.is_err() {} }).await;
}

#[tokio::test]
async fn greedy_peers_leave_half_of_the_calls_to_modest_ones() {
    let server = Server::start(Limits { calls_max: 200, ..Limits::default() });
    let (greedy, mut replies) = (HttpNet::new(peer([2; 32])), Vec::new());
    while let Ok(reply) = soon(greedy.call(server.call("hold"))).await {
        replies.push(reply);
    }
    assert_eq!(replies.len(), 16 + 100);
    let modest = user();
    let _replies = futures::future::join_all((0..16).map(|_| hold(&modest, &server))).await;
    assert_refused(fetch(&modest, server.call("more")).await, "503");
}

#[tokio::test]
async fn a_user_whose_connection_is_full_of_tails_opens_another() {
    let (server, tap) = (Server::start(Limits::default()), Tap::default());
    let net = tap.net(NetOptions::user());
    let tails = (0..Limits::default().anonymous_calls_max).map(|_| hold(&net, &server));
    let _tails = futures::future::join_all(tails).await;
    assert!(soon(fetch(&net, server.call("a write"))).await.is_ok());
    assert_eq!(tap.dialled(), 2);
}

#[tokio::test]
async fn a_user_who_opens_more_tails_at_once_than_a_connection_holds_gets_them_all() {
    let (server, tap) = (Server::start(Limits::default()), Tap::default());
    let net = tap.net(NetOptions::user());
    // Each task's result keeps its tail open.
    let _tails = Vec::from_iter((0..300).map(|_| tokio::spawn(net.call(server.call("hold")))));
    let open = || server.script.open_responses();
    until(|| open() >= Limits::default().anonymous_calls_max as usize).await;
    let all = tokio::time::timeout(Duration::from_secs(3), until(|| open() == 300)).await;
    assert!(all.is_ok(), "{} of 300 tails are open, on {} connection", open(), tap.dialled());
}

#[tokio::test]
async fn a_users_call_does_not_wait_for_calls_that_nobody_polls() {
    for (request, dialled) in [("short", 1..=1), ("hold", 3..=6)] {
        let (server, tap) = (Server::start(Limits::default()), Tap::default());
        let net = tap.net(NetOptions::user());
        let mut parked = Vec::from_iter((0..700).map(|_| net.call(server.call(request))));
        parked.iter_mut().for_each(|call| assert!(call.now_or_never().is_none()));
        assert!(soon(fetch(&net, server.call("another"))).await.is_ok());
        assert!(soon(futures::future::try_join_all(parked)).await.is_ok());
        assert!(dialled.contains(&tap.dialled()), "{request}: {}", tap.dialled());
    }
}

#[tokio::test]
async fn a_users_further_calls_wait_for_a_place() {
    // Under 192, at which a user opens another connection. The thin framing has no setting for it.
    let (net, most) = (http_user(), 100);
    let server = Server::start(Limits { anonymous_calls_max: most, ..Limits::default() });
    let mut replies = futures::future::join_all((0..most).map(|_| hold(&net, &server))).await;
    let mut extra = tokio::spawn(net.call(server.call("extra")));
    assert!(fetch(&user(), server.call("someone else")).await.is_ok());
    assert!((&mut extra).now_or_never().is_none());
    replies.pop();
    assert!(soon(extra).await.unwrap().is_ok());
}

#[tokio::test]
async fn the_last_connections_are_kept_for_servers_and_then_replicas() {
    let server = Server::start(Limits { connections_max: 64, ..Limits::default() });
    let mut replies = Vec::new();
    for _ in 0..59 {
        replies.push(hold(&user(), &server).await);
    }
    assert!(fetch(&user(), server.call("one more")).await.is_err());
    for home in 2..6 {
        replies.push(hold(&HttpNet::new(peer([home; 32])), &server).await);
    }
    assert!(fetch(&HttpNet::new(peer([6; 32])), server.call("one more")).await.is_err());
    let replica = HttpNet::new(peer(SEED));
    let _reply = hold(&replica, &server).await;
    assert_eq!(fetch(&replica, server.call("caller")).await.unwrap(), Identity::new(&SEED).key());
    assert!(fetch(&HttpNet::new(peer(SEED)), server.call("past the cap")).await.is_err());
    replies.clear();
    soon(async { while fetch(&user(), server.call("room")).await.is_err() {} }).await;
}

#[tokio::test]
async fn silence_and_nonsense_instead_of_a_handshake_are_cut_off() {
    let handshake_timeout = Duration::from_millis(100);
    let server = Server::start(Limits { handshake_timeout, ..Limits::default() });
    for opening in [&b""[..], b"\x16\x03\x01\x02", b"GET / HTTP/1.1\r\n\r\n"] {
        let mut socket = connect_tcp(server.address).await.unwrap();
        socket.write_all(opening).await.unwrap();
        let alert_bytes = soon(socket.read_to_end(&mut Vec::new())).await.unwrap_or(0);
        assert!(alert_bytes <= 7);
    }
}

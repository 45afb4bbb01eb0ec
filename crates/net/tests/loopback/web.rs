//! The listener for browsers.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use guildhall_host::Task;
use guildhall_net::{
    Limits, StaticFile, WebCertificate, WebError, WebOptions, connect_tcp, listen, serve_web,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use crate::fixture::*;

pub fn start(mut options: WebOptions) -> Server {
    let page = StaticFile { content_type: "text/html", body: "<p>hall</p>".into() };
    options.files.insert("/".into(), page);
    let listener = listen(([127, 0, 0, 1], 0).into()).unwrap();
    let (address, script) = (listener.local_addr().unwrap(), Arc::<Script>::default());
    let task = Task::spawn(serve_web(listener, options, script.clone()).unwrap());
    Server { address, script, task }
}

async fn send(address: SocketAddr, line: &str, body: &str) -> TcpStream {
    let mut socket = connect_tcp(address).await.unwrap();
    let headers = format!("host: here\r\nconnection: close\r\ncontent-length: {}", body.len());
    socket
        .write_all(format!("{line} HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes())
        .await
        .unwrap();
    socket
}

#[tokio::test]
async fn plain_http_serves_files_and_the_client_route_only() {
    let server = start(WebOptions::default());
    let open = "access-control-allow-origin: *";
    for (line, body, expected) in [
        ("GET /?from=mail", "", &["200 OK", "default-src 'none'", "nosniff", "<p>hall</p>"][..]),
        ("HEAD /", "", &["200 OK", "content-length: 11"]),
        ("GET /../Cargo.toml", "", &["404"]),
        ("OPTIONS /v1/client", "", &["200 OK", open, "allow-methods: POST"]),
        ("POST /v1/client", "echo me", &["200 OK", open, "echo me"]),
        ("GET /v1/client", "", &["405", open]),
        ("POST /v1/server", "", &["404"]),
        ("POST /v1/replica", "", &["404"]),
    ] {
        let mut response = String::new();
        soon(send(server.address, line, body).await.read_to_string(&mut response)).await.unwrap();
        assert!(expected.iter().all(|part| response.contains(part)), "{line}: {response}");
    }
}

/// Unless an answer has this header, stock nginx holds it back until a buffer is full or it ends.
#[tokio::test]
async fn a_tail_asks_a_reverse_proxy_not_to_hold_it_back() {
    let server = start(WebOptions::default());
    let (mut socket, mut head) =
        (send(server.address, "POST /v1/client", "hold").await, String::new());
    while !head.ends_with("\r\n\r\n") {
        head.push(soon(socket.read_u8()).await.unwrap().into());
    }
    assert!(head.contains("200 OK"), "{head}");
    assert!(head.contains("x-accel-buffering: no"), "{head}");
}

#[tokio::test]
async fn a_browser_that_leaves_or_stops_reading_is_dropped() {
    let limits = Limits { stall_timeout: Duration::from_millis(300), ..Limits::default() };
    let server = start(WebOptions { limits, ..WebOptions::default() });
    let mut leaving = send(server.address, "POST /v1/client", "hold").await;
    leaving.read_u8().await.unwrap();
    assert_eq!(server.script.open_responses(), 1);
    drop(leaving);
    until(|| server.script.open_responses() == 0).await;

    let mut stalled = send(server.address, "POST /v1/client", "flood").await;
    stalled.read_u8().await.unwrap();
    until(|| server.script.open_responses() == 0).await;
    let mut rest = Vec::new();
    let _ = soon(stalled.read_to_end(&mut rest)).await;
    assert!(!rest.ends_with(b"0\r\n\r\n"), "a cut-off response looked whole");
}

#[tokio::test]
async fn a_connection_that_sends_no_request_is_closed() {
    let limits = Limits { handshake_timeout: Duration::from_millis(100), ..Limits::default() };
    let server = start(WebOptions { limits, ..WebOptions::default() });
    let mut socket = connect_tcp(server.address).await.unwrap();
    assert_eq!(soon(socket.read(&mut [0])).await.unwrap(), 0);
}

#[tokio::test]
async fn plain_http_is_refused_beyond_loopback() {
    // Never bound or listening, so its address is the unspecified one and nothing can reach it.
    let unbound = std::os::fd::AsFd::as_fd(&TcpSocket::new_v4().unwrap()).try_clone_to_owned();
    let listener = std::net::TcpListener::from(unbound.unwrap()).try_into().unwrap();
    let refused = serve_web(listener, WebOptions::default(), Arc::<Script>::default());
    assert!(matches!(refused, Err(WebError::NeedsCertificate)));
}

#[tokio::test]
async fn a_certificate_from_files_serves_http2() {
    let issued = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    let (chain, other) = (issued.cert.pem(), rcgen::KeyPair::generate().unwrap().serialize_pem());
    let read = |chain: &str, key: &str| {
        WebCertificate::from_pem(("chain.pem".as_ref(), chain), ("key.pem".as_ref(), key))
    };
    assert!(matches!(read(&other, &other), Err(WebError::Pem(..))));
    assert!(matches!(read(&chain, &other), Err(WebError::Certificate(_))));
    let certificate = Some(read(&chain, &issued.signing_key.serialize_pem()).unwrap());
    let server = start(WebOptions { certificate, ..WebOptions::default() });

    let mut roots = rustls::RootCertStore::empty();
    roots.add(issued.cert.der().clone()).unwrap();
    let mut config = rustls::ClientConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".into()];
    let socket = connect_tcp(server.address).await.unwrap();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let tls = connector.connect("localhost".try_into().unwrap(), socket).await.unwrap();
    let (mut sender, connection) = h2::client::handshake(tls).await.unwrap();
    tokio::spawn(connection);
    let request = http::Request::post("https://localhost/v1/client").body(()).unwrap();
    let (response, mut body) = sender.send_request(request, false).unwrap();
    body.send_data("hold".into(), true).unwrap();
    let mut reply = soon(response).await.unwrap().into_body();
    assert_eq!(soon(reply.data()).await.unwrap().unwrap(), "held");
    drop((reply, body));
    until(|| server.script.open_responses() == 0).await;
}

#[tokio::test]
async fn a_failed_handler_leaves_the_response_unfinished() {
    let server = start(WebOptions::default());
    for (body, finished) in [("fine", true), ("panic", false)] {
        let (mut socket, mut response) =
            (send(server.address, "POST /v1/client", body).await, Vec::new());
        let _ = soon(socket.read_to_end(&mut response)).await;
        assert_eq!(response.ends_with(b"\r\n0\r\n\r\n"), finished);
    }
}

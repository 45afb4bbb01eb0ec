//! What a listener does when it is busy, or holds too many unsent bytes.

use std::time::{Duration, Instant};

use futures::future::join_all;
use guildhall_host::{Lane, Net, NetError, Stage, Task};
use guildhall_net::Limits;
use h2::RecvStream;

use crate::fixture::*;
use crate::limits::{plain_client, post};

/// An echo of so many bytes, on a connection of its own, that moves only as it is read.
async fn answer(
    server: &Server,
    bytes: usize,
) -> Result<(RecvStream, impl Sized + use<>), h2::Error> {
    let (mut sender, connection) = plain_client(server, None).await;
    let (response, mut body) = sender.send_request(post().body(()).unwrap(), false)?;
    body.send_data(vec![7; bytes].into(), true)?;
    Ok((soon(response).await?.into_body(), (sender, connection)))
}

#[tokio::test]
async fn callers_of_a_busy_server_are_told_to_wait_and_get_in_on_the_same_connection() {
    let server = Server::start(Limits::default());
    let _busy = Task::spawn(async {
        loop {
            std::thread::sleep(Duration::from_millis(20));
            tokio::task::yield_now().await;
        }
    });
    let was_told = async |_| {
        let (net, address) = (user(), server.address.to_string());
        let told = async {
            let mut stage = net.stage(&address, Lane::Live).unwrap();
            *stage.wait_for(|it| matches!(it, Stage::InLine | Stage::Open)).await.unwrap()
        };
        let (answer, stage) = tokio::join!(fetch(&net, server.call("hello")), told);
        assert_eq!(answer.unwrap(), b"hello");
        stage == Stage::InLine
    };
    assert!(join_all((0..100).map(was_told)).await.contains(&true));
}

#[tokio::test]
async fn a_caller_who_is_turned_away_stays_away() {
    let server =
        Server::start(Limits { connections_max: 2, replica_connections: 1, ..Limits::default() });
    let (held, net, began) = (hold(&user(), &server).await, user(), Instant::now());

    assert_eq!(fetch(&net, server.call("hello")).await, Err(NetError::Crowded));
    drop(held);
    assert!(fetch(&net, server.call("again")).await.is_ok());
    assert!(began.elapsed() >= Duration::from_secs(4));
}

#[tokio::test]
async fn a_caller_who_keeps_reading_outlasts_later_ones_who_read_nothing() {
    const BYTES: usize = 1_000_000;
    let server = Server::start(Limits { unsent_bytes_max: 4 << 20, ..Limits::default() });
    let ((mut reading, _connection), mut unread) =
        (answer(&server, BYTES).await.unwrap(), Vec::new());
    let mut read = 0;
    while read < BYTES {
        let Some(Ok(chunk)) = soon(reading.data()).await else {
            panic!("the only caller who reads was closed, after {read} bytes");
        };
        read += chunk.len();
        drop(reading.flow_control().release_capacity(chunk.len()));
        if unread.len() < read / 25_000 {
            unread.push(answer(&server, 200_000).await);
        }
    }
}

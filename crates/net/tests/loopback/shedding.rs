//! Whom a listener closes when it holds too many unsent bytes.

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

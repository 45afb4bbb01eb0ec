//! Answers one call on an HTTP/2 stream.

use std::future::poll_fn;
use std::mem;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use guildhall_host::Response;
use h2::server::SendResponse;
use h2::{RecvStream, SendStream};
use http::{Request, StatusCode};
use tokio::task::coop::consume_budget;
use tokio::time::timeout;

use crate::gate::{Gate, Peer};

/// Small chunks are joined up to this size. Larger ones are sent without a copy.
const BATCH_BYTES: usize = 8 << 10;
const BATCH_CHUNKS_MAX: usize = 256;

/// The caller went away or stopped reading. Dropping the stream resets it.
struct Gone;

pub(crate) async fn answer(
    gate: Arc<Gate>,
    peer: Peer,
    request: Box<Request<RecvStream>>,
    mut respond: SendResponse<Bytes>,
) {
    // Boxed, so that a response that stays open for days does not keep room for reading.
    let admitted = Box::pin(async {
        let (head, mut body) = { request }.into_parts();
        let chunks = futures::stream::poll_fn(move |context| {
            body.poll_data(context).map_ok(|chunk| {
                let _ = body.flow_control().release_capacity(chunk.len());
                chunk
            })
        });
        gate.admit(&peer, head, chunks).await
    });
    match admitted.await {
        Ok(mut admitted) => {
            let _ = relay(&mut admitted.response, respond, gate.limits.stall_timeout).await;
        }
        Err(status) => drop(respond.send_response(head(status), true)),
    }
}

fn head(status: StatusCode) -> http::Response<()> {
    let mut head = http::Response::new(());
    *head.status_mut() = status;
    head
}

async fn relay(
    response: &mut Response,
    mut respond: SendResponse<Bytes>,
    stall_timeout: Duration,
) -> Result<(), Gone> {
    // The head waits for the first chunk. Sent alone, it would cost both ends a wake of its own.
    let mut batch = next_batch(response, |context| respond.poll_reset(context).map(drop)).await?;
    let stream = &mut respond.send_response(head(StatusCode::OK), false).or(Err(Gone))?;
    loop {
        let ReadyChunks { joined, last, ends } = batch;
        send(stream, joined, false, stall_timeout).await?;
        send(stream, last, ends, stall_timeout).await?;
        if ends {
            return Ok(());
        }
        consume_budget().await;
        batch = next_batch(response, |context| stream.poll_reset(context).map(drop)).await?;
    }
}

async fn next_batch(
    response: &mut Response,
    mut poll_reset: impl FnMut(&mut Context) -> Poll<()>,
) -> Result<ReadyChunks, Gone> {
    poll_fn(|context| match poll_reset(context) {
        Poll::Ready(()) => Poll::Ready(Err(Gone)),
        Poll::Pending => poll_batch(response, context).map(Ok),
    })
    .await
}

/// The chunks that were ready together.
#[derive(Default)]
struct ReadyChunks {
    joined: Bytes,
    last: Bytes,
    ends: bool,
}

fn poll_batch(response: &mut Response, context: &mut Context) -> Poll<ReadyChunks> {
    let (mut joined, mut batch) = (Vec::new(), ReadyChunks::default());
    for count in 0..BATCH_CHUNKS_MAX {
        match response.poll_next_unpin(context) {
            Poll::Ready(Some(chunk)) => {
                joined.extend_from_slice(&mem::replace(&mut batch.last, chunk));
            }
            Poll::Ready(None) => batch.ends = true,
            Poll::Pending if count == 0 => return Poll::Pending,
            Poll::Pending => break,
        }
        if batch.ends || joined.len() + batch.last.len() >= BATCH_BYTES {
            break;
        }
    }
    if !joined.is_empty() && batch.last.len() < BATCH_BYTES {
        joined.extend_from_slice(&batch.last);
        batch.last = joined.into();
    } else {
        batch.joined = joined.into();
    }
    Poll::Ready(batch)
}

/// Hands over only what the reader has room for, so nothing piles up behind a slow one.
async fn send(
    stream: &mut SendStream<Bytes>,
    mut bytes: Bytes,
    ends: bool,
    stall_timeout: Duration,
) -> Result<(), Gone> {
    if bytes.is_empty() && ends {
        return stream.send_data(bytes, true).map_err(|_| Gone);
    }
    while !bytes.is_empty() {
        stream.reserve_capacity(bytes.len().min(i32::MAX as usize));
        let mut room = stream.capacity();
        if room == 0 {
            let waiting = poll_fn(|context| stream.poll_capacity(context));
            let Ok(Some(Ok(more))) = Box::pin(timeout(stall_timeout, waiting)).await else {
                return Err(Gone);
            };
            room = more;
        }
        let piece = bytes.split_to(room.min(bytes.len()));
        stream.send_data(piece, ends && bytes.is_empty()).map_err(|_| Gone)?;
    }
    Ok(())
}

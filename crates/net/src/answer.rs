//! Answers one call on an HTTP/2 stream.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use h2::server::SendResponse;
use h2::{RecvStream, SendStream};
use http::{HeaderValue, Request, StatusCode};
use tokio::task::coop::consume_budget;
use tokio::time::timeout;

use crate::chunks::{Chunks, Gone};
use crate::deal::{Dealer, FRAMING_BYTES, Outlet};
use crate::gate::{Gate, Peer};
use crate::gauge::Gauge;
use crate::pieces::{BACKLOG, EARLY, PIECES, STRIPE_PATH, draw_number};
use crate::stripes::{Entry, Places, Stripe, head};

pub(crate) async fn answer(
    gate: Arc<Gate>,
    (peer, gauge): (Peer, Arc<Gauge>),
    request: Box<Request<RecvStream>>,
    mut respond: SendResponse<Bytes>,
) {
    let pieces = request.headers().get(PIECES).and_then(|it| it.to_str().ok()?.parse::<u64>().ok());
    let pieces = peer.key.zip(pieces);
    if request.uri().path() == STRIPE_PATH {
        let (name, is_early) =
            (pieces.ok_or(StatusCode::NOT_FOUND), request.headers().contains_key(EARLY));
        // HTTP/2 keeps a body for as long as someone could still read it.
        drop(request);
        match name.and_then(|name| Ok((name, gate.places(&peer)?))) {
            Err(status) => drop(respond.send_response(head(status), true)),
            Ok((name, places)) => {
                let stripe = Stripe { respond, connection: (gauge, peer.account), places };
                let patience = is_early.then_some(gate.limits.request_timeout);
                Box::pin(gate.dealers.hand_in(name, stripe, patience)).await;
            }
        }
        return;
    }
    let named = pieces.filter(|(_, number)| *number != 0).map(|name| gate.dealers.enter(name));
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
    let mut admitted = match admitted.await {
        Ok(admitted) => admitted,
        Err(status) => return drop(respond.send_response(head(status), true)),
    };
    let (chunks, stall_timeout) =
        (&mut Chunks::new(&mut admitted.response, &peer.account), gate.limits.stall_timeout);
    // The head waits for the first chunk. Sent alone, it would cost both ends a wake of its own.
    let Ok(first) = next(chunks, |context| respond.poll_reset(context).map(drop)).await else {
        return;
    };
    let mut head = head(StatusCode::OK);
    if let Some((caller, _)) = pieces {
        let (window, size) = (gauge.window(), first.len() as i64);
        let whole_max = match named.as_ref().is_some_and(Entry::has_stripe) {
            true => window.room - FRAMING_BYTES,
            // A stripe takes a round trip to open, and by then one more window has left anyway.
            false => window.room.max(0) + window.size,
        };
        if !chunks.has_ended() || size > whole_max {
            let entry = named.unwrap_or_else(|| gate.dealers.enter((caller, draw_number())));
            head.headers_mut().insert(PIECES, entry.name.1.into());
            let Ok(stream) = respond.send_response(head, false) else { return };
            let own = Outlet::new((stream, (gauge, peer.account.clone()), Places::default()));
            let dealer = Dealer::new(entry, own, stall_timeout);
            return drop(Box::pin(dealer.run(first, chunks)).await);
        }
        if window.room < size.min(window.size) {
            head.headers_mut().insert(BACKLOG, HeaderValue::from_static("1"));
        }
        gauge.handed(first.len());
        drop(named);
    }
    if let Ok(mut stream) = respond.send_response(head, false) {
        let _ = relay(first, chunks, &mut stream, stall_timeout).await;
    }
}

async fn relay(
    mut bytes: Bytes,
    chunks: &mut Chunks<'_>,
    stream: &mut SendStream<Bytes>,
    stall_timeout: Duration,
) -> Result<(), Gone> {
    loop {
        send(stream, bytes, chunks.has_ended(), stall_timeout).await?;
        if chunks.has_ended() {
            return Ok(());
        }
        consume_budget().await;
        bytes = next(chunks, |context| stream.poll_reset(context).map(drop)).await?;
    }
}

async fn next(
    chunks: &mut Chunks<'_>,
    mut poll_reset: impl FnMut(&mut Context) -> Poll<()>,
) -> Result<Bytes, Gone> {
    poll_fn(|context| match poll_reset(context) {
        Poll::Ready(()) => Poll::Ready(Err(Gone)),
        Poll::Pending => chunks.poll_next(context).map(Ok),
    })
    .await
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

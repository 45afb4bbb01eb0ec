//! Puts a reply's [pieces](crate::pieces) in order again.

use std::pin::{Pin, pin};
use std::sync::Weak;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use guildhall_host::{Frames, NetError, Reply};
use http::{HeaderValue, StatusCode};
use tokio::time::Instant;

use crate::connection::{Body, Connection, Open, broken};
use crate::link::{Kind, Link};
use crate::pieces::{FRAME_BYTES_MAX, Piece, STRIPE_PATH};

/// One piece is taken from each stream, so a sender that is ahead is held by HTTP/2's windows.
struct Inlet {
    frames: Frames,
    first: Option<Piece>,
    /// `None` for the reply's own stream.
    stripe: Option<Weak<Connection>>,
}

/// A reply that came in pieces.
pub(crate) struct Gathering {
    link: Weak<Link>,
    /// The reply's number.
    name: HeaderValue,
    /// Empty once the reply has ended.
    inlets: Vec<Inlet>,
    next: u32,
    /// Yields when the link has stripes ready that this reply has not asked for.
    invitations: BoxStream<'static, ()>,
}

impl Gathering {
    pub fn new(link: Weak<Link>, name: HeaderValue, own: Reply) -> Self {
        let warmings = link.upgrade().map(|link| link.warmings());
        let invitations = stream::iter([()]).chain(stream::iter(warmings).flatten()).fuse().boxed();
        let own = Inlet { frames: Frames::new(own, FRAME_BYTES_MAX), first: None, stripe: None };
        Self { link, name, inlets: vec![own], next: 0, invitations }
    }

    /// Opens a stripe on each of the link's connections for them that has none.
    fn spread(&mut self) {
        let is_being_sent = self.inlets.first().is_some_and(|inlet| inlet.stripe.is_none());
        let Some(link) = self.link.upgrade().filter(|_| is_being_sent) else { return };
        for connection in link.for_stripes() {
            let stripe = std::sync::Arc::downgrade(&connection);
            if !self.inlets.iter().flat_map(|it| &it.stripe).any(|known| known.ptr_eq(&stripe)) {
                let reply = stream::once(open(Open::new(connection), self.name.clone()));
                let frames = Frames::new(reply.try_flatten().boxed(), FRAME_BYTES_MAX);
                self.inlets.push(Inlet { frames, first: None, stripe: Some(stripe) });
            }
        }
    }

    fn poll_piece(&mut self, context: &mut Context) -> Poll<Result<Piece, NetError>> {
        let mut index = 0;
        while let Some(inlet) = self.inlets.get_mut(index) {
            if inlet.first.is_none()
                && let Poll::Ready(frame) = { pin!(inlet.frames.next()).poll(context)? }
            {
                let Some(frame) = frame else {
                    self.inlets.remove(index);
                    continue;
                };
                let piece =
                    Piece::from_frame(frame).ok_or_else(|| broken("a piece is too short"))?;
                let has_backlog = inlet.first.insert(piece).has_backlog;
                if let Some(link) = self.link.upgrade().filter(|_| has_backlog) {
                    link.saw_backlog(Kind::Stripes, Instant::now());
                    self.spread();
                }
            }
            index += 1;
        }
        let mut firsts = self.inlets.iter_mut().map(|inlet| &mut inlet.first);
        match firsts.find_map(|first| first.take_if(|piece| piece.number == self.next)) {
            Some(piece) => Poll::Ready(Ok(piece)),
            None if self.inlets.iter().any(|inlet| inlet.first.is_none()) => Poll::Pending,
            None => Poll::Ready(Err(broken("a piece of the reply is missing"))),
        }
    }
}

/// A stripe that was never sent, or that the server turned down, carries no piece and loses none.
async fn open(mut call: Open, name: HeaderValue) -> Result<Reply, NetError> {
    let Ok(sent) = call.send(STRIPE_PATH, Some(name), Bytes::new()).await else {
        return Ok(stream::empty().boxed());
    };
    let response = sent.await.map_err(broken)?;
    Ok(match response.status() {
        StatusCode::OK => Body::new(response.into_body(), call).boxed(),
        _ => stream::empty().boxed(),
    })
}

impl Stream for Gathering {
    type Item = Result<Bytes, NetError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        while let Poll::Ready(Some(())) = self.invitations.poll_next_unpin(context) {
            self.spread();
        }
        while !self.inlets.is_empty() {
            let piece = std::task::ready!(self.poll_piece(context));
            self.next = self.next.wrapping_add(1);
            if !piece.as_ref().is_ok_and(|piece| !piece.is_last) {
                self.inlets.clear();
            }
            if !piece.as_ref().is_ok_and(|piece| piece.bytes.is_empty()) {
                return Poll::Ready(Some(piece.map(|piece| piece.bytes)));
            }
        }
        Poll::Ready(None)
    }
}

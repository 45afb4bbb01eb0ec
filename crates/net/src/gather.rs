//! Puts a reply's [pieces](crate::pieces) in order again.

use std::future::ready;
use std::pin::{Pin, pin};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryStreamExt};
use guildhall_host::{Frames, NetError, Reply};
use h2::client::ResponseFuture;
use http::{HeaderName, HeaderValue, StatusCode};
use tokio::time::Instant;

use crate::connection::{Body, Connection, Open, broken};
use crate::link::{Kind, Link};
use crate::pieces::{
    EARLY, EARLY_STRIPES_MAX, FRAME_BYTES_MAX, PIECES, Piece, STRIPE_PATH, draw_number,
};

/// One piece is taken from each stream, so a sender that is ahead is held by HTTP/2's windows.
pub(crate) struct Inlet {
    frames: Frames,
    first: Option<Piece>,
    /// `None` for the reply's own stream.
    stripe: Option<Weak<Connection>>,
}

impl Inlet {
    fn of_stripe(
        connection: &Arc<Connection>,
        sent: impl Future<Output = Sent> + Send + 'static,
    ) -> Self {
        let reply = stream::once(sent.then(reply_of)).try_flatten().boxed();
        let (frames, stripe) =
            (Frames::new(reply, FRAME_BYTES_MAX), Some(Arc::downgrade(connection)));
        Self { frames, first: None, stripe }
    }
}

/// A stripe's call, unless it could not be sent.
type Sent = Option<(Open, ResponseFuture)>;

/// Stripes that leave with their reply's request.
pub(crate) struct EarlyStripes {
    pub name: HeaderValue,
    connections: Vec<Arc<Connection>>,
}

impl EarlyStripes {
    /// For a request that goes by `own`, if the link has another connection.
    pub fn beside(link: &Link, own: &Open) -> Option<Self> {
        let mut connections = link.least_used(&own.connection);
        connections.truncate(EARLY_STRIPES_MAX);
        (!connections.is_empty()).then(|| Self { connections, name: draw_number().into() })
    }

    pub async fn send(self) -> Vec<Inlet> {
        let mut inlets = Vec::new();
        for connection in self.connections {
            let headers = vec![(PIECES, self.name.clone()), (EARLY, HeaderValue::from_static("1"))];
            let sent = send(Open::spare(connection.clone()), headers).await;
            inlets.push(Inlet::of_stripe(&connection, ready(sent)));
        }
        inlets
    }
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
    pub fn new(link: Weak<Link>, name: HeaderValue, own: Reply, early: Option<Vec<Inlet>>) -> Self {
        let warmings = link.upgrade().map(|link| link.warmings());
        // With early stripes, the rest are opened only for a backlog.
        let invitations = stream::iter(early.is_none().then_some(()))
            .chain(stream::iter(warmings).flatten())
            .fuse()
            .boxed();
        let own = Inlet { frames: Frames::new(own, FRAME_BYTES_MAX), first: None, stripe: None };
        Self {
            link,
            name,
            inlets: [own].into_iter().chain(early.into_iter().flatten()).collect(),
            next: 0,
            invitations,
        }
    }

    /// Opens a stripe on each of the link's connections for them that has none.
    fn spread(&mut self) {
        let is_being_sent = self.inlets.first().is_some_and(|inlet| inlet.stripe.is_none());
        let Some(link) = self.link.upgrade().filter(|_| is_being_sent) else { return };
        for connection in link.for_stripes() {
            let stripe = Arc::downgrade(&connection);
            if !self.inlets.iter().flat_map(|it| &it.stripe).any(|known| known.ptr_eq(&stripe)) {
                let sent = send(Open::new(connection.clone()), vec![(PIECES, self.name.clone())]);
                self.inlets.push(Inlet::of_stripe(&connection, sent));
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

async fn send(mut call: Open, headers: Vec<(HeaderName, HeaderValue)>) -> Sent {
    let response = call.send(STRIPE_PATH, headers, Bytes::new()).await.ok()?;
    Some((call, response))
}

/// A stripe that was never sent, or that the server turned down, carries no piece and loses none.
async fn reply_of(sent: Sent) -> Result<Reply, NetError> {
    let Some((call, response)) = sent else { return Ok(stream::empty().boxed()) };
    let response = response.await.map_err(broken)?;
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

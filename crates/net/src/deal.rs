//! Deals a reply's [pieces](crate::pieces) to whichever of its streams can send them soonest.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use h2::SendStream;
use tokio::task::coop::consume_budget;
use tokio::time::{Instant, timeout};

use crate::chunks::{Chunks, Gone};
use crate::gauge::{Gauge, Window};
use crate::pieces::{CONNECTIONS_MAX, LINGER, PIECE_BYTES_MAX, Piece};
use crate::stripes::{Connection, Entry, Places};
use crate::unsent::Account;

/// What goes at a time to a stream that has no room, and the least that goes to one that has.
const QUEUED_PIECE_BYTES: usize = 8 << 10;
const PIECE_BYTES_MIN: usize = 1 << 10;
/// More than pieces, HTTP/2 and TLS add. One byte past a window would wait a whole round trip.
pub(crate) const FRAMING_BYTES: i64 = 256;

/// A stream that carries pieces.
pub(crate) struct Outlet {
    stream: SendStream<Bytes>,
    gauge: Arc<Gauge>,
    account: Account,
    window: Window,
    used: Instant,
    _places: Places,
}

impl Outlet {
    pub fn new(
        (stream, (gauge, account), places): (SendStream<Bytes>, Connection, Places),
    ) -> Self {
        Self {
            stream,
            gauge,
            account,
            window: Window { size: 0, room: 0 },
            used: Instant::now(),
            _places: places,
        }
    }

    /// What HTTP/2 would take now, which ends with the reader's window or a full socket.
    fn poll_capacity(&mut self, context: &mut Context) -> Result<usize, Gone> {
        self.stream.reserve_capacity(PIECE_BYTES_MAX);
        while self.stream.capacity() == 0 {
            match self.stream.poll_capacity(context) {
                Poll::Pending => break,
                Poll::Ready(Some(Ok(_))) => {}
                Poll::Ready(_) => return Err(Gone),
            }
        }
        Ok(self.stream.capacity())
    }

    fn end(&mut self) {
        let _ = self.stream.send_data(Bytes::new(), true);
    }
}

pub(crate) struct Dealer {
    entry: Entry,
    /// The reply's own stream, and then its stripes. While there are any, the first carries only a
    /// reply's end, so that other calls on its connection wait behind no lasting backlog.
    outlets: Vec<Outlet>,
    number: u32,
    stall_timeout: Duration,
}

impl Dealer {
    pub fn new(entry: Entry, own: Outlet, stall_timeout: Duration) -> Self {
        Self { entry, outlets: vec![own], number: 0, stall_timeout }
    }

    /// Sends `first` and all that follows it.
    pub async fn run(mut self, first: Bytes, chunks: &mut Chunks<'_>) -> Result<(), Gone> {
        let mut next = Some(first);
        while let Some(bytes) = next {
            self.deal(bytes, chunks.has_ended()).await?;
            consume_budget().await;
            next = if chunks.has_ended() { None } else { Some(self.next(chunks).await?) };
        }
        self.outlets.iter_mut().for_each(Outlet::end);
        Ok(())
    }

    async fn next(&mut self, chunks: &mut Chunks<'_>) -> Result<Bytes, Gone> {
        loop {
            let idle = self.outlets.extract_if(1.., |stripe| stripe.used.elapsed() >= LINGER);
            idle.for_each(|mut stripe| stripe.end());
            let has_stripes = self.outlets.len() > 1;
            let next = poll_fn(|context| {
                self.watch_outlets(context)?;
                match chunks.poll_next(context) {
                    Poll::Pending if !has_stripes && self.outlets.len() > 1 => {
                        Poll::Ready(Ok(None))
                    }
                    next => next.map(|bytes| Ok(Some(bytes))),
                }
            });
            let next =
                if has_stripes { timeout(LINGER, next).await.ok() } else { Some(next.await) };
            if let Some(bytes) = next.transpose()?.flatten() {
                return Ok(bytes);
            }
        }
    }

    /// Takes new stripes. The loss of any stream may be the loss of a piece, so it ends the reply.
    fn watch_outlets(&mut self, context: &mut Context) -> Result<(), Gone> {
        while let Poll::Ready(Some(stripe)) = self.entry.poll_stripe(context) {
            match self.outlets.len() > CONNECTIONS_MAX {
                true => stripe.decline(),
                false => self.outlets.extend(stripe.accept().map(Outlet::new)),
            }
        }
        let mut outlets = self.outlets.iter_mut();
        outlets.all(|it| it.stream.poll_reset(context).is_pending()).then_some(()).ok_or(Gone)
    }

    async fn deal(&mut self, mut bytes: Bytes, ends: bool) -> Result<(), Gone> {
        let stall_timeout = self.stall_timeout;
        let mut is_done = false;
        while !is_done {
            let some = poll_fn(|context| self.poll_deal(context, &mut bytes, ends));
            is_done = timeout(stall_timeout, some).await.or(Err(Gone))??;
        }
        Ok(())
    }

    /// Sends as much as the streams will take. Ready once that is anything, with whether it was all.
    fn poll_deal(
        &mut self,
        context: &mut Context,
        bytes: &mut Bytes,
        ends: bool,
    ) -> Poll<Result<bool, Gone>> {
        self.watch_outlets(context)?;
        let has_stripes = self.outlets.len() > 1;
        let outlets = &mut self.outlets[usize::from(has_stripes && !ends)..];
        for outlet in &mut *outlets {
            outlet.window = outlet.gauge.window();
            outlet.window.room -= FRAMING_BYTES;
        }
        let room: i64 = outlets.iter().map(|outlet| outlet.window.room.max(0)).sum();
        let has_backlog = bytes.len() as i64 > room;
        let mut progress = Poll::Pending;
        loop {
            // The first with room, so that later ones fall idle and end when they are not needed.
            let mut best: Option<(&mut Outlet, usize)> = None;
            let is_own_behind =
                has_stripes && ends && outlets[0].window.room <= -outlets[0].window.size;
            for outlet in &mut outlets[usize::from(is_own_behind)..] {
                let capacity = outlet.poll_capacity(context)?;
                let rank = |it: &Outlet| (it.window.room <= 0, it.window.wait_for(0));
                if capacity > 0 && best.as_ref().is_none_or(|(best, _)| rank(outlet) < rank(best)) {
                    best = Some((outlet, capacity));
                }
            }
            let Some((outlet, capacity)) = best else { return progress };
            let size = match usize::try_from(outlet.window.room) {
                Ok(room @ 1..) => room.clamp(PIECE_BYTES_MIN, PIECE_BYTES_MAX),
                _ => QUEUED_PIECE_BYTES,
            };
            let part = bytes.split_to(size.min(capacity).min(bytes.len()));
            let is_last = ends && bytes.is_empty();
            let frame = Piece { number: self.number, is_last, has_backlog, bytes: part }.to_bytes();
            self.number = self.number.wrapping_add(1);
            outlet.window.room -= frame.len() as i64;
            outlet.used = Instant::now();
            outlet.gauge.handed(frame.len());
            outlet.stream.send_data(outlet.account.hold(frame), false).or(Err(Gone))?;
            progress = Poll::Ready(Ok(bytes.is_empty()));
            if bytes.is_empty() {
                return progress;
            }
        }
    }
}

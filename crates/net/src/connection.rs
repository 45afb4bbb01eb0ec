//! One outgoing connection, and the calls on it.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::future::Shared;
use futures::{FutureExt, Stream, StreamExt, stream};
use guildhall_host::{Lane, NetError, Reply, Stage, Task};
use h2::RecvStream;
use h2::client::{ResponseFuture, SendRequest};
use http::uri::{Authority, PathAndQuery, Scheme};
use http::{HeaderName, HeaderValue, Request, Uri, header};
use tokio::sync::futures::Notified;
use tokio::sync::{Notify, OwnedSemaphorePermit, oneshot, watch};
use tokio::time::sleep;

use crate::connect::{Framing, connect};
use crate::drive::{Endpoint, drive};
use crate::gauge::Gauge;
use crate::lane_name;
use crate::link::{Dialler, Link};
use crate::mux::{Channel, Mux, Reset};
use crate::pieces::LINGER;
use crate::watch::{Patience, Pings, Usage};

/// Begins calls on an open connection.
#[derive(Clone)]
pub(crate) enum Sender {
    Http(SendRequest<Bytes>),
    Thin(Mux),
}

type Opened = Result<Sender, NetError>;

/// Held by its link and by each open call. The last to let go closes it.
pub(crate) struct Connection {
    opened: Shared<oneshot::Receiver<Opened>>,
    lane: Lane,
    pub gauge: Arc<Gauge>,
    counts: Arc<Counts>,
    _task: Task,
}

#[derive(Default)]
struct Counts {
    open: AtomicUsize,
    /// Calls whose replies have not begun.
    awaiting: AtomicUsize,
    changed: Notify,
    stage: watch::Sender<Stage>,
}

impl Connection {
    /// Starts to connect. A link's connections past its first each hold a `spare`.
    pub fn start(link: &Arc<Link>, spare: Option<OwnedSemaphorePermit>) -> Arc<Self> {
        let Dialler { options, live, .. } = &*link.dialler;
        let (sender, opened) = oneshot::channel();
        let (gauge, counts) = (link.path.new_gauge(), Arc::<Counts>::default());
        let mut task = run(link, (gauge.clone(), counts.clone()), spare, sender).boxed();
        if let Some(dial) = &options.dial {
            task = dial.wrap(task);
        }
        let lane = link.target.lane;
        let task = match (&options.threads, live) {
            (Some(threads), _) if lane == Lane::History => threads.spawn_history(task),
            (Some(threads), _) if lane == Lane::Log => threads.spawn_log(task),
            (Some(threads), _) if lane == Lane::Copy => threads.spawn_copy(task),
            (_, Some(live)) => live.spawn(task),
            (_, None) => tokio::spawn(task),
        };
        Arc::new(Self { opened: opened.shared(), lane, gauge, counts, _task: Task(task) })
    }

    pub fn stage(&self) -> watch::Receiver<Stage> {
        self.counts.stage.subscribe()
    }

    pub fn is_open(&self) -> bool {
        *self.counts.stage.borrow() == Stage::Open
    }

    /// Ends once the peer's host has owed an acknowledgement for all of `patience`, and given no
    /// sign. A firewall that has forgotten a connection does that, and a starved process does not.
    /// The host had given `signs` when a request was sent.
    pub async fn until_lost(&self, signs: u64, patience: Duration) {
        let mut owing_since = Some(signs);
        loop {
            sleep(patience).await;
            let now = self.gauge.signs().filter(|_| !self.gauge.is_delivered());
            if now.is_some() && now == owing_since {
                return;
            }
            owing_since = now;
        }
    }

    /// Ends once not one byte has come for all of `patience`, although the connection pings. A proxy
    /// that has forgotten a connection does that, and so does a starved process.
    pub async fn until_mute(&self, patience: Duration) {
        let mut heard = None;
        while heard.replace(self.gauge.heard()) != heard {
            sleep(patience).await;
        }
    }

    pub fn is_unused(&self) -> bool {
        self.counts.open.load(Relaxed) == 0
    }

    pub fn calls(&self) -> usize {
        self.counts.open.load(Relaxed)
    }

    /// Ends when a reply has begun or a call has ended.
    pub fn changed(&self) -> Notified<'_> {
        self.counts.changed.notified()
    }

    pub fn awaiting(&self) -> usize {
        self.counts.awaiting.load(Relaxed)
    }

    /// Replies that have begun and not ended, as tails are.
    pub fn replies(&self) -> usize {
        self.counts.open.load(Relaxed).saturating_sub(self.awaiting())
    }
}

/// A connection's whole life. It leaves its link before its callers learn of a failure, so that
/// their next call opens a new one.
fn run(
    link: &Arc<Link>,
    (gauge, counts): (Arc<Gauge>, Arc<Counts>),
    spare: Option<OwnedSemaphorePermit>,
    opened: oneshot::Sender<Opened>,
) -> impl Future<Output = ()> + use<> {
    let (dialler, target, path) = (link.dialler.clone(), link.target.clone(), link.path.clone());
    let (crowd, link): (_, Weak<Link>) = (*link.crowd.lock(), Arc::downgrade(link));
    async move {
        let options = &dialler.options;
        let leave = || link.upgrade().inspect(|link| link.remove(&gauge));
        let (mut framing, session, _socket_place) = match Box::pin(connect(
            (&target, &path, crowd),
            (gauge.clone(), &counts.stage),
            options,
        ))
        .await
        {
            Ok(parts) => parts,
            Err(error) => return drop((leave(), opened.send(Err(error)))),
        };
        let (sender, pings) = match &mut framing {
            Framing::Http(sender, http) => {
                (Sender::Http(sender.clone()), http.ping_pong().map(Pings::Http))
            }
            Framing::Thin(it) => (Sender::Thin(it.mux.clone()), Some(Pings::Thin(it.mux.clone()))),
        };
        drop(opened.send(Ok(sender)));
        counts.stage.send_replace(Stage::Open);
        // Lets the first request share a packet with the end of the handshake.
        tokio::task::yield_now().await;
        let patience = Patience {
            dead_after: options.dead_after,
            is_low_priority: target.lane == Lane::History,
            quiet_after: options.idle_after,
            idle_after: match (target.is_brief, &spare) {
                (true, _) => Duration::ZERO,
                (_, Some(_)) => LINGER,
                (_, None) => options.idle_after,
            },
            path,
        };
        let calling = &mut Calling { framing: &mut framing, counts: &counts, lane: target.lane };
        drive(calling, session, pings, patience).await;
        leave();
    }
}

struct Calling<'a> {
    framing: &'a mut Framing,
    counts: &'a Counts,
    lane: Lane,
}

impl Endpoint for Calling<'_> {
    fn poll_work(&mut self, context: &mut Context) -> Poll<()> {
        match self.framing {
            Framing::Http(_, http) => http.poll_unpin(context).map(drop),
            Framing::Thin(driver) => driver.poll_calls(context).map(drop),
        }
    }

    fn usage(&self) -> Usage {
        match (self.counts.open.load(Relaxed), self.counts.awaiting.load(Relaxed), self.lane) {
            (0, ..) => Usage::None,
            (_, 0, Lane::Live) => Usage::Open,
            _ => Usage::Awaiting,
        }
    }
}

/// A call's place on a connection.
pub(crate) struct Open {
    pub connection: Arc<Connection>,
    is_awaiting: bool,
}

/// Why nothing was sent.
pub(crate) enum Unsent {
    Unopened(NetError),
    /// A new connection may do better.
    Closing(NetError),
}

impl Open {
    pub fn new(connection: Arc<Connection>) -> Self {
        connection.counts.open.fetch_add(1, Relaxed);
        connection.counts.awaiting.fetch_add(1, Relaxed);
        Self { connection, is_awaiting: true }
    }

    /// For an early stripe, which mostly brings nothing, and so keeps no other call away.
    pub fn spare(connection: Arc<Connection>) -> Self {
        connection.counts.open.fetch_add(1, Relaxed);
        Self { connection, is_awaiting: false }
    }

    /// Waits until the connection is open.
    pub async fn sender(&self) -> Opened {
        self.connection.opened.clone().await.map_err(broken).flatten()
    }

    /// The reply to a call in the thin framing, once it has begun.
    pub async fn reply(mut self, channel: Channel) -> Result<Reply, NetError> {
        let failure = |Reset(status)| match http::StatusCode::from_u16(status) {
            Ok(status) => refused(status),
            Err(_) => broken("the call was cut off"),
        };
        let first = poll_fn(|context| channel.poll_read(context)).await;
        let mut first = first.transpose().map_err(failure)?;
        self.begin_reply();
        // In this order, so that a reset is ahead of the call that takes its place.
        let mut call = Some((channel, self));
        let next = move |context: &mut Context| {
            let next = match (first.take(), &call) {
                (None, Some((channel, _))) => ready!(channel.poll_read(context)),
                (first, _) => first.map(Ok),
            };
            call.take_if(|_| !matches!(next, Some(Ok(_))));
            Poll::Ready(next.map(|next| next.map_err(failure)))
        };
        Ok(stream::poll_fn(next).boxed())
    }

    /// Sends an HTTP request once the connection is open.
    pub async fn send(
        &mut self,
        path: &'static str,
        headers: impl IntoIterator<Item = (HeaderName, HeaderValue)>,
        body: Bytes,
    ) -> Result<ResponseFuture, Unsent> {
        let Connection { lane, gauge, .. } = &*self.connection;
        let Sender::Http(mut sender) = self.sender().await.map_err(Unsent::Unopened)? else {
            unreachable!("a call looks at the framing first, and no server offers the thin one")
        };
        let mut request = Uri::builder()
            .scheme(Scheme::HTTPS)
            .authority(Authority::from_static(lane_name(*lane)))
            .path_and_query(PathAndQuery::from_static(path))
            .build()
            .and_then(|uri| Request::post(uri).header(header::CONTENT_LENGTH, body.len()).body(()))
            .expect("every part is a valid constant");
        request.headers_mut().extend(headers);
        let sent = sender.send_request(request, body.is_empty());
        let (response, mut stream) = sent.map_err(|error| Unsent::Closing(broken(error)))?;
        if !body.is_empty() {
            gauge.handed(body.len());
            // A failure from here on reaches the caller through `response`.
            let _ = stream.send_data(body, true);
        }
        Ok(response)
    }

    fn begin_reply(&mut self) {
        self.stop_awaiting();
        self.connection.counts.changed.notify_waiters();
    }

    fn stop_awaiting(&mut self) {
        if std::mem::take(&mut self.is_awaiting) {
            self.connection.counts.awaiting.fetch_sub(1, Relaxed);
        }
    }
}

impl Drop for Open {
    fn drop(&mut self) {
        self.stop_awaiting();
        self.connection.counts.open.fetch_sub(1, Relaxed);
        self.connection.counts.changed.notify_waiters();
    }
}

/// A reply, which lets go of its connection when it ends.
pub(crate) struct Body(Option<(RecvStream, Open)>);

impl Body {
    pub fn new(stream: RecvStream, mut call: Open) -> Self {
        call.begin_reply();
        Self(Some((stream, call)))
    }
}

impl Stream for Body {
    type Item = Result<Bytes, NetError>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        while let Some((stream, _)) = &mut self.0 {
            match ready!(stream.poll_data(context)) {
                Some(Ok(chunk)) if chunk.is_empty() => {}
                Some(Ok(chunk)) => {
                    // This fails only on a broken stream, which the next poll reports.
                    let _ = stream.flow_control().release_capacity(chunk.len());
                    return Poll::Ready(Some(Ok(chunk)));
                }
                end => {
                    self.0 = None;
                    return Poll::Ready(end.map(|failure| failure.map_err(broken)));
                }
            }
        }
        Poll::Ready(None)
    }
}

pub(crate) fn refused(status: http::StatusCode) -> NetError {
    broken(format!("the server refused the call: {status}"))
}

pub(crate) fn broken(error: impl ToString) -> NetError {
    NetError::Broken(error.to_string())
}

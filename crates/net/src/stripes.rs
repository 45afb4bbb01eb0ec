//! Where a listener's [stripes](crate::pieces) meet their replies.

use std::collections::HashMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use guildhall_host::ServerKey;
use h2::SendStream;
use h2::server::SendResponse;
use http::{Response, StatusCode};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};
use tokio::time::timeout;

use crate::gauge::Gauge;
use crate::pieces::CONNECTIONS_MAX;
use crate::unsent::Account;

/// A call's share of the limits on open calls. A stripe counts as one.
pub(crate) type Places = [Option<OwnedSemaphorePermit>; 3];

/// What a stream needs of the connection that it is on.
pub(crate) type Connection = (Arc<Gauge>, Account);

/// A reply's caller and number.
type Name = (ServerKey, u64);

pub(crate) fn head(status: StatusCode) -> Response<()> {
    let mut head = Response::new(());
    *head.status_mut() = status;
    head
}

/// One that has had no answer yet, so that its head can leave with its first piece.
pub(crate) struct Stripe {
    pub respond: SendResponse<Bytes>,
    pub connection: Connection,
    pub places: Places,
}

impl Stripe {
    pub fn accept(mut self) -> Option<(SendStream<Bytes>, Connection, Places)> {
        Some((
            self.respond.send_response(head(StatusCode::OK), false).ok()?,
            self.connection,
            self.places,
        ))
    }

    pub fn decline(mut self) {
        drop(self.respond.send_response(head(StatusCode::NOT_FOUND), true));
    }
}

/// The replies of one listener that can take stripes.
#[derive(Clone, Default)]
pub(crate) struct Dealers(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    replies: HashMap<Name, mpsc::Sender<Stripe>>,
    /// Early stripes whose request has not come. Each is woken when its sender is dropped.
    early: HashMap<Name, oneshot::Sender<()>>,
}

/// A reply's entry in [`Dealers`].
pub(crate) struct Entry {
    dealers: Dealers,
    pub name: Name,
    stripes: mpsc::Receiver<Stripe>,
}

impl Dealers {
    pub fn enter(&self, name: Name) -> Entry {
        let ((sender, stripes), mut state) = (mpsc::channel(CONNECTIONS_MAX), self.0.lock());
        state.replies.insert(name, sender);
        state.early.remove(&name);
        Entry { dealers: self.clone(), name, stripes }
    }

    /// Declines `stripe` if its reply has ended or has too many waiting. One that is early first
    /// waits for its request, for as long as its caller does and its `patience` lasts.
    pub async fn hand_in(&self, name: Name, mut stripe: Stripe, patience: Option<Duration>) {
        if let Some(patience) = patience
            && let Some(entered) = self.expect(name)
        {
            tokio::select! {
                _ = entered => {}
                _ = timeout(patience, poll_fn(|context| stripe.respond.poll_reset(context))) => {
                    self.0.lock().early.remove(&name);
                }
            }
        }
        let reply = self.0.lock().replies.get(&name).cloned();
        match reply.and_then(|reply| reply.try_reserve_owned().ok()) {
            Some(place) => drop(place.send(stripe)),
            None => stripe.decline(),
        }
    }

    fn expect(&self, name: Name) -> Option<oneshot::Receiver<()>> {
        let mut state = self.0.lock();
        (!state.replies.contains_key(&name)).then(|| {
            let (sender, entered) = oneshot::channel();
            state.early.insert(name, sender);
            entered
        })
    }
}

impl Entry {
    pub fn has_stripe(&self) -> bool {
        !self.stripes.is_empty()
    }

    pub fn poll_stripe(&mut self, context: &mut Context) -> Poll<Option<Stripe>> {
        self.stripes.poll_recv(context)
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        self.dealers.0.lock().replies.remove(&self.name);
        self.stripes.close();
        while let Ok(unused) = self.stripes.try_recv() {
            unused.decline();
        }
    }
}

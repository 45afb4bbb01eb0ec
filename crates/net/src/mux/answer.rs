//! The server's end. Calls run inside their connection's task, so their frames cross no threads.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::{self, FuturesUnordered};
use guildhall_host::Route;
use tokio::task::coop::consume_budget;
use tokio::time::timeout;

use super::{Channel, Driver, Reset};
use crate::chunks::{Chunks, Gone};
use crate::drive::Endpoint;
use crate::gate::{Gate, Peer};
use crate::session::Backlog;
use crate::unsent::Charge;
use crate::watch::Usage;

pub(crate) struct Answering {
    driver: Driver,
    caller: Arc<(Arc<Gate>, Peer)>,
    calls: FuturesUnordered<BoxFuture<'static, Result<(), Gone>>>,
    /// For what waits behind a full socket and is no part of a response.
    backlog: Option<Charge>,
}

impl Answering {
    pub fn new(driver: Driver, gate: Arc<Gate>, peer: Peer) -> Self {
        Self {
            driver,
            caller: Arc::new((gate, peer)),
            calls: FuturesUnordered::new(),
            backlog: None,
        }
    }

    fn poll_calls(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        loop {
            // After each record, so that a request's bytes are counted as they come.
            while let Poll::Ready(Some(_)) = self.calls.poll_next_unpin(context) {}
            let mut begun = Vec::new();
            if self.driver.poll_receive(context, &mut begun)?.is_pending() {
                let _ = self.driver.poll_transmit(context)?;
                return Poll::Pending;
            }
            for number in begun {
                let channel = Channel { mux: self.driver.mux.clone(), number };
                self.calls.push(Box::pin(answer(self.caller.clone(), channel)));
            }
        }
    }
}

impl Endpoint for Answering {
    fn poll_work(&mut self, context: &mut Context) -> Poll<()> {
        self.poll_calls(context).map(drop)
    }

    fn usage(&self) -> Usage {
        if self.driver.mux.change(|state| state.has_calls()) { Usage::Open } else { Usage::None }
    }

    fn sent(&mut self, backlog: Option<Backlog>) {
        let Some(Backlog { unsent_bytes, .. }) = backlog else {
            self.backlog = None;
            return;
        };
        let bytes = unsent_bytes + self.driver.mux.change(|state| state.control.len());
        self.backlog.get_or_insert_with(|| self.caller.1.account.open()).set(bytes);
    }
}

impl Channel {
    /// The call's excess. The task is woken when that falls, or the call ends.
    fn watch_excess(&self, context: &mut Context) -> Result<usize, Gone> {
        self.mux.change(|state| {
            let call = state.call(self.number).ok_or(Gone)?;
            call.waker.get_or_insert_with(|| context.waker().clone());
            Ok(call.excess_bytes())
        })
    }
}

async fn answer(caller: Arc<(Arc<Gate>, Peer)>, channel: Channel) -> Result<(), Gone> {
    let ((gate, peer), Channel { mux, number }) = (&*caller, &channel);
    let request = stream::poll_fn(|context| channel.poll_read(context));
    let route = if gate.is_replica(peer.key) { Route::Log } else { Route::Client };
    // Boxed, so that a response that stays open for days does not keep room for reading.
    let admitted = Box::pin(gate.begin(peer, route, request)).await;
    let mut admitted = admitted.map_err(|status| {
        mux.change(|state| state.leave(*number, Reset(status.as_u16())));
        Gone
    })?;
    let mut chunks = Chunks::new(&mut admitted.response, &peer.account);
    while !chunks.has_ended() {
        let next = poll_fn(|context| {
            channel.watch_excess(context)?;
            chunks.poll_next(context).map(Ok)
        });
        let bytes = next.await?;
        let mut excess = mux.change(|state| state.write(*number, bytes, chunks.has_ended()));
        while excess > 0 {
            let fewer = poll_fn(|context| match channel.watch_excess(context) {
                Ok(now) if now == excess => Poll::Pending,
                outcome => Poll::Ready(outcome),
            });
            excess = Box::pin(timeout(gate.limits.stall_timeout, fewer)).await.or(Err(Gone))??;
        }
        consume_budget().await;
    }
    Ok(())
}

//! A user's network, which keeps every byte received and can break replies off.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use guildhall_host::{Call, Expected, Lane, Net, NetError, Reply, ServerKey, Stage};
use guildhall_protocol::{PublicKey, Request};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::contains;

pub struct Tap {
    net: Arc<dyn Net>,
    received: Arc<Mutex<Vec<u8>>>,
    /// When anything came.
    arrivals: Arc<Mutex<BTreeSet<Instant>>>,
    called: Mutex<BTreeSet<[u8; 32]>>,
    cuts: Mutex<VecDeque<usize>>,
    requests: Mutex<Vec<Request>>,
}

impl Tap {
    pub fn new(net: Arc<dyn Net>) -> Self {
        let (received, arrivals, called, cuts, requests) = Default::default();
        Self { net, received, arrivals, called, cuts, requests }
    }

    pub fn has_seen(&self, marker: &str) -> bool {
        contains(&self.received.lock(), marker.as_bytes())
    }

    pub fn received_bytes(&self) -> usize {
        self.received.lock().len()
    }

    pub fn requests(&self) -> Vec<Request> {
        self.requests.lock().clone()
    }

    pub fn has_called(&self, server: PublicKey) -> bool {
        self.called.lock().contains(&server.0)
    }

    /// In how many bursts anything has come since `began`. A pause of 10 ms ends one.
    pub fn bursts_since(&self, began: Instant) -> usize {
        let times = Vec::from_iter(self.arrivals.lock().range(began..).copied());
        times.chunk_by(|one, next| *next - *one < super::ms(10)).count()
    }

    /// The replies to the next asks each break off after so many bytes of their first frame.
    pub fn cut_after(&self, bytes: impl IntoIterator<Item = usize>) {
        self.cuts.lock().extend(bytes);
    }

    pub fn cuts_left(&self) -> usize {
        self.cuts.lock().len()
    }
}

impl Net for Tap {
    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        let is_ask = Request::from_bytes(&call.body).is_ok_and(|request| request.ask().is_some());
        let cut = is_ask.then(|| self.cuts.lock().pop_front()).flatten();
        self.requests.lock().extend(Request::from_bytes(&call.body));
        self.called.lock().insert(call.server);
        let (received, arrivals) = (self.received.clone(), self.arrivals.clone());
        let reply = self.net.call(call);
        Box::pin(async move {
            let keep = move |chunk: &Result<bytes::Bytes, _>| {
                arrivals.lock().insert(Instant::now());
                chunk.iter().for_each(|chunk| received.lock().extend_from_slice(chunk));
            };
            let reply = reply.await?.inspect(keep);
            let Some(cut) = cut else { return Ok(reply.boxed()) };
            let start = reply.take(1).map(move |chunk| Ok(chunk?.split_to(cut)));
            Ok(start.chain(stream::iter([Err(NetError::Broken("cut".into()))])).boxed())
        })
    }

    fn close(&self, address: &str) {
        self.net.close(address);
    }

    fn progress(&self, address: &str) -> u64 {
        self.net.progress(address)
    }

    fn round_trip(&self, address: &str) -> Option<Duration> {
        self.net.round_trip(address)
    }

    fn stage(&self, address: &str, lane: Lane) -> Option<tokio::sync::watch::Receiver<Stage>> {
        self.net.stage(address, lane)
    }

    fn warm(&self, server: ServerKey, address: &str, expected: Expected) {
        self.net.warm(server, address, expected);
    }
}

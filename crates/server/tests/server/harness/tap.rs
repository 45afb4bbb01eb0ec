//! A user's network, which keeps every byte received and can break replies off.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use guildhall_host::{Call, Net, NetError, Reply};
use guildhall_protocol::Request;
use parking_lot::Mutex;

use super::contains;

pub struct Tap {
    net: Arc<dyn Net>,
    received: Arc<Mutex<Vec<u8>>>,
    cuts: Mutex<VecDeque<usize>>,
}

impl Tap {
    pub fn new(net: Arc<dyn Net>) -> Self {
        Self { net, received: Arc::default(), cuts: Mutex::default() }
    }

    pub fn has_seen(&self, marker: &str) -> bool {
        contains(&self.received.lock(), marker.as_bytes())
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
        let is_ask = matches!(Request::from_bytes(&call.body), Ok(Request::Ask(_)));
        let cut = is_ask.then(|| self.cuts.lock().pop_front()).flatten();
        let (reply, received) = (self.net.call(call), self.received.clone());
        Box::pin(async move {
            let keep = move |chunk: &Result<bytes::Bytes, _>| {
                chunk.iter().for_each(|chunk| received.lock().extend_from_slice(chunk));
            };
            let reply = reply.await?.inspect(keep);
            let Some(cut) = cut else { return Ok(reply.boxed()) };
            let start = reply.take(1).map(move |chunk| Ok(chunk?.split_to(cut)));
            Ok(start.chain(stream::iter([Err(NetError::Broken("cut".into()))])).boxed())
        })
    }
}

//! A network that counts calls, and lets a test rewrite what chosen servers send.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use guildhall_host::{Call, Frames, Net, NetError, Reply};
use guildhall_protocol::limits::FRAME_BYTES_MAX;
use guildhall_protocol::{Frame, Hint, PublicKey, Request, decode_with_additions};
use parking_lot::Mutex;

/// The frames to send in place of one.
type Rewrite = Arc<Mutex<dyn FnMut(&Request, Frame) -> Vec<Frame> + Send>>;

pub struct Tamper {
    net: Arc<dyn Net>,
    rewrites: Arc<Mutex<BTreeMap<PublicKey, Rewrite>>>,
    requests: Mutex<Vec<(PublicKey, Request)>>,
    is_slow: AtomicBool,
    held: Mutex<BTreeMap<PublicKey, (Bytes, Vec<u8>)>>,
    lateness: Mutex<BTreeMap<PublicKey, Duration>>,
}

impl Tamper {
    pub fn new(net: Arc<dyn Net>) -> Self {
        Self {
            net,
            rewrites: Arc::default(),
            requests: Mutex::default(),
            is_slow: false.into(),
            held: Mutex::default(),
            lateness: Mutex::default(),
        }
    }

    /// From now on, also in replies that are open.
    pub fn rewrite(
        &self,
        server: &Hint,
        rewrite: impl FnMut(&Request, Frame) -> Vec<Frame> + Send + 'static,
    ) {
        self.rewrites.lock().insert(server.server, Arc::new(Mutex::new(rewrite)));
    }

    pub fn alter(&self, server: &Hint, mut alter: impl FnMut(&mut Frame) + Send + 'static) {
        self.rewrite(server, move |_, mut frame| {
            alter(&mut frame);
            vec![frame]
        });
    }

    pub fn silence(&self, server: &Hint) {
        self.rewrite(server, |_, _| Vec::new());
    }

    /// From now on each frame comes in ten parts, a second apart, and stalls for four halfway.
    pub fn slow_down(&self) {
        self.is_slow.store(true, Ordering::Relaxed);
    }

    /// From now on `server` answers every call with `first`, and then a byte of `rest` every 100 ms.
    pub fn hold(&self, server: &Hint, first: Bytes, rest: Vec<u8>) {
        self.held.lock().insert(server.server, (first, rest));
    }

    pub fn release(&self, server: &Hint) {
        self.held.lock().remove(&server.server);
    }

    /// The replies to all asks of `server` but the first come so much later.
    pub fn delay_retries(&self, server: &Hint, lateness: Duration) {
        self.lateness.lock().insert(server.server, lateness);
    }

    pub fn mend(&self) {
        self.rewrites.lock().clear();
    }

    pub fn sent_to(&self, server: &Hint) -> Vec<Request> {
        let requests = self.requests.lock();
        requests.iter().filter(|(to, _)| *to == server.server).map(|row| row.1.clone()).collect()
    }
}

fn drip(frame: Bytes) -> Reply {
    let parts = Vec::from_iter(frame.chunks(frame.len().div_ceil(10)).map(Bytes::copy_from_slice));
    let late = |(index, part)| async move {
        let wait_ms = match index {
            0 => 0,
            5 => 4000,
            _ => 1000,
        };
        tokio::time::sleep(Duration::from_millis(wait_ms)).await;
        Ok(part)
    };
    stream::iter(parts).enumerate().then(late).boxed()
}

impl Net for Tamper {
    fn close(&self, address: &str) {
        self.net.close(address);
    }

    fn progress(&self, address: &str) -> u64 {
        self.net.progress(address)
    }

    fn round_trip(&self, address: &str) -> Option<Duration> {
        self.net.round_trip(address)
    }

    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        let (server, request) = (PublicKey(call.server), Request::from_bytes(&call.body).unwrap());
        let is_retry =
            self.requests.lock().iter().any(|(to, it)| *to == server && it.ask().is_some());
        let lateness = self.lateness.lock().get(&server).copied().filter(|_| is_retry);
        self.requests.lock().push((server, request.clone()));
        if let Some((first, rest)) = self.held.lock().get(&server).cloned() {
            let late = async |byte| {
                tokio::time::sleep(Duration::from_millis(100)).await;
                Ok(Bytes::from(vec![byte]))
            };
            return Box::pin(async move {
                Ok(stream::iter([Ok(first)]).chain(stream::iter(rest).then(late)).boxed())
            });
        }
        let (reply, rewrites) = (self.net.call(call), self.rewrites.clone());
        let is_slow = self.is_slow.load(Ordering::Relaxed);
        Box::pin(async move {
            let frames = Frames::new(reply.await?, FRAME_BYTES_MAX);
            if let Some(lateness) = lateness {
                tokio::time::sleep(lateness).await;
            }
            let frames = stream::unfold(frames, |mut frames| async {
                frames.next().await.transpose().map(|frame| (frame, frames))
            });
            let swallowed = Arc::new(Mutex::new(false));
            let swallowing = swallowed.clone();
            let frames = frames.flat_map(move |frame| {
                let rewrite = rewrites.lock().get(&server).cloned();
                let bytes = match frame {
                    Ok(bytes) => bytes,
                    Err(error) => return stream::iter(vec![Err(error)]),
                };
                let (frame, additions) = decode_with_additions(&bytes).unwrap();
                let frames = match rewrite {
                    Some(rewrite) => rewrite.lock()(&request, frame),
                    None => vec![frame],
                };
                *swallowing.lock() = frames.is_empty();
                let send = |frame: &Frame| Ok(additions.added_to(frame.to_bytes()));
                stream::iter(frames.iter().map(send).collect::<Vec<_>>())
            });
            // A reply whose last frame was swallowed stays open and says nothing.
            let end = stream::once(async move {
                if *swallowed.lock() {
                    std::future::pending::<()>().await;
                }
            });
            let reply = frames.chain(end.filter_map(|()| async { None }));
            Ok(if is_slow { reply.map_ok(drip).try_flatten().boxed() } else { reply.boxed() })
        })
    }
}

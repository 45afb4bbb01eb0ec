//! Counts one client's bytes above and beneath TLS, and times its calls.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use guildhall_host::{Call, Expected, Lane, Net, NetError, Reply, ServerKey, Stage};
use guildhall_net::{ByteStream, Dial, HttpNet, NetOptions, connect_tcp};
use parking_lot::Mutex;
use tokio_util::io::{InspectReader, InspectWriter};

/// One call.
pub struct Metered {
    pub request_bytes: usize,
    pub reply: Vec<u8>,
    pub began: Instant,
    /// When the last bytes of `reply` came.
    pub answered: Instant,
}

/// What has passed so far.
#[derive(Default)]
pub struct Readings {
    pub calls: Vec<Metered>,
    /// What TCP carried, the handshakes of TLS and HTTP/2 included.
    pub received_bytes: usize,
    pub sent_bytes: usize,
}

pub struct Meter {
    net: HttpNet,
    pub readings: Arc<Mutex<Readings>>,
}

struct Sockets(Arc<Mutex<Readings>>);

impl Meter {
    pub fn new() -> Self {
        let readings = Arc::<Mutex<Readings>>::default();
        let dial: Arc<dyn Dial> = Arc::new(Sockets(readings.clone()));
        Self { net: HttpNet::new(NetOptions { dial: Some(dial), ..NetOptions::user() }), readings }
    }
}

#[deny(clippy::missing_trait_methods)]
impl Net for Meter {
    fn call(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        let (readings, began) = (self.readings.clone(), Instant::now());
        let calls = &mut self.readings.lock().calls;
        let (index, request_bytes) = (calls.len(), call.body.len());
        calls.push(Metered { request_bytes, reply: Vec::new(), began, answered: began });
        let note = move |chunk: &Bytes| {
            let call = &mut readings.lock().calls[index];
            call.reply.extend_from_slice(chunk);
            call.answered = Instant::now();
        };
        self.net.call(call).map(|reply| Ok(reply?.inspect_ok(note).boxed())).boxed()
    }

    fn call_wide(&self, call: Call) -> BoxFuture<'static, Result<Reply, NetError>> {
        self.call(call)
    }

    fn forget_connections(&self) {
        self.net.forget_connections();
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

    fn failed_calls(&self) -> Vec<guildhall_host::FailedCall> {
        self.net.failed_calls()
    }

    fn links_max(&self) -> usize {
        self.net.links_max()
    }

    fn warm(&self, server: ServerKey, address: &str, expected: Expected) {
        self.net.warm(server, address, expected);
    }
}

impl Dial for Sockets {
    fn dial(
        &self,
        address: SocketAddr,
        _: Lane,
    ) -> BoxFuture<'static, io::Result<Box<dyn ByteStream>>> {
        let (reads, writes) = (self.0.clone(), self.0.clone());
        let read = move |bytes: &[u8]| reads.lock().received_bytes += bytes.len();
        let write = move |bytes: &[u8]| writes.lock().sent_bytes += bytes.len();
        Box::pin(async move {
            let socket = InspectReader::new(connect_tcp(address).await?, read);
            Ok(Box::new(InspectWriter::new(socket, write)) as Box<dyn ByteStream>)
        })
    }
}

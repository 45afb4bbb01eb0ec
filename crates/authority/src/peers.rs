//! The one way in which an authority asks another server a single question.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use guildhall_host::{Lane, Route};
use guildhall_link::Link;
use guildhall_protocol::{Frame, Hint, PublicKey, Request};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use guildhall_replica::{EARLIER_WIRE, Replica, comparison_in};
use tokio::time::timeout;

/// Another server, reached through whichever of its replicas works. Each call gives `None` if no
/// answer of the right kind has come within its `limit`.
pub struct Peer {
    link: Link,
    replica: Arc<Replica>,
    has_mismatch: AtomicBool,
}

impl Peer {
    pub fn new(replica: &Arc<Replica>, hint: &Hint) -> Self {
        let link = Link::new(hint, replica.host.net.clone(), replica.host.random.clone());
        Self { link, replica: replica.clone(), has_mismatch: false.into() }
    }

    pub fn server(&self) -> PublicKey {
        self.link.server()
    }

    /// Asks as the other side of a handoff.
    pub async fn ask(
        &self,
        request: &PeerRequest,
        lane: Lane,
        limit: Duration,
    ) -> Option<PeerFrame> {
        match self.hear((Route::Server, lane), request.to_bytes(), limit).await? {
            Heard::Peer(frame) => Some(frame),
            Heard::Client(_) => None,
        }
    }

    /// Asks what anyone may.
    pub async fn request(&self, request: &Request, lane: Lane, limit: Duration) -> Option<Frame> {
        match self.hear((Route::Client, lane), request.to_bytes(), limit).await? {
            Heard::Client(frame) => Some(frame),
            Heard::Peer(_) => None,
        }
    }

    /// For a caller who expects either kind of answer.
    pub async fn hear(
        &self,
        (route, lane): (Route, Lane),
        body: Bytes,
        limit: Duration,
    ) -> Option<Heard> {
        let call = async |body| Some(self.link.errand(route, lane, body).await.ok()?.0);
        let calls = async {
            let frame = call(body.clone()).await?;
            let checked = self.replica.versions.check_answer(self.server(), &frame);
            let is_earlier = route == Route::Client && checked == Err(EARLIER_WIRE);
            match is_earlier.then(|| comparison_in(EARLIER_WIRE, &body)).flatten() {
                Some(body) => Some((call(body).await?, Ok(()))),
                None => Some((frame, checked)),
            }
        };
        let (frame, checked) = timeout(limit, calls).await.ok()??;
        self.has_mismatch.store(checked.is_err(), Ordering::Relaxed);
        checked.ok().and_then(|()| Heard::from_prefixed(&frame))
    }

    /// Whether its last answer was that it speaks another wire version. Says so once for each.
    pub fn take_mismatch(&self) -> bool {
        self.has_mismatch.swap(false, Ordering::Relaxed)
    }

    /// Closes the connections, for a server that will be asked nothing more for long.
    pub fn close(&self) {
        self.link.close(None);
    }
}

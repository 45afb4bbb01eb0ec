//! Finds out whether this replica is the only one of its home that cannot reach an authority. If
//! so it yields: its siblings and its users go to a replica that can.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use guildhall_flow::WAIT_LIMIT;
use guildhall_host::{Call, Frames, Host, Lane, Route};
use guildhall_link::Link;
use guildhall_protocol::{Hint, Problem, encode_versioned};
use guildhall_serving::{Answer, one};
use guildhall_trunk::{Down, FRAME_BYTES_MAX, Up};
use tokio::time::timeout;

use crate::SiblingRequest;
use crate::base::Base;

/// To another replica of this home: does this authority answer it?
pub(crate) struct Scout(pub Hint);

impl Scout {
    /// Whether it is sent this many seconds into an outage, if no byte has come since it last was due.
    pub(crate) fn is_due(round: u32) -> bool {
        matches!(round, 1 | 3) || round > 0 && round.is_multiple_of(8)
    }

    /// Whether any fellow says so.
    pub(crate) async fn send(self, base: &Base) -> bool {
        let (serving, place) = (&base.serving, base.place());
        let body = SiblingRequest::Scout(self.0).to_bytes();
        let ask = async |fellow: usize| {
            let (server, address) = (place.server.0, place.replicas[fellow].as_str().into());
            let (lane, route, body) = (Lane::Live, Route::Sibling, body.clone());
            let reply = serving.host.net.call(Call { server, address, lane, route, body });
            let mut frames = Frames::new(reply.await.ok()?, FRAME_BYTES_MAX)
                .skipping(guildhall_protocol::Frame::is_skipped);
            Down::from_prefixed(&frames.next_prefixed().await.ok()??)
        };
        let fellows = (0..place.replicas.len()).filter(|fellow| *fellow != place.replica);
        let mut answers = FuturesUnordered::from_iter(fellows.map(ask));
        let any = async {
            while let Some(answer) = answers.next().await {
                if answer == Some(Down::Done) {
                    return true;
                }
            }
            false
        };
        timeout(WAIT_LIMIT, any).await.unwrap_or(false)
    }

    /// Pings the authority for the fellow that has sent this.
    pub(crate) async fn answer(self, host: &Host) -> Answer {
        let link = Link::new(&self.0, host.net.clone(), host.random.clone());
        match link.errand(Route::Trunk, Lane::Live, encode_versioned(&Up::Ping)).await {
            Ok((frame, _)) if Down::from_prefixed(&frame) == Some(Down::Done) => Ok(one(frame)),
            _ => Err(Problem::Unavailable.into()),
        }
    }
}

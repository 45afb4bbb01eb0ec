//! Asks a hint for a group's chain.
//!
//! A hint is most often the group's authority. So the call is made by the replica that would own
//! the trunk to it, and the request that waits for the answer needs no second handshake.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use guildhall_client::Link;
use guildhall_host::{Lane, Route};
use guildhall_protocol::{Frame, Hint, Problem, Request, Tag, hash};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::Server;
use crate::peer::{Heard, Inquiry, ReplicaRequest};

/// How long a lookup waits for a hint, and how long that hint's answer then stands for others.
const LOOKUP_WAIT: Duration = Duration::from_secs(1);

/// Ends when a hint has answered, or has had its time.
pub type Asking = Shared<oneshot::Receiver<()>>;

impl Server {
    /// Learns what the hint has of the chain.
    pub(super) fn inquire(self: &Arc<Self>, inquiry: Inquiry) -> Asking {
        let own = &self.home.upstreams.own;
        let (owner, _) = own.ends_of_trunk(&inquiry.hint);
        self.inquire_by(Some(owner).filter(|owner| *owner != own.index), inquiry)
    }

    /// All that is known of the chain afterwards. The inquiry is passed to no third replica.
    pub(crate) async fn inquire_for_sibling(self: &Arc<Self>, inquiry: Inquiry) -> Frame {
        let group = inquiry.group;
        let _ = self.inquire_by(None, inquiry).await;
        let part = self.known(group).map(|known| self.chain_part(&known, 0));
        part.map_or(Frame::Problem(Problem::UnknownGroup), Frame::Chain)
    }

    /// A crowd that asks the same thing shares one call.
    fn inquire_by(self: &Arc<Self>, sibling: Option<usize>, inquiry: Inquiry) -> Asking {
        let question = hash(Tag::Server, &("lookup", &inquiry, sibling.is_some()));
        let ask = || {
            let (group, own) = (inquiry.group, &self.home.upstreams.own);
            let (hint, first, route, body) = match sibling {
                Some(owner) => {
                    let siblings = Hint { server: own.server, addresses: own.addresses.clone() };
                    (siblings, owner, Route::Replica, ReplicaRequest::Lookup(inquiry).to_bytes())
                }
                None => {
                    let known = self.known(group).map_or(0, |it| it.chain.records().len() as u32);
                    let (_, first) = own.ends_of_trunk(&inquiry.hint);
                    (inquiry.hint, first, Route::Client, Request::Chain { group, known }.to_bytes())
                }
            };
            let (net, random) = (self.host.net.clone(), self.host.random.clone());
            let link = Link::starting_at(&hint, net, random, first);
            let ((done, answered), server) = (oneshot::channel(), self.clone());
            self.spawn(async move {
                let until = Instant::now() + LOOKUP_WAIT;
                if let Ok(Ok((frame, _))) =
                    timeout_at(until, link.call(route, Lane::Live, body)).await
                    && let Some(Heard::Client(Frame::Chain(part))) = Heard::from_prefixed(&frame)
                {
                    server.learn(group, &part);
                }
                drop(done);
                sleep_until(until).await;
                server.home.asking.lock().remove(&question);
            });
            answered.shared()
        };
        self.home.asking.lock().entry(question).or_insert_with(ask).clone()
    }
}

//! Asks a hint for a group's chain.
//!
//! A hint is most often the group's authority. So the call is made by the replica that would own
//! the trunk to it, and the request that waits for the answer needs no second handshake.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use guildhall_flow::{Place, WAIT_LIMIT};
use guildhall_host::{Lane, Net, Route};
use guildhall_link::{Link, decode_frame};
use guildhall_protocol::{Frame, Hash, Hint, Problem, PublicKey, Request, Tag, hash};
use guildhall_serving::{Answer, Load};
use tokio::time::{Instant, sleep_until, timeout};

use crate::home::Asking;
use crate::way::order_number;
use crate::{Home, Inquiry, SiblingRequest};

/// How long a lookup waits for a hint that is silent, and how long an answer stands for others.
const LOOKUP_WAIT: Duration = Duration::from_secs(1);

impl Inquiry {
    fn dials(&self) -> u32 {
        self.hint.addresses.len().max(1) as u32
    }

    /// Names it, as put by way of `sibling`.
    fn question(&self, sibling: Option<usize>) -> Hash {
        hash(Tag::Server, &("lookup", self, sibling))
    }
}

impl Home {
    /// Learns what the hint has of the chain. If it does not answer, a second replica asks, since
    /// the first may have lost its link. `Busy` if the turn of `user` to call out does not come.
    pub(crate) async fn inquire(self: &Arc<Self>, user: PublicKey, inquiry: Inquiry) -> Answer<()> {
        let own = &self.base.place();
        let owner = own.owner_of(inquiry.group).into();
        let mut tries_left = 2;
        for asker in (0..own.replicas.len()).cycle().skip(owner).take(own.replicas.len()) {
            let sibling = Some(asker).filter(|asker| *asker != own.replica);
            let shared = self.asking.lock().get(&inquiry.question(sibling)).cloned();
            let asking = match shared {
                Some(asking) => asking,
                None => {
                    let dials = self.dials.take(user, inquiry.dials());
                    let refuse = |_| self.base.serving.admission.refuse(Load::Lookups(user));
                    let dials = timeout(WAIT_LIMIT, dials).await.map_err(refuse)?;
                    self.inquire_by(sibling, inquiry.clone(), dials)
                }
            };
            match asking.await {
                Ok(true) => break,
                Ok(false) => tries_left -= 1,
                Err(_) => {}
            }
            if tries_left == 0 {
                break;
            }
        }
        Ok(())
    }

    /// All that is known of the chain afterwards, or `Renew` if the hint has not answered. The inquiry
    /// is passed to no third replica.
    pub(crate) async fn inquire_for_sibling(self: &Arc<Self>, inquiry: Inquiry) -> Frame {
        let group = inquiry.group;
        let dials = self.sibling_dials.take(PublicKey::ZERO, inquiry.dials()).await;
        if self.inquire_by(None, inquiry, dials).await != Ok(true) {
            return Frame::Renew;
        }
        let part = self.base.directory.known(group).map(|known| self.base.chain_part(&known, 0));
        part.map_or(Frame::Problem(Problem::UnknownGroup), Frame::Chain)
    }

    /// A crowd that asks the same thing shares one call. That keeps `dials`, also once its user has gone.
    fn inquire_by(
        self: &Arc<Self>,
        sibling: Option<usize>,
        inquiry: Inquiry,
        dials: Place<PublicKey>,
    ) -> Asking {
        let question = inquiry.question(sibling);
        let ask = || {
            let (group, own) = (inquiry.group, &self.base.place());
            let (hint, first, route, body) = match sibling {
                Some(owner) => {
                    let siblings = Hint { server: own.server, addresses: own.replicas.clone() };
                    (
                        siblings,
                        owner as u64,
                        Route::Sibling,
                        SiblingRequest::Inquiry(inquiry).to_bytes(),
                    )
                }
                None => {
                    let chain = self.base.directory.known(group).map(|known| known.chain.clone());
                    let known = chain.as_ref().map_or(0, |chain| chain.records().len() as u32);
                    let request = Request::Chain { group, known, last: chain.map(|it| it.last()) };
                    let first = order_number(own, &inquiry.hint);
                    (inquiry.hint, first, Route::Client, request.to_bytes())
                }
            };
            // A sibling's fellows are heard from all the time.
            let watched = sibling.map_or(hint.ways(), |it| vec![own.replicas[it].clone()]);
            let (net, random) =
                (self.base.serving.host.net.clone(), self.base.serving.host.random.clone());
            let link = Link::in_order(&hint, net, random, first);
            let ((done, answered), home) = (oneshot::channel(), self.clone());
            self.base.serving.spawn(async move {
                let until = Instant::now() + LOOKUP_WAIT;
                let (net, call) =
                    (&*home.base.serving.host.net, link.errand(route, Lane::Live, body));
                let answer = match timeout(WAIT_LIMIT, unless_silent(net, &watched, call)).await {
                    Ok(Some(Ok((frame, _)))) => decode_frame(&frame).ok(),
                    _ => None,
                };
                drop(dials);
                if let Some(Frame::Chain(part)) = &answer {
                    let _ = home.base.directory.hear(hint.server, group, part).await;
                }
                match answer {
                    None if sibling.is_some() => drop(done),
                    None | Some(Frame::Renew) => _ = done.send(false),
                    Some(_) => _ = done.send(true),
                }
                sleep_until(until).await;
                home.asking.lock().remove(&question);
            });
            answered.shared()
        };
        self.asking.lock().entry(question).or_insert_with(ask).clone()
    }
}

/// Gives up on `call` once nothing has come from any of `addresses` for a while.
async fn unless_silent<T>(
    net: &dyn Net,
    addresses: &[String],
    call: impl Future<Output = T>,
) -> Option<T> {
    let signs =
        || Vec::from_iter(addresses.iter().map(|it| (net.progress(it), net.round_trip(it))));
    let (mut call, mut last) = (std::pin::pin!(call), None);
    while last.replace(signs()) != last {
        if let Ok(answer) = timeout(LOOKUP_WAIT, &mut call).await {
            return Some(answer);
        }
    }
    None
}

//! Passes this replica's trunks on to its fellows and its fronts, so that a stream crosses
//! to a home once.

use std::future::ready;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use guildhall_protocol::{GroupId, Problem, PublicKey};
use guildhall_serving::{Answer, Reply, after_word, one};
use guildhall_tail::{Found, Groups};
use guildhall_trunk::{Change, Down, End, Ending, Event, Up, ViaReplica};

use crate::scout::Scout;
use crate::{Home, SiblingRequest};

/// The home, and the authority whose trunk the sibling shares.
struct Relayed(Arc<Home>, PublicKey);

impl Groups for Relayed {
    fn server(&self) -> PublicKey {
        self.0.base.server()
    }

    fn hub(&self, group: GroupId, tenure: u32) -> BoxFuture<'static, Found> {
        // A sibling that is still on a rival branch means another tenure by that number.
        let server =
            self.0.base.directory.known(group).and_then(|it| Some(it.chain.tenure(tenure)?.server));
        let is_known = server == Some(self.1);
        let hub = is_known.then(|| self.0.upstreams.hub(group));
        Box::pin(ready(hub.map(Some).ok_or(Ending::Group(End::Renew))))
    }
}

impl Home {
    /// Answers another replica of this home.
    pub async fn answer_sibling(self: Arc<Self>, request: SiblingRequest) -> Answer {
        match request {
            SiblingRequest::Trunk(via) => self.share_trunk(via).await,
            SiblingRequest::Inquiry(inquiry) => {
                Ok(one(self.inquire_for_sibling(inquiry).await.to_bytes()))
            }
            SiblingRequest::Scout(hint) => {
                Box::pin(Scout(hint).answer(&self.base.serving.host)).await
            }
        }
    }

    async fn share_trunk(self: Arc<Self>, via: ViaReplica) -> Answer {
        let (ViaReplica { authority: key, owner, ranked, card, class, up }, trunks) =
            (via, &self.upstreams.sibling_trunks);
        if ranked.is_some() && ranked != self.base.place().ranked {
            return Err(Problem::Unavailable.into());
        }
        let upstream = card
            .map(|card| self.upstreams.to(&card, owner))
            .or_else(|| self.upstreams.get((key, owner)));
        let upstream = upstream.ok_or(Problem::Unavailable)?;
        let done = match up {
            // The sibling asks again every few seconds, and must not find that this is forgotten.
            Up::Open { .. } | Up::Ping if upstream.yields() => {
                upstream.report(Event::Wanted);
                false
            }
            Up::Open { trunk, .. } => {
                let flushes = trunks.open(
                    (key, trunk),
                    None,
                    Relayed(self.clone(), key),
                    self.base.serving.fanout.clone(),
                );
                let accepted = stream::iter([Down::Accepted(upstream.card())]);
                let outages = upstream.outages().map(|outage| Some(Down::Outage(outage)));
                let outages = outages.chain(stream::iter([None]));
                let flushes = flushes.map(Some).chain(stream::iter([None]));
                let downs = stream::select(outages, flushes).scan((), |(), down| ready(down));
                return Ok(accepted.chain(downs).map(|down| down.to_bytes()).boxed());
            }
            Up::Change { trunk, serial, mut changes } => {
                changes.retain(|(group, _, change)| {
                    let Change::Chain(part) = change else { return true };
                    self.base.directory.learn(*group, part);
                    false
                });
                trunks.change((key, trunk), serial, changes).await
            }
            Up::Ping => true,
            Up::Reached(nonce) => {
                upstream.report(Event::Reached(nonce));
                true
            }
            Up::Pass { .. } | Up::Backfill { .. } => {
                let answer = self.upstreams.call(&upstream, class, &up).await;
                let answer = answer.map_or_else(|it| Reply::from(it).0, |it| it.frame);
                let word = up.group().and_then(|group| upstream.credit.overload(group));
                return Ok(after_word(word, one(answer)));
            }
        };
        Ok(one(done.then_some(Down::Done).ok_or(Problem::Unavailable)?.to_bytes()))
    }
}

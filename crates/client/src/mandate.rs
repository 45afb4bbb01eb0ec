//! The owner's own word to the target of a handoff, which the source can neither keep nor change.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use guildhall_flow::WAIT_LIMIT;
use guildhall_protocol::limits::{MANDATE_HEADS_MAX, MANDATE_HOMES_MAX};
use guildhall_protocol::{Chain, CommitId, Head, Hint, Mandate, Request, Terms, encode};
use tokio::time::timeout;

use crate::{Client, Error, Fault, Group, Incident, Link};

/// 64 kbit/s.
const SLOW_BYTES_PER_S: u32 = 8000;

impl Group {
    /// Terms that name `homes` and the user's own, and no head.
    pub(crate) fn terms(&self, homes: &[Hint]) -> Terms {
        let own = self.client().options().home.as_ref();
        let all = own.into_iter().chain(homes.iter().filter(|home| Some(*home) != own));
        let homes = all.filter(|home| home.within_limits()).take(MANDATE_HOMES_MAX);
        Terms { heads: Vec::new(), homes: homes.cloned().collect() }
    }

    /// The heads and receipts that `tenure` has signed for this user. Those of earlier tenures are
    /// vouched for by their seals, or outranked.
    pub(crate) fn heads_signed_by(&self, tenure: u32) -> Vec<Head> {
        let heads = &self.knowledge().heads;
        let mut receipts = Vec::from_iter(heads.receipts.all());
        receipts.sort_by_key(|receipt| Reverse(receipt.statement.value.time));
        let signed = heads.proven.values().chain(receipts).filter(|it| it.tenure() == tenure);
        // One that only bars its position was never signed.
        signed
            .map(|it| it.head)
            .filter(|it| it.id != CommitId::ZERO)
            .take(MANDATE_HEADS_MAX)
            .collect()
    }
}

/// A mandate that has been sent. It goes on its way although the order is no longer awaited.
pub(crate) struct Mandated {
    client: Client,
    link: Arc<Link>,
    withdrawal: Mandate,
    answer: Shared<BoxFuture<'static, Result<(), Error>>>,
}

impl Mandated {
    /// Returns once the source may be told to begin. Its offer waits for the mandate at the target,
    /// but only for a few seconds, so a large one gets the start that it needs on a slow link.
    pub async fn give(
        group: &Group,
        chain: &Chain,
        target: &Hint,
        attempt: u64,
        terms: Terms,
    ) -> Self {
        let (client, records) = (group.client().clone(), chain.records().to_vec());
        let (server, link) = (target.server, client.link(target));
        let withdrawal = Mandate { server, group: group.id(), records, attempt, terms: None };
        let mandate = Mandate { terms: Some(terms), ..withdrawal.clone() };
        let start = Duration::from_secs(encode(&mandate).len() as u64) / SLOW_BYTES_PER_S;
        let answer = tell(client.clone(), link.clone(), mandate).boxed().shared();
        tokio::spawn(answer.clone());
        let _ = timeout(start, answer.clone()).await;
        Self { client, link, withdrawal, answer }
    }

    /// Tells the target that the attempt is over. Fails if it never took the mandate.
    pub async fn withdraw(self) -> Result<(), Error> {
        let silent = Incident { server: self.link.server(), fault: Fault::Silent };
        timeout(WAIT_LIMIT, self.answer).await.map_err(|_| silent)??;
        let _ = timeout(WAIT_LIMIT, tell(self.client, self.link, self.withdrawal)).await;
        Ok(())
    }
}

async fn tell(client: Client, link: Arc<Link>, mandate: Mandate) -> Result<(), Error> {
    let answer = client.call(&link, &Request::Mandate(client.key().sign(mandate))).await;
    client.dispatcher().release(&link);
    answer.map(drop)
}

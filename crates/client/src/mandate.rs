//! The owner's own word to the target of a handoff, which the source can neither keep nor change.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use guildhall_flow::WAIT_LIMIT;
use guildhall_protocol::limits::{MANDATE_HEADS_MAX, MANDATE_HOMES_MAX};
use guildhall_protocol::{Chain, CommitId, Head, Hint, Mandate, Request, Terms, encode};
use tokio::time::{sleep, timeout};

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

type Answer = Shared<BoxFuture<'static, Result<(), Error>>>;

/// A mandate that has been sent. It goes on its way although the order is no longer awaited.
pub(crate) struct Mandated {
    client: Client,
    link: Arc<Link>,
    mandate: Mandate,
    answer: Answer,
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
        let mandate = Mandate { server, group: group.id(), records, attempt, terms: Some(terms) };
        let start = Duration::from_secs(encode(&mandate).len() as u64) / SLOW_BYTES_PER_S;
        let answer = set_off(tell(client.clone(), link.clone(), mandate.clone()));
        let _ = timeout(start, answer.clone()).await;
        Self { client, link, mandate, answer }
    }

    /// Returns once the target has taken it.
    pub async fn answer(&self) -> Result<(), Error> {
        self.answer.clone().await
    }

    /// Others' mandates can push it out before the offer comes. So this sends it once more, while
    /// the offer would be waiting for it. It never returns.
    pub async fn uphold(&mut self) -> Infallible {
        if self.answer().await.is_ok() {
            sleep(WAIT_LIMIT / 2).await;
            let again = tell(self.client.clone(), self.link.clone(), self.mandate.clone());
            self.answer = set_off(again.map(|_| Ok(())));
        }
        std::future::pending().await
    }

    /// Tells the target that the attempt is over, if it has taken the mandate.
    pub async fn withdraw(self) {
        if timeout(WAIT_LIMIT, self.answer).await == Ok(Ok(())) {
            let withdrawal = Mandate { terms: None, ..self.mandate };
            let _ = timeout(WAIT_LIMIT, tell(self.client, self.link, withdrawal)).await;
        }
    }
}

fn set_off(call: impl Future<Output = Result<(), Error>> + Send + 'static) -> Answer {
    let answer = call.boxed().shared();
    tokio::spawn(answer.clone());
    answer
}

async fn tell(client: Client, link: Arc<Link>, mandate: Mandate) -> Result<(), Error> {
    let answer = client.call(&link, &Request::Mandate(client.key().sign(mandate))).await;
    client.dispatcher().release(&link);
    answer.map(drop)
}

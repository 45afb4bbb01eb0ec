//! The owner's own word to the target of a handoff, which the source can neither keep nor change.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt};
use guildhall_flow::WAIT_LIMIT;
use guildhall_protocol::limits::{MANDATE_HEADS_MAX, MANDATE_HOMES_MAX, MANDATE_STATEMENTS_MAX};
use guildhall_protocol::{
    Chain, CommitId, Head, Hint, Mandate, Operation, Request, Signed, Statement, Terms, encode,
};
use tokio::time::{sleep, timeout};

use crate::query::Query;
use crate::question::Routing;
use crate::{Error, Group, Link};

/// 64 kbit/s.
const SLOW_BYTES_PER_S: u32 = 8000;

impl Group {
    /// Terms that name `homes` and the user's own, and no head.
    pub(crate) fn terms(&self, homes: &[Hint]) -> Terms {
        let own = self.client().options().home.as_ref();
        let all = own.into_iter().chain(homes.iter().filter(|home| Some(*home) != own));
        let homes = all.filter(|home| home.within_limits()).take(MANDATE_HOMES_MAX);
        Terms { homes: homes.cloned().collect(), ..Terms::default() }
    }

    /// The heads of all the user's streams, as the authority signs them now.
    pub(crate) async fn present_heads(&self) -> Result<Signed<Statement>, Error> {
        let mut query = Query::new(Operation::Heads, Routing::Routine, |verifier, ask, signed| {
            verifier.heads(ask, signed).map(|_| signed.clone())
        });
        self.exchange(&mut query).await
    }

    /// Adds the `present` heads to `terms`, and the heads and receipts that `tenure` has signed for this
    /// user before. Those of earlier tenures are vouched for by their seals, or outranked.
    pub(crate) fn pin(&self, terms: &mut Terms, tenure: u32, present: Option<&Signed<Statement>>) {
        let now = self.guess_time();
        let heads = &self.reader().heads;
        let mut receipts = Vec::from_iter(heads.receipts.all());
        receipts.sort_by_key(|receipt| Reverse(receipt.statement.value.time));
        let mut held = Vec::from_iter(heads.proven.values().chain(receipts));
        // One that only bars its position was never signed.
        held.retain(|it| it.tenure() == tenure && it.head.id != CommitId::ZERO);

        let (mut room, mut streams) = (MANDATE_HEADS_MAX * size_of::<Head>(), BTreeSet::new());
        let present = present.filter(|it| it.value.tenure == tenure);
        let earlier = held.iter().filter(|it| it.is_provable());
        let earlier = earlier.map(|it| (it.head.stream, &*it.statement));
        for (stream, signed) in
            present.map(|it| (self.id().stream(), it)).into_iter().chain(earlier)
        {
            let kept = || signed.value.streams_kept_at(now).map(|(stream, _)| stream);
            if terms.statements.len() < MANDATE_STATEMENTS_MAX
                && !streams.contains(&stream)
                && kept().any(|it| it == stream)
                && let Some(left) = room.checked_sub(encode(signed).len())
            {
                room = left;
                streams.extend(kept());
                terms.statements.push(signed.clone());
            }
        }
        let signed = BTreeSet::from_iter(terms.all_heads().map(|head| head.id));
        let rest = held.iter().map(|it| it.head).filter(|head| !signed.contains(&head.id));
        terms.heads = rest.take(room / size_of::<Head>()).collect();
    }
}

type Answer = Shared<BoxFuture<'static, Result<(), Error>>>;

/// A mandate that has been sent. It goes on its way although the order is no longer awaited.
pub(crate) struct Mandated {
    group: Group,
    link: Arc<Link>,
    mandate: Mandate,
    answer: Answer,
    /// Whether the target was among the hints before.
    is_known: bool,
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
        let is_known = group.finder().directory.sources().any(|it| it.server == server);
        let (told, hint) = (group.clone(), target.clone());
        let call = tell(group.clone(), link.clone(), mandate.clone());
        // Until it is withdrawn the target is kept as a hint, so that it hears of the next handoff.
        let answer = set_off(call.inspect_ok(move |()| {
            if !is_known {
                told.finder().directory.add_hint(hint);
            }
        }));
        let _ = timeout(start, answer.clone()).await;
        Self { group: group.clone(), link, mandate, answer, is_known }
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
            let again = tell(self.group.clone(), self.link.clone(), self.mandate.clone());
            self.answer = set_off(again.map(|_| Ok(())));
        }
        std::future::pending().await
    }

    /// Tells the target that the attempt is over, if it has taken the mandate.
    pub async fn withdraw(self) {
        if timeout(WAIT_LIMIT, self.answer).await == Ok(Ok(())) {
            let withdrawal = Mandate { terms: None, ..self.mandate };
            let call = tell(self.group.clone(), self.link.clone(), withdrawal);
            if timeout(WAIT_LIMIT, call).await == Ok(Ok(())) && !self.is_known {
                self.group.finder().directory.hints.retain(|hint| !self.link.is_to(hint));
            }
        }
    }
}

fn set_off(call: impl Future<Output = Result<(), Error>> + Send + 'static) -> Answer {
    let answer = call.boxed().shared();
    tokio::spawn(answer.clone());
    answer
}

async fn tell(group: Group, link: Arc<Link>, mandate: Mandate) -> Result<(), Error> {
    let client = group.client();
    let key = client.owner_key(&*group.chain().ok_or(Error::NotMember)?)?;
    let answer = client.call(&link, &Request::Mandate(key.sign(mandate))).await;
    client.dispatcher().release(&link);
    answer.map(drop)
}

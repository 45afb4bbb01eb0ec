//! What builds on the chain's last record: handoffs and changes of owner.

mod founding;
mod mandate;
mod missing_circles;
mod parcels;
mod reopen;
pub mod settle;
pub mod standby;

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::FutureExt;
use guildhall_flow::{RETRY_MAX, UPKEEP_PERIOD, WAIT_LIMIT};
use guildhall_protocol::limits::CHAIN_RECORDS_MAX;
use guildhall_protocol::verify::{Lie, Receipt, Verifier};
use guildhall_protocol::{
    Ask, Chain, Content, Endorsement, Frame, HandoffOutcome, Hint, Operation, Order, PublicKey,
    Refusal, Request, Signed, StreamId, Tenure, Terms, Verdict,
};
use tokio::time::{Instant, sleep, timeout};

use crate::ask::{Asker, is_correction};
use crate::govern::mandate::Mandated;
use crate::question::{Question, Routing, Setback};
use crate::{Error, Group};

/// No signature holds under this key, so an order that names it can never become a record.
const NOBODY: PublicKey = PublicKey::ZERO;

/// Follows redirects until a tenure's own server knows of no later one.
struct Locate;

impl Question for Locate {
    type Sent = ();
    type Answer = Arc<Chain>;

    fn routing(&self) -> Routing {
        Routing::Direct
    }

    fn request(
        &mut self,
        group: &Group,
        _: u32,
        _: Option<PublicKey>,
    ) -> Result<(Request, ()), Error> {
        Ok((group.finder().directory.request(group.id()), ()))
    }

    fn check(
        &mut self,
        group: &Group,
        _: Verifier<'_>,
        (): (),
        frame: Frame,
    ) -> Result<Arc<Chain>, Setback> {
        Ok(group.chain().filter(|_| matches!(frame, Frame::Chain(_))).ok_or(Lie::Shape)?)
    }
}

/// With no `attempt` it begins nothing, and is answered with the number to name. With one it has no
/// answer of its own: it ends in a refusal, or when its tenure does.
struct HandOff<'a> {
    order: Signed<Order>,
    target: &'a Hint,
    attempt: Option<u64>,
    asker: Asker,
}

impl Question for HandOff<'_> {
    type Sent = Ask;
    type Answer = u64;

    fn routing(&self) -> Routing {
        match self.attempt {
            Some(_) => Routing::Patient,
            None if self.order.value.server == NOBODY => Routing::Direct,
            None => Routing::Order,
        }
    }

    fn request(
        &mut self,
        group: &Group,
        tenure: u32,
        via: Option<PublicKey>,
    ) -> Result<(Request, Ask), Error> {
        if tenure >= self.order.value.tenure {
            return Err(Refusal::StaleChain.into());
        }
        let (order, target, attempt) = (self.order.clone(), self.target.clone(), self.attempt);
        Ok(self.asker.sign(group, tenure, via, Operation::HandOff { order, target, attempt }))
    }

    fn check(
        &mut self,
        group: &Group,
        verifier: Verifier<'_>,
        ask: Ask,
        frame: Frame,
    ) -> Result<u64, Setback> {
        if let (None, Frame::Verdicts(signed)) = (self.attempt, &frame)
            && let (Verdict::Attempt(attempt), time) = verifier.verdict(&ask, signed)?
        {
            group.finder().set_time(time);
            return Ok(attempt);
        }
        Err(self.asker.other(group, verifier, &ask, frame))
    }
}

/// What the owner asks for, beside the target.
#[derive(Clone, Copy, PartialEq)]
enum Wish {
    NewTenure,
    Move,
    MoveDespiteLoss,
}

/// When the source is told to begin: beside the mandate, or after the target has answered that.
#[derive(PartialEq)]
enum Start {
    Beside,
    After,
}

/// What ended the wait for an attempt. Only the chain says whether it has succeeded.
enum End {
    /// The target took the mandate, and so admits the group, but declined the offer: the two did not meet.
    Missed,
    Other(Error),
}

/// Whether `error` is the authority's signed word that an order has come to nothing.
fn is_verdict(error: &Error) -> bool {
    match error {
        Error::Refused(refusal) => !is_correction(*refusal),
        _ => matches!(error, Error::HandoffFailed(_)),
    }
}

pub(crate) fn with_room(chain: &Chain) -> Result<&Chain, Error> {
    (chain.records().len() < CHAIN_RECORDS_MAX).then_some(chain).ok_or(Error::ChainFull)
}

impl Group {
    /// Brings the chain up to date, from the authority itself if it can be reached.
    pub async fn locate(&self) -> Result<Arc<Chain>, Error> {
        self.exchange(&mut Locate).await
    }

    /// As the owner, hands the group to `target`. Returns once the new tenure serves, which takes
    /// as long as copying the history does. The homes that this client knows of are then told.
    ///
    /// The client must reach `target`, which takes no copy that lacks a commit that this client has
    /// verified. The handoff then fails with [`HandoffOutcome::CopyFailed`]. If the group has gone
    /// to `target`, which then does not answer, the error is [`Error::PartlyDone`].
    ///
    /// If `target` governs already, this renews its tenure key. So to wait again for a handoff that
    /// may have ended, use [`Self::move_to`].
    pub async fn hand_off(&self, target: &Hint) -> Result<Tenure, Error> {
        self.order(target, Wish::NewTenure).await
    }

    /// As [`Self::hand_off`], but if `target` governs already, it returns that tenure. It can be
    /// repeated at any time, and never begins a second handoff. While one to another server is under
    /// way, it is refused with [`Refusal::HandoffUnderWay`].
    pub async fn move_to(&self, target: &Hint) -> Result<Tenure, Error> {
        self.order(target, Wish::Move).await
    }

    /// As [`Self::move_to`], but `target` takes the copy even if it lacks commits that this client
    /// has verified. Those are then gone for good, and readers who hold them report a fork.
    pub async fn move_despite_loss(&self, target: &Hint) -> Result<Tenure, Error> {
        self.order(target, Wish::MoveDespiteLoss).await
    }

    async fn order(&self, target: &Hint, wish: Wish) -> Result<Tenure, Error> {
        // The order does not depend on the homes or the heads, and has refusals of its own.
        let homes = self.homes().map(|homes| Ok(homes.map_or(Vec::new(), |(homes, _)| homes)));
        let seen = self.streams_seen();
        let heads = self.present_heads().map(|heads| Ok(heads.ok()));
        let locate = self.once_finished(target, || self.locate());
        let (chain, homes, heads) = futures::try_join!(locate, homes, heads)?;
        let is_there = chain.current().server == target.server && wish != Wish::NewTenure;
        if chain.current().server != target.server && wish != Wish::MoveDespiteLoss {
            self.check_circles((chain.current().number, &seen), heads.as_ref()).await?;
        }
        let chain = if is_there { chain } else { self.chain_to_extend(chain).await? };
        let mut terms = self.terms(&homes);
        if wish != Wish::MoveDespiteLoss {
            self.pin(&mut terms, chain.current().number, heads.as_ref());
        }
        let tenure = match is_there {
            true => self.stay(&chain, target).await?,
            false => self.await_order(&chain, target, terms).await?,
        };
        self.add_hint(target.clone());
        let served = self.until_served(tenure.number, target).await;
        // The record cannot be taken back, whether or not its server has answered.
        self.endorse(homes).await;
        served.map(|()| tenure).map_err(|error| match error {
            Error::Lied { .. } | Error::Forked(_) | Error::Disputed { .. } => error,
            _ if is_there => error,
            _ => Error::PartlyDone { cause: error.into() },
        })
    }

    /// The present tenure, once its server, `target`, has said that it is handing the group to no other.
    pub(crate) async fn stay(&self, chain: &Chain, target: &Hint) -> Result<Tenure, Error> {
        let order = self.client().owner_key(chain)?.sign(chain.order(NOBODY));
        let mut question = HandOff { order, target, attempt: None, asker: Asker::default() };
        self.exchange(&mut question).await.map(|_| *chain.current())
    }

    /// Orders the tenure after the last of `chain`, and returns it once it has begun.
    async fn await_order(
        &self,
        chain: &Chain,
        target: &Hint,
        terms: Terms,
    ) -> Result<Tenure, Error> {
        let order = self.client().owner_key(chain)?.sign(with_room(chain)?.order(target.server));
        let mut end = self.attempt(chain, &order, target, &terms, Start::Beside).await;
        if matches!(end, End::Missed) {
            end = self.attempt(chain, &order, target, &terms, Start::After).await;
        }
        match (self.successor(chain, target), end) {
            // A rescue came first, and may have lost commits.
            (Some(Tenure { copied: Some(_), .. }), _) => Err(Refusal::StaleChain.into()),
            (Some(tenure), _) => Ok(tenure),
            (None, End::Missed) => Err(Error::HandoffFailed(HandoffOutcome::Declined)),
            (None, End::Other(error)) => Err(error),
        }
    }

    /// Begins an attempt at `order`, or finds one under way, and waits for its end.
    async fn attempt(
        &self,
        chain: &Chain,
        order: &Signed<Order>,
        target: &Hint,
        terms: &Terms,
        start: Start,
    ) -> End {
        let (order, asker) = (order.clone(), Asker::default());
        let mut question = HandOff { order, target, attempt: None, asker };
        let attempt = match self.exchange(&mut question).await {
            Ok(attempt) => attempt,
            Err(error) => return End::Other(error),
        };
        question.attempt = Some(attempt);
        let outcome = async {
            match self.await_end(&mut question).await {
                error @ (Error::Lied { .. } | Error::Forked(_)) => error,
                error if is_verdict(&error) => error,
                // A request that names its attempt can begin it until it expires, whatever was said of it.
                error => Error::HandoffUnknown { cause: error.into() },
            }
        };
        if target.server == chain.current().server {
            return End::Other(outcome.await);
        }
        // Whatever comes of the mandate, the source is asked for the outcome: the attempt may be under
        // way already.
        let mut mandate = Mandated::give(self, chain, target, attempt, terms.clone()).await;
        if start == Start::After {
            let _ = mandate.answer().await;
        }
        let error = tokio::select! {
            biased;
            error = outcome => error,
            never = mandate.uphold() => match never {},
            // As the source would say, if it could hear from the target.
            () = self.see_through(chain.current().number + 1, target) => Refusal::StaleChain.into(),
        };
        if self.successor(chain, target).is_some() || !is_verdict(&error) {
            return End::Other(error);
        }
        let failed = |outcome| End::Other(Error::HandoffFailed(outcome));
        let end = match error {
            Error::HandoffFailed(HandoffOutcome::Declined) => match mandate.answer().await {
                Ok(()) => End::Missed,
                Err(Error::Full { .. }) => failed(HandoffOutcome::NoRoom),
                Err(cause) if cause.is_passing() => failed(HandoffOutcome::Stalled),
                Err(_) => End::Other(error),
            },
            _ => End::Other(error),
        };
        mandate.withdraw().await;
        end
    }

    /// What ends the wait for an attempt. The copy may take any time, so only the source's absence counts.
    async fn await_end(&self, question: &mut HandOff<'_>) -> Error {
        let (order, target) = (question.order.clone(), question.target);
        let tenure = order.value.tenure;
        let wait = async {
            loop {
                let error = self.exchange(question).await.expect_err("an attempt has no answer");
                if !error.is_passing() {
                    return error;
                }
                // A source that is down may have released the group, and need the owner to carry it.
                if !self.has_promised(tenure, target).await {
                    // Or it has done all, and is back already.
                    let _ = self.locate().await;
                    return error;
                }
                sleep(RETRY_MAX).await;
            }
        };
        let probe = HandOff { order, target, attempt: None, asker: Asker::default() };
        tokio::select! {
            biased;
            error = wait => error,
            error = self.until_unanswered(probe) => error,
        }
    }

    /// Asks again and again, until no answer has come for the time limit.
    async fn until_unanswered(&self, mut probe: HandOff<'_>) -> Error {
        // A source redirects from the release on. If this group heard that, it would drop the call
        // that waits for the seals to cross, however long they take.
        let copy = || self.client().restore(self.state().without_heads());
        let (mut aside, mut answered) = (copy(), Instant::now());
        loop {
            sleep(UPKEEP_PERIOD).await;
            if aside.chain().is_some_and(|chain| chain.tenure(probe.order.value.tenure).is_some()) {
                aside = copy();
            }
            match aside.exchange(&mut probe).await {
                Err(error) if error.is_passing() => {
                    if answered.elapsed() >= self.client().options().time_limit {
                        return error;
                    }
                }
                _ => answered = Instant::now(),
            }
        }
    }

    /// The tenure after the last of `chain`, if it is known and is that of `target`.
    fn successor(&self, chain: &Chain, target: &Hint) -> Option<Tenure> {
        let tenure = *self.chain()?.tenure(chain.current().number + 1)?;
        (tenure.server == target.server).then_some(tenure)
    }

    /// Tells `homes`, and every other server known, of the chain. The new authority tells homes
    /// too, but only those whose cards the source has passed on.
    async fn endorse(&self, homes: Vec<Hint>) {
        let (client, mut told) = (self.client(), BTreeSet::new());
        let Some(Ok(key)) = self.chain().map(|chain| client.owner_key(&chain)) else { return };
        let (chain, mut hints) = {
            let directory = &self.finder().directory;
            let Some(chain) = &directory.chain else { return };
            told.insert(chain.current().server);
            (chain.part(0, directory.card.clone()), Vec::from_iter(directory.sources().cloned()))
        };
        hints.splice(..0, client.options().home.iter().cloned().chain(homes));
        hints.retain(|hint| told.insert(hint.server));
        let tell = async |hint: &Hint| {
            let word = Endorsement { server: hint.server, group: self.id(), chain: chain.clone() };
            self.tell(&client.link(hint), &Request::Endorse(key.sign(word))).await;
        };
        futures::future::join_all(hints.iter().map(tell)).await;
    }

    /// As a stream's owner, steps down to moderator and makes `user` the owner.
    pub async fn pass_ownership(
        &self,
        stream: StreamId,
        user: PublicKey,
    ) -> Result<Receipt, Error> {
        let group = self.clone();
        let content = async move {
            let record = match stream == group.id().stream() {
                true => {
                    let chain = group.chain_to_extend(group.locate().await?).await?;
                    Some(
                        group
                            .client()
                            .owner_key(&chain)?
                            .sign(with_room(&chain)?.owner_change(user)),
                    )
                }
                false => None,
            };
            Ok(Content::PassOwnership { user, record })
        };
        let receipt = self.write_once_known(stream, content).await?;
        // The change is saved, whoever else hears of it.
        if stream == self.id().stream() && timeout(WAIT_LIMIT, self.locate()).await.is_ok() {
            self.spread_chain().await;
        }
        Ok(receipt)
    }
}

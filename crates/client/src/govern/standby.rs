//! What an owner does with a standby: a server that keeps a copy, from which the group can be rescued.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use guildhall_flow::{UPKEEP_PERIOD, WAIT_LIMIT};
use guildhall_protocol::verify::Lie;
use guildhall_protocol::{
    Chain, CopyChoice, Endorsement, Frame, Hint, Problem, Provision, PublicKey, Refusal, Request,
    Tenure, Time,
};
use tokio::time::{sleep, timeout};

use crate::govern::with_room;
use crate::{Error, Group};

/// A standby's own word on its copy.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Standby {
    /// The server.
    pub server: Hint,
    /// It has all that was saved until this long ago, in whole seconds. While the group-wide stream is
    /// quiet that rises to 10 s, whatever circles do. `None` until its copy is first whole: it
    /// cannot rescue the group before that.
    pub lag: Option<Duration>,
    /// The server whose word stops the authority for a rescue. With none, a rescue needs the
    /// authority's own, or [risks a fork](Group::rescue_risking_fork).
    pub witness: Option<PublicKey>,
    /// Whether its operator may rescue the group. See [`Group::sign_rescue_ahead`].
    pub is_signed_ahead: bool,
}

impl Group {
    /// As the owner, makes `server` the standby in place of any other, or dismisses the standby.
    /// **It reads every circle**, and the members are told so. Its operator must admit the group as
    /// for a handoff, and the authority must reach it: else the error is [`Error::Declined`].
    ///
    /// Naming the same server again gives it new addresses, and keeps its copy. A former standby counts
    /// until it, or the witness, has stored the dismissal.
    pub async fn set_standby(&self, server: Option<&Hint>) -> Result<(), Error> {
        let chain = self.owned(self.locate().await?)?;
        let named = server.map(|hint| hint.server);
        if chain.provisions().standby == named
            && (named.is_none() || self.homes().await?.0.first() == server)
        {
            server.into_iter().for_each(|hint| self.add_hint(hint.clone()));
            return Ok(());
        }
        let chain = self.chain_to_extend(chain).await?;
        let amendment = with_room(&chain)?.amendment(Provision::Standby(named));
        let amendment = self.client().owner_key(&chain)?.sign(amendment);
        let request = match server {
            Some(hint) => Request::Appoint { amendment, hint: hint.clone() },
            None => Request::Amend(amendment),
        };
        self.amend_at(&self.location().ok_or(Error::NotMember)?.1, &request).await?;
        match self.chain().filter(|now| now.last() != chain.last()) {
            Some(now) if now.provisions().standby == named => {
                server.into_iter().for_each(|hint| self.add_hint(hint.clone()));
                Ok(())
            }
            Some(_) => Err(Refusal::StaleChain.into()),
            None => {
                // This is refused if a handoff is under way.
                if let Some(card) = self.card() {
                    self.stay(&chain, &card.hint).await?;
                }
                let declined = |server| Error::Declined { server, problem: Problem::NotAllowed };
                Err(named.map_or(Refusal::StaleChain.into(), declined))
            }
        }
    }

    /// As the owner, asks the standby how far behind it is. `None` if the chain that this client
    /// knows names none.
    ///
    /// It also tells the standby that chain. **A new owner should call this until it succeeds**: a
    /// standby that has not heard of her would still rescue the group for her predecessor.
    pub async fn standby(&self) -> Result<Option<Standby>, Error> {
        let chain = self.owned(self.known_chain().await?)?;
        let Some(server) = chain.provisions().standby else { return Ok(None) };
        let (hint, client) = (self.standby_hint(server).await?, self.client());
        let word = Endorsement { server, group: self.id(), chain: chain.part(0, None) };
        let cosignature = client.keyring().cosign(&word);
        let clock = client.clock().wall().as_secs() as Time;
        let request =
            Request::Lag { word: client.keyring().first().sign(word), cosignature, clock };
        let answer = client.call(&client.link(&hint), &request).await?;
        let Frame::Lag { lag_s, witness, is_signed_ahead } = answer else {
            return Err(Error::Lied { server, lie: Lie::Shape });
        };
        let lag = lag_s.map(|it| Duration::from_secs(it.into()));
        Ok(Some(Standby { server: hint, lag, witness, is_signed_ahead }))
    }

    /// As the owner, dismisses the standby, and has the group go on even if neither that nor the witness
    /// answers. **If the standby has rescued the group, it then has two histories.**
    pub async fn dismiss_standby_risking_fork(&self) -> Result<(), Error> {
        let chain = self.chain_to_extend(self.owned(self.locate().await?)?).await?;
        let amendment = with_room(&chain)?.amendment(Provision::Standby(None));
        let request = Request::DismissRiskingFork(self.client().owner_key(&chain)?.sign(amendment));
        self.amend_at(&self.location().ok_or(Error::NotMember)?.1, &request).await?;
        let is_done =
            |now: Arc<Chain>| now.last() != chain.last() && now.provisions().standby.is_none();
        self.chain().is_some_and(is_done).then_some(()).ok_or(Refusal::StaleChain.into())
    }

    /// As the owner, lets the standby's operator rescue the group at any time, until the standby is dismissed
    /// or the group gets another owner or owner key. [`Error::Declined`] says that the copy is not whole yet.
    pub async fn sign_rescue_ahead(&self) -> Result<(), Error> {
        let chain = self.chain_to_extend(self.owned(self.locate().await?)?).await?;
        let due = chain.lasting_order().ok_or(Refusal::NoSuchTarget)?;
        let link = self.client().link(&self.standby_hint(due.server).await?);
        let request = self.loss_request([&*chain; 2], &due, (CopyChoice::RescueAhead, false))?;
        self.order_at(&link, &request).await?;
        self.chain()
            .is_some_and(|now| {
                now.awaits(&due) && now.provisions().owner_key == chain.provisions().owner_key
            })
            .then_some(())
            .ok_or(Refusal::StaleChain.into())
    }

    /// As the owner, has the group go on from its standby's copy, by a declared loss. It does not ask
    /// the authority, which may still be serving: if that works, [`Self::move_to`] loses nothing.
    /// `server` says where the standby is, for a client that does not know. Safe to repeat.
    ///
    /// With no standby it is refused with [`Refusal::NoSuchTarget`], and [`Error::Declined`] says that
    /// the copy is not whole yet. [`Error::Stopped`] says that neither the authority nor the witness has
    /// promised that the authority stops signing. The rescue has then failed, and never takes effect.
    pub async fn rescue(&self, server: Option<&Hint>) -> Result<Tenure, Error> {
        self.order_rescue(server, false).await
    }

    /// The same without that promise. **If the authority still runs, the group then has two histories**,
    /// and what the authority confirms is lost.
    pub async fn rescue_risking_fork(&self, server: Option<&Hint>) -> Result<Tenure, Error> {
        self.order_rescue(server, true).await
    }

    async fn order_rescue(&self, server: Option<&Hint>, risks_fork: bool) -> Result<Tenure, Error> {
        let choice = (CopyChoice::Rescue, risks_fork);
        // The standby, or the server that has rescued the group already.
        let rescuer = |chain: &Chain| {
            let tenure = chain.current();
            let has_rescued = tenure.copied.is_some() && chain.has_had_standby(tenure.server);
            chain.provisions().standby.or(has_rescued.then_some(tenure.server))
        };
        let hint = match server {
            Some(hint) => hint.clone(),
            None => {
                let server = rescuer(&*self.known_chain().await?);
                self.standby_hint(server.ok_or(Refusal::NoSuchTarget)?).await?
            }
        };
        self.add_hint(hint.clone());
        let link = self.client().link(&hint);
        // The standby may know that it has been named, or that this user has become the owner.
        if self.chain().and_then(|it| rescuer(&*self.owned(it).ok()?)) != Some(hint.server) {
            let request = self.finder().directory.request(self.id());
            self.order_at(&link, &request).await?;
        }
        let chain = self.owned(self.known_chain().await?)?;
        if chain.provisions().standby == Some(hint.server) {
            self.order_loss(link, chain, choice).await
        } else if chain.current().server == hint.server {
            // It serves already, or an earlier rescue or a handoff has stopped halfway.
            self.order_loss_if_stopped(Some(&hint), choice).await
        } else {
            Err(Refusal::NoSuchTarget.into())
        }
    }

    async fn known_chain(&self) -> Result<Arc<Chain>, Error> {
        match self.chain() {
            Some(chain) => Ok(chain),
            None => self.locate().await,
        }
    }

    fn owned(&self, chain: Arc<Chain>) -> Result<Arc<Chain>, Error> {
        (chain.owner() == self.client().user()).then_some(chain).ok_or(Refusal::NotAllowed.into())
    }

    pub(crate) fn known_hint(&self, server: PublicKey) -> Option<Hint> {
        self.finder().directory.sources().find(|it| it.server == server).cloned()
    }

    /// From this client's hints, or else from the authority. Another device may have given it new addresses.
    async fn standby_hint(&self, server: PublicKey) -> Result<Hint, Error> {
        let named = async || {
            let hint = self.homes().await?.0.into_iter().find(|it| it.server == server);
            hint.ok_or(Error::from(Refusal::StaleChain))
        };
        let Some(first) = self.known_hint(server) else { return named().await };
        let mut known = Vec::from_iter(self.finder().directory.sources().cloned());
        known.extend(self.client().options().home.clone());
        let answering = async |hint: Hint| {
            let request = self.finder().directory.request(self.id());
            self.chain_from(&self.client().link(&hint), &request).await.map(|_| hint)
        };
        let others = known.into_iter().filter(|it| it.server == server && *it != first);
        let (named, answering) = (&named, &answering);
        let later = |hint: Option<Hint>| async move {
            sleep(UPKEEP_PERIOD).await;
            answering(if let Some(hint) = hint { hint } else { named().await? }).await
        };
        let mut tries = Vec::from_iter(others.map(Some).chain([None]).map(|it| later(it).boxed()));
        tries.push(answering(first.clone()).boxed());
        let found = timeout(WAIT_LIMIT, select_ok(tries)).await.ok().and_then(Result::ok);
        let hint = found.map_or(first, |(hint, _)| hint);
        self.add_hint(hint.clone());
        Ok(hint)
    }
}

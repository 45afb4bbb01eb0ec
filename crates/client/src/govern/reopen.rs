//! What an owner says about losses: the order to go on from a copy, and the standing order.

use std::sync::Arc;

use guildhall_protocol::verify::Lie;
use guildhall_protocol::{
    Chain, ChainPart, CopyChoice, Frame, Hint, LossOrder, Problem, Provision, Refusal, Reopen,
    Request, Tenure, Time,
};

use crate::{Error, Group, Incident, Link};

/// Which copy an order means, and whether it risks a fork.
pub(crate) type Choice = (CopyChoice, bool);

impl Group {
    /// As the owner, has a stopped group go on from the copy that `server` holds, by a declared loss.
    /// That is any server that has governed it or has promised to take it, and by default the last.
    /// Returns the tenure that serves. If one does already, nothing is ordered.
    ///
    /// [`Error::Stopped`] means that no witness has answered that server, or that it is a handoff's
    /// target, which cannot stop its source. With no `server`, it is declined with [`Problem::OlderCopy`] if the group's
    /// standby has more, or does not answer.
    pub async fn reopen(&self, server: Option<&Hint>) -> Result<Tenure, Error> {
        self.order_reopening(server, false).await
    }

    /// The same where that gives [`Error::Stopped`]. **If the group is still served elsewhere, it then has
    /// two histories.**
    pub async fn reopen_risking_fork(&self, server: Option<&Hint>) -> Result<Tenure, Error> {
        self.order_reopening(server, true).await
    }

    async fn order_reopening(
        &self,
        server: Option<&Hint>,
        risks_fork: bool,
    ) -> Result<Tenure, Error> {
        let standby = || self.known_hint(self.chain()?.provisions().standby?);
        let choice = server.map_or_else(|| CopyChoice::Newest(standby()), |_| CopyChoice::Named);
        self.order_loss_if_stopped(server, (choice, risks_fork)).await
    }

    /// Returns the tenure that serves, or else [orders a loss](Self::order_loss).
    pub(crate) async fn order_loss_if_stopped(
        &self,
        server: Option<&Hint>,
        choice: Choice,
    ) -> Result<Tenure, Error> {
        server.into_iter().for_each(|server| self.add_hint(server.clone()));
        let probed = match server {
            // If the source still answers, its parcels lose nothing.
            Some(target) => self.once_finished(target, || self.probe()).await,
            None => self.probe().await,
        };
        let stopped = match probed {
            Ok(_) => return self.serving(),
            Err(error) => error,
        };
        // It may show that the user has become the owner.
        let _ = self.locate().await;
        let link = server.map(|hint| self.client().link(hint));
        let link = link.or_else(|| Some(self.location()?.1));
        let (link, chain) = link.zip(self.chain()).ok_or(stopped)?;
        self.order_loss(link, chain, choice).await
    }

    /// Orders the server at `link` to go on from its copy, and returns its tenure once that serves.
    pub(crate) async fn order_loss(
        &self,
        link: Arc<Link>,
        mut chain: Arc<Chain>,
        choice: Choice,
    ) -> Result<Tenure, Error> {
        // The order goes to one replica alone, so this finds one that answers. The target of
        // a handoff may not know the chain.
        let request = self.finder().directory.request(self.id());
        let _ = self.chain_from(&link, &request).await;
        // The server may know of records that the order must come after, or hold a rival branch.
        let mut copy = chain.clone();
        loop {
            if chain.owner() != self.client().user() {
                return Err(Refusal::NotAllowed.into());
            }
            let due = chain.loss_order_for(link.server(), &copy);
            let request = self.loss_request([&*chain; 2], &due, choice.clone())?;
            let part = self.chain_from(&link, &request).await?;
            let rival = chain.rival(&part).filter(|it| !chain.contest(it).is_better());
            if let Some(rival) = rival.filter(|_| due.overrules.is_none()) {
                copy = rival.into();
                continue;
            }
            self.learn(&part, &link).map_err(|fault| Incident { server: link.server(), fault })?;
            let ordered = std::mem::replace(&mut chain, self.chain().ok_or(Error::NotMember)?);
            if chain.last() == ordered.last() {
                return Err(Error::Declined {
                    server: link.server(),
                    problem: Problem::NotAllowed,
                });
            }
            if chain.current().copied.is_some() && !ordered.has(chain.current().record) {
                return self.probe().await.and_then(|_| self.serving());
            }
            copy = chain.clone();
        }
    }

    /// The request that brings the order `due` to its server, with `chain`. The owner of `hers` signs.
    pub(crate) fn loss_request(
        &self,
        [chain, hers]: [&Chain; 2],
        due: &LossOrder,
        (choice, risks_fork): Choice,
    ) -> Result<Request, Error> {
        let client = self.client();
        Ok(Request::Reopen(Reopen {
            chain: chain.part(0, None),
            order: client.owner_key(hers)?.sign(due.clone()),
            cosignature: client.keyring().cosign_with_phrase(due)?,
            choice,
            risks_fork,
            clock: client.clock().wall().as_secs() as Time,
        }))
    }

    /// As the owner, gives or withdraws the standing order, by which the group's server can declare
    /// a loss without them. New groups have it.
    pub async fn set_standing_order(&self, is_given: bool) -> Result<(), Error> {
        let chain = self.locate().await?;
        if chain.owner() != self.client().user() {
            return Err(Refusal::NotAllowed.into());
        }
        let is_done =
            || self.chain().is_some_and(|it| it.provisions().has_standing_order == is_given);
        if let Some((_, link)) = self.location().filter(|_| !is_done()) {
            let chain = self.chain_to_extend(chain).await?;
            let amendment =
                crate::govern::with_room(&chain)?.amendment(Provision::StandingOrder(is_given));
            self.amend_at(&link, &Request::Amend(self.client().owner_key(&chain)?.sign(amendment)))
                .await?;
        }
        is_done().then_some(()).ok_or(Refusal::StaleChain.into())
    }

    /// Has the authority at `link` add an amendment, and tells the others.
    pub(crate) async fn amend_at(&self, link: &Arc<Link>, order: &Request) -> Result<(), Error> {
        let before = self.chain();
        self.order_at(link, order).await?;
        if self.chain() != before {
            self.spread_chain().await;
        }
        Ok(())
    }

    /// Sends an order whose answer is the chain, and learns that.
    pub(crate) async fn order_at(&self, link: &Arc<Link>, order: &Request) -> Result<(), Error> {
        let part = self.chain_from(link, order).await?;
        Ok(self.learn(&part, link).map_err(|fault| Incident { server: link.server(), fault })?)
    }

    pub(crate) async fn chain_from(
        &self,
        link: &Arc<Link>,
        order: &Request,
    ) -> Result<ChainPart, Error> {
        match self.client().call(link, order).await? {
            Frame::Chain(part) => Ok(part),
            _ => Err(Error::Lied { server: link.server(), lie: Lie::Shape }),
        }
    }

    pub(crate) fn serving(&self) -> Result<Tenure, Error> {
        self.chain().map(|chain| *chain.current()).ok_or(Error::NotMember)
    }
}

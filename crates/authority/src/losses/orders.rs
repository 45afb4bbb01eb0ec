//! Takes an owner's order that this server go on from its copy.

use std::sync::Arc;

use guildhall_machine::{Group, Halt, Known, LeaseStep, Phase, View};
use guildhall_protocol::{
    ChainPart, CopyChoice, Cosignature, Frame, GroupId, LossOrder, Problem, Signed,
};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, Load, bad_request};
use tokio::sync::oneshot;

use super::grounds::Basis;
use super::{Risk, Run};
use crate::cosignatures::has_phrase;
use crate::leases::log;
use crate::{Authority, Reopening};

impl Authority {
    /// Files the owner's order, and carries it out. If that fails, the operator can still use it by naming
    /// the group. If what is held here is of a rival branch, the answer is that branch,
    /// so that the owner can order the group to go on along it.
    pub async fn reopen(
        self: &Arc<Self>,
        chain: ChainPart,
        order: Signed<LossOrder>,
        cosignature: Option<Cosignature>,
        choice: CopyChoice,
    ) -> Answer<Frame> {
        let (replica, group, own) = (&self.replica, order.value.group, order.value.server);
        if own != replica.config.key.public() {
            return Err(bad_request("the order names another server"));
        }
        let ticket = replica.admission.admit(vec![Load::Errands])?;
        let risk = if choice == CopyChoice::RescueRiskingFork { Risk::Fork } else { Risk::None };
        let view = replica.shard(group).confirmed_view().await?;
        // The chain of a handoff's copy is not in the directory.
        let held = view.stopped(group).map(|it| Known::from(it.tenure.chain.clone()));
        let ours = match replica.known(group) {
            Some(ours) => held.and_then(|it| ours.improved_by(&it)).map_or(ours, Arc::new),
            None => Arc::new(held.ok_or(Problem::UnknownGroup)?),
        };
        let shown = Known::from_part(Some(&ours), group, &chain);
        let mut known = shown.and_then(|it| ours.improved_by(&it)).unwrap_or((*ours).clone());
        // A tenure that serves stops once a better branch is filed, or by a settlement.
        let settles = order.value.settles.clone();
        let served = view.groups.get(&ours.tenure()).filter(|it| it.tenure.governs());
        let governs = served.is_some();
        let served = served
            .filter(|it| settles.is_some() || it.tenure.chain.contest(&known.chain).is_better());
        if choice == CopyChoice::RescueAhead {
            self.keep_rescue(&view, &known, (order, cosignature)).await?;
        } else if view.filed_loss(group) == Some(&known.chain) && settles.is_none() {
            self.run_for_owner(group, risk, ticket).await?;
        } else {
            let plain = LossOrder { settles, ..known.chain.loss_order(own) };
            let (owner, owner_key) = plain.giver(&known.chain);
            let claim = order.claim(owner_key);
            let is_owners = replica.signatures.holds(group, claim).await
                && plain.settles.as_ref().is_none_or(|it| known.chain.admits_settlement(it));
            // A copy may be kept for a hidden circle alone, so others are answered as if there were none.
            let copy = view.stopped(group).or(served).filter(|_| is_owners);
            let Some(copy) = copy.filter(|it| !it.tenure.is_veiled()) else {
                if let Some(copy) =
                    copy.filter(|_| order.value == plain && choice == CopyChoice::Named)
                {
                    self.keep_for_operator(copy, &known, (order.clone(), cosignature));
                }
                if order.value == plain && (!governs || served.is_some()) {
                    return Err(Problem::NotAllowed.into());
                }
                return Ok(Frame::Chain(replica.chain_part(&known, 0)));
            };
            let due = match plain.settles {
                None => known.chain.loss_order_for(own, &copy.tenure.chain),
                Some(_) => plain,
            };
            let branch =
                if due.overrules.is_some() { &copy.tenure.chain } else { &known.chain }.clone();
            if order.value != due {
                return Ok(Frame::Chain(replica.chain_part(&Known::new(branch, known.card), 0)));
            }
            let is_rescue = !matches!(choice, CopyChoice::Named | CopyChoice::Newest(_));
            let is_passed_over =
                copy.tenure.is_former_standbys() && known.chain.current().server != own;
            if !replica.config.can_govern()
                || !copy.may_declare_loss(&branch, own, true)
                || claim.key == owner && !has_phrase(copy, claim.key, claim.digest, cosignature)
                || due.overrules.is_some_and(|left| !branch.admits_overruling(&left))
                || copy.is_unfinished_copy()
                || is_passed_over && matches!(choice, CopyChoice::Newest(_))
                || is_rescue && !copy.is_for_rescue(&known.chain, own)
            {
                return Err(Problem::NotAllowed.into());
            }
            // It would stop a server that works, for one that will not serve the group.
            if is_rescue {
                view.check_member(group, known.chain.owner())?;
            }
            if let CopyChoice::Newest(standby) = &choice {
                self.become_newest(copy, &known.chain, standby.as_ref()).await?;
            }
            if let CopyChoice::Kept { rival_loss } = choice {
                known.rival_loss = known.rival_loss.max(rival_loss);
            }
            known.order = Some(Arc::new(order));
            // Such a tenure has every commit of its branch, so no witness knows better.
            let is_whole = copy.tenure.chain == known.chain
                && (copy.tenure.governs()
                    || matches!(copy.tenure.phase, Phase::Halted(Halt::Disputed)));
            if is_whole {
                answer_owner(self.declare_loss(copy, known, None).await)?;
            } else {
                replica.file(&known).await?;
                self.run_for_owner(group, risk, ticket).await?;
            }
        }
        Ok(Frame::Chain(replica.chain_part(&replica.known(group).unwrap_or(ours), 0)))
    }

    /// Keeps a rescue that the owner has signed ahead, for the operator. It stores nothing if `known` has
    /// records that the order must come after, which the answer then shows.
    async fn keep_rescue(
        self: &Arc<Self>,
        view: &View,
        known: &Known,
        (order, cosignature): (Signed<LossOrder>, Option<Cosignature>),
    ) -> Answer<()> {
        let (replica, chain, LossOrder { group, server, .. }) =
            (&self.replica, &known.chain, order.value.clone());
        if order.value != chain.loss_order(server) {
            return Ok(());
        }
        let claim = order.claim(chain.provisions().owner_key);
        // Only a copy can tell whether her first key needs her phrase.
        let is_hers = |copy| {
            claim.key != chain.owner() || has_phrase(copy, claim.key, claim.digest, cosignature)
        };
        if chain.provisions().standby != Some(server)
            || !replica.signatures.holds(group, claim).await
            || !view
                .stopped(group)
                .filter(|it| !it.is_unfinished_copy())
                .map(Arc::as_ref)
                .is_some_and(is_hers)
        {
            return Err(Problem::NotAllowed.into());
        }
        let _booking = replica.space.book(Floor::Additions, COMMAND_BYTES).await?;
        if replica.filed(group).is_none_or(|filed| filed.chain.last() != chain.last()) {
            replica.file(known).await?;
        }
        Ok(log::commit(replica.shard(group), vec![LeaseStep::Keep(order.into())]).await?)
    }

    /// Files an order for a veiled `copy`. The owner's answer does not wait for that, which she could time.
    fn keep_for_operator(
        &self,
        copy: &Group,
        known: &Known,
        (order, cosignature): (Signed<LossOrder>, Option<Cosignature>),
    ) {
        let (replica, claim) =
            (self.replica.clone(), order.claim(known.chain.provisions().owner_key));
        if claim.key != known.chain.owner()
            || has_phrase(copy, claim.key, claim.digest, cosignature)
        {
            let known = Known { order: Some(Arc::new(order)), ..known.clone() };
            self.replica.spawn(async move { _ = replica.file(&known).await });
        }
    }

    /// Carries out the order that is filed, even if the owner hangs up.
    async fn run_for_owner(
        self: &Arc<Self>,
        group: GroupId,
        risk: Risk,
        ticket: impl Send + 'static,
    ) -> Answer<()> {
        let (authority, (send, outcome)) = (self.clone(), oneshot::channel());
        self.replica.spawn(async move {
            let _ticket = ticket;
            let _ = send.send(Run::new(&authority, risk).go_on(group, Basis::Order).await);
        });
        outcome.await.or(Err(Problem::Unavailable))?.map_or(Ok(()), answer_owner)
    }
}

fn answer_owner(outcome: Reopening) -> Answer<()> {
    match outcome {
        Reopening::NoAnswer
        | Reopening::Unfenced { .. }
        | Reopening::Objections
        | Reopening::OldOrder => Err(Problem::Stopped)?,
        Reopening::OtherBranch | Reopening::Torn | Reopening::ChainFull | Reopening::OneReplica => {
            Err(Problem::NotAllowed)?
        }
        Reopening::Unsaved | Reopening::Unreadable => Err(Problem::Unavailable)?,
        Reopening::Disputed => {
            Err(bad_request("the group has a rival branch, which its owner must settle"))
        }
        // The chain says which.
        Reopening::Reopened { .. } | Reopening::Elsewhere { .. } | Reopening::NeedsOwner { .. } => {
            Ok(())
        }
    }
}

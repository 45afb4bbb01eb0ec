//! Takes an owner's order that this server go on from its copy.

use std::sync::Arc;

use guildhall_machine::{Group, Halt, Known, LeaseStep, Phase, View};
use guildhall_protocol::{
    Chain, ChainPart, Claim, CopyChoice, Cosignature, Frame, LossOrder, Problem, Reopen, Signed,
};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, Load, bad_request};
use tokio::sync::oneshot;

use super::Risk;
use super::grounds::Basis;
use super::run::Run;
use crate::cosignatures::has_phrase;
use crate::leases::log;
use crate::{Authority, Reopening};

/// What an order to go on comes to, by a view and the chains alone.
enum Weighed<'a> {
    NotAllowed,
    /// The same to the owner, who must not know of the copy. Its operator may use the order.
    Veiled,
    /// It is not the one that is due after this branch, which the owner may not know.
    Stale(Known),
    /// The group may go on from this copy.
    Due(&'a Arc<Group>),
}

/// What this server has filed or holds of the chain, and that with what the owner has `shown`.
fn chains(
    view: &View,
    filed: Option<Arc<Known>>,
    order: &LossOrder,
    shown: &ChainPart,
) -> Option<[Known; 2]> {
    // The chain of a handoff's copy is not in the directory.
    let held = view.stopped(order.group).map(|it| Known::from(it.tenure.chain.clone()));
    let ours = match filed {
        Some(filed) => held.and_then(|it| filed.improved_by(&it)).unwrap_or(Known::clone(&filed)),
        None => held?,
    };
    let shown = Known::from_part(Some(&ours), order.group, shown);
    let known = shown.and_then(|it| ours.improved_by(&it)).unwrap_or(ours.clone());
    Some([ours, known])
}

/// The order that `request` must be, unless it overrules, and what shows that it is the owner's.
fn plain(chain: &Chain, Reopen { order, choice, .. }: &Reopen) -> (LossOrder, Claim) {
    let (server, settles) = (order.value.server, order.value.settles.clone());
    let lasting = chain.lasting_order().filter(|_| *choice == CopyChoice::RescueAhead);
    let plain = lasting.unwrap_or(LossOrder { settles, ..chain.loss_order(server) });
    let claim = order.claim(plain.giver(chain).1);
    (plain, claim)
}

/// Only a copy can tell whether the `owner`'s first key needs her phrase.
fn lacks_phrase(
    copy: &Group,
    (plain, claim): &(LossOrder, Claim),
    chain: &Chain,
    cosignature: Option<Cosignature>,
) -> bool {
    claim.key == plain.giver(chain).0 && !has_phrase(copy, claim.key, claim.digest, cosignature)
}

/// `is_signed` says whether the claim of [`plain`] holds.
fn weigh<'a>(
    view: &'a View,
    [ours, known]: &[Known; 2],
    request: &Reopen,
    is_signed: bool,
) -> Weighed<'a> {
    let (Reopen { order: Signed { value: order, .. }, choice, .. }, chain) =
        (request, &known.chain);
    let (own, given) = (order.server, plain(chain, request));
    let settles = given.0.settles.as_deref();
    // A tenure that serves stops once a better branch is filed, or by a settlement.
    let governs = view.groups.get(&ours.tenure()).filter(|it| it.tenure.governs());
    let served =
        governs.filter(|it| settles.is_some() || it.tenure.chain.contest(chain).is_better());
    let is_owners = is_signed && settles.is_none_or(|it| chain.admits_settlement(it));
    // A copy may be kept for a hidden circle alone, so others are answered as if there were none.
    let copy = view.stopped(order.group).or(served).filter(|_| is_owners);
    let Some(copy) = copy.filter(|it| !it.tenure.is_veiled()) else {
        // She is shown the branch that such a copy is or was on, which her order must name.
        let left = copy.map(|it| &it.tenure.chain).or(known.beaten_at(own));
        let left = left.filter(|_| is_owners && *choice == CopyChoice::Named && governs.is_none());
        let due = left.map_or(given.0.clone(), |it| chain.loss_order_for(own, it));
        let is_due = *order == due && (governs.is_none() || served.is_some());
        let is_hers =
            |it: &Arc<Group>| !lacks_phrase(it, &given, chain, request.cosignature.clone());
        return match (is_due, left.filter(|_| due.overrules.is_some())) {
            (true, _) if *choice == CopyChoice::Named && copy.is_some_and(is_hers) => {
                Weighed::Veiled
            }
            (true, _) => Weighed::NotAllowed,
            (false, Some(branch)) => Weighed::Stale(Known::new(branch.clone(), known.card.clone())),
            (false, None) => Weighed::Stale(known.clone()),
        };
    };
    let is_ahead = *choice == CopyChoice::RescueAhead;
    let due = match settles.is_some() || is_ahead {
        true => given.0.clone(),
        false => chain.loss_order_for(own, &copy.tenure.chain),
    };
    let branch = if due.overrules.is_some() { &copy.tenure.chain } else { chain };
    if *order != due {
        return Weighed::Stale(Known::new(branch.clone(), known.card.clone()));
    }
    let is_allowed = match choice {
        CopyChoice::Named => true,
        CopyChoice::Newest(_) => !copy.tenure.is_former_standbys() || chain.current().server == own,
        CopyChoice::Rescue | CopyChoice::Kept { .. } => copy.is_for_rescue(chain, own),
        CopyChoice::RescueAhead => chain.provisions().standby == Some(own),
    };
    let is_sound = copy.may_declare_loss(branch, own, true)
        && !lacks_phrase(copy, &given, chain, request.cosignature.clone())
        && due.overrules.is_none_or(|left| branch.admits_overruling(&left))
        && !copy.is_unfinished_copy();
    if is_allowed && is_sound { Weighed::Due(copy) } else { Weighed::NotAllowed }
}

impl Authority {
    /// Carries out the owner's order, and answers with the chain. If what is held here is of a rival
    /// branch, the answer is that branch, so that she can order the group to go on along it.
    pub async fn reopen(self: &Arc<Self>, request: Reopen) -> Answer<Frame> {
        let (replica, order) = (&self.replica, &request.order.value);
        let (group, shard) = (order.group, replica.shard(order.group));
        if order.server != replica.config.key.public() {
            return Err(bad_request("the order names another server"));
        }
        let ticket = replica.admission.admit(vec![Load::Errands])?;
        let view = shard.confirmed_view().await?;
        let chains = chains(&view, replica.known(group), order, &request.chain);
        let chains = chains.ok_or(Problem::UnknownGroup)?;
        let known = &chains[1];
        if view.filed_loss(group) == Some(&known.chain) && order.settles.is_none() {
            answer_owner(self.begin_stored_loss(&known.chain).await)?;
        } else {
            let is_signed = replica.signatures.holds(group, plain(&known.chain, &request).1).await;
            match weigh(&view, &chains, &request, is_signed) {
                Weighed::Stale(branch) => return Ok(Frame::Chain(replica.chain_part(&branch, 0))),
                Weighed::Due(copy) if replica.config.can_govern() => {
                    self.obey((&view, copy), known.clone(), request, ticket).await?;
                }
                Weighed::Veiled => {
                    // The answer does not wait for this, which she could time.
                    let (own, order) = (replica.clone(), Some(request.order.into()));
                    let known = Known { order, ..known.clone() };
                    replica.spawn(async move { _ = own.file(&known).await });
                    return Err(Problem::NotAllowed.into());
                }
                _ => return Err(Problem::NotAllowed.into()),
            }
        }
        Ok(Frame::Chain(replica.chain_part(replica.known(group).as_deref().unwrap_or(known), 0)))
    }

    async fn obey(
        self: &Arc<Self>,
        (view, copy): (&View, &Group),
        mut known: Known,
        Reopen { order, choice, risks_fork, clock, .. }: Reopen,
        ticket: impl Send + 'static,
    ) -> Answer<()> {
        let (replica, group) = (&self.replica, known.chain.group());
        let standby = if let CopyChoice::Newest(hint) = &choice { hint.clone() } else { None };
        let standby = standby.filter(|it| Some(it.server) == known.chain.provisions().standby);
        match choice {
            CopyChoice::RescueAhead => {
                let _booking = replica.space.book(Floor::Additions, COMMAND_BYTES).await?;
                if replica.filed(group).is_none_or(|it| it.chain.last() != known.chain.last()) {
                    replica.file(&known).await?;
                }
                let step = LeaseStep::Keep(known.chain.provisions().owner_key, order.into());
                return Ok(log::commit(replica.shard(group), vec![step]).await?);
            }
            CopyChoice::Newest(standby) => {
                self.become_newest(copy, &known.chain, standby.as_ref()).await?
            }
            CopyChoice::Named => {}
            // It would stop a server that works, for one that will not serve the group.
            CopyChoice::Rescue => view.check_member(group, known.chain.owner())?,
            CopyChoice::Kept { rival_loss } => {
                view.check_member(group, known.chain.owner())?;
                known.rival_loss = known.rival_loss.max(rival_loss);
            }
        }
        let order = Arc::new(order);
        // One that takes a group from another server must not outlast its call, unless that has forked already.
        let is_kept =
            known.chain.current().server == order.value.server || order.value.settles.is_some();
        known.order = is_kept.then(|| order.clone());
        // Such a tenure has every commit of its branch, so no witness knows better.
        if copy.tenure.chain == known.chain
            && (copy.tenure.governs() || matches!(copy.tenure.phase, Phase::Halted(Halt::Disputed)))
        {
            return answer_owner(
                self.declare_loss(copy, Known { order: Some(order), ..known }, None).await,
            );
        }
        replica.file_for_owner(&known).await?;
        // A rescue must end, or be cancelled, even if its caller has gone.
        let (authority, (send, outcomes)) = (self.clone(), oneshot::channel());
        replica.spawn(async move {
            let (_ticket, risk) = (ticket, if risks_fork { Risk::Fork } else { Risk::None });
            let run = Run::new(&authority, Basis::Order(order), risk).ordered_at(clock);
            let run = run.with_standby(standby);
            let _ = send.send(run.go_on(vec![group]).await);
        });
        outcomes.await.or(Err(Problem::Unavailable))?.pop().map_or(Ok(()), |it| answer_owner(it.1))
    }
}

fn answer_owner(outcome: Reopening) -> Answer<()> {
    match outcome {
        Reopening::NoAnswer
        | Reopening::HandedOn
        | Reopening::Disowned
        | Reopening::ForgottenStandby
        | Reopening::Twin
        | Reopening::Unfenced { .. }
        | Reopening::Objections => Err(Problem::Stopped)?,
        Reopening::Blocked
        | Reopening::OtherBranch
        | Reopening::Torn
        | Reopening::ChainFull
        | Reopening::OneReplica => Err(Problem::NotAllowed)?,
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

//! What the outgoing server answers: the owner's order, and the target's question.

use std::sync::Arc;

use guildhall_machine::{Aborted, Command, Outcome, Phase, SourceStep, TenureId};
use guildhall_protocol::limits::STATUS_PERIOD;
use guildhall_protocol::{Ask, Claim, Operation, PublicKey, Refusal, Signed, Verdict};
use guildhall_replica::peer::PeerFrame;
use guildhall_replica::{Answer, Floor, Load, bad_request};

use crate::{Authority, ConfirmedCut, LocalTenure};

/// What the steps of one attempt and its notice take of the reserve.
const ATTEMPT_BYTES: usize = 4 << 10;

/// Begins an attempt, or finds the same one under way, and answers when it has ended.
pub async fn order(local: LocalTenure, ask: Signed<Ask>, relay: Option<PublicKey>) -> Answer {
    let Operation::HandOff { order, target, attempt: named } = &ask.value.operation else {
        return Err(bad_request("not an order"));
    };
    let (user, cut) = (ask.value.user, local.current().await?);
    let _ticket = local.replica().admission.admit(vec![Load::Errands])?;
    let claims = ask.claims();
    let claim = claims[0];
    local.check_ask(&cut, &ask, claim.digest, Claim::all_hold(&claims)).await?;
    let refuse = |refusal| cut.refuse(claim.digest, refusal);
    let chain = &cut.group.tenure.chain;
    let signer = if user == chain.owner() { chain.provisions().owner_key } else { user };
    if !order.claim(signer).holds() {
        return Err(refuse(Refusal::BadSignature));
    }
    cut.check_asker(&ask.value, relay).map_err(refuse)?;
    cut.group.member(&user).ok_or_else(|| refuse(Refusal::NoAccess))?;

    let mut phases = local.shard().state.phases_of(local.id.group);
    let mut cut = cut.clone();
    let attempt = loop {
        let tenure = &cut.group.tenure;
        let number = match tenure.outgoing() {
            _ if tenure.chain.owner() != user => return Err(refuse(Refusal::NotAllowed)),
            // A home carries an ask to the latest tenure, and each numbers its attempts anew.
            _ if order.value.tenure != local.id.next().number => {
                return Err(refuse(Refusal::StaleChain));
            }
            Some(attempt) if attempt.order == *order => tenure.attempt,
            Some(_) => return Err(refuse(Refusal::HandoffUnderWay)),
            None => tenure.attempt + 1,
        };
        let attempt = match *named {
            // A late copy of a request must not begin again what the owner was told had failed.
            Some(attempt) if attempt <= tenure.attempt => break attempt,
            named => named.filter(|attempt| *attempt == number),
        };
        // A block lets the group go. A renewal only commits in each of its streams.
        if target.server == local.replica().config.key.public() {
            local.check_blocks(user)?;
            if !local.replica().space.has_room(Floor::Moderators) {
                return Err(local.replica().space.refuse().into());
            }
        }
        // Only now, since no unsigned refusal is final for an owner who has been given a number.
        let attempt = attempt.ok_or_else(|| cut.verdict(claim.digest, Verdict::Attempt(number)))?;
        local.replica().space.admit_member(&cut.group, user, ATTEMPT_BYTES)?;
        let step = SourceStep::Begin { order: order.clone(), target: target.clone() };
        match local.shard().propose(&Command::Source { tenure: local.id, attempt, step }).await? {
            Outcome::Done => break attempt,
            Outcome::Refused(refusal) => return Err(refuse(refusal)),
            _ => cut = local.current().await?,
        }
    };
    while let Some(cut) = local.glance() {
        let tenure = &cut.group.tenure;
        match tenure.phase {
            Phase::Released { activated: true, .. } | Phase::Halted(_) => break,
            Phase::Released { .. } => {}
            _ if tenure.attempt == attempt && tenure.outgoing().is_some() => {}
            _ => {
                let is_own = |it: &&Aborted| {
                    it.attempt == attempt && it.target.is_none_or(|it| it == order.value.server)
                };
                // A number reserves nothing, so another order may have taken it.
                let outcome = tenure.aborted.iter().find(is_own).map(|it| it.outcome);
                let outcome = outcome.ok_or_else(|| refuse(Refusal::HandoffUnderWay))?;
                return Err(ConfirmedCut::aborted(cut, claim.digest, outcome));
            }
        }
        drop(cut);
        // A replica that is cut off hears of no change, and must let the owner ask another.
        if tokio::time::timeout(STATUS_PERIOD, phases.changed()).await.is_err() {
            local.shard().log.confirm().await?;
        }
    }
    local.current().await?;
    Err(guildhall_protocol::Problem::Unavailable.into())
}

/// `No` once the attempt to begin `id` has been aborted, and the chain once that tenure has begun.
pub async fn fate(
    authority: &Arc<Authority>,
    caller: PublicKey,
    id: TenureId,
    attempt: u64,
) -> Answer<PeerFrame> {
    let outgoing = TenureId { number: id.number.saturating_sub(1), ..id };
    let cut = authority.tenure(outgoing).current().await?;
    let tenure = &cut.group.tenure;
    // Anyone but the present target gets the same answer, so nobody can watch for a handoff.
    let is_live = tenure.attempt == attempt
        && tenure.outgoing().is_some_and(|now| now.target.server == caller);
    Ok(if is_live { PeerFrame::Yes } else { PeerFrame::No })
}

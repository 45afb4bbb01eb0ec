//! What the incoming server makes of the owner's own word on a handoff.

use std::sync::Arc;

use guildhall_flow::WAIT_LIMIT;
use guildhall_machine::{Command, TargetStep, TenureId, View};
use guildhall_protocol::{Chain, ChainError, Frame, Head, Mandate, Order, Problem, Signed};
use guildhall_replica::{Answer, COMMAND_BYTES, Config, Floor, Load, Shard, bad_request};
use tokio::time::timeout;

use crate::Authority;

/// Ends the request unless the operator lets the group of `chain` come here.
pub(super) fn check_admission(config: &Config, chain: &Chain) -> Answer<()> {
    let source = chain.current().server;
    // Renewing a tenure key brings no new group in, and must work on a closed server too.
    let is_renewal = source == config.key.public();
    let is_admitted = config.handoffs.admits(&chain.owner()) || config.handoffs.admits(&source);
    if config.can_govern() && (is_renewal || is_admitted) {
        Ok(())
    } else {
        Err(Problem::NotAllowed.into())
    }
}

/// Ends an offer unless the owner's mandate is here, or soon comes.
pub(super) async fn await_mandate(shard: &Shard, order: &Order, attempt: u64) -> Answer<()> {
    const CAUSE: &str = "the owner has not announced it here: their program must be of release \
        0.4.0 or later, and must reach this server";
    let mut views = shard.state.views();
    let has_come = |view: &Arc<View>| view.has_attempt(order, attempt, shard.log.now());
    if timeout(WAIT_LIMIT, views.wait_for(has_come)).await.is_ok_and(|view| view.is_ok()) {
        return Ok(());
    }
    // It may be this replica that is cut off.
    if has_come(&shard.confirmed_view().await?) {
        return Ok(());
    }
    tracing::warn!(group = %order.group, "declined a handoff: {CAUSE}");
    Err(bad_request(CAUSE))
}

impl Authority {
    /// Keeps a mandate for the offer that is to follow, or withdraws one. The answer does not show
    /// whether there is a copy.
    pub async fn mandate(self: &Arc<Self>, signed: Signed<Mandate>) -> Answer<Frame> {
        let (replica, group) = (&self.replica, signed.value.group);
        let _ticket = replica.admission.admit(vec![Load::Errands])?;
        // Anyone can ask, so the signatures, of which there may be thousands, are checked last.
        let unverified = |error: ChainError| bad_request(&error.to_string());
        let claimed = Chain::restore(group, &signed.value.records).map_err(unverified)?;
        if signed.value.server != replica.config.key.public()
            || !signed.claim(claimed.owner()).holds()
        {
            return Err(bad_request("the mandate is not the owner's, to this server"));
        }
        let Mandate { server, records, attempt, terms, .. } = signed.value;
        let (order, shard) = (claimed.order(server), replica.shard(group));
        let tenure = TenureId { group, number: order.tenure };
        let (step, _booking) = match terms {
            Some(terms) => {
                check_admission(&replica.config, &claimed)?;
                let bytes = COMMAND_BYTES + terms.heads.len() * size_of::<Head>();
                let booking = replica.space.book(Floor::Copies, bytes).await?;
                let verify = move || Chain::verify(group, &records);
                replica.host.threads.bulk(verify).await.map_err(unverified)?;
                (TargetStep::Mandate { order, terms }, Some(booking))
            }
            // What is held of this order was verified with the same records. It goes from a full disk too.
            None if shard.confirmed_view().await?.has_attempt(&order, attempt, shard.log.now()) => {
                (TargetStep::Withdraw(order), None)
            }
            None => return Ok(Frame::Done),
        };
        shard.propose(&Command::Target { tenure, attempt, step }).await?;
        Ok(Frame::Done)
    }
}

//! What the incoming server makes of the owner's own word on a handoff.

use std::sync::Arc;

use guildhall_flow::WAIT_LIMIT;
use guildhall_machine::history::Reader;
use guildhall_machine::{Command, Demands, Group, Outcome, TargetStep, TenureId, View};
use guildhall_protocol::verify::check_statement;
use guildhall_protocol::{
    Chain, ChainError, Frame, Head, Mandate, Order, Problem, Signed, Terms, Time,
};
use guildhall_replica::{Answer, COMMAND_BYTES, Floor, Load, Replica, Shard, bad_request};
use tokio::time::timeout;

use crate::{Authority, LocalTenure};

/// Ends the request unless the operator lets the group of `chain` come here.
pub(super) fn check_admission(replica: &Replica, chain: &Chain) -> Answer<()> {
    let (config, source) = (&replica.config, chain.current().server);
    let view = replica.shard(chain.group()).view();
    view.check_member(chain.group(), chain.owner()).or(Err(Problem::NotAllowed))?;
    // Renewing a tenure key brings no new group in, and must work on a closed server too.
    let is_renewal = source == config.key.public();
    let is_admitted = [chain.owner(), source].iter().any(|it| replica.policy().handoffs.admits(it));
    if config.can_govern() && (is_renewal || is_admitted) {
        Ok(())
    } else {
        Err(Problem::NotAllowed.into())
    }
}

/// The same for a group that is to be served here. A standby's copy is never the only one.
pub(super) async fn check_handoff(authority: &Authority, chain: &Chain) -> Answer<()> {
    let replica = &authority.replica;
    check_admission(replica, chain)?;
    authority.check_recorded().await?;
    if replica.shards[0].view().is_emptied()
        && chain.current().server != replica.config.key.public()
    {
        return Err(Problem::NotAllowed.into());
    }
    Ok(())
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
            || !signed.claim(claimed.provisions().owner_key).holds()
        {
            return Err(bad_request("the mandate is not the owner's, to this server"));
        }
        let Mandate { server, records, attempt, terms, .. } = signed.value;
        let (order, shard) = (claimed.order(server), replica.shard(group));
        let tenure = TenureId { group, number: order.tenure };
        let Some(terms) = terms else {
            // What is held of this order was verified with the same records. It goes from a full disk too.
            if shard.confirmed_view().await?.has_attempt(&order, attempt, shard.log.now()) {
                let step = TargetStep::Withdraw(order);
                shard.propose(&Command::Target { tenure, attempt, step }).await?;
            }
            return Ok(Frame::Done);
        };
        check_handoff(self, &claimed).await?;
        let bytes = COMMAND_BYTES + 2 * terms.all_heads().count() * size_of::<Head>();
        let _booking = replica.space.book(Floor::Copies, bytes).await?;
        let now = shard.log.now();
        let verify = move || {
            let chain = Chain::verify(group, &records).map_err(unverified)?;
            verified(&chain, terms, now)
        };
        let terms = replica.host.threads.bulk(verify).await?;
        // The step is not taken if a copy has come meanwhile, and passed a head.
        while !demand(shard, &order, attempt, terms.clone()).await? {
            let step = TargetStep::Mandate {
                order: order.clone(),
                terms: terms.clone(),
                missing: Vec::new(),
            };
            if matches!(
                shard.propose(&Command::Target { tenure, attempt, step }).await?,
                Outcome::Done
            ) {
                break;
            }
        }
        Ok(Frame::Done)
    }
}

/// Adds `terms` to the unpromised copy of this attempt, and says whether there is one.
pub(super) async fn demand(
    shard: &Shard,
    order: &Order,
    attempt: u64,
    mut terms: Demands,
) -> Answer<bool> {
    let (tenure, mut missing) = (TenureId { group: order.group, number: order.tenure }, Vec::new());
    // The step is not taken if the copy has passed another head meanwhile.
    loop {
        let Some(copy) = shard.view().unpromised_copy(order, attempt).cloned() else {
            return Ok(false);
        };
        let passed = terms.heads.extract_if(.., |head| copy.must_look_up(head)).collect();
        missing.extend(first_missing(shard, copy, passed).await?);
        let step = TargetStep::Demand {
            order: order.clone(),
            terms: terms.clone(),
            missing: missing.clone(),
        };
        if matches!(shard.propose(&Command::Target { tenure, attempt, step }).await?, Outcome::Done)
        {
            return Ok(true);
        }
    }
}

/// Only the source's own recent word can demand a circle, or an owner could ask whether one exists.
fn verified(chain: &Chain, terms: Terms, now: Time) -> Answer<Demands> {
    let mut streams = Vec::new();
    for signed in &terms.statements {
        let statement = check_statement(chain, signed).ok();
        let own = statement.filter(|statement| statement.tenure == chain.current().number);
        let own = own.ok_or_else(|| bad_request("a statement is not the authority's"))?;
        streams.extend(own.streams_kept_at(now));
    }
    let heads = Vec::from_iter(terms.all_heads());
    streams.extend(heads.first().map(|_| (chain.group().stream(), Time::MAX)));
    Ok(Demands { heads, streams, homes: terms.homes })
}

/// Compares the owner's heads with what a standby's copy had before the handoff.
pub(super) async fn find_passed_heads(local: &LocalTenure, attempt: u64) -> Answer<()> {
    let Some(copy) = local.glance().map(|cut| cut.group) else { return Ok(()) };
    let (shard, heads) = (local.shard(), copy.passed_heads());
    if !heads.is_empty() && first_missing(shard, copy, heads.clone()).await?.is_none() {
        let step = TargetStep::Found(heads);
        shard.propose(&Command::Target { tenure: local.id, attempt, step }).await?;
    }
    Ok(())
}

/// One of `heads` in whose place `copy` has another commit.
async fn first_missing(shard: &Shard, copy: Arc<Group>, heads: Vec<Head>) -> Answer<Option<Head>> {
    for head in heads {
        let stream = copy.streams[&head.stream].clone();
        let read = move |archive: &_, reach| Reader::new(&stream, archive, reach).id(head.position);
        if shard.state.read_for_copy(read).await? != head.id {
            return Ok(Some(head));
        }
    }
    Ok(None)
}

//! Has a stopped group go on, once another server has said what it knows of it.
//!
//! A loss that takes the group from another server begins before anyone is shown it, so one that has
//! failed cannot take effect later. One by the group's own server is stored, and begins once another has
//! filed it, so that a later restore hears of it.

use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_flow::SWEEP_PERIOD;
use guildhall_machine::{Halt, Phase};
use guildhall_protocol::{Chain, GroupId, Problem};
use tokio::time::sleep;

use super::grounds::{Basis, Grounds};
use super::{GROUPS_AT_ONCE, Risk, Run};
use crate::witnesses::witnesses_of;
use crate::{Authority, Reopening};

/// A branch with more losses of its own waits for the operator, or two live copies would take turns for ever.
const OUTRANKINGS_MAX: usize = 2;

/// Runs on the leader, for as long as `group` has a stored loss that another server may have filed.
pub async fn finish_loss(authority: Arc<Authority>, group: GroupId) {
    let (replica, own) = (&authority.replica, authority.replica.config.key.public());
    loop {
        let filed = replica.shard(group).view().filed_loss(group).cloned();
        if let Some(chain) = &filed {
            authority.begin_stored_loss(chain).await;
        }
        sleep(SWEEP_PERIOD).await;
        let Some((stored, known)) = authority.stored_loss(group).zip(replica.known(group)) else {
            continue;
        };
        if filed.is_none() && stored.may_follow(&known) && known.chain.current().server == own {
            Run::new(&authority, Risk::None).go_on(group, Basis::Own).await;
        }
    }
}

impl Authority {
    /// Reopens every stopped group that it may, or only the `named` one, and says what became of each.
    /// Safe to repeat, and to cancel.
    pub async fn reopen_all(
        self: &Arc<Self>,
        named: Option<GroupId>,
        risk: Risk,
    ) -> Result<Vec<(GroupId, Reopening)>, Problem> {
        let mut groups = Vec::new();
        for shard in &self.replica.shards {
            let view = shard.confirmed_view().await.or(Err(Problem::Unavailable))?;
            // A released tenure is only waiting for its target, until its owner says otherwise.
            let is_due = |group: &GroupId| {
                let (copy, known) = view.stopped(*group).zip(view.directory.get(group))?;
                // A standby may have been restored from before the group came to it.
                let has_come = known.chain.current().server == self.replica.config.key.public();
                (matches!(copy.tenure.phase, Phase::Halted(_))
                    || matches!(copy.tenure.phase, Phase::Standby) && has_come
                    || risk == Risk::Fork && known.order.is_some())
                .then_some(*group)
            };
            groups.extend(view.groups.keys().filter_map(|id| is_due(&id.group)));
        }
        groups.dedup();
        groups.retain(|group| named.is_none_or(|it| it == *group));
        let basis = if named.is_some() && risk == Risk::Fork { Basis::Any } else { Basis::Own };
        let run = &Run::new(self, risk);
        let reopen = |group| async move { Some((group, run.go_on(group, basis).await?)) };
        let outcomes = stream::iter(groups).map(reopen).buffer_unordered(GROUPS_AT_ONCE);
        Ok(outcomes.filter_map(std::future::ready).collect().await)
    }

    /// Whether an earlier reopening of this server's has stopped `group`, which goes on above it unasked.
    /// With no witness nothing could have shown that one sooner, and the operator has given it up already.
    pub(crate) fn will_outrank(&self, group: GroupId) -> bool {
        let (shard, own) = (self.replica.shard(group), self.replica.config.key.public());
        let stopped = shard.view().stopped(group).cloned();
        stopped.zip(self.replica.known(group)).is_some_and(|(copy, known)| {
            let chain = &copy.tenure.chain;
            let losses = |fork| chain.records().len() - fork;
            matches!(copy.tenure.phase, Phase::Halted(Halt::LongerChain))
                && known.chain.only_outranks(chain)
                && chain.fork(&known.chain).is_some_and(|fork| losses(fork) <= OUTRANKINGS_MAX)
                && witnesses_of(&copy, shard.log.now()).all(|it| it.server == own)
        })
    }

    pub(crate) async fn outrank_earlier_reopening(self: &Arc<Self>, group: GroupId) {
        if self.will_outrank(group) {
            Run::new(self, Risk::Fork).go_on(group, Basis::Own).await;
        }
    }
}

impl Run<'_> {
    /// Reopens or rescues `group`. `None` if it is not stopped here.
    pub(super) async fn go_on(&self, group: GroupId, basis: Basis) -> Option<Reopening> {
        let (authority, replica) = (self.authority, &self.authority.replica);
        if !replica.config.can_govern() {
            return Some(Reopening::OneReplica);
        }
        let stopped = || replica.shard(group).view().stopped(group).cloned();
        let mut is_answered = false;
        if self.filed_loss(group).is_none() {
            // A rescue asks the others while it waits.
            if !self.grounds(group, basis)?.is_ok_and(|it| it.is_rescue()) {
                // The named witness may yet show a rollback, which would hold the group again.
                if self.risk == Risk::None && authority.check_recorded().await.is_err() {
                    return Some(Reopening::NoAnswer);
                }
                authority.tenure(stopped()?.id()).hear_witnesses().await;
                is_answered = self.others.ask(&*stopped()?, &*replica.known(group)?).await;
            }
        }
        if let Some(chain) = self.filed_loss(group) {
            return Some(authority.begin_stored_loss(&chain).await);
        }
        let outcome = match self.grounds(group, basis)? {
            Ok(it) if basis == Basis::Own && it.is_foreign() && (is_answered || it.is_rescue()) => {
                Reopening::OldOrder
            }
            Ok(grounds) if grounds.is_rescue() => self.rescue(&[group], basis).await.pop()?.1,
            Ok(grounds) if is_answered || self.risk == Risk::Fork => self.reopen(grounds).await,
            Ok(_) => Reopening::NoAnswer,
            Err(refusal) => refusal,
        };
        // Another call may have reopened it.
        (matches!(outcome, Reopening::Reopened { .. }) || stopped().is_some()).then_some(outcome)
    }

    async fn reopen(&self, grounds: Grounds) -> Reopening {
        let (authority, group) = (self.authority, grounds.copy.id().group);
        if grounds.is_foreign() {
            return authority.declare_loss(&grounds.copy, grounds.known, None).await;
        }
        let chain = match authority.store_loss(&grounds.copy, &grounds.known).await {
            Ok(chain) => chain,
            Err(refusal) => return refusal,
        };
        let is_stopped = authority.replica.shard(group).view().stopped(group).is_some();
        let must_show = is_stopped && self.risk == Risk::None && self.filed_loss(group).is_none();
        if must_show && !self.others.show(&grounds.copy, &chain).await {
            return Reopening::NoAnswer;
        }
        authority.begin_stored_loss(&chain).await
    }

    /// The chain of the stored loss, if another server is known to have filed it.
    fn filed_loss(&self, group: GroupId) -> Option<Arc<Chain>> {
        let (stored, known) =
            (self.authority.stored_loss(group)?, self.authority.replica.known(group)?);
        (known.chain == stored.chain && !known.is_disputed()).then(|| stored.chain.clone())
    }
}

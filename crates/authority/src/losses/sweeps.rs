//! Finds the stopped groups that an operator's command means, and those that go on unasked.

use std::sync::Arc;

use guildhall_flow::SWEEP_PERIOD;
use guildhall_machine::{Halt, Phase};
use guildhall_protocol::{GroupId, Problem, PublicKey};
use tokio::time::sleep;

use super::Risk;
use super::grounds::Basis;
use super::run::Run;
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
            Run::new(&authority, Basis::Own, Risk::None).go_on(vec![group]).await;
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
        let (mut groups, is_forced) = (Vec::new(), named.is_some() && risk == Risk::Fork);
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
        let basis = if is_forced { Basis::Filed } else { Basis::Own };
        Ok(Run::new(self, basis, risk).sweeping(named.is_none()).go_on(groups).await)
    }

    /// Rescues each group of `server` whose owner has signed that ahead, and says what became of all that
    /// this is the standby of. Safe to repeat.
    pub async fn rescue_all(
        self: &Arc<Self>,
        server: PublicKey,
        risk: Risk,
    ) -> Result<Vec<(GroupId, Reopening)>, Problem> {
        let (mut signed, mut outcomes, own) =
            (Vec::new(), Vec::new(), self.replica.config.key.public());
        for shard in &self.replica.shards {
            let view = shard.confirmed_view().await.or(Err(Problem::Unavailable))?;
            let chains = view.directory.at(server).map(|it| &it.chain);
            for chain in chains.filter(|it| it.provisions().standby == Some(own)) {
                match view.leases.rescue_ahead(chain) {
                    _ if view.check_member(chain.group(), chain.owner()).is_err() => {
                        outcomes.push((chain.group(), Reopening::Blocked));
                    }
                    Some(_) => signed.push(chain.group()),
                    None => outcomes
                        .push((chain.group(), Reopening::NeedsOwner { owner: chain.owner() })),
                }
            }
        }
        outcomes.extend(Run::new(self, Basis::Ahead(server), risk).go_on(signed).await);
        Ok(outcomes)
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
            Run::new(self, Basis::Own, Risk::Fork).go_on(vec![group]).await;
        }
    }
}

//! After a start, a group that has witnesses is not served until one has had the chance to show a lost tick.
//!
//! Only a home that has filed the chain is waited for.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use guildhall_flow::{LEASE, UPKEEP_PERIOD};
use guildhall_machine::{Command, Group, HomeStep};
use guildhall_protocol::{GroupId, Hint, Problem};
use guildhall_replica::{Answer, Shard};

use crate::witnesses::witnesses_of;
use crate::{Authority, Cut, LocalTenure};

impl Authority {
    fn has_inquired(&self, group: GroupId) -> bool {
        self.inquiries[self.replica.config.log_of(group)].has_ended()
    }

    /// Whether this start followed no clean stop. Earlier releases left no mark of one.
    fn may_be_snapshot(&self) -> bool {
        !self.replica.is_just_upgraded() && self.replica.shards[0].log.has_found_crash()
    }

    /// The witnesses of `group` that have filed its chain, and then its standby. Empty without the former.
    fn lessors<'a>(&self, group: &'a Group) -> Vec<&'a Hint> {
        let (own, now) = (self.replica.config.key.public(), self.replica.shards[0].log.now());
        let is_told = |hint: &&Hint| hint.server != own && group.homes.is_told(&hint.server);
        let mut hints = Vec::from_iter(witnesses_of(group, now).filter(is_told));
        // A standby that is also a home must not be able to stop the group by itself.
        let standby = group.tenure.standby();
        if hints.iter().all(|hint| standby.is_some_and(|it| it.server == hint.server)) {
            return if self.has_inquired(group.id().group) { Vec::new() } else { hints };
        }
        hints.extend(standby);
        hints
    }

    fn all_lessors(&self) -> BTreeSet<Hint> {
        let mut witnesses = BTreeSet::new();
        for view in self.replica.shards.iter().map(Shard::view) {
            witnesses.extend(view.groups.values().flat_map(|group| self.lessors(group)).cloned());
        }
        witnesses
    }

    /// The servers of which one must answer before `group` is served. Empty if it waits for none.
    fn awaited_by<'a>(&self, group: &'a Group) -> Vec<&'a Hint> {
        let has_inquired = self.has_inquired(group.id().group) || self.has_named_witness();
        if !group.tenure.governs() || has_inquired {
            return Vec::new();
        }
        // A server that has rescued the group answers too, but without its chain.
        let has_vouched = |hint: &&Hint| {
            let asked = self.vouches.asked(&hint.server, &group.tenure.chain);
            asked.is_some_and(|it| it.age(&self.replica.host) < LEASE)
        };
        let lessors = self.lessors(group);
        // One that speaks another version can say nothing until an operator upgrades a server.
        let frees = |hint: &&Hint| {
            has_vouched(hint) || !self.may_be_snapshot() && self.mismatches.is_within(hint, LEASE)
        };
        if lessors.iter().any(frees) { Vec::new() } else { lessors }
    }

    /// Returns once a witness has answered, or no group of `shard` waits for one. Ticks cover the whole
    /// server, so any group's will do, but not one that comes after this call, which has none.
    pub(crate) fn first_witness<'a>(&'a self, shard: &'a Shard) -> impl Future<Output = ()> + 'a {
        let witnesses = self.all_lessors();
        let waits = move || {
            !witnesses.iter().any(|hint| self.vouches.hint(&hint.server).is_some())
                && shard.view().groups.values().any(|group| !self.awaited_by(group).is_empty())
        };
        async move {
            while waits() {
                tokio::time::sleep(UPKEEP_PERIOD).await;
            }
        }
    }

    /// The groups that are not served because this replica has called their witnesses in vain.
    pub fn unwitnessed_groups(&self) -> Vec<GroupId> {
        let views = Vec::from_iter(self.replica.shards.iter().map(Shard::view));
        let is_unrecorded = self.awaited_witness().is_some();
        if !is_unrecorded && self.inquiries.iter().all(|it| it.has_ended()) {
            return Vec::new();
        }
        let waits = |group: &&Arc<Group>| {
            let awaited = self.awaited_by(group);
            is_unrecorded && group.tenure.governs()
                || awaited.iter().any(|hint| self.silences.is_recent(hint))
                    && !awaited.iter().any(|hint| self.mismatches.is_recent(hint))
                || self.may_be_snapshot()
                    && awaited.iter().any(|hint| self.mismatches.is_recent(hint))
        };
        let groups = views.iter().flat_map(|view| view.groups.values());
        groups.filter(waits).map(|group| group.id().group).collect()
    }

    /// Takes the operator's word that the silent witnesses know no better. Each is waited for again
    /// only once it has filed the chain anew.
    pub async fn confirm_silence(&self) -> Result<(), Problem> {
        self.give_up_witnesses().await?;
        self.waive_leases().await?;
        // They are asked anew, since a fellow may be waiting where this replica is not.
        let (all, mut silent) = (self.all_lessors(), BTreeSet::new());
        let mut answers = FuturesUnordered::new();
        self.own_vouches.lock().clear();
        for hint in &all {
            answers.push(async move { (hint, self.own_vouch(hint).await) });
        }
        while let Some((hint, answer)) = answers.next().await {
            silent.extend(answer.is_none().then_some(hint));
        }
        let is_silent = |group: &Group| {
            let lessors = self.lessors(group);
            group.tenure.governs()
                && !lessors.is_empty()
                && lessors.iter().all(|it| silent.contains(it))
        };
        for shard in &self.replica.shards {
            let view = shard.confirmed_view().await.or(Err(Problem::Unavailable))?;
            for group in view.groups.values().filter(|it| is_silent(it)) {
                let command = Command::Homes { tenure: group.id(), step: HomeStep::Silent };
                shard.propose(&command).await.or(Err(Problem::Unavailable))?;
            }
        }
        Ok(())
    }
}

impl LocalTenure {
    /// A current cut that signs nothing, for what can end the wait: a witness's new addresses, or
    /// the standby's dismissal.
    pub(crate) async fn current_without_lease(&self) -> Answer<Cut> {
        self.redirect()?;
        self.shard().log.confirm().await?;
        self.hear_witnesses().await;
        self.recent().await
    }

    /// Ends the request unless the witnesses have had their say since the start.
    pub(crate) async fn check_start(&self) -> Answer<()> {
        if !self.authority.has_started()
            && self.glance().is_some_and(|it| it.group.tenure.governs())
        {
            self.authority.check_recorded().await?;
        }
        if !self.authority.has_inquired(self.id.group) {
            // Nobody can be heard without a quorum.
            self.shard().log.confirm().await?;
            self.hear_witnesses().await;
        }
        let Some(cut) = self.glance() else { return Ok(()) };
        let awaited = self.authority.awaited_by(&cut.group);
        if awaited.is_empty() {
            return Ok(());
        }
        // The replica that polls may be the only one that is cut off.
        let mut answers = FuturesUnordered::new();
        for hint in awaited {
            answers.push(self.hear(hint, cut.group.tenure.chain.last()));
        }
        while let Some(answer) = answers.next().await {
            if answer.is_some() || self.authority.awaited_by(&cut.group).is_empty() {
                return Ok(());
            }
        }
        self.redirect()?;
        Err(Problem::Unavailable.into())
    }
}

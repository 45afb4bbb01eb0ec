//! Keeps a group from signing without its lease, and lets a person say that it may.

use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::RETRY_MAX;
use guildhall_machine::{Group, HolderRow, LeaseStep, View};
use guildhall_protocol::{GroupId, Problem};
use guildhall_replica::Answer;
use guildhall_replica::lease_round::Role;
use guildhall_tenure::lease::{HolderInput, Party};
use tokio::time::{Instant, sleep, timeout_at};

use super::log;
use crate::lease_lines::Table;
use crate::{Authority, LocalTenure};

/// How long a request waits for a lease: a few round trips, as after a start.
const LEASE_WAIT: Duration = Duration::from_secs(2);
/// How long the operator's word waits for the groups' first questions. A dead host fails a call by then.
const ASKING_WAIT: Duration = Duration::from_secs(15);

fn has_asked(table: &Table, row: &HolderRow) -> bool {
    let witness = row.holder.third().into_iter().map(|it| (Role::Witness, it));
    witness.chain([(Role::Standby, &row.standby)]).all(|way| {
        table
            .line(way)
            .is_some_and(|line| line.is_failing || line.exchange.heard(row.id, |_| true).is_some())
    })
}

impl Authority {
    fn may_sign(&self, table: &Table, row: &HolderRow) -> bool {
        row.holder.may_sign(table.heard(&self.replica.host, (row.id, Some(&row.standby))))
    }

    /// The rows of the groups in `view` that this replica may not sign for, though it has asked both others.
    fn without_lease<'a>(&self, view: &'a View) -> Vec<(GroupId, &'a HolderRow)> {
        let table = self.lines.table.read();
        let rows = view.leases.holders.iter().map(|(group, row)| (*group, &**row));
        let rows = rows.filter(|(_, row)| !self.may_sign(&table, row) && has_asked(&table, row));
        rows.filter(|(group, _)| view.held(*group).any(|it| it.tenure.governs())).collect()
    }

    /// Whether a group has yet to find out that it must wait, as just after an upgrade.
    fn is_any_undecided(&self, view: &View) -> bool {
        let table = self.lines.table.read();
        let is_undecided = |group: &Group| {
            let Some(row) = view.leases.holders.get(&group.id().group) else { return true };
            if row.holder.third().is_some() {
                return !self.may_sign(&table, row) && !has_asked(&table, row);
            }
            let heard = table.heard(&self.replica.host, (row.id, Some(&row.standby)));
            row.holder.terms().serial == 0
                && heard(Party::Standby).is_none()
                && self.wanted_witness(group, None, |it| table.silent.contains_key(it)).is_some()
        };
        let needs_lease = |it: &&Arc<Group>| it.tenure.governs() && it.tenure.standby().is_some();
        view.groups.values().filter(needs_lease).any(|it| is_undecided(it))
    }

    /// The groups that wait for their standby or their witness.
    pub fn groups_without_lease(&self) -> Vec<GroupId> {
        let views = Vec::from_iter(self.replica.shards.iter().map(|it| it.view()));
        views.iter().flat_map(|view| self.without_lease(view)).map(|(group, _)| group).collect()
    }

    /// Takes the operator's word that none of the groups that wait has been rescued, but for those
    /// of whose rescue this server has heard.
    pub(crate) async fn waive_leases(&self) -> Result<(), Problem> {
        let until = Instant::now() + ASKING_WAIT;
        for shard in &self.replica.shards {
            let mut view = shard.confirmed_view().await.or(Err(Problem::Unavailable))?;
            while self.is_any_undecided(&view) && Instant::now() < until {
                sleep(RETRY_MAX).await;
                view = shard.confirmed_view().await.or(Err(Problem::Unavailable))?;
            }
            let waive = |(group, row): (_, &HolderRow)| {
                LeaseStep::Holder(group, row.id, HolderInput::Waive)
            };
            let is_silence = |(_, row): &(_, &HolderRow)| {
                let table = self.lines.table.read();
                let heard = table.heard(&self.replica.host, (row.id, Some(&row.standby)));
                !row.holder.knows_of_rescue(heard)
            };
            let steps =
                self.without_lease(&view).into_iter().filter(is_silence).map(waive).collect();
            log::commit(shard, steps).await.or(Err(Problem::Unavailable))?;
        }
        Ok(())
    }
}

impl LocalTenure {
    /// Whether the lease runs now, or none is needed. Only a tenure that governs keeps one.
    pub(crate) fn has_lease(&self) -> bool {
        let view = self.shard().view();
        let row = view.leases.holders.get(&self.id.group);
        row.is_none_or(|row| self.authority.may_sign(&self.authority.lines.table.read(), row))
    }

    /// Ends the request unless the lease runs, or soon does.
    pub(crate) async fn check_lease(&self) -> Answer<()> {
        if self.has_lease() { Ok(()) } else { Box::pin(self.await_lease()).await }
    }

    async fn await_lease(&self) -> Answer<()> {
        let (authority, until) = (&self.authority, Instant::now() + LEASE_WAIT);
        let (mut replies, mut phases) =
            (authority.lines.replies.subscribe(), self.shard().state.phases.subscribe());
        authority.hurry(self.id.group);
        while !self.has_lease() {
            let change = async {
                tokio::select! {
                    biased;
                    _ = replies.changed() => {}
                    _ = phases.changed() => {}
                }
            };
            let waited = timeout_at(until, change).await;
            self.redirect()?;
            waited.or(Err(Problem::Unavailable))?;
        }
        Ok(())
    }

    /// Takes the owner's word that the standby which she has dismissed has not rescued the group.
    pub(crate) async fn waive_lease(&self) -> Answer<()> {
        let (group, view) = (self.id.group, self.shard().view());
        let Some(row) = view.leases.holders.get(&group) else { return Ok(()) };
        Ok(log::commit(self.shard(), vec![LeaseStep::Holder(group, row.id, HolderInput::Waive)])
            .await?)
    }
}

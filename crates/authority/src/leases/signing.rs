//! Keeps a group from signing without its lease, and lets a person say that it may.

use std::time::Duration;

use guildhall_machine::{HolderRow, LeaseStep, View};
use guildhall_protocol::{GroupId, Problem};
use guildhall_replica::Answer;
use guildhall_replica::lease_round::Role;
use guildhall_tenure::lease::HolderInput;
use tokio::time::{Instant, timeout_at};

use super::log;
use crate::lease_lines::Table;
use crate::{Authority, LocalTenure};

/// How long a request waits for a lease: a few round trips, as after a start.
const LEASE_WAIT: Duration = Duration::from_secs(2);

impl Authority {
    fn may_sign(&self, table: &Table, row: &HolderRow) -> bool {
        row.holder.may_sign(table.heard(&self.replica.host, (row.id, Some(&row.standby))))
    }

    /// The rows of the groups in `view` that this replica may not sign for, though it has asked both others.
    fn without_lease<'a>(&self, view: &'a View) -> Vec<(GroupId, &'a HolderRow)> {
        let table = self.lines.table.read();
        let has_asked = |row: &HolderRow| {
            let witness = row.holder.third().into_iter().map(|it| (Role::Witness, it));
            witness.chain([(Role::Standby, &row.standby)]).all(|way| {
                table.line(way).is_some_and(|line| {
                    line.is_failing || line.exchange.heard(row.id, |_| true).is_some()
                })
            })
        };
        let rows = view.leases.holders.iter().map(|(group, row)| (*group, &**row));
        let rows = rows.filter(|(_, row)| !self.may_sign(&table, row) && has_asked(row));
        rows.filter(|(group, _)| view.held(*group).any(|it| it.tenure.governs())).collect()
    }

    /// The groups that wait for their standby or their witness.
    pub fn groups_without_lease(&self) -> Vec<GroupId> {
        let views = Vec::from_iter(self.replica.shards.iter().map(|it| it.view()));
        views.iter().flat_map(|view| self.without_lease(view)).map(|(group, _)| group).collect()
    }

    /// Takes the operator's word that none of the groups that wait has been rescued, but for those
    /// of whose rescue this server has heard.
    pub(crate) async fn waive_leases(&self) -> Result<(), Problem> {
        for shard in &self.replica.shards {
            let view = shard.confirmed_view().await.or(Err(Problem::Unavailable))?;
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

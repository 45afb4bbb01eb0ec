//! All that one log holds, as an immutable value.

use std::collections::BTreeSet;
use std::sync::Arc;

use guildhall_protocol::{GroupId, Parcel, PublicKey, StreamId, Time};
use imbl::OrdMap;

use super::{Accounts, Directory, Group, Known, Mandates, Outcome, Phase, TenureId, Ticks, diff};
use crate::history::Stream;

/// The encrypted signatures of seals that a log's ready copies hold, by their numbers.
pub type Deposits = OrdMap<(TenureId, u32), Parcel>;

/// Cloning is cheap. A reader that keeps to one view sees one atomic cut.
#[derive(Clone, Debug, Default)]
pub struct View {
    /// The time of the last command.
    pub time: Time,
    pub added: crate::AddedRows,
    /// See [`Self::format`].
    pub older_format: Option<u8>,
    /// An outgoing and an incoming tenure of one group can be here together.
    pub groups: OrdMap<TenureId, Arc<Group>>,
    /// The longest chain seen of each group that this server has met. Kept for good.
    pub directory: Directory,
    /// The latest tenure and attempt that each group has offered this server.
    pub offers: OrdMap<GroupId, (u32, u64)>,
    pub mandates: Mandates,
    pub deposits: Deposits,
    pub stored_losses: crate::StoredLosses,
    pub leases: crate::Leases,
    pub beats: crate::Beats,
    /// Stored, but each replica's own.
    pub waypoints: crate::Waypoints,
    /// Only the first log has any.
    pub accounts: Arc<Accounts>,
    pub vaults: crate::Vaults,
    pub key_rows: crate::KeyRows,
    pub rulings: crate::Rulings,
    pub orders: crate::Orders,
    pub ticks: Arc<Ticks>,
    pub lineage: crate::Lineage,
    pub witnesses: crate::Witnesses,
    pub restart: Option<Arc<crate::Restart>>,
    /// Rises whenever text or a key must leave the disk. Not replicated.
    pub erasures: u64,
    /// The bytes of each incoming copy that no checkpoint has stored. Not replicated.
    pub unsaved_copies: OrdMap<TenureId, usize>,
    /// The commits of each that a start has found in the log, and not yet folded. Not replicated.
    pub unfolded_commits: OrdMap<TenureId, u64>,
    /// All incoming copies and some former ones, once they have been counted. Not replicated.
    pub arrivals: Option<imbl::OrdSet<TenureId>>,
}

/// What open tails must hear of since the last view.
#[derive(Debug, Default)]
pub struct Changes {
    pub streams: BTreeSet<(TenureId, StreamId)>,
    /// Members who have entered a stream, may have named another home, or have other offers.
    pub readers: Vec<(TenureId, PublicKey)>,
    /// Those of them who have been made an offer.
    pub offered: Vec<(TenureId, PublicKey)>,
    /// Those who are out of a group that has channels, each with the commit that removed them.
    pub removed: Vec<(TenureId, PublicKey, u64)>,
    /// Tenures that changed phase, went away, or have a new record for their standby.
    pub phases: BTreeSet<TenureId>,
    /// Tenures that have begun, or have news of a home.
    pub homes: BTreeSet<TenureId>,
    /// Each entry that was judged for the first time.
    pub charges: Vec<crate::Charge>,
    pub caused: Vec<crate::Caused>,
    /// What the tenures' own commits take until they are stored, in copies too. No command's size
    /// shows that.
    pub authored_bytes: u64,
    /// The whole view was replaced, so changes were missed.
    pub reset: bool,
}

impl View {
    /// The tenures of `group` that are here, in order.
    pub fn held(&self, group: GroupId) -> impl DoubleEndedIterator<Item = &Arc<Group>> {
        self.groups.range(TenureId { group, number: 0 }.onwards()).map(|(_, held)| held)
    }

    /// Counts a command that `process` proposed, before it is applied.
    pub fn count_command_of(&mut self, process: crate::Process) {
        self.lineage = self.lineage.begun(&self.groups);
        self.lineage.count(process);
    }

    pub(super) fn group_mut(&mut self, id: TenureId) -> Option<&mut Group> {
        self.groups.get_mut(&id).map(Arc::make_mut)
    }

    pub(super) fn set_phase(
        &mut self,
        id: TenureId,
        phase: Phase,
        changes: &mut Changes,
    ) -> Option<Outcome> {
        Arc::make_mut(&mut self.group_mut(id)?.tenure).phase = phase;
        changes.phases.insert(id);
        Some(Outcome::Done)
    }

    /// Drops a tenure's copy and key.
    pub(super) fn erase(&mut self, id: TenureId, changes: &mut Changes) {
        if self.groups.remove(&id).is_some() {
            self.erasures += 1;
            self.drop_deposits(id);
            changes.phases.insert(id);
            if self.held(id.group).next().is_none() {
                self.stored_losses.remove(&id.group);
            }
        }
    }

    /// Lets go of the blocks and purges that a checkpoint has stored of `saved`.
    pub fn forget(&mut self, saved: &[(TenureId, Arc<Stream>)]) {
        self.forget_like(saved, &Self::default());
    }

    /// The same, sharing each stream that has not changed since with `stored`: the checkpoint's own
    /// view, which has forgotten them already.
    pub fn forget_like(&mut self, saved: &[(TenureId, Arc<Stream>)], stored: &Self) {
        for (id, stream) in saved.iter().filter(|(_, stream)| stream.has_unsaved()) {
            let name = stream.tip().stream();
            // A renewal may have passed it to the next tenure meanwhile.
            let has_it = |group: &&Arc<Group>| {
                group.streams.get(&name).is_some_and(|ours| ours.space == stream.space)
            };
            let holder = self.held(id.group).find(has_it).map(|group| group.id());
            let Some(ours) = holder.and_then(|id| self.group_mut(id)?.streams.get_mut(&name))
            else {
                continue;
            };
            match stored.groups.get(id).and_then(|group| group.streams.get(&name)) {
                Some(same) if Arc::ptr_eq(ours, stream) => *ours = same.clone(),
                _ => Arc::make_mut(ours).forget(stream),
            }
        }
    }

    /// How much larger its unfinished blocks are than those of `old`. It looks only at what differs.
    pub fn unfinished_bytes_over(&self, old: &Self) -> i64 {
        let (none, mut growth) = (OrdMap::new(), 0);
        for (_, old, new) in diff(&old.groups, &self.groups) {
            let [old, new] = [old, new].map(|group| group.map_or(&none, |it| &it.streams));
            for (_, old, new) in diff(old, new) {
                let [old, new] = [old, new].map(|it| it.map_or(0, |it| it.unfinished_bytes()));
                growth += new as i64 - old as i64;
            }
        }
        growth
    }

    pub fn stream_mut(&mut self, id: TenureId, name: StreamId) -> Option<&mut Stream> {
        self.group_mut(id)?.streams.get_mut(&name).map(Arc::make_mut)
    }
}

/// A view never changes what it shares with another, so a diff compares these by identity.
macro_rules! compare_by_identity {
    ($($type:ty),*) => {$(
        impl PartialEq for $type {
            fn eq(&self, other: &Self) -> bool {
                std::ptr::eq(self, other)
            }
        }
    )*};
}
compare_by_identity!(Group, Known, Stream, crate::StoredLoss);

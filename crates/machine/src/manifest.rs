//! A view described to a replica that is catching up.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::{
    GroupId, Head, Makers, MerkleMap, Meters, NameUser, Names, Owed, Time, Turns, Warrants,
};
use guildhall_store::{Space, StoreError};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use super::homes::HomeRows;
use super::{Accounts, Directory, FORMAT, Group, Mandates, TenureState, Ticks, View};
use crate::history::{Archive, BLOCK_SLOTS, Leaves, Retries, Retry, SavedStream, Stream};
use crate::restore::restore;

/// A view without its streams' contents.
#[derive(Serialize, Deserialize)]
pub struct Outline {
    pub time: Time,
    pub added: crate::AddedRows,
    pub groups: Vec<(Arc<TenureState>, Vec<Head>, HomeRows)>,
    pub directory: Directory,
    pub offers: OrdMap<GroupId, (u32, u64)>,
    pub mandates: Mandates,
    pub deposits: crate::Deposits,
    pub stored_losses: crate::StoredLosses,
    pub leases: crate::Leases,
    pub beats: crate::Beats,
    pub waypoints: crate::Waypoints,
    pub ticks: Arc<Ticks>,
    pub vaults: crate::Vaults,
    pub key_rows: crate::KeyRows,
    pub rulings: crate::Rulings,
    pub orders: crate::Orders,
    pub lineage: crate::Lineage,
    pub witnesses: crate::Witnesses,
    pub restart: Option<Arc<crate::Restart>>,
}

impl Outline {
    fn of(view: &View) -> Self {
        let group = |group: &Arc<Group>| {
            (
                group.tenure.clone(),
                group.streams.values().map(|stream| stream.head().head()).collect(),
                group.homes.rows.clone(),
            )
        };
        let groups = view.groups.values().map(group).collect();
        Self {
            time: view.time,
            added: view.added.clone(),
            groups,
            directory: view.directory.clone(),
            offers: view.offers.clone(),
            mandates: view.mandates.clone(),
            deposits: view.deposits.clone(),
            stored_losses: view.stored_losses.clone(),
            leases: view.leases.clone(),
            beats: view.beats.clone(),
            waypoints: view.waypoints.clone(),
            ticks: view.ticks.clone(),
            vaults: view.vaults.clone(),
            key_rows: view.key_rows.clone(),
            rulings: view.rulings.clone(),
            orders: view.orders.clone(),
            lineage: view.lineage.clone(),
            witnesses: view.witnesses.clone(),
            restart: view.restart.clone(),
        }
    }

    /// The view, given its accounts and each of its streams in order.
    pub fn filled(self, accounts: Arc<Accounts>, streams: Vec<Stream>) -> View {
        let mut streams = streams.into_iter().map(Arc::new);
        let group = |(tenure, heads, homes): (Arc<TenureState>, Vec<Head>, HomeRows)| {
            let streams = heads.iter().map(|head| head.stream).zip(&mut streams).collect();
            (tenure.id, Arc::new(Group::with_streams(tenure, streams).with_homes(homes)))
        };
        let groups = self.groups.into_iter().map(group).collect();
        View {
            time: self.time,
            added: self.added,
            groups,
            directory: self.directory,
            offers: self.offers,
            mandates: self.mandates,
            deposits: self.deposits,
            stored_losses: self.stored_losses,
            leases: self.leases,
            beats: self.beats,
            waypoints: self.waypoints,
            ticks: self.ticks,
            vaults: self.vaults,
            key_rows: self.key_rows,
            rulings: self.rulings,
            orders: self.orders,
            lineage: self.lineage,
            witnesses: self.witnesses,
            restart: self.restart,
            accounts,
            ..View::default()
        }
    }

    /// Each stream's tenure and head, in order.
    pub fn streams(&self) -> impl Iterator<Item = (&Arc<TenureState>, &Head)> {
        self.groups
            .iter()
            .flat_map(|(tenure, heads, _)| heads.iter().map(move |head| (tenure, head)))
    }
}

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub outline: Outline,
    pub accounts: Arc<Accounts>,
    /// For each stream in order. The slots that are fetched may show later purges, which this
    /// state must not wait for: whether a copy is ready is decided alike on every replica.
    pub owed: Vec<Owed>,
    /// Likewise: see [`Names::awaited`].
    pub awaited_names: Vec<OrdMap<(u64, u64), ()>>,
    /// Likewise. Slots that have been purged do not show whose posts they were.
    pub meters: Vec<Meters>,
    /// The streams that cannot be folded again, since no replica has one of their blocks.
    pub folded: BTreeMap<Space, Folded>,
}

impl Manifest {
    pub fn of(view: &View) -> Self {
        let streams = || view.groups.values().flat_map(|group| group.streams.values());
        let (owed, meters) =
            streams().map(|it| (it.owed.clone(), it.state().meters.clone())).collect();
        Self {
            outline: Outline::of(view),
            accounts: view.accounts.clone(),
            owed,
            awaited_names: streams().map(|it| it.state().names.awaited.clone()).collect(),
            meters,
            folded: BTreeMap::new(),
        }
    }
}

/// A stream as a checkpoint has it, with the rows that no root covers.
#[derive(Clone, Serialize, Deserialize)]
pub struct Folded(
    SavedStream,
    OrdMap<u64, u64>,
    Warrants,
    OrdMap<u64, ()>,
    MerkleMap<Turns>,
    Names,
    Meters,
    (Vec<Retry>, Leaves, Makers),
    guildhall_protocol::Channels,
    MerkleMap<Time>,
);

impl Folded {
    pub fn of(stream: &Stream) -> Self {
        Self(
            stream.save(),
            stream.covered().clone(),
            stream.warrants.clone(),
            stream.unread.clone(),
            stream.state().turns.clone(),
            stream.state().names.clone(),
            stream.state().meters.clone(),
            (
                stream.retries.rows_since(&Retries::default(), 0),
                stream.retries.leaves.clone(),
                stream.state().makers.clone(),
            ),
            stream.state().channels.clone(),
            stream.state().timeouts.clone(),
        )
    }

    /// How many of its blocks must be in the store.
    pub fn blocks(&self) -> u64 {
        (self.0.head.position + 1 - self.0.open.slots.count()).div_ceil(BLOCK_SLOTS)
    }

    /// The stream, with the retries that are live at `time`. Blocks.
    pub fn restore(
        self,
        archive: &Archive,
        tenure: &TenureState,
        time: Time,
    ) -> Result<Stream, StoreError> {
        let Self(
            saved,
            purged,
            warrants,
            unread,
            turns,
            names,
            meters,
            (rows, leaves, makers),
            channels,
            timeouts,
        ) = self;
        let mut saved = SavedStream { purged, warrants, unread, ..saved };
        (saved.state.turns, saved.state.names) = (turns, names);
        let named = saved.state.roster.iter().filter_map(|(user, it)| NameUser::of(&user, &it));
        let mut named = Vec::from_iter(named);
        crate::parallel::sort(&mut named);
        saved.state.names.index(&named);
        (saved.state.meters, saved.state.channels) = (meters, channels);
        saved.state.timeouts = timeouts;
        let mut retries = Retries::default();
        retries.extend(rows, time);
        (retries.leaves, saved.state.makers) = (leaves, makers);
        restore(archive, tenure, (saved, FORMAT.into()), (Some(retries), time))
    }
}

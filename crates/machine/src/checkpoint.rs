//! A view on disk: each stream's blocks, and a [table] for the root, each tenure and each stream.
//!
//! | Table | Header | Rows |
//! |---|---|---|
//! | Root | The format, the log's mark, the time, the mandates, the ticks and the lineage | Tenures, the directory, offers, accounts, vaults, rulings |
//! | Tenure | Its state, with the key | Its streams, its refusals, its homes |
//! | Stream | The head, the settings and the open block | Roster, bans, invites, purged ranges, warrants, turns, slots with names, meters |
//!
//! The log also has its [orders], [losses], [leases] and [deposits], each tenure its [retries], and each stream its [names]. A stream's header ends with the two indexes that only entries of
//! earlier formats fill.

mod added;
mod channels;
mod deposits;
mod leases;
mod losses;
mod names;
mod orders;
mod parts;
mod plain;
mod retries;
mod roster;
mod save;
mod seconds;
mod shared;
mod table;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use guildhall_protocol::{
    GroupId, Hash, Invite, Makers, Member, PublicKey, Refusal, Right, Source, StreamId, Tag, Time,
    Turns, hash,
};
use guildhall_store::{Batch, Key, Space, StoreError};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use self::roster::Scattered;
pub use self::save::{Saved, save};
pub use self::seconds::second_key;
use self::shared::Shared;
use self::table::{Rows, fold};
use super::homes::{HomeRow, HomeRows};
use super::{FORMAT, Group, Known, Mandates, Refused, TenureId, TenureState, Ticks, View};
use crate::history::{Archive, Leaves, Retries, SavedStream, Stream, skeleton_space};
use crate::legacy::{cards, format1, format2, format3};
use crate::parallel;
use crate::restore::{damaged, restore};

/// In every format, this value begins with the format's number.
const ROOT: Key = Key { space: [0; 16], index: 0 };

/// That of a store whose blocks may be in pieces. It is otherwise as [`FORMAT`].
const PIECES_FORMAT: u32 = 7;

/// About what a member takes in a table.
const STORED_ROW_BYTES: usize = 100;
/// Those that one thread loads in a row.
const GROUPS_IN_A_RUN: usize = 1024;

#[derive(Serialize, Deserialize)]
struct Root {
    format: u32,
    mark: Vec<u8>,
    time: Time,
}

/// Each tenure's arrival, the directory, the offers, and the accounts by handle.
type RootChanges = (
    Rows<TenureId, u64>,
    Rows<GroupId, Arc<Known>>,
    Rows<GroupId, (u32, u64)>,
    Rows<String, PublicKey>,
);
/// What follows those since format 4: the vaults and the rulings.
type LaterRows =
    (Rows<PublicKey, Arc<guildhall_protocol::Vault>>, Rows<crate::Subject, crate::Ruling>);
/// The streams, the refusals, and the homes.
type TenureChanges<Name = PublicKey, Home = Arc<HomeRow>> =
    (Rows<StreamId, ()>, RefusalRows, Rows<Name, Home>);
type RefusalRows = Rows<(Time, Hash), (Refusal, PublicKey)>;
type StreamHeader = (SavedStream, Leaves, Makers);
/// The roster, the bans, the invites, and the ends of purged ranges.
type StreamChanges =
    (Rows<PublicKey, Member>, Rows<PublicKey, u64>, Rows<PublicKey, Invite>, Rows<u64, u64>);
/// What follows those since format 4: the warrants, the blocks that were not read for them, the turns,
/// the two maps of [`guildhall_protocol::Names`] that no row shows, and the meters.
type IndexChanges = (
    Rows<Right, Source>,
    Rows<u64, ()>,
    Rows<PublicKey, Turns>,
    Rows<u64, ()>,
    Rows<(u64, u64), ()>,
    Rows<guildhall_protocol::Meter, (Time, u32)>,
);
/// Both, and since format 5 the grounds for successions.
type StreamRows = (StreamChanges, IndexChanges, Rows<Right, u64>);

/// Those of its table and of its retries.
fn spaces_of_tenure(id: TenureId, arrival: u64) -> [Space; 2] {
    let digest = hash(Tag::Server, &("tenure", id, arrival));
    [0, 16].map(|start| std::array::from_fn(|index| digest.0[start + index]))
}

/// Those of its blocks, its table, its names, its blocks' skeletons and its channels.
pub fn spaces_of_stream(blocks: Space) -> [Space; 5] {
    let [table, names, channels] = [0xff, 0x0f, 0x3c].map(|mask| blocks.map(|byte| byte ^ mask));
    [blocks, table, names, skeleton_space(blocks), channels]
}

/// Those of its state, with their second copies, and those of its history.
fn spaces(view: &View) -> (Vec<Space>, Vec<Space>) {
    let mut twice = vec![ROOT.space, orders::SPACE, losses::SPACE, leases::SPACE, deposits::SPACE];
    let mut once = Vec::new();
    twice.extend([witnesses::SPACE, added::SPACE, plain::BEATS, plain::WAYPOINTS, plain::KEY_ROWS]);
    twice.push(plain::RESTART);
    for group in view.groups.values() {
        twice.extend(spaces_of_tenure(group.id(), group.tenure.arrival));
        for stream in group.streams.values() {
            let [blocks, table, names, skeletons, channels] = spaces_of_stream(stream.space);
            twice.extend([table, names, channels]);
            once.extend([blocks, skeletons]);
        }
    }
    (twice.into_iter().flat_map(|it| [it, seconds::second(it)]).collect(), once)
}

/// Whether the disk could take the state of `last`, the last checkpoint, once more. Blocks.
pub fn has_room_to_rewrite(archive: &Archive, last: &View) -> bool {
    let lengths = spaces(last).0.into_iter().flat_map(|it| archive.store.lengths(it, 0..u64::MAX));
    lengths.map(u64::from).sum::<u64>() <= archive.room_for_state()
}

/// The last checkpoint with its mark, or an empty view.
pub fn load(archive: &Archive) -> Result<(View, Option<Vec<u8>>), StoreError> {
    salvage(archive, |_, error| Err(error))
}

/// [`load`], without each tenure whose state cannot be read, if `excuse` passes over its error.
pub fn salvage(
    archive: &Archive,
    excuse: impl FnMut(TenureId, StoreError) -> Result<(), StoreError>,
) -> Result<(View, Option<Vec<u8>>), StoreError> {
    match seconds::get(&*archive.store, ROOT)? {
        Some(root) => load_from(archive, &root, excuse).map(|(view, mark)| (view, Some(mark))),
        None => Ok((View::default(), None)),
    }
}

/// A catch-up or a checkpoint that was cut short leaves blocks that `view`, the saved one, lacks.
pub fn unused(archive: &Archive, view: &View) -> Vec<Space> {
    let (state, history) = spaces(view);
    let wanted = BTreeSet::from_iter(state.into_iter().chain(history));
    archive.store.spaces().into_iter().filter(|space| !wanted.contains(space)).collect()
}

pub fn remove_unused(archive: &Archive, view: &View) -> Result<(), StoreError> {
    let removals = unused(archive, view);
    if removals.is_empty() {
        Ok(())
    } else {
        archive.store.commit(Batch { removals, ..Batch::default() })
    }
}

fn load_from(
    archive: &Archive,
    root: &[u8],
    mut excuse: impl FnMut(TenureId, StoreError) -> Result<(), StoreError>,
) -> Result<(View, Vec<u8>), StoreError> {
    let store = &*archive.store;
    let bare = |changes: Vec<RootChanges>| {
        Vec::from_iter(changes.into_iter().map(|it| (it, LaterRows::default())))
    };
    let (header, changes): ((Root, Mandates, (Ticks, crate::Lineage, u64)), _) = match root
        .first_chunk()
        .map(|format| u32::from_le_bytes(*format))
    {
        Some(1) => return format1::load(archive, root),
        Some(format) if !(2..=PIECES_FORMAT).contains(&format) => {
            return Err(StoreError::Version(format));
        }
        Some(2) => table::load(store, ROOT.space)
            .map(|(root, changes)| ((root, Mandates::default(), <_>::default()), bare(changes)))?,
        Some(3) => table::load(store, ROOT.space)
            .map(|((root, mandates), changes)| ((root, mandates, <_>::default()), bare(changes)))?,
        _ => table::load(store, ROOT.space)?,
    };
    let (Root { format, mark, time }, mandates, (ticks, lineage, closures)) = header;
    archive.takes_pieces.store(format >= PIECES_FORMAT, Ordering::Relaxed);
    let (changes, (vaults, rulings)): (Vec<_>, (Vec<_>, Vec<_>)) = changes.into_iter().collect();
    let (tenures, directory, offers, handles): (Vec<_>, Vec<_>, Vec<_>, Vec<_>) =
        changes.into_iter().collect();
    let (tenures, directory) = (Vec::from_iter(fold(tenures)), OrdMap::from_iter(fold(directory)));
    let load_run = |run: &&[(TenureId, u64)]| {
        let mut shared = Shared::new(&directory);
        let load = |names: &_| Ok(shared.by(load_group(archive, *names, format, time)?));
        Vec::from_iter(run.iter().map(load))
    };
    let runs = Vec::from_iter(tenures.chunks(GROUPS_IN_A_RUN));
    let loaded = parallel::map(tenures.len(), &runs, load_run).into_iter().flatten();
    let mut groups = OrdMap::new();
    for ((id, _), group) in tenures.iter().zip(loaded) {
        match group {
            Ok(group) => drop(groups.insert(*id, group)),
            Err(error) => excuse(*id, error)?,
        }
    }
    let view = View {
        time,
        added: added::load(store)?,
        older_format: u8::try_from(format).ok().filter(|format| *format < FORMAT),
        groups,
        directory: directory.into(),
        offers: fold(offers).collect(),
        mandates,
        ticks: Arc::new(ticks),
        witnesses: witnesses::load(store)?,
        restart: plain::load::<(), _>(store, plain::RESTART)?.remove(&()),
        lineage,
        accounts: Arc::new(OrdMap::from_iter(fold(handles)).into()),
        vaults: (fold(vaults).collect(), closures).into(),
        rulings: fold(rulings).collect(),
        deposits: deposits::load(store)?,
        orders: orders::load(store)?,
        leases: leases::load(store)?,
        key_rows: plain::load(store, plain::KEY_ROWS)?,
        beats: plain::load(store, plain::BEATS)?,
        waypoints: crate::Waypoints::new(plain::load(store, plain::WAYPOINTS)?),
        stored_losses: losses::load(store)?,
        ..View::default()
    };
    Ok((view, mark))
}

fn load_group(
    archive: &Archive,
    (id, arrival): (TenureId, u64),
    format: u32,
    time: Time,
) -> Result<Group, StoreError> {
    let (store, [space, retries]) = (&*archive.store, spaces_of_tenure(id, arrival));
    let (mut tenure, (streams, refusals, homes)): (TenureState, _) = match format {
        2 => table::load::<format2::TenureState, _>(store, space).map(|(tenure, changes)| {
            (tenure.into(), with_homes(changes, cards::rows::<PublicKey>))
        })?,
        3 => table::load::<format3::TenureState, _>(store, space).map(|(tenure, changes)| {
            (tenure.into(), with_homes(changes, cards::rows::<(PublicKey, u64)>))
        })?,
        _ => table::load(store, space).map(|(tenure, changes)| {
            (tenure, with_homes::<PublicKey, Arc<HomeRow>>(changes, HomeRows::from))
        })?,
    };
    for ((deadline, entry), (refusal, account)) in fold(refusals) {
        tenure.refusals.insert(Refused { deadline, entry, refusal, account });
    }
    // If they are damaged, the history gives them too.
    let mut retries = retries::load(store, retries, time).ok().filter(|_| format >= 4);
    let own = |(id, ())| {
        (id, retries.as_mut().map(|all: &mut BTreeMap<_, _>| all.remove(&id).unwrap_or_default()))
    };
    let streams = Vec::from_iter(fold(streams).map(own));
    let tables = streams.iter().map(|(id, _)| spaces_of_stream(tenure.space(*id))[1]);
    let lengths = tables.flat_map(|space| store.lengths(space, 1..u64::MAX));
    let rows = lengths.map(|length| length as usize / STORED_ROW_BYTES).sum();
    let stream = |(id, retries): &(StreamId, Option<Retries>)| {
        Ok((*id, Arc::new(load_stream(archive, &tenure, (*id, retries.clone()), (format, time))?)))
    };
    let streams =
        parallel::map(rows, &streams, stream).into_iter().collect::<Result<_, StoreError>>()?;
    Ok(Group::with_streams(Arc::new(tenure), streams).with_homes(homes))
}

/// Folds the rows of homes, which each format has stored in its own way.
fn with_homes<Name: Ord, Home>(
    changes: Vec<TenureChanges<Name, Home>>,
    convert: fn(Vec<(Name, Home)>) -> HomeRows,
) -> (Vec<Rows<StreamId, ()>>, Vec<RefusalRows>, HomeRows) {
    let (streams, refusals, homes): (_, _, Vec<_>) = changes.into_iter().collect();
    (streams, refusals, convert(fold(homes).collect()))
}

/// The head's state root vouches for the rows that the table adds up to.
fn load_stream(
    archive: &Archive,
    tenure: &TenureState,
    (id, mut retries): (StreamId, Option<Retries>),
    (format, time): (u32, Time),
) -> Result<Stream, StoreError> {
    let (store, [_, space, names, _, listed]) =
        (&*archive.store, spaces_of_stream(tenure.space(id)));
    let shares = parallel::shares(table::rows_in(&store.lengths(space, 1..u64::MAX)));
    let take =
        |mut rows: StreamRows| (Scattered::new(&shares, std::mem::take(&mut rows.0.0)), rows);
    let (header, changes): (StreamHeader, Vec<_>) = match format {
        ..4 => table::load_with(store, space, |it| take((it, <_>::default(), <_>::default())))
            .map(|(saved, changes)| ((saved, Leaves::default(), Makers::default()), changes))?,
        4 => table::load_with(store, space, |(it, indexes)| take((it, indexes, <_>::default())))?,
        _ => table::load_with(store, space, take)?,
    };
    let (members, changes): (_, Vec<_>) = changes.into_iter().collect();
    let (mut saved, leaves, makers) = header;
    saved.state.makers = makers;
    if let Some(retries) = &mut retries {
        retries.leaves = leaves;
    }
    let (changes, indexes, grounds): (Vec<_>, Vec<_>, Vec<_>) = changes.into_iter().collect();
    let (warrants, unread, turns, former, awaited, meters): (
        Vec<_>,
        Vec<_>,
        Vec<_>,
        Vec<_>,
        Vec<_>,
        Vec<_>,
    ) = indexes.into_iter().collect();
    saved.warrants.grounds = fold(grounds).collect();
    (saved.warrants.entries, saved.unread) = (fold(warrants).collect(), fold(unread).collect());
    let (_, bans, invites, purged): (Vec<_>, Vec<_>, Vec<_>, Vec<_>) =
        changes.into_iter().collect();
    let names = names::Pages::new(store, names, saved.head.position + 1);
    roster::build(&mut saved.state, (&shares, members), &names)?;
    drop(names);
    saved.state.bans = fold(bans).collect();
    saved.state.invites = fold(invites).collect();
    saved.state.turns = fold(turns).collect();
    saved.state.names.former = fold(former).collect();
    saved.state.names.awaited = fold(awaited).collect();
    saved.state.meters = OrdMap::from_iter(fold(meters)).into();
    channels::load(store, listed, &mut saved.state)?;
    saved.purged = fold(purged).collect();
    restore(archive, tenure, (saved, format), (retries, time))
}

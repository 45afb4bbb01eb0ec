//! A view on disk, and a view described to a replica that is catching up.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use guildhall_protocol::{GroupId, Head, Owed, StreamId, Time, decode, encode};
use guildhall_store::{Batch, Key, Life, Space, StoreError};
use imbl::OrdMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Accounts, Charge, FORMAT, Group, Known, View, format1};
use crate::history::{Archive, Reach, Reader, SavedStream, Stream};

const ROOT: Key = Key { space: [0; 16], index: 0 };
const ACCOUNTS: Key = Key { space: [0; 16], index: 1 };

/// A view without its streams' contents.
#[derive(Serialize, Deserialize)]
pub struct Outline {
    pub time: Time,
    pub groups: Vec<(Arc<Charge>, Vec<Head>)>,
    pub directory: OrdMap<GroupId, Arc<Known>>,
    pub offers: OrdMap<GroupId, (u32, u64)>,
}

impl Outline {
    fn of(view: &View) -> Self {
        let group = |group: &Arc<Group>| {
            (
                group.charge.clone(),
                group.streams.values().map(|stream| stream.head().head()).collect(),
            )
        };
        let groups = view.groups.values().map(group).collect();
        Self {
            time: view.time,
            groups,
            directory: view.directory.clone(),
            offers: view.offers.clone(),
        }
    }

    /// The view, given its accounts and each of its streams in order.
    pub fn filled(self, accounts: Arc<Accounts>, streams: Vec<Stream>) -> View {
        let mut streams = streams.into_iter().map(Arc::new);
        let group = |(charge, heads): (Arc<Charge>, Vec<Head>)| {
            let streams = heads.iter().map(|head| head.stream).zip(&mut streams).collect();
            (charge.id, Arc::new(Group::with_streams(charge, streams)))
        };
        let groups = self.groups.into_iter().map(group).collect();
        View {
            time: self.time,
            groups,
            directory: self.directory,
            offers: self.offers,
            accounts,
            ..View::default()
        }
    }

    /// Each stream's tenure and head, in order.
    pub fn streams(&self) -> impl Iterator<Item = (&Arc<Charge>, &Head)> {
        self.groups.iter().flat_map(|(charge, heads)| heads.iter().map(move |head| (charge, head)))
    }
}

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    pub outline: Outline,
    pub accounts: Arc<Accounts>,
    /// For each stream in order. The slots that are fetched may show later purges, which this
    /// state must not wait for: whether a copy is ready is decided alike on every replica.
    pub owed: Vec<Owed>,
}

impl Manifest {
    pub fn of(view: &View) -> Self {
        let streams = view.groups.values().flat_map(|group| group.streams.values());
        let owed = streams.map(|stream| stream.owed.clone()).collect();
        Self { outline: Outline::of(view), accounts: view.accounts.clone(), owed }
    }
}

/// A stream's state has a space of its own, beside that of its blocks.
fn state_key(blocks: Space) -> Key {
    Key { space: blocks.map(|byte| !byte), index: 0 }
}

fn spaces(view: &View) -> BTreeSet<Space> {
    let streams = view.groups.values().flat_map(|group| group.streams.values());
    streams
        .flat_map(|stream| [stream.space, state_key(stream.space).space])
        .chain([ROOT.space])
        .collect()
}

/// Stores what `view` has and `saved`, the last checkpoint, lacks. With `rewrite`, also the state
/// that they share. Returns how many bytes of state that took.
pub fn save(
    archive: &Archive,
    view: &View,
    saved: &View,
    mark: Vec<u8>,
    rewrite: bool,
) -> Result<usize, StoreError> {
    // The first checkpoint over one of format 1 replaces all of it.
    let is_old = |root: Bytes| format_of(&root) == Some(1);
    let rewrite = rewrite || archive.store.get(ROOT).map_or(true, |root| root.is_some_and(is_old));
    let mut writer = archive.writer();
    let mut states = Vec::new();
    for (id, group) in &view.groups {
        let before = |name: &StreamId| saved.groups.get(id)?.streams.get(name).filter(|_| !rewrite);
        for (name, stream) in &group.streams {
            archive.save_blocks(stream, &mut writer)?;
            if before(name)
                .is_none_or(|old| (old.space, old.size()) != (stream.space, stream.size()))
            {
                states.push((state_key(stream.space), encode(&stream.save())));
            }
        }
    }
    if rewrite || !Arc::ptr_eq(&view.accounts, &saved.accounts) || saved.accounts.len() == 0 {
        states.push((ACCOUNTS, encode(&view.accounts)));
    }
    states.push((ROOT, encode(&(u32::from(FORMAT), mark, Outline::of(view)))));
    let bytes = states.iter().map(|(_, state)| state.len()).sum();
    writer
        .batch
        .puts
        .extend(states.into_iter().map(|(key, state)| (key, Life::Changing, state.into())));
    writer.batch.removals = spaces(saved).difference(&spaces(view)).copied().collect();
    writer.commit()?;
    Ok(bytes)
}

/// The last checkpoint with its mark, or an empty view.
pub fn load(archive: &Archive) -> Result<(View, Option<Vec<u8>>), StoreError> {
    let (view, mark) = match archive.store.get(ROOT)? {
        Some(root) => load_from(archive, &root).map(|(view, mark)| (view, Some(mark)))?,
        None => (View::default(), None),
    };
    if let Err(error) = remove_unused(archive, &view) {
        tracing::warn!(%error, "cannot remove unused history");
    }
    Ok((view, mark))
}

/// A catch-up or a checkpoint that was cut short leaves blocks that `view`, the saved one, lacks.
pub fn unused(archive: &Archive, view: &View) -> Vec<Space> {
    let wanted = spaces(view);
    archive.store.spaces().into_iter().filter(|space| !wanted.contains(space)).collect()
}

pub fn remove_unused(archive: &Archive, view: &View) -> Result<(), StoreError> {
    let removals = unused(archive, view);
    if removals.is_empty() {
        Ok(())
    } else {
        archive.store.commit(Batch { removals, puts: Vec::new() })
    }
}

pub(super) fn damaged(error: impl ToString) -> StoreError {
    StoreError::Damaged(error.to_string())
}

pub(super) fn get<T: DeserializeOwned>(archive: &Archive, key: Key) -> Result<T, StoreError> {
    decode(&archive.store.get(key)?.ok_or(StoreError::DamagedValue(key))?).map_err(damaged)
}

/// A saved stream, with the retries that are live at `time`.
pub(super) fn restore(
    archive: &Archive,
    charge: &Charge,
    saved: SavedStream,
    time: Time,
) -> Result<Stream, StoreError> {
    let space = charge.space(saved.head.stream);
    let mut stream = Stream::restore(space, charge.id.group, saved).map_err(damaged)?;
    stream.recall_makers(archive).map_err(damaged)?;
    stream.recall_retries(&Reader::new(&stream, archive, Reach::Bulk), time).map_err(damaged)?;
    Ok(stream)
}

fn format_of(root: &[u8]) -> Option<u32> {
    root.first_chunk().map(|format| u32::from_le_bytes(*format))
}

fn load_from(archive: &Archive, root: &[u8]) -> Result<(View, Vec<u8>), StoreError> {
    match format_of(root) {
        Some(1) => return format1::load(archive, root),
        Some(format) if format != u32::from(FORMAT) => return Err(StoreError::Version(format)),
        _ => {}
    }
    let (_, mark, outline): (u32, Vec<u8>, Outline) = decode(root).map_err(damaged)?;
    let stream = |(charge, head): (&Arc<Charge>, &Head)| {
        let saved = get(archive, state_key(charge.space(head.stream)))?;
        let stream = restore(archive, charge, saved, outline.time)?;
        if stream.tip().previous() != head.id {
            return Err(damaged("a stream's state is not the checkpoint's"));
        }
        Ok(stream)
    };
    let streams = outline.streams().map(stream).collect::<Result<_, _>>()?;
    Ok((outline.filled(get(archive, ACCOUNTS)?, streams), mark))
}

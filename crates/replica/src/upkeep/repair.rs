//! Finds damaged values by their checksums, and replaces them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use guildhall_copy::Found;
use guildhall_flow::UPKEEP_PERIOD;
use guildhall_host::Task;
use guildhall_machine::history::{BLOCK_SLOTS, Block, ReadError, Stream, skeleton_key};
use guildhall_machine::{Group, TenureId, View};
use guildhall_protocol::{GroupId, StreamId};
use guildhall_store::{Key, StoreError};
use tokio::time::{Instant, sleep};

use crate::peer::{PeerFrame, ReplicaRequest, ask_replica};
use crate::shard::Shard;
use crate::shard_state::ShardState;

/// Every stored byte is read this long after a start or a check that failed, and then once a day.
const FIRST_PATROL: Duration = Duration::from_secs(600);
pub const PATROL_PAUSE: Duration = Duration::from_secs(24 * 3600);
/// A checkpoint waits while so many blocks are read.
const SKELETONS_AT_ONCE: usize = 256;

/// The log is not read but emptied into the store, and its files are made anew. That needs no
/// fellow, where a log that is found damaged must wait for both.
pub async fn patrol(Shard { state, log }: Shard) {
    // The store is in an older format.
    if state.checkpoints.rewrite.load(Ordering::Relaxed) {
        add_skeletons(&state).await;
    }
    sleep(FIRST_PATROL).await;
    loop {
        add_skeletons(&state).await;
        state.checkpoints.is_asked_for.store(true, Ordering::Relaxed);
        log.renew_files();
        let shared = state.clone();
        let check = move || {
            for group in shared.view().groups.values() {
                group.streams.values().for_each(|stream| shared.archive.report_holes(stream));
            }
            shared.archive.rewrite(|store| store.check())
        };
        let checked = state.host.threads.background(check).await;
        state.chores.note_store("check the store", &checked);
        match checked {
            Ok(damaged) => {
                damaged.into_iter().for_each(|key| state.archive.report_damage(key));
                sleep(PATROL_PAUSE).await;
            }
            Err(_) => sleep(FIRST_PATROL).await,
        }
    }
}

/// Gives each block that an earlier release stored its skeleton, as far as the disk has room.
async fn add_skeletons(state: &Arc<ShardState>) {
    let shared = state.clone();
    let search = move || {
        let mut bare = Vec::new();
        for stream in shared.view().groups.values().flat_map(|group| group.streams.values()) {
            bare.extend(shared.archive.without_skeletons(stream).map(|key| (key, stream.names())));
        }
        bare
    };
    for blocks in state.host.threads.background(search).await.chunks(SKELETONS_AT_ONCE) {
        let (shared, blocks) = (state.clone(), blocks.to_vec());
        let add = move || {
            let mut writer = shared.archive.writer();
            // Like a copy, they must leave the reserve alone.
            writer.has_copy = true;
            blocks.into_iter().try_for_each(|(key, names)| writer.put_skeleton(key, names))?;
            writer.commit()
        };
        if let Err(error) = state.host.threads.bulk(add).await {
            return tracing::warn!(%error, "cannot store the skeletons of older blocks");
        }
    }
}

/// Damage seldom ends with one value, and readers who met the others one by one would wait for each.
async fn find_the_rest(state: Arc<ShardState>) {
    let shared = state.clone();
    let check = move || shared.archive.rewrite(|store| store.check());
    let damaged = state.host.threads.background(check).await;
    damaged.into_iter().flatten().for_each(|key| state.archive.report_damage(key));
}

pub async fn repair(state: Arc<ShardState>) {
    let (archive, mut search) = (&state.archive, None);
    loop {
        archive.until_damaged().await;
        if search.as_ref().is_none_or(|(began, _): &(Instant, _)| began.elapsed() >= FIRST_PATROL) {
            search = Some((Instant::now(), Task::spawn(find_the_rest(state.clone()))));
        }
        let (mut is_unmended, mut uncopied) = (false, Vec::new());
        for key in archive.damaged() {
            let (replaced, shared) = (replace(&state, key).await, state.clone());
            let is_lost = replaced == Replaced::NoCopy
                && state.host.threads.bulk(move || shared.archive.is_lost(key)).await;
            archive.note_lost_everywhere(key, is_lost);
            match replaced {
                Replaced::Yes => archive.mended(key),
                Replaced::Later => {}
                Replaced::NoCopy | Replaced::Unanswered => uncopied.push(key),
                Replaced::DiskFails => {
                    is_unmended = true;
                    break;
                }
            }
        }
        state.is_unmended.store(is_unmended, Ordering::Relaxed);
        state.uncopied.send_replace(uncopied);
        sleep(UPKEEP_PERIOD).await;
    }
}

impl ShardState {
    /// Whether no block of `copy` is known to be damaged here. Reads no file.
    pub fn is_sound(&self, copy: &Group) -> bool {
        let damaged = BTreeSet::from_iter(self.archive.damaged());
        let is_sound = |stream: &Arc<Stream>| {
            let key = |index| Key { space: stream.space, index };
            damaged.range(key(0)..key(stream.stored_blocks())).next().is_none()
        };
        damaged.is_empty() || copy.streams.values().all(is_sound)
    }

    /// The blocks of which no fellow gave a copy when they were last asked, by stream and index.
    pub fn uncopied_blocks(&self) -> Vec<((TenureId, StreamId), u64)> {
        let (keys, view) = (self.uncopied.borrow().clone(), self.view());
        keys.into_iter().filter_map(|key| Some((owner(&view, key)?, key.index))).collect()
    }

    /// Returns once there is such a block.
    pub async fn until_uncopied(&self) {
        let _ = self.uncopied.subscribe().wait_for(|keys| !keys.is_empty()).await;
    }
}

fn owner(view: &View, key: Key) -> Option<(TenureId, StreamId)> {
    view.groups.iter().find_map(|(tenure, group)| {
        group
            .streams
            .iter()
            .find(|(_, stream)| stream.space == key.space)
            .map(|(id, _)| (*tenure, *id))
    })
}

#[derive(PartialEq, Eq)]
pub(super) enum Replaced {
    Yes,
    /// Only a catch-up has come to it so far.
    Later,
    /// Every fellow has answered, and none has all of it.
    NoCopy,
    Unanswered,
    /// The copy cannot be stored, or read back.
    DiskFails,
}

pub(super) async fn replace(state: &Arc<ShardState>, key: Key) -> Replaced {
    let (view, shared) = (state.view(), state.clone());
    if let Some(owner @ (tenure, stream)) = owner(&view, key) {
        if key.index * BLOCK_SLOTS >= view.groups[&tenure].streams[&stream].size() {
            return Replaced::Later;
        }
        return replace_block(state, key, owner).await;
    }
    let replace = move || {
        let archive = &shared.archive;
        if let Some((tenure, stream)) = owner(&view, skeleton_key(key)) {
            // If its block is damaged too, the repair of that brings both back.
            let mut writer = archive.writer();
            let put = writer.put_skeleton(skeleton_key(key), (tenure.group, stream));
            return put
                .and_then(|()| writer.commit())
                .map_or(Replaced::DiskFails, |()| Replaced::Yes);
        }
        if guildhall_machine::unused(archive, &view).contains(&key.space) {
            return Replaced::Later;
        }
        // It is state, which this replica still has in memory.
        shared.checkpoints.rewrite.store(true, Ordering::Relaxed);
        Replaced::Yes
    };
    state.host.threads.bulk(replace).await
}

async fn replace_block(
    state: &Arc<ShardState>,
    key: Key,
    (tenure, stream): (TenureId, StreamId),
) -> Replaced {
    let request = ReplicaRequest::Block { tenure, stream, index: key.index };
    let mut otherwise = Replaced::NoCopy;
    for peer in state.config.peers() {
        let (holes, shared) = (state.archive.holes_written(), state.clone());
        let replaced = match ask_replica(&state.host, &state.config, peer, &request).await {
            Some(PeerFrame::Found(Found::Block(block))) => {
                let put = move || put_copy(&shared, (key, (tenure.group, stream)), block, holes);
                state.host.threads.bulk(put).await.unwrap_or(Replaced::DiskFails)
            }
            Some(PeerFrame::Found(_)) => Replaced::NoCopy,
            _ => Replaced::Unanswered,
        };
        match replaced {
            Replaced::NoCopy => {}
            Replaced::Unanswered => otherwise = replaced,
            _ => return replaced,
        }
    }
    otherwise
}

/// Stores a fellow's copy, if that has more. `holes` had been written when it was asked for. Blocks.
fn put_copy(
    ShardState { archive, .. }: &ShardState,
    (key, names): (Key, (GroupId, StreamId)),
    block: Block,
    holes: u64,
) -> Result<Replaced, StoreError> {
    let mut writer = archive.writer();
    if !matches!(archive.load(key), Err(ReadError::Unreadable)) {
        return Ok(Replaced::Yes);
    }
    // The copy has every purge from before the question. One that came since is still pending, or
    // has left a hole.
    if archive.holes_written() != holes || block.start() != key.index * BLOCK_SLOTS {
        return Ok(Replaced::Unanswered);
    }
    let lost = block.lost_texts();
    let lacks_more = || archive.remains(key).ok().is_none_or(|own| own.lost_texts() > lost);
    if lost == 0 || archive.is_lost(key) && lacks_more() {
        writer.put(key, names, &block)?;
        writer.commit()?;
        archive.store.get(key)?;
    }
    Ok(if lost == 0 { Replaced::Yes } else { Replaced::NoCopy })
}

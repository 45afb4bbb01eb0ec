//! Finds damaged values by their checksums, and replaces them.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use guildhall_copy::Found;
use guildhall_flow::UPKEEP_PERIOD;
use guildhall_machine::history::{BLOCK_SLOTS, ReadError};
use guildhall_machine::{TenureId, View};
use guildhall_protocol::StreamId;
use guildhall_store::{Key, StoreError};
use tokio::time::sleep;

use crate::peer::{PeerFrame, ReplicaRequest, ask_replica};
use crate::shard::Shard;
use crate::shard_state::ShardState;

/// Every stored byte is read this long after a start or a check that failed, and then once a day.
const FIRST_PATROL: Duration = Duration::from_secs(600);
pub const PATROL_PAUSE: Duration = Duration::from_secs(24 * 3600);

/// The log is not read but emptied into the store, and its files are made anew. That needs no
/// fellow, where a log that is found damaged must wait for both.
pub async fn patrol(Shard { state, log }: Shard) {
    sleep(FIRST_PATROL).await;
    loop {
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

pub async fn repair(state: Arc<ShardState>) {
    let archive = &state.archive;
    loop {
        archive.until_damaged().await;
        let (mut is_unmended, mut uncopied) = (false, 0);
        for key in archive.damaged() {
            match replace(&state, key).await {
                Replaced::Yes => archive.mended(key),
                Replaced::NoCopy => uncopied += 1,
                Replaced::DiskFails => {
                    is_unmended = true;
                    break;
                }
            }
        }
        state.is_unmended.store(is_unmended, Ordering::Relaxed);
        state.uncopied_values.store(uncopied, Ordering::Relaxed);
        sleep(UPKEEP_PERIOD).await;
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

enum Replaced {
    Yes,
    /// No fellow gave one.
    NoCopy,
    /// The copy cannot be stored, or read back.
    DiskFails,
}

async fn replace(state: &Arc<ShardState>, key: Key) -> Replaced {
    let Some((tenure, stream)) = owner(&state.view(), key) else {
        // Not a block, so it is state, which this replica still has in memory.
        state.checkpoints.rewrite.store(true, Ordering::Relaxed);
        return Replaced::Yes;
    };
    let request = ReplicaRequest::Block { tenure, stream, index: key.index };
    for peer in state.config.peers() {
        let holes = state.archive.holes_written();
        let Some(PeerFrame::Found(Found::Block(block))) =
            ask_replica(&state.host, &state.config, peer, &request).await
        else {
            continue;
        };
        let shared = state.clone();
        let put = move || {
            let mut writer = shared.archive.writer();
            // The peer's copy has every purge from before the question. One that came since is still
            // pending, or has left a hole.
            if shared.archive.holes_written() != holes {
                return Ok(Replaced::NoCopy);
            }
            if block.start() == key.index * BLOCK_SLOTS
                && matches!(shared.archive.load(key), Err(ReadError::Unreadable))
            {
                writer.put(key, &block)?;
                writer.commit()?;
                shared.archive.store.get(key)?;
            }
            Ok::<_, StoreError>(Replaced::Yes)
        };
        return state.host.threads.bulk(put).await.unwrap_or(Replaced::DiskFails);
    }
    Replaced::NoCopy
}

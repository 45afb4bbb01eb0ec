//! Erases what only a stale or damaged store holds. That may be the last copy of something, so it
//! waits until this replica has caught up, or cannot for lack of room while both peers are whole.

use std::sync::Arc;

use guildhall_flow::UPKEEP_PERIOD;
use guildhall_host::erase_set_aside;
use guildhall_store::StoreError;

use crate::open::may_be_refilled;
use crate::shard::Shard;
use crate::shard_state::ShardState;

pub async fn discard(shard: Shard) {
    let ShardState { host, config, checkpoints, chores, .. } = &*shard.state;
    let (log, mut has_caught_up) = (shard.log.status().number, false);
    loop {
        let is_cramped = tokio::select! {
            biased;
            () = checkpoints.refill.lacks_room.notified() => true,
            () = shard.until_confirmed(), if !has_caught_up => false,
        };
        if is_cramped && !may_be_refilled(host, config, (log, shard.log.history())).await {
            continue;
        }
        let state = shard.state.clone();
        let done = host.threads.bulk(move || erase(&state, log, is_cramped)).await;
        chores.note_store("erase the files of a damaged store", &done);
        match done {
            Ok(()) => has_caught_up |= !is_cramped,
            Err(_) => tokio::time::sleep(UPKEEP_PERIOD).await,
        }
    }
}

/// Without the streams that the others have erased, the last checkpoint no longer opens. So a start
/// before the next one finds the store damaged, and comes here again. Blocks.
fn erase(state: &Arc<ShardState>, log: u8, is_cramped: bool) -> Result<(), StoreError> {
    for directory in state.config.store_directories(log) {
        erase_set_aside(&*state.host.disk, &directory)?;
    }
    let removals = std::mem::take(&mut *state.checkpoints.refill.erased_elsewhere.lock());
    if is_cramped && !removals.is_empty() {
        let mut writer = state.archive.writer();
        writer.batch.removals = removals;
        writer.commit()?;
        state.archive.rewrite(|store| store.erase())?;
    }
    Ok(())
}

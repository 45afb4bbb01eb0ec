//! Work that no request asks for: retention, erasure, repair and comparison.

mod apply_lag;
mod compare;
mod missing;
mod repair;
mod retention;
mod rules;
mod sweep;

use std::sync::Arc;
use std::time::Duration;

use guildhall_copy::{Wanted, first_parts};
use guildhall_flow::UPKEEP_PERIOD;

pub(crate) use self::repair::PATROL_PAUSE;
use crate::Answer;
use crate::Replica;
use crate::peer::{PeerFrame, ReplicaRequest};
use crate::shard::Shard;
use crate::shard_state::ShardState;

/// Files are rewritten for purges at most this often.
const ERASE_PAUSE: Duration = Duration::from_secs(20);

pub fn start(replica: &Arc<Replica>, shard: &Shard) {
    replica.spawn(compare::compare(shard.clone()));
    replica.spawn(apply_lag::watch(shard.clone()));
    replica.spawn(crate::discards::discard(shard.clone()));
    replica.spawn(crate::open::stamp_store(shard.clone()));
    replica.spawn(rewrite_files(shard.clone()));
    replica.spawn(rules::switch_on(replica.clone(), shard.clone()));
    replica.spawn(sweep::run(shard.clone()));
    replica.spawn(retention::enforce(shard.clone()));
    replica.spawn(crate::full_link::watch(replica.clone(), shard.clone()));
}

/// All the work that changes the store's files of its own accord.
async fn rewrite_files(shard: Shard) {
    shard.log.until_may_change_files().await;
    let state = || shard.state.clone();
    tokio::join!(biased; erase(state()), tidy(state()), repair::patrol(shard.clone()), repair::repair(state()));
}

/// Rewrites the files that hold purged text or dead keys. It has a stated time to meet, so it runs
/// at the live priority.
async fn erase(state: Arc<ShardState>) {
    let shared = state.clone();
    let remove = move || shared.checkpoints.remove_strays_of_last_run(&shared.archive);
    state.host.threads.bulk(remove).await;
    loop {
        let shared = state.clone();
        let done = state.host.threads.bulk(move || shared.checkpoints.erase(&shared.archive)).await;
        state.chores.note_store("erase from the store's files", &done);
        tokio::time::sleep(ERASE_PAUSE).await;
        if done.is_ok() {
            state.checkpoints.erase_now.notified().await;
        }
    }
}

/// After checkpoints, merges small files and frees mostly dead ones.
async fn tidy(state: Arc<ShardState>) {
    loop {
        state.checkpoints.tidy_now.notified().await;
        let shared = state.clone();
        let tidy = move || shared.archive.rewrite(|store| store.tidy());
        let done = state.host.threads.background(tidy).await;
        if state.chores.note_store("tidy the store's files", &done) {
            state.checkpoints.tidy_now.notify_one();
        }
        tokio::time::sleep(2 * UPKEEP_PERIOD).await;
    }
}

pub async fn answer_replica(replica: &Replica, request: ReplicaRequest) -> Answer<PeerFrame> {
    let (tenure, id, wanted, view, is_for_backup) = match request {
        ReplicaRequest::Standing { log } => {
            // A newcomer's other logs may be waiting for the very replica that asks.
            let votes =
                |shard: &&Shard| shard.log.membership().voters.contains(&replica.config.replica);
            let is_whole = replica.shards.iter().filter(votes).all(|shard| shard.log.is_whole());
            let shard =
                replica.shards.get(usize::from(log)).filter(|it| is_whole && it.log.is_whole());
            return Ok(shard.map_or(PeerFrame::No, |it| PeerFrame::Standing(it.log.report())));
        }
        ReplicaRequest::Replicas => {
            return Ok(PeerFrame::Replicas(replica.config.lineup().addresses()));
        }
        ReplicaRequest::Fit { waited_periods } => {
            return Ok(if replica.is_fit(waited_periods) { PeerFrame::Yes } else { PeerFrame::No });
        }
        ReplicaRequest::WritesWithin(limit) => {
            return Ok(if replica.writes_within(limit) { PeerFrame::Yes } else { PeerFrame::No });
        }
        ReplicaRequest::Serves { log } => {
            let shard = replica.shards.get(usize::from(log)).ok_or(PeerFrame::No)?;
            return Ok(if shard.status().available { PeerFrame::Yes } else { PeerFrame::No });
        }
        ReplicaRequest::Digests { log } => {
            let shard = replica.shards.get(usize::from(log)).ok_or(PeerFrame::No)?;
            return Ok(PeerFrame::Digests(shard.state.comparison.digests.lock().clone()));
        }
        ReplicaRequest::WentBack { shown, lineage } => {
            return compare::hold_for(replica, shown, lineage).await;
        }
        ReplicaRequest::Announce { tenure, successor } => {
            replica.announce(tenure, &successor);
            return Ok(PeerFrame::Yes);
        }
        ReplicaRequest::Space { from, reading } => {
            return Ok(PeerFrame::Space(replica.space.answer(from, reading)));
        }
        ReplicaRequest::Memory { from, bytes } => {
            replica.memory.note(from, bytes);
            return Ok(PeerFrame::Memory(replica.host.memory_bytes));
        }
        ReplicaRequest::Inherited => {
            return Ok(replica.memory.inherited_bytes().map_or(PeerFrame::No, PeerFrame::Memory));
        }
        ReplicaRequest::Holds { tenure } => {
            let state = &replica.shard(tenure.group).state;
            let view = state.view();
            let holds = view.has_kept(tenure)
                && view.groups.get(&tenure).is_none_or(|copy| state.is_sound(copy));
            return Ok(if holds { PeerFrame::Yes } else { PeerFrame::No });
        }
        // The authority answers these.
        ReplicaRequest::Share { .. }
        | ReplicaRequest::Reaches { .. }
        | ReplicaRequest::StandIn { .. }
        | ReplicaRequest::Feed { .. }
        | ReplicaRequest::Fragment { .. }
        | ReplicaRequest::Checked { .. }
        | ReplicaRequest::Cut { .. }
        | ReplicaRequest::Vouch { .. }
        | ReplicaRequest::HasStarted
        | ReplicaRequest::HasInquired { .. }
        | ReplicaRequest::Leases { .. }
        | ReplicaRequest::Namings
        | ReplicaRequest::SpreadKeys => return Ok(PeerFrame::No),
        ReplicaRequest::FirstParts(stretches) => {
            let state = &replica.shard(stretches.first().ok_or(PeerFrame::No)?.0.group).state;
            let view = state.view();
            let read = move |archive: &_, _| Ok(first_parts(&view, archive, &stretches));
            return Ok(PeerFrame::Parts(state.read_for_copy(read).await?));
        }
        ReplicaRequest::Read { tenure, stream, wanted, cut: None } => {
            (tenure, stream, wanted, replica.shard(tenure.group).view(), false)
        }
        ReplicaRequest::Read { tenure, stream, wanted, cut: Some(cut) } => {
            let view = replica.shard(tenure.group).state.cuts.get(cut).ok_or(PeerFrame::No)?;
            (tenure, stream, wanted, view, true)
        }
        // A repair must not bring back what the asker has already purged.
        ReplicaRequest::Block { tenure, stream, index } => {
            let view = replica.shard(tenure.group).confirmed_view().await?;
            (tenure, stream, Wanted::Block(index), view, false)
        }
    };
    let stream = view.groups.get(&tenure).and_then(|group| group.streams.get(&id).cloned());
    let (stream, state) = (stream.ok_or(PeerFrame::No)?, &replica.shard(tenure.group).state);
    let read = move |archive: &_, _| wanted.read(&stream, archive);
    let found = match is_for_backup {
        true => state.read_at_leisure(read).await?,
        false => state.read_for_copy(read).await?,
    };
    Ok(found.map_or(PeerFrame::No, PeerFrame::Found))
}

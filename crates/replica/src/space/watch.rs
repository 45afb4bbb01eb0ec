//! Keeps the readings fresh. Replicas exchange them only while one of them is low.

use std::convert::identity;
use std::io;
use std::sync::atomic::Ordering;

use futures::future::select_all;
use guildhall_flow::UPKEEP_PERIOD;
use tokio::time::{Instant, timeout, timeout_at};

use super::{Space, leaves};
use crate::disk::{Floor, Peer, Reading, Stamp, Volumes};
use crate::peer::{PeerFrame, ReplicaRequest, ask_replica};
use crate::shard::Shard;
use crate::shard_state::ShardState;

/// While checkpoints fail, for any reason, a replica is full once this much waits in memory.
const FAILING_BYTES_MAX: i64 = 64 << 20;

/// A reading, and the bytes that had been applied when it was taken. Blocks.
pub fn measure(volumes: &Volumes, shards: &[Shard]) -> io::Result<(Reading, u64)> {
    let (mut applied, mut unsaved, mut failing, mut stored) = (0, 0, 0, 0);
    for ShardState { usage, archive, .. } in shards.iter().map(|shard| &*shard.state) {
        let saved = usage.saved_bytes.load(Ordering::Relaxed);
        let waiting = (usage.applied_bytes() - saved) as i64;
        applied += saved + waiting as u64;
        unsaved += waiting;
        if usage.is_failing.load(Ordering::Relaxed) {
            failing += waiting + usage.authored_bytes.load(Ordering::Relaxed) as i64;
        }
        stored += archive.store.size() as i64;
    }
    let unfinished =
        shards.iter().map(|it| it.state.checkpoints.unfinished_bytes.load(Ordering::Relaxed));
    let measured = volumes.tightest(unfinished.sum());
    shards[0].state.chores.note("measure the free space", measured.as_ref().err());
    // What waits in memory must be counted all the more while a disk fails.
    let (volume, sealed) = measured.or_else(|error| volumes.last_tightest().ok_or(error))?;
    let mut slack_bytes = volume.free_bytes - unsaved;
    if failing > 0 {
        slack_bytes = slack_bytes.min(volume.reserve_bytes + FAILING_BYTES_MAX - failing);
    }
    let (reserve_bytes, held_bytes) = (volume.reserve_bytes, stored + unsaved);
    let sealed = sealed.map(|it| (it.free_bytes - unsaved, it.reserve_bytes));
    let memberships: u64 = shards.iter().map(|it| it.state.footprint().memberships()).sum();
    let leaves_bytes = leaves::set_aside(memberships, reserve_bytes);
    Ok((Reading { slack_bytes, reserve_bytes, held_bytes, leaves_bytes, sealed }, applied))
}

/// Finds a disk that has gone read-only, although nothing may be due there for days. Blocks.
fn try_disks(number: u8, Shard { state, log }: &Shard) {
    let Some(history) = log.history() else { return };
    let stamp = Stamp { server: state.config.key.public(), history };
    let directories = state.config.store_directories(number);
    let tried = directories.iter().try_for_each(|it| stamp.try_disk(&*state.host.disk, it));
    state.chores.note("write to the store's directories", tried.as_ref().err());
}

impl Space {
    pub(crate) async fn keep_measuring(&self) {
        let mut due = Instant::now() + UPKEEP_PERIOD;
        loop {
            let changes = self.shards.iter().map(|it| Box::pin(it.state.usage.changed.notified()));
            let is_early = timeout_at(due, select_all(changes)).await.is_ok();
            if is_early && Instant::now() < due && !self.own().is_low() {
                continue;
            }
            let (volumes, shards) = (self.volumes.clone(), self.shards.clone());
            let look = move || {
                (0..).zip(&shards).for_each(|(number, shard)| try_disks(number, shard));
                measure(&volumes, &shards)
            };
            if let Ok(own) = self.host.threads.blocking(look).await {
                self.state.lock().own = own;
            }
            due = Instant::now() + UPKEEP_PERIOD;
            self.measured.send_replace(());
            self.react();
        }
    }

    pub(crate) async fn keep_exchanging(&self, replica: usize) {
        let mut measured = self.measured.subscribe();
        loop {
            let (own, logs) = self.readings(identity);
            let is_low = |peer: &Peer| matches!(peer, Peer::Heard(reading) if reading.is_low());
            let mut peer = Peer::Unasked;
            if own.is_low() || logs.iter().flat_map(|it| &it.others).any(is_low) {
                let request = ReplicaRequest::Space { from: self.config.replica, reading: own };
                let answer = ask_replica(&self.host, &self.config, replica, &request);
                peer = match timeout(3 * UPKEEP_PERIOD, answer).await {
                    Ok(Some(PeerFrame::Space(reading))) => Peer::Heard(reading),
                    _ => Peer::Silent,
                };
            }
            self.note_peer(replica, peer);
            self.react();
            let _ = measured.changed().await;
        }
    }

    /// Takes a fellow replica's reading, and gives this one's.
    pub fn answer(&self, from: usize, reading: Reading) -> Reading {
        if self.config.peers().any(|peer| peer == from) {
            self.note_peer(from, Peer::Heard(reading));
        }
        self.own()
    }

    /// Tells the logs and the operator what follows from the latest readings.
    fn react(&self) {
        let (own, logs) = self.readings(identity);
        let is_full = !self.has_room(Floor::Additions);
        let sits_out = logs.iter().all(|voters| own.should_sit_out(voters));
        let (history_room, _) = self.room_for_history(Floor::Additions);
        let state = &mut *self.state.lock();
        match (std::mem::replace(&mut state.was_full, is_full), is_full) {
            (false, true) => tracing::error!("the disks are full; refusing all that only adds"),
            (true, false) => tracing::info!("the disks have room again"),
            _ => {}
        }
        if !is_full {
            state.leaves.clear();
            let is_past_share =
                |group| state.shares.get(&group).is_some_and(|it| it.kept() > history_room);
            state.spent.retain(|(group, _), _| is_past_share(*group));
        }
        for shard in &self.shards {
            if sits_out {
                shard.state.checkpoints.refill.lacks_room.notify_one();
            }
            if shard.state.usage.sits_out.swap(sits_out, Ordering::Relaxed) != sits_out {
                tracing::warn!(
                    log = shard.log.status().number,
                    sits_out,
                    "this replica's room has changed"
                );
                let why = "too little room for what the other replicas hold";
                shard.log.suspend(sits_out.then(|| why.into()));
            }
        }
    }

    fn note_peer(&self, replica: usize, peer: Peer) {
        let applied = self.applied_bytes();
        self.state.lock().peers.insert(replica, (peer, applied));
    }
}

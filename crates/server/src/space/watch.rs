//! Keeps the readings fresh. Replicas exchange them only while one of them is low.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::future::select_all;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout, timeout_at};

use super::reading::{Floor, Peer, Reading};
use super::{Space, Volumes};
use crate::Server;
use crate::peer::{PeerFrame, ReplicaRequest, ask_replica};
use crate::shard::Holdings;

const PAUSE: Duration = Duration::from_secs(1);
const PEER_WAIT: Duration = Duration::from_secs(3);
/// A low replica measures again after this much has been applied.
const STEP_BYTES: u64 = 1 << 20;
/// While checkpoints fail, for any reason, a replica is full once this much waits in memory.
const FAILING_BYTES_MAX: i64 = 64 << 20;

/// What one log's machine has applied and stored, in bytes of commands since the start.
#[derive(Default)]
pub struct Usage {
    applied_bytes: AtomicU64,
    saved_bytes: AtomicU64,
    is_failing: AtomicBool,
    sits_out: AtomicBool,
    changed: Notify,
}

impl Usage {
    pub fn applied_bytes(&self) -> u64 {
        self.applied_bytes.load(Ordering::Relaxed)
    }

    pub fn note_applied(&self, bytes: usize) {
        let before = self.applied_bytes.fetch_add(bytes as u64, Ordering::Relaxed);
        if before % STEP_BYTES + bytes as u64 >= STEP_BYTES {
            self.changed.notify_one();
        }
    }

    /// A checkpoint has ended. It began at `applied_bytes`.
    pub fn note_checkpoint(&self, applied_bytes: u64, is_saved: bool) {
        if is_saved {
            self.saved_bytes.store(applied_bytes, Ordering::Relaxed);
        }
        self.is_failing.store(!is_saved, Ordering::Relaxed);
        self.changed.notify_one();
    }

    /// Whether the replica has left its logs to the other two, and so must fetch nothing.
    pub fn sits_out(&self) -> bool {
        self.sits_out.load(Ordering::Relaxed)
    }
}

/// A reading, and the bytes that had been applied when it was taken. Blocks.
pub fn measure(volumes: &Volumes, logs: &[Arc<Holdings>]) -> io::Result<(Reading, u64)> {
    let (mut applied, mut unsaved, mut failing, mut stored) = (0, 0, 0, 0);
    for Holdings { usage, archive, .. } in logs.iter().map(Arc::as_ref) {
        let saved = usage.saved_bytes.load(Ordering::Relaxed);
        let waiting = (usage.applied_bytes() - saved) as i64;
        applied += saved + waiting as u64;
        unsaved += waiting;
        failing += if usage.is_failing.load(Ordering::Relaxed) { waiting } else { 0 };
        stored += archive.store.size() as i64;
    }
    let volume = volumes.tightest()?;
    let mut slack_bytes = volume.free_bytes - unsaved;
    if failing > 0 {
        slack_bytes = slack_bytes.min(volume.reserve_bytes + FAILING_BYTES_MAX - failing);
    }
    let (reserve_bytes, held_bytes) = (volume.reserve_bytes, stored + unsaved);
    Ok((Reading { slack_bytes, reserve_bytes, held_bytes }, applied))
}

pub fn start(server: &Arc<Server>) {
    server.spawn(keep_measuring(server.clone()));
    for (index, replica) in server.config.peers().enumerate() {
        server.spawn(keep_exchanging(server.clone(), index, replica));
    }
}

async fn keep_measuring(server: Arc<Server>) {
    let (space, mut due) = (&server.space, Instant::now() + PAUSE);
    loop {
        let changes = space.logs.iter().map(|log| Box::pin(log.usage.changed.notified()));
        let is_early = timeout_at(due, select_all(changes)).await.is_ok();
        if is_early && Instant::now() < due && !space.own().is_low() {
            continue;
        }
        let (volumes, logs) = (space.volumes.clone(), space.logs.clone());
        match server.host.threads.blocking(move || measure(&volumes, &logs)).await {
            Ok(own) => space.state.lock().own = own,
            Err(error) => tracing::warn!(%error, "cannot measure the free space"),
        }
        due = Instant::now() + PAUSE;
        space.measured.send_replace(());
        react(&server);
    }
}

async fn keep_exchanging(server: Arc<Server>, index: usize, replica: usize) {
    let (space, mut measured) = (&server.space, server.space.measured.subscribe());
    loop {
        let (own, peers) = space.readings();
        let is_low = |peer: &Peer| matches!(peer, Peer::Heard(reading) if reading.is_low());
        let mut peer = Peer::Unasked;
        if own.is_low() || peers.iter().any(is_low) {
            let request = ReplicaRequest::Space { from: server.config.replica, reading: own };
            let answer = ask_replica(&server.host, &server.config, replica, &request);
            peer = match timeout(PEER_WAIT, answer).await {
                Ok(Some(PeerFrame::Space(reading))) => Peer::Heard(reading),
                _ => Peer::Silent,
            };
        }
        space.note_peer(index, peer);
        react(&server);
        let _ = measured.changed().await;
    }
}

/// Takes a fellow replica's reading, and gives this one's.
pub fn answer(server: &Server, from: usize, reading: Reading) -> Reading {
    if let Some(index) = server.config.peers().position(|peer| peer == from) {
        server.space.note_peer(index, Peer::Heard(reading));
    }
    server.space.own()
}

/// Tells the logs and the operator what follows from the latest readings.
fn react(server: &Server) {
    let (own, peers) = server.space.readings();
    let (is_full, sits_out) =
        (own.quorum_room(&peers, Floor::Additions) < 0, own.should_sit_out(&peers));
    let state = &mut *server.space.state.lock();
    match (std::mem::replace(&mut state.was_full, is_full), is_full) {
        (false, true) => tracing::error!("the disks are full; refusing all that only adds"),
        (true, false) => tracing::info!("the disks have room again"),
        _ => {}
    }
    if !is_full {
        state.spent.clear();
    }
    for shard in &server.shards {
        if shard.holdings.usage.sits_out.swap(sits_out, Ordering::Relaxed) != sits_out {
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

impl Space {
    fn note_peer(&self, index: usize, peer: Peer) {
        let applied = self.applied_bytes();
        self.state.lock().peers[index] = (peer, applied);
    }
}

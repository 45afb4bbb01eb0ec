//! Carries out the start rule, and runs Raft behind it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::applier::Order;
use crate::entry::{Ballot, Mark};
use crate::gate::Gate;
use crate::raft::{self, Raft};
use crate::replica::Replica;
use crate::timing;
use crate::wire::{Answer, Request};

const ASK_PAUSE_FIRST: Duration = Duration::from_millis(20);
const ASK_PAUSE_MAX: Duration = Duration::from_millis(500);
/// Keeps a Raft that fails at once from spinning.
const RESTART_PAUSE: Duration = Duration::from_millis(100);

/// Each round is a start. There is another if the rule calls for one, or entries prove unreadable.
pub async fn run(replica: Arc<Replica>) {
    while let Some(checkpoint) = replica.order(Order::Checkpoint).await {
        if replica.wal.progress().damaged || !replica.wal.meets(checkpoint.position) {
            if replica.config.is_alone() {
                return;
            }
            let damage = replica.wal.reset(checkpoint.position);
            replica.report_damage(damage);
            // The machine may have applied more since that checkpoint.
            continue;
        }
        // The wait for a peer may be long, and Raft, which trims otherwise, is not running.
        let trim = async {
            sleep(timing::TRIM_AFTER).await;
            checkpoint.position.inspect(|position| replica.wal.trim(*position));
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = pass_gate(&replica) => {}
            () = trim => {}
        }
        take_part(&replica, checkpoint).await;
        sleep(RESTART_PAUSE).await;
    }
}

async fn pass_gate(replica: &Replica) {
    let nonce = replica.close_gate();
    let peers = replica.state.lock().gate.waiting_for();
    join_all(peers.into_iter().map(|peer| ask(replica, peer, nonce))).await;
    let term = replica.state.lock().gate.term_to_adopt(replica.wal.ballot().term);
    replica.save_ballot(Ballot::spent(term.expect("both peers have answered"))).await;
    replica.state.lock().gate.adopted();
}

async fn ask(replica: &Replica, peer: usize, nonce: u64) {
    let mut pause = ASK_PAUSE_FIRST;
    loop {
        if let Ok(Answer::Standing(standing)) =
            replica.call(peer, Request::Standing, timing::DISK_CALL).await
        {
            return replica.state.lock().gate.hear(peer, nonce, standing);
        }
        let _ = timeout(pause, replica.peer_started[peer].notified()).await;
        pause = ASK_PAUSE_MAX.min(pause * 2);
    }
}

async fn take_part(replica: &Arc<Replica>, checkpoint: Mark) {
    let raft = match raft::start(replica, checkpoint.position).await {
        Ok(raft) => raft,
        Err(error) => return tracing::error!(log = replica.config.number, %error, "cannot start"),
    };
    let is_first_in_line = replica.config.succession().next() == Some(replica.config.replica);
    replica.update(|state| {
        state.raft = Some(raft.clone()).filter(|_| !state.stopped);
        state.gate.synced(replica.wal.progress().synced);
        // If all three are starting, this lets the log's preferred leader win.
        let wait = if is_first_in_line { Duration::ZERO } else { timing::CAMPAIGN_AFTER };
        state.campaign_after = Instant::now() + wait + 4 * state.ballot_sync_time;
        state.contact_at = None;
    });
    replica.reconsider.notify_one();
    tokio::select! {
        biased;
        _ = replica.wal.until(|held| held.damaged) => {}
        () = ended(&raft) => {}
        () = catch_up(replica) => {}
    }
    let _no_install = replica.installing.lock().await;
    replica.close_gate();
    let _ = raft.shutdown().await;
}

/// Opens the gate once the log has caught up. Returns only if the rule must begin again first.
async fn catch_up(replica: &Replica) {
    let (best, began) = (replica.state.lock().gate.best(), Instant::now());
    let leaderless = async {
        loop {
            sleep(timing::HEARTBEAT).await;
            let state = replica.state.lock();
            let quiet_since = state.contact_at.unwrap_or(began).max(state.campaign_after);
            if quiet_since.elapsed() > timing::ASK_AGAIN_AFTER && !state.is_saving_ballot {
                return;
            }
        }
    };
    tokio::select! {
        biased;
        held = replica.wal.until(|held| held.synced >= best) => {
            replica.update(|state| state.gate.synced(held.synced));
            tracing::info!(log = replica.config.number, "caught up");
            std::future::pending().await
        }
        () = leaderless => {}
    }
}

async fn ended(raft: &Raft) {
    let mut votes = raft.watch_vote_progress();
    while votes.changed().await.is_ok() {}
}

impl Replica {
    /// Leaves Raft, forgets all answers and draws a new nonce.
    fn close_gate(&self) -> u64 {
        let (nonce, peers) = (u64::from_le_bytes(self.host.random.bytes()), self.config.peers());
        #[cfg(feature = "planted")]
        let peers = peers.filter(|_| !crate::planted::has(crate::planted::Fault::SkipStartRule));
        self.update(|state| (state.gate, state.raft) = (Gate::new(nonce, peers), None));
        nonce
    }

    pub fn report_damage(&self, damage: Option<String>) {
        if let Some(damage) = damage {
            tracing::warn!(log = self.config.number, damage, "refilling a damaged log from peers");
            self.state.lock().damage_found = Some(damage);
        }
    }
}

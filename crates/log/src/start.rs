//! Carries out the start rule, and runs Raft behind it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use guildhall_flow::{RETRY_MAX, TIMEOUT_MIN, WAIT_LIMIT, backoff_limit};
use tokio::time::{Instant, sleep, timeout};

use crate::entry::{Ballot, Mark};
use crate::gate::{Finding, Gate, Standing};
use crate::orders::Order;
use crate::replica::{Raft, Replica};
use crate::wire::{Answer, Request};
use crate::{answers, raft, timing};

/// Each round is a start. There is another if the rule calls for one, or entries prove unreadable.
pub async fn run(replica: Arc<Replica>) {
    while let Some(checkpoint) = replica.order(Order::Checkpoint).await {
        if replica.wal.progress().damaged || !replica.wal.meets(checkpoint.position) {
            if replica.config.is_alone() {
                return;
            }
            if report_damage(&replica) {
                // Until two others are whole, the damaged files may be the best there are.
                ask_both(&replica, |standing| standing.is_own).await;
            }
            replica.wal.reset(checkpoint.position);
            // The machine may have applied more since that checkpoint.
            continue;
        }
        // The wait for a peer may be long, and Raft, which trims otherwise, is not running.
        let trim = async {
            sleep(timing::TRIM_AFTER).await;
            checkpoint.position.inspect(|position| replica.wal.trim(*position));
            std::future::pending().await
        };
        let is_loss = tokio::select! {
            biased;
            is_loss = pass_gate(&replica) => is_loss,
            never = trim => never,
        };
        if let Err(error) = take_part(&replica, checkpoint, is_loss).await {
            return replica.fail(format!("Raft has stopped: {error}"));
        }
        // Keeps a round that ends at once from spinning.
        sleep(TIMEOUT_MIN).await;
    }
}

/// Returns whether it found a loss.
async fn pass_gate(replica: &Replica) -> bool {
    let mut finding = Finding::Sound;
    let is_loss = loop {
        let is_new = finding == Finding::New;
        ask_both(replica, |standing| !is_new || standing.is_own || standing.last.is_some()).await;
        let own = answers::own_standing(replica);
        let found = replica.state.lock().gate.finding(replica.config.replica, own);
        match &found {
            Finding::Sound => break false,
            Finding::New => replica.wal.claim().await,
            // Asked twice, because one answer may be from before a refill and one from after.
            Finding::Loss(replicas) if found == finding => {
                let log = replica.config.number;
                tracing::error!(
                    log,
                    ?replicas,
                    "these have no data of their own: commits may be lost"
                );
                break true;
            }
            Finding::Loss(_) => {}
        }
        finding = found;
    };
    replica.time.lock().heard_both();
    let term = replica.state.lock().gate.term_to_adopt(replica.wal.ballot().term);
    let term = term.expect("both peers have answered") + u64::from(is_loss);
    if is_loss {
        replica.losses.find(term);
    }
    replica.save_ballot(Ballot::spent(term)).await;
    replica.state.lock().gate.adopted();
    is_loss
}

/// Closes the gate, and asks each peer until it gives an answer that `suffices`.
async fn ask_both(replica: &Replica, suffices: impl Fn(Standing) -> bool) {
    let nonce = close_gate(replica);
    let peers = replica.state.lock().gate.waiting_for();
    let ask = async |peer| {
        for failures in 1.. {
            if let Ok(Answer::Standing(standing)) =
                replica.call(peer, Request::Standing, WAIT_LIMIT).await
                && suffices(standing)
            {
                return replica.state.lock().gate.hear(peer, nonce, standing);
            }
            let _ =
                timeout(backoff_limit(failures, RETRY_MAX), replica.peer_started[peer].notified())
                    .await;
        }
    };
    join_all(peers.into_iter().map(ask)).await;
}

/// Runs Raft until the rule must begin again. An error is one that no new start would mend.
async fn take_part(replica: &Arc<Replica>, checkpoint: Mark, is_loss: bool) -> io::Result<()> {
    let raft = raft::start(replica, checkpoint.position).await?;
    let is_first_in_line = replica.config.succession().next() == Some(replica.config.replica);
    replica.update(|state| {
        state.raft = Some(raft.clone()).filter(|_| !state.stopped);
        let held = replica.wal.progress();
        if held.is_own {
            state.gate.synced(held.synced);
        }
        // If all three are starting, this lets the log's preferred leader win.
        let wait = if is_first_in_line { Duration::ZERO } else { timing::CAMPAIGN_AFTER };
        state.campaign_after = Instant::now() + wait + 4 * state.ballot_sync_time;
        state.contact_at = None;
    });
    replica.reconsider.notify_one();
    let result = tokio::select! {
        biased;
        _ = replica.wal.until(|held| held.damaged) => Ok(()),
        error = ended(&raft) => Err(error),
        () = catch_up(replica, is_loss) => Ok(()),
    };
    let _no_install = replica.installing.lock().await;
    close_gate(replica);
    let _ = raft.shutdown().await;
    result
}

/// Opens the gate once the log has caught up. Returns only if the rule must begin again first.
async fn catch_up(replica: &Replica, is_loss: bool) {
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
            // The stamp comes first, or the next replica to be replaced would find a loss. But
            // after a real one, this replica may have to lead before the loss can be recorded.
            if !is_loss {
                replica.wal.claim().await;
            }
            replica.update(|state| state.gate.synced(held.synced));
            tracing::info!(log = replica.config.number, "caught up");
            replica.losses.until_recorded().await;
            replica.wal.claim().await;
            std::future::pending().await
        }
        () = leaderless => {}
    }
}

async fn ended(raft: &Raft) -> io::Error {
    let mut votes = raft.watch_vote_progress();
    while votes.changed().await.is_ok() {}
    let fatal = raft.with_raft_state(|_| ()).await.err();
    fatal.map_or_else(|| io::Error::other("it gave no reason"), io::Error::other)
}

/// Leaves Raft, forgets all answers and draws a new nonce.
fn close_gate(replica: &Replica) -> u64 {
    let (nonce, peers) = (u64::from_le_bytes(replica.host.random.bytes()), replica.config.peers());
    #[cfg(feature = "planted")]
    let peers = peers.filter(|_| !crate::planted::has(crate::planted::Fault::SkipStartRule));
    replica.update(|state| (state.gate, state.raft) = (Gate::new(nonce, peers), None));
    nonce
}

/// Returns whether the files are damaged.
pub fn report_damage(replica: &Replica) -> bool {
    let Some(damage) = replica.wal.damage() else { return false };
    if replica.state.lock().damage_found.replace(damage.clone()).as_ref() != Some(&damage) {
        let log = replica.config.number;
        tracing::warn!(log, damage, "the log will be refilled once both other replicas are whole");
    }
    true
}

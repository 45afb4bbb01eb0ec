//! Catches up from a peer's state, when the entries that this replica lacks have been trimmed.
//!
//! The follower pulls, and the leader only keeps asking whether it has reached the oldest entry
//! left. So no time limit of Raft's applies to the copy, and a repeated question restarts nothing.
//! If the leader has trimmed further meanwhile there is another round, which has less to fetch.
//! Its manifest comes as a difference, or a round could never be shorter than the list of all streams.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryFutureExt;
use guildhall_flow::{CALL_LIMIT, RETRY_MAX, UPKEEP_PERIOD};
use tokio::time::{Instant, sleep, timeout};

use crate::entry::Mark;
use crate::orders::{Order, Staged};
use crate::replica::Replica;
use crate::wire::Request;
use crate::{deltas, raft, timing};

pub async fn run(replica: Arc<Replica>) {
    let mut lacking = replica.lacking.subscribe();
    // The last round's manifest, while another round may follow.
    let mut earlier = None;
    let duty = replica.duties.take_on(format!("refill log {}", replica.config.number));
    // How many entries the last round was to bring, until they have come by any way.
    let (mut applied, mut goal) = (replica.applied.subscribe(), None);
    loop {
        let changed = async {
            match earlier {
                Some(_) => timeout(CALL_LIMIT, lacking.changed()).await,
                None => Ok(lacking.changed().await),
            }
        };
        let changed = tokio::select! {
            biased;
            _ = applied.wait_for(|applied| Some(*applied) >= goal), if goal.is_some() => None,
            changed = changed => Some(changed),
        };
        let Some(changed) = changed else {
            duty.worked();
            goal = None;
            continue;
        };
        match changed {
            Ok(Ok(())) => {}
            Ok(Err(_)) => return,
            Err(_) => {
                earlier = None;
                continue;
            }
        }
        let Some((source, count)) = *lacking.borrow_and_update() else { continue };
        if *replica.applied.borrow() >= count {
            continue;
        }
        tracing::info!(log = replica.config.number, source, "fetching a peer's state");
        replica.update(|state| state.refilling = true);
        goal = Some(count);
        if let Err(error) = round(&replica, source, count, &mut earlier).await {
            tracing::warn!(log = replica.config.number, source, %error, "cannot fetch the state");
            duty.failed(error);
            sleep(RETRY_MAX).await;
        }
        // Notices of trimmed entries from during the round are stale. The leader repeats one that holds.
        lacking.mark_unchanged();
        replica.update(|state| state.refilling = false);
    }
}

async fn round(
    replica: &Replica,
    source: usize,
    count: u64,
    earlier: &mut Option<Bytes>,
) -> io::Result<()> {
    let mut applied = replica.applied.subscribe();
    let (mark, staged) = tokio::select! {
        biased;
        // A new leader still had the entries.
        _ = applied.wait_for(|applied| *applied >= count) => return Ok(()),
        fetched = fetch(replica, source, earlier) => fetched?,
        () = until_gone(replica, source) => return Err(io::Error::other("the peer fell silent")),
    };
    // Committed state is the same everywhere, so it can be installed under any later leader.
    let began = Instant::now();
    while began.elapsed() < CALL_LIMIT {
        let installing = replica.installing.lock().await;
        let ballot = replica.state.lock().ballot;
        let follows = ballot.leader().is_some_and(|leader| leader != replica.config.replica);
        let is_recent = mark.position.is_some_and(|position| position.term <= ballot.term);
        if let Some(raft) = replica.raft().filter(|_| follows && is_recent) {
            let snapshot = raft::snapshot(mark.position, Some((mark, staged)));
            let installed = raft.install_full_snapshot(ballot.into(), snapshot).await;
            return installed.map(drop).map_err(io::Error::other);
        }
        drop(installing);
        sleep(timing::HEARTBEAT).await;
    }
    Err(io::Error::other("no leader is known"))
}

async fn manifest(
    replica: &Replica,
    source: usize,
    earlier: Option<Bytes>,
) -> io::Result<(Mark, Bytes)> {
    let call = |request| replica.call_for_manifest(source, request).map_err(io::Error::other);
    let Some(earlier) = earlier else { return call(Request::Manifest).await };
    let (threads, named) = (&replica.host.threads, earlier.clone());
    let (mark, delta) =
        call(Request::ManifestAfter(threads.bulk(move || deltas::names(&named)).await)).await?;
    let manifest = threads.bulk(move || deltas::decode(&delta, &earlier)).await;
    Ok((mark, manifest.ok_or_else(|| io::Error::other("the manifest does not decode"))?))
}

async fn fetch(
    replica: &Replica,
    source: usize,
    earlier: &mut Option<Bytes>,
) -> io::Result<(Mark, Staged)> {
    // After a failure the next round asks for all of it.
    let (mark, manifest) = manifest(replica, source, earlier.take()).await?;
    if !replica.can_follow(mark.membership.as_ref()) {
        return Err(io::Error::other("the peer's state is of a later release"));
    }
    *earlier = Some(manifest.clone());
    let fetch = replica.order(|done| Order::Fetch((mark.position, manifest), source, done)).await;
    Ok((mark, fetch.ok_or_else(|| io::Error::other("the log has stopped"))?.await?))
}

async fn until_gone(replica: &Replica, source: usize) {
    let is_heard = |span| replica.time.lock().clocks.heard_within(source, span);
    let is_there = |moved_at: Instant| {
        let is_replaced = replica.lacking.borrow().is_some_and(|(leader, _)| leader != source);
        match is_replaced {
            // Without this replica a new leader has no quorum for a write, so one missed ping is enough.
            true => is_heard(UPKEEP_PERIOD * 3 / 2),
            // On a link that the refill itself fills, no whole message may get through in time.
            false => is_heard(CALL_LIMIT) || moved_at.elapsed() < CALL_LIMIT,
        }
    };
    let progress = || replica.progress_at(source);
    let (mut moved, mut moved_at) = (progress(), Instant::now());
    while is_there(moved_at) {
        sleep(UPKEEP_PERIOD).await;
        let _ = replica.call(source, Request::Ping, UPKEEP_PERIOD).await;
        if std::mem::replace(&mut moved, progress()) != moved {
            moved_at = Instant::now();
        }
    }
}

/// Whether a trim now would send a follower round again.
pub fn awaits_refill(replica: &Replica) -> bool {
    let followers = replica.state.lock().followers;
    replica.peers().into_iter().any(|peer| {
        followers[peer].is_refilling() && replica.time.lock().clocks.heard_within(peer, CALL_LIMIT)
    })
}

//! Judges a leader by real proposals. One that answers heartbeats and holds commits up hands the lead on.
//!
//! | Fault | Who sees it | The proof that another would do better |
//! |---|---|---|
//! | Its disk is slow | The leader, whose commits wait for its own sync | That follower's writes are far quicker |
//! | Proposals do not get through it | A follower, whose batch waits | As many bytes reach another peer at once |
//!
//! Each is a comparison, so a fault that all replicas share moves nothing.

use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use guildhall_flow::WAIT_LIMIT;
use tokio::time::{Instant, sleep, timeout};

use crate::entry::{CommandBatch, Position};
use crate::replica::{Replica, Route};
use crate::timing::{SLOW_SYNC, STALL};
use crate::wire::{Ack, Request};

/// The other must be this many times as quick.
const QUICKER: u32 = 4;

/// Waits until this leader's own disk holds what `peer` has acknowledged.
pub async fn until_synced(replica: &Replica, last: Option<Position>, peer: usize, ack: Ack) {
    let patience = SLOW_SYNC.max(QUICKER * Duration::from_millis(ack.longest_write_ms.into()));
    let mut is_outpaced = false;
    loop {
        if ack.can_lead && (is_outpaced || ack.is_held_up) {
            replica.state.lock().complaints.successor = Some(peer);
            replica.reconsider.notify_one();
        } else if ack.is_held_up && !replica.is_voter(peer) {
            let (voters, mut state) = (replica.other_voters(), replica.state.lock());
            let can_lead = |it: &usize| state.followers[*it].ack.is_some_and(|it| it.can_lead);
            let heard_at = |it: &usize| state.followers[*it].heard_at;
            state.complaints.successor = voters.into_iter().filter(can_lead).max_by_key(heard_at);
            replica.reconsider.notify_one();
        }
        if timeout(patience, replica.wal.until(|held| held.synced >= last)).await.is_ok() {
            return;
        }
        // It counts once another sync is slow too, or this one goes on.
        let (synced, mut state) = (replica.wal.progress().synced, replica.state.lock());
        state.complaints.outpaced.take_if(|(at, _)| at.elapsed() > WAIT_LIMIT);
        let first = state.complaints.outpaced.get_or_insert((Instant::now(), synced));
        is_outpaced = synced != first.1 || first.0.elapsed() + SLOW_SYNC >= STALL;
    }
}

/// Runs beside a follower's call that proposes `batch`, and complains for as long as that is overdue.
pub async fn watch_proposal(replica: &Replica, route: Route, batch: &CommandBatch) -> ! {
    struct Complaint<'a>(&'a Replica);
    impl Drop for Complaint<'_> {
        fn drop(&mut self) {
            self.0.state.lock().complaints.is_held_up = false;
        }
    }
    let size = batch.commands.iter().map(|command| command.len()).sum();
    for is_first in std::iter::once(true).chain(std::iter::repeat(false)) {
        let patience = replica.state.lock().delays.stretch(STALL);
        sleep(patience).await;
        let (limit, padding) = (patience / QUICKER, bytes::Bytes::from(vec![0; size]));
        let probe = |peer| replica.call(peer, Request::Probe(padding.clone()), WAIT_LIMIT).boxed();
        let others = replica.other_voters().into_iter().filter(|peer| *peer != route.leader);
        let probes = Vec::from_iter(others.map(probe));
        if !probes.is_empty()
            && replica.wal.longest_write(WAIT_LIMIT) < limit
            && matches!(timeout(limit, select_ok(probes)).await, Ok(Ok(_)))
            // This replica's own link may have been the cause, and have cleared just now.
            && !(is_first && timeout(limit, probe(route.leader)).await.is_ok())
        {
            let _complaint = Complaint(replica);
            replica.state.lock().complaints.is_held_up = true;
            std::future::pending().await
        }
    }
    unreachable!("the rounds never end")
}

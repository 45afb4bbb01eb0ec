//! Lets a follower see for itself what is committed, a round trip before its leader could say.
//!
//! An entry is committed once two of the three disks hold it, both having taken it in the term that
//! made it. So the leader tells each follower how far its own disk has come, and the follower
//! compares that with its own. Two rules keep this safe:
//!
//! - A leader's word lapses once it has asked where this replica stands. It has then restarted, perhaps
//!   with an empty disk, and is bound only by what the answer held.
//! - A follower may be ahead of its leader, so a read waits for all that the leader has synced: see `reads`.

use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_host::{Frames, NetError, Response};

use crate::entry::{Position, count_through};
use crate::replica::{Replica, Route, Service};
use crate::wire::{Answer, Letter};

/// For `peer`: how far this replica has synced, at each change, for as long as it leads `route`.
pub fn reports(replica: Arc<Replica>, route: Route, peer: usize, nonce: u64) -> Response {
    let next = move |(replica, told): (Arc<Replica>, Option<Position>)| async move {
        let synced = tokio::select! {
            biased;
            _ = replica.until_service(|service| service != Service::Through(route)) => return None,
            held = replica.wal.until(|held| held.synced > told) => held.synced?,
        };
        let frame = replica.letter(peer, nonce, Answer::Synced(synced)).to_frame();
        Some((frame, (replica, Some(synced))))
    };
    stream::unfold((replica, None), next).boxed()
}

/// Commits by the leader's [`reports`], until they end or lapse. `starts` is how often the leader
/// had asked where this replica stands before they were asked for.
pub async fn follow(
    replica: &Replica,
    route: Route,
    starts: u64,
    mut reports: Frames,
) -> Result<(), NetError> {
    let (mut theirs, mut ours) = (None, replica.wal.progress().synced);
    loop {
        tokio::select! {
            biased;
            held = replica.wal.until(|held| held.synced != ours) => ours = held.synced,
            frame = reports.next() => {
                let letter = frame?.and_then(|frame| Letter::decode(&frame).ok());
                let Some(Answer::Synced(synced)) = letter.and_then(|it| replica.open_letter(it).ok()) else {
                    return Ok(());
                };
                theirs = Some(synced);
                replica.state.lock().leader_holds = Some((route.term, count_through(theirs)));
            }
        }
        // Both are read after `ours`, so any answer or vote that they miss takes account of it.
        let (starts_now, term) =
            (replica.state.lock().starts[route.leader], replica.wal.ballot().term);
        if (starts_now, term) != (starts, route.term) {
            return Ok(());
        }
        let is_of_term = |position: Option<Position>| position.is_some_and(|it| it.term == term);
        if is_of_term(theirs) && is_of_term(ours) {
            replica.commit(count_through(theirs.min(ours)));
        }
    }
}

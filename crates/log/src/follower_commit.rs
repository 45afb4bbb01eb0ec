//! Lets a follower see for itself what is committed, a round trip before its leader could say.
//!
//! An entry is committed once a majority of the voters hold it, having taken it in the term that made
//! it. Where a follower and its leader are one, the leader says how far its own disk has come, and the
//! follower compares that with its own. Any other is told how far the leader has committed.
//! Two rules keep the first way safe:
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

fn are_quorum(replica: &Replica, peer: usize) -> bool {
    #[cfg(feature = "planted")]
    if crate::planted::has(crate::planted::Fault::CommitByTwo) {
        return true;
    }
    replica.wal.memberships().are_quorum(replica.config.replica, peer)
}

/// What a leader has told one follower.
struct Told {
    replica: Arc<Replica>,
    peer: usize,
    count: u64,
}

/// The follower's process may have ended, which a leader that rests would be slow to see.
impl Drop for Told {
    fn drop(&mut self) {
        self.replica.state.lock().followers[self.peer].has_hung_up = true;
        self.replica.review.notify_one();
    }
}

impl Told {
    async fn news(&mut self) -> Answer {
        let wal = &self.replica.wal;
        let (mut committed, mut memberships) =
            (self.replica.committed.subscribe(), wal.watch_memberships());
        loop {
            let is_quorum = are_quorum(&self.replica, self.peer);
            tokio::select! {
                biased;
                _ = memberships.changed() => self.count = 0,
                held = wal.until(|held| count_through(held.synced) > self.count), if is_quorum => {
                    self.count = count_through(held.synced);
                    return Answer::Synced(held.synced.expect("it has entries"));
                }
                Ok(count) = async { committed.wait_for(|it| *it > self.count).await.map(|it| *it) }, if !is_quorum => {
                    self.count = count;
                    if let Some(last) = wal.outlines(count - 1..count).pop() {
                        return Answer::Committed(last.position);
                    }
                }
            }
        }
    }
}

/// For `peer`: how far this replica has come, at each change, for as long as it leads `route`.
pub fn reports(replica: Arc<Replica>, route: Route, peer: usize, nonce: u64) -> Response {
    let next = move |mut told: Told| async move {
        let replica = told.replica.clone();
        let news = tokio::select! {
            biased;
            _ = replica.until_service(|service| service != Service::Through(route)) => return None,
            news = told.news() => news,
        };
        Some((replica.letter(peer, nonce, news).to_frame(), told))
    };
    stream::unfold(Told { replica, peer, count: 0 }, next).boxed()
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
    let mut committed = None;
    loop {
        tokio::select! {
            biased;
            held = replica.wal.until(|held| held.synced != ours) => ours = held.synced,
            frame = reports.next() => {
                let letter = frame?.and_then(|frame| Letter::decode(&frame).ok());
                let reached = match letter.and_then(|it| replica.open_letter(it).ok()) {
                    Some(Answer::Synced(position)) => *theirs.insert(position),
                    Some(Answer::Committed(position)) => *committed.insert(position),
                    _ => return Ok(()),
                };
                replica.state.lock().leader_holds = Some((route.term, reached.index + 1));
            }
        }
        // Both are read after `ours`, so any answer or vote that they miss takes account of it.
        let (starts_now, term) =
            (replica.state.lock().starts[route.leader], replica.wal.ballot().term);
        if (starts_now, term) != (starts, route.term) {
            return Ok(());
        }
        let is_of_term = |position: Option<Position>| position.is_some_and(|it| it.term == term);
        let theirs = theirs.filter(|_| are_quorum(replica, route.leader)).max(committed);
        if is_of_term(theirs) && is_of_term(ours) {
            replica.commit(count_through(theirs.min(ours)));
        }
    }
}

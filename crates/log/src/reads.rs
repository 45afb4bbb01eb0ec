//! Confirms that this replica's machine is current, with one round for all who are waiting.

use std::pin::pin;
use std::sync::Arc;

use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use guildhall_flow::CALL_LIMIT;
use openraft::ReadPolicy;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep};

use crate::beat::Beat;
use crate::entry::{Ballot, Position, count_through};
use crate::replica::{Replica, Route, Service};
use crate::timing;
use crate::wire::{Answer, Request};

pub const READERS_MAX: usize = 1 << 17;

/// Is dropped if the log is unavailable.
pub type Reader = oneshot::Sender<()>;

pub async fn run(replica: Arc<Replica>, mut queue: mpsc::Receiver<Reader>) {
    let replica = &*replica;
    // One round runs at a time, for those who came before it began. The wait for the machine that
    // follows it does not hold up the next.
    let (beat, mut waits) = (Beat::default(), FuturesUnordered::new());
    let (again, mut put_back) = mpsc::unbounded_channel();
    loop {
        let mut round = pin!(async {
            let mut readers = Vec::new();
            tokio::select! {
                biased;
                _ = put_back.recv_many(&mut readers, READERS_MAX) => {}
                Some(reader) = queue.recv() => readers.push(reader),
            }
            OptionFuture::from(replica.next_beat(&beat)).await;
            readers.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(READERS_MAX));
            beat.count(readers.len());
            let ask = |route| async move { Some((route, read_index(replica, route).await?)) };
            let began = Instant::now();
            let asked = replica.while_serving(replica.through_leader(ask).map(Some)).await;
            beat.note_round(began.elapsed());
            if readers.len() > 1 || !queue.is_empty() {
                beat.note_shared();
            }
            asked.map(|(route, count)| wake_when_applied(replica, route, count, readers))
        });
        let wait = loop {
            tokio::select! {
                biased;
                Some(readers) = waits.next() => {
                    Vec::into_iter(readers).for_each(|reader| _ = again.send(reader));
                }
                wait = &mut round => break wait,
            }
        };
        waits.extend(wait);
    }
}

/// Returns the readers if the leader changes first, since the next may never have `count` entries.
async fn wake_when_applied(
    replica: &Replica,
    route: Route,
    count: u64,
    readers: Vec<Reader>,
) -> Vec<Reader> {
    let mut applied = replica.applied.subscribe();
    tokio::select! {
        biased;
        _ = applied.wait_for(|applied| *applied >= count) => {
            readers.into_iter().for_each(|reader| _ = reader.send(()));
        }
        _ = replica.until_service(|service| service != Service::Through(route)) => return readers,
        () = sleep(CALL_LIMIT) => {}
    }
    Vec::new()
}

/// How many entries cover every command that was acknowledged anywhere before this call. A
/// follower may have acknowledged any that the leader has synced.
async fn read_index(replica: &Replica, route: Route) -> Option<u64> {
    replica.raft()?;
    if route.leader == replica.config.replica {
        return ask_quorum(replica).await;
    }
    // Not the route's term, which lags while a newer ballot is being synced.
    let request = Request::ReadIndex { term: replica.wal.ballot().term };
    match replica.call(route.leader, request, timing::SHORT_CALL).await {
        Ok(Answer::ReadIndex(count)) => Some(count),
        _ => None,
    }
}

async fn ask_quorum(replica: &Replica) -> Option<u64> {
    let (raft, synced) = (replica.raft()?, count_through(replica.wal.progress().synced));
    let barrier = raft.get_read_linearizer(ReadPolicy::ReadIndex).await.ok()?;
    Some(synced.max(barrier.read_log_id().index() + 1))
}

/// Answers a follower's read, if this replica leads. If the two of them are a quorum, and both were
/// still in `term` after the read began, no later leader existed by then. Otherwise others are asked.
pub async fn read_index_for(replica: &Replica, peer: usize, term: u64) -> Option<u64> {
    if !replica.wal.memberships().are_quorum(replica.config.replica, peer) {
        return ask_quorum(replica).await;
    }
    let (raft, synced) = (replica.raft()?, replica.wal.progress().synced);
    let known = raft.with_raft_state(|state| (*state.vote_ref(), state.local_committed().copied()));
    let (vote, committed) = known.await.ok()?;
    let (ballot, committed) = (Ballot::from(vote), Position::from(committed?));
    // Until it commits an entry of its own, a leader does not know all that its elders did.
    let leads = ballot.leader() == Some(replica.config.replica) && ballot.term == term;
    (leads && committed.term == term).then(|| count_through(synced.max(Some(committed))))
}

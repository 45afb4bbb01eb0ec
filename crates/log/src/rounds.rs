//! The leader's side of a proposal: batches enter the log in the order that they came.

use std::pin::pin;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use openraft::ReadPolicy;
use tokio::sync::oneshot;

use crate::entry::{CommandBatch, Stamped};
use crate::next_round::Waiting;
use crate::replica::Replica;

/// The batches of one beat wait for each other for this part of its period.
const PATIENCE_DIVISOR: u32 = 4;

pub async fn run(replica: Arc<Replica>) {
    let mut rounds = FuturesUnordered::new();
    let patience = || {
        let period = replica.beat_of(&replica.writes).unwrap_or_default();
        replica.host.threads.sleep_precisely(period / PATIENCE_DIVISOR)
    };
    loop {
        let mut next = pin!(replica.next_round.take(patience));
        let mut waiting = loop {
            tokio::select! {
                biased;
                Some(()) = rounds.next() => {}
                waiting = &mut next => break waiting,
            }
        };
        waiting.retain(|(_, sender)| !sender.is_closed());
        rounds.push(round(&replica, waiting));
    }
}

async fn round(replica: &Replica, waiting: Vec<Waiting>) {
    let (batches, mut senders): (Vec<_>, Vec<_>) = waiting.into_iter().unzip();
    let committed = tokio::select! {
        biased;
        _ = join_all(senders.iter_mut().map(oneshot::Sender::closed)) => None,
        committed = commit(replica, batches) => committed,
    };
    if committed.is_some() {
        senders.into_iter().for_each(|sender| _ = sender.send(()));
    }
}

async fn commit(replica: &Replica, batches: Vec<Arc<CommandBatch>>) -> Option<()> {
    let time = replica.time.lock().stamp(replica.host.clock.wall())?;
    let raft = replica.raft()?;
    let write = async || {
        let stamped = Vec::from_iter(batches.iter().cloned().map(|batch| Stamped { time, batch }));
        let results = raft.client_write_many(stamped, <_>::default()).await.ok()?;
        results.all(|it| std::future::ready(matches!(it, Ok(Ok(_))))).await.then_some(())
    };
    let is_answered = *replica.leads.borrow();
    if !is_answered || write().await.is_none() {
        // A leader that is new, has rested or hears nobody takes no write until a follower has
        // answered it. If it can still send, each write would put off the election.
        let _ = raft.get_read_linearizer(ReadPolicy::ReadIndex).await.ok()?;
        write().await?;
    }
    Some(())
}

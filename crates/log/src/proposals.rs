//! Gathers callers' commands into batches, and sees each batch through to this replica's machine.
//!
//! One batch is on its way at a time, and takes all that came during the last. So batches grow as
//! rounds slow down under load. A second batch would leave right behind the first with next to
//! nothing in it, and cost as much. On a busy log, a batch also waits for the [beat](crate::beat).

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use guildhall_flow::CALL_LIMIT;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use crate::entry::{CommandBatch, command_weight};
use crate::lending::Lent;
use crate::next_round::Leaves;
use crate::replica::{Replica, Route, Service};
use crate::wire::{Answer, Request};
use crate::{fitness, restarts, timing};

/// The largest command that a log accepts.
pub const COMMAND_BYTES_MAX: usize = 4 << 20;
const QUEUE_WEIGHT_MAX: usize = 64 << 20;
const QUEUE_COMMANDS_MAX: usize = 1 << 17;
const BATCH_WEIGHT_MAX: usize = 2 << 20;
const BATCH_COMMANDS_MAX: usize = 4096;

pub struct Proposals<Outcome> {
    origin: u64,
    /// The sequence of the last batch that was lent. Those count down, and the others up.
    lent: AtomicU64,
    queue: Mutex<Queue<Outcome>>,
    queued: Notify,
    /// Ends the wait for a beat.
    hurried: Notify,
    in_flight: Mutex<BTreeMap<u64, Callers<Outcome>>>,
}

struct Queue<Outcome> {
    commands: VecDeque<(Bytes, oneshot::Sender<Outcome>)>,
    weight: usize,
    /// It holds a command that waits for no beat.
    is_urgent: bool,
    is_closed: bool,
}

impl<Outcome> Default for Queue<Outcome> {
    fn default() -> Self {
        Self { commands: VecDeque::new(), weight: 0, is_urgent: false, is_closed: false }
    }
}

/// Those who wait for one batch. Dropping this tells them that the log is unavailable.
pub struct Callers<Outcome> {
    senders: Vec<oneshot::Sender<Outcome>>,
    _until_dropped: oneshot::Sender<()>,
}

impl<Outcome> Callers<Outcome> {
    pub fn tell(self, outcomes: Vec<Outcome>) {
        for (sender, outcome) in self.senders.into_iter().zip(outcomes) {
            let _ = sender.send(outcome);
        }
    }
}

/// Forgets a batch when it is dropped.
struct Flight<'a, Outcome> {
    proposals: &'a Proposals<Outcome>,
    replica: &'a Replica,
    sequence: u64,
}

impl<Outcome> Drop for Flight<'_, Outcome> {
    fn drop(&mut self) {
        self.proposals.in_flight.lock().remove(&self.sequence);
        self.replica.echoes.forget(self.proposals.origin, self.sequence);
    }
}

impl<Outcome> Proposals<Outcome> {
    pub fn new(origin: u64) -> Self {
        Self {
            origin,
            lent: u64::MAX.into(),
            queue: Mutex::default(),
            queued: Notify::new(),
            hurried: Notify::new(),
            in_flight: Mutex::default(),
        }
    }

    /// Queues a command, unless it is too large or too many are waiting.
    pub fn add(
        &self,
        replica: &Replica,
        command: Bytes,
        leaves: Leaves,
    ) -> Option<oneshot::Receiver<Outcome>> {
        let (sender, outcome) = oneshot::channel();
        let mut queue = self.queue.lock();
        let weight = queue.weight + command_weight(&command);
        let is_full = weight > QUEUE_WEIGHT_MAX || queue.commands.len() >= QUEUE_COMMANDS_MAX;
        if is_full || queue.is_closed || command.len() > COMMAND_BYTES_MAX {
            return None;
        }
        queue.weight = weight;
        queue.commands.push_back((command, sender));
        if queue.commands.len() == 1 {
            self.queued.notify_one();
        }
        if queue.commands.len() > 1 || !self.in_flight.lock().is_empty() {
            replica.writes.note_shared();
        }
        if leaves == Leaves::AtOnce || weight >= BATCH_WEIGHT_MAX {
            queue.is_urgent = true;
            self.hurried.notify_one();
        }
        Some(outcome)
    }

    /// See [`crate::Log::lend`].
    pub async fn lend<F: Future<Output = bool>>(
        &self,
        replica: &Replica,
        command: Bytes,
        deliver: impl Fn(usize, Lent) -> F,
    ) -> Option<Outcome> {
        let sequence = self.lent.fetch_sub(1, Ordering::Relaxed);
        let batch =
            Arc::new(CommandBatch { origin: self.origin, sequence, commands: vec![command] });
        let ((sender, outcome), _until_dropped) = (oneshot::channel(), oneshot::channel().0);
        self.in_flight.lock().insert(sequence, Callers { senders: vec![sender], _until_dropped });
        replica.echoes.keep(&batch);
        let _flight = Flight { proposals: self, replica, sequence };
        let lent = Lent { lender: replica.config.replica as u8, batch };
        let is_taken =
            replica.through_leader(|route| deliver(route.leader, lent.clone()).map(Some));
        // Its turn may be long in coming, and only the leader's server knows whether it will.
        tokio::select! {
            biased;
            _ = replica.until_service(|service| service == Service::Refusing) => return None,
            is_taken = is_taken => is_taken.then_some(())?,
        }
        replica.while_serving(async { outcome.await.ok() }).await
    }

    /// The callers of `batch`, if it was proposed here and this is its first time.
    pub fn claim(&self, batch: &CommandBatch) -> Option<Callers<Outcome>> {
        (batch.origin == self.origin && batch.loss_term().is_none())
            .then(|| self.in_flight.lock().remove(&batch.sequence))?
    }

    /// Gives up on the batches on their way, whose outcomes will never be known here.
    pub fn abandon(&self) {
        self.in_flight.lock().clear();
    }

    pub fn close(&self) {
        *self.queue.lock() = Queue { is_closed: true, ..Queue::default() };
        self.abandon();
    }

    pub async fn run(self: Arc<Self>, replica: Arc<Replica>) {
        // A follower has applied its batch before the leader answers, so the two end apart.
        let (mut flight, mut submissions) = (None, FuturesUnordered::new());
        let mut sequence = 0;
        loop {
            let (last, replica) = (OptionFuture::from(flight.take()), &*replica);
            let mut due = pin!(async {
                last.await;
                self.until_due(replica).await
            });
            let leaves = loop {
                tokio::select! {
                    biased;
                    Some(()) = submissions.next() => {}
                    leaves = &mut due => break leaves,
                }
            };
            if let Some((batch, settled)) = self.seal(sequence) {
                replica.echoes.keep(&batch);
                flight = Some(self.see_through(replica, sequence, settled));
                submissions.push(self.submit(replica, batch, leaves));
                sequence += 1;
            }
        }
    }

    /// Waits until the next batch should leave. Between beats, no command wakes this thread.
    async fn until_due(&self, replica: &Replica) -> Leaves {
        let hurried = async || {
            while !self.queue.lock().is_urgent {
                self.hurried.notified().await;
            }
        };
        loop {
            let leaves = match replica.next_beat(&replica.writes) {
                Some(beat) => tokio::select! {
                    biased;
                    () = hurried() => Leaves::AtOnce,
                    () = beat => Leaves::OnBeat,
                },
                None => Leaves::AtOnce,
            };
            match (self.queue.lock().commands.is_empty(), leaves) {
                (false, _) => return leaves,
                (true, Leaves::OnBeat) => continue,
                (true, Leaves::AtOnce) => {}
            }
            self.queued.notified().await;
        }
    }

    fn seal(&self, sequence: u64) -> Option<(Arc<CommandBatch>, oneshot::Receiver<()>)> {
        let (mut commands, mut senders, mut weight) = (Vec::new(), Vec::new(), 0);
        let mut queue = self.queue.lock();
        while weight < BATCH_WEIGHT_MAX
            && commands.len() < BATCH_COMMANDS_MAX
            && let Some((command, sender)) = queue.commands.pop_front()
        {
            queue.weight -= command_weight(&command);
            if !sender.is_closed() {
                weight += command_weight(&command);
                commands.push(command);
                senders.push(sender);
            }
        }
        queue.is_urgent &= !queue.commands.is_empty();
        if commands.is_empty() {
            return None;
        }
        let (_until_dropped, settled) = oneshot::channel();
        self.in_flight.lock().insert(sequence, Callers { senders, _until_dropped });
        Some((Arc::new(CommandBatch { origin: self.origin, sequence, commands }), settled))
    }

    async fn see_through(&self, replica: &Replica, sequence: u64, settled: oneshot::Receiver<()>) {
        let (_flight, began) = (Flight { proposals: self, replica, sequence }, Instant::now());
        replica.while_serving(async { settled.await.ok() }).await;
        replica.writes.note_round(began.elapsed());
    }

    /// Gives `batch` to each leader in turn, until one has committed it or nobody waits for it.
    async fn submit(&self, replica: &Replica, batch: Arc<CommandBatch>, leaves: Leaves) {
        let submit = async |route: Route| {
            if !self.in_flight.lock().contains_key(&batch.sequence) {
                return Some(());
            }
            if route.leader == replica.config.replica {
                return commit_as_leader(replica, batch.clone(), leaves).await;
            }
            let request = match leaves {
                Leaves::AtOnce => Request::Propose(batch.clone()),
                Leaves::OnBeat => Request::ProposeOnBeat(batch.clone()),
            };
            let answer = tokio::select! {
                biased;
                answer = replica.call(route.leader, request, CALL_LIMIT) => answer,
                never = fitness::watch_proposal(replica, route, &batch) => never,
            };
            matches!(answer, Ok(Answer::Done)).then_some(())
        };
        replica.while_serving(replica.through_leader(&submit).map(Some)).await;
    }
}

/// Waits until a callers' batch is committed, if this replica leads. It follows any loss or restart,
/// and a second voter.
pub async fn commit_as_leader(
    replica: &Replica,
    batch: Arc<CommandBatch>,
    leaves: Leaves,
) -> Option<()> {
    record_loss(replica).await?;
    let mut memberships = replica.wal.watch_memberships();
    memberships.wait_for(|it| !it.newest().membership.is_bereft()).await.map(drop).ok()?;
    restarts::record(replica).await?;
    replica.next_round.commit(batch, leaves).await
}

/// The same for a batch that was lent. It also waits until this replica has applied it.
pub async fn commit_lent(replica: &Replica, Lent { lender, batch }: Lent) -> Option<()> {
    batch.loss_term().is_none().then_some(())?;
    *replica.echoes.origins.lock().get_mut(usize::from(lender))? = Some(batch.origin);
    commit_as_leader(replica, batch, Leaves::AtOnce).await?;
    let committed = *replica.committed.borrow();
    replica.applied.subscribe().wait_for(|count| *count >= committed).await.ok().map(drop)
}

/// Commits the record of a loss that still needs one. `None` unless this replica leads.
pub async fn record_loss(replica: &Replica) -> Option<()> {
    match replica.losses.unrecorded() {
        Some(term) => {
            replica.next_round.commit(Arc::new(CommandBatch::of_loss(term)), Leaves::AtOnce).await
        }
        None => Some(()),
    }
}

/// Has each loss recorded, even if no caller proposes anything.
pub async fn record_losses(replica: Arc<Replica>) {
    loop {
        replica.losses.until_unrecorded().await;
        let record = async |_| record_loss(&replica).await;
        tokio::select! {
            biased;
            () = replica.losses.until_recorded() => {}
            () = replica.through_leader(&record) => tokio::time::sleep(timing::HEARTBEAT).await,
        }
    }
}

/// Has each restart recorded, even if no caller proposes anything, and notes when it is applied here.
pub async fn record_restarts<Outcome>(replica: Arc<Replica>, proposals: Arc<Proposals<Outcome>>) {
    loop {
        replica.restarts.until_unrecorded().await;
        replica.until_service(|service| service.route().is_some()).await;
        if let Some((term, command)) = restarts::due(&replica)
            && let Some(outcome) = proposals.add(&replica, command, Leaves::AtOnce)
            && outcome.await.is_ok()
        {
            replica.restarts.record(term);
        } else {
            tokio::time::sleep(timing::HEARTBEAT).await;
        }
    }
}

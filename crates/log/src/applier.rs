//! Owns the machine: applies committed entries, takes checkpoints, and installs a peer's state.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use guildhall_flow::{RETRY_MAX, UPKEEP_PERIOD};
use guildhall_host::Task;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until};

use crate::entry::{Entry, Mark, count_through};
use crate::orders::{Order, Staged};
use crate::proposals::{Callers, Proposals};
use crate::replica::Replica;
use crate::trims::{Trim, Trims};
use crate::{Machine, refill, timing};

const READ_WEIGHT: usize = 1 << 20;
/// The applier gives way to other tasks after this much time, or this many commands.
const TURN: Duration = Duration::from_millis(2);
const TURN_COMMANDS: usize = 8192;
/// A checkpoint is due after this much log, even if the machine does not ask.
const CHECKPOINT_WEIGHT: usize = 128 << 20;

type Answers<Outcome> = Vec<(Callers<Outcome>, Vec<Outcome>)>;
pub struct Applier<M: Machine> {
    replica: Arc<Replica>,
    proposals: Arc<Proposals<M::Outcome>>,
    machine: M,
    applied: Mark,
    saved: Mark,
    saving: Option<Saving>,
    trims: Trims,
    unsaved_weight: usize,
    /// When to repeat a checkpoint that failed.
    retry_at: Option<Instant>,
    turn: (Instant, usize),
    /// Outcomes that wait for the next publication.
    answers: Answers<M::Outcome>,
    /// The next entry switches on commands that this release lacks.
    is_outdated: bool,
}

struct Saving {
    trim: Trim,
    result: oneshot::Receiver<io::Result<()>>,
    _task: Task,
}

/// Without its machine a replica is of no use, also when the cause is a panic.
impl<M: Machine> Drop for Applier<M> {
    fn drop(&mut self) {
        self.replica.stop();
        self.proposals.close();
    }
}

impl<M: Machine> Applier<M> {
    pub fn new(
        replica: Arc<Replica>,
        proposals: Arc<Proposals<M::Outcome>>,
        machine: M,
        mark: Mark,
    ) -> Self {
        plan_trim(&replica, &mark);
        Self {
            replica,
            proposals,
            machine,
            applied: mark.clone(),
            saved: mark,
            saving: None,
            trims: Trims::default(),
            unsaved_weight: 0,
            retry_at: None,
            is_outdated: false,
            turn: (Instant::now(), 0),
            answers: Vec::new(),
        }
    }

    pub async fn run(mut self, mut orders: mpsc::UnboundedReceiver<Order>) {
        let replica = self.replica.clone();
        let mut ticks = interval(UPKEEP_PERIOD);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let next_index = count_through(self.applied.position);
            let may_apply = !self.awaits_checkpoint() && !self.is_outdated;
            tokio::select! {
                biased;
                Some(order) = orders.recv() => {
                    if let Some(stopped) = self.obey(order).await {
                        drop(self);
                        let _ = stopped.send(());
                        return;
                    }
                }
                Some(result) = outcome(&mut self.saving) => {
                    self.end_checkpoint(result);
                    if self.awaits_checkpoint() {
                        self.consider_checkpoint();
                    }
                }
                _ = ticks.tick() => {
                    self.release_trims();
                    self.consider_checkpoint();
                }
                end_index = applicable(&replica, next_index), if may_apply => {
                    match replica.wal.read(next_index..end_index, READ_WEIGHT).await {
                        Ok(entries) if !entries.is_empty() => self.apply(entries).await,
                        // The start rule replaces what could not be read.
                        _ => sleep(timing::HEARTBEAT).await,
                    }
                    self.consider_checkpoint();
                }
            }
        }
    }

    async fn apply(&mut self, entries: Vec<Entry>) {
        self.turn.0 = Instant::now();
        let backlog_end = self.replica.state.lock().backlog_end;
        for entry in entries {
            // The write-ahead log checks the same of what it is given.
            let next_index = count_through(self.applied.position);
            assert_eq!(entry.position.index, next_index, "entries are applied once each, in order");
            if !self.replica.can_follow(entry.membership().as_ref()) {
                self.is_outdated = true;
                break;
            }
            self.unsaved_weight += entry.weight();
            let mut gave_way = false;
            if let Some(content) = entry.stamped() {
                self.applied.time = self.applied.time.max(content.time);
                // No reader may see a command from a time that `now` has not reached.
                self.replica.time.lock().reach(self.applied.time);
                if let Some(term) =
                    content.batch.loss_term().filter(|term| *term > self.applied.loss_term)
                {
                    self.machine.apply_loss(content.batch.origin);
                    self.applied.loss_term = term;
                    self.replica.losses.record(term);
                }
                let callers = self.proposals.claim(&content.batch);
                let mut outcomes = Vec::new();
                let is_replay = callers.is_none() && Some(entry.position) <= backlog_end;
                for command in &content.batch.commands {
                    if is_replay {
                        self.machine.replay(self.applied.time, command.clone());
                    } else {
                        let outcome = self.machine.apply(self.applied.time, command.clone());
                        outcomes.extend(callers.is_some().then_some(outcome));
                    }
                    // Each view makes the next copy what it changes, and nobody waits for a backlog's.
                    gave_way |= self.give_way().await && !is_replay;
                }
                self.answers.extend(callers.map(|callers| (callers, outcomes)));
            }
            self.applied.position = Some(entry.position);
            self.applied.membership = entry.membership().or(self.applied.membership.take());
            if gave_way {
                self.publish();
            }
            if self.awaits_checkpoint() {
                break;
            }
        }
        if *self.replica.applied.borrow() != count_through(self.applied.position) {
            self.publish();
        }
        // A backlog is always ready, so the loop above this would not yield by itself.
        if *self.replica.committed.borrow() > count_through(self.applied.position) {
            tokio::task::yield_now().await;
        }
    }

    /// Nothing waits for a checkpoint that may itself need later entries: those that free a full disk,
    /// or that record a loss.
    fn awaits_checkpoint(&self) -> bool {
        self.machine.awaits_checkpoint()
            && self.retry_at.is_none()
            && self.replica.losses.unrecorded().is_none()
    }

    async fn give_way(&mut self) -> bool {
        self.turn.1 += 1;
        let (began, count) = self.turn;
        let is_over = count >= TURN_COMMANDS || (count % 8 == 0 && began.elapsed() >= TURN);
        if is_over {
            tokio::task::yield_now().await;
            self.turn = (Instant::now(), 0);
        }
        is_over
    }

    fn publish(&mut self) {
        if self.replica.losses.unrecorded().is_some() {
            return;
        }
        self.machine.publish();
        self.replica.applied.send_replace(count_through(self.applied.position));
        self.answers.drain(..).for_each(|(callers, outcomes)| callers.tell(outcomes));
    }

    /// Returns whom to tell, if the order was to stop.
    async fn obey(&mut self, order: Order) -> Option<oneshot::Sender<()>> {
        match order {
            Order::Checkpoint(done) => {
                self.save_all().await;
                let _ = done.send(self.saved.clone());
            }
            Order::Manifest(done) => {
                let _ = done.send((self.applied.clone(), self.machine.manifest()));
            }
            // The machine takes what it has and the manifest lacks for lost.
            Order::Fetch((position, _), _, done)
                if count_through(position) <= count_through(self.applied.position) =>
            {
                let error = io::Error::other("the peer is no further than this replica");
                let _ = done.send(std::future::ready(Err(error)).boxed());
            }
            Order::Fetch((_, manifest), from, done) => {
                let fetch = unless_outdated(&self.replica, self.machine.fetch(manifest, from));
                let _ = done.send(fetch.map_ok(|staged| Box::new(staged) as Staged).boxed());
            }
            Order::Install(mark, staged, done) => {
                self.finish_checkpoint().await;
                if mark.position > self.applied.position {
                    self.machine.install(*staged.downcast().expect("this machine staged it"));
                    self.replica.time.lock().reach(mark.time);
                    self.replica.losses.record(mark.loss_term);
                    self.applied = mark;
                    self.proposals.abandon();
                    self.publish();
                }
                self.save_all().await;
                let _ = done.send(());
            }
            Order::Stop(done) => {
                self.finish_checkpoint().await;
                return Some(done);
            }
        }
        None
    }

    fn consider_checkpoint(&mut self) {
        let is_due = match self.retry_at {
            _ if self.saving.is_some() || self.applied.position.is_none() => false,
            _ if !self.replica.may_change_files() => false,
            // A checkpoint publishes when it ends, and nothing may be published before a loss is recorded.
            _ if self.replica.losses.unrecorded().is_some() => false,
            Some(at) => Instant::now() >= at,
            None => self.machine.wants_checkpoint() || self.unsaved_weight >= CHECKPOINT_WEIGHT,
        };
        if is_due {
            self.begin_checkpoint();
        }
    }

    fn begin_checkpoint(&mut self) {
        let (sender, result) = oneshot::channel();
        let trim =
            Trim::new(self.applied.clone(), self.unsaved_weight, self.machine.awaits_erasure());
        let mark = self.applied.encode(self.replica.wal.progress().history);
        let save = self.machine.checkpoint(mark);
        let _task = Task::spawn(save.map(|saved| _ = sender.send(saved)));
        self.saving = Some(Saving { trim, result, _task });
        if self.retry_at.is_none() {
            self.replica.wal.roll();
        }
        self.unsaved_weight = 0;
    }

    fn end_checkpoint(&mut self, result: io::Result<()>) {
        let trim = self.saving.take().expect("a checkpoint was running").trim;
        match &result {
            Ok(()) => {
                self.machine.checkpoint_saved();
                (self.saved, self.retry_at) = (trim.mark.clone(), None);
                self.trims.push(trim);
                self.release_trims();
            }
            Err(error) => {
                tracing::error!(log = self.replica.config.number, %error, "cannot save a checkpoint");
                self.retry_at = Some(Instant::now() + RETRY_MAX);
            }
        }
        self.replica.state.lock().checkpoint_error = result.err().map(|error| error.to_string());
    }

    fn release_trims(&mut self) {
        if let Some(mark) = self.trims.release(|| refill::awaits_refill(&self.replica)) {
            plan_trim(&self.replica, &mark);
        }
    }

    async fn finish_checkpoint(&mut self) {
        if let Some(result) = outcome(&mut self.saving).await {
            self.end_checkpoint(result);
        }
    }

    async fn save_all(&mut self) {
        self.finish_checkpoint().await;
        while self.saved != self.applied {
            if let Some(at) = self.retry_at {
                sleep_until(at).await;
            }
            self.begin_checkpoint();
            self.finish_checkpoint().await;
        }
    }
}

/// The running checkpoint's result, or `None` at once if there is none.
async fn outcome(saving: &mut Option<Saving>) -> Option<io::Result<()>> {
    let result = (&mut saving.as_mut()?.result).await;
    Some(result.unwrap_or_else(|_| Err(io::Error::other("the checkpoint panicked"))))
}

/// Waits for entries from `next_index` on, and says where they end. Only synced entries are
/// applied, so a checkpoint is never ahead of the log.
async fn applicable(replica: &Replica, next_index: u64) -> u64 {
    let mut committed = replica.committed.subscribe();
    let _ = committed.wait_for(|count| *count > next_index).await;
    let held = replica.wal.until(|held| count_through(held.synced) > next_index).await;
    count_through(held.synced).min(*committed.borrow())
}

/// A fetch builds on the present state, so it ends as soon as the replica applies more of its own log.
fn unless_outdated<T>(
    replica: &Replica,
    fetch: BoxFuture<'static, io::Result<T>>,
) -> impl Future<Output = io::Result<T>> + use<T> {
    let mut applied = replica.applied.subscribe();
    let began = *applied.borrow();
    async move {
        tokio::select! {
            biased;
            fetched = fetch => fetched,
            _ = applied.wait_for(|count| *count > began) => {
                Err(io::Error::other("the replica has applied entries since the copy began"))
            }
        }
    }
}

fn plan_trim(replica: &Replica, checkpoint: &Mark) {
    let wait = if replica.peers().is_empty() { Duration::ZERO } else { timing::TRIM_AFTER };
    replica.state.lock().trims.extend(checkpoint.position.map(|at| (Instant::now() + wait, at)));
}

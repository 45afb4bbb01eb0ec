//! The handle that a server holds.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt};
use guildhall_flow::WAIT_LIMIT;
use guildhall_host::{Host, Response, Task};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::timeout;

use guildhall_flow::Unavailable;

use crate::applier::Applier;
use crate::gate::{Report, Stage};
use crate::history::History;
use crate::membership::{Membership, Plan, REPLICAS_MAX};
use crate::next_round::Leaves;
use crate::orders::Order;
use crate::proposals::Proposals;
use crate::reads::{READERS_MAX, Reader};
use crate::replica::{Replica, Service};
use crate::verdict::Doubt;
use crate::wal::{Opened, Wal};
use crate::wire::{Letter, Request, Unreadable};
use crate::{
    Config, Lent, Machine, OpenError, Status, answers, changes, election_timer, leader_watch,
    proposals, reads, refill, rounds, rtt_probe, start, status, time, time_saver,
};

/// One replica of a log. Dropping the last clone stops it as a crash would.
pub struct Log<M: Machine>(Arc<Inner<M>>);

struct Inner<M: Machine> {
    replica: Arc<Replica>,
    proposals: Arc<Proposals<M::Outcome>>,
    readers: mpsc::Sender<Reader>,
    tasks: Mutex<Vec<Task>>,
    /// The applier and the writer, which a shutdown lets finish.
    disk_tasks: Mutex<Vec<Task>>,
}

impl<M: Machine> Clone for Log<M> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<M: Machine> Log<M> {
    /// Reads the log's files and returns, without waiting for peers.
    pub async fn open(host: Host, config: Config, machine: M) -> Result<Self, OpenError> {
        Self::open_in(host, config, machine, None).await
    }

    /// Like [`Log::open`], for a caller that knows the history which the log was `last` in. If the
    /// log's files are gone, the checkpoint may know it only by a name from before a restore.
    pub async fn open_in(
        host: Host,
        config: Config,
        machine: M,
        last: Option<History>,
    ) -> Result<Self, OpenError> {
        config.check()?;
        let (mark, saved) = config.read_mark(machine.opened_mark())?;
        let history = saved.map(|saved| last.filter(|it| it.root == saved.root).unwrap_or(saved));
        let Opened { wal, writer, time } = Wal::open(&host, &config, &mark, history).await?;
        if let Some(version) = wal.last_command().await.and_then(|it| M::newer_format(&it)) {
            return Err(OpenError::NewerFormat { path: config.directory, version });
        }
        let memberships = wal.memberships();
        for placed in memberships.iter().chain(&mark.membership) {
            placed.check_commands(config.command_set)?;
        }
        // Two replicas with one origin would take each other's batches for their own.
        let origin =
            u64::from_le_bytes(host.random.bytes()) << REPLICAS_MAX.ilog2() | config.replica as u64;
        let proposals = Arc::new(Proposals::new(origin));
        let (orders, order_queue) = mpsc::unbounded_channel();
        let (readers, reader_queue) = mpsc::channel(READERS_MAX);
        let on_restart = machine.restarts();
        let replica = Arc::new(Replica::new(host, config, wal, &mark, time, on_restart, orders));
        start::report_damage(&replica);
        let applier = Applier::new(replica.clone(), proposals.clone(), machine, mark);
        let threads = &replica.host.threads;
        let applier = Task(threads.spawn_alone(applier.run(order_queue).boxed()));
        let disk_tasks = Mutex::new(vec![writer, applier]);
        let consensus = [
            start::run(replica.clone()).boxed(),
            election_timer::run(replica.clone()).boxed(),
            changes::run(replica.clone()).boxed(),
            leader_watch::run(replica.clone()).boxed(),
            proposals.clone().run(replica.clone()).boxed(),
            rounds::run(replica.clone()).boxed(),
            reads::run(replica.clone(), reader_queue).boxed(),
            rtt_probe::run(replica.clone()).boxed(),
            proposals::record_losses(replica.clone()).boxed(),
            proposals::record_restarts(replica.clone(), proposals.clone()).boxed(),
            time_saver::run(replica.clone()).boxed(),
        ];
        let mut tasks = Vec::from(consensus.map(|task| Task(threads.spawn_log(task))));
        // A refill runs the machine's own work, which heartbeats must not wait behind.
        tasks.push(Task::spawn(refill::run(replica.clone())));
        let tasks = Mutex::new(tasks);
        Ok(Self(Arc::new(Inner { replica, proposals, readers, tasks, disk_tasks })))
    }

    /// Commits a command of at most [`COMMAND_BYTES_MAX`](crate::COMMAND_BYTES_MAX), and returns
    /// its first outcome once this replica has published it. Across a change of leader it may be
    /// applied more than once. Concurrent proposals are applied in no particular order.
    pub async fn propose(&self, command: Bytes) -> Result<M::Outcome, Unavailable> {
        self.commit(command, Leaves::AtOnce).await
    }

    /// The same, but while the log is busy it waits a few milliseconds, to share a round with others.
    pub async fn propose_with_others(&self, command: Bytes) -> Result<M::Outcome, Unavailable> {
        self.commit(command, Leaves::OnBeat).await
    }

    /// The same, but it waits only while such commands are themselves many.
    pub async fn propose_pressing(&self, command: Bytes) -> Result<M::Outcome, Unavailable> {
        let leaves = if self.0.replica.writes.press() { Leaves::AtOnce } else { Leaves::OnBeat };
        self.commit(command, leaves).await
    }

    async fn commit(&self, command: Bytes, leaves: Leaves) -> Result<M::Outcome, Unavailable> {
        self.admit_write()?;
        let outcome = self.0.proposals.add(&self.0.replica, command, leaves);
        outcome.ok_or(Unavailable)?.await.map_err(|_| Unavailable)
    }

    /// As [`Log::propose`], but `deliver` takes the command to the replica that leads, and says whether
    /// that has [committed it](Log::commit_lent). So the caller can order commands across replicas.
    pub async fn lend<F: Future<Output = bool>>(
        &self,
        command: Bytes,
        deliver: impl Fn(usize, Lent) -> F,
    ) -> Result<M::Outcome, Unavailable> {
        self.admit_write()?;
        (command.len() <= crate::COMMAND_BYTES_MAX).then_some(()).ok_or(Unavailable)?;
        self.0.proposals.lend(&self.0.replica, command, deliver).await.ok_or(Unavailable)
    }

    /// Commits and applies a command, if this replica leads. They take their places as they are first polled.
    pub async fn commit_lent(&self, lent: Lent) -> Result<(), Unavailable> {
        self.admit()?;
        self.0
            .replica
            .while_serving(proposals::commit_lent(&self.0.replica, lent))
            .await
            .ok_or(Unavailable)
    }

    /// Waits until this replica has published every command that any replica had published when
    /// the call began. It asks a quorum, and trusts no clock.
    pub async fn confirm(&self) -> Result<(), Unavailable> {
        self.admit()?;
        let (reader, confirmed) = oneshot::channel();
        self.0.readers.try_send(reader).map_err(|_| Unavailable)?;
        confirmed.await.map_err(|_| Unavailable)
    }

    /// Whether this replica has caught up since its start, and has applied each [restart](crate::Restarts) that it knows of.
    pub fn is_start_settled(&self) -> bool {
        self.0.replica.state.lock().has_caught_up && self.0.replica.restarts.unrecorded().is_none()
    }

    /// Whether this replica has heard of a restart that it has yet to apply.
    pub fn awaits_restart(&self) -> bool {
        self.0.replica.restarts.unrecorded().is_some()
    }

    /// As [`Log::confirm`], and with the command for any restart before the call.
    pub async fn confirm_start(&self) -> Result<(), Unavailable> {
        self.confirm().await?;
        let replica = &self.0.replica;
        replica.while_serving(replica.restarts.until_recorded().map(Some)).await.ok_or(Unavailable)
    }

    /// Whether this process was started in a restart.
    pub fn has_found_restart(&self) -> bool {
        self.0.replica.state.lock().restart.is_some()
    }

    /// Whether some voter of that restart had not stopped in good order.
    pub fn has_found_crash(&self) -> bool {
        self.0.replica.state.lock().restart == Some(crate::Origin::Unclean)
    }

    /// Returns once calls are no longer refused outright.
    pub async fn until_serving(&self) {
        self.0.replica.until_service(|service| service != Service::Refusing).await;
    }

    /// When it last stopped refusing callers.
    pub fn returned_at(&self) -> Option<tokio::time::Instant> {
        *self.0.replica.returned_at.lock()
    }

    /// The agreed time in Unix seconds. It follows two replicas' clocks, but not through a leap
    /// that nobody has confirmed. It never falls or stands still, is never below the time of a
    /// published command, and advances without entries. It is 0 until anything is known.
    pub fn now(&self) -> u32 {
        self.0.replica.now()
    }

    /// The time that the clocks claim, while they are further ahead of [`Self::now`] than is
    /// believed, or while the third clock disputes their leap. The real time may be either.
    pub fn unconfirmed_time(&self) -> Option<u32> {
        self.0.replica.time.lock().unconfirmed(self.0.replica.host.clock.wall())
    }

    /// The latest that the real time may be.
    pub fn latest_time(&self) -> u32 {
        self.unconfirmed_time().unwrap_or(0).max(self.now())
    }

    /// The time and all doubts about it, for a log that is [laid out](crate::lay_out) from a backup.
    pub fn time_to_save(&self) -> time::SavedTime {
        self.0.replica.time.lock().as_of_now(self.0.replica.host.clock.wall())
    }

    /// Takes the operator's word that it is about `time`. Returns whether the clocks say so too, in
    /// which case they are believed from here on. That is durable once a later proposal commits.
    pub fn confirm_time(&self, time: u32) -> bool {
        self.0.replica.time.lock().confirm(self.0.replica.host.clock.wall(), time)
    }

    /// The spans of time that ended in a leap, up to the last call of [`Self::now`]. A command that
    /// bears a time within one may have been made as late as its end.
    pub fn leaps(&self) -> Vec<Range<u32>> {
        self.0.replica.time.lock().leaps()
    }

    /// The start of such a span that has not ended yet.
    pub fn doubted_since(&self) -> Option<u32> {
        self.0.replica.time.lock().doubted_since()
    }

    /// What the time has leapt over after a stop of all replicas, without the operator's word for it, up
    /// to the last call of [`Self::now`]. Earlier commands may not have aged by that much.
    pub fn outages(&self) -> Vec<Range<u32>> {
        self.0.replica.time.lock().outages.spans().to_vec()
    }

    /// Takes another server's word that it is `time`, after a stop. Clocks that say so too are
    /// followed at once, and those that are far ahead of it are not.
    pub fn hear_witness(&self, time: u32) {
        self.0.replica.time.lock().hear_witness(self.0.replica.host.clock.wall(), time);
    }

    /// The latest time that something made by another server may bear.
    pub fn time_limit(&self) -> u32 {
        self.now().saturating_add(time::FOREIGN_LEAD_S_MAX)
    }

    /// Whether this replica's files are whole and no copy.
    pub fn is_whole(&self) -> bool {
        let held = self.0.replica.wal.progress();
        held.is_original() && !held.damaged
    }

    /// What a peer that cannot open its files needs for [`may_refill`](crate::may_refill).
    pub fn report(&self) -> Report {
        answers::own_report(&self.0.replica)
    }

    /// The newest membership that this replica knows of, with the addresses that it goes by.
    pub fn membership(&self) -> Membership {
        self.0.replica.known_membership()
    }

    /// The newest that it knows to be committed, as that was recorded.
    pub fn committed_membership(&self) -> Arc<Membership> {
        self.0.replica.wal.memberships().committed.membership
    }

    /// Returns at the next change of either.
    pub fn membership_changed(&self) -> impl Future<Output = ()> + use<M> {
        let mut memberships = self.0.replica.wal.watch_memberships();
        async move { drop(memberships.changed().await) }
    }

    /// Records `plan`, which the leader then carries out. It fails if a later one was recorded.
    pub async fn arrange(&self, plan: Plan) -> Result<(), Unavailable> {
        changes::arrange(&self.0.replica, plan).await.ok_or(Unavailable)
    }

    /// The newest set of commands that this replica knows to be [switched on](Self::switch_on).
    pub fn switched_on(&self) -> u32 {
        self.0.replica.wal.switched_on()
    }

    /// Whether commands of `set` may be proposed. It is switched on now if every member answers that it
    /// can apply them. From then on no replica runs a release that cannot.
    pub async fn switch_on(&self, set: u32) -> Result<bool, Unavailable> {
        crate::switch::ask(&self.0.replica, set).boxed().await.ok_or(Unavailable)
    }

    /// Takes the operator's word that these replicas are lost for good, so that a log with no leader
    /// goes on without them. One that answers all the same is not given up.
    pub fn give_up(&self, replicas: BTreeSet<usize>) {
        let own = self.0.replica.config.replica;
        let state = &mut *self.0.replica.state.lock();
        state.lost = replicas.into_iter().filter(|it| *it != own).collect();
        state.lost_at = tokio::time::Instant::now();
    }

    /// Has the voters put in order and passes the lead on, so that a stop holds nobody up.
    pub async fn prepare_stop(&self) {
        changes::prepare_stop(&self.0.replica).await;
        self.step_down().await;
    }

    /// Waits until this replica has met its peers in another history than `known`, and returns that.
    pub async fn history_after(&self, known: Option<History>) -> History {
        let Replica { has_started, wal, .. } = &*self.0.replica;
        let _ = has_started.subscribe().wait_for(|has_started| *has_started).await;
        let history = wal.until(|held| held.history != known).await.history;
        history.expect("a replica that has passed the gate has a history")
    }

    /// Waits until the machine may rewrite its files. It may not while this replica is on a copy that
    /// has not been let in, or differs from a peer: the operator may yet take that start back.
    pub async fn until_may_change_files(&self) {
        self.0.replica.until_may_change_files().await;
    }

    /// The history that this replica holds, unless it is empty.
    pub fn history(&self) -> Option<History> {
        self.0.replica.wal.progress().history
    }

    /// Takes the operator's yes to `doubt`, for the start that is under way.
    pub fn settle(&self, doubt: Doubt) {
        let mut state = self.0.replica.state.lock();
        if state.gate.stage() == Stage::Asking {
            state.settled.insert(doubt);
        }
    }

    /// Waits until this replica has stopped by itself, and says why. Its process should then end.
    pub async fn failure(&self) -> String {
        let mut failure = self.0.replica.failure.subscribe();
        let reason = failure.wait_for(Option::is_some).await.expect("the sender is in self");
        reason.clone().unwrap_or_default()
    }

    /// Waits until this replica has stopped because its leader lacks entries that were committed here. The
    /// voters' disks have then gone back, and the machine's state is of no use.
    pub async fn until_cut_off(&self) {
        let _ = self.0.replica.cut_off.subscribe().wait_for(|it| *it).await;
    }

    /// Whether this replica believes that it leads. Two may believe so for a moment.
    pub fn leads(&self) -> watch::Receiver<bool> {
        self.0.replica.leads.subscribe()
    }

    /// As [`Self::leads`], and also for a few seconds while its followers are late and it knows of no
    /// later election. It is for long work, which would never end if each late answer began it anew.
    pub fn may_still_lead(&self) -> watch::Receiver<bool> {
        self.0.replica.may_still_lead.subscribe()
    }

    /// Whether this replica leads a follower that is fetching its state.
    pub fn awaits_refill(&self) -> bool {
        refill::awaits_refill(&self.0.replica)
    }

    /// Zero unless this replica's link is full, or those of all its fellows are.
    pub fn queueing(&self) -> watch::Receiver<crate::Queueing> {
        self.0.replica.queueing.subscribe()
    }

    /// The longest that a write to the log's files has taken in the last `span`, of up to 10 s.
    pub fn longest_write(&self, span: Duration) -> Duration {
        self.0.replica.wal.longest_write(span)
    }

    /// Returns once a write of entries is slow, as the last was too, or has taken a second.
    pub async fn until_disk_lags(&self) {
        self.0.replica.wal.lags.notified().await;
    }

    /// Gives [`Self::longest_write`] something to measure, if this replica takes part in the log.
    pub fn try_disk(&self) {
        if self.0.replica.raft().is_some() {
            self.0.replica.wal.try_disk();
        }
    }

    /// For the operator only, since indexes reveal how active a server is.
    pub fn status(&self) -> Status {
        status::status(&self.0.replica)
    }

    /// The refill, if it keeps failing.
    pub fn failing_duties(&self) -> Vec<guildhall_host::FailingDuty> {
        self.0.replica.duties.failing()
    }

    /// Answers a peer's request, given without its first byte.
    pub fn handle(&self, message: Bytes) -> Response {
        answers::respond(self.0.replica.clone(), message).flatten_stream().boxed()
    }

    /// Takes a message that is refused for its wire version, so that its sender does not pass for dead.
    pub fn hear_of_other_release(&self, message: &[u8]) {
        if let Err(Unreadable::OtherRelease { from }) = Letter::<Request>::decode(message) {
            self.0.replica.hear_of(from, None);
        }
    }

    /// Keeps this replica out of the log, as a failing disk would, until it is called with `None`.
    pub fn suspend(&self, reason: Option<String>) {
        self.0.replica.wal.suspend(reason);
        self.0.replica.reconsider.notify_one();
    }

    /// Writes the log's index anew, and its last segment if that has no entries. Segments with
    /// entries go after the machine's next checkpoint.
    pub fn renew_files(&self) {
        self.0.replica.wal.rewrite();
    }

    /// Passes leadership on if a follower can take it, and declines it for the next half minute.
    pub async fn step_down(&self) {
        election_timer::step_down(&self.0.replica).await;
    }

    /// Fails all calls, lets running writes finish, and drops the machine.
    pub async fn shutdown(&self) {
        let Inner { replica, proposals, tasks, disk_tasks, .. } = &*self.0;
        let raft = replica.stop();
        proposals.close();
        tasks.lock().clear();
        let finish = async {
            if let Some(raft) = raft {
                let _ = raft.shutdown().await;
            }
            if replica.order(Order::Stop).await.is_some() && replica.may_change_files() {
                replica.wal.pin();
                replica.wal.sync().await;
            }
        };
        let _ = timeout(WAIT_LIMIT, finish).await;
        disk_tasks.lock().clear();
    }

    fn admit_write(&self) -> Result<(), Unavailable> {
        if self.0.replica.is_bereft() { Err(Unavailable) } else { self.admit() }
    }

    fn admit(&self) -> Result<(), Unavailable> {
        if self.0.replica.service() == Service::Refusing { Err(Unavailable) } else { Ok(()) }
    }
}

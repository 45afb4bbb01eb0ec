//! What the tasks of one replica share, and whether it can serve its callers.

mod calls;
mod follower;
mod members;
mod raft_types;
mod rest;
mod state;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use guildhall_flow::{CALL_LIMIT, UPKEEP_PERIOD};
use guildhall_host::Host;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot, watch};
use tokio::time::{Instant, sleep, timeout};

pub use self::calls::CallError;
pub use self::follower::Follower;
pub use self::raft_types::{Commits, Raft, Types};
pub use self::state::State;
use crate::beat::{self, Beat};
use crate::contacts::Contacts;
use crate::delays::{Delays, Queueing};
use crate::echoes::Echoes;
use crate::entry::{Ballot, Mark, count_through};
use crate::gate::{Gate, Stage};
use crate::loss::Findings;
use crate::machine::Restarts;
use crate::membership::REPLICAS_MAX;
use crate::next_round::NextRound;
use crate::orders::Order;
use crate::strangers::Strangers;
use crate::time::{AgreedTime, SavedTime};
use crate::wal::Wal;
use crate::{Config, timing};

/// The pause before a leader that refused is asked again.
const RETRY: Duration = Duration::from_millis(5);

/// `state` is locked before `time`, `contacts` or `strangers`, and those before anything in `wal`.
pub struct Replica {
    pub host: Host,
    pub config: Config,
    pub wal: Arc<Wal>,
    pub state: Mutex<State>,
    pub time: Mutex<AgreedTime>,
    pub losses: Findings,
    pub restarts: Findings,
    pub on_restart: Option<Arc<dyn Restarts>>,
    pub strangers: Mutex<Strangers>,
    pub echoes: Echoes,
    pub next_round: NextRound,
    /// Counts the whole log's commands.
    pub writes: Beat,
    /// Why this replica has stopped by itself.
    pub failure: watch::Sender<Option<String>>,
    /// Whether it has stopped because its leader [lacks](crate::cut_off) what was committed here.
    pub cut_off: watch::Sender<bool>,
    /// Whether it has ever passed the gate.
    pub has_started: watch::Sender<bool>,
    /// Whether a peer's call to this replica's address has come here, since it last left Raft.
    pub is_called: watch::Sender<bool>,
    pub leads: watch::Sender<bool>,
    pub may_still_lead: watch::Sender<bool>,
    /// How many entries are known to be committed.
    pub committed: watch::Sender<u64>,
    /// How many are applied and published.
    pub applied: watch::Sender<u64>,
    /// A leader that has trimmed this many entries, not all of which are here.
    pub lacking: watch::Sender<Option<(usize, u64)>>,
    pub duties: guildhall_host::Duties,
    /// Held while Raft installs a peer's state, which a restart of Raft must not interrupt.
    pub installing: tokio::sync::Mutex<()>,
    /// Held while a peer is asked for a trial vote.
    pub trials: [tokio::sync::Mutex<()>; REPLICAS_MAX],
    /// A peer that asks where this replica stands is up, so it is worth asking back at once.
    pub peer_started: [Notify; REPLICAS_MAX],
    /// Tells the election timer that its plans are out of date.
    pub reconsider: Notify,
    /// Tells a leader to look whether the membership should change.
    pub review: Notify,
    /// A follower has acknowledged entries.
    pub acknowledged: Notify,
    /// Starts the round-trip probe.
    pub call_was_slow: Notify,
    /// What that has found.
    pub queueing: watch::Sender<Queueing>,
    /// A peer that is up has been heard by then, so a stranger among them has shown.
    peers_heard_at: Instant,
    contacts: Mutex<Contacts>,
    service: watch::Sender<Service>,
    /// When it last stopped refusing callers.
    pub returned_at: Mutex<Option<Instant>>,
    orders: mpsc::UnboundedSender<Order>,
}

/// What happens to a caller now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    Through(Route),
    /// A leader may turn up in a moment.
    Waiting,
    Refusing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub leader: usize,
    pub term: u64,
}

impl Service {
    pub fn route(self) -> Option<Route> {
        if let Self::Through(route) = self { Some(route) } else { None }
    }
}

impl Replica {
    pub fn new(
        host: Host,
        config: Config,
        wal: Arc<Wal>,
        mark: &Mark,
        time: Option<SavedTime>,
        on_restart: Option<Arc<dyn Restarts>>,
        orders: mpsc::UnboundedSender<Order>,
    ) -> Self {
        let state = State {
            gate: Gate::default(),
            raft: None,
            has_caught_up: false,
            restart: None,
            backlog_end: None,
            ballot: Ballot::spent(wal.ballot().term),
            contact_at: None,
            served_at: Instant::now(),
            leased_at: None,
            leader_gone_at: None,
            wanted_at: Instant::now(),
            next_heartbeat_at: None,
            campaign_after: Instant::now(),
            deferrals: 0,
            outrun: None,
            ballot_sync_time: Duration::ZERO,
            delays: Delays::default(),
            is_saving_ballot: false,
            is_handing_over: false,
            resigned_until: None,
            refilling: false,
            stopped: false,
            complaints: Default::default(),
            followers: Default::default(),
            leader_holds: None,
            starts: [0; REPLICAS_MAX],
            plan: None,
            hurried_until: None,
            late: <_>::default(),
            unanswering: <_>::default(),
            sought_at: [None; REPLICAS_MAX],
            lost: <_>::default(),
            lost_at: Instant::now(),
            trims: VecDeque::new(),
            trim_through: None,
            elections: 0,
            checkpoint_error: None,
            damage_found: None,
            doubt: None,
            settled: <_>::default(),
        };
        let is_alone = wal.is_sole_voter() && config.members.len() == 1;
        Self {
            contacts: Mutex::new(Contacts::new(&config.members)),
            review: Notify::new(),
            acknowledged: Notify::new(),
            cut_off: watch::Sender::new(false),
            time: Mutex::new(AgreedTime::new(is_alone, mark.time, time)),
            losses: Findings::new(mark.loss_term),
            restarts: Findings::new(0),
            on_restart,
            strangers: Mutex::default(),
            next_round: NextRound::default(),
            writes: Beat::default(),
            echoes: Echoes::default(),
            failure: watch::Sender::new(None),
            is_called: watch::Sender::new(false),
            host,
            config,
            wal,
            state: Mutex::new(state),
            has_started: watch::Sender::new(false),
            leads: watch::Sender::new(false),
            may_still_lead: watch::Sender::new(false),
            committed: watch::Sender::new(count_through(mark.position)),
            applied: watch::Sender::new(count_through(mark.position)),
            lacking: watch::Sender::new(None),
            duties: <_>::default(),
            installing: tokio::sync::Mutex::new(()),
            trials: Default::default(),
            peer_started: Default::default(),
            reconsider: Notify::new(),
            call_was_slow: Notify::new(),
            queueing: <_>::default(),
            peers_heard_at: Instant::now() + timing::HEAR_PEERS,
            service: watch::Sender::new(Service::Waiting),
            returned_at: Mutex::default(),
            orders,
        }
    }

    /// Raft, unless this replica should keep out of it: a leader with a failing disk falls silent.
    pub fn raft(&self) -> Option<Raft> {
        self.state.lock().raft.clone().filter(|_| self.wal.trouble().is_none())
    }

    /// A start that the operator may take back must leave the files as it found them: one beside a
    /// stranger, or on a copy. But a replica that only waits for a dead peer has text to erase.
    pub fn may_change_files(&self) -> bool {
        let held = self.wal.progress();
        let only_waits = !held.is_copy && Instant::now() >= self.peers_heard_at;
        !held.is_kept_out && (*self.has_started.borrow() || only_waits)
    }

    pub async fn until_may_change_files(&self) {
        let mut has_started = self.has_started.subscribe();
        while !self.may_change_files() {
            let _ = timeout(UPKEEP_PERIOD, has_started.changed()).await;
        }
    }

    pub fn now(&self) -> u32 {
        self.time.lock().now(self.host.clock.wall())
    }

    pub fn service(&self) -> Service {
        *self.service.borrow()
    }

    pub fn beat_of(&self, callers: &Beat) -> Option<Duration> {
        let distance = self.state.lock().delays.distance();
        callers.period(distance)
    }

    /// Ends at the next beat, if `callers` keep to any.
    pub fn next_beat(&self, callers: &Beat) -> Option<BoxFuture<'static, ()>> {
        let wait = beat::until_next(self.host.clock.wall(), self.beat_of(callers)?);
        Some(self.host.threads.sleep_precisely(wait))
    }

    pub fn commit(&self, count: u64) {
        self.wal.note_committed(count);
        self.committed
            .send_if_modified(|known| std::mem::replace(known, count.max(*known)) < count);
    }

    /// Has the applier do something between two entries. `None` if it has stopped.
    pub async fn order<T>(&self, order: impl FnOnce(oneshot::Sender<T>) -> Order) -> Option<T> {
        let (sender, result) = oneshot::channel();
        self.orders.send(order(sender)).ok()?;
        result.await.ok()
    }

    pub async fn save_ballot(&self, ballot: Ballot) {
        let began = Instant::now();
        self.wake();
        self.state.lock().is_saving_ballot = true;
        self.wal.save_ballot(ballot).await;
        self.update(|state| {
            state.ballot = ballot;
            state.leader_gone_at.take_if(|_| ballot.elected);
            (state.is_saving_ballot, state.is_handing_over) = (false, false);
            state.ballot_sync_time = began.elapsed().min(timing::DISK_STALL / 4);
            (state.followers, state.complaints, state.plan) = Default::default();
            state.elections += u64::from(ballot.elected);
            // It has only heard of that term, and would make the better leader.
            if state.outrun != Some(ballot) {
                state.leave_time_for_election();
            }
        });
        if let Some(leader) = ballot.leader() {
            tracing::info!(
                log = self.config.number,
                term = ballot.term,
                leader,
                "a leader is known"
            );
        }
    }

    /// Changes the state, and tells callers what follows from that and from the passing of time.
    pub fn update<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let state = &mut *self.state.lock();
        let result = change(state);
        let now = Instant::now();
        state.has_caught_up |= state.gate.stage() == Stage::Open;
        if self.is_sole_voter() && self.wal.trouble().is_none() {
            (state.contact_at, state.served_at) = (Some(now), now);
        }
        let route = state.ballot.leader().map(|leader| Route { leader, term: state.ballot.term });
        let service = match route.filter(|_| state.is_caught_up()) {
            _ if state.stopped
                || now >= state.served_at + state.delays.patience(timing::REFUSE_AFTER) =>
            {
                Service::Refusing
            }
            Some(route) => Service::Through(route),
            None => Service::Waiting,
        };
        let leads = service.route().is_some_and(|route| route.leader == self.config.replica)
            && state.overdue_at().is_some_and(|at| now < at);
        let may_lead = !state.stopped
            && state.is_caught_up()
            && route.is_some_and(|route| route.leader == self.config.replica)
            && state.overdue_at().is_some_and(|at| now < at + timing::ROUND_TRIP_MAX);
        if self.service() == Service::Refusing && service != Service::Refusing {
            *self.returned_at.lock() = Some(now);
        }
        self.service.send_if_modified(|old| std::mem::replace(old, service) != service);
        self.leads.send_if_modified(|old| std::mem::replace(old, leads) != leads);
        self.may_still_lead.send_if_modified(|old| std::mem::replace(old, may_lead) != may_lead);
        result
    }

    /// Ends all service for good, and hands over Raft if it ran.
    pub fn stop(&self) -> Option<Raft> {
        self.update(|state| {
            state.stopped = true;
            state.raft.take()
        })
    }

    /// Stops for a reason that only a new process can get past, unless it was stopping anyway.
    pub fn fail(&self, reason: String) {
        if !self.state.lock().stopped {
            tracing::error!(log = self.config.number, reason, "the log has failed");
            self.stop();
            self.failure.send_replace(Some(reason));
        }
    }

    pub async fn until_service(&self, mut holds: impl FnMut(Service) -> bool) -> Service {
        let mut service = self.service.subscribe();
        *service.wait_for(|service| holds(*service)).await.expect("the sender is in self")
    }

    /// Runs work that callers wait for, unless they should rather go to another replica.
    pub async fn while_serving<T>(&self, work: impl Future<Output = Option<T>>) -> Option<T> {
        tokio::select! {
            biased;
            _ = self.until_service(|service| service == Service::Refusing) => None,
            result = timeout(CALL_LIMIT, work) => result.ok()?,
        }
    }

    /// Repeats `attempt` until it works. An attempt is given up as soon as the leader changes.
    pub async fn through_leader<T, F>(&self, attempt: impl Fn(Route) -> F) -> T
    where
        F: Future<Output = Option<T>>,
    {
        loop {
            let service = self.until_service(|service| service.route().is_some()).await;
            let insist = async {
                loop {
                    self.wake();
                    match attempt(service.route().expect("it was waited for")).await {
                        Some(value) => return value,
                        None => sleep(RETRY).await,
                    }
                }
            };
            tokio::select! {
                biased;
                value = insist => return value,
                _ = self.until_service(|now| now != service) => {}
            }
        }
    }
}

//! Replicas in a simulated world, and a checker of what their callers are told.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use guildhall_host::{Handler, Incoming, Random, Response, Task};
use guildhall_log::{
    Config, Doubt, Duty, Log, OpenError, REPLICAS_MAX, Status, Unavailable, voters_at,
};
use guildhall_testhost::{Node, World};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::ledger::{LOSS, Ledger, Line, Window};

pub const KEY: [u8; 32] = [7; 32];
/// A command with this text may wait for a beat.
pub const PATIENT: &[u8] = b"patient";
/// One with this text waits only if there are many.
pub const PRESSING: &[u8] = b"pressing";

thread_local! {
    /// How many requests the replicas of this test have received.
    pub static REQUESTS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

#[derive(Clone)]
pub struct Process {
    pub log: Log<Ledger>,
    pub window: Arc<Mutex<Window>>,
}

impl Handler for Process {
    fn handle(self: Arc<Self>, request: Incoming) -> Response {
        REQUESTS.set(REQUESTS.get() + 1);
        self.log.handle(request.body.slice(1..))
    }
}

pub struct Cluster {
    pub world: World,
    pub number: u8,
    /// How many logs each replica believes its server to have.
    /// Whether the operator says at each start that empty disks are meant.
    pub is_attended: Mutex<bool>,
    pub logs: Mutex<[u8; REPLICAS_MAX]>,
    pub addresses: Mutex<Vec<Arc<str>>>,
    pub learners: Mutex<BTreeSet<usize>>,
    /// A letter for each of the first replicas.
    pub zones: Mutex<&'static str>,
    pub command_sets: Mutex<[u32; REPLICAS_MAX]>,
    pub checkpoint_every: Mutex<Option<usize>>,
    /// In place of each host's own, from its next start.
    pub random: Mutex<Option<Arc<dyn Random>>>,
    processes: Mutex<[Option<Process>; REPLICAS_MAX]>,
    pub record: Mutex<Record>,
}

#[derive(Default)]
pub struct Record {
    next_id: u64,
    /// Each acknowledged command's line number and line, and when it was acknowledged.
    pub acknowledged: Vec<(usize, Line, Instant)>,
    /// The most lines that any caller has seen.
    seen_lines: usize,
    pub violations: Vec<String>,
    /// Whether the test has left fewer than two replicas with data of their own.
    pub expects_loss: bool,
}

impl Record {
    /// For a test that rolls the whole cluster back on purpose.
    pub fn forget_after(&mut self, lines: usize) {
        self.acknowledged.truncate(lines);
        self.seen_lines = lines;
    }
}

impl Cluster {
    pub fn new(seed: u64, replicas: usize, number: u8) -> Arc<Self> {
        let world = World::new(seed);
        world.set_delay(ms(0), ms(1));
        Arc::new(Self {
            world,
            number,
            is_attended: Mutex::new(true),
            logs: Mutex::new([3; REPLICAS_MAX]),
            addresses: Mutex::new((0..replicas).map(|index| format!("r{index}").into()).collect()),
            learners: Mutex::default(),
            zones: Mutex::default(),
            command_sets: Mutex::new([1; REPLICAS_MAX]),
            checkpoint_every: Mutex::default(),
            random: Mutex::default(),
            processes: Mutex::default(),
            record: Mutex::default(),
        })
    }

    /// Three replicas of log 0, led by replica 0.
    pub async fn running(seed: u64) -> Arc<Self> {
        let cluster = Self::new(seed, 3, 0);
        cluster.start_all().await;
        assert_eq!(cluster.leader().await, 0);
        cluster.until_all_vote().await;
        cluster
    }

    /// Waits until each replica knows that all are voters, and what commands they have.
    pub async fn until_all_vote(&self) {
        let knows = |replica| {
            let membership = self.log(replica).committed_membership();
            membership.command_set() > 0 && self.replicas().eq(membership.voters.iter().copied())
        };
        until("all to vote", || self.replicas().all(knows)).await;
    }

    pub fn replicas(&self) -> std::ops::Range<usize> {
        0..self.addresses.lock().len()
    }

    pub fn node(&self, replica: usize) -> Node {
        self.world.node(&self.addresses.lock()[replica])
    }

    pub fn process(&self, replica: usize) -> Option<Process> {
        self.processes.lock()[replica].clone()
    }

    pub fn log(&self, replica: usize) -> Log<Ledger> {
        self.process(replica).expect("the replica runs").log
    }

    pub fn status(&self, replica: usize) -> Status {
        self.log(replica).status()
    }

    pub fn lines(&self, replica: usize) -> Vec<Line> {
        self.process(replica).expect("the replica runs").window.lock().published.clone()
    }

    pub fn config(&self, replica: usize) -> Config {
        let mut members = voters_at(self.addresses.lock().iter().map(|it| &**it));
        self.learners
            .lock()
            .iter()
            .for_each(|it| members.get_mut(it).unwrap().duty = Duty::Learner);
        for (member, zone) in members.values_mut().zip(self.zones.lock().chars()) {
            member.zone = Some(zone.into());
        }
        let (logs, directory) = (self.logs.lock()[replica], "/log".into());
        let command_set = self.command_sets.lock()[replica];
        Config { number: self.number, logs, server: KEY, replica, members, command_set, directory }
    }

    pub async fn try_start(&self, replica: usize) -> Result<(), OpenError> {
        self.start_with(self.config(replica)).await
    }

    pub async fn start_with(&self, config: Config) -> Result<(), OpenError> {
        let replica = config.replica;
        self.kill(replica);
        let mut host = self.node(replica).start(Some(KEY));
        host.random = self.random.lock().clone().unwrap_or(host.random);
        let ledger = Ledger::open(&host);
        let window = ledger.window.clone();
        window.lock().checkpoint_every = *self.checkpoint_every.lock();
        let process = Process { log: Log::open(host, config, ledger).await?, window };
        if *self.is_attended.lock() {
            [Doubt::New, Doubt::Loss].into_iter().for_each(|doubt| process.log.settle(doubt));
        }
        self.node(replica).serve(Arc::new(process.clone()));
        self.processes.lock()[replica] = Some(process);
        Ok(())
    }

    pub async fn start(&self, replica: usize) {
        self.try_start(replica).await.unwrap();
    }

    pub async fn start_all(&self) {
        for replica in self.replicas() {
            self.start(replica).await;
        }
    }

    pub fn kill(&self, replica: usize) {
        self.node(replica).kill();
        self.processes.lock()[replica] = None;
    }

    pub fn set_checkpoint_every(&self, count: usize) {
        *self.checkpoint_every.lock() = Some(count);
        for process in self.processes.lock().iter().flatten() {
            process.window.lock().checkpoint_every = Some(count);
        }
    }

    /// Waits until exactly one replica leads.
    pub async fn leader(&self) -> usize {
        let leads =
            |replica: &usize| self.process(*replica).is_some_and(|p| *p.log.leads().borrow());
        until("one leader", || self.replicas().filter(leads).count() == 1).await;
        self.replicas().find(leads).unwrap()
    }

    pub async fn propose(&self, replica: usize, text: &[u8]) -> Result<Line, Unavailable> {
        let Process { log, window } = self.process(replica).ok_or(Unavailable)?;
        let id = {
            let mut record = self.record.lock();
            record.next_id += 1;
            record.next_id
        };
        let command = Bytes::from([&id.to_le_bytes()[..], text].concat());
        let number = match text {
            PATIENT => log.propose_with_others(command).await?,
            PRESSING => log.propose_pressing(command).await?,
            _ => log.propose(command).await?,
        };
        let line = window.lock().published[number];
        let mut record = self.record.lock();
        if line.0 != id || log.now() < line.1 {
            record.violations.push(format!("command {id} got {line:?} at time {}", log.now()));
        }
        record.acknowledged.push((number, line, Instant::now()));
        record.seen_lines = record.seen_lines.max(number + 1);
        Ok(line)
    }

    pub async fn confirm(&self, replica: usize) -> Result<(), Unavailable> {
        let Process { log, window } = self.process(replica).ok_or(Unavailable)?;
        let expected = self.record.lock().seen_lines;
        log.confirm().await?;
        let (count, mut record) = (window.lock().published.len(), self.record.lock());
        if count < expected {
            record
                .violations
                .push(format!("stale: {replica} confirmed {count} of {expected} lines"));
        }
        record.seen_lines = record.seen_lines.max(count);
        Ok(())
    }

    pub async fn write(&self, replica: usize, count: usize) {
        for _ in 0..count {
            let (began, result) = (Instant::now(), self.propose(replica, b"").await);
            assert!(result.is_ok(), "after {:?}: {:?}", began.elapsed(), self.status(replica));
        }
    }

    /// Pauses the leader, and times a write on the next replica, which must not be refused.
    pub async fn time_failover(&self) -> Duration {
        let (leader, began) = (self.leader().await, Instant::now());
        self.node(leader).pause();
        self.write((leader + 1) % 3, 1).await;
        began.elapsed()
    }

    /// A writer and a reader on each replica, which go on until the tasks are dropped.
    pub fn load(self: &Arc<Self>, pause: Duration) -> Vec<Task> {
        let caller = |(replica, writes): (usize, bool)| {
            let cluster = self.clone();
            Task::spawn(async move {
                loop {
                    match writes {
                        true => _ = cluster.propose(replica, b"").await,
                        false => _ = cluster.confirm(replica).await,
                    }
                    sleep(pause).await;
                }
            })
        };
        self.replicas()
            .flat_map(|replica| [(replica, true), (replica, false)])
            .map(caller)
            .collect()
    }

    /// Lets every running replica catch up, and says what is wrong with the whole run.
    pub async fn violations(&self) -> Vec<String> {
        let running: Vec<_> = self.replicas().filter(|r| self.process(*r).is_some()).collect();
        let (mut found, mut served) = (BTreeSet::new(), Vec::new());
        for replica in running {
            match insist(async || self.propose(replica, b"").await.map(drop)).await {
                true => served.push(replica),
                false => _ = found.insert(format!("stuck: {replica}: {:?}", self.status(replica))),
            }
        }
        // Callers may still be writing, and a replica owes only what came before it confirms.
        let acknowledged = self.record.lock().acknowledged.clone();
        for replica in &served {
            if !insist(async || self.confirm(*replica).await).await {
                found.insert(format!("stuck: {replica} cannot confirm"));
            }
            let (lines, first) = (self.lines(*replica), self.lines(served[0]));
            if lines.iter().zip(&first).any(|(one, other)| one != other) {
                found.insert(format!("forked: replica {replica} differs from {}", served[0]));
            }
            let is_recorded = lines.iter().any(|(id, _)| *id == LOSS);
            if is_recorded != self.record.lock().expects_loss {
                found.insert(format!("replica {replica} has recorded a loss: {is_recorded}"));
            }
            if !lines.is_sorted_by_key(|(_, time)| *time) {
                found.insert(format!("time fell on replica {replica}"));
            }
            if let Some((_, line, _)) =
                acknowledged.iter().find(|(at, line, _)| lines.get(*at) != Some(line))
            {
                found.insert(format!("lost: replica {replica} lacks command {}", line.0));
            }
        }
        found.extend(self.record.lock().violations.iter().take(3).cloned());
        found.into_iter().collect()
    }

    pub async fn check(&self) {
        assert_eq!(self.violations().await, Vec::<String>::new());
    }
}

async fn insist(call: impl AsyncFn() -> Result<(), Unavailable>) -> bool {
    let deadline = Instant::now() + seconds(30);
    while Instant::now() < deadline {
        if call().await.is_ok() {
            return true;
        }
        sleep(ms(20)).await;
    }
    false
}

pub async fn until(what: &str, holds: impl FnMut() -> bool) {
    within(seconds(30), what, holds).await;
}

pub async fn within(limit: Duration, what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + limit;
    while !holds() {
        assert!(Instant::now() < deadline, "waited {limit:?} for {what}");
        sleep(ms(5)).await;
    }
}

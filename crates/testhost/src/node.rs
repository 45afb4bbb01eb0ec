//! A machine, and the process that runs on it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, select};
use guildhall_host::{Clock, Handler, Host, ServerKey, Threads};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::traffic::{Connections, Progress};
use crate::{MemoryDisk, START_UNIX_SECONDS, SeededRandom, World};

/// A machine at one address.
#[derive(Clone)]
pub struct Node {
    pub(crate) world: World,
    pub(crate) state: Arc<NodeState>,
}

pub(crate) struct NodeState {
    pub address: Arc<str>,
    pub running: Mutex<Option<Running>>,
    pub pacer: guildhall_host::Pacer,
    random: SeededRandom,
    disk: MemoryDisk,
    clock_offset_seconds: AtomicI64,
    disk_delay: Mutex<(Duration, Duration)>,
}

pub(crate) struct Running {
    pub key: Option<ServerKey>,
    pub handler: Option<Arc<dyn Handler>>,
    /// Dropped when the process ends.
    pub alive: watch::Sender<()>,
    connections: Arc<Connections>,
}

/// One start of a node. Once it has ended it can reach neither the network nor the disk.
#[derive(Clone)]
pub(crate) struct Process {
    pub node: Node,
    pub key: Option<ServerKey>,
    pub alive: watch::Receiver<()>,
    pub connections: Arc<Connections>,
    pub progress: Arc<Mutex<BTreeMap<String, Progress>>>,
}

impl NodeState {
    pub fn new(address: Arc<str>, random: SeededRandom) -> Self {
        Self {
            address,
            running: Mutex::default(),
            pacer: Default::default(),
            disk: MemoryDisk::new(random.below(u64::MAX)),
            random,
            clock_offset_seconds: AtomicI64::new(0),
            disk_delay: Mutex::default(),
        }
    }
}

impl Node {
    /// Kills any running process and starts a new one, which can prove `key`. A client has none.
    pub fn start(&self, key: Option<ServerKey>) -> Host {
        self.kill();
        let (sender, alive) = watch::channel(());
        let (connections, progress): (Arc<Connections>, _) = Default::default();
        *self.state.running.lock() =
            Some(Running { key, handler: None, alive: sender, connections: connections.clone() });
        let process = Arc::new(Process { node: self.clone(), key, alive, connections, progress });
        Host {
            net: process.clone(),
            disk: self.state.disk.mount(),
            clock: process.clone(),
            random: Arc::new(self.state.random.fork()),
            threads: process,
            memory_bytes: 16 << 30,
            shortage: <_>::default(),
        }
    }

    /// Makes the running process listen. Until then, calls to it are refused.
    pub fn serve(&self, handler: Arc<dyn Handler>) {
        self.state.running.lock().as_mut().expect("the node was started").handler = Some(handler);
    }

    /// Ends the process: its calls break, and its [`Host`] fails from now on. Tasks that it spawned
    /// live on harmlessly until their owners are dropped. Unsynced writes stay.
    pub fn kill(&self) {
        let running = self.state.running.lock().take();
        drop(running);
        self.state.disk.unmount();
        self.resume();
    }

    /// Ends the process, and loses a random part of what it had not synced.
    pub fn power_loss(&self) {
        self.kill();
        self.state.disk.power_loss();
    }

    /// Holds up the node's traffic and blocking jobs. Its timers still fire.
    pub fn pause(&self) {
        self.world.0.links.send_modify(|links| _ = links.paused.insert(self.address().into()));
    }

    /// Ends a pause.
    pub fn resume(&self) {
        self.world.0.links.send_if_modified(|links| links.paused.remove(self.address()));
    }

    /// Whether its process keeps a connection to `address`.
    pub fn is_connected_to(&self, address: &str) -> bool {
        let running = self.state.running.lock();
        running.iter().any(|it| it.connections.lock().keys().any(|(to, _)| **to == *address))
    }

    /// Where the node listens.
    pub fn address(&self) -> &str {
        &self.state.address
    }

    /// The node's disk, to inspect or damage.
    pub fn disk(&self) -> &MemoryDisk {
        &self.state.disk
    }

    /// Sets the wall clock ahead, or behind if negative.
    pub fn set_clock_offset(&self, seconds: i64) {
        self.state.clock_offset_seconds.store(seconds, Ordering::Relaxed);
    }

    /// Delays each blocking or background job by a random time in this range, like a slow fsync.
    pub fn set_disk_delay(&self, least: Duration, most: Duration) {
        *self.state.disk_delay.lock() = (least, most);
    }
}

/// Resolves once the process behind `alive` has ended.
pub(crate) async fn ended(mut alive: watch::Receiver<()>) {
    let _ = alive.changed().await;
}

impl Clock for Process {
    fn wall(&self) -> Duration {
        let offset_seconds = self.node.state.clock_offset_seconds.load(Ordering::Relaxed);
        let start = Duration::from_secs(START_UNIX_SECONDS.saturating_add_signed(offset_seconds));
        start + self.node.world.0.began.elapsed()
    }
}

impl Threads for Process {
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        let node = self.node.clone();
        self.spawn_history(Box::pin(async move {
            let (least, most) = *node.state.disk_delay.lock();
            node.world.delay(least, most).await;
            node.world.until(|links| !links.paused.contains(node.address())).await;
            job();
        }));
    }

    fn spawn_bulk(&self, job: Box<dyn FnOnce() + Send>) {
        self.spawn_blocking(job);
    }

    fn spawn_background(&self, job: Box<dyn FnOnce() + Send>) {
        self.spawn_blocking(job);
    }

    fn spawn_history(&self, task: BoxFuture<'static, ()>) -> JoinHandle<()> {
        let ended = Box::pin(ended(self.alive.clone()));
        tokio::spawn(async move { drop(select(ended, task).await) })
    }
}

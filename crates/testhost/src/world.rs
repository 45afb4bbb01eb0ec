//! The nodes, and the state of the links between them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::node::NodeState;
use crate::traffic::Traffic;
use crate::uplink::Sites;
use crate::{Node, SeededRandom};

/// What a right clock shows when a world is made.
pub const START_UNIX_SECONDS: u64 = 1_800_000_000;

/// A network of nodes. Links start whole, with no delay and no limit.
#[derive(Clone)]
pub struct World(pub(crate) Arc<WorldState>);

pub(crate) struct WorldState {
    pub random: SeededRandom,
    pub began: Instant,
    pub links: watch::Sender<Links>,
    pub traffic: Mutex<Traffic>,
    pub sites: Mutex<Sites>,
    nodes: Mutex<BTreeMap<Arc<str>, Arc<NodeState>>>,
    delay: Mutex<(Duration, Duration)>,
    queues: Mutex<BTreeMap<String, Duration>>,
    /// When the last stall of each node's link ends.
    pub stalls: Mutex<BTreeMap<String, Instant>>,
}

/// What holds messages up. As with TCP, a held message arrives once its link is whole again,
/// unless the caller gave up first.
#[derive(Default)]
pub(crate) struct Links {
    cut: BTreeSet<(String, String)>,
    isolated: BTreeSet<String>,
    pub narrow: BTreeSet<String>,
    pub paused: BTreeSet<String>,
}

impl Links {
    pub fn carries(&self, from: &str, to: &str) -> bool {
        let stopped = |address| self.isolated.contains(address) || self.paused.contains(address);
        !stopped(from) && !stopped(to) && !self.cut.iter().any(|(a, b)| a == from && b == to)
    }
}

impl World {
    /// An empty world, all of whose chances follow from `seed`. Call it inside the runtime.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(WorldState {
            random: SeededRandom::new(seed),
            began: Instant::now(),
            links: watch::Sender::default(),
            traffic: Mutex::default(),
            sites: Mutex::default(),
            nodes: Mutex::default(),
            delay: Mutex::default(),
            queues: Mutex::default(),
            stalls: Mutex::default(),
        }))
    }

    /// The node at `address`, made with an empty disk on first use.
    pub fn node(&self, address: &str) -> Node {
        let mut nodes = self.0.nodes.lock();
        let new = || Arc::new(NodeState::new(address.into(), self.0.random.fork()));
        Node { world: self.clone(), state: nodes.entry(address.into()).or_insert_with(new).clone() }
    }

    /// The world's own randomness, for choosing faults.
    pub fn random(&self) -> &SeededRandom {
        &self.0.random
    }

    /// Delays each message one way by a random time in this range, so calls overtake each other.
    pub fn set_delay(&self, least: Duration, most: Duration) {
        *self.0.delay.lock() = (least, most.max(least));
    }

    /// Makes each message to or from a node wait this much longer, as on a link that is full.
    pub fn set_queue(&self, address: &str, wait: Duration) {
        self.0.queues.lock().insert(address.into(), wait);
    }

    /// Holds up all that `from` sends to `to`, responses included.
    pub fn cut_one_way(&self, from: &str, to: &str) {
        self.0.links.send_modify(|links| _ = links.cut.insert((from.into(), to.into())));
    }

    /// Holds up all traffic between two nodes.
    pub fn cut(&self, one: &str, other: &str) {
        self.cut_one_way(one, other);
        self.cut_one_way(other, one);
    }

    /// Ends the cuts between two nodes.
    pub fn uncut(&self, one: &str, other: &str) {
        let is_theirs = |from: &str, to: &str| [(one, other), (other, one)].contains(&(from, to));
        self.0.links.send_modify(|links| links.cut.retain(|(from, to)| !is_theirs(from, to)));
    }

    /// Holds up all traffic to and from a node.
    pub fn isolate(&self, address: &str) {
        self.0.links.send_modify(|links| _ = links.isolated.insert(address.into()));
    }

    /// Isolates a node for `span`. From the first stall on, its writes can be watched, and those in one are late.
    pub async fn stall(&self, address: &str, span: Duration) {
        self.0.stalls.lock().insert(address.into(), Instant::now() + span);
        self.isolate(address);
        tokio::time::sleep(span).await;
        self.0.links.send_modify(|links| _ = links.isolated.remove(address));
    }

    /// Holds up each request to a node that fills more than one packet, as a wrong MTU does.
    pub fn drop_large_requests(&self, address: &str) {
        self.0.links.send_modify(|links| _ = links.narrow.insert(address.into()));
    }

    /// Ends every cut and isolation. Paused nodes stay paused.
    pub fn heal(&self) {
        self.0.links.send_modify(|links| {
            links.cut.clear();
            links.isolated.clear();
            links.narrow.clear();
        });
    }

    pub(crate) fn existing(&self, address: &str) -> Option<Arc<NodeState>> {
        self.0.nodes.lock().get(address).cloned()
    }

    /// The least and the most that a message takes.
    fn delays(&self, from: &str, to: &str) -> (Duration, Duration) {
        let (least, most) = *self.0.delay.lock();
        let queued: Duration =
            [from, to].iter().filter_map(|end| self.0.queues.lock().get(*end).copied()).sum();
        let fixed = queued + self.uplink_delay(from, to);
        (least + fixed, most + fixed)
    }

    /// On average.
    pub(crate) fn round_trip(&self, from: &str, to: &str) -> Duration {
        let (least, most) = self.delays(from, to);
        least + most
    }

    /// Takes as long as one message does.
    pub(crate) async fn travel(&self, from: &str, to: &str) {
        let (least, most) = self.delays(from, to);
        self.delay(least, most).await;
        self.until(|links| links.carries(from, to)).await;
    }

    pub(crate) async fn delay(&self, least: Duration, most: Duration) {
        // Timers round up to whole milliseconds, so finer draws would never come out as zero.
        let spread_ms = most.saturating_sub(least).as_millis() as u64;
        let delay = least + Duration::from_millis(self.0.random.below(spread_ms + 1));
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }

    pub(crate) async fn until(&self, holds: impl FnMut(&Links) -> bool) {
        let _ = self.0.links.subscribe().wait_for(holds).await;
    }
}

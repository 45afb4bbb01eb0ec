//! What all of a run's drivers share.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use guildhall_client::SharedAuthorCheck;
use guildhall_net::{HttpNet, NetOptions};
use guildhall_protocol::{Card, Chain, GroupId, Hint, Signed, StreamId};
use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::clock::RunClock;
use super::crowd::{Crowd, Crowds, Wanted};
use super::cues::Cues;
use super::mocks::Mocks;
use super::recorder::Recorder;
use super::returning::OldHeads;
use super::scan::Marks;
use super::writers::Writers;
use crate::keys::{Keys, Users};
use crate::network::Network;
use crate::news::News;
use crate::plan::*;
use crate::record::StartingStream;
use crate::scenario::Who;
use crate::setup::{self, Starting};

/// How often an event looks again for a member who fits.
const PICK_AGAIN: Micros = 2 * MILLISECOND;

/// Covers every first screen, and a second or two of the heaviest traffic.
const SHARED_SIGNATURES: usize = 1 << 18;

/// Who governs a group, as far as the lab's own handoffs tell.
#[derive(Clone)]
pub struct Governance {
    pub chain: Arc<Chain>,
    /// The server of each tenure.
    pub servers: Vec<ServerNumber>,
    /// The server that the latest handoff was ordered from.
    pub source: Option<ServerNumber>,
}

impl Governance {
    pub fn authority(&self) -> ServerNumber {
        self.servers[self.chain.current().number as usize]
    }
}

/// One machine's part of a run in progress.
pub struct World {
    pub plan: Arc<Plan>,
    pub share: Share,
    pub keys: Keys,
    pub starting: Starting,
    pub network: Arc<Network>,
    pub cards: Vec<Signed<Card>>,
    pub clock: RunClock,
    pub recorder: Recorder,
    pub crowds: Crowds,
    pub cues: Cues,
    pub marks: Arc<Marks>,
    pub shared_check: Arc<SharedAuthorCheck>,
    pub writers: Writers,
    pub mocks: OnceLock<Mocks>,
    pub sample: DeliverySample,
    pub news: Arc<News>,
    /// Set once the servers have been asked for them.
    pub old_heads: OnceLock<OldHeads>,
    /// By group, once a link to it has been made.
    pub link_homes: Vec<OnceLock<Vec<ServerNumber>>>,
    pub shared_nets: super::cheap::SharedNets,
    /// By group, if that concerns this process.
    governance: Vec<Option<RwLock<Governance>>>,
    /// The owner of each circle made in the run.
    pub creators: Mutex<FxHashMap<StreamNumber, UserNumber>>,
    /// What the drain waits for.
    pub work: TaskTracker,
    /// Open tails, which end after the drain.
    pub tails: TaskTracker,
    /// Where those outside the sample are read. Unless it is set, they stay where they were opened.
    pub tail_runtime: std::sync::OnceLock<tokio::runtime::Handle>,
    /// Cancelled once the drain is over.
    pub closing: CancellationToken,
    /// When a whole server last came back.
    pub outage_ended: AtomicI64,
    /// For each stream, one more than the highest position that was acknowledged here.
    saved: Vec<AtomicU64>,
    final_nets: Vec<OnceLock<Arc<HttpNet>>>,
    stream_ids: Vec<OnceLock<StreamId>>,
    stream_numbers: FxHashMap<StreamId, StreamNumber>,
    created: RwLock<FxHashMap<StreamId, StreamNumber>>,
}

impl World {
    pub fn new(
        plan: Arc<Plan>,
        share: Share,
        keys: Keys,
        starting: Starting,
        (network, news): (Arc<Network>, Arc<News>),
    ) -> Self {
        let mut marks =
            Marks::new(plan.streams.iter().any(|stream| stream.kind == StreamKind::Created));
        for (stream, id) in (0..).zip(&starting.stream_ids) {
            let StreamPlan { kind, group, .. } = *plan.stream(stream);
            let is_circle = !matches!(kind, StreamKind::Groupwide | StreamKind::Channel);
            if is_circle && starting.chains[group as usize].is_some() {
                marks.insert(&plan.content_tag(stream), stream);
                marks.insert(plan.stream_name(stream).as_bytes(), stream);
                id.iter().for_each(|id| marks.insert(&id.0, stream));
            }
        }
        let governance = plan.groups.iter().zip(&starting.chains).map(|(group, chain)| {
            let chain = chain.clone()?;
            Some(RwLock::new(Governance { chain, servers: group.tenures.clone(), source: None }))
        });
        keys.expect(share.named_users(&plan));
        let card = |server| setup::card(&plan, &keys, &network.addresses, server);
        let ids = &starting.stream_ids;
        Self {
            cards: (0..plan.federation.servers.len()).map(card).collect(),
            clock: RunClock::default(),
            recorder: Recorder::default(),
            crowds: Crowds::new(&plan, starting.chains.iter().map(Option::is_some)),
            cues: Cues::default(),
            marks: Arc::new(marks),
            shared_check: Arc::new(SharedAuthorCheck::new(SHARED_SIGNATURES)),
            writers: Writers::default(),
            mocks: OnceLock::new(),
            sample: DeliverySample::new(&plan),
            news,
            old_heads: OnceLock::new(),
            link_homes: vec![OnceLock::new(); plan.groups.len()],
            shared_nets: <_>::default(),
            governance: governance.collect(),
            creators: Mutex::default(),
            work: TaskTracker::new(),
            tails: TaskTracker::new(),
            tail_runtime: Default::default(),
            closing: CancellationToken::new(),
            outage_ended: AtomicI64::new(Micros::MIN),
            saved: starting.streams.iter().map(|stream| AtomicU64::new(stream.length)).collect(),
            stream_ids: ids.iter().map(|id| id.map(OnceLock::from).unwrap_or_default()).collect(),
            stream_numbers: ids
                .iter()
                .zip(0..)
                .filter_map(|(id, number)| Some(((*id)?, number)))
                .collect(),
            created: RwLock::default(),
            final_nets: vec![OnceLock::new(); plan.federation.servers.len()],
            plan,
            share,
            keys,
            starting,
            network,
        }
    }

    pub fn users(&self) -> Users<'_> {
        Users(&self.plan, &self.keys)
    }

    pub fn group_id(&self, group: GroupNumber) -> GroupId {
        self.starting.chain(group).group()
    }

    /// Zero for a circle that has not been created yet.
    pub fn stream_id(&self, stream: StreamNumber) -> StreamId {
        self.stream_ids[stream as usize].get().copied().unwrap_or(StreamId::ZERO)
    }

    pub fn stream_number(&self, id: StreamId) -> Option<StreamNumber> {
        self.stream_numbers.get(&id).copied().or_else(|| self.created.read().get(&id).copied())
    }

    /// Gives a planned circle its id, before its creation is sent.
    pub fn name_circle(&self, stream: StreamNumber, id: StreamId) {
        self.stream_ids[stream as usize].get_or_init(|| id);
        self.created.write().insert(id, stream);
        self.marks.insert_late(&id.0, stream);
    }

    pub fn starting_stream(&self, stream: StreamNumber) -> &StartingStream {
        &self.starting.streams[stream as usize]
    }

    pub fn hint(&self, server: ServerNumber) -> Hint {
        self.cards[server].value.hint.clone()
    }

    pub fn governance(&self, group: GroupNumber) -> Governance {
        self.governance_of(group).read().clone()
    }

    pub fn governance_of(&self, group: GroupNumber) -> &RwLock<Governance> {
        self.governance[group as usize].as_ref().expect("the share says which groups concern it")
    }

    /// The first group that `server` governs. One that does not concern this process never moves.
    pub fn governed_by(&self, server: ServerNumber) -> Option<GroupId> {
        let authority = |group: GroupNumber| match &self.governance[group as usize] {
            Some(governance) => Some(governance.read().authority()),
            None => self.plan.group(group).tenures.last().copied(),
        };
        let group =
            (0..self.governance.len() as GroupNumber).find(|it| authority(*it) == Some(server))?;
        Some(self.keys.chain(&self.plan, group).ok()?.group())
    }

    pub fn note_saved(&self, stream: StreamNumber, (position, index): (u64, u64)) {
        // A later loss number outranks any length.
        let first = position - guildhall_protocol::within_loss(position);
        self.saved[stream as usize].fetch_max(first + index + 1, Ordering::Relaxed);
    }

    /// How long a stream is known to be.
    pub fn saved_length(&self, stream: StreamNumber) -> u64 {
        guildhall_protocol::within_loss(self.saved[stream as usize].load(Ordering::Relaxed))
    }

    /// New connections for the lab itself, from beside the server `home`.
    pub fn net(&self, home: ServerNumber) -> HttpNet {
        HttpNet::new(NetOptions {
            dial: Some(self.network.dialer(home, None)),
            ..NetOptions::user()
        })
    }

    /// The final reading's connections to a group's authority, which may govern thousands.
    pub fn final_net(&self, group: GroupNumber) -> Arc<HttpNet> {
        let server = self.governance_of(group).read().authority();
        self.final_nets[server].get_or_init(|| Arc::new(self.net(server))).clone()
    }

    pub fn deadline(&self) -> Micros {
        micros(self.plan.scenario.clients.deadline_s)
    }

    pub fn drain_end(&self) -> Micros {
        self.plan.duration() + micros(self.plan.scenario.drain_s)
    }

    /// Runs a request until the drain is over and its own deadline has passed.
    pub async fn patiently<T>(
        &self,
        scheduled: Micros,
        request: impl Future<Output = T>,
    ) -> Option<T> {
        let due = || {
            let start = scheduled.max(self.outage_ended.load(Ordering::Relaxed));
            let is_setup = self.clock.now() < -crate::drive::LEAD;
            let due = start + self.deadline() + MILLISECOND;
            if is_setup { due } else { due.max(self.drain_end()) }
        };
        let give_up = async {
            while self.clock.now() < due() {
                self.clock.sleep_until(due()).await;
            }
        };
        tokio::select! {
            biased;
            result = request => Some(result),
            () = give_up => None,
        }
    }

    /// Waits until `choose` finds someone in the crowd, but not beyond the last arrival. In a
    /// twin run nothing changes while an event waits, so it does not.
    pub async fn find<T>(
        &self,
        (what, group, who): (&str, GroupNumber, &Who),
        mut choose: impl FnMut(&mut Crowd, Wanted) -> Option<T>,
    ) -> Option<T> {
        let wanted = Wanted { plan: &self.plan, share: self.share, group, who };
        let began = self.clock.now();
        loop {
            if let Some(found) = choose(&mut self.crowds.of(group), wanted) {
                return Some(found);
            }
            let now = self.clock.now();
            if now > self.plan.duration() || self.plan.scenario.twin.is_some() {
                self.recorder.note(format!("some {what} found no member who fits {who:?}"));
                return None;
            }
            self.clock.sleep_until(now + ((now - began) / 8).clamp(PICK_AGAIN, SECOND / 4)).await;
        }
    }
}

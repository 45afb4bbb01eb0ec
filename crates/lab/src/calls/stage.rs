//! One group on running servers, and what its answers must be.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use guildhall_client::{Client, Environment, Group, Options};
use guildhall_net::{NetOptions, system_host};
use guildhall_protocol::{
    CommitId, Content, Hint, Index, InviteLink, Numbering, PublicKey, SecretKey, StreamId,
};

use super::table::{milliseconds, print_row};
use crate::cluster::cores::Cores;
use crate::cluster::{Cluster, hint, replicas};
use crate::keys::{Keys, secret};
use crate::network::{Addresses, Network};
use crate::plan::{Plan, ServerNumber, Share};
use crate::record::digest;
use crate::scenario::Scenario;
use crate::setup::{self, Origin, Setup, Starting};

const START_LIMIT: Duration = Duration::from_secs(120);
const RESTARTS: usize = 3;
/// Messages that a member has missed when they resume.
pub const GAP_MESSAGES: usize = 200;

pub struct Stage {
    pub plan: Arc<Plan>,
    pub binary: PathBuf,
    pub directory: PathBuf,
    /// To the group-wide stream and the two largest circles.
    pub link: InviteLink,
    keys: Keys,
    network: Arc<Network>,
    cluster: Cluster,
    starting: Starting,
    members: BTreeSet<PublicKey>,
    /// The group-wide stream's length, its positions, and the ids that receipts have named.
    pub length: u64,
    numbering: Numbering,
    receipts: BTreeMap<u64, CommitId>,
}

impl Stage {
    pub fn new(
        scenario: &Scenario,
        seed: u64,
        binary: &Path,
        (directory, cache): (&Path, Option<&Path>),
    ) -> anyhow::Result<Self> {
        let plan = Arc::new(Plan::new(scenario, seed, false));
        let (network, keys) =
            (Network::new(plan.clone(), Addresses::claim(&plan)?), Keys::new(&plan));
        let servers = 0..plan.federation.servers.len();
        let ids = Vec::from_iter(servers.flat_map(|server| replicas(&plan, server)));
        let cores = Cores::new(&plan, (Share::WHOLE, &ids), 0)?;
        let (addresses, epoch) = (&network.addresses, setup::epoch());
        let origin = Origin { plan: &plan, keys: &keys, epoch };
        let (seeded, mut starting) =
            Setup { origin, addresses, share: Share::WHOLE, replicas: &ids, seals_apart: false }
                .load(cache.unwrap_or(&directory.join("starting")))?;
        let cluster =
            Cluster::install((&plan, &keys, &network), ids, cores, binary, (directory, &seeded))?;
        starting.streams = origin.accounts(&starting.ids)?;
        let chain = starting.chain(0);
        let (group, tenure) = (chain.group(), chain.current().number);
        let streams = (0..).zip(starting.stream_ids.iter().flatten()).take(3);
        let invites = streams.map(|(number, id)| (*id, keys.invite(number))).collect();
        let hints = vec![hint(&plan, &keys, addresses, plan.group(0).tenures[tenure as usize])];
        let homes = BTreeSet::from_iter(plan.members(0).iter().map(|it| plan.federation.home(*it)));
        Ok(Self {
            binary: binary.into(),
            directory: directory.into(),
            link: InviteLink { group, tenure, hints, invites, last: None, web: None, pass: None },
            members: plan.members(0).iter().map(|user| keys.public(*user)).collect(),
            // The seeded history ends with each home's card.
            length: starting.streams[0].length + homes.len() as u64,
            numbering: Numbering::default(),
            receipts: BTreeMap::new(),
            plan,
            keys,
            network,
            cluster,
            starting,
        })
    }

    pub async fn start(&self) -> anyhow::Result<()> {
        self.cluster.ids.iter().try_for_each(|id| self.cluster.start(*id))?;
        self.cluster.wait_until_serving(&self.cluster.ids, START_LIMIT).await
    }

    /// From killing one replica, or all three, until they serve again.
    pub async fn time_restarts(&mut self) -> anyhow::Result<()> {
        let authority = self.plan.group(0).tenures[self.link.tenure as usize];
        let all = Vec::from_iter(replicas(&self.plan, authority));
        for (name, ids) in [("start one replica", &all[..1]), ("start all replicas", &all[..])] {
            let mut times = Vec::new();
            for _ in 0..RESTARTS {
                self.cluster.kill(ids);
                let began = Instant::now();
                ids.iter().try_for_each(|id| self.cluster.start(*id))?;
                self.cluster.wait_until_serving(ids, START_LIMIT).await?;
                times.push(milliseconds(began.elapsed()));
                let head = self.owner().snapshot().await?.streams()[0].head();
                self.check_head(head.position, head.id)?;
            }
            print_row(name, "ms", times);
        }
        self.make_jump().await
    }

    /// All replicas were killed, so exactly one jump must come before the next commit.
    async fn make_jump(&mut self) -> anyhow::Result<()> {
        let owner = self.owner();
        let receipt = owner.send_text(self.stream(), "Back again!").await?;
        self.numbering = owner.snapshot().await?.streams()[0].numbering().clone();
        let jumps = Vec::from_iter(self.numbering.jumps().iter().map(|jump| jump.index));
        ensure!(jumps == [self.length], "jumps at {jumps:?}, not at {}", self.length);
        ensure!(!self.numbering.has_loss(), "a loss was declared");
        self.length += 1;
        self.saved(receipt.position(), receipt.id())
    }

    /// That of the group-wide stream's commit at `index`.
    pub fn position(&self, index: u64) -> u64 {
        self.numbering.position(Index(index))
    }

    pub fn hint(&self, server: ServerNumber) -> Hint {
        hint(&self.plan, &self.keys, &self.network.addresses, server)
    }

    pub fn stream(&self) -> StreamId {
        self.link.group.stream()
    }

    pub fn owner_key(&self) -> SecretKey {
        self.keys.user(self.plan.members(0)[0])
    }

    /// The group, to an owner who has no connection yet and has verified nothing.
    pub fn owner(&self) -> Group {
        new_client(&self.owner_key(), None).invited(&self.link)
    }

    /// The key of someone who joins next.
    pub fn newcomer(&mut self) -> SecretKey {
        let key = secret(self.plan.seed, "newcomer", self.length);
        self.members.insert(key.public());
        self.length += 1;
        key
    }

    /// Notes a receipt, which must be for the next position.
    pub fn saved(&mut self, position: u64, id: CommitId) -> anyhow::Result<()> {
        let next = self.position(self.length);
        ensure!(position == next, "a receipt for {position}, not {next}");
        self.receipts.insert(position, id);
        self.length += 1;
        Ok(())
    }

    /// Sends what a member who is away misses. Returns its first index.
    pub async fn make_gap(&mut self) -> anyhow::Result<u64> {
        let (owner, start, mut entries) = (self.owner(), self.length, Vec::new());
        for _ in 0..GAP_MESSAGES {
            let (content_type, body) = ("text/plain".into(), vec![b'x'; 60].into());
            entries.push(owner.sign(self.stream(), Content::Message { content_type, body }).await?);
        }
        for result in owner.submit(entries).await?.results() {
            let receipt = (*result)?;
            self.saved(receipt.position(), receipt.id())?;
        }
        Ok(start)
    }

    fn check_id(&self, position: u64, id: CommitId) -> anyhow::Result<()> {
        let as_seeded = self.starting.streams[0].id(position).is_none_or(|it| it == digest(&id.0));
        let as_saved = self.receipts.get(&position).is_none_or(|saved| *saved == id);
        ensure!(as_seeded && as_saved, "position {position} has another id");
        Ok(())
    }

    pub fn check_head(&self, position: u64, id: CommitId) -> anyhow::Result<()> {
        let last = self.position(self.length - 1);
        ensure!(position == last, "a head at {position}, not {last}");
        self.check_id(position, id)
    }

    /// Checks that `commits` are every one from the index `start` to the head.
    pub fn check_commits(&self, start: u64, commits: &[(u64, CommitId)]) -> anyhow::Result<()> {
        let positions = commits.iter().map(|commit| commit.0);
        let expected = (start..self.length).map(|index| self.position(index));
        ensure!(positions.eq(expected), "not the commits {start}..{}", self.length);
        commits.iter().try_for_each(|(position, id)| self.check_id(*position, *id))
    }

    /// Checks that `commits` are the newest that a first screen holds.
    pub fn check_screen(&self, commits: &[(u64, CommitId)]) -> anyhow::Result<()> {
        let screen = self.plan.scenario.clients.first_screen_commits;
        self.check_commits(self.length.saturating_sub(screen.into()), commits)
    }

    /// Checks that `commits` end with the head, and have the newest messages that a first screen holds.
    pub fn check_messages(&self, commits: &[(u64, CommitId)]) -> anyhow::Result<()> {
        let (seeded, ids) = (&self.starting.streams[0], BTreeMap::from_iter(commits.to_vec()));
        let is_message = |at: &u64| {
            self.receipts.contains_key(&self.position(*at)) || seeded.messages.contains(*at)
        };
        let screen = self.plan.scenario.clients.first_screen_commits as usize;
        let newest = (0..self.length).rev().filter(is_message).take(screen);
        let mut wanted = newest.chain([self.length - 1]).map(|index| self.position(index));
        let missing = wanted.find(|at| !ids.contains_key(at));
        ensure!(missing.is_none(), "a first screen lacks position {missing:?}");
        commits.iter().try_for_each(|(position, id)| self.check_id(*position, *id))
    }

    pub fn check_roster(&self, mut users: Vec<PublicKey>) -> anyhow::Result<()> {
        users.sort_unstable();
        ensure!(users.iter().eq(&self.members), "the roster is not the members");
        Ok(())
    }

    /// Checks an audit's totals.
    pub fn check_audit(&self, commits: u64, members: u64) -> anyhow::Result<()> {
        let right = (commits, members) == (self.length, self.members.len() as u64);
        ensure!(right, "the audit found {commits} commits and {members} members");
        Ok(())
    }
}

/// A client that shares no connection and no checked signature with any other.
pub fn new_client(key: &SecretKey, home: Option<Hint>) -> Client {
    let environment = Environment::from(&system_host(NetOptions::user()));
    Client::new(key.clone(), environment, Options { home, ..Options::default() })
}

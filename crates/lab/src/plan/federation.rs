//! Servers, their sites and their users.

use std::ops::Range;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::random::{Weights, zipf_weight};
use super::{Sequence, ServerNumber, UserNumber, sequence};
use crate::scenario::{FaultKind, FaultTarget, HomeChoice, ReplicaChoice, Scenario};

/// One operator's deployment.
#[derive(Clone, Debug)]
pub struct ServerPlan {
    /// Index into `network.sites`, or 0 without sites.
    pub site: usize,
    pub users: Range<UserNumber>,
    /// It governs, governed or may come to govern a group, so it has several replicas.
    pub governs: bool,
    /// A `[[group]]` or `[[handoff]]` names it, so `replica_cores` applies.
    pub named: bool,
    /// It will be killed for good, so no draw picks it.
    pub doomed: bool,
    /// With any, it has several replicas, and its users call only these.
    pub fronts: usize,
    /// How many of its replicas vote, if its `[[server]]` block gives it several.
    voters: Option<usize>,
    pub learners: usize,
    /// Of each replica, unless all are in `site`.
    pub replica_sites: Vec<usize>,
}

impl ServerPlan {
    pub fn voters(&self) -> usize {
        self.voters.unwrap_or(if self.governs || self.fronts > 0 { 3 } else { 1 })
    }

    /// The voters come first.
    pub fn replicas(&self) -> usize {
        self.voters() + self.learners
    }

    /// Where one of its processes is.
    pub fn site_of(&self, process: usize) -> usize {
        self.replica_sites.get(process).copied().unwrap_or(self.site)
    }
}

/// All servers, largest first.
#[derive(Clone, Debug)]
pub struct Federation {
    pub servers: Vec<ServerPlan>,
    /// The homes of users beyond `federation.users`, made when a home runs out of joiners.
    extra_homes: Vec<ServerNumber>,
    by_size: Weights,
    drawable: Vec<ServerNumber>,
}

impl Federation {
    pub(super) fn new(scenario: &Scenario, seed: u64) -> Self {
        let spec = &scenario.federation;
        let weight = |server| zipf_weight(server, spec.server_size_zipf);
        let sizes = Weights::new((0..spec.servers).map(weight)).split(spec.users.into());
        let sites = sites(scenario, &mut sequence(seed, "sites", 0));
        let mut next_user = 0;
        let mut servers = Vec::new();
        for (server, (size, site)) in sizes.into_iter().zip(sites).enumerate() {
            let users = next_user..next_user + size as UserNumber;
            next_user = users.end;
            let doomed = is_doomed(scenario, server, site);
            let fronts = spec.fronts.get(server).map_or(0, |fronts| *fronts as usize);
            let block = scenario.server(server);
            let learners = block.map_or(0, |it| it.learners);
            let names = block.into_iter().flat_map(|it| &it.replica_sites);
            let replica_sites = Vec::from_iter(names.filter_map(|name| scenario.site(name)));
            let is_placed = learners > 0 || !replica_sites.is_empty();
            servers.push(ServerPlan {
                site,
                users,
                governs: false,
                named: false,
                doomed,
                fronts,
                voters: block.and_then(|it| it.replicas).or(is_placed.then_some(3)),
                learners,
                replica_sites,
            });
        }
        if servers.iter().all(|server| server.doomed || server.users.is_empty()) {
            servers.iter_mut().for_each(|server| server.doomed = false);
        }
        let drawable = Vec::from_iter((0..spec.servers).filter(|index| !servers[*index].doomed));
        let live_weight = |index: usize| if servers[index].doomed { 0.0 } else { weight(index) };
        let by_size = Weights::new((0..spec.servers).map(live_weight));
        Self { servers, extra_homes: Vec::new(), by_size, drawable }
    }

    fn listed_users(&self) -> UserNumber {
        self.servers.last().map_or(0, |server| server.users.end)
    }

    /// How many users there are.
    pub fn users(&self) -> UserNumber {
        self.listed_users() + self.extra_homes.len() as UserNumber
    }

    pub fn home(&self, user: UserNumber) -> ServerNumber {
        match user.checked_sub(self.listed_users()) {
            Some(extra) => self.extra_homes[extra as usize],
            None => self.servers.partition_point(|server| server.users.end <= user),
        }
    }

    /// Everyone whose home a server is.
    pub fn users_of(&self, server: ServerNumber) -> impl Iterator<Item = UserNumber> {
        let extra = (self.listed_users()..).zip(&self.extra_homes);
        let extra = extra.filter(move |(_, home)| **home == server).map(|(user, _)| user);
        self.servers[server].users.clone().chain(extra)
    }

    /// Draws a server other than `avoid`, by size or evenly.
    pub(super) fn draw_server(
        &self,
        random: &mut Sequence,
        by_size: bool,
        avoid: Option<ServerNumber>,
    ) -> ServerNumber {
        let mut draw = || match by_size {
            true => Some(self.by_size.draw(random)),
            false => self.drawable.choose(random).copied(),
        };
        let candidates = std::iter::from_fn(&mut draw).take(1_000);
        let mut candidates = candidates.chain(self.drawable.clone()).chain(0..self.servers.len());
        candidates.find(|server| Some(*server) != avoid).unwrap_or(0)
    }

    /// Distinct users in random order, which makes their homes a draw by size.
    pub(super) fn draw_members(&mut self, random: &mut Sequence, count: usize) -> Vec<UserNumber> {
        let mut starts = Vec::new();
        let mut available = 0;
        for server in &self.drawable {
            starts.push((available, self.servers[*server].users.start));
            available += self.servers[*server].users.len();
        }
        let user = |index: usize| {
            let (skipped, first) = starts[starts.partition_point(|start| start.0 <= index) - 1];
            first + (index - skipped) as UserNumber
        };
        let drawn = rand::seq::index::sample(random, available, count.min(available));
        let mut members = Vec::from_iter(drawn.into_iter().map(user));
        while members.len() < count {
            members.push(self.draw_joiner(random, HomeChoice::BySize, |_| false));
        }
        members
    }

    /// A user whom `claim` accepts, or else a new one.
    pub(super) fn draw_joiner(
        &mut self,
        random: &mut Sequence,
        home: HomeChoice,
        mut claim: impl FnMut(UserNumber) -> bool,
    ) -> UserNumber {
        let home = match home {
            HomeChoice::Server(server) => server,
            _ => self.draw_server(random, home == HomeChoice::BySize, None),
        };
        let users = self.servers[home].users.clone();
        let tries = if users.is_empty() { 0 } else { 64 };
        let mut drawn = (0..tries).map(|_| random.random_range(users.clone()));
        drawn.find(|user| claim(*user)).unwrap_or_else(|| {
            self.extra_homes.push(home);
            self.users() - 1
        })
    }
}

fn is_doomed(scenario: &Scenario, server: ServerNumber, site: usize) -> bool {
    let site = scenario.network.as_ref().and_then(|network| network.sites.get(site));
    scenario.faults.iter().any(|fault| {
        let struck = match &fault.target {
            FaultTarget::Server(target) => *target == server,
            FaultTarget::Site(name) => match scenario.server(server).map(|it| &it.replica_sites) {
                Some(sites) if !sites.is_empty() => {
                    2 * sites.iter().filter(|it| *it == name).count() >= sites.len()
                }
                _ => site.is_some_and(|site| site.name == *name),
            },
            FaultTarget::Authority | FaultTarget::HandoffSource => false,
        };
        let fatal = matches!(fault.kind, FaultKind::Kill | FaultKind::PowerLoss | FaultKind::Dark);
        struck && fatal && fault.for_s.is_none() && fault.replica == ReplicaChoice::All
    })
}

/// Each server's site: the pinned ones first, and the rest shuffled into what room is left.
fn sites(scenario: &Scenario, random: &mut Sequence) -> Vec<usize> {
    let count = scenario.federation.servers;
    let sites = scenario.network.as_ref().map_or(&[][..], |network| &network.sites);
    let quotas = Weights::new(sites.iter().map(|site| site.server_share)).split(count as u64);
    let mut placed = vec![None; count];
    let mut room = Vec::new();
    for (index, (site, quota)) in sites.iter().zip(quotas).enumerate() {
        site.pinned_servers.iter().for_each(|rank| placed[rank - 1] = Some(index));
        let free = (quota as usize).saturating_sub(site.pinned_servers.len());
        room.extend(std::iter::repeat_n(index, free));
    }
    room.shuffle(random);
    placed.into_iter().map(|site| site.or_else(|| room.pop()).unwrap_or(0)).collect()
}

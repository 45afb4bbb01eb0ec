//! Which machine runs which replicas, and plays which clients.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;

use anyhow::{Context, ensure};
use itertools::Itertools;
use rand::seq::SliceRandom;

use super::hosts::Host;
use super::processes::{PROCESSES_MAX, client_sockets};
use crate::cluster::replicas;
use crate::network::{ReplicaId, Spread};
use crate::plan::{GroupNumber, Plan, Share, UserNumber, UserRanges, sequence};

const PORTS_PER_REPLICA: usize = 3;
/// What a process has for its clients, if it may open 20,000 files.
const SOCKETS: usize = 18_000;
/// A site keeps at least this many machines for its other servers, and as many again for clients,
/// before it stops running both on the same ones.
const SERVER_HOSTS_MIN: usize = 3;
/// An idle process costs about as much as this share of all users does.
const IDLE_LOAD: f64 = 1e-3;

/// What a process costs, as a share of all users.
fn load(plan: &Plan, id: ReplicaId) -> f64 {
    let planned = &plan.federation.servers[id.server];
    let users = planned.users.len() as f64 / f64::from(plan.federation.users().max(1));
    // However many fronts there are, one replica relays each group, and any may be that one.
    let sharers = if id.front().is_some() { planned.fronts } else { planned.replicas() };
    IDLE_LOAD + users / sharers as f64
}

/// Everyone's share. It depends on nothing but the plan and the list of hosts.
pub struct Layout {
    pub hosts: Vec<Host>,
    /// By host.
    pub replicas: Vec<Vec<ReplicaId>>,
    /// The host of each of the lab's processes. Each host's first has the host's own number.
    pub machines: Vec<usize>,
    /// The processes that play clients, each with its users. They are
    /// shuffled, since the first few get the pagers.
    players: Vec<(usize, UserRanges)>,
}

impl Layout {
    pub fn new(plan: &Plan, hosts: Vec<Host>) -> anyhow::Result<Self> {
        let limit = plan.scenario.max_machines.map_or(usize::MAX, |limit| limit as usize);
        ensure!(hosts.len() <= limit, "the scenario allows only {limit} machines");
        let (replicas, machines) = (vec![Vec::new(); hosts.len()], (0..hosts.len()).collect());
        let mut layout = Self { replicas, machines, hosts, players: vec![] };
        let sites = plan.scenario.network.as_ref().map_or(&[][..], |network| &network.sites);
        for site in 0..sites.len().max(1) {
            let name = sites.get(site).map_or("the list", |site| &site.name);
            layout.lay_out_site(plan, site).with_context(|| format!("too few hosts in {name}"))?;
        }
        layout.players.shuffle(&mut sequence(plan.seed, "players", 0));
        Ok(layout)
    }

    fn lay_out_site(&mut self, plan: &Plan, site: usize) -> anyhow::Result<()> {
        let servers = plan.federation.servers.iter().enumerate();
        let is_here =
            |id: &ReplicaId| plan.federation.servers[id.server].site_of(id.replica) == site;
        let replicas = |plan, server| replicas(plan, server).filter(is_here);
        let fronts = |server| ReplicaId::fronts(plan, server).filter(is_here);
        let servers =
            servers.filter(|(it, _)| replicas(plan, *it).chain(fronts(*it)).next().is_some());
        let principals = plan.principals();
        let (named, mut others): (Vec<_>, Vec<_>) =
            servers.partition(|it| principals.contains(&it.0));
        let mut free =
            Vec::from_iter((0..self.hosts.len()).filter(|h| self.hosts[*h].site == site));
        free.sort_by_key(|host| {
            let Host { by_hand, for_clients, cores, .. } = self.hosts[*host];
            (!by_hand, for_clients, Reverse(cores))
        });
        let wanted = Vec::from_iter(named.iter().flat_map(|(server, _)| replicas(plan, *server)));
        let servers = named.iter().chain(&others).map(|(server, _)| *server);
        let fronts = Vec::from_iter(servers.flat_map(fronts));
        let spare = others.iter().map(|(server, _)| replicas(plan, *server).count()).max();
        let has_users = plan.federation.servers.iter().any(|server| server.site == site);
        let marked = free.iter().filter(|host| self.hosts[**host].for_clients).count();
        let spare = spare.unwrap_or((has_users || !fronts.is_empty()).into()) + marked;
        if free.len() >= wanted.len() + spare {
            free[..wanted.len()].sort_unstable();
            let alone = free.drain(..wanted.len()).zip(wanted);
            alone.for_each(|(host, id)| self.replicas[host].push(id));
        } else {
            others.splice(..0, named);
        }
        let (mut for_servers, mut for_clients) = (&free[..], &free[..]);
        if let Some(first) = free.iter().position(|host| self.hosts[*host].for_clients) {
            (for_servers, for_clients) = free.split_at(first);
        } else if others.is_empty() && fronts.is_empty() {
            for_servers = &[];
        } else if free.len() >= 2 * SERVER_HOSTS_MIN {
            (for_servers, for_clients) = free.split_at(free.len() / 2);
        }
        let players = for_clients.iter().copied().filter(|host| !self.hosts[*host].by_hand);
        if has_users {
            self.divide_users(plan, site, Vec::from_iter(players))?;
        }
        let mut loads = vec![0.0; self.hosts.len()];
        let ids = fronts.into_iter().chain(others.iter().flat_map(|one| replicas(plan, one.0)));
        let mut ids = ids.sorted_by(|a, b| load(plan, *b).total_cmp(&load(plan, *a)));
        ids.try_for_each(|id| self.place(plan, id, for_servers, &mut loads))
    }

    /// Users are numbered by home, so a machine that plays a range of them calls only a few homes.
    /// Each of the largest is divided among all machines: when it fails its users connect directly,
    /// which would use up the sockets of a machine that played nobody else.
    fn divide_users(&mut self, plan: &Plan, site: usize, hosts: Vec<usize>) -> anyhow::Result<()> {
        ensure!(!hosts.is_empty(), "none is left for clients");
        let mut actors = Vec::from_iter(plan.actors().filter(|user| plan.site_of(*user) == site));
        actors.sort_unstable();
        let sockets = client_sockets(plan) * actors.len() / plan.actors().count();
        let mut players = self.seat(&hosts, sockets);
        let all: usize = players.iter().map(|(_, weight, _)| weight).sum();
        let homes = plan.federation.servers.iter().filter(|server| server.site == site);
        let ends = homes.map(|home| home.users.end).take(UserRanges::default().len() - 1);
        let mut start = 0;
        for (tier, end) in ends.chain([UserNumber::MAX]).enumerate() {
            let [first, after] = [start, end].map(|user| actors.partition_point(|one| *one < user));
            let cut = |weight: usize| {
                let user = actors[first..after].get(weight * (after - first) / all);
                if weight == 0 { start } else { user.copied().unwrap_or(end) }
            };
            let mut before = 0;
            for (_, weight, ranges) in &mut players {
                ranges[tier] = (cut(before), cut(before + *weight));
                before += *weight;
            }
            start = end;
        }
        self.players.extend(players.into_iter().map(|(process, _, ranges)| (process, ranges)));
        Ok(())
    }

    /// Gives `hosts` enough processes for `sockets`, which they divide by their cores. Returns each
    /// process with its weight, and no users yet.
    fn seat(&mut self, hosts: &[usize], sockets: usize) -> Vec<(usize, usize, UserRanges)> {
        let all: usize = hosts.iter().map(|host| self.hosts[*host].cores as usize).sum();
        let mut seats = Vec::new();
        for &host in hosts {
            let (cores, first) = (self.hosts[host].cores as usize, self.machines.len());
            let needed = (sockets * cores / all).div_ceil(SOCKETS).clamp(1, PROCESSES_MAX);
            let count = self.hosts[host].processes.unwrap_or(needed);
            self.machines.resize(first + count - 1, host);
            let processes = [host].into_iter().chain(first..self.machines.len());
            seats.extend(processes.map(|it| (it, cores * PROCESSES_MAX / count, <_>::default())));
        }
        seats
    }

    /// A host's processes, in order.
    pub fn processes(&self, host: usize) -> Vec<usize> {
        self.machines.iter().positions(|machine| *machine == host).collect()
    }

    /// Each process's beacon. Those of one host have the UDP ports from `first_port` on.
    pub fn beacons(&self, first_port: u16) -> anyhow::Result<Vec<SocketAddr>> {
        let mut taken = vec![0; self.hosts.len()];
        let beacon = |&host: &usize| {
            let port = first_port.checked_add(taken[host]);
            let port =
                port.with_context(|| format!("the ports from {first_port} on are too few"))?;
            taken[host] += 1;
            Ok(SocketAddr::new(self.hosts[host].address, port))
        };
        self.machines.iter().map(beacon).collect()
    }

    /// Gives a process to the host that it leaves with the least load for each core. The busiest
    /// come first, and so get the large machines. Only a server's replicas must be apart.
    fn place(
        &mut self,
        plan: &Plan,
        id: ReplicaId,
        candidates: &[usize],
        loads: &mut [f64],
    ) -> anyhow::Result<()> {
        let load = load(plan, id);
        let after = |host: &usize| (loads[*host] + load) / f64::from(self.hosts[*host].cores);
        let is_fellow =
            |it: &ReplicaId| it.server == id.server && it.front().or(id.front()).is_none();
        let apart =
            candidates.iter().copied().filter(|host| !self.replicas[*host].iter().any(is_fellow));
        let host = apart.min_by(|left, right| after(left).total_cmp(&after(right)));
        let host = host.with_context(|| format!("{id} needs one apart from its fellows"))?;
        loads[host] += load;
        self.replicas[host].push(id);
        Ok(())
    }

    /// The clients that a process plays.
    pub fn share(&self, process: usize) -> Share {
        let mut players = (0..).zip(&self.players);
        players.find(|one| one.1.0 == process).map_or(Share::NOTHING, |(index, (_, ranges))| {
            let site = Some((self.hosts[self.machines[process]].site, *ranges));
            Share { index, count: self.players.len() as u32, site, owns_all: None }
        })
    }

    pub fn plays_clients(&self, process: usize) -> bool {
        self.players.iter().any(|player| player.0 == process)
    }

    /// The hosts that a process will call. A server may call any other. Clients call their homes, and at
    /// the end the servers of the groups that they read back.
    pub fn neighbours(&self, plan: &Plan, process: usize) -> Vec<usize> {
        let (share, host) = (self.share(process), self.machines[process]);
        let users = plan.actors().filter(|user| share.has_user(plan, *user));
        let mut called = BTreeSet::from_iter(users.map(|user| plan.federation.home(user)));
        let groups = (0..plan.groups.len() as GroupNumber).filter(|group| share.has_group(*group));
        called.extend(groups.flat_map(|group| &plan.group(group).tenures));
        let handoffs = plan.handoffs.iter().filter(|handoff| share.has_group(handoff.group));
        called.extend(handoffs.flat_map(|handoff| handoff.targets));
        let calls = |id: &ReplicaId| !self.replicas[host].is_empty() || called.contains(&id.server);
        let others = (0..self.hosts.len()).filter(|other| *other != host);
        others.filter(|other| self.replicas[*other].iter().any(calls)).collect()
    }

    /// The replicas that are run by hand.
    pub fn by_hand(&self) -> Vec<ReplicaId> {
        let hosts = self.hosts.iter().zip(&self.replicas).filter(|(host, _)| host.by_hand);
        hosts.flat_map(|one| one.1).copied().collect()
    }

    /// Every replica's address. Each machine keeps `first_port` for the lab itself.
    pub fn spread(&self, host: usize, first_port: u16) -> anyhow::Result<Spread> {
        let mut replicas = HashMap::new();
        for (Host { address, .. }, ids) in self.hosts.iter().zip(&self.replicas) {
            let last = usize::from(first_port) + ids.len() * PORTS_PER_REPLICA;
            ensure!(last <= u16::MAX.into(), "the ports from {first_port} on are too few");
            let ports = (usize::from(first_port) + 1..).step_by(PORTS_PER_REPLICA);
            let addresses = ports.map(|port| SocketAddr::new(*address, port as u16));
            replicas.extend(ids.iter().copied().zip(addresses));
        }
        Ok(Spread { replicas, own: SocketAddr::new(self.hosts[host].address, first_port) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::hosts;
    use crate::scenario::Scenario;

    fn lay_out(machines: usize) -> (Plan, anyhow::Result<Layout>) {
        let text = include_str!("../../../../scenarios/lanternfall.toml");
        let text =
            text.replace("duration_s = 600", "duration_s = 1").replace("at_s = 48", "at_s = 1");
        let scenario = Scenario::parse(&text).unwrap();
        let line = |host: usize| {
            let (site, cores) = (["east", "west"][host % 2], if host < 6 { 8 } else { 1 });
            format!("192.0.{}.{} {cores} site={site}\n", host / 250, host % 250 + 1)
        };
        let hosts = hosts::parse(&String::from_iter((0..machines).map(line)), &scenario).unwrap();
        let plan = Plan::new(&scenario, scenario.seed, false);
        let layout = Layout::new(&plan, hosts);
        (plan, layout)
    }

    #[test]
    fn every_replica_and_joiner_has_one_machine_in_its_site() {
        for machines in [6, 50, 1_000] {
            let (plan, Ok(layout)) = lay_out(machines) else { panic!("{machines} are too few") };
            let servers = &plan.federation.servers;
            let wanted: usize = servers.iter().map(|server| server.replicas()).sum();
            assert_eq!(layout.spread(0, 7_400).unwrap().replicas.len(), wanted);
            for (index, (host, ids)) in layout.hosts.iter().zip(&layout.replicas).enumerate() {
                assert!(ids.iter().all(|id| servers[id.server].site == host.site));
                assert!(ids.windows(2).all(|pair| pair[0].server != pair[1].server));
                if machines > 6 && ids.iter().any(|id| servers[id.server].named) {
                    assert_eq!((ids.len(), host.cores), (1, 8));
                    assert!(!layout.plays_clients(index));
                }
            }
            let shares = Vec::from_iter((0..machines).map(|host| layout.share(host)));
            for join in &plan.joins {
                let players = (0..machines).filter(|host| shares[*host].has_user(&plan, join.user));
                let sites = Vec::from_iter(players.map(|host| layout.hosts[host].site));
                assert_eq!(sites, [servers[plan.federation.home(join.user)].site]);
            }
        }
    }

    #[test]
    fn of_a_thousand_machines_one_with_clients_calls_few_and_pagers_are_in_both_sites() {
        let (plan, Ok(layout)) = lay_out(1_000) else { panic!("they are too few") };
        for (host, ..) in layout.players.iter().step_by(10) {
            let count = layout.neighbours(&plan, *host).len();
            assert!((3..60).contains(&count), "machine {host} calls {count}");
        }
        let in_east = layout.players[..200].iter().filter(|one| layout.hosts[one.0].site == 0);
        assert!((70..130).contains(&in_east.count()));
    }

    #[test]
    fn no_machine_plays_much_more_than_its_share_of_the_largest_home() {
        let text = include_str!("../../../../scenarios/long-tail.toml");
        let scenario = Scenario::parse(&text.replace("count = 10_000", "count = 100")).unwrap();
        let line = |host: usize| {
            let (site, cores) = (["east", "west"][host % 2], if host < 6 { 8 } else { 4 });
            let role = if host < 66 { "" } else { "clients" };
            format!("192.0.2.{} {cores} site={site} {role}\n", host + 1)
        };
        let hosts = hosts::parse(&String::from_iter((0..90).map(line)), &scenario).unwrap();
        let plan = Plan::new(&scenario, scenario.seed, false);
        let layout = Layout::new(&plan, hosts).unwrap();
        let users = Vec::from_iter(plan.actors().filter(|user| plan.federation.home(*user) == 0));
        let played = (0..90).map(|host| layout.share(host));
        let played =
            played.map(|share| users.iter().filter(|user| share.has_user(&plan, **user)).count());
        let most = played.max().unwrap();
        assert!(most < users.len() / 10, "one of twelve machines plays {most} of {}", users.len());
    }

    #[test]
    fn each_front_of_a_full_house_has_a_machine_with_no_other_front() {
        let text =
            include_str!("../../../../scenarios/full-house.toml").replace("1_000_000", "10_000");
        let scenario = Scenario::parse(&text).unwrap();
        let line =
            |host: usize| format!("192.0.2.{} 8 site={}\n", host + 1, ["east", "west"][host % 2]);
        let hosts = hosts::parse(&String::from_iter((0..100).map(line)), &scenario).unwrap();
        let layout = Layout::new(&Plan::new(&scenario, scenario.seed, false), hosts).unwrap();
        let fronts =
            layout.replicas.iter().map(|ids| ids.iter().filter_map(|id| id.front()).count());
        assert_eq!((fronts.clone().sum(), fronts.max()), (13, Some(1)));
    }

    #[test]
    fn a_machine_with_more_clients_than_sockets_divides_them_among_processes() {
        let text = include_str!("../../../../scenarios/full-house.toml");
        let scenario = Scenario::parse(text).unwrap();
        let line = |host: usize| {
            let (site, role) = (["east", "west"][host % 2], if host < 30 { "" } else { "clients" });
            format!("192.0.2.{} 8 site={site} {role}\n", host + 1)
        };
        let hosts = hosts::parse(&String::from_iter((0..40).map(line)), &scenario).unwrap();
        let plan = Plan::new(&scenario, scenario.seed, false);
        let layout = Layout::new(&plan, hosts).unwrap();
        let online = &plan.group(0).online;
        let played = layout.players.iter().map(|(process, _)| {
            let share = layout.share(*process);
            online.iter().filter(|user| share.has_user(&plan, **user)).count()
        });
        assert!(played.clone().all(|count| count < SOCKETS / 3));
        assert_eq!(played.sum::<usize>(), online.len());
        assert!(layout.beacons(7_400).unwrap().iter().all_unique());
    }

    #[test]
    fn two_replicas_of_a_server_never_share_a_machine() {
        let error = lay_out(5).1.err().unwrap();
        assert!(format!("{error:#}").starts_with("too few hosts in west"), "{error:#}");
    }
}

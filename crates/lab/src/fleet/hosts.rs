//! The list of hosts: one a line, as `ADDRESS CORES [site=NAME] [processes=N] [clients | by-hand]`.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::Path;

use anyhow::{Context, bail, ensure};

use super::processes::PROCESSES_MAX;
use crate::scenario::Scenario;

const HOSTS_MAX: usize = 10_000;
const FILE_BYTES_MAX: u64 = 1 << 20;

/// One machine.
#[derive(Clone, Debug)]
pub struct Host {
    pub address: IpAddr,
    pub cores: u32,
    /// Index into `network.sites`, or 0 without sites.
    pub site: usize,
    /// The lab only installs its replicas. Someone else starts them, and may cut its power.
    pub by_hand: bool,
    /// In a site that has such hosts, they play all the clients, and the others run the servers.
    pub for_clients: bool,
    /// How many play its clients. By default, as many as their sockets need.
    pub processes: Option<usize>,
}

pub fn load(path: &Path, scenario: &Scenario) -> anyhow::Result<Vec<Host>> {
    ensure!(path.metadata()?.len() <= FILE_BYTES_MAX, "it is longer than {FILE_BYTES_MAX} bytes");
    parse(&std::fs::read_to_string(path)?, scenario)
}

pub fn parse(text: &str, scenario: &Scenario) -> anyhow::Result<Vec<Host>> {
    let mut hosts = Vec::<Host>::new();
    for (number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
        let words = Vec::from_iter(line.split('#').next().unwrap_or("").split_whitespace());
        if !words.is_empty() {
            ensure!(hosts.len() < HOSTS_MAX, "there are more than {HOSTS_MAX} hosts");
            let host = parse_host(&words, scenario).with_context(|| format!("line {number}"))?;
            let is_new = hosts.iter().all(|other| other.address != host.address);
            ensure!(is_new, "line {number}: {} is listed twice", host.address);
            hosts.push(host);
        }
    }
    Ok(hosts)
}

fn parse_host(words: &[&str], scenario: &Scenario) -> anyhow::Result<Host> {
    let [name, cores, options @ ..] = words else { bail!("a host needs an address and cores") };
    let cores = cores.parse().ok().filter(|cores| *cores > 0);
    let cores = cores.with_context(|| format!("{:?} is not a number of cores", words[1]))?;
    let sites = scenario.network.as_ref().map_or(&[][..], |network| &network.sites);
    let (mut site, mut by_hand, mut for_clients) = (sites.is_empty().then_some(0), false, false);
    let mut processes = None;
    for option in options {
        if let Some(count) = option.strip_prefix("processes=") {
            processes = count.parse().ok().filter(|it| (1..=PROCESSES_MAX).contains(it));
            ensure!(processes.is_some(), "processes must be from 1 to {PROCESSES_MAX}");
            continue;
        }
        match option.strip_prefix("site=") {
            // A list made for one scenario's sites also serves a scenario that has none.
            Some(name) => site = site.or(sites.iter().position(|site| site.name == name)),
            None if *option == "by-hand" => by_hand = true,
            None if *option == "clients" => for_clients = true,
            None => bail!("{option:?} is not site=NAME, processes=N, clients or by-hand"),
        }
    }
    let site = site.context("site=NAME must name one of the scenario's sites")?;
    let found = (*name, 0).to_socket_addrs().with_context(|| format!("cannot find {name:?}"))?;
    let address = found.filter(SocketAddr::is_ipv4).min();
    let address = address.with_context(|| format!("{name:?} has no IPv4 address"))?.ip();
    Ok(Host { address, cores, site, by_hand, for_clients, processes })
}

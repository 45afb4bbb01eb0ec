//! A scenario's sites on one machine, with real packets between them.
//!
//! Each site is a network namespace whose hosts play their [shares](crate::fleet). The delay, the
//! loss and the limit on bandwidth lie beneath TCP, so they cost what they cost on a real path.

mod line;
mod site;

use std::fmt::Write;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Args, value_parser};
use line::{Conditions, Line};
use site::Site;

use crate::cluster::cores;
use crate::cluster::process::{Process, WorkDirectory, tethered};
use crate::fleet::{self, MergeArguments, Outputs};
use crate::plan::{Plan, sequence};
use crate::scenario::{Network, Scenario};

const VOID: u8 = 4;
const SITES_MAX: usize = 16;
const HOSTS_MIN: usize = 3;
const POLL: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct PacketsArguments {
    /// The scenario file. It must have two sites or more.
    scenario: PathBuf,
    /// Write the report, the plot, the joins, the commits and each host's log and record in this directory.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Packets lost between sites, each way [default: each link's loss_share].
    #[arg(long, value_name = "X", value_parser = within(0.0, 100.0))]
    loss_percent: Option<f64>,
    /// The round trip between sites [default: each link's rtt_ms].
    #[arg(long, value_name = "X", value_parser = within(0.0, 10_000.0))]
    rtt_ms: Option<f64>,
    /// What a link between sites carries, each way [default: its mbit_s, or no limit].
    #[arg(long, value_name = "X", value_parser = within(0.01, 1e6))]
    mbit_s: Option<f64>,
    /// A limited link drops what would wait longer than this.
    #[arg(long, value_name = "X", default_value_t = 100.0, value_parser = within(0.0, 10_000.0))]
    queue_ms: f64,
    /// The largest packet between sites.
    #[arg(long, value_name = "N", default_value_t = 1_500, value_parser = value_parser!(u16).range(576..))]
    packet_bytes: u16,
    /// The only congestion control that connections can have.
    #[arg(long, value_name = "NAME", default_value = "cubic")]
    congestion_control: String,
    /// Hosts in each site. A server's replicas never share one [default: as many as a server has replicas there, or 3].
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(1..=64))]
    hosts: Option<u8>,
    /// Processes on each host that plays clients [default: as many as their sockets need].
    #[arg(long, value_name = "N", value_parser = value_parser!(u8).range(1..=64))]
    processes: Option<u8>,
    /// Use this seed instead of the scenario's.
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Leave the servers' files and logs in the output directory.
    #[arg(long)]
    keep: bool,
    /// The binary to run [default: the one beside the lab's, or else on the path].
    #[arg(long, value_name = "FILE", env = "GUILDHALL_BINARY")]
    guildhall: Option<PathBuf>,
}

fn within(least: f64, most: f64) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let number = text.parse().ok().filter(|number| (least..=most).contains(number));
        number.ok_or(format!("expected a number from {least} to {most}"))
    }
}

/// Plays the scenario, and reports and exits as `merge` does.
pub fn run(arguments: &PacketsArguments) -> anyhow::Result<u8> {
    let PacketsArguments { scenario: path, out, .. } = arguments;
    let scenario = Scenario::load(path).with_context(|| path.display().to_string())?;
    let network = scenario.network.as_ref().filter(|it| (2..=SITES_MAX).contains(&it.sites.len()));
    let network =
        network.with_context(|| format!("the scenario must have from 2 to {SITES_MAX} sites"))?;
    let binary = arguments.guildhall.clone().map_or_else(crate::cluster::binary::find, Ok)?;
    fs::create_dir_all(out).with_context(|| format!("cannot use {}", out.display()))?;
    let parent = if arguments.keep { out.clone() } else { std::env::temp_dir() };
    let directory = WorkDirectory::new(&parent, arguments.keep)?;
    let seed = arguments.seed.unwrap_or(scenario.seed);
    let plan = Plan::new(&scenario, seed, false);
    let places = places(arguments, &plan, network);
    let (sites, notes) = connect(arguments, network, &places, seed)?;

    let (mut list, mut hosts) = (String::new(), Vec::new());
    let processes = arguments.processes.map(|it| format!(" processes={it}")).unwrap_or_default();
    for (site, place) in sites.iter().zip(&places) {
        let (name, mark) =
            (&network.sites[place.site].name, if place.has_users { " clients" } else { "" });
        for host in 0..place.hosts {
            writeln!(list, "{} 1 site={name}{mark}{processes}", site.address(host))?;
            hosts.push(site);
        }
    }
    fs::write(out.join("hosts"), list)?;
    let records = fleet::records_of(&plan, &out.join("hosts"), out)?;
    drop(plan);
    let (count, cores) = (hosts.len(), cores::allowed()?);
    let file = |index: usize, extension| out.join(index.to_string()).with_extension(extension);
    let mut shares = Vec::new();
    for (index, site) in hosts.into_iter().enumerate() {
        // Hosts that pin replicas would all choose the same cores.
        let is_apart =
            scenario.federation.replica_cores.or(scenario.federation.front_cores).is_some()
                && cores.len() >= count;
        let own = Vec::from_iter(cores.iter().copied().skip(index).step_by(count));
        let mut share = tethered(&std::env::current_exe()?, if is_apart { &own } else { &cores })?;
        share.arg("share").arg(path).arg("--hosts").arg(out.join("hosts"));
        share.args(["--index", &index.to_string(), "--seed", &seed.to_string()]);
        share.arg("--record").arg(file(index, "record")).arg("--guildhall").arg(&binary);
        share.arg("--dir").arg(&directory.path).args(arguments.keep.then_some("--keep"));
        shares.push(site.spawn(logged(share, &file(index, "log"))?)?);
    }
    eprintln!("{count} hosts are playing, and log to {}", out.display());
    if let Some((index, status)) = first_failure(&mut shares) {
        let log = fs::read_to_string(file(index, "log")).unwrap_or_default();
        let last = log.lines().last().unwrap_or("it said nothing").escape_debug();
        ensure!(status == Some(VOID.into()), "host {index} failed: {last}");
        eprintln!("host {index}: {last}");
        return Ok(VOID);
    }
    fleet::merge(&MergeArguments {
        scenario: path.clone(),
        records,
        lost: Vec::new(),
        notes,
        outputs: Outputs {
            report: Some(out.join("report.json")),
            plot: Some(out.join("joins.svg")),
            joins: Some(out.join("joins.csv")),
            returns: Some(out.join("returns.csv")),
            commits: Some(out.join("commits.csv")),
        },
    })
}

fn logged(mut command: Command, log: &Path) -> std::io::Result<Command> {
    let log = File::create(log)?;
    command.stdout(log.try_clone()?).stderr(log);
    Ok(command)
}

/// Waits until all have ended well, or one has not. Returns its index and exit code.
fn first_failure(shares: &mut [Process]) -> Option<(usize, Option<i32>)> {
    loop {
        let statuses = Vec::from_iter(shares.iter_mut().map(Process::exit_status));
        if let Some(index) = statuses.iter().position(|one| one.is_some_and(|it| !it.success())) {
            return Some((index, statuses[index]?.code()));
        } else if statuses.iter().all(Option::is_some) {
            return None;
        }
        std::thread::sleep(POLL);
    }
}

/// One network namespace.
struct Place {
    site: usize,
    /// It holds the site's users, and none of its servers.
    has_users: bool,
    hosts: u8,
}

/// Each site, and apart from it its users, if their way to it takes time or loses packets.
fn places(arguments: &PacketsArguments, plan: &Plan, network: &Network) -> Vec<Place> {
    let (servers, sites) = (&plan.federation.servers, 0..network.sites.len());
    let own = sites.clone().map(|site| {
        let here =
            servers.iter().map(|it| (0..it.replicas()).filter(|n| it.site_of(*n) == site).count());
        let hosts = arguments.hosts.unwrap_or(here.fold(HOSTS_MIN, usize::max) as u8);
        Place { site, has_users: false, hosts }
    });
    let are_apart = network.client_rtt_ms + network.client_loss_share > 0.0;
    let peopled = sites.filter(|site| are_apart && servers.iter().any(|it| it.site == *site));
    own.chain(peopled.map(|site| Place { site, has_users: true, hosts: 1 })).collect()
}

/// Makes the sites and the lines between them, which last as long as the process. Also returns
/// each link's conditions in words.
fn connect(
    arguments: &PacketsArguments,
    network: &Network,
    places: &[Place],
    seed: u64,
) -> anyhow::Result<(Vec<Arc<Site>>, Vec<String>)> {
    let PacketsArguments { packet_bytes, congestion_control: control, .. } = arguments;
    let create = |number| Site::create(number as u8, *packet_bytes, control).map(Arc::new);
    let sites = (0..places.len()).map(create).collect::<anyhow::Result<Vec<_>>>()?;
    let mut notes = Vec::new();
    for (from, site) in sites.iter().enumerate() {
        let mut lines = Vec::new();
        for (to, far) in sites.iter().enumerate() {
            let ends = [&places[from], &places[to]];
            let conditions = conditions(arguments, network, ends);
            if from < to && (!ends[1].has_users || ends[0].site == ends[1].site) {
                let [from, to] = ends.map(|it| match it.has_users {
                    true => "its users".into(),
                    false => network.sites[it.site].name.escape_debug().to_string(),
                });
                let packets = format!("packets of {packet_bytes} bytes, and only {control}");
                notes.push(format!("between {from} and {to}: {conditions}, {packets}"));
            }
            let random = sequence(seed, "packets", (from * sites.len() + to) as u64);
            lines.push((Line::new(conditions, random), far.clone()));
        }
        site.clone().relay(lines);
    }
    Ok((sites, notes))
}

fn conditions(arguments: &PacketsArguments, network: &Network, ends: [&Place; 2]) -> Conditions {
    let names = ends.map(|place| &network.sites[place.site].name);
    let link = network.links.iter().find(|link| names.iter().all(|it| link.between.contains(it)));
    let time = |ms: f64| Duration::from_secs_f64(ms / 1e3);
    let rtt_ms = arguments.rtt_ms.unwrap_or(link.map_or(network.site_rtt_ms, |link| link.rtt_ms));
    let loss_share = arguments.loss_percent.map(|percent| percent / 100.0);
    let mut line = Conditions {
        delay: time(rtt_ms / 2.0),
        jitter: time(link.map_or(0.0, |link| link.jitter_ms / 2.0)),
        loss_share: loss_share.or(link.map(|link| link.loss_share)).unwrap_or(0.0),
        mbit_s: arguments.mbit_s.or(link.and_then(|link| link.mbit_s)),
        queue: time(arguments.queue_ms),
    };
    if names[0] == names[1] {
        (line.delay, line.jitter, line.loss_share, line.mbit_s) = Default::default();
    }
    if ends.iter().any(|place| place.has_users) {
        line.delay += time(network.client_rtt_ms / 2.0);
        line.loss_share += network.client_loss_share * (1.0 - line.loss_share);
    }
    line
}

//! One machine's part of a run, from setup to its record.

use std::fs::{self, File};
use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::Args;
use tokio::runtime::Runtime;
use tokio_util::sync::CancellationToken;

use super::beacon::{Beacon, Place, Stage};
use super::hosts;
use super::layout::Layout;
use super::part::Part;
use super::watch::{keep_time, watch};
use crate::cluster::cores::Cores;
use crate::cluster::process::{self, WorkDirectory};
use crate::cluster::{Cluster, binary, disk};
use crate::drive::{self, World};
use crate::keys::Keys;
use crate::network::{Network, ReplicaId};
use crate::plan::{Micros, Plan, SECOND, derive};
use crate::record::{Record, long_digest};
use crate::run::{check_open_files, runtime, tail_runtime};
use crate::scenario::{ChurnKind, FaultKind, Scenario};
use crate::setup::{self, Setup};

const VOID: u8 = 4;
/// Tails get the rest of the drain to catch up, and at least this long after the last receipt.
const SETTLING_MIN: Micros = 5 * SECOND;
/// Machines may be started this far apart.
const SETUP_LIMIT_MIN: Duration = Duration::from_secs(180);
/// A machine is left behind once it is this many deadlines late. A resent commit and the second of
/// its pair may each take one, and so may a join and its catching up.
const DEADLINES_LATE_MAX: f64 = 3.5;
const PATIENCE_MIN: Duration = Duration::from_secs(30);
/// One machine reads back all that the run added to a group, while the others' servers wait.
const READING_LIMIT: Duration = Duration::from_secs(600);

#[derive(Args)]
pub struct ShareArguments {
    /// The scenario file.
    scenario: PathBuf,
    /// The list of machines, one a line: ADDRESS CORES [site=NAME] [clients | by-hand].
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// This machine's place in the list, from 0.
    #[arg(long, value_name = "N")]
    index: usize,
    /// Write this machine's record here.
    #[arg(long, value_name = "FILE")]
    record: PathBuf,
    /// The first port to use, on every machine. Each replica takes three more.
    #[arg(long, value_name = "N", default_value_t = 7_400, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    /// Use this seed instead of the scenario's.
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Put the servers' files in a new directory under this one [default: the system's temporary one].
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// On a by-hand host, keep finished history under this directory, on a larger disk.
    #[arg(long, value_name = "DIR")]
    sealed_dir: Option<PathBuf>,
    /// Leave the servers' files and logs behind.
    #[arg(long)]
    keep: bool,
    /// The binary to run [default: the one beside the lab's, or else on the path].
    #[arg(long, value_name = "FILE", env = "GUILDHALL_BINARY")]
    guildhall: Option<PathBuf>,
}

/// One machine, before it has built anything.
struct Machine<'a> {
    arguments: &'a ShareArguments,
    plan: Arc<Plan>,
    layout: Layout,
    binary: PathBuf,
    epoch: u32,
    began: Instant,
}

/// Plays this machine's share. Returns the exit status: 0, or 4 if the run could not be made.
pub fn share(arguments: &ShareArguments) -> anyhow::Result<u8> {
    let ShareArguments { scenario: path, hosts: list, index, record, port, .. } = arguments;
    let began = Instant::now();
    let scenario = Scenario::load(path).with_context(|| path.display().to_string())?;
    check_supported(&scenario)?;
    let hosts = hosts::load(list, &scenario).with_context(|| list.display().to_string())?;
    let host = hosts.get(*index).with_context(|| format!("no host has index {index}"))?.clone();
    ensure!(host.by_hand || arguments.sealed_dir.is_none(), "--sealed-dir is for a by-hand host");
    let binary = arguments.guildhall.clone().map_or_else(binary::find, Ok)?;
    ensure!(binary.is_file(), "{} is not a file", binary.display());
    let plan = Arc::new(Plan::new(&scenario, arguments.seed.unwrap_or(scenario.seed), false));
    let (layout, epoch) = (Layout::new(&plan, hosts)?, setup::epoch());
    let mut file = File::create(record).with_context(|| format!("cannot write {record:?}"))?;

    let plan_digest = super::plan_digest(&plan);
    let run = long_digest(&derive(plan_digest, &format!("{:?}", layout.hosts), epoch.into()));
    let light = || Beacon::light(place(&plan, &layout, (*index, *port), run));
    let beacon = (!host.by_hand).then(light).transpose()?;
    let players = (0..layout.hosts.len()).map(|host| layout.plays_clients(host)).collect();
    let (seed, index, cores) = (plan.seed, *index, host.cores);
    let mut part = Part { seed, plan_digest, run, index, players, cores, ..Part::default() };
    let machine = Machine { arguments, plan, layout, binary, epoch, began };
    part.void = machine.run(beacon.as_ref(), &mut part).err().map(|error| format!("{error:#}"));
    let failed = part.void.as_ref().inspect(|reason| eprintln!("void: {reason}")).is_some();
    file.write_all(&part.pack()?)?;
    beacon.iter().for_each(|beacon| beacon.go_out(failed));
    Ok(if failed { VOID } else { 0 })
}

/// Machines without servers have the shortest queues, so they keep time for the rest.
fn place(plan: &Plan, layout: &Layout, (index, port): (usize, u16), run: u64) -> Place {
    let Layout { hosts, replicas, .. } = layout;
    let addresses = hosts.iter().map(|host| SocketAddr::new(host.address, port)).collect();
    let mut attended = Vec::from_iter((0..hosts.len()).filter(|host| !hosts[*host].by_hand));
    attended.sort_by_key(|host| !replicas[*host].is_empty());
    Place { run, index, addresses, attended, neighbours: layout.neighbours(plan, index) }
}

/// Refuses what one machine could do only by telling another what to do.
fn check_supported(scenario: &Scenario) -> anyhow::Result<()> {
    let afters = scenario.faults.iter().map(|fault| &fault.after);
    let afters = afters.chain(scenario.handoffs.iter().map(|handoff| &handoff.after)).flatten();
    let awaited = Vec::from_iter(afters.filter(|one| one.done).map(|one| Some(one.label.clone())));
    let doubtful = scenario.handoffs.iter().filter(|one| one.may_fail).map(|one| &one.label);
    let mut unseen = doubtful.chain(scenario.expiries.iter().map(|expiry| &expiry.label));
    for (is_used, what) in [
        (scenario.twin.is_some(), "[twin]"),
        (scenario.faults.iter().any(|one| one.kind == FaultKind::Partition), "a partition"),
        (scenario.churn.iter().any(|one| one.kind == ChurnKind::CircleCreate), "circle_create"),
        (
            unseen.any(|label| awaited.contains(label)),
            "waiting for the end of an expiry, or of a handoff that may fail,",
        ),
    ] {
        ensure!(!is_used, "{what} is supported on one machine only");
    }
    Ok(())
}

impl Machine<'_> {
    fn progress(&self, step: &str) {
        eprintln!("[{:6.1} s] {step}", self.began.elapsed().as_secs_f64());
    }

    fn run(&self, beacon: Option<&Arc<Beacon>>, part: &mut Part) -> anyhow::Result<()> {
        let Self { arguments, plan, layout, .. } = self;
        let (share, ids) = (layout.share(part.index), layout.replicas[part.index].clone());
        check_open_files(plan, share)?;
        let parent = arguments.dir.clone().unwrap_or_else(std::env::temp_dir);
        let directory = WorkDirectory::new(&parent, arguments.keep || beacon.is_none())?;
        self.progress(&format!("building {} replicas in {:?}", ids.len(), directory.path));
        let network = Network::spread(plan.clone(), layout.spread(part.index, arguments.port)?)?;
        let cores = Cores::new(plan, (share, &ids), 0)?;
        let sealed = arguments.sealed_dir.as_ref().map(|parent| WorkDirectory::new(parent, true));
        let sealed = sealed.transpose()?;
        let (keys, roomy) = (Keys::new(plan), &sealed.as_ref().unwrap_or(&directory).path);
        let (addresses, seeded) = (&network.addresses, roomy.join("starting"));
        let seals_apart = sealed.is_some();
        let setup = Setup { plan, keys: &keys, addresses, epoch: self.epoch, seals_apart };
        let starting = setup.build(&seeded)?;
        let built = (0..).zip(&starting.streams).filter(|(stream, _)| {
            let authority = plan.group(plan.stream(*stream).group).tenures.last();
            authority.is_some_and(|server| addresses.is_here(*server))
        });
        part.starting = built.map(|(stream, account)| (stream, account.clone())).collect();
        let places = (directory.path.as_path(), seeded.as_path());
        let cluster =
            Cluster::install((plan, &keys, &network), ids, cores.clone(), &self.binary, places)?;
        sealed.iter().try_for_each(|sealed| cluster.install_sealed(&seeded, &sealed.path))?;
        disk::remove_directory(&seeded)?;
        for path in [&directory.path, roomy] {
            rustix::fs::syncfs(File::open(path)?)?;
        }
        let Some(beacon) = beacon else { return self.write_commands(&cluster) };
        let world = Arc::new(World::new(
            plan.clone(),
            share,
            keys,
            starting,
            (network, beacon.news.clone()),
        ));
        cores.shortage.iter().for_each(|shortage| world.recorder.note(shortage.clone()));
        self.play(beacon, &world, &Arc::new(cluster), &cores, part)
    }

    /// Prints the commands that start the replicas of a machine that is run by hand.
    fn write_commands(&self, cluster: &Cluster) -> anyhow::Result<()> {
        let quoted = |path: PathBuf| format!("'{}'", path.to_string_lossy().replace('\'', r"'\''"));
        for ReplicaId { server, replica } in &cluster.ids {
            let binary = quoted(fs::canonicalize(&self.binary)?);
            let config = quoted(cluster.path(*server, "server.toml"));
            writeln!(std::io::stdout(), "{binary} serve --config {config} --replica {replica} &")?;
        }
        Ok(())
    }

    /// Starts the servers and brings members online. Returns the start, in shared time.
    fn get_ready(
        &self,
        beacon: &Beacon,
        (world, cluster): (&Arc<World>, &Cluster),
        clients: &Runtime,
    ) -> anyhow::Result<Micros> {
        let budget = Duration::from_secs_f64(self.plan.scenario.setup_budget_s.unwrap_or(0.0));
        let limit = budget.max(SETUP_LIMIT_MIN);
        self.progress("waiting for the other machines to build");
        beacon.reach(Stage::Built, limit)?;
        self.progress("starting servers");
        cluster.ids.iter().try_for_each(|id| cluster.start(*id))?;
        let awaited = [self.minded(), cluster.ids.clone()].concat();
        clients.block_on(cluster.wait_until_serving(&awaited, limit))?;
        beacon.reach(Stage::Serving, limit)?;
        self.progress("bringing members online");
        clients.block_on(drive::prepare(world))?;
        clients.block_on(world.warm_writers());
        beacon.agree_on_start(limit)
    }

    /// The replicas run by hand that this machine looks after: all, if it is the first that can.
    fn minded(&self) -> Vec<ReplicaId> {
        let first = self.layout.hosts.iter().position(|host| !host.by_hand);
        if first == Some(self.arguments.index) { self.layout.by_hand() } else { Vec::new() }
    }

    /// The final reading can take very long if servers are down, and a run that is cut short then
    /// should still show what its clients saw.
    fn write_early_record(&self, world: &World, part: &Part) -> anyhow::Result<()> {
        let (mut early, seen) = (part.clone(), world.recorder.take());
        let void =
            Some(format!("machine {}'s record is from before the final reading", part.index));
        early.record = Record { usage: early.record.usage, void, ..seen.clone() };
        early.record.answers.is_partial = true;
        world.recorder.part().merge(seen);
        Ok(fs::write(self.arguments.record.with_added_extension("early"), early.pack()?)?)
    }

    fn play(
        &self,
        beacon: &Arc<Beacon>,
        world: &Arc<World>,
        cluster: &Arc<Cluster>,
        cores: &Cores,
        part: &mut Part,
    ) -> anyhow::Result<()> {
        let (clients, pagers) =
            (runtime("client", &cores.shared)?, runtime("pager", &cores.pagers)?);
        let (control, _tails) = (runtime("control", &cores.shared)?, tail_runtime(world, cores)?);
        let shared_start = self.get_ready(beacon, (world, cluster), &clients)?;
        let (start, over) = (beacon.instant(shared_start), CancellationToken::new());
        part.setup = start - self.began;
        let lead_s = start.saturating_duration_since(Instant::now()).as_secs_f64();
        self.progress(&format!("running in {lead_s:.1} s"));
        world.clock.start_at(start);
        control.spawn(keep_time(world.clone(), beacon.clone(), shared_start));
        let watched = (world.clone(), cluster.clone());
        let watched = control.spawn(watch(watched, beacon.clone(), self.minded(), over.clone()));
        let cpu_before = process::cpu(std::process::id());
        let runtimes = [clients.handle(), pagers.handle(), control.handle()];
        drive::play(world, cluster, cores, runtimes, Some(start))?;

        let patience =
            Duration::from_secs_f64(self.plan.scenario.clients.deadline_s * DEADLINES_LATE_MAX)
                .max(PATIENCE_MIN);
        let drain_left = (world.drain_end() - world.clock.now()).max(0) as u64;
        beacon.reach(Stage::Drained, Duration::from_micros(drain_left) + patience)?;
        over.cancel();
        (part.load, part.outages) = control.block_on(watched)?;
        let usage = cluster.usage();
        part.lab_cpu = process::cpu(std::process::id()) - cpu_before;
        part.lab_peak_rss_bytes = process::peak_rss_bytes(std::process::id());
        part.measured = start.elapsed();
        // A tail owes all that any machine saw saved, but waits only for what this one did.
        let settled = world.drain_end().max(world.clock.now() + SETTLING_MIN);
        clients.block_on(world.clock.sleep_until(settled));
        clients.block_on(drive::close_tails(world, cluster));
        beacon.reach(Stage::Closed, patience)?;
        (part.clock_error, part.longest_round_trip, _) = beacon.findings();
        part.record.usage = usage.clone();
        self.write_early_record(world, part)?;
        self.progress("reading the final state");
        let restarts = control.spawn(drive::restart_unread(world.clone(), cluster.clone()));
        part.record = clients.block_on(drive::conclude(world, cluster));
        part.record.usage = usage;
        beacon.reach(Stage::Read, READING_LIMIT)?;
        restarts.abort();
        self.progress("writing the record");
        part.given_up = beacon.findings().2;
        part.record.crashes = cluster.crashes();
        cluster.kill(&cluster.ids);
        Ok(())
    }
}

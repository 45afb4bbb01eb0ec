//! One machine's part of a run on many.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, ensure};
use clap::Args;
use itertools::Itertools;

use super::beacon::{Beacon, Place};
use super::hosts;
use super::layout::Layout;
use super::part::Part;
use super::player::{Files, Player};
use crate::cluster::cores::{self, Cores};
use crate::cluster::process::{Process, WorkDirectory, tethered};
use crate::cluster::{Cluster, binary};
use crate::network::{Addresses, Network};
use crate::plan::{Plan, derive};
use crate::record::long_digest;
use crate::scenario::{ChurnKind, FaultKind, Scenario};
use crate::setup;

const VOID: u8 = 4;

#[derive(Args)]
pub struct ShareArguments {
    /// The scenario file.
    scenario: PathBuf,
    /// The list of machines, one a line: ADDRESS CORES [site=NAME] [processes=N] [clients | by-hand].
    #[arg(long, value_name = "FILE")]
    hosts: PathBuf,
    /// This machine's place in the list, from 0.
    #[arg(long, value_name = "N")]
    index: usize,
    /// Write this machine's record here. Further processes put their numbers before the extension.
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
    /// Which of the machine's processes this is. The first starts the others.
    #[arg(long, hide = true, default_value_t = 0)]
    process: usize,
}

/// Where a machine's process with this number writes its record.
fn record_of(first: &Path, process: usize) -> PathBuf {
    let extension = first.extension().unwrap_or_default();
    match process {
        0 => first.into(),
        _ => first.with_extension(process.to_string()).with_added_extension(extension),
    }
}

/// All records of a run in which machine N writes to `N.record` in `directory`.
pub fn records_of(plan: &Plan, list: &Path, directory: &Path) -> anyhow::Result<Vec<PathBuf>> {
    let layout = Layout::new(plan, hosts::load(list, &plan.scenario)?)?;
    let of_host = |host| {
        let first = directory.join(format!("{host}.record"));
        (0..layout.processes(host).len()).map(move |process| record_of(&first, process))
    };
    Ok((0..layout.hosts.len()).flat_map(of_host).collect())
}

/// One process of a machine, before it has built anything.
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
    let ShareArguments { scenario: path, hosts: list, index, port, process, .. } = arguments;
    let record = &record_of(&arguments.record, *process);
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
    let processes = layout.processes(*index);
    let index = *processes.get(*process).context("the machine has no such process")?;
    let light = || Beacon::light(place(&plan, &layout, (index, *port), run)?);
    let beacon = (!host.by_hand).then(light).transpose()?;
    let others = processes.into_iter().enumerate().skip(1).filter(|_| *process == 0);
    let others = beacon.iter().cartesian_product(others).map(|(beacon, (process, index))| {
        let mut command = tethered(Path::new("/proc/self/exe"), &cores::allowed()?)?;
        command.args(["share", &format!("--process={process}")]).args(std::env::args_os().skip(2));
        Ok(beacon.clone().mind(index, Process::spawn(command)?))
    });
    let others = others.collect::<std::io::Result<Vec<_>>>()?;
    let players = (0..layout.machines.len()).map(|it| layout.plays_clients(it)).collect();
    let (seed, cores, machines) = (plan.seed, host.cores, layout.machines.clone());
    let mut part =
        Part { seed, plan_digest, run, index, machines, players, cores, ..Part::default() };
    let machine = Machine { arguments, plan, layout, binary, epoch, began };
    part.void = machine.run(beacon.as_ref(), &mut part).err().map(|error| format!("{error:#}"));
    let failed = part.void.as_ref().inspect(|reason| eprintln!("void: {reason}")).is_some();
    file.write_all(&part.pack()?)?;
    beacon.iter().for_each(|beacon| beacon.go_out(failed));
    let done = Vec::from_iter(others.into_iter().map(|it| it.join().unwrap_or(false)));
    Ok(if failed || done.contains(&false) { VOID } else { 0 })
}

/// Machines without servers have the shortest queues, so they keep time for the rest.
fn place(
    plan: &Plan,
    layout: &Layout,
    (index, port): (usize, u16),
    run: u64,
) -> anyhow::Result<Place> {
    let Layout { hosts, replicas, machines, .. } = layout;
    let mut attended = Vec::from_iter(machines.iter().positions(|host| !hosts[*host].by_hand));
    attended.sort_by_key(|process| !replicas[machines[*process]].is_empty());
    let (addresses, neighbours) = (layout.beacons(port)?, layout.neighbours(plan, index));
    Ok(Place { run, index, addresses, attended, neighbours, has_one_clock: false })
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
        (scenario.faults.iter().any(|one| one.kind == FaultKind::Restart), "a restart in turn"),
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
    fn run(self, beacon: Option<&Arc<Beacon>>, part: &mut Part) -> anyhow::Result<()> {
        let Self { arguments, plan, layout, binary, epoch, began } = self;
        let (share, is_first) = (layout.share(part.index), arguments.process == 0);
        let replicas = &layout.replicas[arguments.index];
        let addresses =
            Addresses::spread(layout.spread(arguments.index, arguments.port)?, is_first)?;
        let parent = arguments.dir.clone().unwrap_or_else(std::env::temp_dir);
        let directory = WorkDirectory::new(&parent, arguments.keep || beacon.is_none())?;
        let sealed = arguments.sealed_dir.as_ref().map(|parent| WorkDirectory::new(parent, true));
        let files = Files {
            directory: directory.path.clone(),
            sealed: sealed.transpose()?.map(|sealed| sealed.path.clone()),
            early_record: Some(
                record_of(&arguments.record, arguments.process).with_added_extension("early"),
            ),
            ..Files::default()
        };
        // The first machine that can looks after all the replicas that are run by hand.
        let first = layout.hosts.iter().position(|host| !host.by_hand);
        let player = Player {
            network: Network::spread(plan.clone(), addresses),
            cores: Cores::new(&plan, (share, replicas), 0)?,
            sharers: layout.processes(arguments.index).len(),
            relayed: Vec::new(),
            minded: if first == Some(part.index) { layout.by_hand() } else { Vec::new() },
            replicas: if is_first { replicas.clone() } else { Vec::new() },
            plan,
            share,
            binary,
            files,
            epoch,
            began,
        };
        match beacon {
            Some(beacon) => player.play(beacon, part),
            None => write_commands(&player.install(part)?.2, &player.binary),
        }
    }
}

/// Prints the commands that start the replicas of a machine that is run by hand.
fn write_commands(cluster: &Cluster, binary: &Path) -> anyhow::Result<()> {
    let quoted = |path: PathBuf| format!("'{}'", path.to_string_lossy().replace('\'', r"'\''"));
    for id in &cluster.ids {
        let (role, number) = id.role();
        let binary = quoted(fs::canonicalize(binary)?);
        let config = quoted(cluster.path(id.server, "server.toml"));
        writeln!(std::io::stdout(), "{binary} serve --config {config} --{role} {number} &")?;
    }
    Ok(())
}

//! A whole run on one machine: setup, play, final check and report.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use guildhall_protocol::Chain;
use tokio::runtime::{Builder, Runtime};

use crate::cluster::cores::{Cores, pin};
use crate::cluster::process::WorkDirectory;
use crate::cluster::{Cluster, replicas, server_name};
use crate::drive::{self, World};
use crate::keys::Keys;
use crate::network::Network;
use crate::plan::{Plan, Share};
use crate::record::Record;
use crate::report::{self, Report};
use crate::scenario::Scenario;
use crate::setup::{self, Setup};

/// Replicas get this long to start, or the scenario's whole setup budget if that is longer.
const START_S_MIN: f64 = 120.0;
/// Files that the lab needs beside one socket for each member who stays online.
const SPARE_FILES: usize = 1_000;

const TAIL_NICENESS: i32 = 8;

/// Where and how to run.
pub struct RunOptions {
    pub seed: u64,
    /// The `guildhall` binary.
    pub binary: PathBuf,
    /// The run's own directory is made in here.
    pub parent_directory: PathBuf,
    /// Leave the run's directory, with its servers' logs and data.
    pub keep: bool,
    /// Where starting states are saved for later runs.
    pub cache: Option<PathBuf>,
}

/// A finished run.
pub struct Outcome {
    pub report: Report,
    /// Join latency over time, as SVG.
    pub plot: String,
}

/// One pass through the workload. A twin scenario has two.
struct Pass {
    world: Arc<World>,
    record: Record,
    setup_s: f64,
}

impl Pass {
    fn report(&self) -> Report {
        Report::new(
            &self.world.plan,
            &self.world.users(),
            &self.world.starting.streams,
            &self.record,
        )
    }
}

/// Runs a scenario. An error means that the run could not be made, not that it failed a gate.
pub fn run(scenario: &Scenario, options: &RunOptions) -> anyhow::Result<Outcome> {
    let epoch = setup::epoch();
    let without_hidden =
        scenario.twin.as_ref().map(|_| pass(scenario, options, epoch, false)).transpose()?;
    let pass = pass(scenario, options, epoch, scenario.twin.is_some())?;
    let mut report = pass.report();
    if let Some(twin) = without_hidden {
        report.add_twin(twin.report(), &twin.record, &pass.record);
    }
    report.add_figure("setup_s", pass.setup_s, scenario.setup_budget_s);
    Ok(Outcome { report, plot: report::plot(&pass.world.plan, &pass.record, &[]) })
}

pub(crate) fn runtime(name: &str, cores: &[usize]) -> std::io::Result<Runtime> {
    runtime_with_niceness(name, cores, 0)
}

/// Real members have a processor each, so one's join never queues behind another's tail. The tails
/// whose lag is timed stay out of this.
pub(crate) fn tail_runtime(world: &World, cores: &Cores) -> std::io::Result<Runtime> {
    let runtime = runtime_with_niceness("tail", &cores.shared, TAIL_NICENESS)?;
    world.tail_runtime.get_or_init(|| runtime.handle().clone());
    Ok(runtime)
}

fn runtime_with_niceness(name: &str, cores: &[usize], niceness: i32) -> std::io::Result<Runtime> {
    let (threads, cores) = (cores.len().max(2), cores.to_vec());
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(threads).thread_name(name).enable_all();
    builder
        .on_thread_start(move || {
            pin(&cores).expect("the cores were taken from those allowed");
            rustix::process::nice(niceness).expect("a thread may lower its own priority");
        })
        .build()
}

fn pass(
    scenario: &Scenario,
    options: &RunOptions,
    epoch: u32,
    with_hidden: bool,
) -> anyhow::Result<Pass> {
    let began = Instant::now();
    let progress = |step: &str| eprintln!("[{:6.1} s] {step}", began.elapsed().as_secs_f64());
    let plan = Arc::new(Plan::new(scenario, options.seed, with_hidden));
    check_open_files(&plan, Share::WHOLE)?;
    let directory = WorkDirectory::new(&options.parent_directory, options.keep)?;
    progress(&format!("building the starting state in {}", directory.path.display()));
    let network = Network::new(plan.clone())?;
    let ids = Vec::from_iter(
        (0..plan.federation.servers.len()).flat_map(|server| replicas(&plan, server)),
    );
    let cores = Cores::new(&plan, (Share::WHOLE, &ids), usize::from(network.addresses.block) * 7)?;
    let keys = Keys::new(&plan);
    let setup = Setup {
        plan: &plan,
        keys: &keys,
        addresses: &network.addresses,
        epoch,
        seals_apart: false,
    };
    let store: &Path = &options.cache.clone().unwrap_or_else(|| directory.path.join("starting"));
    let (seeded, starting) = setup.load(store)?;
    progress(&format!("starting {} processes", ids.len()));
    let places = (directory.path.as_path(), seeded.as_path());
    let cluster = Arc::new(Cluster::install(
        (&plan, &keys, &network),
        ids,
        cores.clone(),
        &options.binary,
        places,
    )?);
    let world =
        Arc::new(World::new(plan, Share::WHOLE, keys, starting, (network.clone(), Arc::default())));
    cores.shortage.iter().for_each(|shortage| world.recorder.note(shortage.clone()));

    // Relays and faults stand for the world, so busy clients must not hold them up.
    let relay_runtime = runtime("relay", &cores.shared)?;
    let _relays = relay_runtime.block_on(async { network.relay(&cluster.ids) })?;
    let (runtime, pager_runtime) =
        (runtime("client", &cores.shared)?, runtime("pager", &cores.pagers)?);
    let _tails = tail_runtime(&world, &cores)?;
    cluster.ids.iter().try_for_each(|id| cluster.start(*id))?;
    let start_limit =
        Duration::from_secs_f64(scenario.setup_budget_s.unwrap_or(0.0).max(START_S_MIN));
    runtime.block_on(cluster.wait_until_serving(&cluster.ids, start_limit))?;
    runtime.block_on(drive::prepare(&world))?;
    let setup_s = began.elapsed().as_secs_f64();
    if options.keep {
        describe_groups(&world, &directory.path)?;
    }

    progress(&format!("running for {} s", scenario.duration_s));
    drive::play(
        &world,
        &cluster,
        &cores,
        [&runtime, &pager_runtime, &relay_runtime].map(Runtime::handle),
        None,
    )?;
    runtime.block_on(drive::close_tails(&world, &cluster));
    progress("reading the final state");
    let restarts = relay_runtime.spawn(drive::restart_unread(world.clone(), cluster.clone()));
    let record = runtime.block_on(drive::conclude(&world, &cluster));
    restarts.abort();
    cluster.kill(&cluster.ids);
    progress("checking");
    Ok(Pass { world, record, setup_s })
}

/// Writes what it takes to act as each group's owner on the command line.
fn describe_groups(world: &World, directory: &Path) -> std::io::Result<()> {
    let line = |(group, chain): (_, &Chain)| {
        let authority = world.governance(group).authority();
        let described = serde_json::json!({
            "name": world.plan.stream_name(world.plan.group(group).groupwide),
            "id": chain.group().to_string(),
            "directory": server_name(authority),
            "server": world.hint(authority).to_string(),
            "owner_key": hex::encode(world.keys.user(world.plan.members(group)[0]).seed()),
        });
        format!("{described}\n")
    };
    let lines = (0..).zip(&world.starting.chains).map(line);
    std::fs::write(directory.join("groups.jsonl"), String::from_iter(lines))
}

pub(crate) fn check_open_files(plan: &Plan, share: Share) -> anyhow::Result<()> {
    let limit = guildhall_net::raise_open_file_limit();
    let online = plan.groups.iter().flat_map(|group| &group.online);
    let residents = online.filter(|user| share.has_user(plan, **user)).count();
    anyhow::ensure!(
        residents + SPARE_FILES.min(limit / 2) <= limit,
        "{residents} members stay online, but a process here may open only {limit} files"
    );
    Ok(())
}

//! A whole run on one machine. Its processes play their parts as machines do. The first has all the
//! servers and acts for the groups' owners, and each has a share of the clients and of the relays.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Instant;

use anyhow::{Context, bail, ensure};
use clap::{Args, value_parser};

use super::beacon::{Beacon, Place};
use super::merge::{Merged, Outputs};
use super::part::Part;
use super::player::{Files, Player};
use super::processes::{self, PROCESSES_MAX};
use crate::cluster::cores::{self, Cores};
use crate::cluster::process::{Process, WorkDirectory, tethered};
use crate::cluster::{self, binary};
use crate::network::{Addresses, Network, sockets_max};
use crate::plan::{Plan, Share};
use crate::scenario::Scenario;
use crate::setup;

#[derive(Args)]
pub struct RunArguments {
    /// The scenario file.
    scenario: PathBuf,
    #[command(flatten)]
    outputs: Outputs,
    /// Use this seed instead of the scenario's.
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Play clients and relays as so many processes [default: as many as their sockets need].
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..=PROCESSES_MAX as i64))]
    processes: Option<u16>,
    /// Put the servers' files in a new directory under this one [default: the system's temporary one].
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Leave the servers' files and logs behind.
    #[arg(long)]
    keep: bool,
    /// Save the starting state here, and reuse it if it is there.
    #[arg(long, value_name = "DIR")]
    cache: Option<PathBuf>,
    /// The binary to run [default: the one beside the lab's, or else on the path].
    #[arg(long, value_name = "FILE", env = "GUILDHALL_BINARY")]
    guildhall: Option<PathBuf>,
}

/// One process's place in a run.
#[derive(Args, Clone)]
pub struct Seat {
    scenario: PathBuf,
    directory: PathBuf,
    seed: u64,
    epoch: u32,
    block: u8,
    count: usize,
    index: usize,
}

/// Plays a scenario, and reports on it. Returns the exit status.
pub fn run(arguments: &RunArguments) -> anyhow::Result<u8> {
    let RunArguments { scenario: path, outputs, seed, processes, dir, guildhall, .. } = arguments;
    let scenario = Scenario::load(path).with_context(|| path.display().to_string())?;
    if let (Some(2..), Some(what)) = (processes, processes::indivisible(&scenario)) {
        bail!("{what} is supported in one process only");
    }
    outputs.check()?;
    let binary = guildhall.clone().map_or_else(binary::find, Ok)?;
    ensure!(binary.is_file(), "{} is not a file", binary.display());
    let parent = dir.clone().unwrap_or_else(std::env::temp_dir);
    fs::create_dir_all(&parent).with_context(|| format!("cannot use {}", parent.display()))?;
    let (seed, epoch) = (seed.unwrap_or(scenario.seed), setup::epoch());
    // A beacon lasts as long as the process, so a pass keeps its addresses as long.
    let mut networks = Vec::new();
    let mut pass = |with_hidden| {
        let began = Instant::now();
        let plan = Arc::new(Plan::new(&scenario, seed, with_hidden));
        let network = Network::new(plan.clone(), Addresses::claim(&plan)?);
        networks.push(network.clone());
        let directory = WorkDirectory::new(&parent, arguments.keep)?;
        let needed = || processes::needed(&plan, network.addresses.relayed, sockets_max());
        let (block, count) = (network.addresses.block, processes.map_or_else(needed, usize::from));
        let (scenario, directory) = (path.clone(), &directory.path);
        let seat =
            Seat { scenario, directory: directory.clone(), seed, epoch, block, count, index: 0 };
        let mut player = seat.player(plan, network, began)?;
        (player.binary, player.files.cache) = (binary.clone(), arguments.cache.clone());
        player.files.describes_groups = arguments.keep;
        seat.conduct(&player)
    };
    let passes = || {
        let without_hidden = scenario.twin.as_ref().map(|_| pass(false)).transpose()?;
        let mut merged = pass(scenario.twin.is_some())?;
        without_hidden.into_iter().for_each(|twin| merged.add_twin(twin));
        anyhow::Ok(merged)
    };
    let void = |error| Merged::void(&scenario, seed, format!("{error:#}"));
    outputs.write(&{ passes }().unwrap_or_else(void))
}

/// Plays the part of a process other than the first, and writes its record.
pub fn assist(seat: &Seat) -> anyhow::Result<u8> {
    let began = Instant::now();
    let plan = Arc::new(Plan::new(&Scenario::load(&seat.scenario)?, seat.seed, false));
    let network = Network::new(plan.clone(), Addresses::within(&plan, seat.block));
    let player = seat.player(plan, network, began)?;
    let (beacon, mut part) = seat.begin(&player)?;
    player.play(&beacon, &mut part)?;
    fs::write(seat.file(seat.index, "record"), bcs::to_bytes(&part)?)?;
    beacon.go_out(false);
    Ok(0)
}

impl Seat {
    fn file(&self, process: usize, extension: &str) -> PathBuf {
        self.directory.join(format!("process-{process}")).with_extension(extension)
    }

    fn player(
        &self,
        plan: Arc<Plan>,
        network: Arc<Network>,
        began: Instant,
    ) -> anyhow::Result<Player> {
        let &Self { index, count, epoch, .. } = self;
        let servers = 0..plan.federation.servers.len();
        let all = Vec::from_iter(servers.flat_map(|server| cluster::processes(&plan, server)));
        let directory = if index == 0 { self.directory.clone() } else { self.file(index, "") };
        Ok(Player {
            share: Share {
                index: index as u32,
                count: count as u32,
                site: None,
                owns_all: Some(index == 0),
            },
            cores: Cores::new(&plan, (Share::WHOLE, &all), usize::from(self.block) * 7)?,
            sharers: count,
            relayed: all.iter().copied().skip(index).step_by(count).collect(),
            replicas: if index == 0 { all } else { Vec::new() },
            minded: Vec::new(),
            binary: PathBuf::new(),
            files: Files { directory, ..Files::default() },
            plan,
            network,
            epoch,
            began,
        })
    }

    fn begin(&self, player: &Player) -> anyhow::Result<(Arc<Beacon>, Part)> {
        let (&Self { seed, count, index, .. }, run) = (self, super::plan_digest(&player.plan));
        let addresses =
            (0..count).map(|process| player.network.addresses.beacon(process)).collect();
        let (attended, neighbours) = ((0..count).collect(), Vec::new());
        let place = Place { run, index, addresses, attended, neighbours, has_one_clock: true };
        let (players, cores) = (vec![true; count], cores::allowed()?.len() as u32);
        Ok((Beacon::light(place)?, Part { seed, index, players, cores, ..Part::default() }))
    }

    /// The thread ends with the process, and says whether that ended well.
    fn start(&self, index: usize, beacon: Arc<Beacon>) -> anyhow::Result<JoinHandle<bool>> {
        let Self { scenario, directory, seed, epoch, block, count, .. } = self;
        let mut command = tethered(Path::new("/proc/self/exe"), &cores::allowed()?)?;
        command.args(["assist", "--"]).args([scenario, directory]);
        command.args(format!("{seed} {epoch} {block} {count} {index}").split(' '));
        let log = File::create(self.file(index, "log"))?;
        command.stdout(log.try_clone()?).stderr(log).env("RUST_BACKTRACE", "0");
        Ok(beacon.mind(index, Process::spawn(command)?))
    }

    fn failure(&self, index: usize) -> String {
        let log = fs::read_to_string(self.file(index, "log")).unwrap_or_default();
        let last = log.lines().last().unwrap_or_default().escape_debug();
        format!("process {index} did not finish, after: {last}")
    }

    /// Starts the other processes, plays the first one's part, and merges all records.
    fn conduct(&self, player: &Player) -> anyhow::Result<Merged> {
        let (beacon, mut part) = self.begin(player)?;
        player.progress(&format!("processes for clients and relays: {}", self.count));
        let others = (1..self.count).map(|index| Ok((index, self.start(index, beacon.clone())?)));
        let others = others.collect::<anyhow::Result<Vec<_>>>()?;
        if let Err(error) = player.play(&beacon, &mut part) {
            let ended = others.iter().find(|(_, process)| process.is_finished());
            return Err(ended.map_or(error, |(index, _)| anyhow::Error::msg(self.failure(*index))));
        }
        beacon.go_out(false);
        let (mut parts, mut lost) = (vec![part], Vec::new());
        for (index, process) in others {
            if !parts[0].given_up.contains(&index) && process.join().is_ok_and(|is_done| is_done) {
                parts.push(bcs::from_bytes(&fs::read(self.file(index, "record"))?)?);
            } else {
                parts[0].record.notes.push(self.failure(index));
                lost.push(index);
            }
        }
        player.progress("checking");
        Merged::new(player.plan.clone(), parts, &lost)
    }
}

//! One process's part of a run, from setup to its record. It is the same on one machine and on many.

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::ensure;
use tokio::runtime::{Builder, Runtime};
use tokio_util::sync::CancellationToken;

use super::beacon::{Beacon, Stage};
use super::part::Part;
use super::watch::{keep_time, watch};
use crate::cluster::cores::{Cores, pin};
use crate::cluster::{Cluster, disk, process, server_name};
use crate::drive::{self, World};
use crate::keys::Keys;
use crate::network::{Network, ReplicaId, sockets_max};
use crate::plan::{GroupNumber, Micros, Plan, SECOND, Share};
use crate::setup::{Origin, Setup, Starting};

/// Tails get the rest of the drain to catch up, and at least this long after the last receipt.
const SETTLING_MIN: Micros = 5 * SECOND;
/// Machines may be started this far apart.
const SETUP_LIMIT_MIN: Duration = Duration::from_secs(180);
/// Those of the principals may be started this long before the others.
const HEAD_START: Duration = Duration::from_secs(3_600);
/// A process is left behind once it is this many deadlines late. A resent commit and the second of
/// its pair may each take one, and so may a join and its catching up.
const DEADLINES_LATE_MAX: f64 = 3.5;
const PATIENCE_MIN: Duration = Duration::from_secs(30);
/// One process reads back all that the run added to a group, while the others' servers and relays wait.
const READING_LIMIT: Duration = Duration::from_secs(600);
/// Real members have a processor each, so one's join never queues behind another's tail. The tails
/// whose lag is timed stay out of this.
const TAIL_NICENESS: i32 = 8;
const DAY: Duration = Duration::from_secs(86_400);
const RELAY_THREADS: &str = "relay";

/// What one process is to do.
pub struct Player {
    pub plan: Arc<Plan>,
    pub share: Share,
    pub network: Arc<Network>,
    pub cores: Cores,
    /// How many of the lab's processes have those cores.
    pub sharers: usize,
    pub replicas: Vec<ReplicaId>,
    /// The replicas whose callers it relays.
    pub relayed: Vec<ReplicaId>,
    /// The replicas run by hand that it looks after.
    pub minded: Vec<ReplicaId>,
    pub binary: PathBuf,
    pub files: Files,
    pub epoch: u32,
    pub began: Instant,
}

/// Where a process keeps what it writes.
#[derive(Default)]
pub struct Files {
    pub directory: PathBuf,
    /// Says in that directory how to act as each group's owner.
    pub describes_groups: bool,
    /// For starting states that later runs may use.
    pub cache: Option<PathBuf>,
    /// For finished history, if it is kept apart.
    pub sealed: Option<PathBuf>,
    /// For the record from before the final reading.
    pub early_record: Option<PathBuf>,
}

impl Player {
    pub fn progress(&self, step: &str) {
        eprintln!("[{:6.1} s] {step}", self.began.elapsed().as_secs_f64());
    }

    /// Builds the starting state, and writes the files of its replicas.
    pub fn install(&self, part: &mut Part) -> anyhow::Result<(Keys, Starting, Cluster)> {
        let Self { plan, network, replicas, files, .. } = self;
        let Files { directory, cache, sealed, .. } = files;
        self.check_sockets()?;
        self.progress(&format!("building {} replicas in {}", replicas.len(), directory.display()));
        let (keys, addresses) = (Keys::new(plan), &network.addresses);
        let origin = Origin { plan, keys: &keys, epoch: self.epoch };
        let roomy = sealed.as_ref().unwrap_or(directory);
        let scratch = roomy.join("starting");
        let setup =
            Setup { origin, addresses, share: self.share, replicas, seals_apart: sealed.is_some() };
        let (seeded, mut starting) = setup.load(cache.as_ref().unwrap_or(&scratch))?;
        let built = (0..).zip(std::mem::take(&mut starting.ids)).filter(|it| !it.1.is_empty());
        (part.starting_ids, part.epoch) = (built.collect(), self.epoch);
        let (ids, cores) = (replicas.clone(), self.cores.clone());
        let cluster = Cluster::install(
            (plan, &keys, network),
            ids,
            cores,
            &self.binary,
            (directory, &seeded),
        )?;
        sealed.iter().try_for_each(|sealed| cluster.install_sealed(&seeded, sealed))?;
        disk::remove_directory(&scratch)?;
        // Such a machine's power may be cut.
        for path in [directory, roomy].into_iter().filter(|_| addresses.is_spread()) {
            rustix::fs::syncfs(File::open(path)?)?;
        }
        self.progress("built");
        // The run needs few of the keys that the history did.
        Ok((Keys::new(plan), starting, cluster))
    }

    fn check_sockets(&self) -> anyhow::Result<()> {
        let online = self.plan.groups.iter().flat_map(|group| &group.online);
        let residents = online.filter(|user| self.share.has_user(&self.plan, **user)).count();
        let sockets = sockets_max();
        ensure!(
            residents <= sockets,
            "{residents} members stay online in a process with {sockets} sockets"
        );
        Ok(())
    }

    fn runtime(&self, name: &str, cores: &[usize], niceness: i32) -> std::io::Result<Runtime> {
        let threads = (2 * cores.len() / self.sharers).min(cores.len()).max(2);
        let (mut builder, cores) = (Builder::new_multi_thread(), cores.to_vec());
        builder.worker_threads(threads).thread_name(name).enable_all();
        builder
            .on_thread_start(move || {
                pin(&cores).expect("the cores were taken from those allowed");
                rustix::process::nice(niceness).expect("a thread may lower its own priority");
            })
            .build()
    }

    /// Its replicas of the plan's principals, on one machine of many.
    fn principals(&self) -> Vec<ReplicaId> {
        let principals = self.plan.principals();
        let own = self.replicas.iter().filter(|_| self.network.addresses.is_spread());
        own.filter(|id| id.front().is_none() && principals.contains(&id.server)).copied().collect()
    }

    fn has_head_start(&self) -> bool {
        !self.principals().is_empty()
    }

    /// A standby's first copy may take minutes, so it is made before the other machines are needed.
    /// The machine with the authority's first replica orders it. Returns the replicas that now run.
    fn go_ahead(
        &self,
        (world, cluster): (&Arc<World>, &Cluster),
        clients: &Runtime,
    ) -> anyhow::Result<Vec<ReplicaId>> {
        let (plan, early) = (&self.plan, self.principals());
        if early.is_empty() || plan.scenario.groups.iter().all(|it| it.standby().is_none()) {
            return Ok(Vec::new());
        }
        self.progress("starting the named servers and their witnesses");
        early.iter().try_for_each(|id| cluster.start(*id))?;
        clients.block_on(cluster.wait_until_serving(&early, HEAD_START))?;
        let is_own = |group| {
            let server = *plan.group(group).tenures.last().expect("a group has a tenure");
            plan.federation.servers[server].named
                && plan.spec(group).standby().is_some()
                && early.contains(&ReplicaId { server, replica: 0 })
        };
        if (0..plan.groups.len() as GroupNumber).any(is_own) {
            self.progress("copying to the standbys");
            clients.block_on(drive::name_standbys(world, is_own))?;
            self.progress("the standbys are whole");
        }
        Ok(early)
    }

    /// Starts the servers and brings members online. Returns the start, in shared time.
    fn get_ready(
        &self,
        beacon: &Beacon,
        (world, cluster): (&Arc<World>, &Cluster),
        clients: &Runtime,
    ) -> anyhow::Result<Micros> {
        let addresses = &self.network.addresses;
        let budget = Duration::from_secs_f64(self.plan.scenario.setup_budget_s.unwrap_or(0.0));
        // The process with the servers keeps the time, and ends the others of its machine.
        let limit = if addresses.is_elsewhere() { DAY } else { budget.max(SETUP_LIMIT_MIN) };
        let early = self.go_ahead((world, cluster), clients)?;
        beacon.reach(
            Stage::Built,
            if self.has_head_start() { limit.max(HEAD_START) } else { limit },
        )?;
        self.progress("starting servers");
        let mut others = cluster.ids.iter().filter(|id| !early.contains(id));
        others.try_for_each(|id| cluster.start(*id))?;
        let awaited = [&self.minded[..], &cluster.ids].concat();
        clients.block_on(cluster.wait_until_serving(&awaited, limit))?;
        beacon.reach(Stage::Serving, limit)?;
        self.progress("bringing members online");
        clients.block_on(drive::prepare(world))?;
        if addresses.is_spread() {
            clients.block_on(world.warm_writers());
        }
        if self.files.describes_groups {
            self.describe_groups(world)?;
        }
        beacon.agree_on_start(limit)
    }

    fn describe_groups(&self, world: &World) -> std::io::Result<()> {
        let line = |group| {
            let authority = world.governance(group).authority();
            let described = serde_json::json!({
                "name": world.plan.stream_name(world.plan.group(group).groupwide),
                "id": world.group_id(group).to_string(),
                "directory": server_name(authority),
                "server": world.hint(authority).to_string(),
                "owner_key": hex::encode(world.keys.user(world.plan.members(group)[0]).seed()),
            });
            format!("{described}\n")
        };
        let lines = (0..world.plan.groups.len() as GroupNumber).map(line);
        fs::write(self.files.directory.join("groups.jsonl"), String::from_iter(lines))
    }

    /// The final reading can take very long if servers are down, and a run that is cut short then
    /// should still show what its clients saw.
    fn write_early_record(&self, world: &World, part: &Part) -> anyhow::Result<()> {
        let Some(path) = &self.files.early_record else { return Ok(()) };
        let (mut early, seen) = (part.clone(), world.recorder.take());
        early.record.void =
            Some(format!("machine {}'s record is from before the final reading", part.index));
        early.record.merge(seen.clone());
        early.record.answers.is_partial = true;
        world.recorder.part().merge(seen);
        Ok(fs::write(path, early.pack()?)?)
    }

    /// Does all of it, in step with the others, and fills `part` in.
    pub fn play(&self, beacon: &Arc<Beacon>, part: &mut Part) -> anyhow::Result<()> {
        let Self { plan, network, cores, .. } = self;
        let (keys, starting, cluster) = self.install(part)?;
        let shared = (network.clone(), beacon.news.clone());
        let world = &Arc::new(World::new(plan.clone(), self.share, keys, starting, shared));
        let cluster = &Arc::new(cluster);
        cores.shortage.iter().for_each(|shortage| world.recorder.note(shortage.clone()));

        // Relays and faults stand for the world, so busy clients must not hold them up.
        let relays = self.runtime(RELAY_THREADS, &cores.shared, 0)?;
        let control = self.runtime("control", &cores.shared, 0)?;
        let clients = self.runtime("client", &cores.shared, 0)?;
        let pagers = self.runtime("pager", &cores.pagers, 0)?;
        let tails = self.runtime("tail", &cores.shared, TAIL_NICENESS)?;
        world.tail_runtime.get_or_init(|| tails.handle().clone());
        let _listeners = relays.block_on(async { network.relay(&self.relayed) })?;
        control.spawn(network.clone().share_cuts(beacon.news.clone()));

        let shared_start = self.get_ready(beacon, (world, cluster), &clients)?;
        let (start, over) = (beacon.instant(shared_start), CancellationToken::new());
        part.setup = start - self.began;
        let lead_s = start.saturating_duration_since(Instant::now()).as_secs_f64();
        let zero_s = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs_f64() + lead_s;
        self.progress(&format!("time zero is {zero_s:.3}"));
        self.progress(&format!("running in {lead_s:.1} s"));
        world.clock.start_at(start);
        control.spawn(keep_time(world.clone(), beacon.clone(), shared_start));
        let watched = (world.clone(), cluster.clone());
        let watched =
            control.spawn(watch(watched, beacon.clone(), self.minded.clone(), over.clone()));
        let cpu = || (process::cpu(std::process::id()), process::thread_cpu(RELAY_THREADS));
        let before = cpu();
        drive::play(world, cluster, cores, [&clients, &pagers, &control].map(Runtime::handle))?;

        let patience =
            Duration::from_secs_f64(plan.scenario.clients.deadline_s * DEADLINES_LATE_MAX)
                .max(PATIENCE_MIN);
        let drain_left = (world.drain_end() - world.clock.now()).max(0) as u64;
        beacon.reach(Stage::Drained, Duration::from_micros(drain_left) + patience)?;
        over.cancel();
        (part.load, part.outages) = control.block_on(watched)?;
        part.record.usage = cluster.usage();
        let after = cpu();
        (part.lab_cpu, part.relay_cpu) = (after.0 - before.0, after.1 - before.1);
        part.lab_peak_rss_bytes = process::peak_rss_bytes(std::process::id());
        part.measured = start.elapsed();
        // A tail owes all that any process saw saved, but waits only for what this one did.
        if self.share.count > 1 {
            let settled = world.drain_end().max(world.clock.now() + SETTLING_MIN);
            clients.block_on(world.clock.sleep_until(settled));
        }
        clients.block_on(drive::close_tails(world));
        beacon.reach(Stage::Closed, patience)?;
        (part.clock_error, part.longest_round_trip, _) = beacon.findings();
        self.write_early_record(world, part)?;

        self.progress("reading the final state");
        let restarts = control.spawn(drive::restart_unread(world.clone(), cluster.clone()));
        part.record.merge(clients.block_on(drive::conclude(world)));
        beacon.reach(Stage::Read, READING_LIMIT)?;
        restarts.abort();
        part.given_up = beacon.findings().2;
        part.record.crashes = cluster.crashes();
        cluster.kill(&cluster.ids);
        Ok(())
    }
}

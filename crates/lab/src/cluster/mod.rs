//! A run's `guildhall` processes: their files, their lives and what they use.

pub mod binary;
pub mod cores;
pub mod disk;
mod operator;
pub mod process;
pub mod sock_diag;
pub mod sockets;

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use cores::Cores;
use disk::DiskControl;
use guildhall_protocol::Hint;
use itertools::Itertools;
use parking_lot::Mutex;
use process::Process;
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use crate::keys::Keys;
use crate::network::{Addresses, Network, ReplicaId};
use crate::plan::{Micros, Plan, ServerNumber};
use crate::record::{Crash, Usage};
use crate::scenario::FaultKind;
use crate::setup::sealed_part;

const POLL: Duration = Duration::from_millis(20);
/// With more processes than this, the servers that no block names get few threads.
const CROWD: usize = 64;
const LOG_LINES_SHOWN: usize = 8;

/// The name in a server's card and of its directory.
pub fn server_name(server: ServerNumber) -> String {
    format!("server-{}", server + 1)
}

/// A server's replicas.
pub fn replicas(plan: &Plan, server: ServerNumber) -> impl Iterator<Item = ReplicaId> + use<> {
    (0..plan.federation.servers[server].replicas())
        .map(move |replica| ReplicaId { server, replica })
}

/// A server's replicas, and then its fronts.
pub fn processes(plan: &Plan, server: ServerNumber) -> impl Iterator<Item = ReplicaId> + use<> {
    replicas(plan, server).chain(ReplicaId::fronts(plan, server))
}

/// A server's key and public addresses.
pub fn hint(plan: &Plan, keys: &Keys, addresses: &Addresses, server: ServerNumber) -> Hint {
    let addresses = replicas(plan, server).map(|id| addresses.public(id).to_string()).collect();
    Hint { server: keys.servers[server].public(), addresses }
}

/// One replica over all its lives.
#[derive(Default)]
struct Replica {
    process: Option<Process>,
    /// Processor time of earlier lives, less what was used before the run began.
    cpu: Micros,
    peak_rss_bytes: u64,
    /// Of earlier lives.
    crashes: Vec<String>,
}

impl Replica {
    fn end_life(&mut self) {
        if let Some(process) = self.process.take() {
            self.cpu += process.cpu();
            self.peak_rss_bytes = self.peak_rss_bytes.max(process.peak_rss_bytes());
        }
    }
}

/// The replicas on this machine. Dropping it kills them.
pub struct Cluster {
    plan: Arc<Plan>,
    network: Arc<Network>,
    cores: Cores,
    binary: PathBuf,
    directory: PathBuf,
    pub ids: Vec<ReplicaId>,
    replicas: HashMap<ReplicaId, Mutex<Replica>>,
}

impl Cluster {
    /// Writes the files of the replicas in `ids`, whose data is cloned from `seeded`.
    pub fn install(
        (plan, keys, network): (&Arc<Plan>, &Keys, &Arc<Network>),
        ids: Vec<ReplicaId>,
        cores: Cores,
        binary: &Path,
        (directory, seeded): (&Path, &Path),
    ) -> anyhow::Result<Self> {
        let replicas = ids.iter().map(|id| (*id, Mutex::default())).collect();
        let (plan, network) = (plan.clone(), network.clone());
        let (binary, directory) = (binary.into(), directory.into());
        let cluster = Self { plan, network, cores, binary, directory, ids, replicas };
        fs::write(cluster.directory.join("disk_shim.so"), disk::SHIM)?;
        for id in &cluster.ids {
            cluster.write_config(id.server, keys)?;
            if id.front().is_none() {
                disk::clone_directory(&seeded.join(server_name(id.server)), &cluster.data(*id))?;
                cluster.disk(*id).reset(&cluster.data(*id))?;
            }
        }
        Ok(cluster)
    }

    /// A path in a server's directory.
    pub fn path(&self, server: ServerNumber, name: &str) -> PathBuf {
        self.directory.join(server_name(server)).join(name)
    }

    pub fn data(&self, id: ReplicaId) -> PathBuf {
        self.path(id.server, &format!("data/replica-{}", id.replica))
    }

    /// Gives each replica its finished history from `seeded`, in a directory under `sealed`.
    pub fn install_sealed(&self, seeded: &Path, sealed: &Path) -> anyhow::Result<()> {
        for ReplicaId { server, replica } in self.ids.iter().filter(|id| id.front().is_none()) {
            let (name, config) = (server_name(*server), self.path(*server, "server.toml"));
            let own = sealed.join(&name);
            let built = sealed_part(&seeded.join(name));
            disk::clone_directory(&built, &own.join(format!("replica-{replica}")))?;
            let own = toml::Value::from(own.to_str().context("a path is not UTF-8")?);
            let rest = fs::read_to_string(&config)?;
            fs::write(config, format!("sealed_directory = {own}\n{rest}"))?;
        }
        Ok(())
    }

    pub fn disk(&self, id: ReplicaId) -> DiskControl {
        DiskControl { directory: self.path(id.server, &format!("disk-{}", id.replica)) }
    }

    fn log(&self, id: ReplicaId) -> PathBuf {
        let (role, number) = id.role();
        self.path(id.server, &format!("{role}-{number}.log"))
    }

    fn write_config(&self, server: ServerNumber, keys: &Keys) -> std::io::Result<()> {
        fs::create_dir_all(self.path(server, ""))?;
        let mut key_file = File::options();
        key_file.write(true).create(true).truncate(true).mode(0o600);
        key_file
            .open(self.path(server, "server.key"))?
            .write_all(hex::encode(keys.servers[server].seed()).as_bytes())?;
        let (planned, addresses) = (&self.plan.federation.servers[server], &self.network.addresses);
        let governed = if planned.governs { "anyone" } else { "nobody" };
        let witness = self.plan.witness(server).map(|it| hint(&self.plan, keys, addresses, it));
        let mut config = witness.map(|it| format!("witness = '{it}'\n")).unwrap_or_default();
        // One address stands for many users, and the busiest authors for many writers.
        config += &format!(
            "key_file = 'server.key'\nname = '{}'\nallow_private_addresses = true\n\n\
             [quotas]\nproxies = ['0.0.0.0/0', '::/0']\nmember_mib_per_hour = 1_000_000\n\n\
             [allow]\nregistrations = 'anyone'\ngroups = '{governed}'\nhandoffs = '{governed}'\n",
            server_name(server),
        );
        for id in processes(&self.plan, server) {
            let (public, listen) = (addresses.public(id), addresses.listen(id));
            config += &format!(
                "\n[[{}]]\naddress = '{public}'\nlisten = '{listen}'\noperator = '{}'\n\
                 source_ip = '{}'\n",
                id.role().0,
                addresses.operator(id),
                listen.ip(),
            );
            if (planned.voters()..planned.replicas()).contains(&id.replica) {
                config += "learner = true\n";
            }
            let site = planned.replica_sites.get(id.replica);
            config.extend(site.map(|site| format!("zone = 'site-{site}'\n")));
        }
        fs::write(self.path(server, "server.toml"), config)
    }

    pub fn start(&self, id: ReplicaId) -> anyhow::Result<()> {
        let cores = self.cores.of_replica(id.server, id.replica);
        let mut command = process::tethered(&self.binary, cores)?;
        command.arg("serve").arg("--config").arg(self.path(id.server, "server.toml"));
        let (role, number) = id.role();
        command.args([format!("--{role}"), number.to_string()]);
        let log = File::options().append(true).create(true).open(self.log(id))?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // Processes that share cores would each start a thread for every one of them.
        let threads = match self.plan.federation.servers[id.server].named {
            true => 8,
            false if id.front().is_some() => 8,
            false if self.ids.len() > CROWD => 2,
            false => 4,
        };
        let cores = self.cores.of_replica(id.server, id.replica).len();
        command.env("TOKIO_WORKER_THREADS", cores.min(threads).to_string());
        let needs_shim = |kind| matches!(kind, FaultKind::PowerLoss | FaultKind::SlowDisk);
        if id.front().is_none()
            && self.plan.scenario.faults.iter().any(|fault| needs_shim(fault.kind))
        {
            command.env("LD_PRELOAD", self.directory.join("disk_shim.so"));
            command.env("GUILDHALL_LAB_DISK", self.disk(id).directory);
        }
        let process = Process::spawn(command).with_context(|| format!("cannot start {id}"))?;
        self.replicas[&id].lock().process = Some(process);
        Ok(())
    }

    /// Kills the replicas at one moment, and waits until they are gone.
    pub fn kill(&self, ids: &[ReplicaId]) {
        ids.iter().for_each(|id| self.signal(*id, Signal::STOP));
        for id in ids {
            // A restart must not hide that the replica was already dead.
            let crash = self.crash(*id);
            let mut replica = self.replicas[id].lock();
            replica.crashes.extend(crash);
            replica.end_life();
        }
    }

    /// Asks a process to stop, as an operator would, and waits until it has.
    pub async fn stop(&self, id: ReplicaId) -> anyhow::Result<()> {
        let crash = self.crash(id);
        self.replicas[&id].lock().crashes.extend(crash);
        self.signal(id, Signal::TERM);
        let ended = || self.replicas[&id].lock().process.as_mut().map(Process::exit_status);
        while ended() == Some(None) {
            sleep(POLL).await;
        }
        let is_clean = ended().flatten().is_none_or(|status| status.success());
        self.replicas[&id].lock().end_life();
        anyhow::ensure!(is_clean, "{id} did not stop cleanly:{}", self.end_of_log(id));
        Ok(())
    }

    /// Starts a replica afresh on its disk, unless a fault has ended or stopped it for good.
    pub fn restart(&self, id: ReplicaId) -> anyhow::Result<()> {
        if self.is_frozen(id) && self.crash(id).is_none() {
            return Ok(());
        }
        self.kill(&[id]);
        self.start(id)
    }

    pub fn signal(&self, id: ReplicaId, signal: Signal) {
        self.replicas[&id].lock().process.iter_mut().for_each(|process| process.signal(signal));
    }

    /// Of its present life.
    pub fn process_id(&self, id: ReplicaId) -> Option<u32> {
        self.replicas[&id].lock().process.as_ref().map(Process::id)
    }

    pub fn is_frozen(&self, id: ReplicaId) -> bool {
        self.replicas[&id].lock().process.as_ref().is_none_or(Process::is_frozen)
    }

    /// Each time that a replica ended though the lab did not kill it.
    pub fn crashes(&self) -> Vec<Crash> {
        let crashes = |id: &ReplicaId| {
            let (earlier, server) = (self.replicas[id].lock().crashes.clone(), id.server);
            earlier.into_iter().chain(self.crash(*id)).map(move |text| Crash { server, text })
        };
        self.ids.iter().flat_map(crashes).collect()
    }

    /// How a replica's present life ended, if it has, with the end of its log.
    fn crash(&self, id: ReplicaId) -> Option<String> {
        let status = self.replicas.get(&id)?.lock().process.as_mut()?.exit_status()?;
        Some(format!("{id} ended by itself ({status}):{}", self.end_of_log(id)))
    }

    fn end_of_log(&self, id: ReplicaId) -> String {
        let log = fs::read_to_string(self.log(id)).unwrap_or_default();
        let lines = log.lines().tail(LOG_LINES_SHOWN);
        lines.map(|line| format!("\n    {}", line.replace(char::is_control, " "))).collect()
    }

    /// Waits until each of `ids` says that it serves.
    pub async fn wait_until_serving(
        &self,
        ids: &[ReplicaId],
        limit: Duration,
    ) -> anyhow::Result<()> {
        let due = Instant::now() + limit;
        for id in ids {
            while !self.is_serving(*id).await {
                if let Some(crash) = self.crash(*id) {
                    bail!("{crash}");
                } else if Instant::now() > due {
                    bail!("{id} did not come to serve within {limit:?}:{}", self.end_of_log(*id));
                }
                sleep(POLL).await;
            }
        }
        Ok(())
    }

    /// Leaves all processor time so far out of [`Self::usage`].
    pub fn start_measuring(&self) {
        for mut replica in self.replicas.values().map(Mutex::lock) {
            replica.cpu = -replica.process.as_ref().map_or(0, Process::cpu);
        }
    }

    pub fn usage(&self) -> Vec<Usage> {
        let usage = |id: &ReplicaId| {
            let disk_bytes = disk::files(&self.data(*id)).iter().map(|(_, file)| file.len()).sum();
            let past = self.replicas[id].lock();
            let cpu = past.cpu + past.process.as_ref().map_or(0, Process::cpu);
            let rss_bytes = past.process.as_ref().map_or(0, Process::peak_rss_bytes);
            let peak_rss_bytes = past.peak_rss_bytes.max(rss_bytes);
            Usage { server: id.server, replica: id.replica, cpu, peak_rss_bytes, disk_bytes }
        };
        self.ids.iter().map(usage).collect()
    }
}

//! What each machine and each process used, busiest first.

use std::fmt::{self, Display, Formatter};

use itertools::Itertools;
use serde::Serialize;

use super::part::Part;
use crate::network::ReplicaId;
use crate::plan::Micros;

pub const MIB: f64 = (1 << 20) as f64;
const SHOWN: usize = 12;
const LAB: &str = "the lab";

#[derive(Serialize)]
pub struct Busiest {
    /// By the share of their cores that they used.
    machines: Vec<Machine>,
    processes: Vec<Process>,
}

/// Means are from the start until all requests were over, and peaks over five seconds.
#[derive(Serialize)]
struct Machine {
    machine: usize,
    cores: u32,
    replicas: Vec<String>,
    plays_clients: bool,
    mean_percent: f64,
    peak_percent: f64,
    stolen_percent: f64,
    peak_memory_mib: u64,
    peak_sent_mbit_s: f64,
}

/// A replica, or the lab with the clients that it plays.
#[derive(Serialize)]
struct Process {
    name: String,
    machine: usize,
    machine_cores: u32,
    cores_used: f64,
    peak_rss_mib: f64,
}

impl Busiest {
    pub fn new(parts: &[Part]) -> Self {
        let measured = || parts.iter().filter(|part| !part.measured.is_zero());
        let mut machines = Vec::from_iter(measured().unique_by(|part| part.machine()).map(machine));
        machines.sort_by(|left, right| right.mean_percent.total_cmp(&left.mean_percent));
        let mut processes = Vec::from_iter(measured().flat_map(processes));
        processes.sort_by(|left, right| right.cores_used.total_cmp(&left.cores_used));
        Self { machines, processes }
    }
}

fn machine(part: &Part) -> Machine {
    let names = processes(part).map(|process| process.name);
    Machine {
        machine: part.machine(),
        cores: part.cores,
        replicas: names.filter(|name| name != LAB).collect(),
        plays_clients: part.plays_clients(part.index),
        mean_percent: part.load.mean_permille as f64 / 10.0,
        peak_percent: part.load.peak_permille as f64 / 10.0,
        stolen_percent: part.load.stolen_permille as f64 / 10.0,
        peak_memory_mib: part.load.peak_memory_mib,
        peak_sent_mbit_s: part.load.peak_sent_kbit_s as f64 / 1e3,
    }
}

fn processes(part: &Part) -> impl Iterator<Item = Process> {
    let process = |name, cpu: Micros, peak_rss_bytes| Process {
        name,
        machine: part.machine(),
        machine_cores: part.cores,
        cores_used: cpu as f64 / part.measured.as_micros() as f64,
        peak_rss_mib: peak_rss_bytes as f64 / MIB,
    };
    let replicas = part.record.usage.iter().map(move |used| {
        let id = ReplicaId { server: used.server, replica: used.replica };
        process(id.to_string(), used.cpu, used.peak_rss_bytes)
    });
    replicas.chain([process(LAB.into(), part.lab_cpu, part.lab_peak_rss_bytes)])
}

impl Display for Busiest {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "busiest machine  cores  mean %  peak %  stolen %  peak MiB  peak Mbit/s  runs"
        )?;
        for one in self.machines.iter().take(SHOWN) {
            let Machine { machine, cores, mean_percent, peak_percent, .. } = one;
            write!(out, "{machine:>15}{cores:>7}{mean_percent:>8.0}{peak_percent:>8.0}")?;
            write!(out, "{:>10.0}", one.stolen_percent)?;
            write!(out, "{:>10}{:>13.0}  ", one.peak_memory_mib, one.peak_sent_mbit_s)?;
            match &one.replicas[..] {
                [] => writeln!(out, "clients")?,
                [only] => writeln!(out, "{only}")?,
                [first, more @ ..] => writeln!(out, "{first} and {} more", more.len())?,
            }
        }
        let (labs, replicas): (Vec<_>, Vec<_>) =
            self.processes.iter().partition(|process| process.name == LAB);
        writeln!(out, "\n{:<28}{:>12}{:>16}{:>12}", "busiest", "machine", "cores", "peak MiB")?;
        for process in replicas.iter().take(SHOWN).chain(labs.first()) {
            let Process { name, machine, machine_cores, cores_used, peak_rss_mib } = process;
            let cores = format!("{cores_used:.2} of {machine_cores}");
            writeln!(out, "{name:<28}{machine:>12}{cores:>16}{peak_rss_mib:>12.0}")?;
        }
        Ok(())
    }
}

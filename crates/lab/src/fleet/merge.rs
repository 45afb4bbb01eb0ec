//! Gates, budgets and the busiest processes, from the records of all machines.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::fs;
use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use clap::Args;
use rayon::prelude::*;
use serde::Serialize;

use super::course::{Period, course, handoff_pause};
use super::part::{Part, TICK, restore_entries};
use crate::network::ReplicaId;
use crate::plan::{MILLISECOND, Micros, Plan};
use crate::record::{Fault, Record, StartingStream};
use crate::report::{self, Report};
use crate::scenario::Scenario;

const MIB: f64 = (1 << 20) as f64;
const BUSIEST_SHOWN: usize = 12;

#[derive(Args)]
pub struct MergeArguments {
    /// The scenario file.
    scenario: PathBuf,
    /// The record of every machine.
    #[arg(required = true)]
    records: Vec<PathBuf>,
    /// Write the report here, as JSON.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Draw join latency over time here, as SVG.
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

/// A run's report, with what each process used.
#[derive(Serialize)]
struct Merged {
    #[serde(flatten)]
    report: Report,
    /// Busiest first.
    processes: Vec<Busy>,
    course: Vec<Period>,
}

/// A replica, or the lab with the clients that it plays.
#[derive(Serialize)]
struct Busy {
    name: String,
    machine: usize,
    machine_cores: u32,
    /// The mean from the start until all requests were over.
    cores_used: f64,
    peak_rss_mib: f64,
}

/// Checks a run and reports on it. Returns the exit status.
pub fn merge(arguments: &MergeArguments) -> anyhow::Result<u8> {
    let MergeArguments { scenario: path, records, report, plot } = arguments;
    let scenario = Scenario::load(path).with_context(|| path.display().to_string())?;
    let load = |path: &PathBuf| {
        let unpack = || fs::read(path).map(|bytes| Ok((Part::unpack(&bytes)?, bytes.len())))?;
        anyhow::Result::<_>::context(unpack(), path.display().to_string())
    };
    let (mut parts, sizes): (Vec<_>, Vec<_>) =
        records.par_iter().map(load).collect::<anyhow::Result<Vec<_>>>()?.into_iter().unzip();
    parts.sort_by_key(|part| part.index);
    let plan = Plan::new(&scenario, parts[0].seed, false);
    check_whole(&plan, &parts)?;
    let mut processes = Vec::from_iter(parts.iter().flat_map(processes));
    processes.sort_by(|left, right| right.cores_used.total_cmp(&left.cores_used));
    let failed = |part: &Part| Some(format!("machine {}: {}", part.index, part.void.as_ref()?));
    // The machine that failed by itself says why. The others only name it.
    let cause = parts.iter().filter_map(failed).min_by_key(|why| why.ends_with("has failed"));
    let (mut judged, svg, course) = match cause {
        Some(reason) => (Report::void(&scenario, plan.seed, reason), String::new(), Vec::new()),
        None => judge(&plan, parts),
    };
    judged.add_figure("records_mib", sizes.iter().sum::<usize>() as f64 / MIB, None);
    let merged = Merged { report: judged, processes, course };
    for (path, text) in [(report, serde_json::to_string_pretty(&merged)? + "\n"), (plot, svg)] {
        if let Some(path) = path {
            fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))?;
        }
    }
    // A closed pipe must not hide the exit status.
    let _ = write!(std::io::stdout(), "{merged}");
    Ok(merged.report.exit_status())
}

/// A record that is left out would take its violations with it.
fn check_whole(plan: &Plan, parts: &[Part]) -> anyhow::Result<()> {
    let Part { run, machines, plan_digest, .. } = parts[0];
    ensure!(plan_digest == super::plan_digest(plan), "the records are of another scenario");
    ensure!(parts.iter().all(|part| part.run == run), "the records are of different runs");
    for index in 0..machines {
        let count = parts.iter().filter(|part| part.index == index).count();
        ensure!(count == 1, "there are {count} records of machine {index}, not one");
    }
    Ok(())
}

fn judge(plan: &Plan, parts: Vec<Part>) -> (Report, String, Vec<Period>) {
    let soundings = || parts.iter().flat_map(|part| &part.soundings);
    let skew = soundings().map(|one| one.offset.abs()).max().unwrap_or(0) + TICK;
    let round_trip = soundings().map(|one| one.round_trip).max().unwrap_or(0);
    let setup = parts.iter().map(|part| part.setup).max().unwrap_or_default();
    let (machines, cores) = (parts.len(), parts.iter().map(|part| part.cores).sum::<u32>());
    let mut record = Record { skew, ..Record::default() };
    let mut starting = vec![StartingStream::default(); plan.streams.len()];
    for part in parts {
        record.merge(part.record);
        part.starting.into_iter().for_each(|(stream, one)| starting[stream as usize] = one);
    }
    record.notes.sort();
    record.notes.dedup();
    restore_entries(&mut record, &starting);
    let misfired = merge_faults(&mut record.faults).err();
    let mut report = Report::new(plan, &starting, &record);
    report.void = report.void.or(misfired);
    report.add_figure("setup_s", setup.as_secs_f64(), plan.scenario.setup_budget_s);
    let ms = |time: Micros| time as f64 / MILLISECOND as f64;
    let figures = [
        ("clock_skew_ms", Some(ms(skew))),
        ("longest_round_trip_ms", Some(ms(round_trip))),
        ("handoff_pause_ms", handoff_pause(plan, &record).map(ms)),
        ("machines", Some(machines as f64)),
        ("cores", Some(cores.into())),
    ];
    for (key, value) in figures {
        value.into_iter().for_each(|value| report.add_figure(key, value, None));
    }
    (report, report::plot(plan, &record), course(plan, &record))
}

/// Each machine that struck a replica has recorded the fault. This leaves one record of each.
fn merge_faults(faults: &mut Vec<Fault>) -> Result<(), String> {
    let (mut merged, mut outcome) = (BTreeMap::new(), Ok(()));
    for fault in faults.drain(..) {
        let later = |one: Option<Micros>, other: Option<Micros>| Some(one?.max(other?));
        let widen = |known: &mut Fault| {
            known.began = known.began.min(fault.began);
            known.ended = later(known.ended, fault.ended);
            known.recovered = later(known.recovered, fault.recovered);
            if !fault.whole_server {
                outcome = Err(format!("fault {} struck two replicas, not one", fault.block + 1));
            }
        };
        merged.entry((fault.block, fault.server)).and_modify(widen).or_insert(fault);
    }
    faults.extend(merged.into_values());
    outcome
}

fn processes(part: &Part) -> Vec<Busy> {
    let busy = |name, cpu: Micros, peak_rss_bytes| Busy {
        name,
        machine: part.index,
        machine_cores: part.cores,
        cores_used: cpu as f64 / part.measured.as_micros() as f64,
        peak_rss_mib: peak_rss_bytes as f64 / MIB,
    };
    let replicas = part.record.usage.iter().map(|used| {
        let id = ReplicaId { server: used.server, replica: used.replica };
        busy(id.to_string(), used.cpu, used.peak_rss_bytes)
    });
    let lab = busy("the lab".into(), part.lab_cpu, part.lab_peak_rss_bytes);
    replicas.chain([lab]).filter(|_| !part.measured.is_zero()).collect()
}

impl Display for Merged {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let (labs, replicas): (Vec<_>, Vec<_>) =
            self.processes.iter().partition(|process| process.name == "the lab");
        writeln!(out, "{:<28}{:>12}{:>16}{:>12}", "busiest", "machine", "cores", "peak MiB")?;
        for process in replicas.iter().take(BUSIEST_SHOWN).chain(labs.first()) {
            let Busy { name, machine, machine_cores, cores_used, peak_rss_mib } = process;
            let cores = format!("{cores_used:.2} of {machine_cores}");
            writeln!(out, "{name:<28}{machine:>12}{cores:>16}{peak_rss_mib:>12.0}")?;
        }
        write!(out, "\n{}", self.report)
    }
}

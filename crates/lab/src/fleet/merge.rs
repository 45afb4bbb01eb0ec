//! Gates and budgets, from the records of all processes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use clap::Args;
use itertools::Itertools;
use rayon::prelude::*;
use serde::Serialize;

use super::beacon::name_machines;
use super::busiest::{Busiest, MIB};
use super::course::{Period, course, handoff_pause};
use super::part::{Part, restore_entries};
use super::tables;
use super::watch::Outage;
use crate::keys::{Keys, Users};
use crate::plan::{MILLISECOND, Micros, Plan, SECOND};
use crate::record::{Fault, Record};
use crate::report::{self, Report};
use crate::scenario::{ReplicaChoice, Scenario};
use crate::setup::Origin;

#[derive(Args)]
pub struct MergeArguments {
    /// The scenario file.
    pub scenario: PathBuf,
    /// The record of every machine.
    #[arg(required = true)]
    pub records: Vec<PathBuf>,
    /// Judge the run without these machines, whose records were lost with them.
    #[arg(long, value_name = "N,...", value_delimiter = ',')]
    pub lost: Vec<usize>,
    /// Add this to the report's notes, such as what the network was set to do.
    #[arg(long = "note", value_name = "TEXT")]
    pub notes: Vec<String>,
    #[command(flatten)]
    pub outputs: Outputs,
}

/// The files to write of a run.
#[derive(Args)]
pub struct Outputs {
    /// Write the report here, as JSON.
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Draw join latency over time here, as SVG.
    #[arg(long, value_name = "FILE")]
    pub plot: Option<PathBuf>,
    /// List every join here, as CSV.
    #[arg(long, value_name = "FILE")]
    pub joins: Option<PathBuf>,
    /// List every return here, as CSV.
    #[arg(long, value_name = "FILE")]
    pub returns: Option<PathBuf>,
    /// List every commit here, as CSV.
    #[arg(long, value_name = "FILE")]
    pub commits: Option<PathBuf>,
}

/// A run's report, with what each machine and process used.
#[derive(Serialize)]
pub(super) struct Merged {
    #[serde(flatten)]
    report: Report,
    #[serde(flatten)]
    busiest: Busiest,
    course: Vec<Period>,
    /// Unless the run could not be made.
    #[serde(skip)]
    played: Option<Played>,
}

struct Played {
    plan: Arc<Plan>,
    record: Record,
    outages: Vec<Outage>,
}

/// Checks a run and reports on it. Returns the exit status.
pub fn merge(arguments: &MergeArguments) -> anyhow::Result<u8> {
    let MergeArguments { scenario: path, records, lost, notes, outputs } = arguments;
    let scenario = Scenario::load(path).with_context(|| path.display().to_string())?;
    let load = |path: &PathBuf| {
        let unpack = || fs::read(path).map(|bytes| Ok((Part::unpack(&bytes)?, bytes.len())))?;
        anyhow::Result::<_>::context(unpack(), path.display().to_string())
    };
    let (mut parts, sizes): (Vec<_>, Vec<_>) =
        records.par_iter().map(load).collect::<anyhow::Result<Vec<_>>>()?.into_iter().unzip();
    parts.sort_by_key(|part| part.index);
    let plan = Plan::new(&scenario, parts[0].seed, false);
    let machines = &parts[0].machines;
    let count = machines.iter().max().map_or(0, |last| last + 1);
    ensure!(lost.iter().all(|machine| *machine < count), "there were only {count} machines");
    let lost = &Vec::from_iter(machines.iter().positions(|machine| lost.contains(machine)));
    check_whole(&plan, &parts, lost)?;
    let failed = |part: &Part| Some(format!("machine {}: {}", part.machine(), part.void.as_ref()?));
    // The machine that failed by itself says why. The others only name it.
    let cause = parts.iter().filter_map(failed).min_by_key(|why| why.ends_with("has failed"));
    let mut merged = match cause {
        Some(reason) => Merged::void(&scenario, plan.seed, reason),
        None => Merged::new(plan.into(), parts, lost)?,
    };
    merged.report.notes.extend_from_slice(notes);
    merged.report.add_figure("records_mib", sizes.iter().sum::<usize>() as f64 / MIB, None);
    outputs.write(&merged)
}

impl Outputs {
    /// A path that cannot be written should fail before a run, not after it.
    pub(super) fn check(&self) -> anyhow::Result<()> {
        let paths = [&self.report, &self.plot, &self.joins, &self.returns, &self.commits];
        paths.into_iter().try_for_each(|path| write_file(path, String::new))
    }

    /// Also prints the summary. Returns the exit status.
    pub(super) fn write(&self, merged: &Merged) -> anyhow::Result<u8> {
        let json = serde_json::to_string_pretty(merged)? + "\n";
        write_file(&self.report, || json)?;
        let mut out = std::io::stdout();
        if let Some(Played { plan, record, outages }) = &merged.played {
            let downs = outages.iter().map(|one| (one.began, one.ended.unwrap_or(plan.duration())));
            write_file(&self.plot, || report::plot(plan, record, &Vec::from_iter(downs)))?;
            write_file(&self.joins, || tables::joins(plan, record))?;
            write_file(&self.returns, || tables::returns(plan, record))?;
            write_file(&self.commits, || tables::commits(plan, record))?;
            let _ = writeln!(out, "{}", merged.busiest);
        }
        // A closed pipe must not hide the exit status.
        let _ = write!(out, "{}", merged.report);
        Ok(merged.report.exit_status())
    }
}

fn write_file(path: &Option<PathBuf>, text: impl FnOnce() -> String) -> anyhow::Result<()> {
    let Some(path) = path else { return Ok(()) };
    fs::write(path, text()).with_context(|| format!("cannot write {}", path.display()))
}

/// A record that is left out would take its violations with it.
fn check_whole(plan: &Plan, parts: &[Part], lost: &[usize]) -> anyhow::Result<()> {
    let Part { run, plan_digest, machines, .. } = &parts[0];
    ensure!(*plan_digest == super::plan_digest(plan), "the records are of another scenario");
    ensure!(parts.iter().all(|part| part.run == *run), "the records are of different runs");
    for (index, machine) in machines.iter().enumerate() {
        let count = parts.iter().filter(|part| part.index == index).count();
        let wanted = usize::from(!lost.contains(&index));
        let whose = if index == *machine { "" } else { "a further process of " };
        ensure!(
            count == wanted,
            "there are {count} records of {whose}machine {machine}, not {wanted}"
        );
    }
    Ok(())
}

impl Merged {
    /// Of a run that could not be made.
    pub fn void(scenario: &Scenario, seed: u64, reason: String) -> Self {
        let report = Report::void(scenario, seed, reason);
        Self { report, busiest: Busiest::new(&[]), course: Vec::new(), played: None }
    }

    /// Judges the records of all but the `lost`.
    pub fn new(plan: Arc<Plan>, parts: Vec<Part>, lost: &[usize]) -> anyhow::Result<Self> {
        // The gates compare only clients' times. Two clocks may be off in opposite directions.
        let players = || parts.iter().filter(|part| part.plays_clients(part.index));
        let skew = 2 * players().map(|part| part.clock_error).max().unwrap_or(0);
        let round_trip = parts.iter().map(|part| part.longest_round_trip).max().unwrap_or(0);
        let setup = parts.iter().map(|part| part.setup).max().unwrap_or_default();
        let machines =
            Vec::from_iter(parts.iter().unique_by(|part| part.machine()).map(|it| it.cores));
        let clients_cpu = players().map(|part| part.lab_cpu - part.relay_cpu).sum::<Micros>();
        let relays_cpu = parts.iter().map(|part| part.relay_cpu).sum::<Micros>();
        let outages = Vec::from_iter(parts.iter().flat_map(|part| part.outages.clone()));
        let (busiest, processes) = (Busiest::new(&parts), players().count());
        let mut record = absences(&plan, &parts, lost);
        record.answers.skew = skew;
        record.notes.extend(outages.iter().map(describe));
        let (mut ids, keys) = (vec![Vec::new(); plan.streams.len()], Keys::new(&plan));
        let origin = Origin { plan: &plan, keys: &keys, epoch: parts[0].epoch };
        for part in parts {
            record.merge(part.record);
            part.starting_ids.into_iter().for_each(|(stream, own)| ids[stream as usize] = own);
        }
        let starting = origin.accounts(&ids)?;
        record.notes.sort();
        record.notes.dedup();
        restore_entries(&mut record, &starting);
        let misfired = merge_faults(&plan.scenario, &mut record.faults).err();
        let lost = crate::check::rescues::apply(&plan, &starting, &mut record);
        let mut report = Report::new(&plan, &Users(&plan, &keys), &starting, &record);
        report.void = report.void.or(misfired);
        if let Some(lost) = lost {
            let budget = plan.scenario.budget.get("rescue_lost_ms").copied();
            report.add_figure("rescue_lost_ms", lost as f64 / 1e3, budget);
        }
        report.add_figure("setup_s", setup.as_secs_f64(), plan.scenario.setup_budget_s);
        let [ms, s] =
            [MILLISECOND, SECOND].map(|unit| move |time: Micros| time as f64 / unit as f64);
        let is_spread = machines.len() > 1;
        let figures = [
            ("clock_skew_ms", is_spread.then(|| ms(skew))),
            ("longest_round_trip_ms", is_spread.then(|| ms(round_trip))),
            ("handoff_pause_ms", handoff_pause(&plan, &record).map(ms)),
            ("clients_cpu_s", Some(s(clients_cpu))),
            ("relays_cpu_s", (relays_cpu > 0).then(|| s(relays_cpu))),
            ("client_processes", Some(processes as f64)),
            ("machines", Some(machines.len() as f64)),
            ("cores", Some(machines.iter().sum::<u32>().into())),
        ];
        for (key, value) in figures {
            value.into_iter().for_each(|value| report.add_figure(key, value, None));
        }
        let course = course(&plan, &record);
        Ok(Self { report, busiest, course, played: Some(Played { plan, record, outages }) })
    }

    /// Adds run A of a twin scenario to this, its run B.
    pub fn add_twin(&mut self, a: Self) {
        if let (Some(played_a), Some(played_b)) = (a.played, &self.played) {
            self.report.add_twin(a.report, &played_a.record, &played_b.record);
        }
    }
}

fn describe(Outage { replica, began, ended }: &Outage) -> String {
    let seconds = |at: Micros| format!("{:.1} s", at as f64 / SECOND as f64);
    let until = ended.map_or("the end".into(), seconds);
    format!("{replica}, run by hand, did not serve from {} until {until}", seconds(*began))
}

/// What follows from machines that were lost, or that others stopped waiting for.
///
/// The gates rest on what clients saw, so they stand without a machine that only ran servers, and
/// its loss excuses nothing. Without one that played clients, the rest may still show a violation,
/// but cannot show that there was none.
fn absences(plan: &Plan, parts: &[Part], lost: &[usize]) -> Record {
    let given_up = parts.iter().flat_map(|part| &part.given_up);
    let absent = Vec::from_iter(BTreeSet::from_iter(given_up.chain(lost).copied()));
    if absent.is_empty() {
        return Record::default();
    }
    // On one machine, each process goes by its own number.
    let machine = |process: &usize| *parts[0].machines.get(*process).unwrap_or(process);
    let name =
        |processes: &[usize]| name_machines(&processes.iter().map(machine).unique().collect_vec());
    let plays = |process: &usize| parts[0].plays_clients(*process);
    let players = Vec::from_iter(absent.iter().copied().filter(plays));
    let faults = || parts.iter().flat_map(|part| &part.record.faults);
    let unseen = (0..plan.scenario.faults.len()).find(|at| faults().all(|one| one.block != *at));
    let void = match players[..] {
        [] => unseen.map(|block| format!("no machine that is left made fault {}", block + 1)),
        _ => Some(format!("the clients of {} did not finish in time", name(&players))),
    };
    let notes = vec![format!("lost or left behind: {}", name(&absent))];
    let mut record = Record { void, notes, ..Record::default() };
    record.answers.is_partial = lost.iter().any(plays);
    record
}

/// Each machine that struck a replica has recorded the fault. This leaves one record of each.
fn merge_faults(scenario: &Scenario, faults: &mut Vec<Fault>) -> Result<(), String> {
    let (mut merged, mut outcome) = (BTreeMap::new(), Ok(()));
    for fault in faults.drain(..) {
        let later = |one: Option<Micros>, other: Option<Micros>| Some(one?.max(other?));
        let widen = |known: &mut Fault| {
            known.began = known.began.min(fault.began);
            known.ended = later(known.ended, fault.ended);
            known.recovered = later(known.recovered, fault.recovered);
            if !fault.whole_server && scenario.faults[fault.block].replica != ReplicaChoice::All {
                outcome = Err(format!("fault {} struck two replicas, not one", fault.block + 1));
            }
        };
        merged.entry((fault.block, fault.server)).and_modify(widen).or_insert(fault);
    }
    faults.extend(merged.into_values());
    outcome
}

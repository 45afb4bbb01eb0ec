//! Judges the twelve gates from a [`Record`].

mod model;
mod progress;
mod runs;
mod snapshots;
#[cfg(test)]
mod tests;
pub mod timeline;
mod twins;
mod writes;

use std::collections::BTreeMap;
use std::fmt::Arguments;

use model::StreamModel;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::Serialize;
use timeline::Timeline;
pub use twins::compare_twins;
pub use writes::refused_yet_saved;

use crate::plan::{GroupNumber, Micros, Plan, SECOND, StreamNumber, UserNumber};
use crate::record::{Digest, Gate, Record, StartingStream};

const EXAMPLES_MAX: usize = 8;

/// How one gate fared.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Tally {
    pub checked: u64,
    pub violations: u64,
    /// Violations by a server under a fault marked `beyond_brief`, or seen by its clients.
    #[serde(skip_serializing_if = "is_zero")]
    pub beyond_brief: u64,
    /// The first few violations, in words.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub examples: Vec<String>,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

/// How all gates fared.
#[derive(Clone, Debug, Serialize)]
#[serde(transparent)]
pub struct Gates(BTreeMap<Gate, Tally>);

impl Default for Gates {
    fn default() -> Self {
        Self(Gate::ALL.iter().map(|(gate, _)| (*gate, Tally::default())).collect())
    }
}

impl Gates {
    pub fn tally(&self, gate: Gate) -> &Tally {
        &self.0[&gate]
    }

    /// The gates that were violated.
    pub fn failed(&self) -> Vec<Gate> {
        self.0.iter().filter(|(_, tally)| tally.violations > 0).map(|(gate, _)| *gate).collect()
    }

    /// Counts one check, and describes it if it failed.
    pub fn count(&mut self, gate: Gate, holds: bool, describe: impl FnOnce() -> String) {
        let tally = self.0.entry(gate).or_default();
        tally.checked += 1;
        tally.violations += u64::from(!holds);
        if !holds && tally.examples.len() < EXAMPLES_MAX {
            tally.examples.push(describe());
        }
    }

    /// Adds the checks of another run.
    pub fn add(&mut self, other: Self) {
        for (gate, more) in other.0 {
            let tally = self.0.entry(gate).or_default();
            tally.checked += more.checked;
            tally.violations += more.violations;
            tally.beyond_brief += more.beyond_brief;
            tally.examples.extend(more.examples);
        }
    }
}

/// Whom and when a check is about.
#[derive(Clone, Copy)]
struct Subject {
    user: Option<UserNumber>,
    group: GroupNumber,
    at: Micros,
}

/// What is known about a run.
struct Evidence<'a> {
    plan: &'a Plan,
    record: &'a Record,
    timeline: Timeline<'a>,
    streams: Vec<StreamModel<'a>>,
}

impl<'a> Evidence<'a> {
    fn stream(&self, stream: StreamNumber) -> &StreamModel<'a> {
        &self.streams[stream as usize]
    }

    fn subject(&self, user: UserNumber, stream: StreamNumber, at: Micros) -> Subject {
        Subject { user: Some(user), group: self.plan.stream(stream).group, at }
    }

    /// The group's whole authority was lost for good, or the machine that was to read it back was.
    fn is_lost(&self, group: GroupNumber) -> bool {
        let is_unread = || self.record.final_groups.iter().all(|last| last.group != group);
        self.timeline.outages(None, group).any(|outage| outage.1 == timeline::NEVER)
            || self.record.is_partial && is_unread()
    }
}

/// Counts checks against the gates.
struct Judge<'a> {
    evidence: &'a Evidence<'a>,
    gates: Gates,
    /// Ids seen at positions whose true id is not known.
    claimed_ids: FxHashMap<(StreamNumber, u64), Digest>,
}

impl Judge<'_> {
    fn check(&mut self, gate: Gate, holds: bool, subject: Subject, problem: Arguments) {
        let timeline = &self.evidence.timeline;
        let Subject { user, group, at } = subject;
        let describe = || {
            let user = user.map(|user| format!(", user {user}")).unwrap_or_default();
            let fault = timeline.blame(at, gate == Gate::Saved);
            let fault = fault.map(|fault| format!(", following {fault}")).unwrap_or_default();
            let at_s = at as f64 / SECOND as f64;
            format!("{problem} (group {group}{user}, at {at_s:.3} s{fault})")
        };
        if holds || !timeline.is_beyond_brief(user, group) {
            return self.gates.count(gate, holds, describe);
        }
        let tally = self.gates.0.entry(gate).or_default();
        tally.beyond_brief += 1;
        if tally.beyond_brief <= EXAMPLES_MAX as u64 / 2 {
            tally.examples.push(format!("marked beyond_brief: {}", describe()));
        }
    }

    /// Gate 2: every answer gives a position the same id.
    fn check_id(&mut self, subject: Subject, stream: StreamNumber, position: u64, id: Digest) {
        let model = self.evidence.stream(stream);
        let known = model.id(position);
        let known =
            known.unwrap_or_else(|| *self.claimed_ids.entry((stream, position)).or_insert(id));
        let problem =
            format_args!("stream {stream} has ids {id:08x} and {known:08x} at {position}");
        self.check(Gate::NoFork, id == known, subject, problem);
        if model.slots.is_some() && position >= model.length() {
            let problem = format_args!("slot {position} of stream {stream} was seen, and is gone");
            self.check(Gate::Saved, false, subject, problem);
        }
    }
}

/// Judges a whole run. `starting` has one item for each of the plan's streams.
pub fn check(plan: &Plan, starting: &[StartingStream], record: &Record) -> Gates {
    let timeline = Timeline::new(plan, record);
    let evidence = Evidence { plan, record, timeline, streams: models(plan, starting, record) };
    let mut judge =
        Judge { evidence: &evidence, gates: Gates::default(), claimed_ids: FxHashMap::default() };
    judge.check_writes();
    judge.check_final_streams();
    judge.check_snapshots();
    judge.check_runs();
    judge.check_sightings();
    judge.check_visits();
    judge.check_pagers();
    judge.check_handoffs();
    judge.check_final_groups();
    for complaint in &record.complaints {
        let (user, group, at) = (Some(complaint.reader), complaint.group, complaint.at);
        let problem = format_args!("a client rejected a real server's answer: {}", complaint.text);
        judge.check(complaint.gate, false, Subject { user, group, at }, problem);
    }
    // The other replicas may have hidden it from every client, but no run that has one is sound.
    let is_excused =
        record.faults.iter().any(|fault| plan.scenario.faults[fault.block].beyond_brief);
    for crash in record.crashes.iter().filter(|_| !is_excused) {
        judge.gates.count(Gate::EveryoneIn, false, || crash.clone());
    }
    judge.gates
}

fn models<'a>(
    plan: &Plan,
    starting: &'a [StartingStream],
    record: &'a Record,
) -> Vec<StreamModel<'a>> {
    let mut parts = Vec::from_iter(plan.streams.iter().map(|_| (None, Vec::new(), Vec::new())));
    for stream in &record.final_streams {
        parts[stream.stream as usize].0 = Some(&stream.slots[..]);
    }
    record.writes.iter().for_each(|write| parts[write.stream as usize].1.push(write));
    // A signed head acknowledges its commits as a receipt does, and is all that a joiner gets.
    for snapshot in &record.snapshots {
        for view in &snapshot.views {
            parts[view.stream as usize].2.push((snapshot.received, view.head));
        }
    }
    let model = |((plan, starting), (slots, writes, saved)): ((_, _), (_, Vec<_>, _))| {
        StreamModel::new(plan, starting, slots, &writes, saved)
    };
    plan.streams.par_iter().zip(starting).zip(parts).map(model).collect()
}

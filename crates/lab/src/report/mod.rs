//! The outcome of a run: gates, figures and budgets, as JSON, text and a plot.

mod audience;
mod authorities;
mod figures;
mod network;
mod overload;
mod plot;
pub(crate) mod samples;
mod summary;
mod switch;
mod tails;
mod ways;

use std::collections::BTreeMap;

use figures::{Figures, Measured};
use network::NetworkFigures;
pub use plot::plot;
use samples::Samples;
use serde::Serialize;
use ways::Ways;

use crate::check::{self, Gate, Gates};
use crate::plan::Plan;
use crate::record::{Names, Outcome, Purpose, Record, StartingStream, Visit};
use crate::scenario::Scenario;

/// A generator that is later than this at p99 has not offered the scenario's load.
const GENERATOR_LAG_MS_MAX: f64 = 100.0;

/// What `--report` writes.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub scenario: String,
    pub seed: u64,
    /// Why the run does not count, if it does not.
    pub void: Option<String>,
    #[serde(skip)]
    lacked_sockets: bool,
    pub gates: Gates,
    pub figures: Figures,
    pub joins: BTreeMap<String, JoinFigures>,
    pub tails: Ways,
    /// By the group's name and number, for those with the longest.
    pub write_gaps_ms: BTreeMap<String, f64>,
    /// Writes that got no verdict, by cause.
    pub unanswered: BTreeMap<String, usize>,
    pub budgets: BTreeMap<String, Budget>,
    pub network: NetworkFigures,
    pub notes: Vec<String>,
}

/// The joins of one label.
#[derive(Clone, Debug, Serialize)]
pub struct JoinFigures {
    pub count: usize,
    pub unfinished: usize,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub bytes_mean: u64,
    pub round_trips_mean: f64,
    pub requests_mean: f64,
    pub connections_mean: f64,
    /// How many finished in each second of the run. Past capacity, this is the goodput.
    pub finished_by_second: Vec<u32>,
}

/// One speed target.
#[derive(Clone, Debug, Serialize)]
pub struct Budget {
    pub limit: f64,
    /// `None` if the run did not exercise the figure.
    pub met: Option<bool>,
}

/// JSON has no infinity, so the largest number stands for it.
fn finite(value: f64) -> f64 {
    if value.is_finite() { (value * 1e3).round() / 1e3 } else { f64::MAX }
}

impl Report {
    /// Checks the gates and works out the figures.
    pub fn new(
        plan: &Plan,
        names: &dyn Names,
        starting: &[StartingStream],
        record: &Record,
    ) -> Self {
        let (gates, mut figures) = rayon::join(
            || check::check(plan, names, starting, record),
            || Measured::new(plan, starting, record).figures(),
        );
        let tails = Ways::new(plan, record);
        let parts = ["direct_tails_percent", "direct_tails_at_end_percent"].into_iter();
        figures.extend(parts.zip(tails.direct_percent()).filter_map(|(key, it)| Some((key, it?))));
        figures.values_mut().for_each(|value| *value = finite(*value));
        let lag_ms = figures.get("generator_lag_p99_ms").filter(|ms| **ms > GENERATOR_LAG_MS_MAX);
        let void = lag_ms.map(|ms| format!("the generator was {ms:.0} ms behind schedule at p99"));
        let (lacked, lacked_sockets) = (record.sockets_lacked, record.sockets_lacked > 0);
        let void =
            lacked_sockets.then(|| format!("the lab lacked a socket {lacked} times")).or(void);
        let void =
            record.void.clone().or(void).or_else(|| check::find_unrecorded(plan, record, &gates));
        let crashes = record.crashes.iter().map(|crash| &crash.text);
        let notes = record.notes.iter().chain(crashes).cloned().collect();
        let joins = join_figures(plan, record);
        let (scenario, seed, budgets) = (plan.scenario.name.clone(), plan.seed, BTreeMap::new());
        let network = NetworkFigures::new(record);
        let mut report = Self {
            scenario,
            seed,
            void,
            lacked_sockets,
            tails,
            write_gaps_ms: overload::write_gaps_ms(plan, record),
            unanswered: overload::unanswered(record),
            gates,
            figures,
            joins,
            budgets,
            network,
            notes,
        };
        plan.scenario.budget.iter().for_each(|(key, limit)| report.judge_budget(key, *limit));
        report
    }

    /// The report of a run that could not be made.
    pub fn void(scenario: &Scenario, seed: u64, reason: String) -> Self {
        let (gates, figures, joins, budgets, network, notes) = Default::default();
        Self {
            scenario: scenario.name.clone(),
            seed,
            void: Some(reason),
            lacked_sockets: false,
            tails: Ways::default(),
            write_gaps_ms: BTreeMap::new(),
            unanswered: BTreeMap::new(),
            gates,
            figures,
            joins,
            budgets,
            network,
            notes,
        }
    }

    fn judge_budget(&mut self, key: &str, limit: f64) {
        let is_minimum = key == "pager_commits_per_s";
        let meets = |value: &f64| if is_minimum { *value >= limit } else { *value <= limit };
        self.budgets.insert(key.into(), Budget { limit, met: self.figures.get(key).map(meets) });
    }

    /// Adds run A of a twin scenario to this report of its run B.
    pub fn add_twin(&mut self, a: Self, record_a: &Record, record_b: &Record) {
        self.gates.merge(a.gates);
        self.gates.add(check::compare_twins(&record_a.observations, &record_b.observations));
        self.void = self.void.take().or(a.void);
        self.lacked_sockets |= a.lacked_sockets;
        self.notes.extend(a.notes.iter().map(|note| format!("run A: {note}")));
        let pairs =
            record_b.observations.iter().filter_map(|one| Some((one, one.absent.as_ref()?)));
        let all = |record: &Record| record.observations.iter().map(|one| one.took).collect();
        for (key, times) in [
            ("twin_a_answer_p50_ms", all(record_a)),
            ("twin_b_answer_p50_ms", all(record_b)),
            ("twin_hidden_answer_p50_ms", pairs.clone().map(|pair| pair.0.took).collect()),
            ("twin_absent_answer_p50_ms", Samples::from_iter(pairs.map(|pair| pair.1.took))),
        ] {
            self.figures.extend(times.percentile_ms(50).map(|ms| (key, ms)));
        }
    }

    /// Adds a figure that the record does not hold, and its budget if it has one.
    pub fn add_figure(&mut self, key: &'static str, value: f64, limit: Option<f64>) {
        self.figures.insert(key, finite(value));
        limit.into_iter().for_each(|limit| self.judge_budget(key, limit));
    }

    /// 0 if all holds, 1 for a violated gate, 3 for a missed budget alone, 4 for a void run.
    pub fn exit_status(&self) -> u8 {
        // A client with no socket is late, and its tail stands still, whatever the servers do.
        let is_own_doing = |gate| {
            let tally = self.gates.tally(gate);
            self.lacked_sockets
                && (matches!(gate, Gate::EveryoneIn | Gate::Paging)
                    || tally.stalled == tally.violations)
        };
        if !self.gates.failed().into_iter().all(is_own_doing) {
            1
        } else if self.void.is_some() {
            4
        } else if self.budgets.values().any(|budget| budget.met == Some(false)) {
            3
        } else {
            0
        }
    }
}

fn join_figures(plan: &Plan, record: &Record) -> BTreeMap<String, JoinFigures> {
    let mut by_block = BTreeMap::<_, Vec<&Visit>>::new();
    for join in samples::joins(plan, record) {
        if let Purpose::Join { block, cold, .. } = join.purpose {
            let label = plan.scenario.join_label(block as usize) + if cold { "/cold" } else { "" };
            by_block.entry(label).or_default().push(join);
        }
    }
    let figures = |joins: Vec<&Visit>| {
        let latencies = Samples::from_iter(joins.iter().map(|join| samples::latency(join)));
        let percentile = |percent| finite(latencies.percentile_ms(percent).unwrap_or_default());
        let mean = |of: fn(&Visit) -> u64| {
            joins.iter().map(|join| of(join)).sum::<u64>() as f64 / joins.len() as f64
        };
        let mut finished_by_second = Vec::new();
        for join in joins.iter().filter(|join| join.outcome == Outcome::Finished) {
            let second = (join.ended.max(0) / crate::plan::SECOND) as usize;
            finished_by_second.resize(finished_by_second.len().max(second + 1), 0);
            finished_by_second[second] += 1;
        }
        JoinFigures {
            finished_by_second,
            count: joins.len(),
            unfinished: joins.iter().filter(|join| join.outcome != Outcome::Finished).count(),
            p50_ms: percentile(50),
            p99_ms: percentile(99),
            max_ms: percentile(100),
            bytes_mean: mean(|join| join.bytes) as u64,
            round_trips_mean: finite(mean(|join| join.round_trips.into())),
            requests_mean: finite(mean(|join| join.requests.into())),
            connections_mean: finite(mean(|join| join.connections.into())),
        }
    };
    by_block.into_iter().map(|(label, joins)| (label, figures(joins))).collect()
}

//! Scenario files: a federation, its traffic and its faults.

mod events;
mod names;
mod shape;
mod traffic;
mod validate;
mod world;

use std::collections::BTreeMap;
use std::path::Path;

pub use events::{CutFrom, Expiry, Fault, FaultKind, Handoff, ProbeKind, ReplicaChoice, Twin};
pub use names::{After, FaultTarget, HomeChoice, ServerChoice, Streams, Who};
use serde::Deserialize;
pub use shape::{Segment, Shape};
pub use traffic::{
    ActivityOrder, Churn, ChurnKind, Commits, Joins, LieKind, PageStart, Pagers, Reconnects,
    SlowClients, Span, Traffic,
};
pub use world::{
    Clients, Federation, Group, Layout, Link, MessageBytes, Network, RouteChoice, Server, Tails,
    Visibility,
};

/// No real scenario comes near this size.
const FILE_BYTES_MAX: u64 = 1 << 20;

/// Why a scenario cannot be run.
#[derive(Debug, thiserror::Error)]
pub enum ScenarioError {
    /// The file cannot be read.
    #[error("cannot read the file: {0}")]
    Read(#[from] std::io::Error),
    /// The file is not TOML, or has an unknown, missing or mistyped key.
    #[error("{0}")]
    Syntax(#[from] toml::de::Error),
    /// A value is out of range, or contradicts another.
    #[error("{place}: {problem}")]
    Value {
        /// The block and key.
        place: String,
        /// What is wrong with it.
        problem: String,
    },
}

/// A whole scenario file.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub schema: u32,
    pub name: String,
    #[serde(default)]
    pub seed: u64,
    /// For whoever reads the file. It changes nothing in a run.
    #[serde(default)]
    pub tier: Tier,
    pub max_machines: Option<u32>,
    pub setup_budget_s: Option<f64>,
    pub duration_s: f64,
    pub drain_s: f64,
    pub federation: Federation,
    #[serde(default, rename = "server")]
    pub servers: Vec<Server>,
    pub network: Option<Network>,
    pub clients: Clients,
    #[serde(rename = "group")]
    pub groups: Vec<Group>,
    #[serde(default)]
    pub commits: Vec<Commits>,
    #[serde(default)]
    pub joins: Vec<Joins>,
    #[serde(default)]
    pub churn: Vec<Churn>,
    #[serde(default)]
    pub reconnects: Vec<Reconnects>,
    #[serde(default)]
    pub pagers: Vec<Pagers>,
    #[serde(default)]
    pub slow_clients: Vec<SlowClients>,
    #[serde(default, rename = "expiry")]
    pub expiries: Vec<Expiry>,
    #[serde(default, rename = "handoff")]
    pub handoffs: Vec<Handoff>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    pub twin: Option<Twin>,
    /// Speed targets, by the name of the figure.
    #[serde(default)]
    pub budget: BTreeMap<String, f64>,
}

/// The hardware that a scenario's budgets assume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tier {
    #[default]
    OneMachine,
    Cluster,
}

/// The figures that `[budget]` may limit.
pub const BUDGET_KEYS: [&str; 20] = [
    "join_p99_switch_ms",
    "join_p99_calm_ms",
    "join_p99_disturbed_ms",
    "reconnect_p99_ms",
    "write_gap_ms",
    "commit_p99_ms",
    "tail_lag_p99_ms",
    "heads_lag_p99_ms",
    "reader_bytes_per_s",
    "attempts_per_join",
    "pager_slowdown",
    "pager_commits_per_s",
    "handoff_done_s",
    "recover_s",
    "authority_segments_per_s",
    "authority_connections",
    "direct_tails_percent",
    "direct_tails_at_end_percent",
    "amplification",
    "rescue_lost_ms",
];

impl Scenario {
    /// The block of the server with this number.
    pub fn server(&self, number: usize) -> Option<&Server> {
        self.servers.iter().find(|it| it.name == ServerChoice::Server(number))
    }

    /// The index of the site with this name.
    pub fn site(&self, name: &str) -> Option<usize> {
        self.network.as_ref()?.sites.iter().position(|site| site.name == name)
    }

    /// Reads and checks a file that is to be played.
    pub fn load(path: &Path) -> Result<Self, ScenarioError> {
        let file = std::io::Read::take(std::fs::File::open(path)?, FILE_BYTES_MAX + 1);
        let text = std::io::read_to_string(file)?;
        if text.len() as u64 > FILE_BYTES_MAX {
            let problem = format!("it is longer than {FILE_BYTES_MAX} bytes");
            return Err(ScenarioError::Value { place: "the file".into(), problem });
        }
        Self::parse(&text)
    }

    /// Parses and checks a file's text.
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        let scenario: Self = toml::from_str(text.trim_start_matches('\u{feff}'))?;
        validate::validate(&scenario)?;
        Ok(scenario)
    }

    /// The index of the `[[group]]` block with this name.
    pub fn family(&self, name: &str) -> Option<usize> {
        self.groups.iter().position(|group| group.name == name)
    }

    /// The label under which a `[[joins]]` block is reported.
    pub fn join_label(&self, block: usize) -> String {
        self.joins[block].label.clone().unwrap_or_else(|| format!("joins{}", block + 1))
    }

    /// How long after a handoff or fault requests still count as disturbed.
    pub fn recover_s(&self) -> f64 {
        self.budget.get("recover_s").copied().unwrap_or(1.0)
    }

    /// The shared keys of every traffic block, with the name of the block's kind and its index.
    pub fn traffic(&self) -> Vec<(&'static str, usize, Traffic<'_>)> {
        fn each<'a, T>(
            kind: &'static str,
            blocks: &'a [T],
            traffic: fn(&'a T) -> Traffic<'a>,
        ) -> impl Iterator<Item = (&'static str, usize, Traffic<'a>)> {
            blocks.iter().enumerate().map(move |(index, block)| (kind, index, traffic(block)))
        }
        each("commits", &self.commits, Commits::traffic)
            .chain(each("joins", &self.joins, Joins::traffic))
            .chain(each("churn", &self.churn, Churn::traffic))
            .chain(each("reconnects", &self.reconnects, Reconnects::traffic))
            .chain(each("pagers", &self.pagers, Pagers::traffic))
            .collect()
    }
}

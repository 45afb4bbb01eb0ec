//! The blocks that say what exists when a run starts.

use serde::Deserialize;

use super::ServerChoice;

/// `[federation]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Federation {
    pub servers: usize,
    pub users: u32,
    #[serde(default)]
    pub server_size_zipf: f64,
    pub replica_cores: Option<usize>,
    /// For each server, from the largest on.
    #[serde(default)]
    pub fronts: Vec<u32>,
    /// Pins each front to so many cores of its own.
    pub front_cores: Option<usize>,
}

/// `[[server]]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Server {
    pub name: ServerChoice,
    /// How many vote.
    pub replicas: Option<usize>,
    #[serde(default)]
    pub learners: usize,
    /// For each voter, and then each learner.
    #[serde(default)]
    pub replica_sites: Vec<String>,
    pub witness: Option<ServerChoice>,
}

/// `[network]`.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Network {
    pub site_rtt_ms: f64,
    pub replica_rtt_ms: f64,
    pub client_rtt_ms: f64,
    pub client_loss_share: f64,
    pub sites: Vec<Site>,
    pub links: Vec<Link>,
}

/// One of `network.sites`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    pub name: String,
    #[serde(default)]
    pub server_share: f64,
    /// Ranks, from 1.
    #[serde(default)]
    pub pinned_servers: Vec<usize>,
}

/// One of `network.links`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Link {
    pub between: [String; 2],
    #[serde(default)]
    pub rtt_ms: f64,
    #[serde(default)]
    pub jitter_ms: f64,
    #[serde(default)]
    pub loss_share: f64,
    pub mbit_s: Option<f64>,
}

/// `[clients]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Clients {
    #[serde(default = "first_screen_commits")]
    pub first_screen_commits: u32,
    #[serde(default)]
    pub tail_hold_s: f64,
    pub deadline_s: f64,
    pub fallback_hint_after_s: Option<f64>,
    #[serde(default)]
    pub route: RouteChoice,
    /// They take no vouches.
    #[serde(default)]
    pub ask_hints: bool,
    /// Without it, all follow every commit.
    pub tails: Option<Tails>,
    /// How many of its group's channels each client follows.
    #[serde(default)]
    pub channels_followed: u32,
}

/// The shares of clients by what their tails follow.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Tails {
    pub full: f64,
    pub messages: f64,
    pub heads: f64,
}

fn first_screen_commits() -> u32 {
    50
}

/// Whether clients use their homes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RouteChoice {
    #[default]
    Home,
    Direct,
}

/// `[[group]]`: one group, or a family of them.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Group {
    pub name: String,
    #[serde(default = "one")]
    pub count: u32,
    pub members: u32,
    #[serde(default)]
    pub members_zipf: f64,
    #[serde(default = "one")]
    pub members_min: u32,
    #[serde(default)]
    pub online_share: f64,
    #[serde(default)]
    pub authority: ServerChoice,
    #[serde(default)]
    pub prior_handoffs: u32,
    pub standby: Option<ServerChoice>,
    #[serde(default)]
    pub channels: u32,
    #[serde(default)]
    pub circles: u32,
    pub circle_size: Option<CircleSize>,
    #[serde(default)]
    pub groupwide_visibility: Visibility,
    #[serde(default)]
    pub circle_full_history_share: f64,
    #[serde(default)]
    pub message_bytes: MessageBytes,
    #[serde(default)]
    pub history: History,
}

fn one() -> u32 {
    1
}

/// How circle sizes fall with rank.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CircleSize {
    pub max: u32,
    #[serde(default = "one")]
    pub min: u32,
    /// Without it, sizes are uniform from `min` to `max`.
    pub zipf: Option<f64>,
}

/// A stream's history policy.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Visibility {
    Full,
    #[default]
    SinceJoin,
}

/// A log-normal distribution of message sizes.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MessageBytes {
    pub median: u32,
    pub p99: u32,
    pub max: u32,
}

impl Default for MessageBytes {
    fn default() -> Self {
        Self { median: 60, p99: 600, max: 4_000 }
    }
}

/// What a family's streams hold when the run starts.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct History {
    pub commits: u64,
    pub groupwide_share: f64,
    pub activity_zipf: f64,
    pub state_share: f64,
    pub expired_share: f64,
    pub expired_layout: Layout,
}

/// Which messages expire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Layout {
    #[default]
    Oldest,
    Newest,
    Scattered,
    Runs,
}

impl Group {
    /// The number of its standby's server.
    pub fn standby(&self) -> Option<usize> {
        if let Some(ServerChoice::Server(server)) = self.standby { Some(server) } else { None }
    }
}

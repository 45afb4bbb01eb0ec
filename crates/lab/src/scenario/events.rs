//! The blocks that happen once.

use serde::{Deserialize, Serialize};

use super::{After, FaultTarget, Layout, ServerChoice, Streams};

/// `[[expiry]]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Expiry {
    pub label: Option<String>,
    pub group: String,
    #[serde(default)]
    pub streams: Streams,
    pub at_s: f64,
    #[serde(default)]
    pub expired_share: f64,
    #[serde(default)]
    pub expired_layout: Layout,
}

/// `[[handoff]]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Handoff {
    pub label: Option<String>,
    pub group: String,
    pub at_s: Option<f64>,
    pub after: Option<After>,
    #[serde(default)]
    pub delay_s: f64,
    pub to: ServerChoice,
    #[serde(default)]
    pub spread_s: f64,
    #[serde(default)]
    pub may_fail: bool,
    #[serde(default)]
    pub rescue: bool,
}

/// `[[fault]]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub label: Option<String>,
    pub at_s: Option<f64>,
    pub after: Option<After>,
    #[serde(default)]
    pub delay_s: f64,
    pub for_s: Option<f64>,
    pub kind: FaultKind,
    pub group: Option<String>,
    pub target: FaultTarget,
    #[serde(default)]
    pub replica: ReplicaChoice,
    pub cut_from: Option<CutFrom>,
    #[serde(default)]
    pub one_way: bool,
    pub disk_iops: Option<f64>,
    pub image_at_s: Option<f64>,
    #[serde(default)]
    pub beyond_brief: bool,
    /// It does not wait for the server's last fault to heal.
    #[serde(default)]
    pub overlaps: bool,
}

impl Fault {
    /// Whom the struck replicas lose, if this is a partition.
    pub fn cuts(&self) -> Option<CutFrom> {
        (self.kind == FaultKind::Partition).then(|| self.cut_from.unwrap_or(CutFrom::Everyone))
    }
}

/// What a fault does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    Kill,
    PowerLoss,
    Pause,
    Stutter,
    Partition,
    SlowDisk,
    EmptyDisk,
    OldDisk,
    Dark,
    Restart,
}

impl FaultKind {
    /// Whether the struck processes go on serving, however slowly.
    pub fn only_slows(self) -> bool {
        matches!(self, Self::SlowDisk | Self::Stutter)
    }

    /// The name used in scenario files.
    pub fn name(self) -> &'static str {
        match self {
            Self::Kill => "kill",
            Self::PowerLoss => "power_loss",
            Self::Pause => "pause",
            Self::Stutter => "stutter",
            Self::Partition => "partition",
            Self::SlowDisk => "slow_disk",
            Self::EmptyDisk => "empty_disk",
            Self::OldDisk => "old_disk",
            Self::Dark => "dark",
            Self::Restart => "restart",
        }
    }
}

/// Which of a server's replicas a fault strikes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaChoice {
    Writer,
    Other,
    Front,
    #[default]
    All,
}

/// Whom a partitioned replica loses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CutFrom {
    Peers,
    Everyone,
}

/// `[twin]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Twin {
    pub group: String,
    pub hidden_circles: u32,
    #[serde(default)]
    pub hidden_member_share: f64,
    #[serde(default)]
    pub hidden_history_commits: u64,
    pub compare_at_s: Vec<f64>,
    #[serde(default)]
    pub probe_kinds: Vec<ProbeKind>,
    #[serde(default)]
    pub probes_per_compare: u32,
}

/// What an observer asks for in a twin run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProbeKind {
    HiddenStream,
    HiddenCommitId,
    AbsentStream,
    BelowFloor,
    BeyondHead,
    BorrowedCursor,
}

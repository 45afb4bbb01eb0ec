//! The blocks that make clients act.

use serde::Deserialize;

use super::{HomeChoice, Segment, Shape, Streams, Who};

/// The keys that all traffic blocks share.
#[derive(Clone, Copy, Debug)]
pub struct Traffic<'a> {
    pub label: Option<&'a str>,
    pub group: &'a str,
    pub group_zipf: Option<f64>,
    pub streams: Streams,
    pub who: &'a Who,
    pub beyond_brief: bool,
    /// Empty for pagers, which are closed-loop.
    pub shape: &'a [Segment],
    /// When the block is active, in seconds.
    pub from_s: f64,
    pub to_s: f64,
}

/// Declares a traffic block. Serde cannot both flatten shared keys and refuse unknown ones.
macro_rules! traffic_block {
    ($(#[$doc:meta])* $name:ident, $timing:expr, { $($fields:tt)* }) => {
        $(#[$doc])*
        #[derive(Clone, Debug, Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct $name {
            pub label: Option<String>,
            pub group: String,
            pub group_zipf: Option<f64>,
            #[serde(default)]
            pub streams: Streams,
            #[serde(default)]
            pub who: Who,
            #[serde(default)]
            pub beyond_brief: bool,
            $($fields)*
        }

        impl $name {
            /// The keys shared with other kinds of block.
            pub fn traffic(&self) -> Traffic<'_> {
                let timing: fn(&Self) -> (&[Segment], f64, f64) = $timing;
                let (shape, from_s, to_s) = timing(self);
                Traffic {
                    label: self.label.as_deref(),
                    group: &self.group,
                    group_zipf: self.group_zipf,
                    streams: self.streams,
                    who: &self.who,
                    beyond_brief: self.beyond_brief,
                    shape,
                    from_s,
                    to_s,
                }
            }
        }
    };
}

traffic_block!(
    /// `[[commits]]`.
    Commits, |block| block.shape.timing(), {
        #[serde(default)]
        pub activity_zipf: f64,
        #[serde(default)]
        pub activity_order: ActivityOrder,
        #[serde(default)]
        pub author_zipf: f64,
        #[serde(default)]
        pub state_share: f64,
        #[serde(default)]
        pub causal_pair_share: f64,
        #[serde(default)]
        pub resend_share: f64,
        pub shape: Shape,
    }
);

traffic_block!(
    /// `[[joins]]`.
    Joins, |block| block.shape.timing(), {
        #[serde(default)]
        pub home: HomeChoice,
        #[serde(default)]
        pub circles_per_joiner: CirclesPerJoiner,
        #[serde(default)]
        pub duplicate_share: f64,
        #[serde(default)]
        pub abandon_share: f64,
        #[serde(default)]
        pub bad_invite_share: f64,
/// Joiners share connections to their homes, so that one machine can keep a crowd waiting.
#[serde(default)]
pub cheap: bool,
        pub locator: Option<LocatorShares>,
        #[serde(default)]
        pub stale_depth: Vec<StaleDepth>,
        #[serde(default)]
        pub lie_kinds: Vec<LieKind>,
        pub shape: Shape,
    }
);

traffic_block!(
    /// `[[churn]]`.
    Churn, |block| block.shape.timing(), {
        pub kind: ChurnKind,
        #[serde(default)]
        pub rejoin_share: f64,
        #[serde(default)]
        pub rejoin_after_s: Span,
        pub shape: Shape,
    }
);

traffic_block!(
    /// `[[reconnects]]`.
    Reconnects, |block| block.shape.timing(), {
        #[serde(default)]
        pub away_s: Span,
        #[serde(default)]
        pub cache_kept_share: f64,
        pub shape: Shape,
    }
);

traffic_block!(
    /// `[[pagers]]`.
    Pagers, |block| (&[], block.from_s, block.to_s), {
        pub count: u32,
        #[serde(default)]
        pub from_s: f64,
        pub to_s: f64,
        #[serde(default)]
        pub start: PageStart,
        pub page_commits: u32,
        #[serde(default)]
        pub think_ms: f64,
    }
);

/// `[[slow_clients]]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlowClients {
    pub label: Option<String>,
    #[serde(default)]
    pub share: f64,
    pub kbit_s: Option<f64>,
    #[serde(default)]
    pub stall_s: f64,
    pub stall_every_s: Option<f64>,
}

/// Which streams get the highest activity ranks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ActivityOrder {
    #[default]
    LargestFirst,
    SmallestFirst,
    Shuffled,
}

/// A Poisson count with a ceiling.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CirclesPerJoiner {
    pub mean: f64,
    pub max: u32,
}

/// Where joiners' invites point.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct LocatorShares {
    pub current: f64,
    pub stale: f64,
    pub dead: f64,
    pub lying: f64,
}

/// How many handoffs back a share of stale locators point.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StaleDepth {
    pub min: u32,
    pub max: u32,
    #[serde(default)]
    pub share: f64,
}

/// How a lying locator lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LieKind {
    Bystander,
    OtherGenesis,
    BadSignature,
    ShortChain,
    OldSnapshot,
    RedirectLoop,
    Silent,
}

impl LieKind {
    /// What `lie_kinds` means when it is absent.
    pub const ALL: [Self; 7] = [
        Self::Bystander,
        Self::OtherGenesis,
        Self::BadSignature,
        Self::ShortChain,
        Self::OldSnapshot,
        Self::RedirectLoop,
        Self::Silent,
    ];
}

/// What a churn event does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChurnKind {
    Leave,
    Kick,
    Ban,
    CircleAdd,
    CircleRemove,
    CircleCreate,
}

/// Where a pager starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PageStart {
    #[default]
    Head,
    Random,
    Floor,
}

/// A uniform draw. A plain number is a draw that always gives it.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(try_from = "toml::Value")]
pub struct Span {
    pub min: f64,
    pub max: f64,
}

impl TryFrom<toml::Value> for Span {
    type Error = toml::de::Error;

    fn try_from(value: toml::Value) -> Result<Self, Self::Error> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Ends {
            min: f64,
            max: f64,
        }
        if value.is_table() {
            value.try_into().map(|Ends { min, max }| Self { min, max })
        } else {
            value.try_into().map(|only| Self { min: only, max: only })
        }
    }
}

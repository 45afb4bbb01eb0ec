//! Everything that follows from a scenario and a seed. Every machine of a run works out the same
//! plan, and carries out its own [`Share`] of it.
//!
//! A server's number is its rank by size, less one. Users are numbered by home, and their keys derive
//! from the number. Times count from the end of setup.

mod federation;
mod groups;
mod history;
mod random;
mod sample;
mod share;
mod traffic;
mod witnesses;

use std::ops::Range;

pub use federation::Federation;
pub use groups::{GroupPlan, StreamKind, StreamPlan};
pub use guildhall_judge::record::{GroupNumber, Micros, ServerNumber, StreamNumber, UserNumber};
pub use history::{Content, Step, TAG_BYTES, expire};
use rand::Rng;
use random::Weights;
pub use random::{Sequence, derive, pair, sequence};
pub use sample::DeliverySample;
pub use share::{Share, UserRanges};
pub use traffic::{
    Author, BadInvite, Locator, PlannedChurn, PlannedCommit, PlannedHandoff, PlannedJoin,
    PlannedReconnect,
};

use crate::record::Mode;
use crate::scenario::{self, Scenario, SlowClients, Tails};

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

/// Converts from seconds.
pub fn micros(seconds: f64) -> Micros {
    (seconds * SECOND as f64) as Micros
}

/// One event of a traffic block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    pub at: Micros,
    /// Index among the blocks of its kind.
    pub block: u32,
    /// Index within the block.
    pub serial: u32,
    pub group: GroupNumber,
}

/// A run, worked out in full.
#[derive(Clone, Debug)]
pub struct Plan {
    pub scenario: Scenario,
    pub seed: u64,
    /// This is run B of a twin scenario.
    pub with_hidden: bool,
    pub federation: Federation,
    /// The groups of each `[[group]]` block.
    pub families: Vec<Range<GroupNumber>>,
    pub groups: Vec<GroupPlan>,
    pub streams: Vec<StreamPlan>,
    /// In order of time, as are the lists below.
    pub commits: Vec<PlannedCommit>,
    pub joins: Vec<PlannedJoin>,
    pub churn: Vec<PlannedChurn>,
    pub reconnects: Vec<PlannedReconnect>,
    pub pagers: Vec<Arrival>,
    /// By block.
    pub handoffs: Vec<PlannedHandoff>,
}

impl Plan {
    pub fn new(scenario: &Scenario, seed: u64, with_hidden: bool) -> Self {
        let mut plan = Self {
            scenario: scenario.clone(),
            seed,
            with_hidden,
            federation: Federation::new(scenario, seed),
            families: Vec::new(),
            groups: Vec::new(),
            streams: Vec::new(),
            commits: Vec::new(),
            joins: Vec::new(),
            churn: Vec::new(),
            reconnects: Vec::new(),
            pagers: Vec::new(),
            handoffs: Vec::new(),
        };
        for (family, spec) in scenario.groups.iter().enumerate() {
            plan.add_family(family, spec);
        }
        for (block, spec) in scenario.churn.iter().enumerate() {
            plan.add_churn(block, spec);
        }
        if let Some(twin) = scenario.twin.as_ref().filter(|_| with_hidden) {
            plan.add_hidden_circles(twin);
        }
        plan.add_other_traffic(scenario);
        plan.weigh_channels();
        plan.commits.sort_by_key(|commit| commit.arrival.at);
        plan.joins.sort_by_key(|join| join.arrival.at);
        plan.churn.sort_by_key(|churn| churn.arrival.at);
        plan.reconnects.sort_by_key(|reconnect| reconnect.arrival.at);
        plan.pagers.sort_by_key(|pager| pager.at);
        plan
    }

    fn add_other_traffic(&mut self, scenario: &Scenario) {
        let mut taken = Default::default();
        for (block, spec) in scenario.joins.iter().enumerate() {
            self.add_joins(block, spec, &mut taken);
        }
        for (block, spec) in scenario.commits.iter().enumerate() {
            self.add_commits(block, spec);
        }
        for (block, spec) in scenario.reconnects.iter().enumerate() {
            self.add_reconnects(block, spec);
        }
        for (block, spec) in scenario.pagers.iter().enumerate() {
            self.add_pagers(block, spec);
        }
        for (block, spec) in scenario.handoffs.iter().enumerate() {
            self.add_handoffs(block, spec);
        }
    }

    pub fn group(&self, group: GroupNumber) -> &GroupPlan {
        &self.groups[group as usize]
    }

    pub fn stream(&self, stream: StreamNumber) -> &StreamPlan {
        &self.streams[stream as usize]
    }

    /// The site of a user's home.
    pub fn site_of(&self, user: UserNumber) -> usize {
        self.federation.servers[self.federation.home(user)].site
    }

    /// Everyone who is in a group or joins one, once for each. The others are only registered.
    pub fn actors(&self) -> impl Iterator<Item = UserNumber> {
        let members = (0..self.groups.len() as GroupNumber).flat_map(|group| self.members(group));
        members.copied().chain(self.joins.iter().map(|join| join.user))
    }

    /// The block that a group comes from.
    pub fn spec(&self, group: GroupNumber) -> &scenario::Group {
        &self.scenario.groups[self.group(group).family]
    }

    /// A group's first members. The first is its owner.
    pub fn members(&self, group: GroupNumber) -> &[UserNumber] {
        &self.stream(self.group(group).groupwide).members
    }

    /// The groups of the `[[group]]` block with this name.
    pub fn family_named(&self, name: &str) -> Range<GroupNumber> {
        self.scenario.family(name).map_or(0..0, |family| self.families[family].clone())
    }

    /// When arrivals stop.
    pub fn duration(&self) -> Micros {
        micros(self.scenario.duration_s)
    }

    /// What a user's tails follow.
    pub fn tail_mode(&self, user: UserNumber) -> Mode {
        let Some(Tails { full, messages, heads }) = self.scenario.clients.tails else {
            return Mode::Full;
        };
        let random = &mut sequence(self.seed, "tails", user.into());
        [Mode::Full, Mode::Messages, Mode::Heads]
            [Weights::new([full, messages, heads]).draw(random)]
    }

    /// The `[[slow_clients]]` block that a user falls in.
    pub fn slowness(&self, user: UserNumber) -> Option<&SlowClients> {
        let blocks = &self.scenario.slow_clients;
        blocks.first()?;
        let mut point: f64 = sequence(self.seed, "slow", user.into()).random();
        blocks.iter().find(|block| {
            point -= block.share;
            point < 0.0
        })
    }
}

/// What an event draws when it is due comes from a sequence of its own.
impl Arrival {
    pub fn sequence(&self, seed: u64, purpose: &str) -> Sequence {
        sequence(seed, purpose, pair(self.block, self.serial))
    }
}

//! Groups, their circles and their first members.

use std::ops::Range;

use rand::Rng;
use rand::seq::IndexedRandom;
use rand::seq::index::sample_weighted;

use super::random::{Weights, round_fairly, zipf_weight};
use super::{GroupNumber, Plan, Sequence, ServerNumber, StreamNumber, UserNumber, pair, sequence};
use crate::scenario::{self, ServerChoice, Streams, Visibility};

/// So few pool members own the hidden circles that churn, which spares owners, finds others.
const HIDDEN_OWNERS_MAX: usize = 4;

/// One group.
#[derive(Clone, Debug)]
pub struct GroupPlan {
    /// Index of its `[[group]]` block.
    pub family: usize,
    /// The server of each tenure so far.
    pub tenures: Vec<ServerNumber>,
    pub groupwide: StreamNumber,
    /// Largest first.
    pub circles: Range<StreamNumber>,
    /// They follow the circles, and are made at the end of the starting history.
    pub channels: Range<StreamNumber>,
    /// For each channel, one more than its commits in the run.
    channel_activity: Vec<u32>,
    /// Largest first. Empty outside run B of a twin scenario.
    pub hidden: Range<StreamNumber>,
    pub online: Vec<UserNumber>,
    /// The members whom hidden circles draw from, in both twin runs.
    pub pool: Vec<UserNumber>,
}

/// How a stream comes to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamKind {
    Groupwide,
    Channel,
    Circle,
    Hidden,
    /// Made during the run by `circle_create`.
    Created,
}

/// One stream.
#[derive(Clone, Debug)]
pub struct StreamPlan {
    pub group: GroupNumber,
    pub kind: StreamKind,
    pub full_history: bool,
    /// The first members in the order that they joined. The first is the owner. A channel lists no other.
    pub members: Vec<UserNumber>,
    /// Messages and state changes in the starting history.
    pub history_commits: u64,
}

impl GroupPlan {
    /// The streams that a block names, largest first.
    pub fn streams(&self, streams: Streams) -> Vec<StreamNumber> {
        let circles = self.circles.clone();
        match streams {
            Streams::Groupwide => vec![self.groupwide],
            Streams::Channels => self.channels.clone().collect(),
            Streams::Circles => circles.collect(),
            Streams::Ranks(first, last) => circles.take(last).skip(first - 1).collect(),
            Streams::All => [self.groupwide].into_iter().chain(circles).collect(),
            Streams::Hidden => self.hidden.clone().collect(),
        }
    }

    /// The pool members who own hidden circles in run B.
    pub fn hidden_owners(&self) -> &[UserNumber] {
        &self.pool[..self.pool.len().div_ceil(4).min(HIDDEN_OWNERS_MAX)]
    }
}

impl Plan {
    pub(super) fn add_family(&mut self, family: usize, spec: &scenario::Group) {
        let size = |index| {
            let size = f64::from(spec.members) * zipf_weight(index, spec.members_zipf);
            (size.round() as u32).max(spec.members_min).max(1)
        };
        let sizes = Vec::from_iter((0..spec.count as usize).map(size));
        let histories = Weights::new(sizes.iter().map(|size| f64::from(*size)));
        let first = self.groups.len() as GroupNumber;
        for (size, history) in sizes.iter().zip(histories.split(spec.history.commits)) {
            self.add_group(family, spec, *size as usize, history);
        }
        self.families.push(first..self.groups.len() as GroupNumber);
    }

    fn add_group(&mut self, family: usize, spec: &scenario::Group, size: usize, history: u64) {
        let group = self.groups.len() as GroupNumber;
        let random = &mut sequence(self.seed, "group", group.into());
        let members = self.federation.draw_members(random, size);
        let online = round_fairly(random, size as f64 * spec.online_share);
        let online = members.choose_multiple(random, online).copied().collect();
        let tenures = self.draw_tenures(random, spec);
        let twin = self.scenario.twin.as_ref().filter(|twin| twin.group == spec.name && size > 1);
        let pool_size = twin.map_or(0, |twin| {
            ((size as f64 * twin.hidden_member_share).round() as usize).clamp(1, size - 1)
        });
        let pool = members[1..].choose_multiple(random, pool_size).copied().collect();
        let elsewhere = match spec.circles + spec.channels {
            0 => 0,
            _ => (history as f64 * (1.0 - spec.history.groupwide_share)).round() as u64,
        };
        let in_channels =
            elsewhere * u64::from(spec.channels) / u64::from(spec.circles + spec.channels).max(1);
        let (in_circles, channels) =
            (elsewhere - in_channels, channels(group, spec, members[0], in_channels));
        let circles = circles(random, group, spec, &members, spec.circles, in_circles);
        let groupwide = self.streams.len() as StreamNumber;
        self.streams.push(StreamPlan {
            group,
            kind: StreamKind::Groupwide,
            full_history: spec.groupwide_visibility == Visibility::Full,
            members,
            history_commits: history - elsewhere,
        });
        self.streams.extend(circles);
        let circles = groupwide + 1..self.streams.len() as StreamNumber;
        self.streams.extend(channels);
        let (channels, hidden) = (circles.end..self.streams.len() as StreamNumber, 0..0);
        self.groups.push(GroupPlan {
            family,
            tenures,
            groupwide,
            circles,
            channel_activity: vec![1; channels.len()],
            channels,
            hidden,
            online,
            pool,
        });
    }

    /// Who can write in a stream from the start.
    pub fn authors(&self, stream: StreamNumber) -> &[UserNumber] {
        let plan = self.stream(stream);
        if plan.kind == StreamKind::Channel { self.members(plan.group) } else { &plan.members }
    }

    pub(super) fn weigh_channels(&mut self) {
        for commit in &self.commits {
            let (group, stream) =
                (&mut self.groups[commit.arrival.group as usize], commit.author.stream);
            if group.channels.contains(&stream) {
                group.channel_activity[(stream - group.channels.start) as usize] += 1;
            }
        }
    }

    /// The channels that a user follows in a group, drawn by their activity.
    pub fn followed(&self, user: UserNumber, group: GroupNumber) -> Vec<StreamNumber> {
        let (all, wanted) =
            (&self.group(group).channels, self.scenario.clients.channels_followed as usize);
        if all.is_empty() {
            return Vec::new();
        }
        let random = &mut sequence(self.seed, "followed", pair(user, group));
        let activity = |index: usize| self.group(group).channel_activity[index];
        let drawn = sample_weighted(random, all.len(), activity, wanted.min(all.len()));
        let drawn = drawn.expect("each weighs at least 1");
        drawn.into_iter().map(|index| all.start + index as StreamNumber).collect()
    }

    fn draw_tenures(&mut self, random: &mut Sequence, spec: &scenario::Group) -> Vec<ServerNumber> {
        let federation = &mut self.federation;
        if let Some(standby) = spec.standby() {
            (federation.servers[standby].named, federation.servers[standby].governs) = (true, true);
        }
        let mut tenures = vec![match spec.authority {
            ServerChoice::Server(server) => {
                federation.servers[server].named = true;
                server
            }
            ServerChoice::BySize => federation.draw_server(random, true, spec.standby()),
        }];
        for _ in 0..spec.prior_handoffs {
            tenures.push(federation.draw_server(random, false, tenures.last().copied()));
        }
        tenures.reverse();
        tenures.iter().for_each(|server| federation.servers[*server].governs = true);
        tenures
    }

    /// Hidden circles are numbered last, so that both twin runs number all else alike.
    pub(super) fn add_hidden_circles(&mut self, twin: &scenario::Twin) {
        let family = self.family_named(&twin.group);
        let history = twin.hidden_history_commits / family.len() as u64;
        for group in family {
            let random = &mut sequence(self.seed, "hidden", group.into());
            let plan = &self.groups[group as usize];
            if plan.pool.is_empty() {
                continue;
            }
            let spec = &self.scenario.groups[plan.family];
            let mut hidden = circles(random, group, spec, &plan.pool, twin.hidden_circles, history);
            for (circle, owner) in hidden.iter_mut().zip(plan.hidden_owners().iter().cycle()) {
                circle.kind = StreamKind::Hidden;
                let place = circle.members.iter().position(|member| member == owner);
                circle.members.swap(0, place.unwrap_or(0));
                circle.members[0] = *owner;
            }
            let first = self.streams.len() as StreamNumber;
            self.streams.extend(hidden);
            self.groups[group as usize].hidden = first..self.streams.len() as StreamNumber;
        }
    }
}

/// Their policies and histories are spread as those of circles are.
fn channels(
    group: GroupNumber,
    spec: &scenario::Group,
    owner: UserNumber,
    history: u64,
) -> Vec<StreamPlan> {
    if spec.channels == 0 {
        return Vec::new();
    }
    let activity =
        (0..spec.channels as usize).map(|index| zipf_weight(index, spec.history.activity_zipf));
    let full_among = |count: u32| (f64::from(count) * spec.circle_full_history_share) as u32;
    let channel = |(index, history_commits)| StreamPlan {
        group,
        kind: StreamKind::Channel,
        full_history: full_among(index + 1) > full_among(index),
        members: vec![owner],
        history_commits,
    };
    (0..).zip(Weights::new(activity).split(history)).map(channel).collect()
}

fn circles(
    random: &mut Sequence,
    group: GroupNumber,
    spec: &scenario::Group,
    candidates: &[UserNumber],
    count: u32,
    history: u64,
) -> Vec<StreamPlan> {
    let Some(size) = spec.circle_size else { return Vec::new() };
    let indexes = 0..count as usize;
    let mut sizes = Vec::from_iter(indexes.clone().map(|index| match size.zipf {
        Some(zipf) => (f64::from(size.max) * zipf_weight(index, zipf)).round() as u32,
        None => random.random_range(size.min..=size.max),
    }));
    sizes.sort_by(|left, right| right.cmp(left));
    let activity = indexes.map(|index| zipf_weight(index, spec.history.activity_zipf));
    // A running total, not a coin for each circle, so that even three circles get both policies.
    let mut full_so_far: f64 = random.random();
    let circle = |(members, history_commits): (u32, u64)| {
        full_so_far = full_so_far.fract() + spec.circle_full_history_share;
        let members = members.max(size.min).max(1) as usize;
        StreamPlan {
            group,
            kind: StreamKind::Circle,
            full_history: full_so_far >= 1.0,
            members: candidates.choose_multiple(random, members).copied().collect(),
            history_commits,
        }
    };
    sizes.into_iter().zip(Weights::new(activity).split(history)).map(circle).collect()
}

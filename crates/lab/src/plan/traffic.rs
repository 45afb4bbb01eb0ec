//! Every scheduled event of a run.

use std::ops::Range;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand_distr::Poisson;
use rustc_hash::{FxHashMap, FxHashSet};

use super::random::{Weights, uniform, zipf_index, zipf_weight};
use super::*;
use crate::scenario::{self, ActivityOrder, ChurnKind, LieKind, ServerChoice, Streams, Traffic};

/// Who writes to which stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Author {
    pub stream: StreamNumber,
    pub user: UserNumber,
}

/// One arrival of a `[[commits]]` block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlannedCommit {
    pub arrival: Arrival,
    pub author: Author,
    pub sets_state: bool,
    pub resend: bool,
    /// The second commit of a causal pair.
    pub then: Option<Author>,
}

/// Where a joiner's invite points.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Locator {
    Current,
    /// This many handoffs back.
    Stale(u32),
    Dead,
    Lying(LieKind),
}

/// How an invite is bad.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BadInvite {
    Corrupt,
    OtherGroup,
}

/// One arrival of a `[[joins]]` block.
#[derive(Clone, Debug, PartialEq)]
pub struct PlannedJoin {
    pub arrival: Arrival,
    pub user: UserNumber,
    pub circles: Vec<StreamNumber>,
    pub locator: Locator,
    pub duplicate: bool,
    pub abandon: bool,
    pub bad_invite: Option<BadInvite>,
    /// Shares no work with other clients.
    pub cold: bool,
}

/// One arrival of a `[[churn]]` block. Whom it strikes is drawn when it is due.
#[derive(Clone, Debug, PartialEq)]
pub struct PlannedChurn {
    pub arrival: Arrival,
    pub rejoin_after: Option<Micros>,
    /// The number of the circle that `circle_create` makes.
    pub creates: Option<StreamNumber>,
}

/// One arrival of a `[[reconnects]]` block.
#[derive(Clone, Debug, PartialEq)]
pub struct PlannedReconnect {
    pub arrival: Arrival,
    pub away: Micros,
    pub keeps_cache: bool,
}

/// One group's part in a `[[handoff]]` block.
#[derive(Clone, Debug, PartialEq)]
pub struct PlannedHandoff {
    pub block: usize,
    pub group: GroupNumber,
    /// Its place within `spread_s`.
    pub delay: Micros,
    /// The target, and the one to use if a drawn target already governs the group.
    pub targets: [ServerNumber; 2],
}

/// Spreads a block's arrivals over its family.
struct GroupDraw {
    family: Range<GroupNumber>,
    weights: Weights,
}

impl GroupDraw {
    fn new(plan: &Plan, traffic: Traffic) -> Self {
        let family = plan.family_named(traffic.group);
        let weight = |(index, group)| match traffic.group_zipf {
            Some(zipf) => zipf_weight(index, zipf),
            None => plan.members(group).len() as f64,
        };
        Self { weights: Weights::new(family.clone().enumerate().map(weight)), family }
    }

    fn arrivals(&self, random: &mut Sequence, block: usize, times_s: Vec<f64>) -> Vec<Arrival> {
        let arrival = |(serial, at_s): (usize, f64)| Arrival {
            at: micros(at_s),
            block: block as u32,
            serial: serial as u32,
            group: self.family.start + self.weights.draw(random) as GroupNumber,
        };
        times_s.into_iter().enumerate().map(arrival).collect()
    }
}

impl Plan {
    /// A block's own sequence, and its arrivals within the run.
    fn arrivals(
        &self,
        kind: &str,
        block: usize,
        traffic: Traffic,
        shape: &scenario::Shape,
    ) -> (Sequence, Vec<Arrival>) {
        let mut random = sequence(self.seed, kind, block as u64);
        let mut times_s = shape.arrivals_s(&mut random);
        times_s.retain(|at_s| *at_s <= self.scenario.duration_s);
        if traffic.streams == Streams::Hidden && !self.with_hidden {
            times_s.clear();
        }
        let arrivals = GroupDraw::new(self, traffic).arrivals(&mut random, block, times_s);
        (random, arrivals)
    }

    pub(super) fn add_commits(&mut self, block: usize, spec: &scenario::Commits) {
        let (mut random, arrivals) = self.arrivals("commits", block, spec.traffic(), &spec.shape);
        let random = &mut random;
        let mut ranked = FxHashMap::default();
        for arrival in arrivals {
            let streams = ranked.entry(arrival.group).or_insert_with(|| {
                let mut streams = self.group(arrival.group).streams(spec.streams);
                match spec.activity_order {
                    ActivityOrder::LargestFirst => {}
                    ActivityOrder::SmallestFirst => streams.reverse(),
                    ActivityOrder::Shuffled => streams.shuffle(random),
                }
                streams
            });
            if streams.is_empty() {
                continue;
            }
            let author = |random: &mut Sequence, stream| {
                let members = self.authors(stream);
                Author {
                    stream,
                    user: members[zipf_index(random, members.len(), spec.author_zipf)],
                }
            };
            let rank = zipf_index(random, streams.len(), spec.activity_zipf);
            let then =
                (random.random_bool(spec.causal_pair_share) && streams.len() > 1).then(|| {
                    let other = zipf_index(random, streams.len() - 1, spec.activity_zipf);
                    author(random, streams[other + usize::from(other >= rank)])
                });
            let author = author(random, streams[rank]);
            let sets_state = random.random_bool(spec.state_share);
            let resend = random.random_bool(spec.resend_share);
            self.commits.push(PlannedCommit { arrival, author, sets_state, resend, then });
        }
    }

    pub(super) fn add_joins(
        &mut self,
        block: usize,
        spec: &scenario::Joins,
        taken: &mut FxHashMap<GroupNumber, FxHashSet<UserNumber>>,
    ) {
        let (mut random, arrivals) = self.arrivals("joins", block, spec.traffic(), &spec.shape);
        let random = &mut random;
        let mut offers = FxHashMap::default();
        for arrival in arrivals {
            let group = arrival.group;
            let taken =
                taken.entry(group).or_insert_with(|| self.members(group).iter().copied().collect());
            let pool = &self.groups[group as usize].pool;
            let insider = (spec.streams == Streams::Hidden).then(|| pool.choose(random).copied());
            let user = insider.flatten().unwrap_or_else(|| {
                self.federation.draw_joiner(random, spec.home, |user| taken.insert(user))
            });
            let offer = offers.entry(group).or_insert_with(|| CircleOffer::new(self, group, spec));
            let bad_invite = random
                .random_bool(spec.bad_invite_share)
                .then(|| if random.random() { BadInvite::Corrupt } else { BadInvite::OtherGroup });
            self.joins.push(PlannedJoin {
                arrival,
                user,
                circles: offer.draw(random, spec),
                locator: draw_locator(random, spec),
                duplicate: random.random_bool(spec.duplicate_share),
                abandon: random.random_bool(spec.abandon_share),
                bad_invite: bad_invite.filter(|_| insider.is_none()),
                cold: arrival.serial % 100 == 50,
            });
        }
    }

    pub(super) fn add_churn(&mut self, block: usize, spec: &scenario::Churn) {
        let (mut random, arrivals) = self.arrivals("churn", block, spec.traffic(), &spec.shape);
        for arrival in arrivals {
            let after = micros(uniform(&mut random, spec.rejoin_after_s));
            let rejoin_after = random.random_bool(spec.rejoin_share).then_some(after);
            let creates = (spec.kind == ChurnKind::CircleCreate).then(|| {
                let full_share = self.spec(arrival.group).circle_full_history_share;
                self.streams.push(StreamPlan {
                    group: arrival.group,
                    kind: StreamKind::Created,
                    full_history: random.random_bool(full_share),
                    members: Vec::new(),
                    history_commits: 0,
                });
                self.streams.len() as StreamNumber - 1
            });
            self.churn.push(PlannedChurn { arrival, rejoin_after, creates });
        }
    }

    pub(super) fn add_reconnects(&mut self, block: usize, spec: &scenario::Reconnects) {
        let (mut random, arrivals) =
            self.arrivals("reconnects", block, spec.traffic(), &spec.shape);
        self.reconnects.extend(arrivals.into_iter().map(|arrival| PlannedReconnect {
            arrival,
            away: micros(uniform(&mut random, spec.away_s)),
            keeps_cache: random.random_bool(spec.cache_kept_share),
        }));
    }

    pub(super) fn add_pagers(&mut self, block: usize, spec: &scenario::Pagers) {
        let count = spec.count;
        let shape = scenario::Segment::Spike { from_s: spec.from_s, to_s: spec.from_s, count };
        let shape = scenario::Shape(vec![shape]);
        self.pagers.extend(self.arrivals("pagers", block, spec.traffic(), &shape).1);
    }

    pub(super) fn add_handoffs(&mut self, block: usize, spec: &scenario::Handoff) {
        let random = &mut sequence(self.seed, "handoff", block as u64);
        for group in self.family_named(&spec.group) {
            let starting = self.group(group).tenures.last().copied();
            let first_move = self.scenario.handoffs.iter().filter(|any| any.group == spec.group);
            let only_move = first_move.count() == 1;
            let federation = &mut self.federation;
            let targets = match spec.to {
                ServerChoice::Server(server) => {
                    federation.servers[server].named = true;
                    [server; 2]
                }
                ServerChoice::BySize if only_move => {
                    [federation.draw_server(random, true, starting); 2]
                }
                ServerChoice::BySize => {
                    let first = federation.draw_server(random, true, None);
                    [first, federation.draw_server(random, true, Some(first))]
                }
            };
            targets.iter().for_each(|server| federation.servers[*server].governs = true);
            let delay = micros(random.random::<f64>() * spec.spread_s);
            self.handoffs.push(PlannedHandoff { block, group, delay, targets });
        }
    }
}

/// The circles that a block's joiners choose from, weighted by size.
struct CircleOffer {
    circles: Vec<(StreamNumber, f64)>,
    weights: Weights,
}

impl CircleOffer {
    fn new(plan: &Plan, group: GroupNumber, spec: &scenario::Joins) -> Self {
        let group = plan.group(group);
        let circles = group.streams(spec.streams).into_iter().filter(|any| *any != group.groupwide);
        let circles =
            Vec::from_iter(circles.map(|one| (one, plan.stream(one).members.len() as f64)));
        Self { weights: Weights::new(circles.iter().map(|circle| circle.1)), circles }
    }

    fn draw(&self, random: &mut Sequence, spec: &scenario::Joins) -> Vec<StreamNumber> {
        let wanted = spec.circles_per_joiner;
        let count = Poisson::new(wanted.mean).map_or(0.0, |counts| random.sample(counts));
        let count = (count as usize).min(wanted.max as usize).min(self.circles.len());
        let mut chosen = Vec::new();
        if count * 8 > self.circles.len() {
            let drawn = self.circles.choose_multiple_weighted(random, count, |circle| circle.1);
            chosen.extend(drawn.expect("circles have members").map(|circle| circle.0));
        }
        while chosen.len() < count {
            let circle = self.circles[self.weights.draw(random)].0;
            if !chosen.contains(&circle) {
                chosen.push(circle);
            }
        }
        chosen
    }
}

fn draw_locator(random: &mut Sequence, spec: &scenario::Joins) -> Locator {
    let shares = spec.locator.unwrap_or_default();
    match Weights::new([shares.current, shares.stale, shares.dead, shares.lying]).draw(random) {
        0 => Locator::Current,
        1 => {
            let depth = spec.stale_depth.choose_weighted(random, |depth| depth.share);
            Locator::Stale(depth.map_or(1, |depth| random.random_range(depth.min..=depth.max)))
        }
        2 => Locator::Dead,
        _ => {
            let kinds = if spec.lie_kinds.is_empty() { &LieKind::ALL } else { &spec.lie_kinds[..] };
            Locator::Lying(kinds[random.random_range(0..kinds.len())])
        }
    }
}

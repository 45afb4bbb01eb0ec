//! `[[commits]]`: lanes that sign ahead and send on time.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::stream::{FuturesUnordered, StreamExt};
use rand::seq::IndexedRandom;
use tokio::runtime::Handle;

use super::World;
use super::crowd::{Crowd, Wanted};
use super::overload::Overload;
use super::writers::Prepared;
use crate::plan::{Author, MILLISECOND, Micros, Plan, PlannedCommit, SECOND};
use crate::record::{Answer, Motive};
use crate::scenario::{Streams, Who};
use crate::translate;

/// What one thread can sign in a second, with time to spare.
const LANE_PER_S: f64 = 40_000.0;
/// Above this rate a slice's commits leave together, which costs each half a slice on average.
const SLICED_PER_S: f64 = 10_000.0;
/// Lanes take turns, a slice of time each.
const SLICE: Micros = MILLISECOND;
const AHEAD_MAX: Micros = 30 * SECOND;
const AHEAD_ENTRIES_MAX: usize = 400_000;

/// One thread's part of one block.
#[derive(Clone, Copy)]
pub struct Lane {
    block: u32,
    index: Micros,
    count: Micros,
    is_sliced: bool,
}

/// Whether a twin run must take a block's commits one at a time.
pub fn takes_turns(plan: &Plan, block: u32) -> bool {
    plan.scenario.twin.is_some() && plan.scenario.commits[block as usize].streams != Streams::Hidden
}

/// Whether a block's commits are signed ahead. Otherwise the author is chosen when they are due.
pub fn has_lanes(plan: &Plan, block: u32) -> bool {
    plan.scenario.commits[block as usize].who == Who::Any && !takes_turns(plan, block)
}

/// The lanes of all blocks that have them.
pub fn lanes(world: &World, cores: usize) -> Vec<Lane> {
    let blocks =
        (0..).zip(&world.plan.scenario.commits).filter(|(block, _)| has_lanes(&world.plan, *block));
    Vec::from_iter(blocks.flat_map(|(block, spec)| {
        let per_s = spec.shape.0.iter().map(|segment| {
            let (from_s, to_s) = segment.span_s();
            segment.arrivals_max() / (to_s - from_s).max(1.0)
        });
        let per_s = per_s.sum::<f64>() / f64::from(world.share.count);
        let count = ((per_s / LANE_PER_S).ceil() as Micros).clamp(1, cores as Micros);
        (0..count).map(move |index| Lane { block, index, count, is_sliced: per_s > SLICED_PER_S })
    }))
}

impl Lane {
    /// Blocks until the lane's last commit has left.
    pub fn run(self, world: &Arc<World>, runtime: &Handle) {
        let (plan, clock, _context) = (&world.plan, &world.clock, runtime.enter());
        let traffic = plan.scenario.commits[self.block as usize].traffic();
        let mut overload = traffic.beyond_brief.then(|| Overload::new(world));
        let mut unsigned = plan.commits.iter().filter(|commit| self.has(world, commit)).peekable();
        let mut signed = VecDeque::<(PlannedCommit, Prepared)>::new();
        let due = |commit: &PlannedCommit| match self.is_sliced {
            true => (commit.arrival.at / SLICE + 1) * SLICE,
            false => commit.arrival.at,
        };
        while !signed.is_empty() || unsigned.peek().is_some() {
            let now = clock.now();
            if overload.is_some() && now > crate::plan::micros(traffic.to_s) + SLICE {
                return;
            }
            let next_due = signed.front().map(|(commit, _)| due(commit));
            // A lane that is behind signs a whole slice before it sends any of it.
            let is_whole = unsigned.peek().is_none_or(|next| Some(due(next)) > next_due);
            if next_due.is_some_and(|due| due <= now) && is_whole {
                let ready = signed.iter().take_while(|(commit, _)| due(commit) <= now).count();
                let ready = signed.drain(..ready);
                match &mut overload {
                    Some(overload) => overload.offer(ready.map(|(_, prepared)| prepared)),
                    None => drop(world.work.spawn(send_all(world.clone(), ready.collect()))),
                }
            } else if let Some(commit) = unsigned.next_if(|next| {
                !is_whole || signed.len() < AHEAD_ENTRIES_MAX && next.arrival.at <= now + AHEAD_MAX
            }) {
                signed
                    .push_back((*commit, prepare(world, commit, commit.author, commit.arrival.at)));
            } else {
                clock.block_until(next_due.unwrap_or(now + SECOND));
            }
        }
    }

    fn has(self, world: &World, commit: &PlannedCommit) -> bool {
        commit.arrival.block == self.block
            && commit.arrival.at / SLICE % self.count == self.index
            && world.share.has_user(&world.plan, commit.author.user)
    }
}

fn prepare(world: &World, commit: &PlannedCommit, author: Author, scheduled: Micros) -> Prepared {
    let random = &mut commit.arrival.sequence(world.plan.seed, "content");
    let content = translate::content(world.plan.content(random, author.stream, commit.sets_state));
    world.prepare(author, content, Motive::Traffic, scheduled)
}

async fn send_all(world: Arc<World>, commits: Vec<(PlannedCommit, Prepared)>) {
    let sends = commits.into_iter().map(|(commit, prepared)| send(&world, commit, prepared));
    FuturesUnordered::from_iter(sends).count().await;
}

async fn send(world: &World, commit: PlannedCommit, prepared: Prepared) {
    let first = prepared.write.stream;
    let mut queue = [commit.resend.then(|| prepared.clone()), Some(prepared)];
    queue[0].iter_mut().for_each(|dropped| dropped.write.motive = Motive::Dropped);
    if let [Some(_), Some(again)] = &mut queue {
        again.write.motive = Motive::Resent;
    }
    let mut answer = Answer::Unknown;
    for prepared in queue.into_iter().flatten() {
        answer = world.send(prepared).await;
    }
    if let (Answer::Saved(receipt), Some(author)) = (answer, commit.then) {
        let random = &mut commit.arrival.sequence(world.plan.seed, "second content");
        let content = translate::content(world.plan.content(random, author.stream, false));
        let motive = Motive::After(first, receipt.position);
        world.send(world.prepare(author, content, motive, world.clock.now())).await;
    }
}

/// Signs and sends one commit of a block without lanes.
pub async fn commit(world: &World, commit: &PlannedCommit) {
    let (plan, group) = (&world.plan, commit.arrival.group);
    let spec = &plan.scenario.commits[commit.arrival.block as usize];
    let mut author = commit.author;
    if spec.who != Who::Any {
        let (streams, groupwide) =
            (plan.group(group).streams(spec.streams), plan.group(group).groupwide);
        let random = &mut commit.arrival.sequence(plan.seed, "author");
        let choose = |crowd: &mut Crowd, wanted: Wanted| {
            let is_in =
                |user, stream| stream == groupwide || crowd.circles_of(user).contains(&stream);
            let planned = |user, _: &mut _| is_in(user, author.stream).then_some(author.stream);
            crowd.pick(wanted, random, planned).or_else(|| {
                crowd.pick(wanted, random, |user, random| {
                    let own =
                        Vec::from_iter(streams.iter().copied().filter(|one| is_in(user, *one)));
                    own.choose(random).copied()
                })
            })
        };
        let Some((user, stream)) = world.find(("commits", group, &spec.who), choose).await else {
            return;
        };
        author = Author { stream, user };
    }
    let mut prepared = prepare(world, commit, author, world.clock.now());
    if spec.who == Who::MidJoin {
        // Its author may not be a member yet, so a refusal proves nothing.
        prepared.write.motive = Motive::Control;
    }
    send(world, *commit, prepared).await;
}

//! Starts each event at its time. In a twin run, visible changes take turns in schedule order.

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::Handle;
use tokio::sync::{Mutex, Semaphore, mpsc, watch};

use super::churn::{self, Purged, Removal};
use super::{World, commits, handoffs, joins, observers, pagers, returning};
use crate::plan::{Micros, Plan, Share, micros};
use crate::scenario::Streams;

/// Joins that may start in the time that a task takes to sleep for a round and run again.
const JOINS_PER_ROUND: usize = 256;
const ROUND: Duration = Duration::from_millis(1);

/// An index into the plan's list of that kind, or into the scenario's blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Commit(usize),
    Join(usize),
    Churn(usize),
    Rejoin(usize),
    Reconnect(usize),
    Pager(usize),
    Expiry(usize),
    Handoff(usize),
    Compare(usize),
}

/// The events of one machine that are not in a lane of commits, and are not faults.
pub struct Schedule {
    world: Arc<World>,
    events: Vec<(Micros, Event)>,
    /// For each churn event, once it is over: whom it removed.
    removals: Vec<watch::Sender<Option<Option<Removal>>>>,
    purged: Purged,
    /// Held during each visible change of a twin run.
    turn: Mutex<()>,
    starting: Arc<Semaphore>,
}

fn events(plan: &Plan, share: Share) -> Vec<(Micros, Event)> {
    let (scenario, mut events) = (&plan.scenario, Vec::new());
    for (index, one) in plan.commits.iter().enumerate() {
        let is_own = !commits::has_lanes(plan, one.arrival.block) && share.has(one.arrival.serial);
        events.extend(is_own.then_some((one.arrival.at, Event::Commit(index))));
    }
    let joins = plan.joins.iter().enumerate().filter(|(_, one)| share.has_user(plan, one.user));
    events.extend(joins.map(|(index, one)| (one.arrival.at, Event::Join(index))));
    for (index, one) in
        plan.churn.iter().enumerate().filter(|(_, one)| share.has(one.arrival.serial))
    {
        events.push((one.arrival.at, Event::Churn(index)));
        let back = one.rejoin_after.map(|after| one.arrival.at + after);
        let in_time = back.filter(|back| *back < micros(scenario.duration_s + scenario.drain_s));
        events.extend(in_time.map(|back| (back, Event::Rejoin(index))));
    }
    let reconnects = plan
        .reconnects
        .iter()
        .enumerate()
        .filter(|one| returning::is_played_by(share, plan, one.1));
    events.extend(reconnects.map(|(index, one)| (one.arrival.at, Event::Reconnect(index))));
    let pagers = plan.pagers.iter().enumerate().filter(|(_, one)| share.has(one.serial));
    events.extend(pagers.map(|(index, one)| (one.at, Event::Pager(index))));
    let expiries = scenario.expiries.iter().enumerate();
    events.extend(expiries.map(|(block, spec)| (micros(spec.at_s), Event::Expiry(block))));
    for (block, spec) in scenario.handoffs.iter().enumerate() {
        events
            .push((spec.at_s.map_or(0, |at_s| micros(at_s + spec.delay_s)), Event::Handoff(block)));
    }
    let rounds = scenario.twin.iter().flat_map(|twin| twin.compare_at_s.iter().enumerate());
    events.extend(
        rounds.filter(|_| share.has(0)).map(|(round, at_s)| (micros(*at_s), Event::Compare(round))),
    );
    events.sort();
    events
}

impl Schedule {
    pub fn new(world: &Arc<World>) -> Arc<Self> {
        for (.., traffic) in world.plan.scenario.traffic() {
            world.cues.give(traffic.label, false, micros(traffic.from_s));
            world.cues.give(traffic.label, true, micros(traffic.to_s));
        }
        Arc::new(Self {
            world: world.clone(),
            events: events(&world.plan, world.share),
            removals: world.plan.churn.iter().map(|_| watch::Sender::new(None)).collect(),
            purged: Purged::default(),
            turn: Mutex::new(()),
            starting: Arc::new(Semaphore::new(JOINS_PER_ROUND)),
        })
    }

    /// Blocks until the last event has been started.
    pub fn run(self: &Arc<Self>, runtime: &Handle, pager_runtime: &Handle) {
        let world = &self.world;
        let (queue, mut turns) = mpsc::unbounded_channel();
        let schedule = self.clone();
        let take_turns = async move {
            while let Some(event) = turns.recv().await {
                let _turn = schedule.turn.lock().await;
                schedule.perform(event, schedule.world.clock.now()).await;
            }
        };
        world.work.spawn_on(take_turns, runtime);
        for &(at, event) in &self.events {
            world.clock.block_until(at);
            let schedule = self.clone();
            match event {
                Event::Pager(index) => {
                    world.work.spawn_on(
                        pagers::page(world.clone(), world.plan.pagers[index]),
                        pager_runtime,
                    );
                }
                _ if self.takes_turn(event) => _ = queue.send(event),
                _ => {
                    _ = world
                        .work
                        .spawn_on(async move { schedule.perform(event, at).await }, runtime)
                }
            }
        }
    }

    fn takes_turn(&self, event: Event) -> bool {
        let (plan, scenario) = (&self.world.plan, &self.world.plan.scenario);
        let streams = match event {
            Event::Commit(index) => {
                return commits::takes_turns(plan, plan.commits[index].arrival.block);
            }
            Event::Join(index) => scenario.joins[plan.joins[index].arrival.block as usize].streams,
            Event::Churn(index) | Event::Rejoin(index) => {
                scenario.churn[plan.churn[index].arrival.block as usize].streams
            }
            Event::Expiry(block) => scenario.expiries[block].streams,
            Event::Handoff(block) if scenario.handoffs[block].after.is_some() => return false,
            Event::Reconnect(_) | Event::Pager(_) => return false,
            Event::Handoff(_) | Event::Compare(_) => Streams::All,
        };
        scenario.twin.is_some() && streams != Streams::Hidden
    }

    /// Holds joins back while the generator is short of time or sockets. The wait counts in the
    /// join's time and as the generator's lag. Started anyway, its clients would take their own
    /// trouble for the servers', and send everything two and three times.
    async fn keep_pace(&self) {
        let place = self.starting.clone().acquire_owned().await;
        let World { network, clock, .. } = &*self.world;
        while network.lacks_spare_sockets() && clock.now() < self.world.drain_end() {
            tokio::time::sleep(ROUND).await;
        }
        tokio::spawn(async move {
            tokio::time::sleep(ROUND).await;
            drop(place);
        });
    }

    /// Each kind is boxed, so that the many small events do not each take the room of the largest.
    async fn perform(&self, event: Event, scheduled: Micros) {
        let (world, plan) = (&self.world, &self.world.plan);
        match event {
            Event::Commit(index) => Box::pin(commits::commit(world, &plan.commits[index])).await,
            Event::Join(index) => {
                self.keep_pace().await;
                Box::pin(joins::join(world, &plan.joins[index], scheduled)).await;
            }
            Event::Churn(index) => {
                self.removals[index]
                    .send_replace(Some(Box::pin(churn::churn(world, &plan.churn[index])).await));
            }
            Event::Rejoin(index) => {
                let (planned, mut over) = (&plan.churn[index], self.removals[index].subscribe());
                let removal =
                    over.wait_for(Option::is_some).await.ok().and_then(|removal| removal.flatten());
                let Some(Removal { who, at }) = removal else { return };
                if plan.scenario.twin.is_none() {
                    world.clock.sleep_until(at + planned.rejoin_after.unwrap_or(0)).await;
                }
                Box::pin(churn::rejoin(world, planned, who)).await;
            }
            Event::Reconnect(index) => {
                Box::pin(returning::reconnect(world, &plan.reconnects[index])).await
            }
            Event::Expiry(block) => Box::pin(churn::expire_block(world, block, &self.purged)).await,
            Event::Handoff(block) => Box::pin(self.hand_off(block)).await,
            Event::Compare(round) => {
                if let Some(twin) = &plan.scenario.twin {
                    Box::pin(observers::compare(world, twin, round)).await;
                }
            }
            Event::Pager(_) => unreachable!("pagers run on their own cores"),
        }
    }

    async fn hand_off(&self, block: usize) {
        let (world, scenario) = (&self.world, &self.world.plan.scenario);
        let spec = &scenario.handoffs[block];
        let mut _turn = None;
        if spec.after.is_some() {
            if !world.wait_for_cue(None, spec.after.as_ref(), spec.delay_s).await {
                return world
                    .recorder
                    .note(format!("handoff {} was not due before the end", block + 1));
            } else if scenario.twin.is_some() {
                _turn = Some(self.turn.lock().await);
            }
        }
        handoffs::hand_off_block(world, block).await;
    }
}

//! `[[handoff]]`.

use std::sync::Arc;

use futures::future::join_all;
use guildhall_client::Group;
use guildhall_protocol::{Chain, Record};

use super::World;
use super::member::{Member, Style};
use crate::news::Topic;
use crate::plan::{GroupNumber, Micros, PlannedHandoff, ServerNumber};
use crate::record::Handoff;
use crate::scenario;

/// When a handoff ended, and the records that the run has added to its group's chain.
type Ended = (Micros, Vec<Record>);

/// Hands off each group of a block whose time has come.
pub async fn hand_off_block(world: &Arc<World>, block: usize) {
    let (label, began) = (world.plan.scenario.handoffs[block].label.as_deref(), world.clock.now());
    let planned = (0..).zip(&world.plan.handoffs).filter(|(_, one)| one.block == block);
    let start = |(index, planned): (u32, &PlannedHandoff)| {
        let (world, planned, topic) = (world.clone(), planned.clone(), Topic::Handoff(index));
        tokio::spawn(async move {
            world.clock.sleep_until(began + planned.delay).await;
            if !world.share.has_group(planned.group) {
                return watch(&world, &planned, topic).await;
            }
            hand_off(&world, &planned).await;
            let known = world.starting.chain(planned.group).records().len();
            let added = world.governance(planned.group).chain.records()[known..].to_vec();
            let ended: Ended = (world.clock.now(), added);
            world.news.publish(topic, &ended);
            ended.0
        })
    };
    let ended = join_all(Vec::from_iter(planned.map(start))).await.into_iter().flatten().max();
    world.cues.give(label, true, ended.unwrap_or(began));
}

async fn hand_off(world: &Arc<World>, planned: &PlannedHandoff) {
    let (block, group) = (planned.block, planned.group);
    let spec = &world.plan.scenario.handoffs[block];
    let owner = Member::up_to_date(world, (world.plan.members(group)[0], group), Style::Operator);
    let before = world.governance(group);
    let (from, requested) = (before.authority(), world.clock.now());
    world.governance_of(group).write().source = Some(from);
    world.cues.give(spec.label.as_deref(), false, requested);
    let Some(to) = planned.targets.into_iter().find(|target| *target != from) else {
        return world
            .recorder
            .note(format!("handoff {} named the server that governed already", block + 1));
    };
    let first = before.chain.current().number;
    let order = order(&owner, (first, to), spec);
    let won = world.patiently(requested, order).await.flatten();
    let ended = world.clock.now();
    world.learn_chain(group, &owner.group);
    let tenure = won.map_or(first, |tenure| tenure - 1);
    let from = world.governance(group).servers[tenure as usize];
    let handoff = Handoff { block, group, from, to, tenure, requested, ended, done: won.is_some() };
    world.recorder.part().handoffs.push(handoff);
}

/// Learns of a handoff from the machine that orders it, and returns when it ended.
async fn watch(world: &Arc<World>, planned: &PlannedHandoff, topic: Topic) -> Micros {
    let (group, began) = (planned.group, world.clock.now());
    let from = world.governance(group).authority();
    world.governance_of(group).write().source = Some(from);
    world.cues.give(world.plan.scenario.handoffs[planned.block].label.as_deref(), false, began);
    let word = world.patiently(began, world.news.wait_for::<Ended>(topic)).await.flatten();
    let Some((ended, records)) = word else { return world.clock.now() };
    let chain = Chain::clone(world.starting.chain(group)).appended(&records);
    world.adopt_chain(group, chain.ok().map(Arc::new));
    ended
}

/// The tenure after `first` in which `to` serves, or `None` after a clean failure that is allowed.
async fn order(
    owner: &Member,
    (first, to): (u32, ServerNumber),
    spec: &scenario::Handoff,
) -> Option<u32> {
    let (world, target) = (&owner.world, owner.world.hint(to));
    loop {
        let ordered = match spec.rescue {
            true => owner.group.rescue(Some(&target)).await,
            false => owner.group.hand_off(&target).await,
        };
        let error = match ordered {
            Ok(tenure) => return Some(tenure.number),
            Err(error) => error,
        };
        owner.complain(&error);
        // The answer may have been lost while the handoff went through.
        if let Ok(chain) = owner.group.locate().await {
            let mut later = chain.tenures().iter().skip(first as usize + 1);
            if let Some(tenure) = later.find(|tenure| tenure.server == target.server) {
                return Some(tenure.number);
            }
        }
        if spec.may_fail && !error.is_passing() {
            return None;
        }
        world.recorder.note(format!("a handoff was ordered again after: {error}"));
        world.pause().await;
    }
}

impl World {
    /// Takes over a client's chain if it is longer.
    pub fn learn_chain(&self, number: GroupNumber, group: &Group) {
        self.adopt_chain(number, group.chain());
    }

    fn adopt_chain(&self, number: GroupNumber, chain: Option<Arc<Chain>>) {
        let governance = &mut *self.governance_of(number).write();
        let longer = chain.filter(|chain| chain.records().len() > governance.chain.records().len());
        let Some(chain) = longer else { return };
        let servers = chain.tenures().iter().map(|tenure| self.keys.server_number(&tenure.server));
        if let Some(servers) = servers.collect() {
            (governance.servers, governance.chain) = (servers, chain);
        }
    }
}

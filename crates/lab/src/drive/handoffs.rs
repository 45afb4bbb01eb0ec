//! `[[handoff]]`.

use std::sync::Arc;

use futures::future::join_all;
use guildhall_client::Group;
use guildhall_protocol::{Chain, Frame, Request};

use super::World;
use super::member::{Member, Style};
use super::raw::{self, Line};
use crate::plan::{GroupNumber, MILLISECOND, Micros, PlannedHandoff, ServerNumber, UserNumber};
use crate::record::Handoff;

/// The pause before an order that failed is given again.
const REPEAT_AFTER: Micros = 100 * MILLISECOND;
/// How often a machine looks for the end of a handoff that another ordered: if it runs a replica
/// of either side, which a fault may be waiting to strike, and otherwise.
const WATCH_EVERY: [Micros; 2] = [100 * MILLISECOND, 1_000 * MILLISECOND];

/// Hands off each group of a block whose time has come.
pub async fn hand_off_block(world: &Arc<World>, block: usize) {
    let (label, began) = (world.plan.scenario.handoffs[block].label.as_deref(), world.clock.now());
    let planned = world.plan.handoffs.iter().filter(|one| one.block == block);
    let start = |planned: &PlannedHandoff| {
        let (world, planned) = (world.clone(), planned.clone());
        tokio::spawn(async move {
            world.clock.sleep_until(began + planned.delay).await;
            match world.share.has(planned.group) {
                true => hand_off(&world, &planned).await,
                false => watch(&world, &planned).await,
            }
        })
    };
    join_all(Vec::from_iter(planned.map(start))).await;
    world.cues.give(label, true, world.clock.now());
}

async fn hand_off(world: &Arc<World>, planned: &PlannedHandoff) {
    let (block, group) = (planned.block, planned.group);
    let spec = &world.plan.scenario.handoffs[block];
    let owner = Member::up_to_date(world, (world.plan.members(group)[0], group), Style::Operator);
    let before = world.governance(group);
    let (from, requested) = (before.authority(), world.clock.now());
    world.governance[group as usize].write().source = Some(from);
    world.cues.give(spec.label.as_deref(), false, requested);
    let Some(to) = planned.targets.into_iter().find(|target| *target != from) else {
        return world
            .recorder
            .note(format!("handoff {} named the server that governed already", block + 1));
    };
    let first = before.chain.current().number;
    let order = order(&owner, (first, to), spec.may_fail);
    let won = world.patiently(requested, order).await.flatten();
    let ended = world.clock.now();
    world.learn_chain(group, &owner.group);
    let tenure = won.map_or(first, |tenure| tenure - 1);
    let from = world.governance(group).servers[tenure as usize];
    let handoff = Handoff { block, group, from, to, tenure, requested, ended, done: won.is_some() };
    world.recorder.part().handoffs.push(handoff);
}

/// Learns of a handoff that another machine orders in the way that any member would.
async fn watch(world: &Arc<World>, planned: &PlannedHandoff) {
    let (group, began) = (planned.group, world.clock.now());
    let from = world.governance(group).authority();
    world.governance[group as usize].write().source = Some(from);
    world.cues.give(world.plan.scenario.handoffs[planned.block].label.as_deref(), false, began);
    let Some(to) = planned.targets.into_iter().find(|target| *target != from) else { return };
    let is_near = [from, to].into_iter().any(|server| world.network.addresses.is_here(server));
    let owner = Member::up_to_date(world, (world.plan.members(group)[0], group), Style::Operator);
    // A thousand machines that asked the authority would be a load of their own, so most ask a
    // home that they call anyway, and that follows the group for a member who is online.
    let home = |user: &UserNumber| world.plan.federation.home(*user);
    let resident = world.plan.group(group).online.iter().filter(|_| !is_near).find(|user| {
        world.share.has_user(&world.plan, **user) || world.network.addresses.is_here(home(user))
    });
    let line = resident.map(|user| Line::new(world, *user, (group, 0), &world.hint(home(user))));
    let moved = async {
        while world.governance(group).authority() != to {
            world.clock.sleep_until(world.clock.now() + WATCH_EVERY[usize::from(!is_near)]).await;
            match &line {
                Some(line) => world.adopt_chain(group, ask_chain(line).await),
                None => {
                    owner.group.locate().await.err().inspect(|error| owner.complain(error));
                    world.learn_chain(group, &owner.group);
                }
            }
        }
    };
    world.patiently(began, moved).await;
}

/// The group's chain, with what the server adds to it.
async fn ask_chain(line: &Line<'_>) -> Option<Arc<Chain>> {
    let chain = line.world.governance(line.group).chain;
    let request = Request::Chain { group: chain.group(), known: chain.records().len() as u32 };
    let Frame::Chain(part) = raw::frame(&line.send(&request).await?.0)? else { return None };
    (*chain).clone().appended(&part.records).ok().map(Arc::new)
}

/// The tenure after `first` in which `to` serves, or `None` after a clean failure that is allowed.
async fn order(owner: &Member, (first, to): (u32, ServerNumber), may_fail: bool) -> Option<u32> {
    let (world, target) = (&owner.world, owner.world.hint(to));
    loop {
        let error = match owner.group.hand_off(&target).await {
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
        if may_fail && !error.is_passing() {
            return None;
        }
        world.recorder.note(format!("a handoff was ordered again after: {error}"));
        world.clock.sleep_until(world.clock.now() + REPEAT_AFTER).await;
    }
}

impl World {
    /// Takes over a client's chain if it is longer.
    pub fn learn_chain(&self, number: GroupNumber, group: &Group) {
        self.adopt_chain(number, group.chain());
    }

    fn adopt_chain(&self, number: GroupNumber, chain: Option<Arc<Chain>>) {
        let governance = &mut *self.governance[number as usize].write();
        let longer = chain.filter(|chain| chain.records().len() > governance.chain.records().len());
        let Some(chain) = longer else { return };
        let servers = chain.tenures().iter().map(|tenure| self.keys.server_number(&tenure.server));
        if let Some(servers) = servers.collect() {
            (governance.servers, governance.chain) = (servers, chain);
        }
    }
}

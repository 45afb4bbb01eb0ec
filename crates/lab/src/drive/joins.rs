//! `[[joins]]` and `[[reconnects]]`.

use std::sync::Arc;

use guildhall_client::{Client, GroupState};
use guildhall_protocol::{Chain, Hint, InviteLink, SecretKey, Statement};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::World;
use super::crowd::{Crowd, Wanted};
use super::member::{Member, Style};
use super::visit::{Errand, Patience};
use super::watcher::{Cursors, Watcher};
use crate::plan::*;
use crate::record::Purpose;
use crate::scenario::{LieKind, Streams, Who};
use crate::setup::HISTORY_S;

/// An abandoned join is dropped at most this long after its request went out.
const ABANDON_AFTER_MAX: Micros = 3 * MILLISECOND;
/// Load marked `beyond_brief` stops growing here, before the lab runs out of sockets.
const OVERLOAD_JOINS_MAX: usize = 6_000;

impl World {
    /// A link to the group and `circles`, with one hint.
    pub fn invite(
        &self,
        group: GroupNumber,
        circles: &[StreamNumber],
        (tenure, hint): (u32, Hint),
    ) -> InviteLink {
        let streams = [&self.plan.group(group).groupwide].into_iter().chain(circles);
        let invites =
            streams.map(|stream| (self.stream_id(*stream), self.keys.invite(*stream).clone()));
        InviteLink {
            group: self.group_id(group),
            tenure,
            hints: vec![hint],
            invites: invites.collect(),
        }
    }

    /// The tenure and the authority of `back` handoffs ago.
    pub fn locator(&self, group: GroupNumber, back: u32) -> (u32, Hint) {
        let governance = self.governance[group as usize].read();
        let tenure = governance.chain.current().number.saturating_sub(back);
        (tenure, self.hint(governance.servers[tenure as usize]))
    }

    /// A misleading link claims tenure 0, so that no lie is caught merely for being old.
    fn misleading(&self, join: &PlannedJoin, lie: Option<LieKind>) -> (u32, Hint) {
        let group = join.arrival.group;
        let random = &mut join.arrival.sequence(self.plan.seed, "locator");
        let hint = match lie {
            Some(LieKind::Bystander) => {
                let governed = self.governance(group).servers;
                let servers = (0..self.cards.len()).filter(|server| !governed.contains(server));
                servers.choose(random).map(|server| self.hint(server))
            }
            Some(kind) => self.mocks.get().and_then(|mocks| mocks.hint(kind)),
            None => None,
        };
        // Half of the dead addresses go by the authority's key, as after a move.
        let made_up = SecretKey::from_seed(random.random()).public();
        let server = if random.random() { self.locator(group, 0).1.server } else { made_up };
        let dead = || Hint { server, addresses: vec![self.network.addresses.dead().to_string()] };
        (0, hint.unwrap_or_else(dead))
    }

    fn link_for(&self, join: &PlannedJoin) -> InviteLink {
        let group = join.arrival.group;
        let locator = match join.locator {
            Locator::Current => self.locator(group, 0),
            Locator::Stale(back) => self.locator(group, back),
            Locator::Dead => self.misleading(join, None),
            Locator::Lying(kind) => self.misleading(join, Some(kind)),
        };
        let mut link = self.invite(group, &join.circles, locator);
        let secret = &mut link.invites[0].1;
        match join.bad_invite {
            Some(BadInvite::Corrupt) => {
                *secret = SecretKey::from_seed(secret.seed().map(|byte| byte ^ 1))
            }
            Some(BadInvite::OtherGroup) => {
                let other = self.plan.groups.iter().map(|group| group.groupwide);
                let other = other.take(2).find(|other| *other != self.plan.group(group).groupwide);
                let elsewhere = || crate::keys::secret(self.plan.seed, "foreign invite", 0);
                *secret = other.map_or_else(elsewhere, |other| self.keys.invite(other).clone());
            }
            None => {}
        }
        link
    }
}

/// Returns once the join is over. The joiner may stay online after that.
pub async fn join(world: &Arc<World>, join: &PlannedJoin, scheduled: Micros) {
    let (Arrival { block, group, .. }, user) = (join.arrival, join.user);
    let spec = &world.plan.scenario.joins[block as usize];
    if spec.beyond_brief && world.work.len() > OVERLOAD_JOINS_MAX {
        return;
    }
    let link = world.link_for(join);
    let abandons_after =
        || join.arrival.sequence(world.plan.seed, "abandon").random_range(0..ABANDON_AFTER_MAX);
    let patience = match (join.abandon && join.bad_invite.is_none(), spec.beyond_brief) {
        // In a twin run, a join that may or may not happen would make the visible streams differ.
        (true, _) if world.plan.scenario.twin.is_some() => return,
        (true, _) => Patience::Abandons(abandons_after()),
        (_, true) => Patience::UntilRefused,
        _ => Patience::Endless,
    };
    let device = async |purpose| {
        let style = if join.cold { Style::Cold } else { Style::Shared };
        let member = Member::new(world, (user, group), style, |client| client.invited(&link));
        let (link, circles) = (Some(link.clone()), join.circles.clone());
        member.visit(Errand { link, circles, patience, ..Errand::new(purpose, scheduled) }).await
    };
    if join.bad_invite.is_some() {
        return device(Purpose::BadInvite).await.into_iter().for_each(Watcher::stay);
    }
    let is_new = spec.streams != Streams::Hidden;
    if is_new {
        world.crowds.of(group).mid_join.insert(user);
    }
    let misled = matches!(join.locator, Locator::Dead | Locator::Lying(_));
    let first = device(Purpose::Join { block, cold: join.cold, misled });
    let (first, second) = match join.duplicate {
        true => Box::pin(futures::future::join(first, device(Purpose::SecondDevice))).await,
        false => (first.await, None),
    };
    {
        let mut crowd = world.crowds.of(group);
        crowd.mid_join.swap_remove(&user);
        if first.is_some() {
            crowd.joined.extend(is_new.then_some((user, block)));
            crowd.circles.entry(user).or_default().extend(&join.circles);
        }
    }
    second.into_iter().chain(first).for_each(Watcher::stay);
}

/// Sends an online member away for a while, or brings an offline one back.
pub async fn reconnect(world: &Arc<World>, planned: &PlannedReconnect) {
    let Arrival { block, group, .. } = planned.arrival;
    let who = &world.plan.scenario.reconnects[block as usize].who;
    let random = &mut planned.arrival.sequence(world.plan.seed, "reconnect");
    let choose = |crowd: &mut Crowd, wanted: Wanted| {
        let is_free = |user| {
            let is_between_sessions =
                crowd.residents.contains(&user) && !crowd.online.contains_key(&user);
            !crowd.away.contains(&user) && !is_between_sessions && !crowd.mid_join.contains(&user)
                || *who == Who::MidJoin
        };
        let (user, ()) = crowd.pick(wanted, random, |user, _| is_free(user).then_some(()))?;
        crowd.away.insert(user);
        Some((user, crowd.online.get(&user).cloned(), crowd.circles_of(user).to_vec()))
    };
    let Some((user, session, circles)) = world.find(("reconnects", group, who), choose).await
    else {
        return;
    };
    if session.is_some_and(|session| session.try_send(planned.clone()).is_ok()) {
        return;
    }
    let scheduled = if *who == Who::Offline { planned.arrival.at } else { world.clock.now() };
    let streams = [world.plan.group(group).groupwide].into_iter().chain(circles);
    let (hint, cache) = last_synced(world, group, streams, planned.away - planned.arrival.at);
    let cache = cache.filter(|_| planned.keeps_cache);
    let heads = cache.iter().flat_map(GroupState::heads);
    let cursors = Cursors::from_iter(heads.map(|head| (head.stream, head.position + 1)));
    let open = |client: &Client| {
        let blank = || client.group(world.group_id(group), &[hint]);
        let group = cache.map_or_else(blank, |cache| client.restore(cache));
        cursors.iter().for_each(|(stream, next)| group.set_cursor(*stream, Some(*next)));
        group
    };
    let member = Member::new(world, (user, group), Style::Shared, open);
    let purpose = if *who == Who::MidJoin { Purpose::Probe } else { Purpose::Reconnect };
    let online = member.visit(Errand { cursors, ..Errand::new(purpose, scheduled) }).await;
    online.into_iter().for_each(Watcher::stay);
    world.crowds.of(group).away.remove(&user);
}

/// The authority that a member knew who last synced `before_start` the run, and what they stored.
/// Anyone who synced later counts as having synced at the start.
fn last_synced(
    world: &World,
    group: GroupNumber,
    streams: impl Iterator<Item = StreamNumber>,
    before_start: Micros,
) -> (Hint, Option<GroupState>) {
    let written = 1.0 - before_start as f64 / (f64::from(HISTORY_S) * SECOND as f64);
    let heads = Vec::from_iter(streams.filter_map(|stream| {
        let length = world.starting_stream(stream).length as f64 * written;
        let heads = world.starting.heads[stream as usize].iter();
        heads.take_while(|(head, _)| (head.position as f64) < length).last().copied()
    }));
    let tenure = heads.iter().map(|(_, tenure)| *tenure).max().unwrap_or(0) as usize;
    let hint = world.hint(world.plan.group(group).tenures[tenure]);
    let whole = &world.starting.chains[group as usize];
    let stored = || {
        let chain = Chain::verify(whole.group(), &whole.records()[..=tenure]).ok()?;
        let mut state = GroupState::from_chain(chain, std::slice::from_ref(&hint));
        for (head, tenure) in heads {
            let (heads, time, request, verdicts) = (vec![head], 0, None, Vec::new());
            let statement =
                Statement { group: whole.group(), tenure, time, request, heads, verdicts };
            state.remember(world.keys.tenure(group, tenure).sign(statement)).ok()?;
        }
        Some(state)
    };
    let state = stored();
    (hint, state)
}

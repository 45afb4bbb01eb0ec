//! `[[joins]]`.

use std::sync::Arc;

use guildhall_protocol::{Hint, InviteLink, SecretKey};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::World;
use super::member::{Member, Style};
use super::visit::{Errand, Patience};
use super::watcher::Watcher;
use crate::plan::*;
use crate::record::Purpose;
use crate::scenario::{LieKind, Streams};

/// An abandoned join is dropped at most this long after its request went out.
const ABANDON_AFTER_MAX: Micros = 3 * MILLISECOND;
/// Load marked `beyond_brief` stops growing here, before the lab runs out of sockets.
const OVERLOAD_JOINS_MAX: usize = 6_000;

impl World {
    /// A link to the group and `circles`.
    pub fn invite(
        &self,
        group: GroupNumber,
        circles: &[StreamNumber],
        (tenure, hints): (u32, Vec<Hint>),
    ) -> InviteLink {
        let streams = [&self.plan.group(group).groupwide].into_iter().chain(circles);
        let invites = streams.map(|stream| (self.stream_id(*stream), self.keys.invite(*stream)));
        let last = self.governance_of(group).read().chain.tenure(tenure).map(|it| it.record);
        InviteLink {
            pass: None,
            group: self.group_id(group),
            tenure,
            hints,
            invites: invites.collect(),
            last,
            web: None,
        }
    }

    /// The tenure and the hints of a link from `back` handoffs ago.
    pub fn locator(&self, group: GroupNumber, back: u32) -> (u32, Vec<Hint>) {
        let governance = self.governance_of(group).read();
        let tenure = governance.chain.current().number.saturating_sub(back);
        (tenure, self.link_hints(group, governance.servers[tenure as usize]))
    }

    /// A misleading link claims tenure 0, so that no lie is caught merely for being old, and it
    /// has no other hint to fall back on.
    fn misleading(&self, join: &PlannedJoin, lie: Option<LieKind>) -> (u32, Vec<Hint>) {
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
        let server = if random.random() { self.locator(group, 0).1[0].server } else { made_up };
        let dead = || Hint { server, addresses: vec![self.network.addresses.dead().to_string()] };
        (0, vec![hint.unwrap_or_else(dead)])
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
                *secret = other.map_or_else(elsewhere, |other| self.keys.invite(other));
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
    let misled = matches!(join.locator, Locator::Dead | Locator::Lying(_));
    let device = async |purpose| {
        let shared = if spec.cheap { Style::Cheap } else { Style::Shared };
        let style = if join.cold { Style::Cold } else { shared };
        let member = Member::new(world, (user, group), style, |client| client.invited(&link));
        let (link, circles) = (Some(link.clone()), join.circles.clone());
        let errand = Errand::new(purpose, scheduled);
        member.visit(Errand { link, circles, patience, is_misled: misled, ..errand }).await
    };
    if join.bad_invite.is_some() {
        return device(Purpose::BadInvite).await.into_iter().for_each(Watcher::stay);
    }
    let is_new = spec.streams != Streams::Hidden;
    if is_new {
        world.crowds.of(group).mid_join.insert(user);
    }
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

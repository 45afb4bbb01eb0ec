//! The servers that a client is told of: by a link, and by other members if it is stranded.

use std::cmp::Reverse;
use std::future::pending;

use guildhall_client::Group;
use guildhall_protocol::Hint;
use guildhall_protocol::limits::{ADDRESSES_MAX, LINK_HOMES_MAX};
use itertools::Itertools;
use rand::seq::IndexedRandom;

use super::World;
use super::member::RETRY_AFTER;
use crate::network::ReplicaId;
use crate::plan::{GroupNumber, ServerNumber, UserNumber, micros, sequence};

impl World {
    /// The homes that a link of the group's owner names: their own, and those with the most members.
    /// An authority ranks those with as many by their keys.
    fn link_homes(&self, group: GroupNumber) -> Vec<ServerNumber> {
        let homes = self.plan.members(group).iter().map(|user| self.plan.federation.home(*user));
        let rank = |(home, count)| (Reverse(count), self.hint(home).server, home);
        let largest = homes.clone().counts().into_iter().map(rank).k_smallest(LINK_HOMES_MAX);
        homes.take(1).chain(largest.map(|(.., home)| home)).collect()
    }

    /// Where `user` calls their home: at its fronts, if it has any. Of more than a hint holds, each
    /// user has their own few.
    pub fn home_hint(&self, user: UserNumber) -> Hint {
        let home = self.plan.federation.home(user);
        let (mut hint, mut fronts) =
            (self.hint(home), ReplicaId::fronts(&self.plan, home).collect_vec());
        if let Some(first) = (user as usize).checked_rem(fronts.len()) {
            fronts.rotate_left(first);
            let address = |id: &ReplicaId| self.network.addresses.public(*id).to_string();
            hint.addresses = fronts.iter().take(ADDRESSES_MAX).map(address).collect();
        }
        hint
    }

    /// What a link holds that was made while `authority` governed.
    pub fn link_hints(&self, group: GroupNumber, authority: ServerNumber) -> Vec<Hint> {
        let homes = self.link_homes[group as usize].get_or_init(|| self.link_homes(group));
        [&authority].into_iter().chain(homes).unique().map(|server| self.hint(*server)).collect()
    }

    /// Gives a client the home of a member, and later of another, for as long as what it knows
    /// leads nowhere: it was misled, or it has not found a group that left a server lost for good.
    pub async fn help_if_stranded<T>(
        &self,
        (user, number): (UserNumber, GroupNumber),
        group: &Group,
        is_misled: bool,
    ) -> T {
        let Self { plan, clock, .. } = self;
        let may_strand = is_misled
            || self.may_lose(number)
            || plan.scenario.faults.iter().any(|one| one.for_s.is_none());
        let Some(after_s) = plan.scenario.clients.fallback_hint_after_s.filter(|_| may_strand)
        else {
            return pending().await;
        };
        let is_stranded = || {
            let known = group.chain().map_or(0, |chain| chain.current().number);
            is_misled || known < self.governance_of(number).read().chain.current().number
        };
        // Boxed, since every write and every tail holds this future, and few get here.
        Box::pin(async move {
            let random = &mut sequence(plan.seed, "fallback", user.into());
            loop {
                let was_stranded = is_stranded();
                clock.sleep_until(clock.now() + micros(after_s).max(RETRY_AFTER)).await;
                if was_stranded
                    && is_stranded()
                    && let Some(member) = plan.members(number).choose(random)
                {
                    group.add_hint(self.hint(plan.federation.home(*member)));
                }
            }
        })
        .await
    }
}

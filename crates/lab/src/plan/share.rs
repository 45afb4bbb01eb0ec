//! One process's part of a plan.

use super::{GroupNumber, Locator, Plan, UserNumber};
use crate::scenario::Who;

/// From which user until which: for each of a site's three largest homes, and for all its others.
pub type UserRanges = [(UserNumber, UserNumber); 4];

/// One process's part of the clients' work.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Share {
    pub index: u32,
    pub count: u32,
    /// Set if the machine is in a site: that site, and which of its users it plays.
    pub site: Option<(usize, UserRanges)>,
    /// Set if it acts for the owners of all groups, or of none.
    pub owns_all: Option<bool>,
}

impl Share {
    /// Everything.
    pub const WHOLE: Self = Self { index: 0, count: 1, site: None, owns_all: None };
    /// For a machine that only runs servers.
    pub const NOTHING: Self = Self { index: 1, ..Self::WHOLE };

    /// Whether it orders a group's handoffs and purges, and reads it back.
    pub fn has_group(self, group: GroupNumber) -> bool {
        self.owns_all.unwrap_or(self.has(group))
    }

    /// Whether it plays the event with this serial number.
    pub fn has(self, number: u32) -> bool {
        number % self.count == self.index
    }

    /// A user is played from the site of their home.
    pub fn has_user(self, plan: &Plan, user: UserNumber) -> bool {
        // Scrambled, or the timed readers, whose numbers are multiples, would share a process.
        let scrambled = user.wrapping_mul(0x9e37_79b9) >> 16;
        let Some((site, ranges)) = &self.site else { return self.has(scrambled) };
        ranges.iter().any(|(from, until)| (*from..*until).contains(&user))
            && plan.site_of(user) == *site
    }

    /// For each group, whether any of its clients may call it. Of a large family, most do not.
    pub fn concerns(self, plan: &Plan) -> Vec<bool> {
        let scenario = &plan.scenario;
        let drawn_later = scenario.commits.iter().filter(|it| it.who != Who::Any);
        let named = (drawn_later.map(|it| &it.group))
            .chain(scenario.churn.iter().map(|it| &it.group))
            .chain(scenario.reconnects.iter().map(|it| &it.group))
            .chain(scenario.pagers.iter().map(|it| &it.group))
            .chain(scenario.expiries.iter().map(|it| &it.group))
            .chain(scenario.handoffs.iter().map(|it| &it.group))
            .chain(scenario.faults.iter().flat_map(|it| &it.group))
            .chain(scenario.groups.iter().filter(|it| it.standby().is_some()).map(|it| &it.name));
        let has_user = |user: &UserNumber| self.has_user(plan, *user);
        let is_own = |group| self.has_group(group) || plan.group(group).online.iter().any(has_user);
        let mut concerns = Vec::from_iter((0..plan.groups.len() as GroupNumber).map(is_own));
        let commits = plan.commits.iter().filter(|it| has_user(&it.author.user));
        // Every process has mocks for all lies.
        let is_met = |user, locator| has_user(user) || matches!(locator, Locator::Lying(_));
        let joins = plan.joins.iter().filter(|it| is_met(&it.user, it.locator));
        (named.flat_map(|name| plan.family_named(name)))
            .chain(commits.map(|it| it.arrival.group))
            .chain(joins.map(|it| it.arrival.group))
            .for_each(|group| concerns[group as usize] = true);
        concerns
    }

    /// The users whom the run's commits may name, in the groups that it reads back.
    pub fn named_users(self, plan: &Plan) -> impl Iterator<Item = UserNumber> {
        let scenario = &plan.scenario;
        let draws_later = scenario.twin.is_some()
            || !scenario.churn.is_empty()
            || scenario.commits.iter().any(|it| it.who != Who::Any);
        let streams = plan.streams.iter().filter(move |it| self.has_group(it.group));
        let members = streams
            .flat_map(move |it| it.members.iter().take(if draws_later { usize::MAX } else { 1 }));
        let commits = plan.commits.iter().filter(move |it| self.has_group(it.arrival.group));
        let authors = commits.flat_map(|it| [Some(it.author), it.then]).flatten();
        let joins = plan.joins.iter().filter(move |it| self.has_group(it.arrival.group));
        members.copied().chain(authors.map(|it| it.user)).chain(joins.map(|it| it.user))
    }
}

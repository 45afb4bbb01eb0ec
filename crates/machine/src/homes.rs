//! The homes that a group's roster names, and where they can be called. Only the group-wide stream
//! counts, so nothing here depends on a circle.

use std::cmp::Reverse;
use std::sync::Arc;

use guildhall_protocol::limits::LINK_HOMES_MAX;
use guildhall_protocol::{Card, Hint, Member, MerkleMap, PublicKey, Signed};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// A home's verified card.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HomeCard {
    pub card: Arc<Signed<Card>>,
    /// This tenure has called the home at these addresses, and the home has filed its chain.
    pub is_told: bool,
}

pub type Cards = OrdMap<PublicKey, HomeCard>;

/// See [`super::Command::Homes`].
#[derive(Debug, Serialize, Deserialize)]
pub enum HomeStep {
    /// Keeps those of these cards that the group wants.
    Keep(Vec<Arc<Signed<Card>>>),
    /// The home answered at `hint`. One that does not know the group loses its card.
    Called { hint: Hint, has_chain: bool },
}

#[derive(Clone, Debug, Default)]
pub struct Homes {
    /// How many members name each home, never zero. It follows from the roster, and is never stored.
    members: OrdMap<PublicKey, u64>,
    /// Only of homes in `members`.
    pub(super) cards: Cards,
}

fn home_of(member: Option<&Member>) -> Option<PublicKey> {
    member?.profile.home
}

impl Homes {
    pub(super) fn new(roster: &MerkleMap<Member>) -> Self {
        let mut homes = Self::default();
        roster.iter().for_each(|(_, member)| homes.moved(None, member.profile.home));
        homes
    }

    /// Follows one member, who may have come, gone or named another home.
    pub(super) fn moved(&mut self, from: Option<PublicKey>, to: Option<PublicKey>) {
        if from == to {
            return;
        }
        if let Some(to) = to {
            *self.members.entry(to).or_default() += 1;
        }
        match from.and_then(|from| Some((from, *self.members.get(&from)?))) {
            Some((from, 1)) => drop((self.members.remove(&from), self.cards.remove(&from))),
            Some((from, count)) => drop(self.members.insert(from, count - 1)),
            None => {}
        }
    }

    /// Follows any number of commits. Arrivals go first, so a home keeps its card if it keeps a member.
    pub(super) fn follow(&mut self, old: &MerkleMap<Member>, new: &MerkleMap<Member>) {
        let rows = new.changes_from(old);
        rows.iter().for_each(|(_, member)| self.moved(None, home_of(*member)));
        rows.iter().for_each(|(user, _)| self.moved(home_of(old.get(user)), None));
    }

    /// How many members name `home`.
    pub fn members_at(&self, home: &PublicKey) -> u64 {
        self.members.get(home).copied().unwrap_or(0)
    }

    pub fn card(&self, home: &PublicKey) -> Option<&HomeCard> {
        self.cards.get(home)
    }

    pub fn cards(&self) -> impl Iterator<Item = &HomeCard> {
        self.cards.values()
    }

    /// Whether `card` is the first of a home in the roster, or a later one with other addresses.
    pub fn wants(&self, card: &Card) -> bool {
        match self.cards.get(&card.hint.server).map(|kept| &kept.card.value) {
            Some(kept) => kept.serial < card.serial && kept.hint != card.hint,
            None => self.lacks(&card.hint.server),
        }
    }

    /// Whether a first card of `home` is wanted.
    pub fn lacks(&self, home: &PublicKey) -> bool {
        self.members.contains_key(home) && !self.cards.contains_key(home)
    }

    /// Keeps the card if it is wanted, and returns whether it was.
    pub fn keep(&mut self, home: HomeCard) -> bool {
        let is_wanted = self.wants(&home.card.value);
        if is_wanted {
            self.cards.insert(home.card.value.hint.server, home);
        }
        is_wanted
    }

    /// The homes that are `wanted`, those with the most members first.
    pub fn largest(&self, wanted: fn(&&HomeCard) -> bool) -> Vec<&Hint> {
        let mut hints =
            Vec::from_iter(self.cards().filter(wanted).map(|home| &home.card.value.hint));
        hints.sort_by_cached_key(|hint| Reverse(self.members_at(&hint.server)));
        hints
    }

    /// The chain has a new owner's record, so every home is owed a call again.
    pub(super) fn forget_telling(&mut self) {
        let untold = |home: &HomeCard| HomeCard { is_told: false, ..home.clone() };
        self.cards = self.cards.iter().map(|(key, home)| (*key, untold(home))).collect();
    }

    /// The homes with the most members, among those that have been told.
    pub fn for_link(&self) -> Vec<Hint> {
        self.largest(|home| home.is_told).into_iter().take(LINK_HOMES_MAX).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::SecretKey;

    use super::*;
    use crate::fixture::{TENURE, chain, key};
    use crate::{Changes, Command, FORMAT, Group, Phase, TenureId, TenureState, View};

    fn card(number: usize, address: &str, serial: u64) -> HomeCard {
        let server = PublicKey(std::array::from_fn(|at| number.to_le_bytes()[at % 2]));
        let hint = Hint { server, addresses: vec![address.into()] };
        let card = Card { hint, serial, name: String::new(), web: None };
        HomeCard { card: Arc::new(SecretKey::from_seed([1; 32]).sign(card)), is_told: true }
    }

    #[test]
    fn only_the_latest_cards_of_the_rosters_homes_are_kept() {
        let key = |number| card(number, "old:1", 5).card.value.hint.server;
        let mut homes = Homes::default();
        assert!(!homes.keep(card(0, "old:1", 5)));
        homes.moved(None, Some(key(0)));
        assert!(homes.keep(card(0, "old:1", 5)));
        let later = [("old:1", 6), ("new:1", 4), ("new:1", 6)];
        let wants = |(address, serial)| homes.wants(&card(0, address, serial).card.value);
        assert_eq!(later.map(wants), [false, false, true]);
        homes.moved(Some(key(0)), Some(key(1)));
        assert!(homes.card(&key(0)).is_none() && !homes.lacks(&key(0)) && homes.lacks(&key(1)));
    }

    /// How many cards a group of 4,097 homes keeps, by commands of `format`.
    fn cards_kept(format: u8) -> usize {
        let tenure = TenureId::current(&chain());
        let mut group =
            Group::new(TenureState::new(tenure, 0, chain(), key(TENURE), Phase::Serving));
        let cards = Vec::from_iter((0..=4096).map(|number| card(number, "home:1", 1).card));
        cards.iter().for_each(|card| group.homes.moved(None, Some(card.value.hint.server)));
        let mut view = View::default();
        view.groups.insert(tenure, Arc::new(group));
        view.replay_as(format);
        let keep = Command::Homes { tenure, step: HomeStep::Keep(cards) };
        view.apply(0, keep, &mut Changes::default());
        view.groups[&tenure].homes.cards().count()
    }

    #[test]
    fn every_home_in_the_roster_is_told_of_a_handoff() {
        assert_eq!(cards_kept(FORMAT), 4097);
    }

    #[test]
    fn an_earlier_formats_log_keeps_as_many_cards_as_it_did() {
        assert_eq!(cards_kept(2), 4096);
    }
}

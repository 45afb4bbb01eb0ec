//! The homes that a group's roster names, and where they can be called. Only the group-wide stream
//! counts, so nothing here depends on a circle.
//!
//! A home may run at two places, as when its backup is tried on another machine. Nothing says which
//! of them will go on, so a card replaces only those with which it shares an address.

use std::cmp::{Ordering, Reverse};
use std::sync::Arc;

use guildhall_protocol::limits::{ADDRESSES_MAX, LINK_HOMES_MAX};
use guildhall_protocol::{Card, Hint, Member, MerkleMap, PublicKey, Signed};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// Cards that a group keeps of one home.
const HOME_CARDS_MAX: usize = 4;

/// Cards that earlier formats kept for one group.
const FORMER_CARDS_MAX: usize = 4096;

/// A home's verified card.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HomeCard {
    pub card: Arc<Signed<Card>>,
    /// This tenure has called the home at these addresses, and the home has filed its chain.
    pub is_told: bool,
}

/// A card's server and serial.
pub type CardId = (PublicKey, u64);
pub type Cards = OrdMap<CardId, HomeCard>;

impl HomeCard {
    pub(super) fn id(&self) -> CardId {
        (self.hint().server, self.card.value.serial)
    }

    pub fn hint(&self) -> &Hint {
        &self.card.value.hint
    }

    fn shares_an_address_with(&self, other: &Hint) -> bool {
        self.hint().addresses.iter().any(|address| other.addresses.contains(address))
    }
}

/// See [`super::Command::Homes`].
#[derive(Debug, Serialize, Deserialize)]
pub enum HomeStep {
    /// Keeps those of these cards that the group wants.
    Keep(Vec<Arc<Signed<Card>>>),
    /// The home answered at `hint`. Only earlier releases logged that it lacks the chain, which drops its card.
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
            Some((from, 1)) => drop((self.members.remove(&from), self.take_cards_of(&from))),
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

    pub fn cards(&self) -> impl Iterator<Item = &HomeCard> {
        self.cards.values()
    }

    /// Oldest first.
    pub fn cards_of(&self, home: &PublicKey) -> impl Iterator<Item = &HomeCard> + use<'_> {
        self.cards.range((*home, 0)..=(*home, u64::MAX)).map(|(_, card)| card)
    }

    /// The card that has just these addresses.
    pub fn card_at(&self, hint: &Hint) -> Option<&HomeCard> {
        self.cards_of(&hint.server).find(|kept| kept.hint() == hint)
    }

    /// Whether `home` has filed the chain, at any of its addresses.
    pub fn is_told(&self, home: &PublicKey) -> bool {
        self.cards_of(home).any(|kept| kept.is_told)
    }

    /// Whether `card` is of a home in the roster, has other addresses, and has not been replaced.
    pub fn wants(&self, Card { hint, serial, .. }: &Card) -> bool {
        let stands_for_it = |kept: &HomeCard| match kept.card.value.serial.cmp(serial) {
            Ordering::Less => kept.hint() == hint,
            Ordering::Equal => true,
            Ordering::Greater => kept.shares_an_address_with(hint),
        };
        self.members.contains_key(&hint.server) && !self.cards_of(&hint.server).any(stands_for_it)
    }

    /// Whether a first card of `home` is wanted.
    pub fn lacks(&self, home: &PublicKey) -> bool {
        self.members.contains_key(home) && self.cards_of(home).next().is_none()
    }

    /// Keeps the card if it is wanted, and returns whether it was. The home's other addresses are
    /// then called again, so that those which no longer answer are the next to make way.
    pub fn keep(&mut self, home: HomeCard) -> bool {
        if !self.wants(&home.card.value) {
            return false;
        }
        let mut others = self.take_cards_of(&home.hint().server);
        others.retain(|other| !other.shares_an_address_with(home.hint()));
        if others.len() == HOME_CARDS_MAX {
            others.remove(others.iter().position(|other| !other.is_told).unwrap_or(0));
        }
        let others = others.into_iter().map(|other| HomeCard { is_told: false, ..other });
        self.cards.extend(others.chain([home]).map(|card| (card.id(), card)));
        true
    }

    /// [`Self::keep`] by the rules of formats 1 and 2, which kept one card of each home.
    pub(super) fn keep_latest(&mut self, home: HomeCard) -> bool {
        let is_wanted = match self.cards_of(&home.hint().server).next() {
            Some(kept) => kept.id() < home.id() && kept.hint() != home.hint(),
            None => self.lacks(&home.hint().server) && self.cards.len() < FORMER_CARDS_MAX,
        };
        if is_wanted {
            self.take_cards_of(&home.hint().server);
            self.cards.insert(home.id(), home);
        }
        is_wanted
    }

    fn take_cards_of(&mut self, home: &PublicKey) -> Vec<HomeCard> {
        let ids = Vec::from_iter(self.cards_of(home).map(HomeCard::id));
        ids.iter().filter_map(|id| self.cards.remove(id)).collect()
    }

    /// The homes that have a card, those with the most members first.
    pub fn largest(&self) -> impl Iterator<Item = PublicKey> {
        let mut homes = Vec::from_iter(self.cards.keys().map(|(home, _)| *home));
        homes.dedup();
        homes.sort_by_cached_key(|home| Reverse(self.members_at(home)));
        homes.into_iter()
    }

    /// Where `home` has answered, or else wherever it may be.
    pub fn hints_of(&self, home: PublicKey) -> impl Iterator<Item = &Hint> {
        let is_told = self.is_told(&home);
        self.cards_of(&home).filter(move |kept| kept.is_told == is_told).map(HomeCard::hint)
    }

    /// The chain has a new owner's record, so every home is owed a call again.
    pub(super) fn forget_telling(&mut self) {
        let untold = |home: &HomeCard| HomeCard { is_told: false, ..home.clone() };
        self.cards = self.cards.iter().map(|(key, home)| (*key, untold(home))).collect();
    }

    /// The homes with the most members, among those that have been told.
    pub fn for_link(&self) -> Vec<Hint> {
        let hint = |server| {
            let addresses = self.hints_of(server).flat_map(|hint| &hint.addresses);
            Hint { server, addresses: addresses.take(ADDRESSES_MAX).cloned().collect() }
        };
        self.largest().filter(|home| self.is_told(home)).take(LINK_HOMES_MAX).map(hint).collect()
    }
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::SecretKey;

    use super::*;
    use crate::fixture::{TENURE, chain, key};
    use crate::{Changes, Command, FORMAT, Group, Phase, TenureId, TenureState, View};

    fn card(number: usize, addresses: &str, serial: u64) -> HomeCard {
        let server = PublicKey(std::array::from_fn(|at| number.to_le_bytes()[at % 2]));
        let hint = Hint { server, addresses: addresses.split(',').map(String::from).collect() };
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
        let later = [("old:1", 6), ("old:1,new:1", 4), ("new:1", 6)];
        let wants = |(address, serial)| homes.wants(&card(0, address, serial).card.value);
        assert_eq!(later.map(wants), [false, false, true]);
        homes.moved(Some(key(0)), Some(key(1)));
        assert!(homes.cards().next().is_none() && !homes.lacks(&key(0)) && homes.lacks(&key(1)));
    }

    #[test]
    fn a_card_replaces_only_those_that_share_an_address_except_in_an_earlier_formats_log() {
        let serials_kept = |keep: fn(&mut Homes, HomeCard) -> bool| {
            let mut homes = Homes::default();
            homes.moved(None, Some(card(0, "a:1", 0).hint().server));
            for (addresses, serial) in [("a:1,b:1", 2), ("x:1", 3), ("b:1,c:1", 4), ("y:1", 1)] {
                keep(&mut homes, card(0, addresses, serial));
            }
            Vec::from_iter(homes.cards().map(|kept| kept.card.value.serial))
        };
        assert_eq!(serials_kept(Homes::keep), [1, 3, 4]);
        assert_eq!(serials_kept(Homes::keep_latest), [4]);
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

//! The homes that a group's roster names, and where they can be called.
//!
//! This is a fold of the group-wide stream alone, so every copy has it and nothing depends on a
//! circle: a home's row is its latest [`Content::Home`](guildhall_protocol::Content::Home), and goes
//! with its last member. Only who has been told is the tenure's own. A stream of an earlier format
//! has its rows beside it, until its upgrade commits them.

mod row;

use std::cmp::Reverse;
use std::sync::Arc;

use guildhall_protocol::limits::{ADDRESSES_MAX, LINK_HOMES_MAX};
use guildhall_protocol::{Contact, Hint, Member, MerkleMap, Move, PublicKey};
use imbl::OrdMap;

pub use self::row::{HomeRow, Kept};
use crate::parallel;

pub type HomeRows = OrdMap<PublicKey, Arc<HomeRow>>;

#[derive(Clone, Debug, Default)]
pub struct Homes {
    /// How many members name each home, never zero. It follows from the roster, and is never stored.
    members: OrdMap<PublicKey, u64>,
    /// Only of homes in `members`.
    pub(super) rows: HomeRows,
}

impl Homes {
    pub(super) fn new(roster: &MerkleMap<Member>) -> Self {
        type Counts = hashbrown::HashMap<PublicKey, u64>;
        let add = |mut counts: Counts, (home, count)| {
            *counts.entry(home).or_default() += count;
            counts
        };
        let shares = parallel::map_shares(roster.len(), |share| {
            let homes = roster.iter_in(share).filter_map(|(_, member)| member.profile.home);
            homes.map(|home| (home, 1)).fold(Counts::new(), add)
        });
        let members = shares.into_iter().flatten().fold(Counts::new(), add);
        Self { members: members.into_iter().collect(), ..Self::default() }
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
            Some((from, 1)) => drop((self.members.remove(&from), self.rows.remove(&from))),
            Some((from, count)) => drop(self.members.insert(from, count - 1)),
            None => {}
        }
    }

    /// Follows any number of commits. Arrivals go first, so a home keeps its row if it keeps a member.
    pub(super) fn follow(&mut self, moves: &[Move]) {
        moves.iter().for_each(|it| self.moved(None, it.homes[1]));
        moves.iter().for_each(|it| self.moved(it.homes[0], None));
    }

    /// Takes the `entries` that were among those commits, each with its tenure.
    pub(super) fn follow_contacts(&mut self, entries: Vec<(u32, PublicKey, Vec<Contact>)>) {
        for (tenure, home, contacts) in entries {
            if self.members.contains_key(&home) {
                let since = self.rows.get(&home).map_or(tenure, |row| row.since);
                let kept = contacts.into_iter().map(Kept::untold).collect();
                self.rows.insert(home, Arc::new(HomeRow { since, kept }));
            }
        }
    }

    /// Whether no row has changed between the two.
    pub fn shares_rows_with(&self, other: &Self) -> bool {
        self.rows.ptr_eq(&other.rows)
    }

    /// How many members name `home`.
    pub fn members_at(&self, home: &PublicKey) -> u64 {
        self.members.get(home).copied().unwrap_or(0)
    }

    /// Every home that a member names. Only earlier releases have left some without a row.
    pub fn all(&self) -> impl Iterator<Item = (PublicKey, Option<&HomeRow>)> {
        self.members.keys().map(|home| (*home, self.rows.get(home).map(Arc::as_ref)))
    }

    pub fn contacts(&self) -> impl Iterator<Item = &Kept> {
        self.rows.values().flat_map(|row| &row.kept)
    }

    fn contacts_of(&self, home: &PublicKey) -> impl Iterator<Item = &Kept> + use<'_> {
        self.rows.get(home).into_iter().flat_map(|row| &row.kept)
    }

    /// The contact that has just these addresses.
    pub fn contact_at(&self, hint: &Hint) -> Option<&Kept> {
        self.contacts_of(&hint.server).find(|kept| kept.hint() == hint)
    }

    /// Whether there is anywhere to call `home`.
    pub fn has_row(&self, home: &PublicKey) -> bool {
        self.rows.contains_key(home)
    }

    /// Whether `home` has filed the chain, at any of its addresses.
    pub fn is_told(&self, home: &PublicKey) -> bool {
        self.rows.get(home).is_some_and(|row| row.is_told())
    }

    /// Whether `contact` would be news, if a member named its home.
    pub fn is_news(&self, contact: &Contact) -> bool {
        self.rows.get(&contact.hint().server).is_none_or(|row| row.wants(contact))
    }

    /// Whether `contact` is news of a home in the roster.
    pub fn wants(&self, contact: &Contact) -> bool {
        self.members.contains_key(&contact.hint().server) && self.is_news(contact)
    }

    /// Keeps `kept` if it is wanted, and returns whether it was. The caller commits the row.
    pub fn keep(&mut self, kept: Kept, tenure: u32) -> bool {
        let is_wanted = self.wants(&kept.contact);
        if is_wanted {
            let new = || Arc::new(HomeRow { since: tenure, kept: Vec::new() });
            Arc::make_mut(self.rows.entry(kept.hint().server).or_insert_with(new)).add(kept);
        }
        is_wanted
    }

    /// The homes that can be called, those with the most members first.
    pub fn largest(&self) -> impl Iterator<Item = PublicKey> {
        let mut homes = Vec::from_iter(self.rows.keys().copied());
        homes.sort_by_cached_key(|home| Reverse(self.members_at(home)));
        homes.into_iter()
    }

    /// Where `home` has answered, or else wherever it may be.
    pub fn hints_of(&self, home: PublicKey) -> impl Iterator<Item = &Hint> {
        let is_told = self.is_told(&home);
        self.contacts_of(&home).filter(move |kept| kept.is_told == is_told).map(Kept::hint)
    }

    /// The chain has a new record, so every home is owed a call again.
    pub(super) fn forget_telling(&mut self) {
        let untold = |(home, row): (&PublicKey, &Arc<HomeRow>)| (*home, Arc::new(row.untold()));
        self.rows = self.rows.iter().map(untold).collect();
    }

    /// The homes with the most members, among those that have been told. A link names the
    /// `authority` anyway.
    pub fn for_link(&self, authority: PublicKey) -> Vec<Hint> {
        let hint = |server| {
            let addresses = self.hints_of(server).flat_map(|hint| &hint.addresses);
            Hint { server, addresses: addresses.take(ADDRESSES_MAX).cloned().collect() }
        };
        let told = self.largest().filter(|home| *home != authority && self.is_told(home));
        told.take(LINK_HOMES_MAX).map(hint).collect()
    }
}

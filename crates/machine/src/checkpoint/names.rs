//! The names in a roster, stored apart from its rows, in pages by the positions that set them.
//!
//! A table holds each row that it has stored until its next base, and a purged name must go at once.
//! Here that takes one page. A name that has only been replaced may stay, as it does in the history.

use std::collections::{BTreeMap, BTreeSet};

use guildhall_protocol::{Cover, MapValue, Member, Names, PublicKey, State, decode, encode};
use guildhall_store::{Batch, Key, Life, Space, Store, StoreError};
use serde::{Serialize, Serializer};

use super::{damaged, seconds};
use crate::parallel;

const PAGE_POSITIONS: u64 = 1024;

/// A row as its table holds it.
pub struct Nameless<'a>(pub &'a Member);

impl Serialize for Nameless<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.stripped().as_ref().unwrap_or(self.0).serialize(serializer)
    }
}

/// Adds to `batch` the pages that have gained a name or must lose one since `old`, which is stored.
pub fn save(batch: &mut Batch, space: Space, old: Option<&Names>, new: &State) {
    batch.removals.extend(old.is_none().then_some(space));
    let none = Names::default();
    let old = old.unwrap_or(&none);
    let changed = new.names.added_since(old).chain(new.names.dropped_since(old));
    let awaited = new.names.awaited.keys().filter(|it| !old.awaited.contains_key(*it));
    let changed = changed.chain(awaited.map(|(_, slot)| *slot));
    for index in BTreeSet::from_iter(changed.map(|position| position / PAGE_POSITIONS)) {
        let users = new.names.users_in(index * PAGE_POSITIONS..(index + 1) * PAGE_POSITIONS);
        let page = Vec::from_iter(users.filter_map(|user| {
            let Member { naming, profile, .. } = new.roster.get(user)?;
            Some((naming.as_ref()?.position, (naming.as_ref()?.cover, &profile.name)))
        }));
        batch.puts.push((Key { space, index }, Life::Changing, encode(&page).into()));
    }
}

/// Gives stored rows their names back.
pub struct Pages(BTreeMap<u64, Page>);

struct Page {
    /// Which of `names` each of its positions has. Rows come in no order of theirs.
    places: Vec<u16>,
    names: Vec<(u64, Cover, String)>,
}

fn offset(position: u64) -> usize {
    (position % PAGE_POSITIONS) as usize
}

impl Pages {
    /// Those that `members` need.
    pub fn read(
        store: &dyn Store,
        space: Space,
        members: &[(&PublicKey, &Member)],
    ) -> Result<Self, StoreError> {
        let page_of = |(_, member): &(_, &Member)| Some(member.naming?.position / PAGE_POSITIONS);
        let mut indexes = BTreeSet::new();
        parallel::runs(members, |run| BTreeSet::from_iter(run.iter().filter_map(page_of)))
            .into_iter()
            .for_each(|some| indexes.extend(some));
        let read = |&index: &u64| {
            let page = seconds::get(store, Key { space, index })?.unwrap_or_default();
            let names: Vec<(u64, _, _)> = decode(&page).map_err(damaged)?;
            let mut places = vec![u16::MAX; PAGE_POSITIONS as usize];
            names.iter().zip(0..u16::MAX).for_each(|(name, place)| places[offset(name.0)] = place);
            Ok((index, Page { places, names }))
        };
        let pages = parallel::map(members.len(), &Vec::from_iter(indexes), read);
        pages.into_iter().collect::<Result<_, _>>().map(Self)
    }

    pub fn named(&self, mut member: Member) -> Result<Member, StoreError> {
        let Some(naming) = &mut member.naming else { return Ok(member) };
        let page = &self.0[&(naming.position / PAGE_POSITIONS)];
        let found = page.names.get(usize::from(page.places[offset(naming.position)]));
        (_, naming.cover, member.profile.name) =
            found.ok_or_else(|| damaged("a name is missing"))?.clone();
        Ok(member)
    }
}

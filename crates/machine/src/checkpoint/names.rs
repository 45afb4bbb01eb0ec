//! The names in a roster, stored apart from its rows, in pages by the positions that set them.
//!
//! A table holds each row that it has stored until its next base, and a purged name must go at once.
//! Here that takes one page. A name that has only been replaced may stay, as it does in the history.

use std::collections::{BTreeMap, BTreeSet};

use guildhall_protocol::{Cover, MapValue, Member, Names, State, decode, encode};
use guildhall_store::{Batch, Key, Life, Space, Store, StoreError};
use serde::{Serialize, Serializer};

use super::damaged;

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
    /// Where each name is within it, ascending. Rows come in no order of theirs, and these stay in the cache.
    offsets: Vec<u16>,
    names: Vec<(u64, Cover, String)>,
}

fn offset(position: u64) -> u16 {
    (position % PAGE_POSITIONS) as u16
}

impl Pages {
    /// Those that `members` need.
    pub fn read<'a>(
        store: &dyn Store,
        space: Space,
        members: impl Iterator<Item = &'a Member>,
    ) -> Result<Self, StoreError> {
        let indexes = members.filter_map(|it| Some(it.naming?.position / PAGE_POSITIONS));
        let read = |index| {
            let page = store.get(Key { space, index })?.unwrap_or_default();
            let names: Vec<(u64, _, _)> = decode(&page).map_err(damaged)?;
            Ok((index, Page { offsets: names.iter().map(|it| offset(it.0)).collect(), names }))
        };
        BTreeSet::from_iter(indexes).into_iter().map(read).collect::<Result<_, _>>().map(Self)
    }

    pub fn named(&self, mut member: Member) -> Result<Member, StoreError> {
        let Some(naming) = &mut member.naming else { return Ok(member) };
        let page = &self.0[&(naming.position / PAGE_POSITIONS)];
        let found = page.offsets.binary_search(&offset(naming.position));
        (_, naming.cover, member.profile.name) =
            page.names[found.map_err(|_| damaged("a name is missing"))?].clone();
        Ok(member)
    }
}

//! The names in a roster, stored apart from its rows, in pages by the positions that set them.
//!
//! A table holds each row that it has stored until its next base, and a purged name must go at once.
//! Here that takes one page. A name that has only been replaced may stay, as it does in the history.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use guildhall_protocol::{Cover, Member, Names, State, decode, encode, encode_into};
use guildhall_store::{Key, Life, Put, Space, Store, StoreError};

use super::{damaged, seconds};

const PAGE_POSITIONS: u64 = 1024;

/// The pages that have gained a name or must lose one since `old`, which is stored.
pub fn pages<'a>(
    space: Space,
    old: Option<&Names>,
    new: &'a State,
) -> impl Iterator<Item = Put> + use<'a> {
    let (none, mut indexes) = (Names::default(), BTreeSet::new());
    let old = old.unwrap_or(&none);
    let changed = new.names.added_since(old).chain(new.names.dropped_since(old));
    let awaited = new.names.awaited.keys().filter(|it| !old.awaited.contains_key(*it));
    for index in changed.chain(awaited.map(|(_, slot)| *slot)).map(|it| it / PAGE_POSITIONS) {
        // They come mostly in order.
        if indexes.last() != Some(&index) {
            indexes.insert(index);
        }
    }
    indexes.into_iter().map(move |index| {
        let rows = new.named_in(index * PAGE_POSITIONS..(index + 1) * PAGE_POSITIONS);
        let page = Vec::from_iter(rows.iter().filter_map(|(_, Member { naming, profile, .. })| {
            Some((naming.as_ref()?.position, (naming.as_ref()?.cover, &profile.name)))
        }));
        (Key { space, index }, Life::Changing, encode(&page).into_boxed_slice().into())
    })
}

/// Gives stored rows their names back. It reads only the pages that they need.
pub struct Pages<'a> {
    store: &'a dyn Store,
    space: Space,
    pages: Vec<OnceLock<Page>>,
}

/// Rows come in no order of their names'.
struct Page {
    /// Where the name of each position begins in `names`, and then where the last ends.
    starts: Box<[u32]>,
    names: Box<[u8]>,
}

impl<'a> Pages<'a> {
    /// For a stream with so many `slots`.
    pub fn new(store: &'a dyn Store, space: Space, slots: u64) -> Self {
        let pages = (0..slots.div_ceil(PAGE_POSITIONS)).map(|_| OnceLock::new()).collect();
        Self { store, space, pages }
    }

    fn read(&self, index: u64) -> Result<Page, StoreError> {
        let stored =
            seconds::get(self.store, Key { space: self.space, index })?.unwrap_or_default();
        let (mut starts, mut names) = (Vec::new(), Vec::with_capacity(stored.len()));
        for (position, name) in decode::<Vec<(u64, (Cover, &str))>>(&stored).map_err(damaged)? {
            starts.resize((position % PAGE_POSITIONS) as usize + 1, names.len() as u32);
            encode_into(&mut names, &name);
        }
        starts.push(names.len() as u32);
        Ok(Page { starts: starts.into(), names: names.as_slice().into() })
    }

    fn find(&self, position: u64) -> Result<&[u8], StoreError> {
        let (index, offset) = (position / PAGE_POSITIONS, (position % PAGE_POSITIONS) as usize);
        let place = self.pages.get(index as usize).ok_or_else(|| damaged("a name is missing"))?;
        let page = match place.get() {
            Some(page) => page,
            None => self.read(index).map(|page| place.get_or_init(|| page))?,
        };
        match page.starts.get(offset..offset + 2) {
            Some(&[start, end]) if start < end => Ok(&page.names[start as usize..end as usize]),
            _ => Err(damaged("a name is missing")),
        }
    }

    /// Each step is taken for all `members` in turn, so that their waits for memory overlap.
    pub fn name<'b>(
        &self,
        members: impl Iterator<Item = &'b mut Member>,
    ) -> Result<(), StoreError> {
        let named = members.filter_map(|it| Some((it.naming.as_mut()?, &mut it.profile.name)));
        let named = Vec::from_iter(named);
        let found: Result<Vec<_>, _> = named.iter().map(|it| self.find(it.0.position)).collect();
        let found = found?;
        std::hint::black_box(found.iter().fold(0, |sum, it| sum ^ it[0] ^ it[it.len() - 1]));
        for ((naming, name), found) in named.into_iter().zip(found) {
            (naming.cover, *name) = decode(found).map_err(damaged)?;
        }
        Ok(())
    }
}

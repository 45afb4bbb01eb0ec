//! Where each live value lies, in memory: 24 bytes a value.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use crate::manifest::Manifest;
use crate::pack::{PackId, Place};
use crate::{Key, Space};

/// For each space that has any, its values' indexes and places, sorted by index.
#[derive(Default)]
pub struct Index {
    spaces: BTreeMap<Space, Vec<(u64, Place)>>,
    /// The spaces that each pack holds dead values of.
    dead: BTreeMap<PackId, BTreeSet<Space>>,
}

impl Index {
    pub fn get(&self, key: Key) -> Option<Place> {
        let slots = self.spaces.get(&key.space)?;
        let at = slots.binary_search_by_key(&key.index, |(index, _)| *index).ok()?;
        Some(slots[at].1)
    }

    pub fn spaces(&self) -> Vec<Space> {
        self.spaces.keys().copied().collect()
    }

    pub fn lengths(&self, space: Space, indexes: Range<u64>) -> Vec<u32> {
        let slots = self.spaces.get(&space).map_or(&[][..], |slots| slots);
        let from = &slots[slots.partition_point(|(index, _)| *index < indexes.start)..];
        let within = from.iter().take_while(|(index, _)| *index < indexes.end);
        within.map(|(_, place)| place.length).collect()
    }

    pub fn places_in_space(&self, space: &Space) -> impl Iterator<Item = Place> {
        self.spaces.get(space).into_iter().flatten().map(|(_, place)| *place)
    }

    /// The live values of `packs`, which is sorted, in key order. This scans the whole index,
    /// and so works even if a pack's own table is damaged.
    pub fn entries_in_packs(&self, packs: &[PackId]) -> Vec<(Key, Place)> {
        let mut entries = Vec::new();
        for (&space, slots) in &self.spaces {
            let inside = slots.iter().filter(|(_, place)| packs.binary_search(&place.pack).is_ok());
            entries.extend(inside.map(|&(index, place)| (Key { space, index }, place)));
        }
        entries
    }

    pub fn remove_space(&mut self, space: &Space) {
        for (_, place) in self.spaces.remove(space).unwrap_or_default() {
            self.note_dead(*space, place);
        }
    }

    pub fn remove(&mut self, key: Key) {
        let Some(slots) = self.spaces.get_mut(&key.space) else { return };
        let Ok(at) = slots.binary_search_by_key(&key.index, |(index, _)| *index) else { return };
        let (_, place) = slots.remove(at);
        if slots.is_empty() {
            self.spaces.remove(&key.space);
        }
        self.note_dead(key.space, place);
    }

    pub fn note_dead(&mut self, space: Space, place: Place) {
        self.dead.entry(place.pack).or_default().insert(space);
    }

    pub fn has_dead_of(&self, pack: PackId, spaces: &BTreeSet<Space>) -> bool {
        self.dead.get(&pack).is_some_and(|dead| !dead.is_disjoint(spaces))
    }

    /// Forgets the dead values of packs that are gone.
    pub fn retain_packs(&mut self, manifest: &Manifest) {
        self.dead.retain(|pack, _| manifest.packs.contains_key(pack));
    }

    /// Adds or moves values. `entries` is sorted by key.
    pub fn put(&mut self, entries: &[(Key, Place)]) {
        for run in entries.chunk_by(|(a, _), (b, _)| a.space == b.space) {
            let slots = self.spaces.entry(run[0].0.space).or_default();
            let known = slots.len();
            for &(key, place) in run {
                match slots[..known].binary_search_by_key(&key.index, |(index, _)| *index) {
                    Ok(at) => {
                        let old = std::mem::replace(&mut slots[at].1, place);
                        self.dead.entry(old.pack).or_default().insert(key.space);
                    }
                    Err(_) => push_sparingly(slots, (key.index, place)),
                }
            }
            if !slots[known.saturating_sub(1)..].is_sorted() {
                // Two sorted runs, which the stable sort merges in one pass.
                slots.sort();
            }
        }
    }
}

/// Grows by an eighth, since doubling would leave up to half of the index's memory unused.
fn push_sparingly<T>(items: &mut Vec<T>, item: T) {
    if items.len() == items.capacity() {
        items.reserve_exact(items.len() / 8 + 1);
    }
    items.push(item);
}

/// Collects packs in any order, and sorts once.
#[derive(Default)]
pub struct IndexBuilder(Index);

impl IndexBuilder {
    pub fn add(&mut self, entries: &[(Key, Place)]) {
        for run in entries.chunk_by(|(a, _), (b, _)| a.space == b.space) {
            let slots = self.0.spaces.entry(run[0].0.space).or_default();
            run.iter().for_each(|&(key, place)| push_sparingly(slots, (key.index, place)));
        }
    }

    pub fn note_dead(&mut self, space: Space, place: Place) {
        self.0.note_dead(space, place);
    }

    /// `None` if a key came twice.
    pub fn finish(mut self) -> Option<Index> {
        for slots in self.0.spaces.values_mut() {
            slots.sort();
            if !slots.is_sorted_by(|a, b| a.0 < b.0) {
                return None;
            }
        }
        Some(self.0)
    }
}

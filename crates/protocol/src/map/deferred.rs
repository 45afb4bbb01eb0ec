//! Many edits of a map at once, with its root after each.
//!
//! An edit waits for memory at each level of its path, and then hashes that path. But the halves of a
//! subtree are independent: each can make its own edits in order, on a core of its own, and their parent
//! needs only the hashes that they went through.

use std::collections::HashMap;
use std::sync::Arc;

use super::trie::LIST_ROWS_MAX;
use super::{Link, MapValue, MerkleMap, Node, Row, bit, path_of};
use crate::codec::hash_pair;
use crate::{Hash, PublicKey, Tag};

/// Runs two jobs, side by side if it can.
pub type Both = fn(&mut (dyn FnMut() + Send), &mut (dyn FnMut() + Send));

/// No more edits or searches than this are worth dividing. What they read fits a core's cache.
pub const JOB_ROWS: usize = 64;

#[derive(Clone, Debug)]
pub(super) struct Deferred<V> {
    edits: Vec<Edit<V>>,
    /// The keys that have been edited, and others that are known to be absent.
    keys: HashMap<PublicKey, Known>,
}

#[derive(Clone, Copy, Debug)]
struct Known {
    is_in_trie: bool,
    last_edit: Option<usize>,
}

#[derive(Clone, Debug)]
struct Edit<V> {
    key: PublicKey,
    path: Hash,
    leaf: Option<Arc<(PublicKey, V)>>,
}

impl<V> Deferred<V> {
    /// The value of `key`, unless only the trie can tell.
    pub(super) fn get(&self, key: &PublicKey) -> Option<Option<&V>> {
        let edit = self.keys.get(key)?.last_edit;
        Some(edit.and_then(|at| Some(&self.edits[at].leaf.as_ref()?.1)))
    }
}

impl<V: MapValue> MerkleMap<V> {
    /// Until [`Self::settle`], edits are only noted. They show in `get` and `len`, and nowhere else.
    pub(crate) fn defer(&mut self) {
        self.deferred = Some(Box::new(Deferred { edits: Vec::new(), keys: HashMap::new() }));
    }

    pub(crate) fn deferred_edits(&self) -> usize {
        self.deferred.as_ref().map_or(0, |deferred| deferred.edits.len())
    }

    /// Whether `key` is as it was before the deferred edits.
    pub(crate) fn is_unedited(&self, key: &PublicKey) -> bool {
        let known = self.deferred.as_ref().and_then(|deferred| deferred.keys.get(key));
        known.is_none_or(|known| known.last_edit.is_none())
    }

    /// Seeks `keys` together, which are about to be inserted, so that none need be sought alone.
    pub(crate) fn expect_inserts(&mut self, keys: &[PublicKey]) {
        let Some(deferred) = &mut self.deferred else { return };
        let found = Link::find(keys.iter().map(|key| (&self.root, path_of(key), key)), 0, |_| {});
        for (_, key) in keys.iter().enumerate().filter(|(at, _)| found.iter().all(|it| it.0 != *at))
        {
            deferred.keys.entry(*key).or_insert(Known { is_in_trie: false, last_edit: None });
        }
    }

    /// Sets or removes `key`.
    pub(super) fn edit(&mut self, key: PublicKey, value: Option<V>) {
        let edit = Edit { key, path: path_of(&key), leaf: value.map(|it| Arc::new((key, it))) };
        self.len += u64::from(edit.leaf.is_some());
        let mut was_there = self.deferred.is_some() && self.get(&key).is_some();
        match &mut self.deferred {
            Some(deferred) => {
                let first = Known { is_in_trie: was_there, last_edit: None };
                deferred.keys.entry(key).or_insert(first).last_edit = Some(deferred.edits.len());
                deferred.edits.push(edit);
            }
            None => was_there = self.root.edit(edit, 0),
        }
        self.len -= u64::from(was_there);
    }

    /// Each key that has a deferred edit, with its value before all those and after them.
    pub(crate) fn deferred_changes(&self) -> impl Iterator<Item = (PublicKey, [Option<&V>; 2])> {
        self.deferred.iter().flat_map(|deferred| {
            deferred.edits.iter().enumerate().filter_map(|(at, Edit { key, leaf, .. })| {
                let known = Some(deferred.keys[key]).filter(|it| it.last_edit == Some(at))?;
                let before = known.is_in_trie.then(|| self.get_in_trie(key)).flatten();
                Some((*key, [before, leaf.as_ref().map(|leaf| &leaf.1)]))
            })
        })
    }
}

impl<V: MapValue + Send + Sync> MerkleMap<V> {
    /// Makes the deferred edits. Returns the root before them, and after each.
    pub(crate) fn settle(&mut self, both: Both) -> Vec<Hash> {
        let edits = self.deferred.take().map_or(Vec::new(), |deferred| deferred.edits);
        [self.root.hash].into_iter().chain(self.root.edit_all(edits, 0, both)).collect()
    }

    /// Whether each of `keys` had a value that `fits`, before any deferred edit.
    pub(crate) fn had_all(&self, keys: &[PublicKey], fits: fn(&V) -> bool, both: Both) -> bool {
        if keys.len() <= 4 * JOB_ROWS {
            return Self::count_found(keys.iter().map(|key| (self, key)), |_, it| fits(it))
                == keys.len();
        }
        let ((left, right), mut holds) = (keys.split_at(keys.len() / 2), (false, false));
        both(&mut || holds.0 = self.had_all(left, fits, both), &mut || {
            holds.1 = self.had_all(right, fits, both)
        });
        holds.0 && holds.1
    }
}

impl<V: MapValue> Link<V> {
    /// Returns whether the key was there.
    fn edit(&mut self, Edit { key, path, leaf }: Edit<V>, depth: usize) -> bool {
        self.replace(&key, &path, depth, leaf.map(|leaf| Row::of(leaf, &path)))
    }
}

impl<V: MapValue + Send + Sync> Link<V> {
    /// Returns its hash after each edit.
    fn edit_all(&mut self, edits: Vec<Edit<V>>, depth: usize, both: Both) -> Vec<Hash> {
        let removals = edits.iter().filter(|edit| edit.leaf.is_none()).count();
        let is_divided =
            edits.len() > JOB_ROWS && self.rows().nth(removals + LIST_ROWS_MAX).is_some();
        // With that many rows it is a branch throughout.
        let (Node::Branch(halves), true) = (&mut self.node, is_divided) else {
            Self::warm(edits.iter().map(|edit| (&*self, edit.path, &edit.key)), depth);
            let make = |edit| {
                self.edit(edit, depth);
                self.hash
            };
            return edits.into_iter().map(make).collect();
        };
        let sides = Vec::from_iter(edits.iter().map(|edit| bit(&edit.path, depth)));
        let mut edits: (Vec<_>, Vec<_>) =
            edits.into_iter().partition(|it| bit(&it.path, depth) == 0);
        let [left, right] = Arc::make_mut(halves);
        let (mut now, mut hashes) = ([left.hash, right.hash], (Vec::new(), Vec::new()));
        both(
            &mut || hashes.0 = left.edit_all(std::mem::take(&mut edits.0), depth + 1, both),
            &mut || hashes.1 = right.edit_all(std::mem::take(&mut edits.1), depth + 1, both),
        );
        self.rank = left.rank.max(right.rank);
        let mut hashes = [hashes.0, hashes.1].map(Vec::into_iter);
        let step = |side: usize| {
            now[side] = hashes[side].next().expect("each edit has one");
            self.hash = hash_pair(Tag::MapBranch, &now[0], &now[1]);
            self.hash
        };
        sides.into_iter().map(step).collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]
        /// Some rounds empty the map, or large parts of it.
        #[test]
        fn deferred_edits_go_through_the_same_maps_as_single_ones(
            rounds in vec((vec((any::<u8>(), 0..100_u8), 0..900), prop_oneof![0..100_u8, Just(100)]), 1..4),
        ) {
            let (mut plain, mut map) = (MerkleMap::default(), MerkleMap::default());
            for (edits, removed_below) in rounds {
                let (before, mut roots) = (plain.clone(), vec![plain.root()]);
                map.defer();
                for (key, value) in edits {
                    let (key, value) = (PublicKey([key; 32]), Some(value).filter(|it| *it >= removed_below));
                    map.expect_inserts(&[key, PublicKey([!key.0[0]; 32])]);
                    prop_assert_eq!(map.get(&key), plain.get(&key));
                    map.edit(key, value);
                    plain.edit(key, value);
                    prop_assert_eq!(map.len(), plain.len());
                    roots.push(plain.root());
                }
                let changes = Vec::from_iter(map.deferred_changes().filter(|(_, [old, new])| old != new));
                prop_assert_eq!(changes.len(), plain.changes_from(&before).len());
                for (key, values) in changes {
                    prop_assert_eq!(values, [before.get(&key), plain.get(&key)]);
                }
                prop_assert_eq!(map.settle(|left, right| (right(), left()).0), roots);
                prop_assert_eq!((map.root(), map.highest()), (plain.root(), plain.highest()));
            }
        }
    }
}

//! Many edits of a map at once, with its root after each.
//!
//! An edit waits for memory at each level of its path, and then hashes that path. But the halves of a
//! subtree are independent: each can make its own edits in order, on a core of its own, and their parent
//! needs only the hashes that they went through.

use std::collections::HashMap;
use std::sync::Arc;

use super::trie::BRANCH_ROWS_ABOVE;
use super::{Edits, Link, MapValue, MerkleMap, Node, Share, bits, branch_hash, path_of};
use crate::{Hash, PublicKey};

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
    value: Option<V>,
}

impl<V> Deferred<V> {
    /// The value of `key`, unless only the trie can tell.
    pub(super) fn get(&self, key: &PublicKey) -> Option<Option<&V>> {
        let edit = self.keys.get(key)?.last_edit;
        Some(edit.and_then(|at| self.edits[at].value.as_ref()))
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
        let found = Link::find(keys.iter().map(|key| (&self.root, path_of(key), key)));
        for (key, _) in keys.iter().zip(found).filter(|(_, row)| row.is_none()) {
            deferred.keys.entry(*key).or_insert(Known { is_in_trie: false, last_edit: None });
        }
    }

    /// Sets or removes `key`.
    pub(super) fn edit(&mut self, key: PublicKey, value: Option<V>) {
        let (is_set, edit) = (value.is_some(), Edit { key, path: path_of(&key), value });
        let mut was_there = self.deferred.is_some() && self.contains(&key);
        match &mut self.deferred {
            Some(deferred) => {
                let first = Known { is_in_trie: was_there, last_edit: None };
                deferred.keys.entry(key).or_insert(first).last_edit = Some(deferred.edits.len());
                deferred.edits.push(edit);
            }
            None => was_there = self.root.edit(edit, 0),
        }
        self.len = self.len + u64::from(is_set) - u64::from(was_there);
    }

    /// The rows of `share` that deferred edits have set.
    pub(super) fn deferred_in(&self, share: Share) -> impl Iterator<Item = (PublicKey, V)> {
        let edits = self.deferred.iter().flat_map(|deferred| &deferred.edits);
        edits
            .filter(move |it| share.has(&it.path))
            .filter_map(|it| Some((it.key, self.get(&it.key)?)))
    }

    /// Each key that has a deferred edit, with its value before all those and after them.
    pub(crate) fn deferred_changes(&self) -> impl Iterator<Item = (PublicKey, [Option<V>; 2])> {
        self.deferred.iter().flat_map(|deferred| {
            deferred.edits.iter().enumerate().filter_map(|(at, Edit { key, value, .. })| {
                let known = Some(deferred.keys[key]).filter(|it| it.last_edit == Some(at))?;
                let before = known.is_in_trie.then(|| Some(self.row(key)?.value())).flatten();
                Some((*key, [before, value.clone()]))
            })
        })
    }
}

impl<V: MapValue + Send + Sync> MerkleMap<V> {
    /// Makes the deferred edits. Returns the root before them, and after each.
    pub(crate) fn settle(&mut self, both: Both) -> Vec<Hash> {
        let edits = self.deferred.take().map_or(Vec::new(), |deferred| deferred.edits);
        [self.root.hash]
            .into_iter()
            .chain(self.root.edit_all(Vec::from_iter(&edits), 0, both))
            .collect()
    }

    /// Whether each of `keys` had a value that `fits`, before any deferred edit.
    pub(crate) fn had_all(&self, keys: &[PublicKey], fits: fn(&V) -> bool, both: Both) -> bool {
        if keys.len() <= 4 * JOB_ROWS {
            return Self::count_found(keys.iter().map(|key| (self, key)), |it| fits(&it))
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
    fn edit(&mut self, Edit { key, path, value }: Edit<V>, depth: usize) -> bool {
        let mut edits = Edits::default();
        edits.push(&key, path, value);
        self.put(edits.leaves().next().as_slice(), depth) > 0
    }
}

impl<V: MapValue + Send + Sync> Link<V> {
    /// Returns its hash after each edit.
    fn edit_all(&mut self, edits: Vec<&Edit<V>>, depth: usize, both: Both) -> Vec<Hash> {
        let removals = edits.iter().filter(|edit| edit.value.is_none()).count();
        let is_divided =
            edits.len() > JOB_ROWS && self.rows().nth(removals + BRANCH_ROWS_ABOVE).is_some();
        // With that many rows it is a branch throughout.
        let (Node::Branch(halves), true) = (&mut self.node, is_divided) else {
            Self::warm(edits.iter().map(|edit| (&*self, edit.path)), depth);
            let make = |edit: &Edit<V>| {
                self.edit(edit.clone(), depth);
                self.hash
            };
            return edits.into_iter().map(make).collect();
        };
        let sides = Vec::from_iter(edits.iter().map(|edit| bits(&edit.path, depth, 1)));
        let mut edits: (Vec<_>, Vec<_>) =
            edits.into_iter().partition(|it| bits(&it.path, depth, 1) == 0);
        let halves = Arc::make_mut(halves);
        let [left, right] = &mut *halves;
        let (mut now, mut hashes) = ([left.hash, right.hash], (Vec::new(), Vec::new()));
        both(
            &mut || hashes.0 = left.edit_all(std::mem::take(&mut edits.0), depth + 1, both),
            &mut || hashes.1 = right.edit_all(std::mem::take(&mut edits.1), depth + 1, both),
        );
        (_, self.rank, self.bytes) = Self::summary(halves);
        let mut hashes = [hashes.0, hashes.1].map(Vec::into_iter);
        let step = |side: usize| {
            now[side] = hashes[side].next().expect("each edit has one");
            self.hash = branch_hash(&now[0], &now[1]);
            self.hash
        };
        sides.into_iter().map(step).collect()
    }
}

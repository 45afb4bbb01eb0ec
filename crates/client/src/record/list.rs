//! The record's order, its bounds, and the merge of two processes' copies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use guildhall_protocol::{Addressed, Content, Entry, Hash};
use serde::{Deserialize, Serialize};

use super::item::{Outgoing, Status};
use super::kinds::Kind;

/// How many of its last ids an outbox remembers. As many items may wait, and as many have failed.
pub const OUTBOX_ITEMS_MAX: usize = 1024;
/// How many of the last writes of each [`Kind`] can be repeated, and their size together.
const KEPT_MAX: usize = 256;
const KEPT_REMOVALS_MAX: usize = 1024;
const KEPT_BYTES_MAX: usize = 256 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    /// In order.
    items: Vec<Arc<Outgoing>>,
    /// Every item that has made way had a lower number.
    made_way: u64,
}

impl Record {
    pub fn all(&self) -> &[Arc<Outgoing>] {
        &self.items
    }

    /// The outbox's item with this id.
    pub fn get(&self, id: &str) -> Option<&Arc<Outgoing>> {
        self.items.iter().find(|it| it.key() == (false, id))
    }

    pub fn find(&self, author_hash: Hash) -> Option<&Arc<Outgoing>> {
        self.items.iter().rfind(|it| it.author_hash == author_hash)
    }

    /// The write that `entry` retracts.
    pub fn retracted_by(&self, entry: &Entry) -> Option<&Arc<Outgoing>> {
        let Content::Retract { salt_hash, .. } = entry.content else { return None };
        self.find(Entry::author_hash(entry.author, salt_hash))
    }

    /// What has become of `item`.
    pub fn latest(&self, item: &Outgoing) -> Option<Arc<Outgoing>> {
        self.items.iter().rfind(|it| it.key() == item.key()).cloned()
    }

    /// Adds to the outbox, and says whether there was room.
    pub fn add(&mut self, id: &str, draft: Addressed) -> bool {
        let outbox = || self.items.iter().filter(|it| !it.is_plain);
        let waiting = outbox().filter(|it| it.status == Status::Waiting).count();
        let has_room =
            outbox().filter(|it| it.has_failed()).count().max(waiting) < OUTBOX_ITEMS_MAX;
        if has_room {
            self.push(Outgoing::new(Some(id), draft));
            self.trim();
        }
        has_room
    }

    pub(super) fn push(&mut self, item: Outgoing) -> Arc<Outgoing> {
        let item = Arc::new(Outgoing { number: self.end(), ..item });
        self.items.push(item.clone());
        item
    }

    fn end(&self) -> u64 {
        self.items.last().map_or(0, |last| last.number + 1).max(self.made_way)
    }

    /// Does nothing if the item is no longer `from`, since the change was then decided on old knowledge.
    pub fn change(&mut self, from: &Arc<Outgoing>, change: impl FnOnce(&mut Outgoing)) {
        if let Some(item) = self.items.iter_mut().rfind(|it| Arc::ptr_eq(it, from)) {
            apply(item, change);
        }
    }

    pub(super) fn change_all(
        &mut self,
        is_wanted: impl Fn(&Outgoing) -> bool,
        change: impl Fn(&mut Outgoing),
    ) {
        self.items.iter_mut().filter(|it| is_wanted(it)).for_each(|it| apply(it, &change));
    }

    /// `base` is what this process had when it last loaded or stored the record.
    pub fn merge(&mut self, stored: &Self, base: &Self) {
        let before = BTreeSet::from_iter(base.items.iter().map(|it| it.author_hash));
        let mut all = BTreeMap::from_iter(stored.items.iter().map(|it| (it.key(), it.clone())));
        let mut number = stored.end();
        for ours in &self.items {
            let item = match all.get(&ours.key()) {
                Some(kept) => ours.merged(kept),
                // What is yet to be stored goes behind all that is.
                None if !before.contains(&ours.author_hash) => {
                    number = ours.number.max(number) + 1;
                    Outgoing { number: number - 1, ..Outgoing::clone(ours) }
                }
                // What has made way in the store no longer waits, whatever this process last knew of it.
                None if ours.number < stored.made_way => continue,
                None => Outgoing::clone(ours),
            };
            all.insert(ours.key(), if item == **ours { ours.clone() } else { item.into() });
        }
        self.items = all.into_values().collect();
        self.items.sort_by_key(|it| it.number);
        self.made_way = self.made_way.max(stored.made_way);
        self.trim();
    }

    /// The oldest make way, but no item of the outbox's that waits or has failed.
    pub fn trim(&mut self) {
        // For each kind, and last for the plain writes that are not known to have landed.
        let (mut used, mut ids) = ([(0, 0); 4], 0);
        let mut stays = |item: &mut Arc<Outgoing>| {
            ids += usize::from(!item.is_plain);
            let is_erasing = item.status == Status::Waiting && item.is_erasure();
            if is_erasing || !item.is_plain && (item.status == Status::Waiting || item.has_failed())
            {
                return true;
            }
            let (room, most) = match item.kind {
                _ if item.landings.is_empty() && item.status != Status::Lost => {
                    (&mut used[3], KEPT_MAX)
                }
                Kind::Removal => (&mut used[item.kind as usize], KEPT_REMOVALS_MAX),
                kind => (&mut used[kind as usize], KEPT_MAX),
            };
            *room = (room.0 + 1, room.1 + item.size_bytes());
            if if item.is_plain { room.0 > most } else { ids > OUTBOX_ITEMS_MAX } {
                self.made_way = self.made_way.max(item.number + 1);
                return false;
            }
            let is_too_large = item.size_bytes() > 0 && room.1 > KEPT_BYTES_MAX;
            if item.addressed.is_some() && (room.0 > most || is_too_large) {
                Arc::make_mut(item).forget_content();
            }
            true
        };
        self.items.reverse();
        self.items.retain_mut(&mut stays);
        self.items.reverse();
    }
}

fn apply(item: &mut Arc<Outgoing>, change: impl FnOnce(&mut Outgoing)) {
    let mut changed = Outgoing::clone(item);
    change(&mut changed);
    if changed != **item {
        // Later items may now go ahead, so no process that has missed this may sign it.
        if item.status == Status::Waiting && changed.has_failed() {
            changed.signings += 1;
        }
        // So no changes before it make a signing outrank one that is stored, and may have left.
        changed.changes = if changed.signings > item.signings { 0 } else { item.changes + 1 };
        *item = changed.into();
    }
}

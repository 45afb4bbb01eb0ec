//! Which of a stream's slots hold a [name or a topic](crate::Cover), and what a purge takes of them.
//!
//! A text is *in use* while a row or the settings show it, and *former* from then until a purge
//! covers its slot. A purge strips the former ones in its ranges, and those in use that it names singly.

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use serde::{Deserialize, Serialize};

use crate::NameUser;
use crate::name_users::NameUsers;

/// It follows from the stream's entries, and no root covers it. Cloning is cheap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Names {
    /// Whose name each slot holds, of those in use. See [`Self::index`].
    #[serde(skip)]
    pub(crate) users: NameUsers,
    /// The slots that hold only former texts.
    pub former: OrdMap<u64, ()>,
    /// The purge that each replayed slot was said to be stripped by, and that slot, until the purge comes.
    pub awaited: OrdMap<(u64, u64), ()>,
    /// The slots that purges have stripped, each with its purge, until their holder takes them.
    #[serde(skip)]
    pub(crate) stripped: OrdMap<u64, u64>,
}

impl Names {
    /// Completes one that was stored, from the named rows of its roster, which are sorted.
    pub fn index(&mut self, named: &[NameUser]) {
        self.users = NameUsers::of(named);
    }

    /// Drops what was awaited before `position`. A refill may be sent a slot whose purge then comes
    /// by the log. That a replayed purge comes where it was said to is [`crate::Owed`]'s to check.
    pub(crate) fn forget_awaited_before(&mut self, position: u64) {
        while let Some(&(row, ())) = self.awaited.get_min().filter(|it| it.0.0 < position) {
            self.awaited.remove(&row);
        }
    }

    /// How many rows it has, each for a position or for a run of names in use.
    pub fn rows(&self) -> usize {
        self.users.counts().1 + self.former.len() + self.awaited.len()
    }

    /// How many names are in use.
    pub fn in_use(&self) -> usize {
        self.users.counts().0
    }

    /// The slots whose text `old`, an earlier version, had in a row or as a former one, and this has not.
    pub fn dropped_since<'a>(&'a self, old: &'a Self) -> impl Iterator<Item = u64> {
        let released = old.users.beyond(&self.users);
        let purged = released.filter(|slot| !self.former.contains_key(slot));
        purged.chain(old.former.diff(&self.former).filter_map(removed))
    }

    /// The slots whose name is in use, and was not in `old`.
    pub fn added_since<'a>(&'a self, old: &'a Self) -> impl Iterator<Item = u64> {
        self.users.beyond(&old.users)
    }
}

fn removed<V>(item: DiffItem<'_, '_, u64, V>) -> Option<u64> {
    if let DiffItem::Remove(slot, _) = item { Some(*slot) } else { None }
}

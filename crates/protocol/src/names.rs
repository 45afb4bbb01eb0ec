//! Which of a stream's slots hold a [name or a topic](crate::Cover), and what a purge takes of them.
//!
//! A text is *in use* while a row or the settings show it, and *former* from then until a purge
//! covers its slot. A purge strips the former ones in its ranges, and those in use that it names singly.

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use serde::{Deserialize, Serialize};

use crate::name_users::NameUsers;
use crate::{
    Class, Content, Entry, Member, NameUser, Positions, PublicKey, ReplayError, Settings, Share,
    State,
};

/// It follows from the stream's entries, and no root covers it. Cloning is cheap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Names {
    /// Whose name each slot holds, of those in use. See [`Self::index`].
    #[serde(skip)]
    users: NameUsers,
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

impl State {
    /// The rows whose present names were set at `positions`, in that order.
    pub fn named_in(&self, positions: Positions) -> Vec<(PublicKey, Member)> {
        let mut rows = Vec::new();
        for some in Vec::from_iter(self.names.users.range(positions)).chunks(crate::JOB_ROWS) {
            self.roster.warm_shares(some.iter().map(|(_, share)| *share));
            rows.extend(some.iter().filter_map(|(at, share)| self.named_among(*share, *at)));
        }
        rows
    }

    pub(crate) fn named_at(&self, position: u64) -> Option<(PublicKey, Member)> {
        self.named_among(self.names.users.get(position)?, position)
    }

    fn named_among(&self, share: Share, position: u64) -> Option<(PublicKey, Member)> {
        self.roster.find_in(share, |row| row.naming.is_some_and(|it| it.position == position))
    }

    /// Whether a row or the settings show the text of the slot at `position`.
    pub fn uses_text_at(&self, position: u64) -> bool {
        self.names.users.get(position).is_some()
            || self.settings.is_named_at(position)
            || self.channels.is_named_at(position)
    }

    /// Whether the slot at `position` holds a text that a purge can strip.
    pub fn has_text_at(&self, position: u64) -> bool {
        self.uses_text_at(position) || self.names.former.contains_key(&position)
    }

    /// A creation has two texts, and stays whole while either is in use.
    pub(crate) fn release(&mut self, position: u64) {
        if !self.uses_text_at(position) {
            self.names.former.insert(position, ());
        }
    }

    pub(crate) fn set_settings(&mut self, settings: Settings) {
        let old = std::mem::replace(&mut self.settings, settings.into());
        old.namings.iter().flatten().for_each(|it| self.release(it.position));
    }

    /// Takes `entry`, which is allowed, after it has changed the settings and before the roster.
    pub(crate) fn note_names(&mut self, entry: &Entry, position: u64) {
        let (content, author) = (&entry.content, entry.author);
        let renamed = (content.names_author() && content.changes_profile()).then_some(author);
        if let Some(old) = entry.removes().or(renamed).and_then(|it| self.roster.get(&it)?.naming) {
            self.names.users.set(old.position, None);
            self.release(old.position);
        }
        if content.names_author() && entry.author_naming(position).is_some() {
            self.names.users.set(position, Some(&author));
        }
        // An expiry takes none, or a stream with a retention would rewrite its stored roster all day.
        if content.class() != Class::Purge || matches!(content, Content::Expire { .. }) {
            return;
        }
        for single in content.singles(&self.settings.jumps) {
            if let Some((user, _)) = self.named_at(single) {
                self.names.users.set(single, None);
                self.roster.update(&user, |member| member.clear_name());
                self.release(single);
            } else if self.channels.clear_name(single) {
                self.release(single);
            }
        }
        // Its longer ranges may stand for an expiry.
        let spares = matches!(content, Content::Missing { .. }) && entry.version >= crate::FORMAT_4;
        for range in content
            .purged(&self.settings.jumps)
            .iter()
            .filter(|it| !spares || it.start + 1 == it.end)
        {
            while let Some(&slot) = self.names.former.range(range.clone()).next().map(|it| it.0) {
                self.names.former.remove(&slot);
                self.names.stripped.insert(slot, position);
            }
        }
    }

    /// Holds a recorded commit to what earlier slots said of it, once it is folded. `purge` is the
    /// one that it names, if it is stripped. Otherwise a copy could lack a name that must be served.
    pub(crate) fn settle_names(
        &mut self,
        (entry, position): (&Entry, u64),
        purge: Option<u64>,
    ) -> Result<(), ReplayError> {
        self.names.awaited.extend(purge.map(|purge| ((purge, position), ())));
        while let Some(&((due, slot), ())) =
            self.names.awaited.get_min().filter(|it| it.0.0 <= position)
        {
            self.names.awaited.remove(&(due, slot));
            if self.has_text_at(slot) || matches!(entry.content, Content::Expire { .. }) {
                return Err(ReplayError::Unjustified(slot));
            }
        }
        Ok(())
    }
}

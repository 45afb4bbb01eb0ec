//! Which of a stream's slots hold a [name or a topic](crate::Cover), and what a purge takes of them.
//!
//! A text is *in use* while a row or the settings show it, and *former* from then until a purge
//! covers its slot. A purge strips the former ones in its ranges, and those in use that it names singly.

use imbl::OrdMap;
use imbl::ordmap::DiffItem;
use serde::{Deserialize, Serialize};

use crate::{Class, Content, Entry, Member, Positions, PublicKey, ReplayError, Settings, State};

/// It follows from the stream's entries, and no root covers it. Cloning is cheap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Names {
    /// Whose name each slot holds, of those in use. See [`Self::index`].
    #[serde(skip)]
    users: OrdMap<u64, PublicKey>,
    /// The slots that hold only former texts.
    pub former: OrdMap<u64, ()>,
    /// The purge that each replayed slot was said to be stripped by, and that slot, until the purge comes.
    pub awaited: OrdMap<(u64, u64), ()>,
    /// The slots that purges have stripped, each with its purge, until their holder takes them.
    #[serde(skip)]
    pub(crate) stripped: OrdMap<u64, u64>,
}

impl Names {
    /// Completes one that was stored, from the rows of its roster.
    pub fn index<'a>(&mut self, roster: impl Iterator<Item = (&'a PublicKey, &'a Member)>) {
        let named = roster.filter_map(|(user, member)| Some((member.naming?.position, *user)));
        // A tree grows several times faster in order.
        let mut named = Vec::from_iter(named);
        named.sort_unstable_by_key(|(position, _)| *position);
        self.users = named.into_iter().collect();
    }

    /// Drops what was awaited before `position`. A refill may be sent a slot whose purge then comes
    /// by the log. That a replayed purge comes where it was said to is [`crate::Owed`]'s to check.
    pub(crate) fn forget_awaited_before(&mut self, position: u64) {
        while let Some(&(row, ())) = self.awaited.get_min().filter(|it| it.0.0 < position) {
            self.awaited.remove(&row);
        }
    }

    /// How many positions it holds.
    pub fn rows(&self) -> usize {
        self.users.len() + self.former.len() + self.awaited.len()
    }

    /// The slots whose text `old`, an earlier version, had in a row or as a former one, and this has not.
    pub fn dropped_since<'a>(&'a self, old: &'a Self) -> impl Iterator<Item = u64> {
        let released = old.users.diff(&self.users).filter_map(removed);
        let purged = released.filter(|slot| !self.former.contains_key(slot));
        purged.chain(old.former.diff(&self.former).filter_map(removed))
    }

    /// The slots whose name is in use, and was not in `old`.
    pub fn added_since<'a>(&'a self, old: &'a Self) -> impl Iterator<Item = u64> {
        self.users.diff(&old.users).filter_map(removed)
    }

    /// Those whose present names were set at `positions`.
    pub fn users_in(&self, positions: Positions) -> impl Iterator<Item = &PublicKey> {
        self.users.range(positions).map(|(_, user)| user)
    }
}

fn removed<V>(item: DiffItem<'_, '_, u64, V>) -> Option<u64> {
    if let DiffItem::Remove(slot, _) = item { Some(*slot) } else { None }
}

impl State {
    /// Whether a row or the settings show the text of the slot at `position`.
    pub fn uses_text_at(&self, position: u64) -> bool {
        self.names.users.contains_key(&position)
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
            self.names.users.remove(&old.position);
            self.release(old.position);
        }
        if content.names_author() && entry.author_naming(position).is_some() {
            self.names.users.insert(position, author);
        }
        // An expiry takes none, or a stream with a retention would rewrite its stored roster all day.
        if content.class() != Class::Purge || matches!(content, Content::Expire { .. }) {
            return;
        }
        for single in content.singles(&self.settings.jumps) {
            if let Some(user) = self.names.users.remove(&single) {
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

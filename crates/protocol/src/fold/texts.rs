//! What an entry does to the stream's [names](crate::Names).

use crate::{Class, Content, Entry, Member, Positions, PublicKey, Settings, Share, State};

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
}

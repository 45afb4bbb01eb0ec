//! The fold: who may write what, and what it does to a stream's state.

mod certify;
mod channel;
mod effects;
mod place;
mod rates;
mod rights;
mod standings;
mod stays;
mod texts;
mod timeouts;

pub(crate) use self::place::{Citation, Place};
use crate::refusal::require;
use crate::{Authorship, Class, Content, Counter, Entry, Facts, Refusal, Settings, State, Time};

impl State {
    /// Applies `entry`, whose signatures hold. A refusal leaves the state as it was.
    pub(crate) fn fold(&mut self, entry: &Entry, place: &Place<'_>) -> Result<(), Refusal> {
        entry.check_form(place.time)?;
        let lent = match place.citation {
            Some(citation) => Some(self.authorize_in_channel(entry, place, citation)?),
            None => self.authorize(entry, place).map(|()| None)?,
        };
        // After the author's rights, or the refusal would tell a stranger that the circle exists.
        let fits = match entry.content {
            Content::Create { .. } | Content::BeginChannel(_) => true,
            Content::Loss { .. } => entry.version == self.settings.format.max(crate::FORMAT_3),
            Content::Missing { .. } | Content::Jump { .. } if entry.version == crate::FORMAT_4 => {
                true
            }
            Content::Upgrade => entry.version == self.settings.format + 1,
            _ if entry.content.is_by_authority() => entry.version == self.settings.format,
            _ => self.settings.takes(entry.version),
        };
        require(fits, Refusal::Misplaced)?;
        if !entry.content.is_by_authority() {
            self.check_key(&entry.author, entry.keys())?;
        }
        if let Some(named) = entry.annex.turn.filter(|_| entry.content.takes_turn()) {
            let turn = self.turn(&entry.author);
            require(named == turn, Refusal::WrongTurn(turn))?;
        }
        let settings = self.settings_after(entry, place.position);
        require(settings.as_ref().is_none_or(Settings::within_limits), Refusal::TooLarge)?;
        self.meter(entry, place.time, place.cited, (place.counter, lent))
            .map_err(|it| place.told(entry, it))?;
        self.note_channels(entry, place.tip.group(), (place.position, place.time));
        if let Some(settings) = settings {
            self.set_settings(settings);
        }
        if let Some((user, member)) = self.update_maps(entry, place.position, place.time) {
            self.roster.insert(user, member);
        }
        Ok(())
    }

    /// Guesses the state after some entries, each with its position, time and cited slot, by
    /// taking them all as allowed.
    /// Runs of new members enter the roster together, which is several times cheaper
    /// than the fold. It vouches for nothing until its roots are found to be the fold's.
    pub fn skim<'a>(
        &mut self,
        group: crate::GroupId,
        entries: impl Iterator<Item = (u64, Time, &'a Entry, Option<Facts>)>,
    ) {
        let mut admitted = Vec::new();
        for (position, time, entry, cited) in entries {
            let _ = self.meter(entry, time, cited, (Counter::Auditor, None));
            if entry.content.class() == Class::Message {
                continue;
            }
            let needs_no_row = matches!(
                entry.content,
                Content::Join { .. } | Content::Add { .. } | Content::Set(_)
            );
            if !needs_no_row {
                self.roster.merge(admitted.drain(..).collect());
            }
            self.note_channels(entry, group, (position, time));
            let settings = self.settings_after(entry, position);
            if let Some(settings) = settings.filter(Settings::within_limits) {
                self.set_settings(settings);
            }
            admitted.extend(self.update_maps(entry, position, time));
        }
        self.roster.merge(admitted.into_iter().collect());
    }

    /// [`Self::fold`] for a message whose form has been checked: while the rules let all
    /// post, any member with no timeout may write one, and it changes nothing.
    pub(crate) fn fold_message(
        &self,
        Authorship { version, author, keys }: Authorship,
    ) -> Result<(), Refusal> {
        let is_current = |row: &crate::Member| match keys.number {
            0 => row.has_first_key(),
            _ => self.keys(&author).admit(keys),
        };
        require(self.roster.get(&author).as_ref().is_some_and(is_current), Refusal::NoAccess)?;
        require(self.settings.takes(version), Refusal::Misplaced)
    }

    fn settings_after(&self, entry: &Entry, position: u64) -> Option<Settings> {
        let settings = self.settings.after(entry, position)?;
        let creates = matches!(entry.content, Content::Create { .. } | Content::BeginChannel(_));
        Some(if creates { Settings { format: entry.version, ..settings } } else { settings })
    }
}

//! Names and topics that can be erased. From format 3 on, whatever is hashed or signed holds a salted
//! hash of such a text, so the text and its salt can go while every hash still verifies.
//!
//! An entry, a row and the settings are each hashed in their *stripped* form: with each text empty,
//! and its hash in the place of its salt.

use crate::content::texts;
use crate::{Content, Cover, Entry, FORMAT_3, Member, Naming, Profile, Setting};

impl Entry {
    /// Whether each text has its cover, and all or none are stripped.
    pub(crate) fn covers_fit(&self) -> bool {
        let (covers, is_stripped) = (&self.annex.covers, self.is_stripped());
        let texts = || texts!(&self.content).filter(|_| self.version >= FORMAT_3);
        let fits = |(text, cover): (&String, &Option<Cover>)| {
            text.is_empty() == (cover.is_none() || is_stripped)
                && cover.is_none_or(|it| it.is_stripped() == is_stripped)
        };
        texts().count() == covers.len() && texts().zip(covers).all(fits)
    }

    /// Whether it is a message, or holds its author's name and no other text, in a form that can go.
    pub fn is_authors_text(&self) -> bool {
        match self.content {
            Content::Message { .. } => true,
            _ => {
                self.content.names_author()
                    && matches!(self.annex.covers[..], [Some(Cover::Salt(_))])
            }
        }
    }

    /// Whether it holds text that no purge takes: an application key, or a name or a topic from
    /// before format 3.
    pub fn has_lasting_text(&self) -> bool {
        matches!(self.content, Content::Set(Setting::Key { .. }))
            || self.version < FORMAT_3 && texts!(&self.content).any(|text| !text.is_empty())
    }

    /// That of the stream's name or topic, or of a channel's name, if this entry sets one at `position`.
    pub(crate) fn setting_naming(&self, position: u64) -> Option<Naming> {
        Some(Naming { position, cover: (*self.annex.covers.first()?)? })
    }

    /// That of the author's name, if this entry [sets it](Content::names_author) at `position`.
    pub(crate) fn author_naming(&self, position: u64) -> Option<Naming> {
        Some(Naming { position, cover: (*self.annex.covers.last()?)? })
    }
}

impl Member {
    /// Takes whatever `entry`, at `position`, says of its author's name and home.
    pub fn take_on(&mut self, entry: &Entry, position: u64) {
        self.profile.take_on(&entry.content);
        if entry.content.names_author() {
            self.naming = entry.author_naming(position);
        }
    }
}

impl Profile {
    /// Takes whatever `content` says of its author's name and home.
    pub fn take_on(&mut self, content: &Content) {
        match content {
            Content::Create { profile, .. }
            | Content::Join { profile, .. }
            | Content::SetProfile(profile) => self.clone_from(profile),
            Content::SetName(name) => self.name.clone_from(name),
            Content::SetHome(home) => self.home = *home,
            _ => {}
        }
    }
}

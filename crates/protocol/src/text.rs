//! Names and topics that can be erased. From format 3 on, whatever is hashed or signed holds a salted
//! hash of such a text, so the text and its salt can go while every hash still verifies.
//!
//! An entry, a row and the settings are each hashed in their *stripped* form: with each text empty,
//! and its hash in the place of its salt.

use serde::{Deserialize, Serialize};

use crate::ChannelChange::{Create, Rename};
use crate::{
    Content, Entry, FORMAT_3, Hash, Member, Profile, Salt, SecretKey, Setting, Settings, Tag,
    Tagged, hash,
};

/// What rides with a text that is not empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cover {
    /// The text is there. Without this, its hash could be matched against guesses.
    Salt(Salt),
    /// It has been stripped.
    Hash(Hash),
}

impl Cover {
    pub(crate) fn strip(&mut self, text: &mut String) {
        if let Self::Salt(salt) = *self {
            *self = Self::Hash(hash(Tag::Text, &(salt, std::mem::take(text))));
        }
    }

    pub(crate) fn is_stripped(self) -> bool {
        matches!(self, Self::Hash(_))
    }
}

/// Where a name or a topic in the state came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Naming {
    /// The commit that set it.
    pub position: u64,
    /// As in that commit's entry.
    pub cover: Cover,
}

/// The texts of a content, in the order of their covers. The author's own name is last.
macro_rules! texts {
    ($content:expr) => {
        match $content {
            Content::Create { name, profile: Profile { name: own, .. }, .. } => {
                [Some(name), Some(own)]
            }
            Content::Join { profile: Profile { name, .. }, .. }
            | Content::SetProfile(Profile { name, .. })
            | Content::SetName(name)
            | Content::Channel(Create { name, .. } | Rename { name, .. })
            | Content::Set(Setting::Name(name) | Setting::Topic(name)) => [Some(name), None],
            _ => [None, None],
        }
        .into_iter()
        .flatten()
    };
}

impl Content {
    /// Its [covers](crate::Annex::covers), given the salt of each by its index.
    pub fn covers(&self, salt: impl Fn(u8) -> Salt) -> Vec<Option<Cover>> {
        let cover =
            |(index, text): (u8, &String)| (!text.is_empty()).then(|| Cover::Salt(salt(index)));
        (0..).zip(texts!(self)).map(cover).collect()
    }

    /// Whether it sets its author's name.
    pub fn names_author(&self) -> bool {
        !matches!(self, Self::Set(_) | Self::Channel(_)) && texts!(self).next().is_some()
    }

    /// The positions that this purge names one by one. A name that is in use goes only so: a purge
    /// of a range, such as a wave of spam, must not take those of all who joined meanwhile.
    pub fn named_singly(&self) -> Vec<u64> {
        let ranges =
            if matches!(self, Self::Expire { .. }) { <_>::default() } else { self.named() };
        ranges.iter().filter(|it| it.end.wrapping_sub(it.start) == 1).map(|it| it.start).collect()
    }

    /// Their indexes, in a stream with these `jumps`.
    pub fn singles(&self, jumps: &crate::Jumps) -> Vec<u64> {
        self.named_singly().into_iter().map(|position| jumps.index_of(position)).collect()
    }
}

impl Entry {
    /// Nobody but `author` can guess these, although the entry's own salt stays public.
    pub(crate) fn new_covers(&self, author: &SecretKey) -> Vec<Option<Cover>> {
        let salt = |index: u8| {
            let secret = hash(Tag::TextSalt, &(author.seed(), self.salt, index));
            std::array::from_fn(|at| secret.0[at])
        };
        if self.version < FORMAT_3 { Vec::new() } else { self.content.covers(salt) }
    }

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

    /// Whether its names or its topic have been taken out.
    pub fn is_stripped(&self) -> bool {
        self.annex.covers.iter().flatten().any(|cover| cover.is_stripped())
    }

    /// The entry without its names or its topic, if it holds any that can go. Its hashes are the same.
    pub fn stripped(&self) -> Option<Self> {
        self.annex.covers.iter().flatten().find(|cover| !cover.is_stripped())?;
        let mut entry = self.clone();
        for (text, cover) in texts!(&mut entry.content).zip(&mut entry.annex.covers) {
            cover.iter_mut().for_each(|cover| cover.strip(text));
        }
        Some(entry)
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

    /// What a purge of the commit that named them does.
    pub fn clear_name(&mut self) {
        (self.profile.name, self.naming) = (String::new(), None);
    }

    /// Whether the name is missing. No row that a reader is shown is so.
    pub fn is_stripped(&self) -> bool {
        self.naming.is_some_and(|it| it.cover.is_stripped())
    }
}

impl Settings {
    fn texts_mut(&mut self) -> [(&mut String, &mut Option<Naming>); 2] {
        let [name, topic] = &mut self.namings;
        [(&mut self.name, name), (&mut self.topic, topic)]
    }

    /// Whether the name or the topic is missing. No settings that a reader is shown are so.
    pub fn is_stripped(&self) -> bool {
        self.namings.iter().flatten().any(|it| it.cover.is_stripped())
    }

    /// Whether the name or the topic was set at `position`.
    pub fn is_named_at(&self, position: u64) -> bool {
        self.namings.iter().flatten().any(|it| it.position == position)
    }

    /// Takes out what was set at `position`. Their hash stays the same.
    pub(crate) fn strip_at(&mut self, position: u64) {
        for (text, naming) in self.texts_mut() {
            let set_there = naming.as_mut().filter(|it| it.position == position);
            set_there.into_iter().for_each(|it| it.cover.strip(text));
        }
    }

    /// These settings after a purge, if it takes their name or their topic.
    pub(crate) fn purged_by(&self, purge: &Content) -> Option<Self> {
        let singles = purge.singles(&self.jumps);
        singles.iter().find(|position| self.is_named_at(**position))?;
        let mut settings = self.clone();
        for (text, naming) in settings.texts_mut() {
            if naming.take_if(|it| singles.contains(&it.position)).is_some() {
                *text = String::new();
            }
        }
        Some(settings)
    }
}

impl Tagged for Settings {
    const TAG: Tag = Tag::Settings;

    fn digest(&self) -> Hash {
        // A copy of all but the keys, which may be many.
        let (name, topic, losses) = (self.name.clone(), self.topic.clone(), self.losses.clone());
        let (keys, extensions, jumps) =
            (<_>::default(), self.extensions.clone(), self.jumps.clone());
        let mut stripped = Self { name, topic, losses, jumps, keys, extensions, ..*self };
        for (text, naming) in stripped.texts_mut() {
            naming.iter_mut().for_each(|it| it.cover.strip(text));
        }
        hash(Self::TAG, &stripped.with_keys_of(self))
    }
}

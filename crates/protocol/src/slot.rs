//! A stream's positions: what is sent for each, and what its id is the hash of.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{decode_prefix, encode_into, hash_parts};
use crate::{
    Annex, Class, CommitId, DecodeError, Entry, FORMAT_3, GroupId, Hash, Index, Keys, PublicKey,
    RootChange, StreamId, Tag, Tagged, Time, decode,
};

/// What cannot be recomputed of one position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub enum Slot {
    /// A commit with its entry.
    Full {
        /// When it was committed.
        time: Time,
        /// What was committed.
        entry: Entry,
        /// The parts of the state root that it changed.
        changes: Vec<RootChange>,
    },
    /// A message that has been purged.
    Withheld {
        /// When it was committed.
        time: Time,
        /// Its author hash.
        author: Hash,
        /// Its entry hash.
        entry: Hash,
        /// Only in a channel, whose commits change its [citation](crate::Roots::citation).
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        changes: Vec<RootChange>,
        /// The position of a purge that covers it.
        purge: u64,
    },
    /// A commit whose names or topic have been purged.
    Stripped {
        /// When it was committed.
        time: Time,
        /// What was committed, [stripped](Entry::stripped).
        entry: Entry,
        /// The parts of the state root that it changed.
        changes: Vec<RootChange>,
        /// The position of a purge that covers it.
        purge: u64,
    },
}

/// A [`Slot`] as it is encoded. A withheld one with changes has a variant of its own.
#[derive(Serialize, Deserialize)]
enum Packed<E, Changes> {
    Full(Time, E, Changes),
    Withheld(Time, Hash, Hash, u64),
    Stripped(Time, E, Changes, u64),
    WithheldChanging(Time, Hash, Hash, Changes, u64),
}

impl Slot {
    fn packed(&self) -> Packed<&Entry, &[RootChange]> {
        match *self {
            Self::Full { time, ref entry, ref changes } => Packed::Full(time, entry, changes),
            Self::Withheld { time, author, entry, ref changes, purge } => {
                match changes.is_empty() {
                    true => Packed::Withheld(time, author, entry, purge),
                    false => Packed::WithheldChanging(time, author, entry, changes, purge),
                }
            }
            Self::Stripped { time, ref entry, ref changes, purge } => {
                Packed::Stripped(time, entry, changes, purge)
            }
        }
    }

    fn unpacked(packed: Packed<Entry, Vec<RootChange>>) -> Self {
        match packed {
            Packed::Full(time, entry, changes) => Self::Full { time, entry, changes },
            Packed::Withheld(time, author, entry, purge) => {
                Self::Withheld { time, author, entry, changes: Vec::new(), purge }
            }
            Packed::Stripped(time, entry, changes, purge) => {
                Self::Stripped { time, entry, changes, purge }
            }
            Packed::WithheldChanging(time, author, entry, changes, purge) => {
                Self::Withheld { time, author, entry, changes, purge }
            }
        }
    }
}

impl Serialize for Slot {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match serializer.is_human_readable() {
            true => Self::serialize(self, serializer),
            false => self.packed().serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Slot {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        match Packed::<Entry, Vec<RootChange>>::deserialize(deserializer)? {
            Packed::WithheldChanging(.., changes, _) if changes.is_empty() => {
                Err(serde::de::Error::custom("a slot has one encoding"))
            }
            packed => Ok(Self::unpacked(packed)),
        }
    }
}

/// All that the fold needs of a message whose form is right.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Authorship {
    /// Its entry's format.
    pub version: u8,
    /// Its author.
    pub author: PublicKey,
    /// What it shows of their keys.
    pub keys: Keys,
}

impl Slot {
    /// When it was committed.
    pub fn time(&self) -> Time {
        match self {
            Self::Full { time, .. } | Self::Withheld { time, .. } | Self::Stripped { time, .. } => {
                *time
            }
        }
    }

    /// The entry, unless it is withheld.
    pub fn entry(&self) -> Option<&Entry> {
        match self {
            Self::Full { entry, .. } | Self::Stripped { entry, .. } => Some(entry),
            Self::Withheld { .. } => None,
        }
    }

    /// The parts of the state root that it changed.
    pub fn changes(&self) -> &[RootChange] {
        match self {
            Self::Full { changes, .. }
            | Self::Withheld { changes, .. }
            | Self::Stripped { changes, .. } => changes,
        }
    }

    /// The purge that it names, if it is withheld or stripped.
    pub fn purge(&self) -> Option<u64> {
        match *self {
            Self::Withheld { purge, .. } | Self::Stripped { purge, .. } => Some(purge),
            Self::Full { .. } => None,
        }
    }

    /// This slot as `purge` leaves it, if it holds a name or a topic that can go.
    pub fn stripped(&self, purge: u64) -> Option<Self> {
        let (entry, changes) = (self.entry()?.stripped()?, self.changes().to_vec());
        Some(Self::Stripped { time: self.time(), entry, changes, purge })
    }

    /// What a purge that cites this slot is judged by.
    pub fn facts(&self) -> Facts {
        match self {
            Self::Full { time, entry, .. } | Self::Stripped { time, entry, .. } => {
                let author = Entry::author_hash(entry.author, entry.salt_hash());
                Facts { class: entry.content.class(), time: *time, author }
            }
            &Self::Withheld { time, author, .. } => Facts { class: Class::Message, time, author },
        }
    }

    /// This slot as `purge` leaves it, if it holds a message.
    pub fn withheld(&self, group: GroupId, stream: StreamId, purge: u64) -> Option<Self> {
        let entry = self.entry().filter(|entry| entry.content.class() == Class::Message)?;
        let hashes = entry.hashes(group, stream);
        Some(Self::Withheld {
            time: self.time(),
            author: hashes.author,
            entry: hashes.entry,
            changes: self.changes().to_vec(),
            purge,
        })
    }

    /// The part of a full slot's encoding that is its entry, given the slot's `changes`.
    pub(crate) fn entry_within<'a>(encoded: &'a [u8], changes: &[RootChange]) -> &'a [u8] {
        let after = bcs::serialized_size(changes).expect("they were decoded");
        &encoded[ENTRY_OFFSET..encoded.len() - after]
    }

    /// The time of a well-formed encoded slot, if it holds a message or is withheld. Cheaper than
    /// decoding it.
    pub fn message_time(encoded: &[u8]) -> Option<Time> {
        let is_message = matches!(encoded.first(), Some(&(WITHHELD | WITHHELD_CHANGING)))
            || holds(encoded, MESSAGE);
        time_of(encoded).filter(|_| is_message)
    }

    /// As [`Self::message_time`], and for a join too. Neither removes or changes any member.
    pub fn plain_time(encoded: &[u8]) -> Option<Time> {
        Self::message_time(encoded).or(time_of(encoded).filter(|_| holds(encoded, JOIN)))
    }

    /// The time and the encoded changes of a well-formed slot, if it holds a join.
    pub(crate) fn join_changes(encoded: &[u8]) -> Option<(Time, &[u8])> {
        // After the invite and its proof come the name, the home if there is one, the annex and the signature.
        let profile =
            encoded.get(CONTENT_OFFSET + 1 + 32 + 64..).filter(|_| holds(encoded, JOIN))?;
        let name_bytes = *profile.first().filter(|length| **length < 0x80)?;
        let (&has_home, rest) = profile.get(1 + usize::from(name_bytes)..)?.split_first()?;
        let mut rest = rest.get(32 * usize::from(has_home)..)?;
        if encoded[ENTRY_OFFSET] >= FORMAT_3 {
            (_, rest) = decode_prefix::<Annex>(rest, &mut { usize::MAX }).ok()?;
        }
        Some((time_of(encoded)?, rest.get(64..)?))
    }

    /// The author of a well-formed encoded slot, if it holds a message with an empty annex. One from
    /// an outbox, or under a later key, has more.
    #[inline]
    pub fn bare_message_author(encoded: &[u8]) -> Option<Authorship> {
        let author =
            encoded.get(AUTHOR_OFFSET..)?.first_chunk().filter(|_| holds(encoded, MESSAGE));
        let (author, content) = (PublicKey(*author?), &encoded[CONTENT_OFFSET + 1..]);
        let (_, annex) = decode_prefix::<(&[u8], &[u8])>(content, &mut 0).ok()?;
        let (version, keys) = (encoded[ENTRY_OFFSET], Keys::default());
        (version < FORMAT_3 || annex.starts_with(&EMPTY_ANNEX)).then_some(Authorship {
            version,
            author,
            keys,
        })
    }

    /// The author of a well-formed encoded slot, if it holds a join.
    pub fn joiner(encoded: &[u8]) -> Option<PublicKey> {
        let author = encoded.get(AUTHOR_OFFSET..)?.first_chunk().filter(|_| holds(encoded, JOIN));
        author.copied().map(PublicKey)
    }

    /// The purge that an encoded slot names, if any. Cheaper than decoding it.
    pub fn purge_of(encoded: &[u8]) -> Option<u64> {
        let purge = encoded
            .last_chunk()
            .filter(|_| matches!(encoded[0], WITHHELD | STRIPPED | WITHHELD_CHANGING))?;
        Some(u64::from_le_bytes(*purge))
    }
}

/// Variants of [`Slot`].
const WITHHELD: u8 = 1;

const STRIPPED: u8 = 2;

const WITHHELD_CHANGING: u8 = 3;

/// After the slot's variant and time.
const ENTRY_OFFSET: usize = 1 + 4;

/// After the entry's version.
const AUTHOR_OFFSET: usize = ENTRY_OFFSET + 1;

/// After the author, the salt and the deadline.
const CONTENT_OFFSET: usize = AUTHOR_OFFSET + 32 + 16 + 4;

/// The encoding of the default [`Annex`].
const EMPTY_ANNEX: [u8; 3] = [0; 3];

/// Variants of [`crate::Content`].
const MESSAGE: u8 = 0;

const JOIN: u8 = 2;

const PURGE: u8 = 14;

const EXPIRE: u8 = 17;

#[inline]
fn holds(encoded: &[u8], content: u8) -> bool {
    encoded.get(CONTENT_OFFSET) == Some(&content) && encoded[0] == 0
}

#[inline]
fn time_of(encoded: &[u8]) -> Option<Time> {
    encoded.get(1..)?.first_chunk().map(|time| Time::from_le_bytes(*time))
}

/// Appends `item`, preceded by its length as two little-endian bytes.
pub(crate) fn pack(packed: &mut Vec<u8>, item: &impl Serialize) {
    let start = packed.len();
    packed.extend([0; 2]);
    encode_into(packed, item);
    let size = u16::try_from(packed.len() - start - 2).expect("a valid item is under 64 KiB");
    packed[start..start + 2].copy_from_slice(&size.to_le_bytes());
}

/// Undoes [`pack`].
#[inline]
pub(crate) fn packed(mut rest: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        rest.first()?;
        let split = rest
            .split_first_chunk()
            .and_then(|(size, rest)| rest.split_at_checked(usize::from(u16::from_le_bytes(*size))));
        let item;
        (item, rest) = split.unwrap_or_default();
        Some(item)
    })
}

/// Consecutive slots, each preceded by its length as two little-endian bytes. Servers store,
/// cut and send them in this form without decoding them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slots(pub Bytes);

impl Slots {
    /// Appends `slot`, which is within the protocol's size limits, to `packed`.
    pub fn pack(packed: &mut Vec<u8>, slot: &Slot) {
        pack(packed, slot);
    }

    /// Each slot's bytes without its length. Bytes that are cut short end in an empty item,
    /// which does not decode.
    pub fn encoded(&self) -> impl Iterator<Item = &[u8]> {
        packed(&self.0)
    }

    /// Each slot.
    pub fn iter(&self) -> impl Iterator<Item = Result<Slot, DecodeError>> {
        self.encoded().map(decode)
    }

    /// The entries that need a [warrant](crate::Warrants): moderators' purges, and expiries.
    pub fn warranted(&self) -> impl Iterator<Item = Entry> {
        let purges = self.encoded().filter(|slot| holds(slot, PURGE) || holds(slot, EXPIRE));
        purges.filter_map(|slot| decode::<Slot>(slot).ok()?.entry().cloned())
    }

    /// The last [citation](crate::Roots::citation) that any of a channel's slots makes, or 0.
    pub fn last_citation(&self) -> u64 {
        let cites = |change: &RootChange| match change {
            RootChange::Citation(size) => Some(*size),
            _ => None,
        };
        let slots = Vec::from_iter(self.encoded()).into_iter().rev().flat_map(decode::<Slot>);
        slots.into_iter().find_map(|slot| slot.changes().iter().find_map(cites)).unwrap_or(0)
    }

    /// Stands for these bytes between servers.
    pub fn digest(&self) -> Hash {
        crate::hash(crate::Tag::Server, self)
    }

    /// How many slots there are.
    pub fn count(&self) -> u64 {
        self.encoded().count() as u64
    }

    /// The slots after the first `skip`, at most `take` of them, without copying.
    pub fn slice(&self, skip: u64, take: u64) -> Self {
        let mut sizes = self.encoded().map(|slot| slot.len() + 2);
        let start: usize = sizes.by_ref().take(skip as usize).sum();
        // Every slot has at least one byte, so there is no need to count that many.
        let takes_all = take >= self.0.len() as u64;
        let size: usize = if takes_all { self.0.len() } else { sizes.take(take as usize).sum() };
        Self(self.0.slice(start.min(self.0.len())..(start + size).min(self.0.len())))
    }
}

impl<'a> FromIterator<&'a Slot> for Slots {
    fn from_iter<I: IntoIterator<Item = &'a Slot>>(slots: I) -> Self {
        let mut packed = Vec::new();
        slots.into_iter().for_each(|slot| Self::pack(&mut packed, slot));
        Self(packed.into())
    }
}

/// Everything that a commit id covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The stream.
    pub stream: StreamId,
    /// The position, from 0.
    pub position: u64,
    /// The id at the position before, or zero.
    pub previous: CommitId,
    /// The root of the tree over all earlier ids.
    pub tree: Hash,
    /// The tenure that made the commit.
    pub tenure: u32,
    /// Never less than the time before it.
    pub time: Time,
    /// The entry's class.
    pub class: Class,
    /// The [counts](crate::Counts) of messages and purges so far, this commit included.
    pub messages: u64,
    /// The state root after this commit.
    pub state: Hash,
    /// The entry's author hash.
    pub author: Hash,
    /// The entry's hash.
    pub entry: Hash,
}

impl Tagged for Header {
    const TAG: Tag = Tag::Commit;

    fn digest(&self) -> Hash {
        let parts: [&[u8]; _] = [
            &self.stream.0,
            &self.position.to_le_bytes(),
            &self.previous.0,
            &self.tree.0,
            &self.tenure.to_le_bytes(),
            &self.time.to_le_bytes(),
            &[self.class as u8],
            &self.messages.to_le_bytes(),
            &self.state.0,
            &self.author.0,
            &self.entry.0,
        ];
        hash_parts(Self::TAG, parts)
    }
}

impl Header {
    /// The commit id.
    pub fn id(&self) -> CommitId {
        CommitId(self.digest().0)
    }

    /// The receipt for a [decline](crate::Content::Decline), whose author is outside the circle: all
    /// that follows from other commits is zero.
    pub fn blanked(self) -> Self {
        let (previous, tree, state) = (CommitId::ZERO, Hash::ZERO, Hash::ZERO);
        Self { position: 0, previous, tree, messages: 0, state, ..self }
    }

    /// Whether it has been [blanked](Self::blanked), and so opens no commit's id.
    pub fn is_blank(&self) -> bool {
        self.state == Hash::ZERO
    }

    /// This commit as a head.
    pub fn head(&self) -> Head {
        Head { stream: self.stream, position: self.position, id: self.id() }
    }

    /// The tenure of the commit after this one.
    pub fn next_tenure(&self) -> u32 {
        self.tenure.saturating_add(u32::from(self.class == Class::Seal))
    }

    /// What its field `position` holds.
    pub fn index(&self) -> Index {
        Index(self.position)
    }
}

/// What stays known of a slot after a purge. See [`crate::Content::cites`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Facts {
    /// The slot's class.
    pub class: Class,
    /// Its time.
    pub time: Time,
    /// Its author hash.
    pub author: Hash,
}

impl Facts {
    /// For a recent purge that the authority counts as if it were old, since it hits a senior.
    pub fn weighed(self) -> Self {
        Self { time: 0, ..self }
    }

    /// See [`Self::weighed`].
    pub fn is_weighed(self) -> bool {
        self.time == 0
    }
}

/// A stream's commit at one position.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Head {
    pub stream: StreamId,
    pub position: u64,
    pub id: CommitId,
}

impl Head {
    /// What its field `position` holds.
    pub fn index(&self) -> Index {
        Index(self.position)
    }
}

//! The parts of a state root, which every commit's id covers, and the changes that a slot lists.

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::codec::hash_parts;
use crate::{Hash, Tag, Tagged};

/// The parts of a state root. All after the invites are zero before format 4, and one that is zero is
/// neither sent nor hashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Roots {
    /// The hash of the [settings](crate::Settings).
    pub settings: Hash,
    /// The roster's root.
    pub roster: Hash,
    /// The roster's size.
    pub members: u64,
    /// The root of the bans.
    pub bans: Hash,
    /// The root of the invites.
    pub invites: Hash,
    /// The root of the [channels](crate::Channel). Group-wide stream only.
    #[serde(default = "zero")]
    pub channels: Hash,
    /// In a channel: the commit was judged by the group-wide state after so many commits.
    #[serde(default)]
    pub citation: u64,
    /// The hash of the [parts that later releases add](crate::Extensions). A reader who knows none
    /// of them can still link every commit.
    #[serde(default = "zero")]
    pub extensions: Hash,
    /// The root of the [timeouts](crate::State::timeouts). Group-wide stream only.
    #[serde(default = "zero")]
    pub timeouts: Hash,
    /// The hash of the name and the topic alone, while the group is [previewed](crate::Rules::previewed).
    #[serde(default = "zero")]
    pub preview: Hash,
}

fn zero() -> Hash {
    Hash::ZERO
}

/// A part of [`Roots`] that a commit changed.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RootChange {
    Settings(Hash),
    Roster { root: Hash, members: u64 },
    Bans(Hash),
    Invites(Hash),
    Channels(Hash),
    Citation(u64),
    Extensions(Hash),
    Timeouts(Hash),
    Preview(Hash),
}

impl RootChange {
    /// How many kinds there are.
    pub const KINDS: usize = 9;

    /// Whether a message in a channel can make it. Elsewhere a message makes none.
    pub(crate) fn may_come_with_message(&self) -> bool {
        matches!(self, Self::Citation(_) | Self::Extensions(_))
    }
}

impl Tagged for Roots {
    const TAG: Tag = Tag::State;

    /// All the inner and outer forms have different lengths.
    fn digest(&self) -> Hash {
        outer_digest(self.inner_digest(), self.members, self.extensions, self.preview)
    }
}

/// It lets these parts be proven to someone who may see nothing else.
pub(crate) fn outer_digest(inner: Hash, members: u64, extensions: Hash, preview: Hash) -> Hash {
    let [a, b, c]: [&[u8]; _] = [&inner.0, &members.to_le_bytes(), &extensions.0];
    match (extensions, preview) {
        (Hash::ZERO, Hash::ZERO) => inner,
        (_, Hash::ZERO) => hash_parts(Roots::TAG, [a, b, c]),
        _ => hash_parts(Roots::TAG, [a, b, c, &preview.0]),
    }
}

impl Roots {
    pub(crate) fn inner_digest(&self) -> Hash {
        let Self { settings, roster, bans, invites, channels, timeouts, .. } = self;
        let (members, citation) = (self.members.to_le_bytes(), self.citation.to_le_bytes());
        let [a, b, c, d, e]: [&[u8]; _] = [&settings.0, &roster.0, &members, &bans.0, &invites.0];
        match (*channels, self.citation, *timeouts) {
            (Hash::ZERO, 0, Hash::ZERO) => hash_parts(Self::TAG, [a, b, c, d, e]),
            (.., Hash::ZERO) => hash_parts(Self::TAG, [a, b, c, d, e, &channels.0, &citation]),
            _ => hash_parts(Self::TAG, [a, b, c, d, e, &channels.0, &citation, &timeouts.0]),
        }
    }

    /// These roots with `changes` made.
    pub fn with(mut self, changes: &[RootChange]) -> Self {
        for change in changes {
            match *change {
                RootChange::Settings(hash) => self.settings = hash,
                RootChange::Roster { root, members } => {
                    (self.roster, self.members) = (root, members)
                }
                RootChange::Bans(root) => self.bans = root,
                RootChange::Invites(root) => self.invites = root,
                RootChange::Channels(root) => self.channels = root,
                RootChange::Citation(size) => self.citation = size,
                RootChange::Extensions(hash) => self.extensions = hash,
                RootChange::Timeouts(root) => self.timeouts = root,
                RootChange::Preview(hash) => self.preview = hash,
            }
        }
        self
    }

    /// The one list of changes that turns `old` into these roots.
    pub fn changes_from(&self, old: &Self) -> Vec<RootChange> {
        self.differences(old).into_iter().flatten().collect()
    }

    /// Whether `changes` are [that list](Self::changes_from) for the roots that they lead to, and
    /// those can follow these.
    pub(crate) fn can_change_by(&self, changes: &[RootChange]) -> bool {
        let next = self.with(changes);
        next.citation >= self.citation
            && next.members < FLAGS_FROM
            && next.differences(self).iter().flatten().eq(changes)
    }

    fn differences(&self, old: &Self) -> [Option<RootChange>; RootChange::KINDS] {
        let roster = RootChange::Roster { root: self.roster, members: self.members };
        [
            (self.settings != old.settings).then_some(RootChange::Settings(self.settings)),
            ((self.roster, self.members) != (old.roster, old.members)).then_some(roster),
            (self.bans != old.bans).then_some(RootChange::Bans(self.bans)),
            (self.invites != old.invites).then_some(RootChange::Invites(self.invites)),
            (self.channels != old.channels).then_some(RootChange::Channels(self.channels)),
            (self.citation != old.citation).then_some(RootChange::Citation(self.citation)),
            (self.extensions != old.extensions).then_some(RootChange::Extensions(self.extensions)),
            (self.timeouts != old.timeouts).then_some(RootChange::Timeouts(self.timeouts)),
            (self.preview != old.preview).then_some(RootChange::Preview(self.preview)),
        ]
    }
}

/// The highest byte of the encoded count of members says which of the later parts follow.
const FLAGS_FROM: u64 = 1 << 56;
const HAS_CHANNELS: u64 = FLAGS_FROM;
const HAS_CITATION: u64 = FLAGS_FROM << 1;
const HAS_EXTENSIONS: u64 = FLAGS_FROM << 2;
const HAS_TIMEOUTS: u64 = FLAGS_FROM << 3;
const HAS_PREVIEW: u64 = FLAGS_FROM << 4;

impl Serialize for Roots {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let [channels, extensions, timeouts, preview] =
            [self.channels, self.extensions, self.timeouts, self.preview]
                .map(|it| Some(it).filter(|it| *it != Hash::ZERO));
        let citation = Some(self.citation).filter(|it| *it > 0);
        let count = (self.members % FLAGS_FROM)
            | channels.map_or(0, |_| HAS_CHANNELS)
            | citation.map_or(0, |_| HAS_CITATION)
            | extensions.map_or(0, |_| HAS_EXTENSIONS)
            | timeouts.map_or(0, |_| HAS_TIMEOUTS)
            | preview.map_or(0, |_| HAS_PREVIEW);
        let mut fields = serializer.serialize_tuple(6)?;
        fields.serialize_element(&(self.settings, self.roster, count, self.bans, self.invites))?;
        channels.iter().try_for_each(|it| fields.serialize_element(it))?;
        citation.iter().try_for_each(|it| fields.serialize_element(it))?;
        [extensions, timeouts, preview]
            .iter()
            .flatten()
            .try_for_each(|it| fields.serialize_element(it))?;
        fields.end()
    }
}

impl<'de> Deserialize<'de> for Roots {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match deserializer.is_human_readable() {
            true => Self::deserialize(deserializer),
            false => deserializer.deserialize_tuple(6, Fields),
        }
    }
}

struct Fields;

impl<'de> Visitor<'de> for Fields {
    type Value = Roots;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("the parts of a state root")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Roots, A::Error> {
        fn part<'de, A: SeqAccess<'de>, T: Deserialize<'de> + PartialEq>(
            (fields, is_there): (&mut A, bool),
            zero: T,
        ) -> Result<T, A::Error> {
            if !is_there {
                return Ok(zero);
            }
            let part = fields.next_element()?.filter(|it| *it != zero);
            part.ok_or_else(|| Error::custom("a part of the roots is missing, or is zero"))
        }
        let first = fields.next_element::<(_, _, u64, _, _)>()?;
        let (settings, roster, count, bans, invites) =
            first
                .filter(|it| it.2 < HAS_PREVIEW << 1)
                .ok_or_else(|| Error::custom("the roots are cut short, or have an unknown part"))?;
        Ok(Roots {
            settings,
            roster,
            members: count % FLAGS_FROM,
            bans,
            invites,
            channels: part((&mut fields, count & HAS_CHANNELS != 0), Hash::ZERO)?,
            citation: part((&mut fields, count & HAS_CITATION != 0), 0)?,
            extensions: part((&mut fields, count & HAS_EXTENSIONS != 0), Hash::ZERO)?,
            timeouts: part((&mut fields, count & HAS_TIMEOUTS != 0), Hash::ZERO)?,
            preview: part((&mut fields, count & HAS_PREVIEW != 0), Hash::ZERO)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::{State, decode, encode, hash};

    #[test]
    fn each_added_part_is_hashed_and_costs_bytes_only_if_it_is_there() {
        let (old, one) = (Roots { members: 7, ..State::default().roots() }, Hash([1; 32]));
        let released = (old.settings, old.roster, old.members, old.bans, old.invites);
        assert_eq!((encode(&old), old.digest()), (encode(&released), hash(Tag::State, &released)));
        let parts = [
            RootChange::Channels(one),
            RootChange::Citation(9),
            RootChange::Extensions(one),
            RootChange::Timeouts(one),
            RootChange::Preview(one),
        ];
        let mut digests = BTreeSet::new();
        for mask in 0..1 << parts.len() {
            let changes = Vec::from_iter(
                (0..parts.len()).filter(|at| mask >> at & 1 == 1).map(|at| parts[at]),
            );
            let new = old.with(&changes);
            let added: usize = changes.iter().map(|it| encode(it).len() - 1).sum();
            assert_eq!(encode(&new).len(), encode(&old).len() + added);
            assert_eq!((decode(&encode(&new)), new.changes_from(&old)), (Ok(new), changes));
            assert!(digests.insert(new.digest()));
        }
    }

    #[test]
    fn a_citation_never_falls_and_a_part_has_one_encoding() {
        let roots = Roots { citation: 9, ..State::default().roots() };
        let allowed = [8, 9, 10].map(|size| roots.can_change_by(&[RootChange::Citation(size)]));
        assert_eq!(allowed, [false, false, true]);
        let mut bytes = encode(&roots);
        bytes[136] = 0;
        assert!(decode::<Roots>(&bytes).is_err());
    }
}

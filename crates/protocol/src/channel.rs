//! Channels: streams that the group-wide state lists, and that have no roster of their own.
//!
//! Each commit in one [cites](crate::Roots::citation) the group-wide stream, whose members, roles
//! and rules at that point decide whether it is allowed.

mod fold;
mod past;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

pub(crate) use self::fold::{Citation, Footing};
pub use self::past::{Subject, Superseded};
use crate::fold::require;
use crate::limits::CHANNELS_MAX;
use crate::{
    Content, Entry, Extensions, GroupId, MapValue, MerkleMap, Naming, Policy, PublicKey, Refusal,
    State, StreamId, Tag, TailMode, Time, hash,
};

/// Ends a channel's id, and is followed by its policy. Nobody can make another stream's id end so.
const MARK: [u8; 7] = *b"channel";

impl StreamId {
    /// The policy of this channel, which never changes. `None` for any other stream.
    pub fn channel_policy(&self) -> Option<Policy> {
        match self.0.last_chunk::<8>()? {
            [mark @ .., 0] if *mark == MARK => Some(Policy::SinceJoin),
            [mark @ .., 1] if *mark == MARK => Some(Policy::Full),
            _ => None,
        }
    }

    /// Whether it names a channel, which need not exist.
    pub fn is_channel(&self) -> bool {
        self.channel_policy().is_some()
    }

    /// A channel's key in the group's list.
    fn key(self) -> PublicKey {
        PublicKey(self.0)
    }
}

/// The mode that a tail has in each of its streams.
#[derive(Clone, Debug)]
pub struct Modes {
    /// In the group-wide stream and in circles.
    pub own: TailMode,
    /// As [`crate::Open::channels`].
    pub channels: Vec<(StreamId, TailMode)>,
    /// It leaves some of the user's circles out, so one that it lacks is no reason to renew it.
    pub is_partial: bool,
    /// The [digest](crate::Offer::digest) of offers that the reader knows, and is not to be told of.
    pub known_offers: Option<crate::Hash>,
}

impl Modes {
    /// That of `stream`.
    pub fn of(&self, stream: StreamId) -> TailMode {
        let found = self.channels.binary_search_by_key(&stream, |(channel, _)| *channel);
        found.map_or(self.own, |at| self.channels[at].1)
    }

    /// The one that is sent most.
    pub fn heaviest(&self) -> TailMode {
        let all = self.channels.iter().map(|(_, mode)| *mode).chain([self.own]);
        all.min_by_key(|mode| *mode as u8).unwrap_or(self.own)
    }
}

impl crate::Open {
    /// Those of its tail, if it has one.
    pub fn modes(&self) -> Option<Modes> {
        self.tail.map(|own| Modes {
            own,
            channels: self.channels.clone(),
            is_partial: false,
            known_offers: None,
        })
    }
}

/// What a moderator does to the group's list of channels.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChannelChange {
    /// Adds one, whose id is [that of the entry](Entry::channel).
    Create {
        name: String,
        history: Policy,
    },
    Rename {
        channel: StreamId,
        name: String,
    },
    /// An archived channel can be read and purged, and nothing is added to it.
    Archive {
        channel: StreamId,
        is_archived: bool,
    },
}

impl From<ChannelChange> for Content {
    fn from(change: ChannelChange) -> Self {
        Self::Channel(change)
    }
}

impl Entry {
    /// The channel that this entry of the group-wide stream creates or changes.
    pub fn channel(&self, group: GroupId) -> Option<StreamId> {
        let Content::Channel(change) = &self.content else { return None };
        Some(match *change {
            ChannelChange::Create { history, .. } => {
                // It stays the same if the entry is signed anew, so that others' lost writes can follow it.
                let author = Self::author_hash(self.author, self.salt_hash());
                let mut id = hash(Tag::Circle, &(group, author)).0;
                id[24..31].copy_from_slice(&MARK);
                id[31] = history as u8;
                StreamId(id)
            }
            ChannelChange::Rename { channel, .. } | ChannelChange::Archive { channel, .. } => {
                channel
            }
        })
    }
}

/// A row of a group's list of channels.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Channel {
    /// A label, not unique.
    pub name: String,
    /// Of the name, unless that is empty.
    pub naming: Option<Naming>,
    /// The group-wide commit that created it.
    pub created: u64,
    /// See [`ChannelChange::Archive`].
    pub is_archived: bool,
    /// What later releases add.
    pub extensions: Extensions,
}

impl Channel {
    /// Whether the name is missing. No row that a reader is shown is so.
    pub fn is_stripped(&self) -> bool {
        self.naming.is_some_and(|it| it.cover.is_stripped())
    }
}

impl MapValue for Channel {
    fn strip(&mut self) {
        self.naming.iter_mut().for_each(|it| it.cover.strip(&mut self.name));
    }
}

/// What the group-wide state has for its channels. Cloning is cheap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Channels {
    /// The list, by each one's id.
    pub rows: MerkleMap<Channel>,
    /// See [`Superseded`]. It follows from the stream's entries, and no root covers it.
    pub past: OrdMap<(Subject, u64), Superseded>,
    /// Whose name each slot holds, of those in use.
    named: OrdMap<u64, StreamId>,
}

type Stored = (MerkleMap<Channel>, OrdMap<(Subject, u64), Superseded>);

impl From<Stored> for Channels {
    fn from((rows, past): Stored) -> Self {
        let named =
            rows.iter().filter_map(|(id, row)| Some((row.naming?.position, StreamId(id.0))));
        Self { named: named.collect(), rows, past }
    }
}

impl From<Channels> for Stored {
    fn from(Channels { rows, past, .. }: Channels) -> Self {
        (rows, past)
    }
}

impl Channels {
    /// The row of `channel`.
    pub fn get(&self, channel: StreamId) -> Option<Channel> {
        self.rows.get(&channel.key())
    }

    /// Each one's id.
    pub fn ids(&self) -> impl Iterator<Item = StreamId> {
        self.rows.iter().map(|(key, _)| StreamId(key.0))
    }

    /// Whether a row shows the name that the slot at `position` holds.
    pub fn is_named_at(&self, position: u64) -> bool {
        self.named.contains_key(&position)
    }

    /// Takes the name in that slot from its row, whose hash stays the same.
    pub(crate) fn strip_at(&mut self, position: u64) {
        if let Some(id) = self.named.get(&position) {
            self.rows.update(&id.key(), Channel::strip);
        }
    }

    /// Whether the list can take `entry`, which is a moderator's in the group-wide stream.
    pub(crate) fn allow(&self, entry: &Entry, group: GroupId) -> Result<(), Refusal> {
        let is_listed = entry.channel(group).is_some_and(|id| self.get(id).is_some());
        match entry.content {
            Content::Channel(ChannelChange::Create { .. }) => {
                require(!is_listed, Refusal::Misplaced)
                    .and(require(self.rows.len() < CHANNELS_MAX as u64, Refusal::TooLarge))
            }
            _ => require(is_listed, Refusal::NoSuchTarget),
        }
    }

    /// Takes `entry`, which is allowed. Returns the slot of a name that it has replaced.
    fn change(&mut self, entry: &Entry, group: GroupId, position: u64) -> Option<u64> {
        let Content::Channel(change) = &entry.content else { return None };
        let id = entry.channel(group)?;
        let (name, naming, extensions) = Default::default();
        let new = Channel { name, naming, created: position, is_archived: false, extensions };
        let mut row = self.get(id).unwrap_or(new);
        let former = match change {
            ChannelChange::Create { name, .. } | ChannelChange::Rename { name, .. } => {
                row.name.clone_from(name);
                let naming = entry.setting_naming(position);
                self.named.extend(naming.map(|_| (position, id)));
                std::mem::replace(&mut row.naming, naming).map(|it| it.position)
            }
            ChannelChange::Archive { is_archived, .. } => {
                row.is_archived = *is_archived;
                None
            }
        };
        self.rows.insert(id.key(), row);
        former.inspect(|slot| _ = self.named.remove(slot))
    }

    /// Takes the name at `position` out of its row. Returns whether it was in use.
    pub(crate) fn clear_name(&mut self, position: u64) -> bool {
        let Some(id) = self.named.get(&position).copied() else { return false };
        self.named.remove(&position);
        self.rows.update(&id.key(), |row| (row.name, row.naming) = (String::new(), None));
        true
    }
}

impl State {
    /// Takes `entry`, which is allowed in the group-wide stream, before it changes anything else.
    pub(crate) fn note_channels(&mut self, entry: &Entry, group: GroupId, at: (u64, Time)) {
        self.keep_past(entry, at.0, at.1);
        if let Some(former) = self.channels.change(entry, group, at.0) {
            self.release(former);
        }
    }
}

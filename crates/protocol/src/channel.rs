//! Channels: streams that the group-wide state lists, and that have no roster of their own.
//!
//! Each commit in one [cites](crate::Roots::citation) the group-wide stream, whose members, roles
//! and rules at that point decide whether it is allowed.

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::limits::CHANNELS_MAX;
use crate::marks::CHANNEL_MARK;
use crate::refusal::require;
use crate::{
    ChannelChange, Content, Entry, Extensions, GroupId, MapValue, MerkleMap, Naming, PublicKey,
    Refusal, StreamId, Subject, Superseded, Tag, hash,
};

impl StreamId {
    /// A channel's key in the group's list.
    fn key(self) -> PublicKey {
        PublicKey(self.0)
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
                id[24..31].copy_from_slice(&CHANNEL_MARK);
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
    pub(crate) fn change(&mut self, entry: &Entry, group: GroupId, position: u64) -> Option<u64> {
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

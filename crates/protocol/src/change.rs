//! The changes that an entry can make to a stream's settings, its rules and its list of channels.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{PublicKey, StreamId, Time};

/// How much history a new member may read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Policy {
    /// From their own join.
    #[default]
    SinceJoin,
    /// From the commit that began the present unbroken run of this policy.
    Full,
}

/// A change to one of a stream's [`crate::Settings`].
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    Name(String),
    Topic(String),
    History(Policy),
    RetentionS(Option<u32>),
    KeysOpen(bool),
    /// Sets an application key, or removes it.
    Key {
        name: String,
        value: Option<Bytes>,
    },
    Rule(Rule),
    /// Of a later release. Sets that field of [`crate::Settings::extensions`].
    Later(crate::Extension),
}

/// How a circle came to be empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing {
    /// Its last member.
    pub user: PublicKey,
    /// When they went.
    pub time: Time,
}

/// A change to one of the [`crate::Rules`].
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rule {
    ReadOnly(bool),
    SlowS(u32),
    NoCircles(bool),
    Guarded(bool),
    Heir(Option<PublicKey>),
    Closed(bool),
    Locked(bool),
    Previewed(bool),
}

/// What a moderator does to the group's list of channels.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChannelChange {
    /// Adds one, whose id is [that of the entry](crate::Entry::channel).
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

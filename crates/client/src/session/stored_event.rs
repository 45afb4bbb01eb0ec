//! Events as plain data.

use guildhall_protocol::verify::{Commit, VerifiedStream};
use guildhall_protocol::{
    CommitId, Entry, Member, Placed, PlacedHead, Positions, PublicKey, Settings, StreamId, Time,
};
use serde::{Deserialize, Serialize};

use crate::Event;

/// An [`Event`] for JSON, or any other serde format. What is read back no longer counts as verified.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum StoredEvent {
    Snapshot {
        time: Time,
        streams: Vec<StoredStream>,
    },
    Commits {
        stream: StreamId,
        head: PlacedHead,
        commits: Vec<StoredCommit>,
        notices: Vec<StoredCommit>,
    },
    Newest {
        stream: StreamId,
        commits: Vec<StoredCommit>,
    },
    CaughtUp,
    StreamAdded(StreamId),
    StreamRemoved(StreamId),
    Lost {
        stream: StreamId,
        positions: Positions,
    },
    Handoff {
        tenure: u32,
        server: PublicKey,
        copied: Option<Time>,
    },
    Reachable(bool),
    Offers,
    Channels,
}

/// See [`VerifiedStream`].
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredStream {
    pub id: StreamId,
    pub readable: Positions,
    pub settings: Settings,
    pub member: Placed<Member>,
}

/// See [`Commit`].
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredCommit {
    pub id: CommitId,
    pub position: u64,
    pub time: Time,
    pub entry: Option<Entry>,
    pub purged_by: Option<u64>,
}

impl From<&VerifiedStream> for StoredStream {
    fn from(it: &VerifiedStream) -> Self {
        let (settings, member) = (Settings::clone(it.settings()), it.member().clone());
        Self { id: it.id(), readable: it.readable(), settings, member }
    }
}

impl From<&Commit> for StoredCommit {
    fn from(it: &Commit) -> Self {
        let (time, entry) = (it.header().time, it.entry().cloned());
        Self { id: it.id(), position: it.position(), time, entry, purged_by: it.purged_by() }
    }
}

impl From<&Event> for StoredEvent {
    fn from(event: &Event) -> Self {
        let stored = |commits: &[Commit]| commits.iter().map(StoredCommit::from).collect();
        match *event {
            Event::Snapshot(ref it) => Self::Snapshot {
                time: it.time(),
                streams: it.streams().iter().map(Into::into).collect(),
            },
            Event::Commits { stream, head, ref commits, ref notices, .. } => {
                Self::Commits { stream, head, commits: stored(commits), notices: stored(notices) }
            }
            Event::Newest { stream, ref commits } => {
                Self::Newest { stream, commits: stored(commits) }
            }
            Event::CaughtUp => Self::CaughtUp,
            Event::StreamAdded(stream) => Self::StreamAdded(stream),
            Event::StreamRemoved(stream) => Self::StreamRemoved(stream),
            Event::Lost { stream, ref positions } => {
                Self::Lost { stream, positions: positions.clone() }
            }
            Event::Handoff(it) => {
                Self::Handoff { tenure: it.number, server: it.server, copied: it.copied }
            }
            Event::Reachable(is_reachable) => Self::Reachable(is_reachable),
            Event::Offers => Self::Offers,
            Event::Channels => Self::Channels,
        }
    }
}

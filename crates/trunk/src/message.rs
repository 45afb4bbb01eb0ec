//! What the two ends of a trunk say. Each [`Up`] is a call of its own on one connection, so no
//! answer waits for another, or for a flush.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use guildhall_protocol::{
    Additions, Card, ChainPart, Frame, GroupId, Hash, Nonce, PublicKey, Signed, Statement, Status,
    StreamId, bounded, decode_with_additions,
};
use serde::{Deserialize, Serialize};

use crate::{Batch, Held, PackedBatch, Passed, Section, Thin};

/// The first byte of a [`Down`], which no client frame starts with.
const DOWN_TAG: u8 = 0x7e;
/// Changes in one [`Up::Change`].
pub const CHANGES_MAX: usize = 4096;
/// Spot checks in one [`Up::Pass`].
pub const CHECKS_MAX: usize = 64;
/// A flush takes no more once it holds this much. The next follows at once.
pub const FLUSH_BYTES: usize = 512 << 10;
/// One [`Down`]: a full flush, and the largest item that can have filled it.
pub const FRAME_BYTES_MAX: usize = 2 << 20;

/// From the home. `trunk` is a random number that the home drew for this opening.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Up {
    /// Opens a trunk. The response is its [`Down`]s, and the trunk ends with it. An authority
    /// is sent the home's `card`, and the newest heads that the home has [seen](crate::Seen) it sign.
    Open { trunk: u64, card: Option<Box<Signed<Card>>>, seen: Vec<Signed<Statement>> },
    /// Changes to what the home follows, each for a group and tenure. The home has one such
    /// request under way at a time, so they apply in order. `serial` rises with each, and one that
    /// does not is ignored: a late copy must not undo the changes that followed it.
    Change {
        trunk: u64,
        serial: u64,
        #[serde(with = "crate::compact::runs")]
        changes: Vec<(GroupId, u32, Change)>,
    },
    /// Answered once the replica has shown, with a quorum, that it is current.
    Ping,
    /// A user's request, for `tenure` to answer as it would the user. With `held`, a snapshot
    /// comes as a [`Down::Thin`]. With `opening`, it waits until that trunk has been accepted.
    Pass {
        tenure: u32,
        record: Option<Hash>,
        time_left_ms: u32,
        request: Arc<Passed>,
        held: Option<Held>,
        opening: Option<u64>,
        /// The home's, if an entry names it. The trunk's replica has it from the opening instead.
        card: Option<Box<Signed<Card>>>,
        /// Beside a spot check, further ones of its group. The answer is then [`Down::Checked`], or
        /// one frame that stands for all.
        #[serde(deserialize_with = "bounded::list::<{ CHECKS_MAX - 1 }, _, _>")]
        more: Vec<Arc<Passed>>,
    },
    /// One batch from `from`, for a reader who is behind what the home still holds.
    Backfill {
        group: GroupId,
        tenure: u32,
        stream: StreamId,
        user: PublicKey,
        from: u64,
        is_light: bool,
    },
    /// To the sibling that has the trunk: a user has brought the authority's signature over this.
    Reached(Nonce),
}

impl Up {
    /// How much longer its user waits for the answer, if it has one.
    pub fn time_left(&self) -> Option<Duration> {
        let Self::Pass { time_left_ms, .. } = self else { return None };
        Some(Duration::from_millis((*time_left_ms).into()))
    }

    /// The group that it waits for, if it is a user's.
    pub fn group(&self) -> Option<GroupId> {
        match self {
            Self::Pass { request, .. } => request.request.awaited_group(),
            Self::Backfill { group, .. } => Some(*group),
            _ => None,
        }
    }

    /// The same call, once it has `waited` so long.
    pub fn after(&self, waited: Duration) -> Self {
        let mut up = self.clone();
        if let Self::Pass { time_left_ms, .. } = &mut up {
            *time_left_ms = u128::from(*time_left_ms).saturating_sub(waited.as_millis()) as u32;
        }
        up
    }
}

/// How a call waits at the home, and which connection carries it. A group has places for each class,
/// at which users take turns.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Class {
    /// Writes.
    Write(PublicKey),
    /// Joins, which keep to the trunk's replica longer.
    Join(PublicKey),
    /// Pages and listings.
    History(PublicKey),
    /// The trunk's own calls, which never wait, and orders to hand off, which wait only for each other.
    Control,
    /// Opens that join nothing. They go as joins do.
    Resume(PublicKey),
    /// Spot checks and backfills. They go as writes do.
    Check(PublicKey),
}

impl Class {
    /// Whether carrying it out changes anything, so that its user must know if it may have been.
    pub fn may_commit(self) -> bool {
        matches!(self, Self::Write(_) | Self::Join(_) | Self::Control)
    }

    /// Whose turn it takes. The trunk's own calls are nobody's.
    pub fn user(self) -> PublicKey {
        match self {
            Self::Write(user)
            | Self::Check(user)
            | Self::Join(user)
            | Self::History(user)
            | Self::Resume(user) => user,
            Self::Control => PublicKey::ZERO,
        }
    }
}

/// From one replica of a home to the one that has the trunk, which passes it on.
#[allow(missing_docs)]
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViaReplica {
    pub authority: PublicKey,
    /// The replica that has this trunk while all is well.
    pub owner: u8,
    /// The numbers of the replicas that the sender ranks, as bits. A front, which none goes through, has none.
    pub ranked: Option<u32>,
    /// Left out once the two have a trunk for that authority.
    pub card: Option<Arc<Signed<Card>>>,
    pub class: Class,
    pub up: Up,
}

/// Each is safe to repeat. A stream flows while it is followed and one of the readers may read it.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// The user has a tail open at the home. Answered with their grants, as is each later change.
    AddReader(PublicKey),
    /// The user's last tail has closed.
    RemoveReader(PublicKey),
    /// Send the stream from this position on, starting with an opening. If it `is_light`, ids
    /// will do for what a tail of messages skips, but for removals.
    Follow { stream: StreamId, from: u64, is_light: bool },
    /// Stop sending it.
    Unfollow(StreamId),
    /// Forget all readers and streams of the group.
    Close,
    /// The group's chain, for a replica of the same home that may not have heard of it yet.
    Chain(Box<ChainPart>),
    /// Go on with the stream lightly, or in full.
    Switch { stream: StreamId, is_light: bool },
}

/// From the authority. A call may get a client's [`Frame`] instead: an answer, a redirect or a problem.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Down {
    /// The first frame: the replica is current, and this is its server's card.
    Accepted(Signed<Card>),
    /// All that has gathered since the last flush.
    Flush(Vec<Section<PackedBatch>>),
    /// From a replica of the home that passes its own trunk on: what to tell users, if that is down.
    Outage(Option<Status>),
    /// Answers a change or a ping.
    Done,
    /// Answers a backfill.
    Batch(Batch),
    /// Answers an open or a read, without what the home holds.
    Thin(Box<Thin>),
    /// Answers several spot checks, each with a client's frame and its prefix.
    Checked(#[serde(deserialize_with = "bounded::list::<CHECKS_MAX, _, _>")] Vec<Bytes>),
}

impl Down {
    /// The frame, with its prefix.
    pub fn to_bytes(&self) -> Bytes {
        let bytes = match self {
            Self::Flush(sections) => {
                sections.iter().flat_map(|it| &it.batches).map(PackedBatch::size_hint).sum()
            }
            Self::Thin(thin) => thin.size_hint(),
            Self::Checked(frames) => frames.iter().map(|it| it.len() + 4).sum(),
            _ => 0,
        };
        Frame::prefixed(&(DOWN_TAG, self), bytes + 256)
    }

    /// Decodes a frame with its prefix. `None` if it is of another kind, or malformed.
    pub fn from_prefixed(frame: &[u8]) -> Option<Self> {
        Self::with_additions(frame).map(|(down, _)| down)
    }

    /// The same, with what follows it.
    pub fn with_additions(frame: &[u8]) -> Option<(Self, Additions<'_>)> {
        decode_with_additions(frame.get(4..)?.strip_prefix(&[DOWN_TAG])?).ok()
    }
}

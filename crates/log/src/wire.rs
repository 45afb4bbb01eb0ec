//! Messages between replicas.
//!
//! A request is the log's number, a heading and a [`Letter`]. The heading is the protocol's wire
//! version, the sender's index and the letter's own version, so that any release can tell who differs.
//! A response is a frame with a heading and a letter, followed by frames with the manifest if one was
//! asked for, or by more letters for a watch.
//!
//! Later releases add to a letter only in its extensions, which a reader skips if it does not know them.
//! A request of an unknown kind gets an empty response.

use std::sync::Arc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::entry::{Ballot, CommandBatch, Entry, Mark, Position, count_through};
use crate::gate::Report;
use crate::history::Offer;
use crate::membership::{Extensions, Placed, Plan, REPLICAS_MAX};
use crate::strangers::Sender;
use crate::time::Reading;
use crate::watermarks::Watermarks;

/// The protocol's wire version, which a server checks before it passes a request to a log.
const WIRE_VERSION: u8 = 6;
/// Of letters, and of the commands in them. Letters with no version had an index here, so below 3.
const VERSION: u8 = 6;
/// A manifest has no limit, and comes in frames of this size. An empty one ends it.
pub const PIECE_BYTES: usize = 1 << 20;
/// The tag, in an acknowledgement's letter, of the numbers of the replicas that look for a leader.
pub const STRANDED: u16 = 1;
/// Far more than any log reaches, and far enough from overflow.
const COUNTER_MAX: u64 = 1 << 60;

#[derive(Serialize, Deserialize)]
pub struct Letter<T> {
    /// Both ends are named, so that mixed-up addresses cannot make one replica count as two.
    #[serde(skip)]
    pub from: u8,
    pub to: u8,
    pub sender: Sender,
    /// The caller's start nonce, which the answer echoes.
    pub nonce: u64,
    pub clock: Reading,
    /// The latest loss that the sender knows of, or 0.
    pub loss_term: u64,
    /// The latest restart that the sender has not seen recorded, or 0.
    pub restart_term: u64,
    pub watermarks: Watermarks,
    pub body: T,
    pub extensions: Extensions,
}

pub enum Unreadable {
    OtherRelease { from: u8 },
    Malformed,
}

#[derive(Serialize, Deserialize)]
pub enum Request {
    /// The start rule's question.
    Standing {
        offer: Option<Offer>,
    },
    Vote {
        ballot: Ballot,
        last: Option<Position>,
        handed_by: Option<Ballot>,
        is_trial: bool,
    },
    Append(Append),
    Transfer {
        ballot: Ballot,
        to: u8,
        last: Option<Position>,
    },
    Propose(Arc<CommandBatch>),
    /// From a follower that was in this term after its readers arrived.
    ReadIndex {
        term: u64,
    },
    Manifest,
    Ping,
    /// Asks for a `Ping` at the address of the caller's replica.
    CallBack,
    /// A leader answers, and then keeps the call open for each [`Answer::Synced`].
    Watch,
    /// As its difference from a manifest that has these pieces.
    ManifestAfter(Vec<crate::deltas::Name>),
    /// A `Ping` of some size.
    Probe(Bytes),
    /// For the leader to record.
    Plan(Plan),
    /// The caller is about to stop. A leader answers once it has put the voters in order.
    Stopping,
    /// For the leader to commit, if every member can apply this set of commands.
    SwitchOn(u32),
    /// Which is the newest set that the replica can apply?
    CommandSet,
    /// A `Propose` that has left on a beat, as other replicas' may have.
    ProposeOnBeat(Arc<CommandBatch>),
}

#[derive(Serialize, Deserialize)]
pub struct Append {
    pub ballot: Ballot,
    pub previous: Option<Position>,
    pub entries: Vec<Entry>,
    pub committed: Option<Position>,
    pub purpose: Purpose,
    /// The batches of this origin come without their commands: see `echoes`.
    pub omitted: Option<u64>,
    /// With [`Purpose::Oldest`], since a follower that is far behind may not know where its leader is.
    pub membership: Option<Placed>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Plain,
    /// Sent behind another request, which it may have overtaken.
    Pipelined,
    /// The leader has nothing older than `previous`, so a follower that lacks it must refill.
    Oldest,
    /// The next heartbeat will be a long time coming.
    Resting,
}

#[derive(Serialize, Deserialize)]
pub enum Answer {
    /// Not now: the replica is starting, its disk is in trouble, or it does not lead.
    Refused,
    Done,
    Standing(Report),
    Vote {
        ballot: Ballot,
        last: Option<Position>,
        granted: bool,
    },
    Appended(Ack),
    Conflict {
        hints: Vec<Position>,
    },
    Outvoted(Ballot),
    ReadIndex(u64),
    Manifest(Mark),
    /// How far the leader's own disk has come.
    Synced(Position),
    /// How far the leader has committed.
    Committed(Position),
    /// The replica no longer has the commands that were omitted.
    Lacking,
    /// Whether the set of commands is on.
    Switched(bool),
    CommandSet(u32),
}

/// What a follower says of itself as it takes entries or a heartbeat.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Ack {
    /// It would take the lead from a leader that is unfit.
    pub can_lead: bool,
    /// It would take it from any.
    pub would_lead: bool,
    /// Its proposal is overdue, and it is not the cause.
    pub is_held_up: bool,
    /// It has a proposal under way, so a leader that has not got it must not rest.
    pub is_waiting: bool,
    pub longest_write_ms: u32,
    /// It has caught up since its start, in files of its own.
    pub is_whole: bool,
    pub command_set: u32,
}

impl Request {
    /// Whether a replica that keeps to the protocol could have sent this. Raft asserts as much.
    pub fn is_sound(&self, from: u8) -> bool {
        let owns = |ballot: &Ballot, last: Option<Position>| {
            let within = |last: Position| last.term <= ballot.term && last.index < COUNTER_MAX;
            ballot.candidate == from && ballot.term < COUNTER_MAX && last.is_none_or(within)
        };
        match self {
            Self::Vote { ballot, last, .. } => !ballot.elected && owns(ballot, *last),
            Self::Transfer { ballot, last, .. } => ballot.elected && owns(ballot, *last),
            Self::Append(Append { ballot, previous, entries, committed, membership, .. }) => {
                let follows = |before: Option<Position>, entry: &Entry| {
                    let at = Some(entry.position);
                    (owns(ballot, at)
                        && entry.position.index == count_through(before)
                        && at > before)
                        .then_some(at)
                };
                let mut memberships =
                    entries.iter().filter_map(Entry::membership).chain(membership.clone());
                ballot.elected
                    && memberships.all(|it| it.membership.is_sound())
                    && owns(ballot, *previous)
                    && owns(ballot, *committed)
                    && entries.iter().try_fold(*previous, follows).is_some()
            }
            Self::Propose(batch) | Self::ProposeOnBeat(batch) => batch.loss_term().is_none(),
            Self::Plan(plan) => plan.is_sound(),
            _ => true,
        }
    }
}

impl<T: Serialize + DeserializeOwned> Letter<T> {
    pub fn to_request(&self, number: u8) -> Bytes {
        self.encode(|_| [number])
    }

    pub fn to_frame(&self) -> Bytes {
        self.encode(frame_prefix)
    }

    /// Reads a request without its first byte, or a frame without its length.
    pub fn decode(bytes: &[u8]) -> Result<Self, Unreadable> {
        match *bytes {
            [_, from, ..] if usize::from(from) >= REPLICAS_MAX => Err(Unreadable::Malformed),
            [WIRE_VERSION, from, VERSION, ref rest @ ..] => {
                Ok(Self { from, ..bcs::from_bytes(rest).map_err(|_| Unreadable::Malformed)? })
            }
            [_, from, _, ..] => Err(Unreadable::OtherRelease { from }),
            _ => Err(Unreadable::Malformed),
        }
    }

    fn encode<const N: usize>(&self, prefix: impl FnOnce(usize) -> [u8; N]) -> Bytes {
        const FITS: &str = "messages are far below the encoding's limits";
        let heading = [WIRE_VERSION, self.from, VERSION];
        let size = heading.len() + bcs::serialized_size(self).expect(FITS);
        let mut bytes = Vec::with_capacity(N + size);
        bytes.extend(prefix(size));
        bytes.extend(heading);
        bcs::serialize_into(&mut bytes, self).expect(FITS);
        bytes.into()
    }
}

pub fn frame_prefix(size: usize) -> [u8; 4] {
    (size as u32).to_le_bytes()
}

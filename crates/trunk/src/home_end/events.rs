//! What goes into a [`HomeEnd`](super::HomeEnd), and what comes out.

use std::time::Duration;

use bytes::Bytes;
use guildhall_protocol::{GroupId, Nonce, Status};

use crate::{Change, Class, Up};

/// Names a request among those of one trunk. Lower ones go first.
pub type RequestId = u64;

/// What the network knows of the link to each peer.
pub trait Links {
    /// A count that rises while bytes move.
    fn progress(&self, peer: usize) -> u64;
    /// How long its last connection took to open.
    fn round_trip(&self, peer: usize) -> Option<Duration>;
}

/// Something that has happened.
#[allow(missing_docs)]
#[derive(Clone, Debug)]
pub enum Event {
    /// A request is to be carried. It ends with `Answered`, `Cancelled` or [`Action::Fail`].
    Request(RequestId, Class),
    Answered(RequestId),
    Cancelled(RequestId),
    /// That [`Action::Send`] broke off, or the replica said that it cannot answer.
    RequestFailed {
        id: RequestId,
        send: u32,
        is_refused: bool,
    },
    /// What the home follows has changed. It is dropped if no trunk is open, since the next is
    /// told everything.
    Change(GroupId, u32, Change),
    /// The peer has answered an [`Action::Ping`] or accepted an [`Action::Open`].
    Confirmed(usize),
    /// It has not. `refusal` is the answer of a server that speaks another version.
    ProbeFailed {
        peer: usize,
        refusal: Option<Bytes>,
    },
    /// The trunk has answered an [`Action::Change`].
    Changed,
    /// The trunk has brought commits, so more are likely to follow.
    Commits,
    /// The sibling that has the trunk says whether its own is down.
    OutageBeyond(Option<Status>),
    /// The trunk has ended, or failed a change.
    Closed,
    /// A user has brought the authority's signature over this nonce.
    Reached(Nonce),
    /// Another replica of this home has got through to the authority.
    FellowReached,
    /// The authority has other addresses. All calls but requests have been dropped.
    Moved {
        siblings: usize,
        replicas: usize,
    },
    /// A request is likely to come, so the trunk is to stay open.
    Wanted,
    /// So many are that they will be spread over the authority's replicas.
    SparesWanted,
    /// The authority has said that requests wait there.
    Overloaded,
}

/// What the owner must do.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send the request to `peer`, in place of any earlier send. It may ride with an `opening`.
    Send {
        id: RequestId,
        send: u32,
        peer: usize,
        is_trunk: bool,
        opening: Option<u64>,
    },
    /// No replica answers the request. It gets this frame, or else is unavailable.
    Fail(RequestId, Option<Bytes>),
    Ping(usize),
    /// Ask `peer` for a trunk of this id. If [`super::HomeEnd::trunk`] names it once it is
    /// confirmed, it replaces the last. Otherwise it is to be closed.
    Open {
        peer: usize,
        trunk: u64,
    },
    /// Drop the ping or the opening at that peer.
    Abandon(usize),
    /// The same, and close the connections there: after a cut, they may sleep for a long time.
    Disconnect(usize),
    /// Send this on the trunk.
    Change(Up),
    /// The outage goes on, and has had so many reminders, about a second apart. Perhaps ask a user
    /// to check, and look whether groups have moved.
    Remind(u32),
    /// No request has come for a long time.
    Idle,
}

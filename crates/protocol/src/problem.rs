//! Why a server gives no signed answer.

use serde::{Deserialize, Serialize};

use crate::wire_version::SENTENCE;
use crate::{Block, Blocked, Extension, Mismatch};

/// An unsigned answer. It is advice from whoever was asked, and says nothing about the group.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Problem {
    /// A limit on load fired before anything was done.
    #[error("the server is busy; retry in {retry_after_ms} ms")]
    Busy { retry_after_ms: u32 },
    /// This replica cannot answer now, and another may. A write may or may not have happened.
    #[error("the replica is starting, or cannot reach a quorum or the authority")]
    Unavailable,
    /// The server does not govern the group at that tenure, and knows of no later one.
    #[error("the server does not know the group at that tenure")]
    UnknownGroup,
    /// The home has no account for the user.
    #[error("the user is not registered at this server")]
    NotRegistered,
    /// The handle belongs to another key, or the key has another handle.
    #[error("the handle is taken, or the key already has another")]
    HandleTaken,
    /// The operator's policy forbids it.
    #[error("the server's operator does not allow this")]
    NotAllowed,
    /// The request breaks the protocol.
    #[error("bad request: {0:?}")]
    BadRequest(String),
    /// The authority has lost part of the group's history, and will not sign a second one.
    #[error("the server has stopped the group, because it lost part of its history")]
    Stopped,
    /// The server has no room for what only adds, or the caller has used their part of its reserve.
    #[error("the server is full")]
    Full,
    /// The operator has blocked the group or the user.
    #[error("{0}")]
    Blocked(crate::Block),
    /// The caller has used up a quota of their own.
    #[error("{0}")]
    OverQuota(crate::Quota),
    /// A registration's token admits nobody.
    #[error("the token is not valid: it is unknown, expired, revoked or used up")]
    BadToken,
    /// The request may be older than the account's last change. Its giver signs it again with `place`.
    #[error("the account is being changed from elsewhere")]
    Overtaken { place: u64 },
    /// See [`crate::CopyChoice::Newest`].
    #[error("the group's standby has a newer copy, or has not answered")]
    OlderCopy,
    /// The answer needs a block that none of the authority's replicas has.
    #[error("its disks have lost a part of the history that this needs")]
    HistoryLost,
    /// The request is of a kind that only later releases know, or has a part that they must understand.
    #[error("the server's release does not have this")]
    Unsupported,
    /// Of a later release. It is a no.
    #[error("a reason that this program does not know")]
    Later(Extension),
}

impl Problem {
    /// The answer to a key that the server knows to be replaced, in a group that does not.
    pub fn replaced_key() -> Self {
        Self::Blocked(Block { what: Blocked::Key, reason: String::new() })
    }
}

impl Mismatch {
    /// The mismatch that `problem` reports, if it reports one.
    pub fn reported_by(problem: &Problem) -> Option<Self> {
        let Problem::BadRequest(text) = problem else { return None };
        let (caller, rest) = text.strip_prefix(SENTENCE[0])?.split_once(SENTENCE[1])?;
        let called = rest.split(';').next()?;
        let mismatch = Self { caller: caller.parse().ok()?, called: called.parse().ok()? };
        (mismatch.caller != mismatch.called).then_some(mismatch)
    }
}

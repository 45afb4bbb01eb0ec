//! What a reopening comes to.

use guildhall_protocol::{PublicKey, Time};
use serde::{Deserialize, Serialize};

/// What became of a stopped group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
#[serde(rename_all = "snake_case", tag = "outcome")]
pub enum Reopening {
    /// It is served again. Nothing that was saved before `copied` is lost.
    Reopened { loss: u32, copied: Time },
    /// It has gone on at another server.
    Elsewhere { server: PublicKey },
    /// It has left the lost server, for one that this standby has not heard of.
    HandedOn,
    /// Its witness backs no lease with this standby, which has probably missed its dismissal.
    Disowned,
    /// It has no standing order, or has a standby, so only its owner's order reopens it.
    NeedsOwner { owner: PublicKey },
    /// No other server that knows its chain has answered.
    NoAnswer,
    /// Its witness knows of a standby that was named after the backup.
    ForgottenStandby,
    /// Another server with this one's key is running.
    Twin,
    /// Another reopening by a copy of this server outranks the one that this copy went on by.
    Objections,
    /// The copy has commits of a branch that has lost, or is of a handoff that did not happen.
    OtherBranch,
    /// The copy came from another server, and lacks a purge whose text it has withheld.
    Torn,
    /// Its chain is at the limit of records.
    ChainFull,
    /// The log did not take it. It may have been reopened.
    Unsaved,
    /// Its chain yields to a rival branch, which only its owner can settle.
    Disputed,
    /// The server has one replica, and so could not keep what it confirms.
    OneReplica,
    /// A disk does not give some of its history, or no fellow has said yet whether it has that.
    Unreadable,
    /// This server's operator has blocked it or its owner, so a rescue would only stop it.
    Blocked,
    /// Neither its server nor its `witness`, if it has one, has promised that that server stops signing.
    Unfenced { witness: Option<PublicKey> },
}

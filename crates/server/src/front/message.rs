//! What a front and a replica say to each other, beside what any two processes of a home do.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use guildhall_machine::Known;
use guildhall_protocol::{
    Card, ChainPart, Frame, GroupId, PublicKey, Signed, decode_with_additions, encode,
};
use guildhall_replica::Addresses;
use serde::{Deserialize, Serialize};

use crate::Build;

/// The first byte of an [`Update`], which no client's frame starts with.
const UPDATE_TAG: u8 = 0x7c;
const REPLICAS_ADDITION: u8 = 0;

/// One front, now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FrontStatus {
    /// The server's key.
    pub server: PublicKey,
    /// The release that it runs.
    pub build: Build,
    /// Its number.
    pub front: usize,
    /// Where users, or a balancer, call it.
    pub address: String,
    /// Whether it has had the directory, hears a replica, and is not draining.
    pub serving: bool,
    /// The replica whose directory it follows.
    pub follows: usize,
    /// Tails open to users.
    pub open_tails: usize,
    /// How often each limit has refused a request since the start.
    pub limits_fired: BTreeMap<String, u64>,
    /// Why it cannot call a replica.
    pub failed_calls: Vec<guildhall_host::FailedCall>,
    /// Why the program does not go by its files as they are now. It fills this in.
    pub not_reloaded: Option<String>,
}

/// A call on [`guildhall_host::Route::Front`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum FrontRequest {
    /// Answered with the whole directory, and then with each change.
    Watch,
    Report(FrontStatus),
    /// Answered with the group's chain, once a quorum has shown that none later is filed.
    ConfirmGroup(GroupId),
    /// The same, with those of the users who are registered.
    ConfirmAccounts(Vec<PublicKey>),
    /// Files what `speaker` has said. Answered with the chain that is known afterwards.
    Hear {
        speaker: Option<PublicKey>,
        group: GroupId,
        part: ChainPart,
    },
}

/// From a replica.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Update {
    /// Begins a watch, and recurs while the replica is in touch with its quorum.
    Heartbeat,
    /// Chains as the logs have them.
    Filed(Vec<Arc<Known>>),
    /// One that may not be in a log yet.
    Known(Option<Arc<Known>>),
    Accounts(Vec<PublicKey>),
    Unregistered(Vec<PublicKey>),
    KeyChanges(Vec<(PublicKey, Option<guildhall_protocol::KeyChange>)>),
    /// Ends the whole directory, and recurs if the card or the replicas change.
    Whole {
        card: Box<Signed<Card>>,
        introductions_max: u32,
        /// An addition, which 0.7.0 neither sends nor reads.
        #[serde(skip)]
        replicas: Addresses,
    },
}

impl Update {
    pub fn to_bytes(&self) -> Bytes {
        match self {
            Self::Whole { replicas, .. } => {
                Frame::prefixed(&(UPDATE_TAG, self, REPLICAS_ADDITION, encode(replicas)), 256)
            }
            _ => Frame::prefixed(&(UPDATE_TAG, self), 256),
        }
    }

    /// `None` if the frame is of another kind, as a problem is.
    pub fn from_prefixed(frame: &[u8]) -> Option<Self> {
        let (mut update, additions) =
            decode_with_additions(frame.get(4..)?.strip_prefix(&[UPDATE_TAG])?).ok()?;
        if let Self::Whole { replicas, .. } = &mut update {
            *replicas = additions.get(REPLICAS_ADDITION).unwrap_or_default();
        }
        Some(update)
    }
}

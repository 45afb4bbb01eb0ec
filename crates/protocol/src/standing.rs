//! The group-wide state as it was at any citation, as far as a channel's commits depend on it.
//!
//! An importer or an auditor reads one stream after another, and so has only the latest state.

use serde::{Deserialize, Serialize};

use crate::{Keys, PublicKey, Role, Rules, StreamId, Time};

/// What has a past.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    Member(PublicKey),
    Channel(StreamId),
    Rules,
    Timeout(PublicKey),
}

/// What held of a [`Subject`] until one group-wide commit, and that commit's time. It is kept from
/// the group's first channel on. A first join adds none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superseded(pub(crate) Standing, pub(crate) Time);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    Member { joined: u64, role: Role, keys: Keys },
    Channel { created: u64, is_archived: bool },
    Rules(Box<Rules>),
    Timeout(Time),
}

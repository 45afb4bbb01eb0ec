//! What a server keeps so that no replacement of a key is missed. Only the first log has any.

use guildhall_protocol::{Certificate, GroupId, Hint, PublicKey, Time};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

/// A little above what a row takes in memory, if it has a certificate or addresses.
pub const KEY_ROW_BYTES: u64 = 384;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum KeyRow {
    /// As a home: the user has joined this group, by its authority's word.
    Joined(PublicKey, GroupId),
    /// As a home: this former home of the user's does not know of the move.
    Untold(PublicKey, Hint),
    /// As the first server's witness: it has known of a replacement of this user's.
    Witnessed(PublicKey, PublicKey),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyValue {
    pub since: Time,
    /// Of a [`KeyRow::Witnessed`].
    pub certificate: Option<Box<Certificate>>,
}

pub type KeyRows = OrdMap<KeyRow, KeyValue>;

/// See [`crate::Command::KeyRows`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum KeyStep {
    Add(KeyRow, Option<Box<Certificate>>),
    Remove(KeyRow),
    /// In any log: this home need no longer be told of these users' [joins](crate::UntoldJoin).
    Told(PublicKey, Vec<(GroupId, PublicKey)>),
}

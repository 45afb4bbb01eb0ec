//! What one replica of a home asks of another.

use std::time::Duration;

use bytes::Bytes;
use guildhall_protocol::{GroupId, Hash, Hint, encode_versioned};
use guildhall_trunk::ViaReplica;
use serde::{Deserialize, Serialize};

/// A call on [`guildhall_host::Route::Sibling`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SiblingRequest {
    /// Pass this up the trunk, or share that.
    Trunk(ViaReplica),
    /// Put this question, and say what is known afterwards.
    Inquiry(Inquiry),
    /// Does this authority answer?
    Scout(Hint),
}

/// A question to a server that may know a group's chain as far as the tenure `least` and the
/// record `last`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inquiry {
    pub(crate) hint: Hint,
    pub(crate) group: GroupId,
    pub(crate) least: u32,
    pub(crate) last: Option<Hash>,
}

impl SiblingRequest {
    /// The body of its call.
    pub fn to_bytes(&self) -> Bytes {
        encode_versioned(self)
    }

    /// How much longer its user waits for the answer, if it has one.
    pub fn time_left(&self) -> Option<Duration> {
        let Self::Trunk(via) = self else { return None };
        via.up.time_left()
    }
}

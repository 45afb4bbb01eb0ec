//! What a server's operator says no to. None of it is in the fold, so none of it is signed.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::limits::REASON_BYTES_MAX;

/// See [`crate::Problem::Blocked`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    /// What is blocked.
    pub what: Blocked,
    /// The operator's own words, which may be empty.
    pub reason: String,
}

/// See [`Block`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Blocked {
    /// Only its owner can read it, and hand it to another server.
    Group,
    /// The server has erased its copy.
    DeletedGroup,
    /// The user's account, and their key in every group that the server governs.
    User,
    /// The key has been replaced, and so enters no further group.
    Key,
}

impl fmt::Display for Block {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self.what {
            Blocked::Group => "its operator has blocked this group",
            Blocked::DeletedGroup => "its operator has deleted this group",
            Blocked::User => "its operator has blocked your key",
            Blocked::Key => "the key on this device has been replaced",
        })?;
        let reason = String::from_iter(self.reason.chars().take(REASON_BYTES_MAX));
        if reason.is_empty() { Ok(()) } else { write!(formatter, ", and says {reason:?}") }
    }
}

/// See [`crate::Problem::OverQuota`]. A member's count only what that member has written.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Quota {
    /// What a member writes in one group.
    #[error("you have written all that you may in this group, and have room in {retry_after_s} s")]
    Bytes { retry_after_s: u32 },
    /// One entry, or the entries of one request. No wait helps.
    #[error("you may write at most {bytes_max} bytes at once in this group")]
    Length { bytes_max: u32 },
    /// The circles that a member owns in one group.
    #[error("you own as many circles as you may in this group, which is {most}")]
    Circles { most: u32 },
    /// Registrations from one address.
    #[error("your address has registered too often, and may again in {retry_after_s} s")]
    Registrations { retry_after_s: u32 },
}

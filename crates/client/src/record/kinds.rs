//! The kinds of write that the record tells apart.

use guildhall_protocol::{Content, Entry, Hash};
use serde::{Deserialize, Serialize};

/// Each has its own room in the record, so that none crowds another out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    Message,
    /// Its loss shows something to someone, so later writes wait until it is dealt with.
    Removal,
    Other,
}

impl Kind {
    pub fn of(content: &Content) -> Self {
        use Content::*;
        match content {
            Message { .. } => Self::Message,
            Ban { .. } | Kick { .. } | Purge { .. } | Retract { .. } | Revoke { .. } => {
                Self::Removal
            }
            _ => Self::Other,
        }
    }
}

/// It is the same for each signing of an entry.
pub(crate) fn author_hash(entry: &Entry) -> Hash {
    Entry::author_hash(entry.author, entry.salt_hash())
}

/// Whether lost removals go first. They do not hold up what their author needs to make them.
pub(crate) fn follows_removals(content: &Content) -> bool {
    Kind::of(content) != Kind::Removal
        && !matches!(content, Content::Join { .. } | Content::Accept | Content::SetHome(_))
}

/// The same bytes make the same circle again, and the others are signed for the stream as it is.
pub(crate) fn may_name_epoch(content: &Content) -> bool {
    !(content.takes_turn()
        || content.tightens_history()
        || matches!(content, Content::Create { .. }))
}

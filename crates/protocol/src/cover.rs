//! What stands for a name or a topic in a hash, so that the text itself can be erased.

use serde::{Deserialize, Serialize};

use crate::{Hash, Salt, Tag, hash};

/// What rides with a text that is not empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cover {
    /// The text is there. Without this, its hash could be matched against guesses.
    Salt(Salt),
    /// It has been stripped.
    Hash(Hash),
}

impl Cover {
    pub(crate) fn strip(&mut self, text: &mut String) {
        if let Self::Salt(salt) = *self {
            *self = Self::Hash(hash(Tag::Text, &(salt, std::mem::take(text))));
        }
    }

    pub(crate) fn is_stripped(self) -> bool {
        matches!(self, Self::Hash(_))
    }
}

/// Where a name or a topic in the state came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Naming {
    /// The commit that set it.
    pub position: u64,
    /// As in that commit's entry.
    pub cover: Cover,
}

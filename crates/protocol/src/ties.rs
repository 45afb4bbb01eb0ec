//! How the invites of one link are tied together.
//!
//! Each but the first names that one in its entry's salt. The group's comes first, so the group-wide
//! stream shows no trace of a circle's.

use crate::{Content, Entry, PublicKey};

const MARK: &[u8; 2] = b"ty";

/// Tells an invite from its maker's others that expire in the same second.
pub type InviteTag = [u8; 8];

/// That of the invite whose public half is `key`.
pub fn invite_tag(key: &PublicKey) -> InviteTag {
    std::array::from_fn(|index| key.0[index])
}

impl Entry {
    /// Ties this invite to the `first` of its link. It must then be signed.
    pub fn tied_to(mut self, first: &PublicKey) -> Self {
        self.salt[6..8].copy_from_slice(MARK);
        self.salt[8..].copy_from_slice(&invite_tag(first));
        self
    }

    /// The invite that this one is tied to.
    pub fn tie(&self) -> Option<InviteTag> {
        let (rest, tag) = self.salt.split_last_chunk()?;
        (matches!(self.content, Content::Invite { .. }) && rest.ends_with(MARK)).then_some(*tag)
    }
}

//! How the invites of one link are tied together.
//!
//! Each but the first names that one in its entry's salt. To anyone who cannot read the first, that
//! looks like any other salt.

use crate::map::path_of;
use crate::{Content, Entry, PublicKey};

/// Tells an invite from its maker's others that expire in the same second.
pub type InviteTag = [u8; 8];

/// That of the invite whose public half is `key`, by which [a map finds it](crate::MerkleMap::get_by_path).
pub fn invite_tag(key: &PublicKey) -> InviteTag {
    let path = path_of(key);
    std::array::from_fn(|index| path.0[index])
}

impl Entry {
    /// Ties this invite to the `first` of its link. It must then be signed.
    pub fn tied_to(mut self, first: &PublicKey) -> Self {
        if let Some(masked) = self.masked(invite_tag(first)) {
            self.salt[8..].copy_from_slice(&masked);
        }
        self
    }

    /// The invite that this one is tied to, if its maker has one with that tag.
    pub fn tie(&self) -> Option<InviteTag> {
        self.masked(*self.salt.last_chunk()?)
    }

    fn masked(&self, tag: InviteTag) -> Option<InviteTag> {
        let Content::Invite { key, .. } = &self.content else { return None };
        Some(std::array::from_fn(|index| tag[index] ^ key.0[index]))
    }
}

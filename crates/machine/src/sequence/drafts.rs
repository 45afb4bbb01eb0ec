//! A tenure's own entries, before they are signed.

use guildhall_protocol::{Content, Entry, FORMAT_3, Salt, SecretKey, Tag, Time, hash};

use crate::history::Stream;

impl Stream {
    /// The authority's next entry here. `salt` is its command's.
    pub(crate) fn draft(
        &self,
        key: &SecretKey,
        salt: Salt,
        deadline: Time,
        content: Content,
    ) -> Entry {
        let format = match content {
            Content::Loss { .. } => self.state().settings.format.max(FORMAT_3),
            Content::Jump { .. } => guildhall_protocol::FORMAT_4,
            _ => self.state().settings.format + u8::from(content == Content::Upgrade),
        };
        // Entries of one command must not show, by their salts, that they belong together.
        let salt = hash(Tag::Server, &("salt", salt, self.tip().stream(), self.size()));
        let salt = std::array::from_fn(|index| salt.0[index]);
        // A copy from another server may hold a circle whose time is ahead of its group's.
        Entry::unsigned_in(format, key, salt, self.tip().time().max(deadline), content)
    }
}

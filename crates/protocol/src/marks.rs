//! What the end of a stream's id, or of a charter's salt, says of that stream.

use crate::{Policy, StreamId};

/// Ends a channel's id, and is followed by its policy. Nobody can make another stream's id end so.
pub(crate) const CHANNEL_MARK: [u8; 7] = *b"channel";

impl StreamId {
    /// The policy of this channel, which never changes. `None` for any other stream.
    pub fn channel_policy(&self) -> Option<Policy> {
        match self.0.last_chunk::<8>()? {
            [mark @ .., 0] if *mark == CHANNEL_MARK => Some(Policy::SinceJoin),
            [mark @ .., 1] if *mark == CHANNEL_MARK => Some(Policy::Full),
            _ => None,
        }
    }

    /// Whether it names a channel, which need not exist.
    pub fn is_channel(&self) -> bool {
        self.channel_policy().is_some()
    }
}

/// Ends the salt of a charter or the id of a circle, and is followed by the first policy. Both are
/// out of an authority's hands, so it cannot say of such a stream that its creation is too old to show.
const MARK: [u8; 3] = *b"gh3";

pub(crate) fn mark(bytes: &mut [u8], policy: Policy) {
    let [a, b, c] = MARK;
    *bytes.last_chunk_mut().expect("salts and ids are longer") = [a, b, c, policy as u8];
}

pub(crate) fn marked(bytes: &[u8]) -> Option<Policy> {
    let is_marked = |policy: &Policy| {
        bytes
            .split_last()
            .is_some_and(|(last, rest)| *last == *policy as u8 && rest.ends_with(&MARK))
    };
    [Policy::SinceJoin, Policy::Full].into_iter().find(is_marked)
}

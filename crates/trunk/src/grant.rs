//! What a home is told of one reader's right to one stream.

use guildhall_protocol::StreamId;

/// A member's right to read one stream, until the commit that removes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    /// The stream.
    pub stream: StreamId,
    /// The first position that they may read.
    pub floor: u64,
    /// The commit that admitted them.
    pub joined: u64,
    /// The stream's size when the grant was made. No earlier commit ends it, and a reader who starts
    /// past it could miss their removal.
    pub size: u64,
}

impl Grant {
    /// In place of a stream: every channel of the group. Its numbers are the group-wide stream's. The
    /// floor is the member's join, and `joined` is that or their last change of key or demotion.
    pub const CHANNELS: StreamId = StreamId([0xff; 32]);

    /// The stream whose grant covers `stream`.
    pub fn covering(stream: StreamId) -> StreamId {
        if stream.is_channel() { Self::CHANNELS } else { stream }
    }
}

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

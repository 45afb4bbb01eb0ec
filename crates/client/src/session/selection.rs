//! Reading less than all that is unread.

use guildhall_protocol::StreamId;

/// What a session from [`crate::Group::select`] leaves out. The default is nothing.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// The streams to read, if not all. Any other is only followed from its head on, and keeps its
    /// cursor for a later session.
    pub only: Option<Vec<StreamId>>,
    /// Starts each stream with its first screen, wherever its cursor is. That only moves forward.
    pub skips_backlog: bool,
    /// Has a session with no tail read as [`guildhall_protocol::TailMode::Messages`] does. A later
    /// full session delivers the comings and goings in its gaps.
    pub skips_movements: bool,
    /// Shows so many of the last messages of each long gap as [`Event::Newest`](crate::Event::Newest),
    /// before it is filled. It costs one request for each.
    pub newest_first: Option<u32>,
}

impl Selection {
    /// Whether `stream` is read.
    pub fn has(&self, stream: StreamId) -> bool {
        self.only.as_ref().is_none_or(|only| only.contains(&stream))
    }
}

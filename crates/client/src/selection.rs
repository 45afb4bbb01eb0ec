//! Reading less than all that is unread.

use guildhall_protocol::{InviteLink, StreamId};

use crate::{Error, Group, Session, View};

/// What a session leaves out. The default is nothing.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// The streams to read, if not all. Any other is only followed from its head on, and keeps its
    /// cursor for a later session.
    pub only: Option<Vec<StreamId>>,
    /// Starts each stream with its first screen, wherever its cursor is. That only moves forward.
    pub skips_backlog: bool,
    /// In [`guildhall_protocol::TailMode::Messages`], also leaves other people's comings and goings
    /// out of first screens and gaps. A later full session delivers them.
    pub skips_movements: bool,
}

impl Selection {
    /// Whether `stream` is read.
    pub fn has(&self, stream: StreamId) -> bool {
        self.only.as_ref().is_none_or(|only| only.contains(&stream))
    }
}

impl Group {
    /// [`Group::join`] with a link, or else [`Group::resume`], for a selection. It returns with the
    /// snapshot, and what that lacks of the first screens is read like a gap.
    pub async fn select(
        &self,
        link: Option<&InviteLink>,
        view: &View,
        selection: Selection,
    ) -> Result<Session, Error> {
        match link {
            Some(link) => self.join_for(link, view, Some(selection)).await,
            None => self.start(view, Some(selection), Vec::new()).await,
        }
    }
}

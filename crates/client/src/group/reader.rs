//! What has been verified of a group's streams, and how far each has been delivered and read.

use std::collections::BTreeMap;

use guildhall_protocol::limits::PAGE_SLOTS_MAX;
use guildhall_protocol::{Index, Markers, StreamId, TailMode};
use tokio::sync::watch;

use crate::Group;
use crate::state::cursor::Cursors;
use crate::state::follows::Follows;
use crate::state::heads::Heads;
use crate::state::losses::Losses;
use crate::state::progress::{Cursor, Progress};

pub(crate) struct Reader {
    pub heads: Heads,
    pub cursors: Cursors,
    pub follows: Follows,
    /// Of the channels that are [followed in their own](Group::follow_as).
    pub modes: BTreeMap<StreamId, TailMode>,
    /// How often [`Group::clear_cursors`] has been called.
    pub clearings: u64,
    /// See [`Group::rewinds`].
    pub rewinds: Vec<(StreamId, u64)>,
    pub losses: Losses,
    /// The hash of the settings from which each stream's numbering was last taken in this run.
    pub numbered: BTreeMap<StreamId, guildhall_protocol::Hash>,
    /// How often the chain has crossed a loss in this run.
    pub breaks: u64,
    /// The most slots that a read asks for. It is lowered for a link too slow for a whole page.
    pub page_slots_max: u32,
    pub markers: Markers,
    /// Tells inboxes that the user has made a commit here, opened a session, or followed other channels.
    pub acted: Option<watch::Sender<()>>,
}

impl Reader {
    pub fn new(
        heads: Heads,
        mut cursors: Cursors,
        mut follows: Follows,
        losses: Losses,
        markers: Markers,
    ) -> Self {
        let ((clearings, rewinds, breaks, acted), page_slots_max) =
            (Default::default(), PAGE_SLOTS_MAX);
        follows.reconcile(&mut cursors);
        Self {
            heads,
            cursors,
            follows,
            modes: BTreeMap::new(),
            clearings,
            rewinds,
            losses,
            numbered: BTreeMap::new(),
            breaks,
            page_slots_max,
            markers,
            acted,
        }
    }

    pub fn tell_inboxes(&self) {
        self.acted.iter().for_each(|it| it.send_replace(()));
    }

    /// Drops the heads of `stream` that `tenure` signed, and has it delivered again from `index`.
    pub fn rewind(&mut self, stream: StreamId, tenure: u32, index: u64) {
        self.heads.forget_tenure(stream, tenure);
        // Its jumps are no truer than its commits.
        let numbering = self.losses.numbering(stream).before(Index(index));
        self.deliver_again(stream, numbering.position(Index(index)));
        self.losses.renumber(stream, numbering);
    }

    pub fn deliver_again(&mut self, stream: StreamId, position: u64) {
        self.cursors.rewind(stream, position);
        self.rewinds.push((stream, position));
    }
}

impl Group {
    /// Sets the next position that the next session delivers of `stream`. With `None` the stream
    /// counts as unread, like one that the user has just entered. The verified heads stay, so a
    /// rollback is still caught.
    pub fn set_cursor(&self, stream: StreamId, next: Option<u64>) {
        let progress = next.map(Cursor::at).map_or(Progress::Unread, Progress::At);
        self.reader().cursors.set(stream, progress);
    }

    /// Whether a session has been opened, so that a stream with no cursor is a new one.
    pub fn has_been_read(&self) -> bool {
        self.reader().cursors.is_resumed()
    }

    /// How far `stream` has been delivered, for an application that stores this apart.
    pub fn cursor(&self, stream: StreamId) -> Option<Cursor> {
        self.reader().cursors.get(stream)
    }

    /// Puts back what [`Group::cursor`] gave.
    pub fn restore_cursor(&self, stream: StreamId, cursor: Cursor) {
        self.reader().cursors.set(stream, Progress::At(cursor.sane()));
    }

    /// Puts back the last [`Cursor::messages`] of a stream whose cursor went with the user's
    /// removal. If they return, it goes on from there.
    pub fn restore_left(&self, stream: StreamId, next: u64) {
        self.reader().cursors.set(stream, Progress::Left(Cursor::at(next)));
    }

    /// Forgets every read position, so that the next session starts with first screens. A session
    /// that is open goes on as before, but no longer moves the group's cursors.
    pub fn clear_cursors(&self) {
        let reader = &mut *self.reader();
        reader.cursors = Cursors::default();
        reader.losses.trails.clear();
        reader.clearings += 1;
    }
}

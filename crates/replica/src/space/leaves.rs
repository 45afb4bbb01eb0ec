//! Each row of a roster has room set aside for its leave. Other members' removals cannot take that, so
//! they cannot keep anyone in a group on a full server.

use std::collections::HashMap;

use guildhall_machine::{Group, Write};
use guildhall_protocol::{Addressed, Content, Hash, PublicKey, StreamId};

use super::Space;
use crate::disk::Floor;

/// Each replica takes one leave, and one that only asks for its author's turn. All are written twice.
const ROW_BYTES: i64 = 8 << 10;

/// The entries that have had a row's room since the server filled, by whether they name the right turn.
pub(super) type Leaves = HashMap<(StreamId, PublicKey, bool), Hash>;

/// What is set aside for so many `memberships`, beside a volume's reserve.
pub(super) fn set_aside(memberships: u64, reserve_bytes: i64) -> i64 {
    (memberships as i64 * ROW_BYTES).min(reserve_bytes / 2)
}

impl Space {
    /// Whether `write` is a leave that needs its row's room, and has it.
    pub(super) fn admits_leave(&self, group: &Group, write: &Write) -> bool {
        let (Addressed { stream, entry }, name) = (&write.addressed, write.hashes.entry);
        let state = group.streams.get(stream).map(|it| it.state());
        let Some(state) = state.filter(|it| it.roster.get(&entry.author).is_some()) else {
            return false;
        };
        let row = (*stream, entry.author, entry.annex.turn == Some(state.turn(&entry.author)));
        entry.content == Content::Leave
            && !self.has_room(Floor::Members)
            && self.has_room(Floor::Leaves)
            && *self.state.lock().leaves.entry(row).or_insert(name) == name
    }
}

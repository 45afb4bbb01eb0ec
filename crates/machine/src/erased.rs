//! When a log has last erased a circle, by 12 bits of its id. That names no circle, yet tells one that a
//! rollback has taken from one that was erased.

use bytes::Bytes;
use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::{StreamId, Time, decode, encode};

use crate::added::Table;
use crate::format::Rule;
use crate::{Group, View};

/// The key of the time from which on the rows lack no erasure.
const BEGAN: &[u8] = &[Table::ErasedCircles as u8];

fn key(circle: StreamId) -> [u8; 3] {
    [Table::ErasedCircles as u8, circle.0[30] & 0xf, circle.0[31]]
}

impl View {
    /// Precedes each command.
    pub(crate) fn begin_dating_erasures(&mut self) {
        if self.rules().has(Rule::ErasuresAreDated) && !self.added.contains_key(BEGAN) {
            self.added.insert(Bytes::from_static(BEGAN), encode(&self.time).into());
        }
    }

    pub(crate) fn note_erasure(&mut self, circle: StreamId) {
        if self.rules().has(Rule::ErasuresAreDated) {
            self.added.insert(Bytes::copy_from_slice(&key(circle)), encode(&self.time).into());
        }
    }

    /// Whether `circle`, which `group` had at its time `signed`, can have been erased since.
    pub fn may_have_erased_since(&self, group: &Group, circle: StreamId, signed: Time) -> bool {
        let date = |key: &[u8]| Some(group.tenure.dating.date(decode(self.added.get(key)?).ok()?));
        // A statement may be of a view that was a moment old.
        date(BEGAN).is_none_or(|began| signed < began)
            || date(&key(circle)).is_some_and(|last| signed <= last.saturating_add(DEADLINE_S_MAX))
    }
}

//! A server that was begun on empty disks, and of which a witness has earlier ticks. Its real disks may
//! only be unmounted, and whatever it took now would be lost at their return.

use bytes::Bytes;
use guildhall_protocol::{Time, decode, encode};

use crate::added::Table;
use crate::format::Rule;
use crate::{Outcome, View};

/// The key of its row among the [added](crate::added) ones of the first log.
const EMPTIED: &[u8] = &[Table::Beginning as u8];
/// That of the time of a log's first command, in each log.
const BEGAN: &[u8] = &[Table::Beginning as u8, 0];

impl View {
    /// Whether the server takes no group until its operator says again that it is new.
    pub fn is_emptied(&self) -> bool {
        self.added.contains_key(EMPTIED)
    }

    /// Whether the log had no command until after `time`.
    pub fn began_after(&self, time: Time) -> bool {
        let began = self.added.get(BEGAN).and_then(|it| decode::<Time>(it).ok());
        self.time == 0 || began > Some(time)
    }

    /// Precedes the command of this `time`.
    pub(crate) fn note_beginning(&mut self, time: Time) {
        if self.time == 0 && self.groups.is_empty() && self.rules().has(Rule::Beginnings) {
            self.added.insert(Bytes::from_static(BEGAN), encode(&time).into());
        }
    }

    /// A hold settles the ticks that show it. So a fellow that is late does not undo the operator's word.
    pub(crate) fn set_emptied(&mut self, is_emptied: bool) -> Outcome {
        if !is_emptied {
            self.added.remove(EMPTIED);
        } else if !self.ticks.was_held() {
            self.added.insert(Bytes::from_static(EMPTIED), Bytes::from_static(&[1]));
        }
        Outcome::Done
    }
}

//! A server that was begun on empty disks, and of which a witness has earlier ticks. Its real disks may
//! only be unmounted, and whatever it took now would be lost at their return.

use bytes::Bytes;

use crate::{Outcome, View};

/// The key of its row among the [added](crate::added) ones of the first log.
const EMPTIED: &[u8] = &[3];

impl View {
    /// Whether the server takes no group until its operator says again that it is new.
    pub fn is_emptied(&self) -> bool {
        self.added.contains_key(EMPTIED)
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

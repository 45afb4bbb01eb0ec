//! What the checkpoints of earlier releases do not hold of a stream in format 1.

use guildhall_protocol::{Makers, Slot};

use super::Stream;
use crate::history::{Archive, Reach, ReadError, Reader, stored_slot};

impl Stream {
    /// Reads who made the invites of a restored stream that has yet to be upgraded, so that the
    /// upgrade needs no disk. That takes one pass over its history.
    pub fn recall_makers(&mut self, archive: &Archive) -> Result<(), ReadError> {
        if !self.state().needs_makers() {
            return Ok(());
        }
        let (mut makers, mut position) = (Makers::default(), 0);
        for piece in Reader::new(self, archive, Reach::Bulk).pieces(0..self.size()) {
            for encoded in piece?.encoded() {
                if Slot::plain_time(encoded).is_none()
                    && let Some(entry) = stored_slot(encoded).entry()
                {
                    makers.note(entry, position);
                }
                position += 1;
            }
        }
        self.ledger.recall(makers);
        Ok(())
    }
}

//! Finds the warrants of a stream, in an index that earlier releases did not keep.

use guildhall_protocol::{Due, Entry, Right, Slot, Slots, Warrants};

use super::Stream;
use crate::history::{Archive, BLOCK_SLOTS, Reach, ReadError, Reader, blocks_of, stored_slot};

fn note_all(warrants: &mut Warrants, block: u64, slots: &Slots) {
    for (position, encoded) in (block * BLOCK_SLOTS..).zip(slots.encoded()) {
        if Slot::plain_time(encoded).is_none()
            && let Some(entry) = stored_slot(encoded).entry()
        {
            warrants.note(entry, position);
        }
    }
}

impl Stream {
    pub(super) fn shared_warrants(&self) -> Due {
        Due::in_tail(self.tip().group(), self.tip().stream())
    }

    /// Builds the index in one pass over the history. A damaged block must not keep the server from
    /// starting, so it is left until a warrant cannot be found without it.
    pub fn recall_warrants(&mut self, archive: &Archive) {
        let (mut warrants, mut unread, all) = (Warrants::default(), Vec::new(), 0..self.size());
        let reader = Reader::new(self, archive, Reach::Bulk);
        for (block, piece) in blocks_of(&all).zip(reader.pieces(all.clone())) {
            match piece {
                Ok(slots) => note_all(&mut warrants, block, &slots),
                Err(_) => unread.push(block),
            }
        }
        self.warrants = warrants;
        self.unread = unread.into_iter().map(|block| (block, ())).collect();
    }
}

impl Reader<'_> {
    /// The warrants that are `due` with `slots`, which lie before `end`.
    pub fn warrants<'a>(
        &self,
        due: Due,
        slots: impl IntoIterator<Item = &'a Slots>,
        end: u64,
    ) -> Result<Vec<Entry>, ReadError> {
        let rights: Vec<Right> = due.rights_in(slots);
        let (found, is_whole) = self.stream.warrants.select(due, &rights, end);
        if is_whole || self.stream.unread.is_empty() {
            return Ok(found);
        }
        let mut warrants = self.stream.warrants.clone();
        for &block in self.stream.unread.keys() {
            note_all(&mut warrants, block, &self.block(block)?.slots);
        }
        Ok(warrants.select(due, &rights, end).0)
    }
}

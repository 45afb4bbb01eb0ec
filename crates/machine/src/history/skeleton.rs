//! A block's *skeleton* is all of it but the texts of its messages. It is stored apart from the block.
//!
//! Other blocks' proofs need a block's hashes, and its seals and purges. So where a block is lost, its
//! skeleton stands in for it, and becomes the block again once each lost text has been purged.

use guildhall_protocol::{GroupId, Slot, Slots, StreamId};
use guildhall_store::{Key, Space};

use super::{Block, stored_slot};

/// What a slot names as its purge if its text is lost. No reader is sent such a slot.
const LOST: u64 = u64::MAX;

pub(super) fn is_lost(encoded: &[u8]) -> bool {
    Slot::purge_of(encoded) == Some(LOST)
}

/// Where the skeletons of the blocks in `space` are, and the other way round.
pub fn skeleton_space(space: Space) -> Space {
    space.map(|byte| byte ^ 0xf0)
}

pub fn skeleton_key(key: Key) -> Key {
    Key { space: skeleton_space(key.space), ..key }
}

impl Block {
    pub fn lost_texts(&self) -> usize {
        self.slots.encoded().filter(|slot| is_lost(slot)).count()
    }

    pub(super) fn skeleton(&self, (group, stream): (GroupId, StreamId)) -> Self {
        let (mut packed, mut rest) = (Vec::new(), &self.slots.0[..]);
        for encoded in self.slots.encoded() {
            let own = rest.split_off(..2 + encoded.len()).unwrap_or_default();
            let message = Slot::message_time(encoded).map(|_| stored_slot(encoded));
            match message.and_then(|it| it.withheld(group, stream, LOST)) {
                Some(withheld) => Slots::pack(&mut packed, &withheld),
                None => packed.extend_from_slice(own),
            }
        }
        self.with_slots(0, Slots(packed.into()))
    }

    /// This block, with those of its lost texts that `other` has.
    pub(super) fn filled_from(&self, other: &Self, (group, stream): (GroupId, StreamId)) -> Self {
        let (mut others, mut packed) = (other.slots.encoded().map(stored_slot), Vec::new());
        for own in self.slots.encoded().map(stored_slot) {
            let is_its_text = |it: &Slot| it.withheld(group, stream, LOST).as_ref() == Some(&own);
            Slots::pack(&mut packed, others.next().filter(is_its_text).as_ref().unwrap_or(&own));
        }
        self.with_slots(0, Slots(packed.into()))
    }
}

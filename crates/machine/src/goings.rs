//! A source removes someone from a circle with no member's key. So a standby takes that only with their
//! going from the group, which needs one, and is the same step of the source's log.

use guildhall_protocol::{Content, PublicKey, Slot, Slots, decode};
use imbl::OrdSet;
use serde::{Deserialize, Serialize};

/// Who goes in the slots between two whole cuts, which come stream by stream.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Goings {
    from_group: OrdSet<PublicKey>,
    removed: OrdSet<PublicKey>,
}

impl Goings {
    pub(crate) fn note(&mut self, is_group_wide: bool, slots: &Slots) {
        let may_remove =
            |it: &&[u8]| Slot::message_time(it).is_none() && Slot::joiner(it).is_none();
        for slot in slots.encoded().filter(may_remove).flat_map(decode::<Slot>) {
            match slot.entry() {
                Some(entry) if is_group_wide => self.from_group.extend(entry.removes()),
                Some(entry) if matches!(entry.content, Content::Removal { .. }) => {
                    self.removed.extend(entry.removes());
                }
                _ => {}
            }
        }
    }

    pub(crate) fn has_removal_without_cause(&self) -> bool {
        !self.removed.is_subset(&self.from_group)
    }

    pub(crate) fn rows(&self) -> usize {
        self.from_group.len() + self.removed.len()
    }
}

//! How format 3 told a late join, before there were turns.

use guildhall_protocol::{Addressed, Content, Time};

use crate::Group;

impl Group {
    /// Whether this is a join that would undo a later leave, of its stream or of the whole group.
    pub(crate) fn is_outdated_join(&self, sent: &Addressed, now: Time) -> bool {
        let Addressed { stream, entry } = sent;
        let outdates = |id| self.streams.get(&id).is_some_and(|it| it.outdates(entry, now));
        matches!(entry.content, Content::Join { .. })
            && (outdates(*stream) || outdates(self.id().group.stream()))
            && self
                .streams
                .get(stream)
                .is_none_or(|it| it.state().roster.get(&entry.author).is_none())
    }
}

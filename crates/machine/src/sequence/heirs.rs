//! In a guarded group a moderator's kick gives nobody the right to erase a circle.
//!
//! Its heir may be the accomplice of a thief. So unless its owner had named that heir, the circle's
//! history is kept for as long as a [dormant](crate::dormant) one's. The wait is a mark among the
//! refusals, which a handoff carries along.

use std::sync::Arc;

use guildhall_protocol::limits::{DORMANT_S, RECENT_S};
use guildhall_protocol::{
    Addressed, Content, PublicKey, Refusal, Role, Setting, StreamId, Tag, hash,
};

use super::Sequencer;
use crate::Write;
use crate::format::Rule;
use crate::refusals::{OF_LINK, Refused};

fn account(circle: StreamId) -> PublicKey {
    PublicKey(hash(Tag::Server, &("inherited", circle)).0)
}

impl Sequencer<'_> {
    /// A moderator is about to put the owner of `circle` out of the group.
    pub(super) fn begin_heirs_wait(&mut self, circle: StreamId) {
        let is_named = self.group.streams[&circle].state().settings.rules.heir.is_some();
        if self.rules.has(Rule::HeirsWait) && !is_named {
            let (deadline, account) = (self.time.saturating_add(DORMANT_S), account(circle));
            let row =
                Refused { deadline, entry: hash(Tag::Server, &account), refusal: OF_LINK, account };
            Arc::make_mut(&mut self.group.tenure).refusals.insert(row);
        }
    }

    /// It holds for all who govern the circle, since the heir can promote anyone. Others are left to the fold.
    pub(super) fn check_erasure(&mut self, write: &Write) -> Result<(), Refusal> {
        let Addressed { stream, entry } = &write.addressed;
        let erases = match entry.content {
            Content::Set(Setting::RetentionS(seconds)) => seconds.is_some(),
            Content::Purge { .. } => {
                write.cited.is_none_or(|first| first.time.saturating_add(RECENT_S) <= self.time)
                    || entry.content.erases_much()
            }
            _ => false,
        };
        let waits = |it: &Self| it.group.tenure.refusals.count(&account(*stream)) > 0;
        if !erases || !waits(self) || self.role_in(*stream, &entry.author) < Some(Role::Moderator) {
            return Ok(());
        }
        Arc::make_mut(&mut self.group.tenure).refusals.forget_before(self.time);
        if waits(self) { Err(Refusal::Inherited) } else { Ok(()) }
    }
}

//! In a guarded group a moderator's kick gives nobody the right to erase a circle.
//!
//! Its heir may be the accomplice of a thief. So unless its owner had named that heir, the circle's
//! history is kept for as long as a [dormant](crate::dormant) one's. The wait is a mark among the
//! refusals, which a handoff carries along.

use std::sync::Arc;

use guildhall_protocol::limits::{DORMANT_S, RECENT_S};
use guildhall_protocol::{
    Addressed, Content, Entry, Facts, PublicKey, Refusal, Role, Setting, StreamId, Tag, Time, hash,
};

use super::Sequencer;
use crate::format::Rule;
use crate::history::Stream;
use crate::refusals::{OF_LINK, Refused};
use crate::{Due, Group, LogTime, Write};

fn account(circle: StreamId) -> PublicKey {
    PublicKey(hash(Tag::Server, &("inherited", circle)).0)
}

fn erases(write: &Write, now: Time) -> bool {
    let content = &write.addressed.entry.content;
    let is_old = |first: Facts| !first.is_weighed() && first.time.saturating_add(RECENT_S) <= now;
    match content {
        Content::Set(Setting::RetentionS(seconds)) => seconds.is_some(),
        Content::Purge { .. } => write.cited.is_none_or(is_old) || content.erases_much(),
        _ => false,
    }
}

impl Group {
    /// Whether `write` would erase a circle whose heir's wait is over only if a leap of time was real. The mark
    /// goes by dates and may be gone, so this holds for any heir whom the authority has named.
    pub fn may_still_wait(&self, write: &Write, time: &LogTime) -> bool {
        let Addressed { stream, entry } = &write.addressed;
        let circle = self.streams.get(stream).filter(|it| it.tip().is_circle());
        let governs = |it: &&Arc<Stream>| {
            it.state().roster.get(&entry.author).is_some_and(|row| row.role > Role::Member)
        };
        let is_tenures = |key| self.tenure.chain.tenures().iter().any(|it| it.key == key);
        let in_doubt = |title: &Entry| {
            matches!(title.content, Content::PassOwnership { .. })
                && is_tenures(title.author)
                && self.due(title.deadline, DORMANT_S, time) == Due::Perhaps
        };
        erases(write, self.time(time.now))
            && circle.filter(governs).is_some_and(|it| it.titles().any(in_doubt))
    }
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
        let erases = erases(write, self.time);
        let waits = |it: &Self| it.group.tenure.refusals.count(&account(*stream)) > 0;
        if !erases || !waits(self) || self.role_in(*stream, &entry.author) < Some(Role::Moderator) {
            return Ok(());
        }
        Arc::make_mut(&mut self.group.tenure).refusals.forget_before(self.time);
        if waits(self) { Err(Refusal::Inherited) } else { Ok(()) }
    }
}

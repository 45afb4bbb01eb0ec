//! What an authority asks of a purge, beyond the fold.

use guildhall_protocol::{Addressed, Content, Refusal, Role};

use crate::format::{Rule, Rules};
use crate::{Group, Write};

impl Group {
    /// Anyone but a moderator of the stream is left to the fold, which shows nothing of a circle.
    pub(crate) fn check_purge(&self, write: &Write, rules: Rules) -> Result<(), Refusal> {
        let Addressed { stream, entry } = &write.addressed;
        let Content::Purge { .. } = entry.content else { return Ok(()) };
        let Some(held) = self.streams.get(stream) else { return Ok(()) };
        let state = held.state();
        let is_checked = |role| {
            role == Role::Moderator || role == Role::Owner && rules.has(Rule::OwnersKeepFirstNames)
        };
        if !state.roster.get(&entry.author).is_some_and(|member| is_checked(member.role)) {
            return Ok(());
        }
        // That commit has the founder's name too, which is the one that its author would be after.
        let has_first_name = state.settings.namings[0].is_some_and(|it| it.position == 0);
        if held.tip().is_group_wide()
            && has_first_name
            && entry.content.singles(held.jumps()).contains(&0)
        {
            return Err(Refusal::NotAllowed);
        }
        // Every replay has the slot, and must count as the authority did.
        let is_unread = write.cited.is_none()
            && entry.content.cites(held.jumps()).is_some_and(|it| it < held.size());
        if is_unread && state.judges_by_age(entry) { Err(Refusal::Guarded) } else { Ok(()) }
    }
}

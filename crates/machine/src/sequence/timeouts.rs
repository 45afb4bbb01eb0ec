//! Keys cost nothing, so a moderator can time out only so many, and few who are not in the group.
//! Otherwise one could fill its list, and keep the others from timing anyone out.
//!
//! This is a rule of the authority. Its marks are kept among the refusals, which a handoff carries along.

use std::sync::Arc;

use guildhall_protocol::limits::{OUTSIDERS_TIMED_OUT_MAX, TIMEOUTS_MAX};
use guildhall_protocol::{Addressed, Content, PublicKey, Refusal, Role, Tag, hash};

use super::Sequencer;
use crate::format::Rule;
use crate::refusals::{OF_LINK, Refused};

impl Sequencer<'_> {
    /// The mark that `sent` leaves if it is committed.
    pub(super) fn check_timeout(&mut self, sent: &Addressed) -> Result<Option<Refused>, Refusal> {
        let (Addressed { stream, entry }, now) = (sent, self.time);
        let Content::Timeout { user, for_s: for_s @ 1.. } = entry.content else { return Ok(None) };
        let role = |user| self.group.member(user).map(|it| it.role);
        let is_member = role(&user).is_some();
        if is_member && !self.rules.has(Rule::TimeoutsLeaveRoom)
            || role(&entry.author) != Some(Role::Moderator)
            || *stream != self.group.id().group.stream()
        {
            return Ok(None);
        }
        let (whom, most) = match is_member {
            true => ("members", TIMEOUTS_MAX as u32 / 2),
            false => ("outsiders", OUTSIDERS_TIMED_OUT_MAX),
        };
        let account = PublicKey(hash(Tag::Server, &(whom, entry.author)).0);
        let mark = hash(Tag::Server, &(account, self.group.streams[stream].size()));
        let refusals = &mut Arc::make_mut(&mut self.group.tenure).refusals;
        refusals.forget_before(now);
        if refusals.count(&account) >= most {
            return Err(Refusal::TooLarge);
        }
        let deadline = now.saturating_add(for_s - 1);
        Ok(Some(Refused { deadline, entry: mark, refusal: OF_LINK, account }))
    }
}

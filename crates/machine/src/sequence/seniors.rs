//! In a guarded stream a moderator can do only so much in a day against *seniors*: those who govern the group,
//! or have been in it for over a week. A raid can still be cleared at once, and a stolen key cannot clear
//! the group.
//!
//! These are rules of the authority. Their marks are kept among the refusals, which a handoff carries along.

use std::sync::Arc;

use guildhall_protocol::limits::{RECENT_S, SENIOR_REMOVALS_MAX};
use guildhall_protocol::{
    Addressed, Content, FORMAT_4, PublicKey, Refusal, Role, StreamId, Tag, Time, hash,
};

use super::Sequencer;
use crate::Group;
use crate::refusals::{OF_LINK, Refused};

const DAY_S: u32 = 24 * 3600;

/// Has a row for as long as their messages are recent, if they were a senior when they went.
fn account_of_former(user: &PublicKey) -> PublicKey {
    PublicKey(hash(Tag::Server, &("senior", user)).0)
}

fn account_of_remover(stream: StreamId, moderator: PublicKey) -> PublicKey {
    PublicKey(hash(Tag::Server, &("remover", stream, moderator)).0)
}

impl Group {
    /// See the module. To be put out does not end it, or a ban would free a purge.
    pub fn is_senior(&self, user: &PublicKey, now: Time) -> bool {
        !self.is_newcomer(user, now.saturating_sub(RECENT_S))
            || self.tenure.refusals.count(&account_of_former(user)) > 0
    }

    /// Whether `user` is a moderator under guard in `stream`. A channel goes by the group.
    pub fn is_guarded_moderator(&self, stream: StreamId, user: &PublicKey) -> bool {
        let held = if stream.is_channel() { self.group_wide() } else { self.streams.get(&stream) };
        held.map(|it| it.state()).is_some_and(|state| {
            state.settings.rules.guarded
                && state.roster.get(user).is_some_and(|it| it.role == Role::Moderator)
        })
    }
}

impl Sequencer<'_> {
    /// The marks that `sent` leaves if it is committed. Earlier formats had no such rule.
    pub(super) fn check_removal(&mut self, sent: &Addressed) -> Result<Vec<Refused>, Refusal> {
        let (Addressed { stream, entry }, now) = (sent, self.time);
        let is_there = |user: &PublicKey| {
            let state = self.group.streams.get(stream).map(|it| it.state());
            state.is_some_and(|it| it.settings.format >= FORMAT_4 && it.roster.get(user).is_some())
        };
        let silenced = match entry.content {
            Content::Timeout { user, for_s: 1.. } => Some(user),
            _ => None,
        };
        let Some(user) = entry.removes().or(silenced).filter(is_there) else {
            return Ok(Vec::new());
        };
        if self.group.tenure.refusals.has_expired(now) {
            Arc::make_mut(&mut self.group.tenure).refusals.forget_before(now);
        }
        let (group, mut marks) = (&*self.group, Vec::new());
        let mut mark = |account: PublicKey, for_s: u32| {
            let entry = hash(Tag::Server, &(account, group.streams[stream].size()));
            let deadline = now.saturating_add(for_s);
            marks.push(Refused { deadline, entry, refusal: OF_LINK, account });
        };
        if !group.is_newcomer(&user, now.saturating_sub(RECENT_S))
            && silenced.is_none()
            && *stream == group.id().group.stream()
        {
            mark(account_of_former(&user), RECENT_S);
        }
        if user != entry.author
            && group.is_senior(&user, now)
            && group.is_guarded_moderator(*stream, &entry.author)
        {
            let account = account_of_remover(*stream, entry.author);
            if group.tenure.refusals.count(&account) >= SENIOR_REMOVALS_MAX {
                return Err(Refusal::Guarded);
            }
            mark(account, DAY_S);
        }
        Ok(marks)
    }

    pub(super) fn keep_marks(&mut self, marks: Vec<Refused>) {
        marks.into_iter().for_each(|it| Arc::make_mut(&mut self.group.tenure).refusals.insert(it));
    }
}

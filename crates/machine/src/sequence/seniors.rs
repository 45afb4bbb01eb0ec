//! In a guarded stream a moderator can do only so much in a day against *seniors*: those who govern the group,
//! or have been in it for over a week. A raid can still be cleared at once, and a stolen key cannot clear
//! the group.
//!
//! These are rules of the authority. Their marks are kept among the refusals, which a handoff carries along.

use std::sync::Arc;

use guildhall_protocol::limits::{PURGE_POSITIONS_MAX, RECENT_S, SENIOR_REMOVALS_MAX};
use guildhall_protocol::{
    Addressed, Content, Entry, FORMAT_4, Meter, PublicKey, Refusal, Role, StreamId, Tag, Time, hash,
};

use super::Sequencer;
use crate::format::Rule;
use crate::refusals::{OF_LINK, Refused};
use crate::{Due, Group, LogTime, Write};

const DAY_S: u32 = 24 * 3600;

/// Has a row for as long as their messages are recent, if they were a senior when they went.
fn account_of_former(user: &PublicKey) -> PublicKey {
    PublicKey(hash(Tag::Server, &("senior", user)).0)
}

fn account_of_remover(stream: StreamId, moderator: PublicKey) -> PublicKey {
    PublicKey(hash(Tag::Server, &("remover", stream, moderator)).0)
}

/// A purge has a row in the account of each bit that is set in its count of positions.
fn accounts_of_purger(
    stream: StreamId,
    moderator: PublicKey,
) -> impl Iterator<Item = (u32, PublicKey)> {
    let account = move |bit| PublicKey(hash(Tag::Server, &("purger", stream, moderator, bit)).0);
    (0..=PURGE_POSITIONS_MAX.ilog2()).map(move |bit| (bit, account(bit)))
}

/// Whom `entry` removes or silences.
fn target(entry: &Entry) -> Option<PublicKey> {
    match entry.content {
        Content::Timeout { user, for_s: 1.. } => Some(user),
        _ => entry.removes(),
    }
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

    /// Whether `write` is a purge that counts against a moderator's day.
    fn is_counted_purge(&self, write: &Write, now: Time) -> bool {
        let Addressed { stream, entry } = &write.addressed;
        matches!(entry.content, Content::Purge { .. })
            && !entry.content.erases_much()
            && write.cited.is_some_and(|first| first.time.saturating_add(RECENT_S) <= now)
            && self.is_guarded_moderator(*stream, &entry.author)
    }

    /// Whether `sent` is a removal or a timeout that counts against a moderator's day.
    fn is_counted_removal(&self, Addressed { stream, entry }: &Addressed, now: Time) -> bool {
        target(entry).is_some_and(|user| user != entry.author && self.is_senior(&user, now))
            && self.is_guarded_moderator(*stream, &entry.author)
    }

    /// Whether `write` would spend an allowance whose day has ended already, if a leap of time was real.
    pub fn spends_doubtful_day(&self, write: &Write, time: &LogTime) -> bool {
        let now = self.time(time.now);
        (self.is_counted_purge(write, now) || self.is_counted_removal(&write.addressed, now))
            && self.due(now, DAY_S, time) != Due::No
    }
}

impl Sequencer<'_> {
    /// The marks that `write` leaves if it is committed. A copy cannot tell which purges took a senior's
    /// text, so its fold counts too few.
    pub(super) fn check_counted_purge(&mut self, write: &Write) -> Result<Vec<Refused>, Refusal> {
        let (Addressed { stream, entry }, now) = (&write.addressed, self.time);
        let counts =
            self.rules.has(Rule::AllowancesTravel) && self.group.is_counted_purge(write, now);
        let Some(held) = self.group.streams.get(stream).filter(|_| counts) else {
            return Ok(Vec::new());
        };
        let day = held.state().meters.rows().get(&Meter::OldPurges(entry.author));
        let end = day.map(|it| it.0).filter(|end| now < *end).unwrap_or(now.saturating_add(DAY_S));
        // The group-wide stream and all channels share one allowance.
        let shared = if stream.is_channel() { self.group.id().group.stream() } else { *stream };
        let (accounts, count) =
            (|| accounts_of_purger(shared, entry.author), entry.content.purged_count());
        let refusals = &mut Arc::make_mut(&mut self.group.tenure).refusals;
        refusals.forget_before(now);
        let used: u32 = accounts().map(|(bit, account)| refusals.count(&account) << bit).sum();
        if used + count > PURGE_POSITIONS_MAX {
            return Err(Refusal::Guarded);
        }
        let mark = |(_, account)| {
            let entry = hash(Tag::Server, &(account, write.hashes.entry));
            Refused { deadline: end - 1, entry, refusal: OF_LINK, account }
        };
        Ok(accounts().filter(|(bit, _)| count >> bit & 1 == 1).map(mark).collect())
    }

    /// The marks that `sent` leaves if it is committed. Earlier formats had no such rule.
    pub(super) fn check_removal(&mut self, sent: &Addressed) -> Result<Vec<Refused>, Refusal> {
        let (Addressed { stream, entry }, now) = (sent, self.time);
        let is_there = |user: &PublicKey| {
            let state = self.group.streams.get(stream).map(|it| it.state());
            state.is_some_and(|it| it.settings.format >= FORMAT_4 && it.roster.get(user).is_some())
        };
        let Some(user) = target(entry).filter(is_there) else {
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
            && entry.removes().is_some()
            && *stream == group.id().group.stream()
        {
            mark(account_of_former(&user), RECENT_S);
        }
        if group.is_counted_removal(sent, now) {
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

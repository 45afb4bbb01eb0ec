//! A leave that finds its author outside commits nothing, and so ends no turn. It must still outdate
//! each join that they signed before it. So it leaves a mark, as [a member's join](super::late_leaves) does.
//!
//! Keys cost nothing, so those who are outside the group share one small allowance of such marks.

use std::sync::Arc;

use guildhall_protocol::limits::LIFETIME_S;
use guildhall_protocol::{Addressed, Content, Hash, PublicKey, Refusal, Tag, Time, hash};

use super::Sequencer;
use crate::Group;
use crate::finality::MEMBER_REFUSALS_MAX;
use crate::format::Rule;
use crate::refusals::Refused;

/// The account of all who are outside the group. It is no key.
const STRANGERS: PublicKey = PublicKey([0xff; 32]);
/// So many of their leaves can cost a write within [`LIFETIME_S`].
const STRANGERS_MARKS_MAX: u32 = 256;

/// Has all the marks of the entry's author in its stream.
fn account(Addressed { stream, entry }: &Addressed) -> PublicKey {
    PublicKey(hash(Tag::Server, &("is out", stream, entry.author)).0)
}

/// What a leave needs of the log, besides its refusal.
pub enum LeaveMark {
    /// No join can be on its way, or it has its mark.
    Needless,
    Needed,
    /// There is no room for it, so a join may still land.
    Unsettled,
}

impl Group {
    fn is_in(&self, Addressed { stream, entry }: &Addressed) -> bool {
        self.streams.get(stream).is_some_and(|it| it.state().roster.get(&entry.author).is_some())
    }

    /// Whether a leave of the same author has a mark at `deadline` or later.
    fn has_left_since(&self, sent: &Addressed, deadline: Time, time: Time) -> bool {
        let (account, refusals) = (account(sent), &self.tenure.refusals);
        let mut later = deadline.max(time)..=time.saturating_add(LIFETIME_S);
        refusals.count(&account) > 0 && later.any(|it| refusals.find(it, Hash(account.0)).is_some())
    }

    /// Who answers for the mark of `user`, and their limit.
    fn marks_of(&self, user: PublicKey) -> (PublicKey, u32) {
        match self.member(&user) {
            Some(_) => (user, MEMBER_REFUSALS_MAX),
            None => (STRANGERS, STRANGERS_MARKS_MAX),
        }
    }

    /// It is the same for a hidden circle and an absent one.
    pub fn leave_mark(&self, sent: &Addressed, time: Time) -> LeaveMark {
        let (entry, refusals) = (&sent.entry, &self.tenure.refusals);
        if entry.content != Content::Leave || entry.check_form(time).is_err() || self.is_in(sent) {
            return LeaveMark::Needless;
        }
        let has_way_in = self.member(&entry.author).is_some()
            || sent.stream == self.id().group.stream()
                && self.group_wide().is_some_and(|it| !it.state().invites.is_empty());
        let (payer, most) = self.marks_of(entry.author);
        if !has_way_in || self.has_left_since(sent, mark_deadline(sent, time), time) {
            LeaveMark::Needless
        } else if refusals.count(&payer) < most || refusals.has_expired(time) {
            LeaveMark::Needed
        } else {
            LeaveMark::Unsettled
        }
    }
}

/// The leave's own, so that whoever sends it again outdates nothing more.
fn mark_deadline(sent: &Addressed, time: Time) -> Time {
    sent.entry.deadline.min(time.saturating_add(LIFETIME_S))
}

impl Sequencer<'_> {
    /// Marks `sent`, if it is such a leave.
    pub(super) fn note_leaving(&mut self, sent: &Addressed) -> Result<(), Refusal> {
        if !self.rules.has(Rule::LeavesOutdateJoins)
            || matches!(self.group.leave_mark(sent, self.time), LeaveMark::Needless)
        {
            return Ok(());
        }
        let (account, deadline) = (account(sent), mark_deadline(sent, self.time));
        let mark =
            Refused { deadline, entry: Hash(account.0), refusal: Refusal::NoAccess, account };
        let (payer, most) = self.group.marks_of(sent.entry.author);
        let (deadline, entry) = (self.time.saturating_add(LIFETIME_S), hash(Tag::Server, &mark));
        let refusals = &mut Arc::make_mut(&mut self.group.tenure).refusals;
        match refusals.note(Refused { deadline, entry, account: payer, ..mark }, most, self.time) {
            Refusal::Unsettled => return Err(Refusal::Unsettled),
            _ => refusals.insert(mark),
        }
        Ok(())
    }

    /// A call that is still running signs again after this refusal. Only one with a way in gets it.
    pub(super) fn check_join(&self, sent: &Addressed) -> Result<(), Refusal> {
        let (group, Addressed { stream, entry }) = (&*self.group, sent);
        let has_way_in = || match entry.content {
            Content::Accept => group.standing_offer(*stream, &entry.author, self.time).is_some(),
            _ => group.inviter(sent, self.time).is_some(),
        };
        let is_late = matches!(entry.content, Content::Join { .. } | Content::Accept)
            && group.has_left_since(sent, entry.deadline, self.time)
            && !group.is_in(sent)
            && has_way_in();
        match is_late {
            true => Err(Refusal::WrongTurn(group.streams[stream].state().turn(&entry.author))),
            false => Ok(()),
        }
    }
}

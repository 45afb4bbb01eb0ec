//! The fold's last check: how often a member may write, an invite admit and a moderator purge.

use super::place::Footing;
use crate::limits::{PURGE_POSITIONS_MAX, RECENT_S};
use crate::meters::{Counter, Meter};
use crate::{Content, Entry, Facts, PublicKey, Refusal, Role, State, Time};

/// What slow mode counts `content` as. It never holds up a leave or a retraction, nor a change of
/// home, since the earlier home reads for the member until then.
fn slowed(content: &Content) -> Option<fn(PublicKey, u32) -> Meter> {
    match content {
        Content::Message { .. } => Some(Meter::Posts),
        Content::Set(_) | Content::SetName(_) | Content::SetProfile(_) => Some(Meter::Changes),
        _ => None,
    }
}

impl State {
    /// Counts `entry` against the rate that holds for it, if any. It is the fold's last check. A
    /// channel is `lent` its footing by the group.
    pub(crate) fn meter(
        &mut self,
        entry: &Entry,
        time: Time,
        cited: Option<Facts>,
        (counter, lent): (Counter, Option<Footing>),
    ) -> Result<(), Refusal> {
        let (slow_s, author) = (self.settings.rules.slow_s, entry.author);
        let spend = |state: &mut Self, meter, count, most| {
            match state.meters.spend(meter, count, most, time) {
                Err(_) if counter == Counter::Copy => state.meters.restart(meter, count, time),
                spent => spent?,
            }
            Ok(())
        };
        if slow_s > 0
            && let Some(meter) = slowed(&entry.content)
            && lent.map_or_else(|| self.role(&author), |it| it.role) == Some(Role::Member)
        {
            return spend(self, meter(author, slow_s), 1, 1).map_err(Refusal::SlowMode);
        }
        if let Some(admission @ crate::Admission { invite, .. }) = entry.admission() {
            if let Some(most) = self.invites.get(&invite).and_then(|it| it.gate.per_minute) {
                spend(self, Meter::Joins(invite), 1, most).map_err(Refusal::InviteBusy)?;
            }
            admission.meter(author).into_iter().for_each(|it| self.meters.restart(it, 1, time));
            return Ok(());
        }
        if !lent.map_or_else(|| self.judges_by_age(entry), |it| it.judges_by_age(entry)) {
            return Ok(());
        }
        let is_recent = cited.is_some_and(|first| time < first.time.saturating_add(RECENT_S));
        // An authority takes a recent purge for old if it hits a senior, and may begin a day with
        // it. Until the moderator rests for a day, one of the auditor's may then span two of those.
        let may_begin = is_recent && !self.meters.is_running(Meter::OldPurges(author), time);
        let is_unknown = counter == Counter::Auditor
            && (may_begin || self.meters.is_running(Meter::UnknownDay(author), time));
        if is_unknown {
            self.meters.restart(Meter::UnknownDay(author), 0, time);
        }
        if is_recent {
            return Ok(());
        }
        let most = if is_unknown { 2 * PURGE_POSITIONS_MAX } else { PURGE_POSITIONS_MAX };
        let count = entry.content.purged_count();
        spend(self, Meter::OldPurges(author), count, most).map_err(|_: u32| Refusal::Guarded)
    }

    /// Whether `entry` is a purge that counts if the slot that it [cites](Content::cites) is old.
    pub fn judges_by_age(&self, entry: &Entry) -> bool {
        let is_guarded = self.settings.rules.guarded;
        matches!(entry.content, Content::Purge { .. })
            && Footing { role: self.role(&entry.author), is_guarded }.judges_by_age(entry)
    }
}

//! How old a standby's copy is. Two servers' times may differ by any amount, so a cut's date says
//! nothing of that. The standby keeps when its last cut was taken by its own log's time.

use guildhall_protocol::Time;

use crate::dating::SLEW;
use crate::{Group, LastCut, Taken, TenureState};

/// A group in which nothing happens sends its standby a cut this often.
const BEAT_S: Time = 10;

impl TenureState {
    /// A tenure begins on this copy by a loss, at the log's time `now`. Its last commit is dated `latest`.
    pub(super) fn begin_dating(&mut self, now: Time, latest: Time) {
        match self.following.as_ref().map(|it| it.cut) {
            Some(LastCut::Timed { shown, taken, .. }) => self.dating.begin_at_cut(shown, taken),
            _ => self.dating.begin(now, latest),
        }
    }
}

impl Group {
    /// The latest time up to `time` at which a cut was due whatever the circles did. Groups differ
    /// in their phase, so that a server's do not all send at once.
    pub fn last_beat(&self, time: Time) -> Time {
        time.saturating_sub(time.wrapping_add(self.id().group.0[0].into()) % BEAT_S)
    }

    /// What the owner may learn of a cut of this `date`. A hidden circle may have caused it, so this
    /// is the date of the last that the timer or the group-wide stream caused.
    pub fn shown_date(&self, date: Time) -> Time {
        let written = self.group_wide().map_or(0, |stream| stream.tip().time());
        self.last_beat(date).max(if written <= date { written } else { 0 })
    }

    /// What this standby's copy keeps once it has taken a cut of this `date`.
    pub(super) fn next_cut(&self, last: LastCut, date: Time, taken: Option<Taken>) -> LastCut {
        let (shown, latest_date) = (self.shown_date(date), date.max(last.date().unwrap_or(0)));
        match (taken, last) {
            (Some(Taken { earliest, latest }), _) => {
                let [earliest, latest] =
                    [earliest, latest].map(|it| it.saturating_sub(date - shown));
                LastCut::Timed { date: latest_date, shown, taken: Taken { earliest, latest } }
            }
            (None, LastCut::Timed { shown, taken, .. }) => {
                LastCut::Timed { date: latest_date, shown, taken }
            }
            (None, _) => LastCut::Untimed(latest_date),
        }
    }

    /// Of a standby's whole copy, at its log's time `now`: it has all that was saved until this long ago.
    ///
    /// A log cannot tell how long it stood still, if its clocks stood too or were set back. So its word
    /// is enough only for a fresh cut, taken after `running_since`. Any other is also dated by `other_clock`.
    pub fn lag_s(&self, now: Time, running_since: Option<Time>, other_clock: Time) -> Option<u32> {
        let (shown, taken) = match self.tenure.following.as_ref()?.cut {
            LastCut::None => return None,
            LastCut::Untimed(date) => (self.shown_date(date), self.shown_date(date)),
            LastCut::Timed { shown, taken, .. } => (shown, taken.earliest),
        };
        let age_s = now.saturating_sub(taken);
        let is_fresh = age_s <= 2 * BEAT_S && running_since.is_some_and(|since| since < taken);
        let others_age_s = if is_fresh { 0 } else { other_clock.saturating_sub(shown.min(taken)) };
        // The log's time may have run slower meanwhile, to meet its clocks.
        Some(age_s.saturating_add(age_s / (SLEW - 1)).max(others_age_s))
    }
}

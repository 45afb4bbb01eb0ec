//! How old a standby's copy is. Two servers' times may differ by any amount, so a cut's date says
//! nothing of that. The standby keeps when its last cut or beat was taken by its own log's time.

use guildhall_protocol::Time;

use crate::dating::SLEW;
use crate::{Group, Halt, LastCut, Phase, TenureState, Timing, View};

/// A source that runs is heard from well within this.
const FRESH_S: Time = 20;

impl TenureState {
    /// A tenure begins by a loss on this copy, with its last `cut`, at the log's time `now`. Its last commit
    /// is dated `latest`.
    pub(super) fn begin_dating(&mut self, cut: LastCut, now: Time, latest: Time) {
        match cut.timing() {
            Some(Timing { shown, taken }) => self.dating.begin_at_cut(shown, taken),
            None => self.dating.begin(now, latest),
        }
    }
}

impl View {
    /// That of `copy`, with the last beat that holds for it. `copy` may be from an earlier view.
    pub fn last_cut(&self, copy: &Group) -> LastCut {
        let own = self.groups.get(&copy.id()).map_or(&copy.tenure, |it| &it.tenure);
        let cut = own.following.as_ref().map_or(LastCut::None, |it| it.cut);
        let beat = cut.line().and_then(|line| self.beats.get(&line));
        beat.map_or(cut, |it| cut.after(it.timing.shown, Some(it.timing.taken)))
    }

    /// A time before which nothing that was saved is missing in `copy`, in whole minutes. It must not
    /// date a hidden circle's last commit, so only a backup's or a standby's timer can stand for the log's.
    pub fn copied(&self, copy: &Group) -> Time {
        let time = match copy.tenure.phase {
            Phase::Halted(Halt::Restored { copied, .. }) if !copy.tenure.is_copy() => copied,
            Phase::Halted(Halt::LostSince(copied)) => copied,
            _ => self.last_cut(copy).timing().map_or(copy.last_written(), |it| it.shown),
        };
        time - time % 60
    }

    /// Of a standby's whole `copy`, at its log's time `now`: it has all that was saved until this long ago.
    ///
    /// A log cannot tell how long it stood still, if its clocks stood too or were set back. So its word
    /// is enough only for a fresh cut, taken after `running_since`. Any other is also dated by `other_clock`.
    pub fn lag_s(
        &self,
        copy: &Group,
        (now, running_since): (Time, Option<Time>),
        other_clock: Time,
    ) -> Option<u32> {
        let cut = self.last_cut(copy);
        let written = copy.last_written().min(cut.date()?);
        let (shown, taken) =
            cut.timing().map_or((written, written), |it| (it.shown, it.taken.earliest));
        let age_s = now.saturating_sub(taken);
        let is_fresh = age_s <= FRESH_S && running_since.is_some_and(|since| since < taken);
        let others_age_s = if is_fresh { 0 } else { other_clock.saturating_sub(shown.min(taken)) };
        // The log's time may have run slower meanwhile, to meet its clocks.
        Some(age_s.saturating_add(age_s / (SLEW - 1)).max(others_age_s))
    }
}

impl Group {
    /// The date of the group-wide head.
    pub fn last_written(&self) -> Time {
        self.group_wide().map_or(0, |stream| stream.tip().time())
    }
}

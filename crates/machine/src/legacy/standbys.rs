//! How format 5 timed a standby's cuts, and how much it let a copy owe.

use guildhall_protocol::limits::MISSING_RANGES_MAX;
use guildhall_protocol::{Slot, Time};

use crate::history::Stream;
use crate::{Group, LastCut, Taken, Timing};

/// A group in which nothing happened sent its standby a cut this often.
const BEAT_S: Time = 10;

impl Group {
    /// What a standby's copy kept once it had taken a cut of this `date`. It showed the date of the last
    /// that the timer or the group-wide stream had caused.
    pub(crate) fn next_cut_of_format5(
        &self,
        last: LastCut,
        date: Time,
        taken: Option<Taken>,
    ) -> LastCut {
        let beat = date.saturating_sub(date.wrapping_add(self.id().group.0[0].into()) % BEAT_S);
        let shown = beat.max(Some(self.last_written()).filter(|it| *it <= date).unwrap_or(0));
        let timing = taken.map(|Taken { earliest, latest }| {
            let [earliest, latest] = [earliest, latest].map(|it| it.saturating_sub(date - shown));
            Timing { shown, taken: Taken { earliest, latest } }
        });
        LastCut::new(date.max(last.date().unwrap_or(0)), timing.or(last.timing()), None)
    }

    /// Whether one commit could list all that would await a purge once the backlog is folded.
    pub(crate) fn has_room_to_owe_backlog(&self) -> bool {
        let backlog = &self.tenure.backlog;
        backlog.ends().all(|(id, end)| {
            let (mut ranges, mut last) = (0, None);
            for encoded in backlog.runs_of(&id).flat_map(|it| it.run.slots.encoded()) {
                let purge = Slot::purge_of(encoded).filter(|purge| *purge >= end.position);
                ranges += usize::from(purge.is_some() && purge != last);
                ranges += 2 * usize::from(purge.is_some() && Slot::message_time(encoded).is_none());
                last = purge;
            }
            let held = self.streams.get(&id);
            ranges <= held.map_or(MISSING_RANGES_MAX, |held| held.room_to_owe(end.position))
        })
    }
}

impl Stream {
    /// How many more ranges that commit could list, once the purges before `end` have come. A name needs
    /// a range of its own, and so may split another, as does each loss.
    pub(crate) fn room_to_owe(&self, end: u64) -> usize {
        let state = self.state();
        let names = state.names.awaited.range((end, 0)..).count();
        let ranges = self.owed.beyond(end).count() + 2 * names + state.settings.losses.len();
        MISSING_RANGES_MAX.saturating_sub(ranges)
    }
}

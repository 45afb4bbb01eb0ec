//! Dates the loss that a member's head has shown. Readers go by that date in each stream that they can no
//! longer read, and the group may have been written since its disks went back.

use guildhall_machine::history::Reader;
use guildhall_machine::{Halt, RULES_SET};
use guildhall_protocol::{Statement, Time};

use crate::LocalTenure;

/// By how much a server's time may be lower after a start than it was before.
const SLACK_S: Time = 60;

impl LocalTenure {
    /// What stops this tenure, which has signed `shown` and lost it.
    pub(crate) async fn halt_for_loss_of(&self, shown: &Statement) -> Halt {
        if self.shard().log.switched_on() < RULES_SET {
            return Halt::LostCommits;
        }
        // History that cannot be read vouches for no time at all.
        Halt::LostSince(self.last_before_rollback(shown.time).await.unwrap_or(0))
    }

    /// The date of the last group-wide commit that is certainly from before the start which followed
    /// `signed`. Each start leaves a jump before the next commit. No other stream may count, since it
    /// could be hidden.
    async fn last_before_rollback(&self, signed: Time) -> Option<Time> {
        let (group, log) = (self.glance()?.group, &self.shard().log);
        let behind = log.leaps().into_iter().chain(log.doubted_since().map(|it| it..Time::MAX));
        // Whatever was committed while the time was behind may be later than `signed`.
        let earliest = behind
            .filter(|span| signed <= group.tenure.dating.date(span.end).saturating_add(SLACK_S))
            .fold(signed, |earliest, span| earliest.min(group.tenure.dating.date(span.start)))
            .saturating_sub(SLACK_S);
        let stream = group.group_wide()?.clone();
        let read = move |archive: &_, reach| {
            let (reader, mut kept) = (Reader::new(&stream, archive, reach), stream.size());
            for jump in stream.jumps().iter().rev() {
                if reader.header(jump.index)?.time < earliest {
                    break;
                }
                kept = jump.index;
            }
            Ok(reader.header(kept.saturating_sub(1))?.time.min(signed))
        };
        self.shard().state.read(read).await.ok()
    }
}

//! Counts what a group with a standby commits in each second, and notes [waypoints](crate::Waypoints) by that.

use crate::charges::slot_bytes;
use crate::{BACKLOG_BYTES_MAX, Group, TenureId, View, Write};

/// What a group commits in one second before each waypoint.
const GAP_BYTES: u64 = BACKLOG_BYTES_MAX / 4;

impl Group {
    fn needs_waypoints(&self) -> bool {
        self.tenure.standby().is_some()
    }

    /// About what `writes` add, if that counts.
    pub(super) fn fed_bytes(&self, writes: &[Write]) -> u64 {
        let counted = if self.needs_waypoints() { writes } else { &[] };
        counted.iter().map(|it| slot_bytes(&it.addressed.entry.content)).sum()
    }
}

impl View {
    /// The tenure `id` has just taken about so many `bytes`, and is at a whole cut.
    pub(super) fn note_written(&mut self, id: TenureId, bytes: u64) {
        let Some(group) = self.groups.get(&id).filter(|it| it.needs_waypoints()) else { return };
        let (second, written) = &mut self.waypoints.written;
        if std::mem::replace(second, self.time) != self.time {
            written.clear();
        }
        let sum = written.entry(id.group).or_default();
        *sum += bytes;
        if *sum >= GAP_BYTES {
            *sum = 0;
            self.waypoints.add(group);
        }
    }
}

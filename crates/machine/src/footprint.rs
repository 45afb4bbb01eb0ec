//! What a view keeps in memory for its groups, by counting rows. Each figure is a little above what
//! the allocator counts, with the indexes that follow from the row. Blocks that wait for a
//! checkpoint are left out. No replicated decision may depend on this: replicas differ in it.

use imbl::OrdMap;

use crate::history::{BLOCK_SLOTS, Stream};
use crate::row_bytes::{INDEX_BYTES, ROW_BYTES, SMALL_ROW_BYTES, STREAM_BYTES, of_slots};
use crate::{Group, Run, View, diff};

/// An incoming copy may always have this much in requests, so no other can hold up its seals.
pub const REQUEST_BYTES: u64 = 1 << 20;
/// What is set aside for the remainder of a copy that has been promised.
pub const REMAINDER_BYTES: u64 = 4 << 20;
/// A group with no stream.
const GROUP_BYTES: u64 = 8 << 10;
/// A record of its chain.
const RECORD_BYTES: u64 = 1 << 10;
/// A home's card at its largest.
const CARD_BYTES: u64 = 4 << 10;

impl Stream {
    fn footprint(&self) -> u64 {
        let (state, keys) = (self.state(), &self.state().settings.keys);
        let small_rows = keys.len() + self.owed.runs();
        let (retries, deadlines) = self.retry_counts();
        let indexed = retries + self.covered().len() + self.pending_ranges();
        STREAM_BYTES
            + (state.rows() + deadlines as u64) * ROW_BYTES
            + small_rows as u64 * SMALL_ROW_BYTES
            + (indexed as u64 + self.size() / BLOCK_SLOTS) * INDEX_BYTES
            + self.settings_bytes() as u64
            + self.open_bytes() as u64
    }
}

impl Group {
    /// It looks at every stream.
    pub fn footprint(&self) -> u64 {
        self.own_footprint() + self.streams.values().map(|stream| stream.footprint()).sum::<u64>()
    }

    fn own_footprint(&self) -> u64 {
        GROUP_BYTES
            + self.tenure.chain.records().len() as u64 * RECORD_BYTES
            + self
                .tenure
                .incoming()
                .map_or(0, |copy| REQUEST_BYTES + u64::from(copy.is_promised()) * REMAINDER_BYTES)
            + of_refusals(self.tenure.refusals.rows().len())
            + of_cards(self.homes.cards.len())
    }
}

impl View {
    /// The footprint of this view, from that of `old`. It looks only at the streams that differ.
    pub fn footprint_after(&self, old: &Self, old_bytes: u64) -> u64 {
        let (mut added, mut removed, no_streams) = (0, 0, OrdMap::new());
        for (_, old, new) in diff(&old.groups, &self.groups) {
            removed += old.map_or(0, |group| group.own_footprint());
            added += new.map_or(0, |group| group.own_footprint());
            let [old, new] = [old, new].map(|group| group.map_or(&no_streams, |it| &it.streams));
            for (_, old, new) in diff(old, new) {
                removed += old.map_or(0, |stream| stream.footprint());
                added += new.map_or(0, |stream| stream.footprint());
            }
        }
        old_bytes + added - removed
    }
}

/// What a copy takes before its first run, if its chain has so many `records`.
pub fn of_offer(records: usize) -> u64 {
    GROUP_BYTES + records as u64 * RECORD_BYTES + REQUEST_BYTES
}

pub fn of_refusals(count: usize) -> u64 {
    count as u64 * SMALL_ROW_BYTES
}

pub fn of_cards(count: usize) -> u64 {
    count as u64 * CARD_BYTES
}

/// The most that importing `run` can add.
pub fn of_run(run: &Run) -> u64 {
    of_slots(run.start, &run.slots)
}

//! What a view keeps in memory for its groups, by counting rows. Each figure is a little above what
//! the allocator counts, with the indexes that follow from the row. Blocks that wait for a
//! checkpoint are left out. No replicated decision may depend on this: replicas differ in it.

use guildhall_protocol::{Slot, decode};
use imbl::OrdMap;

use crate::history::{BLOCK_SLOTS, Stream};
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
/// A stream with no rows.
const STREAM_BYTES: u64 = 7 << 10;
/// A member, a ban, an invite, or the retries of one deadline while they are few.
const ROW_BYTES: u64 = 640;
/// A refusal, a run of withheld slots that awaits its purge, or an application key.
const SMALL_ROW_BYTES: u64 = 256;
/// A retry, a purged range, or a block in the store's index.
const INDEX_BYTES: u64 = 80;

impl Stream {
    fn footprint(&self) -> u64 {
        let (state, keys) = (self.state(), &self.state().settings.keys);
        let small_rows = keys.len() + self.owed.runs();
        let (retries, deadlines) = self.retry_counts();
        let indexed = retries + self.covered().len() + self.pending_ranges();
        let values: usize = keys.iter().map(|(key, value)| key.len() + value.len()).sum();
        STREAM_BYTES
            + (state.rows() + deadlines as u64) * ROW_BYTES
            + small_rows as u64 * SMALL_ROW_BYTES
            + (indexed as u64 + self.size() / BLOCK_SLOTS) * INDEX_BYTES
            + (values + state.settings.topic.len()) as u64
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

/// The most that importing `run` can add: a row and a deadline for each slot, and what it purges.
pub fn of_run(run: &Run) -> u64 {
    let others = run.slots.encoded().filter(|slot| Slot::message_time(slot).is_none());
    let of_other = |slot: Slot| {
        let ranges = slot.entry().map_or(0, |entry| entry.content.purged().len());
        ROW_BYTES + 2 * INDEX_BYTES * ranges as u64
    };
    let rows: u64 = others.filter_map(|slot| decode(slot).ok()).map(of_other).sum();
    let beginning = if run.start == 0 { STREAM_BYTES } else { 0 };
    beginning + rows + run.slots.count() * (ROW_BYTES + 2 * INDEX_BYTES) + run.slots.0.len() as u64
}

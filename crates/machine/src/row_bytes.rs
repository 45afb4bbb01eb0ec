//! What a stream and its rows count for in a [footprint](crate::footprint).

use guildhall_protocol::{Slot, Slots, decode};

/// A stream with no rows.
pub const STREAM_BYTES: u64 = 7 << 10;
/// A member, a ban, an invite, or the retries of one deadline while they are few.
pub const ROW_BYTES: u64 = 640;
/// A refusal, a run of withheld slots that awaits its purge, or an application key.
pub const SMALL_ROW_BYTES: u64 = 256;
/// A retry, a purged range, or a block in the store's index.
pub const INDEX_BYTES: u64 = 80;

/// The most that importing `slots` at `start` can add: a row and a deadline for each, and what
/// it purges.
pub fn of_slots(start: u64, slots: &Slots) -> u64 {
    let others = slots.encoded().filter(|slot| Slot::message_time(slot).is_none());
    let of_other = |slot: Slot| {
        let ranges = slot.entry().map_or(0, |entry| entry.content.purged().len());
        ROW_BYTES + 2 * INDEX_BYTES * ranges as u64
    };
    let rows: u64 = others.filter_map(|slot| decode(slot).ok()).map(of_other).sum();
    let beginning = if start == 0 { STREAM_BYTES } else { 0 };
    beginning + rows + slots.count() * (ROW_BYTES + 2 * INDEX_BYTES) + slots.0.len() as u64
}

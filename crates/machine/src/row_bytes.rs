//! What a stream and its rows count for in a [footprint](crate::footprint).

use guildhall_protocol::{Slot, Slots, decode};

/// A stream with no rows.
pub const STREAM_BYTES: u64 = 7 << 10;
/// A further version of a stream, which shares its rows with the others.
pub const VERSION_BYTES: u64 = 4 << 10;
/// A row of a map that is not packed, or a bucket of retries while they are few. Also the most that
/// a member, a ban or an invite adds, but for a name.
pub const ROW_BYTES: u64 = 352;
/// A row of the index of names. Two are what a long name adds to a member.
pub const USER_BYTES: u64 = 112;
/// A name's place in such a row.
pub const NAME_BYTES: u64 = 8;
/// A packed map counts for so many times its size. Any page that has changed is held in the last
/// checkpoint's view too.
pub const MAP_VERSIONS: u64 = 2;
/// A refusal, a run of withheld slots that awaits its purge, or an application key.
pub const SMALL_ROW_BYTES: u64 = 256;
/// A retry, a purged range, or a block in the store's index.
pub const INDEX_BYTES: u64 = 80;

/// The most that importing `slots` at `start` can add: a row and a deadline for each, and what
/// it purges.
pub fn of_slots(start: u64, slots: &Slots) -> u64 {
    let others = slots.encoded().filter(|slot| Slot::message_time(slot).is_none());
    let of_other = |encoded: &[u8]| {
        let slot = Slot::joiner(encoded).is_none().then(|| decode::<Slot>(encoded).ok()).flatten();
        let ranges = slot.as_ref().and_then(Slot::entry).map_or(0, |it| it.content.named().len());
        2 * ROW_BYTES + 2 * USER_BYTES + 2 * INDEX_BYTES * ranges as u64
    };
    let rows: u64 = others.map(of_other).sum();
    let beginning = if start == 0 { STREAM_BYTES } else { 0 };
    beginning + rows + slots.count() * (ROW_BYTES + 2 * INDEX_BYTES) + slots.0.len() as u64
}

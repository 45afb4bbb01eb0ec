//! Finds what has expired in one stream.

use guildhall_machine::history::{ReadError, Reader};
use guildhall_protocol::{Facts, Positions, Slot, Time};

/// One turn reads no more slots than this while it looks for a message.
const TURN_SLOTS: u64 = 4096;

/// How far the search for a stream's oldest message has come.
#[derive(Clone, Copy, Default)]
pub struct Oldest {
    /// No message before this is left.
    pub position: u64,
    /// The time of the message there, if one was found.
    pub time: Option<Time>,
}

/// The first message of `positions` that is not withheld, or where the search stopped.
pub fn first_message(reader: &Reader<'_>, positions: Positions) -> Result<Oldest, ReadError> {
    let mut position = positions.start;
    for piece in reader.pieces(position..positions.end.min(position + TURN_SLOTS)) {
        for slot in piece?.encoded() {
            let time = Slot::message_time(slot).filter(|_| Slot::purge_of(slot).is_none());
            if time.is_some() {
                return Ok(Oldest { position, time });
            }
            position += 1;
        }
    }
    Ok(Oldest { position, time: None })
}

/// The last of `positions` whose time is at most `cutoff`, given that the first one's is.
pub fn last_before(
    reader: &Reader<'_>,
    positions: Positions,
    cutoff: Time,
) -> Result<(u64, Facts), ReadError> {
    let (mut low, mut high) = (positions.start, positions.end);
    while high - low > 1 {
        let middle = low.midpoint(high);
        if reader.slot(middle)?.time() <= cutoff { low = middle } else { high = middle }
    }
    Ok((low, reader.slot(low)?.facts()))
}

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

/// The first message of `positions` that is not purged, or where the search stopped. A block of which
/// nothing remains may hold one, which is no younger than the first slot after it.
pub fn first_message(reader: &Reader<'_>, positions: Positions) -> Result<Oldest, ReadError> {
    let mut position = positions.start;
    for piece in reader.bare_pieces(position..positions.end.min(position + TURN_SLOTS)) {
        let piece = match piece {
            Ok(piece) => piece,
            Err(error) => {
                let next = reader.first_remaining(position..positions.end)?;
                let (_, slot) = next.filter(|(next, _)| *next > position).ok_or(error)?;
                return Ok(Oldest { position, time: Some(slot.time()) });
            }
        };
        for slot in piece.encoded() {
            let is_purged = Slot::purge_of(slot).is_some_and(|purge| purge < positions.end);
            let time = Slot::message_time(slot).filter(|_| !is_purged);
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
    let mut high = positions.end;
    let (mut low, mut last) = reader.first_remaining(positions)?.ok_or(ReadError::Unreadable)?;
    while high - low > 1 {
        let middle = low.midpoint(high);
        match reader.first_remaining(middle..high)?.filter(|(_, slot)| slot.time() <= cutoff) {
            Some(old) => (low, last) = old,
            None => high = middle,
        }
    }
    Ok((low, last.facts()))
}

//! What the passes so far say of the link, and of when to freeze.

use std::time::Duration;

use guildhall_flow::WAIT_LIMIT;

use crate::handoff::remainder::STREAMS_MAX;

/// The copy is level once a pass would take no longer than the notice, or sends no more than this,
const LAG_BYTES: usize = 128 << 10;
/// or, if passes have stopped shrinking, this.
const LAG_BYTES_MAX: usize = 8 << 20;
/// Homes are told of the target this many round trips before the freeze: one for the news, three to
/// open a trunk, and four to leave slow start. The copy's size has no part in it, so it says nothing
/// of how long the copy took.
const NOTICE_ROUND_TRIPS: u32 = 8;
/// Homes may be far although the target is near, and a target chooses its own round trip.
const NOTICE_MIN: Duration = Duration::from_millis(250);
const NOTICE_MAX: Duration = Duration::from_secs(3);
/// Passes during the notice, and requests under way. Each waits at the target until the one before
/// is in its log, so more would make a queue for the remainder to wait in.
pub const NOTICE_PASSES: u32 = 2 * NOTICE_ROUND_TRIPS;
pub const NOTICE_REQUESTS_MAX: usize = 3;
/// Roughly what one takes on the wire.
const SEAL_BYTES: usize = 300;

pub fn notice(round_trip: Duration) -> Duration {
    (NOTICE_ROUND_TRIPS * round_trip).clamp(NOTICE_MIN, NOTICE_MAX)
}

/// Each pass is its bytes, and how long they took.
#[derive(Default)]
pub struct Pacing {
    last: Option<(usize, Duration)>,
    /// It shows the link best.
    largest: (usize, Duration),
}

/// What a pass means for the next.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Pace {
    /// A pass with more than this ends the attempt.
    pub pass_bytes_max: usize,
    /// What the connections for urgent requests should be ready for.
    pub urgent_bytes_per_s: u64,
}

impl Pacing {
    /// Whether a pass of `bytes` is little smaller than the last, and yet not too large.
    pub fn has_levelled(&self, bytes: usize) -> bool {
        self.last.is_some_and(|(last, _)| (last / 4 * 3..=LAG_BYTES_MAX).contains(&bytes))
    }

    /// Whether the promise should be asked for behind a pass of `bytes`.
    pub fn is_level(&self, bytes: usize, notice: Duration) -> bool {
        let brief =
            self.last.map_or(0.0, |(last, took)| last as f64 * notice.div_duration_f64(took));
        bytes <= (brief as usize).clamp(LAG_BYTES, LAG_BYTES_MAX) || self.has_levelled(bytes)
    }

    /// Takes a pass that has ended. Unless it `is_sequel`, it also had what was written during a failure.
    pub fn note(&mut self, pass: (usize, Duration), is_sequel: bool, streams: usize) -> Pace {
        let (bytes, last) = (pass.0, self.last.replace(pass));
        self.largest = self.largest.max(pass);
        // One pass that has grown may be a burst. With a second the copy is losing ground.
        let has_grown = is_sequel && last.is_some_and(|(last, _)| bytes >= last.max(LAG_BYTES_MAX));
        // As if the seals and a pass like this one had to cross within the shortest notice.
        let urgent_bytes = bytes + SEAL_BYTES * streams;
        Pace {
            pass_bytes_max: if has_grown { bytes } else { usize::MAX },
            urgent_bytes_per_s: (urgent_bytes as f64 / NOTICE_MIN.as_secs_f64()) as u64,
        }
    }

    /// Whether the seals of so many streams are too much to send at once.
    pub fn has_many_seals(&self, streams: usize) -> bool {
        let (bytes, took) = self.largest;
        streams > STREAMS_MAX
            || took.mul_f64((SEAL_BYTES * streams) as f64 / bytes.max(1) as f64) > WAIT_LIMIT
    }
}

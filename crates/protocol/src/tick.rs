//! What a server has its witnesses keep, so that they can show it that its disks have gone back.

use serde::{Deserialize, Serialize};

use crate::codec::tagged;
use crate::{PublicKey, Time};

/// `server` has committed `count` ticks of `run`, the last at `time`. Ticks come on a fixed timer, so
/// they count nothing that members do.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tick {
    pub server: PublicKey,
    /// Drawn by each new leader, so a server that has gone back never commits the same tick again.
    pub run: u64,
    pub count: u64,
    pub time: Time,
    /// The time of the first tick since the server's groups were last held, or a later one if the server
    /// knew of ticks from then.
    pub began: Time,
}

/// The highest 24 bits of a provisional run.
const PROVISIONAL: u64 = 0xff_ffff << 40;

impl Tick {
    /// The name of a run that was `drawn` at random. It `is_provisional` if the server's groups have been held,
    /// and none has gone on since. Such a server may be a mere copy, and has taken nothing from the original.
    pub fn run_name(drawn: u64, is_provisional: bool) -> u64 {
        match is_provisional {
            true => drawn | PROVISIONAL,
            false if Self::is_provisional_run(drawn) => drawn >> 1,
            false => drawn,
        }
    }

    /// See [`Self::run_name`].
    pub fn is_provisional_run(run: u64) -> bool {
        run & PROVISIONAL == PROVISIONAL
    }

    /// See [`Self::run_name`].
    pub fn is_provisional(&self) -> bool {
        Self::is_provisional_run(self.run)
    }

    /// Orders one server's ticks. Their times alone would not, since those go back with its disks.
    pub fn rank(&self) -> (Time, Time) {
        (self.began, self.time)
    }

    /// What the ticks that follow its loss must begin after.
    pub fn latest_time(&self) -> Time {
        self.time.max(self.began)
    }
}

tagged!(Tick => Tick);

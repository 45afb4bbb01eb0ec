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

impl Tick {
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

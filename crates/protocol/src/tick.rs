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
    /// The time of the first tick since the server's groups were last held.
    pub began: Time,
}

tagged!(Tick => Tick);

//! [Beats](crate::beats), as a standby's log takes and stores them.

use guildhall_protocol::GroupId;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{TenureId, Timing};

/// The last beat of each line.
pub type Beats = OrdMap<u64, Beat>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beat {
    pub number: u64,
    /// That of the log's history, which takes a new one whenever it goes on from data that may be old.
    pub branch: u64,
    pub timing: Timing,
}

/// One log's part of a beat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeatStep {
    pub line: u64,
    pub beat: Beat,
    /// The number of the last that this log is known to have taken. The lists have all since that.
    pub after: Option<u64>,
    /// The proposer has found these [level](crate::View::is_level).
    pub joins: Vec<TenureId>,
    pub leaves: Vec<GroupId>,
    /// Other lines, on which no copy is left.
    pub unused: Vec<u64>,
}

//! Where an entry stands in a log.

use serde::{Deserialize, Serialize};

/// Names an entry. Of two logs, the one whose last position is less is behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    /// That of the leader which made it.
    pub term: u64,
    /// Counted from 0.
    pub index: u64,
}

/// How many entries there are up to and including `last`.
pub fn count_through(last: Option<Position>) -> u64 {
    last.map_or(0, |last| last.index + 1)
}

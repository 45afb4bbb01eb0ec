//! The two ways to name a commit. A [`Numbering`](crate::Numbering) turns one into the other.

use std::fmt;
use std::ops::{Add, Range, Sub};

use serde::{Deserialize, Serialize};

/// A commit's lasting name, which every call of the client takes and gives.
pub type Position = u64;

/// Stream positions from `start` up to, not including, `end`.
pub type Positions = Range<u64>;

/// The number of commits before one in its stream. After a loss it is used again, so it does not
/// pass for a [`Position`]:
///
/// ```compile_fail
/// # use guildhall_protocol::{Content, verify::Commit};
/// fn takes(purge: &Content, commit: &Commit) -> bool {
///     purge.purges(commit.index())
/// }
/// ```
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Index(pub u64);

impl Index {
    /// Halfway to `other`, rounded down.
    pub fn midpoint(self, other: Self) -> Self {
        Self(self.0.midpoint(other.0))
    }
}

impl Add<u64> for Index {
    type Output = Self;

    fn add(self, count: u64) -> Self {
        Self(self.0 + count)
    }
}

/// How many commits lie between.
impl Sub for Index {
    type Output = u64;

    fn sub(self, earlier: Self) -> u64 {
        self.0 - earlier.0
    }
}

impl fmt::Display for Index {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

pub(crate) const INDEX_BITS: u32 = 40;

pub(crate) const INDEX_MAX: u64 = (1 << INDEX_BITS) - 1;

/// How far `position` is from the first of its loss number. It is 0 only for a stream's first commit.
pub fn within_loss(position: Position) -> u64 {
    position & INDEX_MAX
}

/// The loss number of the tenure that made the commit at `position`.
pub fn loss_of(position: Position) -> u32 {
    (position >> INDEX_BITS) as u32
}

/// The position of index 0 under the loss number of `position`.
pub(crate) fn base_of(position: Position) -> Position {
    position & !INDEX_MAX
}

pub(crate) fn ascending(ranges: &[Positions]) -> bool {
    !ranges.is_empty()
        && ranges.iter().all(|range| range.start < range.end)
        && ranges.windows(2).all(|pair| pair[0].end <= pair[1].start)
}

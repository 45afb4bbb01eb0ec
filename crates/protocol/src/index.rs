//! The two ways to name a commit. A [`Numbering`](crate::Numbering) turns one into the other.

use std::fmt;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

use crate::{CommitId, Head, Header, Numbering, StreamId};

/// A commit's lasting name, which every call of the client takes and gives.
pub type Position = u64;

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

/// A [`Head`] as an application is given it.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacedHead {
    pub stream: StreamId,
    pub position: Position,
    pub id: CommitId,
}

impl Numbering {
    /// `head`, with its position.
    pub fn place_head(&self, head: Head) -> PlacedHead {
        PlacedHead { stream: head.stream, position: self.position(head.index()), id: head.id }
    }

    /// `head`, as it was signed.
    pub fn signed_head(&self, head: PlacedHead) -> Head {
        Head { stream: head.stream, position: self.index(head.position).0, id: head.id }
    }
}

impl Head {
    /// What its field `position` holds.
    pub fn index(&self) -> Index {
        Index(self.position)
    }
}

impl Header {
    /// What its field `position` holds.
    pub fn index(&self) -> Index {
        Index(self.position)
    }
}

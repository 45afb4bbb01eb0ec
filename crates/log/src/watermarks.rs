//! How far each replica's disk is known to have come, so that one which has gone back shows.
//!
//! A snapshot of a disk, or a volume that was away, holds the very files that its replica wrote. Only
//! the peers can know that it has had more since. So every message passes on what its sender knows,
//! and each replica stores that with its entries. Each compares that with its own disk, and counts as
//! a copy while the disk has less. No replica judges another, whose answer may be older than the news.

use serde::{Deserialize, Serialize};

use crate::membership::REPLICAS_MAX;

/// It never falls, unless the disk goes back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Watermark {
    /// Rises whenever the replica goes on from files that are not its latest, and at each new name.
    pub generation: u32,
    /// How many committed entries the disk has.
    pub entries: u64,
}

/// The highest that each replica has announced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Watermark>", into = "Vec<Watermark>")]
pub struct Watermarks(pub [Watermark; REPLICAS_MAX]);

impl From<Vec<Watermark>> for Watermarks {
    fn from(list: Vec<Watermark>) -> Self {
        Self(std::array::from_fn(|replica| list.get(replica).copied().unwrap_or_default()))
    }
}

impl From<Watermarks> for Vec<Watermark> {
    fn from(Watermarks(all): Watermarks) -> Self {
        let last = all.iter().rposition(|it| *it != Watermark::default());
        all[..last.map_or(0, |last| last + 1)].to_vec()
    }
}

impl Watermarks {
    pub fn raise(&mut self, replica: usize, to: Watermark) {
        self.0[replica] = self.0[replica].max(to);
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().enumerate().for_each(|(replica, to)| self.raise(replica, to));
    }

    pub fn generations(self) -> [u32; REPLICAS_MAX] {
        self.0.map(|watermark| watermark.generation)
    }
}

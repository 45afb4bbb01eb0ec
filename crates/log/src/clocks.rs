//! Agreed time: the latest second that two replicas' clocks are known to have reached.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// An older reading may come from a clock that has been set right since.
const READING_LIFETIME: Duration = Duration::from_secs(3);

/// What every message says about time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    wall_ms: u64,
    /// Followers hear only their leader, so they learn of the third clock through this.
    agreed: u32,
}

pub struct Clocks {
    alone: bool,
    /// Each peer's clock when its last message left, and when that arrived.
    heard: [Option<(Duration, Instant)>; 3],
    agreed: u32,
}

impl Clocks {
    pub fn new(alone: bool, agreed: u32) -> Self {
        Self { alone, heard: [None; 3], agreed }
    }

    pub fn hear(&mut self, peer: usize, reading: Reading) {
        self.heard[peer] = Some((Duration::from_millis(reading.wall_ms), Instant::now()));
        self.reach(reading.agreed);
    }

    /// Takes in a time that was agreed elsewhere.
    pub fn reach(&mut self, agreed: u32) {
        self.agreed = self.agreed.max(agreed);
    }

    /// The median of three clocks or the lower of two, given this replica's own. It never falls.
    pub fn now(&mut self, wall: Duration) -> u32 {
        let mut clocks = [Some(wall), self.of(0), self.of(1), self.of(2)];
        clocks.sort_unstable_by(|one, other| other.cmp(one));
        if let Some(reached) = clocks[usize::from(!self.alone)] {
            self.reach(reached.as_secs().try_into().unwrap_or(u32::MAX));
        }
        self.agreed
    }

    pub fn reading(&mut self, wall: Duration) -> Reading {
        Reading { wall_ms: wall.as_millis() as u64, agreed: self.now(wall) }
    }

    /// How far a peer's clock is ahead of `wall`.
    pub fn offset_ms(&self, peer: usize, wall: Duration) -> Option<i64> {
        Some((self.of(peer)?.as_millis() as i64).saturating_sub(wall.as_millis() as i64))
    }

    pub fn heard_within(&self, peer: usize, span: Duration) -> bool {
        self.heard[peer].is_some_and(|(_, at)| at.elapsed() < span)
    }

    fn of(&self, peer: usize) -> Option<Duration> {
        let (wall, at) = self.heard[peer]?;
        Some(at.elapsed()).filter(|age| *age < READING_LIFETIME).map(|age| wall + age)
    }
}

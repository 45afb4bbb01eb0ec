//! The replicas' wall clocks, as far as this one has heard them.

use std::time::Duration;

use tokio::time::Instant;

use crate::membership::REPLICAS_MAX;

/// An older reading may come from a clock that has been set right since.
pub const READING_LIFETIME: Duration = Duration::from_secs(3);

pub struct Clocks {
    alone: bool,
    heard: [Option<Heard>; REPLICAS_MAX],
}

/// A peer's last message.
#[derive(Clone, Copy)]
struct Heard {
    wall: Duration,
    median: Option<Duration>,
    at: Instant,
}

/// Where the real time lies, unless two clocks are wrong.
#[derive(Clone, Copy)]
pub struct Bounds {
    pub earliest: Duration,
    pub latest: Duration,
}

impl Clocks {
    pub fn new(alone: bool) -> Self {
        Self { alone, heard: [None; REPLICAS_MAX] }
    }

    pub fn set_alone(&mut self, alone: bool) {
        self.alone = alone;
    }

    pub fn hear(&mut self, peer: usize, wall: Duration, median: Option<Duration>) {
        self.heard[peer] = Some(Heard { wall, median, at: Instant::now() });
    }

    /// The middle one of the clocks, given this replica's own, if it hears at least two peers itself.
    pub fn median(&self, wall: Duration) -> Option<Duration> {
        self.median_at(wall, Instant::now())
    }

    fn median_at(&self, wall: Duration, now: Instant) -> Option<Duration> {
        let (mut clocks, mut count) = ([wall; REPLICAS_MAX + 1], 1);
        for peer in self.all(now) {
            clocks[count] = peer.wall;
            count += 1;
        }
        clocks[..count].sort_unstable();
        (count >= 3).then(|| clocks[(count - 1) / 2])
    }

    /// A follower hears only its leader, so it takes the median from there.
    pub fn bounds(&self, wall: Duration) -> Option<Bounds> {
        let now = Instant::now();
        let peer = self.all(now).next();
        match self.alone.then_some(wall).or(self.median_at(wall, now)).or_else(|| peer?.median) {
            Some(time) => Some(Bounds { earliest: time, latest: time }),
            None => {
                peer.map(|it| Bounds { earliest: wall.min(it.wall), latest: wall.max(it.wall) })
            }
        }
    }

    /// How far a peer's clock is ahead of `wall`.
    pub fn offset_ms(&self, peer: usize, wall: Duration) -> Option<i64> {
        Some(
            (self.heard[peer]?.as_of(Instant::now())?.wall.as_millis() as i64)
                .saturating_sub(wall.as_millis() as i64),
        )
    }

    pub fn heard_within(&self, peer: usize, span: Duration) -> bool {
        self.heard[peer].is_some_and(|heard| heard.at.elapsed() < span)
    }

    fn all(&self, now: Instant) -> impl Iterator<Item = Heard> {
        self.heard.iter().flatten().filter_map(move |heard| heard.as_of(now))
    }
}

impl Heard {
    /// What the peer would say `now`.
    fn as_of(self, now: Instant) -> Option<Self> {
        let Self { wall, median, at } = self;
        let age = Some(now - at).filter(|age| *age < READING_LIFETIME)?;
        Some(Self { wall: wall + age, median: median.map(|median| median + age), at })
    }
}

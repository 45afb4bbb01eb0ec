//! The three replicas' wall clocks, as far as this one has heard them.

use std::time::Duration;

use tokio::time::Instant;

/// An older reading may come from a clock that has been set right since.
pub const READING_LIFETIME: Duration = Duration::from_secs(3);

pub struct Clocks {
    alone: bool,
    heard: [Option<Heard>; 3],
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
        Self { alone, heard: [None; 3] }
    }

    pub fn hear(&mut self, peer: usize, wall: Duration, median: Option<Duration>) {
        self.heard[peer] = Some(Heard { wall, median, at: Instant::now() });
    }

    /// The middle one of three clocks, given this replica's own, if it hears both peers itself.
    pub fn median(&self, wall: Duration) -> Option<Duration> {
        let mut peers = (0..3).filter_map(|peer| self.of(peer));
        let (one, other) = (peers.next()?.wall, peers.next()?.wall);
        Some(wall.clamp(one.min(other), one.max(other)))
    }

    /// A follower hears only its leader, so it takes the median from there.
    pub fn bounds(&self, wall: Duration) -> Option<Bounds> {
        let peer = (0..3).find_map(|peer| self.of(peer));
        match self.alone.then_some(wall).or(self.median(wall)).or_else(|| peer?.median) {
            Some(time) => Some(Bounds { earliest: time, latest: time }),
            None => {
                peer.map(|it| Bounds { earliest: wall.min(it.wall), latest: wall.max(it.wall) })
            }
        }
    }

    /// The earliest clock that has reached `floor`. A peer counts however long ago it was heard.
    pub fn earliest_from(&self, wall: Duration, floor: Duration) -> Option<Duration> {
        let peers = self.heard.iter().flatten().map(|heard| heard.wall + heard.at.elapsed());
        peers.chain([wall]).filter(|clock| *clock >= floor).min()
    }

    /// How far a peer's clock is ahead of `wall`.
    pub fn offset_ms(&self, peer: usize, wall: Duration) -> Option<i64> {
        Some((self.of(peer)?.wall.as_millis() as i64).saturating_sub(wall.as_millis() as i64))
    }

    pub fn heard_within(&self, peer: usize, span: Duration) -> bool {
        self.heard[peer].is_some_and(|heard| heard.at.elapsed() < span)
    }

    /// What a peer would say now.
    fn of(&self, peer: usize) -> Option<Heard> {
        let Heard { wall, median, at } = self.heard[peer]?;
        let age = Some(at.elapsed()).filter(|age| *age < READING_LIFETIME)?;
        Some(Heard { wall: wall + age, median: median.map(|median| median + age), at })
    }
}

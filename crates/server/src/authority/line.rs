//! The line for a group that more people want to open than a replica can take.
//!
//! If everyone who is refused came back after the same short time, their retries would soon cost
//! more than the joins. Instead each is told a time of their own, spaced by the rate at which
//! opens are being taken, and goes before newcomers once it has come.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use guildhall_protocol::PublicKey;
use tokio::time::Instant;

const WAIT_MIN: Duration = Duration::from_millis(100);
/// Nobody is given a place further off than this, or beyond this many. They ask again for one.
const WAIT_MAX: Duration = Duration::from_secs(30);
/// A place further off than this needs a credential. So strangers, whose keys cost nothing, can
/// put no more than this ahead of a joiner, and a short line costs no checks.
const WAIT_MAX_UNPROVEN: Duration = Duration::from_secs(2);
const PLACES_MAX: usize = 1 << 16;
pub const WAIT_WITHOUT_PLACE: Duration = Duration::from_secs(5);
/// A place is kept for this long after its time.
const GRACE: Duration = Duration::from_secs(10);

/// The rate is measured over this long.
const WINDOW: Duration = Duration::from_millis(250);
const SPACING_FIRST: Duration = Duration::from_micros(400);
/// A pause in the log must not push the end of the line far out.
const SPACING_MAX: Duration = Duration::from_millis(2);

pub struct Line {
    times: HashMap<PublicKey, Instant>,
    /// Every place given and not yet expired, in order.
    places: VecDeque<(Instant, PublicKey)>,
    /// The latest time given to someone who was refused at their own.
    overdue_end: Instant,
    spacing: Duration,
    /// When the present window began, and the opens taken in it.
    window: (Instant, u32),
}

impl Line {
    pub fn new(now: Instant) -> Self {
        let (times, places) = Default::default();
        Self { times, places, overdue_end: now, spacing: SPACING_FIRST, window: (now, 0) }
    }

    /// Drops the places of those who never came back. Returns whether anyone still has one.
    pub fn has_anyone(&mut self, now: Instant) -> bool {
        while let Some((time, user)) = self.places.pop_front_if(|(time, _)| *time + GRACE < now) {
            if self.times.get(&user) == Some(&time) {
                self.times.remove(&user);
            }
        }
        !self.times.is_empty()
    }

    pub fn is_due(&self, user: &PublicKey, now: Instant) -> bool {
        self.times.get(user).is_some_and(|time| *time <= now)
    }

    /// Notes that an open of `user` was taken.
    pub fn served(&mut self, user: &PublicKey, now: Instant) {
        self.times.remove(user);
        let (began, count) = (self.window.0, self.window.1 + 1);
        self.window = (began, count);
        if now - began >= WINDOW {
            (self.spacing, self.window) = (((now - began) / count).min(SPACING_MAX), (now, 0));
        }
    }

    /// How long `user`, who cannot be taken now, should wait. `None` if they get no place.
    pub fn wait(&mut self, user: PublicKey, is_proven: bool, now: Instant) -> Option<Duration> {
        match self.times.get(&user) {
            Some(time) if *time > now => return Some((*time - now).max(WAIT_MIN)),
            // More are due than can be taken. They keep their right, and are spaced out too.
            Some(_) => {
                self.overdue_end = (self.overdue_end + 2 * self.spacing).max(now + WAIT_MIN);
                self.overdue_end = self.overdue_end.min(now + WAIT_WITHOUT_PLACE);
                return Some(self.overdue_end - now);
            }
            None => {}
        }
        let end = self.places.back().map_or(now, |(time, _)| *time + self.spacing);
        let time = end.max(now + WAIT_MIN);
        let wait_max = if is_proven { WAIT_MAX } else { WAIT_MAX_UNPROVEN };
        if time - now > wait_max || self.places.len() >= PLACES_MAX {
            return None;
        }
        self.times.insert(user, time);
        self.places.push_back((time, user));
        Some(time - now)
    }
}

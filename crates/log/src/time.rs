//! Agreed time: it runs by the monotonic clock, and the wall clocks only correct it.
//!
//! It moves up to the second that two clocks have reached, unless that is a leap far beyond the
//! time that has really passed. Then it runs on as it was, until the clocks come back or the
//! operator confirms them. After all replicas were stopped, a witness's word does too, but nothing ages by
//! that leap until the operator [agrees](crate::outages). It never falls: when it is a little ahead of the clocks, it runs slower.
//!
//! A monotonic clock can leap too. The time is read every second, so a long step between two readings
//! is either that or a stall. It is not counted, and if it was real the clocks make up for it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::clocks::{Bounds, Clocks, READING_LIFETIME};
use crate::outages::Outages;
use crate::pace::Paces;

/// The longest leap that is believed with nobody's word. One that is followed can never be taken back, and
/// after a stop an outage and wrong clocks look alike.
const LEAP_MAX: Duration = Duration::from_secs(600);
/// Clocks that are further behind than this were reset, so time does not slow down to meet them.
const EXCESS_MAX: Duration = Duration::from_secs(7 * 24 * 3600);
/// How far the time that an operator confirms may be from the clocks'.
const CONFIRMATION_ERROR_MAX: Duration = Duration::from_secs(3600);
/// How far another server's time may be ahead of this one's.
pub const FOREIGN_LEAD_S_MAX: u32 = 2 * 3600;
/// While it is ahead of the clocks, time loses one part in this many.
const SLEW: u32 = 16;
/// Well below [`LEAP_MAX`], or the restart of an idle log would look like an outage.
const SAVE_PAUSE_S: u32 = 300;
const LEAPS_KEPT: usize = 16;
/// What the time rests on, which decides whose word makes it leap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Basis {
    /// A new log, or one that has never saved its time.
    Nothing,
    /// The time at which the replicas stopped.
    Saved,
    /// It has met the clocks, and some replica has been running ever since.
    Running,
}

/// When commands were given too early a time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Doubts {
    /// Since when the time has been out of step with the clocks.
    since: Option<u32>,
    /// The latest of those spans that ended in a leap: their starts, and the times leapt to.
    /// On disk, one that is back to front is an outage.
    leaps: BTreeSet<(u32, u32)>,
}

impl Doubts {
    /// As they are on disk.
    fn with_outages(mut self, outages: &[Range<u32>]) -> Self {
        self.leaps.extend(outages.iter().map(|span| (span.end, span.start)));
        self
    }
}

/// What a start knows of the time before it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SavedTime {
    /// The time that was reached.
    pub time: u32,
    doubts: Doubts,
}

impl SavedTime {
    /// For a source that has kept only the time, and the spans that have ended.
    pub fn new(time: u32, leaps: &[Range<u32>], outages: &[Range<u32>]) -> Self {
        let leaps = leaps.iter().map(|span| (span.start, span.end)).collect();
        Self { time, doubts: Doubts { since: None, leaps }.with_outages(outages) }
    }

    /// For a source that has not kept whether the time was in doubt: it was, if a clock then said `wall`
    /// and that is a leap. Nothing shows since when, so any command may bear too early a time.
    pub fn doubt_if_behind(&mut self, wall: Duration) {
        if self.is_behind(wall) {
            self.doubts.since = Some(0);
        }
    }

    /// Whether `wall` is a leap ahead of it.
    pub fn is_behind(&self, wall: Duration) -> bool {
        wall > Duration::from_secs(self.time.into()) + LEAP_MAX
    }

    /// Takes in the time of an entry, which may be later than the last save.
    pub fn reach(&mut self, time: u32) {
        self.time = self.time.max(time);
    }
}

/// What every message says about time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    wall_ms: u64,
    median_ms: Option<u64>,
    time_ms: u64,
    /// Tells the sender's process from its earlier ones.
    run: u32,
    /// It wraps.
    uptime_ms: u32,
    basis: Basis,
    doubts: Doubts,
    outages: Outages,
}

pub struct AgreedTime {
    pub clocks: Clocks,
    paces: Paces,
    began: Instant,
    run: Option<u32>,
    /// A step was not counted, and no other clock has been heard since.
    has_skipped: bool,
    /// The time as of `at`, or zero until anything is known.
    time: Duration,
    at: Instant,
    /// How much it has yet to lose to the clocks.
    excess: Duration,
    basis: Basis,
    /// Until both peers were heard, one of them may have a better basis.
    has_heard_both: bool,
    doubts: Doubts,
    /// The doubts that are on disk or on their way there, and the time of this run's last save.
    saved_doubts: Doubts,
    saved_at: Option<u32>,
    pub outages: Outages,
}

fn seconds(time: Duration) -> u32 {
    time.as_secs().try_into().unwrap_or(u32::MAX)
}

impl AgreedTime {
    /// `reached` is the time of the last command in the checkpoint.
    pub fn new(alone: bool, reached: u32, saved: Option<SavedTime>) -> Self {
        let time = saved.as_ref().map_or(reached, |saved| saved.time.max(reached));
        let saved_doubts = saved.as_ref().map(|saved| saved.doubts.clone()).unwrap_or_default();
        let (mut doubts, mut outages) = (saved_doubts.clone(), Outages::default());
        for (end, start) in doubts.leaps.extract_if(.., |(end, start)| start < end) {
            outages.note(start..end);
        }
        Self {
            clocks: Clocks::new(alone),
            paces: Paces::default(),
            began: Instant::now(),
            run: None,
            has_skipped: false,
            time: Duration::from_secs(time.into()),
            at: Instant::now(),
            excess: Duration::ZERO,
            basis: if saved.is_some() { Basis::Saved } else { Basis::Nothing },
            has_heard_both: alone,
            saved_doubts,
            outages,
            saved_at: None,
            doubts,
        }
    }

    pub fn heard_both(&mut self) {
        self.has_heard_both = true;
    }

    /// What tells the process of `peer`, or this one, from any other: the microsecond of its first message.
    pub fn run_of(&self, peer: Option<usize>) -> Option<u32> {
        peer.map_or(self.run, |peer| self.paces.run_of(peer))
    }

    pub fn hear(&mut self, peer: usize, reading: Reading) {
        let Reading { wall_ms, median_ms, time_ms, run, uptime_ms, basis, doubts, outages } =
            reading;
        self.outages.merge(outages);
        self.paces.hear(peer, run, Duration::from_millis(uptime_ms.into()));
        self.clocks.hear(
            peer,
            Duration::from_millis(wall_ms),
            median_ms.map(Duration::from_millis),
        );
        self.raise(Duration::from_millis(time_ms));
        if self.basis < Basis::Running {
            self.doubts.since = self.doubts.since.into_iter().chain(doubts.since).min();
        }
        doubts.leaps.into_iter().for_each(|leap| self.note_leap(leap));
        self.basis = self.basis.max(basis);
    }

    /// Takes in a command's time.
    pub fn reach(&mut self, time: u32) {
        self.raise(Duration::from_secs(time.into()));
    }

    /// The time, given this replica's own clock.
    pub fn now(&mut self, wall: Duration) -> u32 {
        self.raise(Duration::ZERO);
        self.excess = Duration::ZERO;
        if let Some(bounds) = self.bounds(wall) {
            self.correct(bounds);
            self.has_skipped = false;
        }
        seconds(self.time)
    }

    /// The time for a command, unless it may be far behind and will be set right in a moment.
    pub fn stamp(&mut self, wall: Duration) -> Option<u32> {
        Some(self.now(wall)).filter(|_| !self.has_skipped)
    }

    pub fn reading(&mut self, wall: Duration) -> Reading {
        self.now(wall);
        let ms = |time: Duration| time.as_millis() as u64;
        Reading {
            wall_ms: ms(wall),
            median_ms: self.clocks.median(wall).map(ms),
            time_ms: ms(self.time),
            run: *self.run.get_or_insert(wall.as_micros() as u32),
            uptime_ms: ms(self.began.elapsed()) as u32,
            basis: self.basis,
            doubts: self.doubts.clone(),
            outages: self.outages.clone(),
        }
    }

    /// What the clocks claim, if that is a leap which is not believed.
    pub fn unconfirmed(&mut self, wall: Duration) -> Option<u32> {
        self.now(wall);
        let Some(Bounds { earliest, latest }) = self.bounds(wall) else {
            // No peer has been heard yet, but a command that is proposed now may still commit.
            let is_leap = match self.basis {
                Basis::Nothing => false,
                Basis::Saved => wall > self.time + LEAP_MAX,
                Basis::Running => self.has_skipped && wall > self.time + LEAP_MAX,
            };
            return is_leap.then(|| seconds(wall));
        };
        // After an outage, nothing speaks against the later of two clocks that differ.
        let claimed = if self.basis == Basis::Running { earliest } else { latest };
        (claimed > self.time + LEAP_MAX).then(|| seconds(claimed))
    }

    /// The operator's word, by which all earlier leaps were real too.
    pub fn confirm(&mut self, wall: Duration, time: u32) -> bool {
        self.now(wall);
        let time = Duration::from_secs(time.into());
        let fits = |bounds: &Bounds| bounds.earliest.abs_diff(time) <= CONFIRMATION_ERROR_MAX;
        let Some(bounds) = self.bounds(wall).filter(fits) else { return false };
        self.follow(bounds);
        self.outages.confirm(seconds(self.time));
        true
    }

    /// Another server's `time` makes a leap after a stop, if it is as near to the clocks as a leap that is
    /// believed.
    ///
    /// Any member's home is a witness, so nothing ages on its word.
    pub fn hear_witness(&mut self, wall: Duration, time: u32) {
        self.now(wall);
        let Some(bounds) = self.bounds(wall).filter(|_| self.basis != Basis::Running) else {
            return;
        };
        let (start, end) = (self.time, bounds.earliest);
        if end.abs_diff(Duration::from_secs(time.into())) <= LEAP_MAX {
            if end > start + LEAP_MAX {
                self.outages.note(seconds(start)..seconds(end));
            }
            self.follow(bounds);
        }
    }

    fn follow(&mut self, Bounds { earliest, latest }: Bounds) {
        if latest - earliest <= LEAP_MAX && self.time <= latest + LEAP_MAX {
            self.basis = Basis::Running;
        }
        self.leap(earliest);
    }

    pub fn doubted_since(&self) -> Option<u32> {
        self.doubts.since
    }

    pub fn leaps(&self) -> Vec<Range<u32>> {
        let spans = self.doubts.leaps.iter().map(|&(start, end)| start..end);
        spans.filter(|span| !span.is_empty()).collect()
    }

    fn bounds(&self, wall: Duration) -> Option<Bounds> {
        self.clocks.bounds(wall).filter(|_| self.has_heard_both || self.basis == Basis::Running)
    }

    /// Lets the time that has really passed pass, and makes the time at least `floor`.
    fn raise(&mut self, floor: Duration) {
        let now = Instant::now();
        let step = now - std::mem::replace(&mut self.at, now);
        let is_seen = step < READING_LIFETIME;
        self.has_skipped |= !is_seen;
        let elapsed = if is_seen { self.paces.scale(step) } else { Duration::ZERO };
        let lost = self.excess.min(elapsed / SLEW);
        self.excess -= lost;
        if !self.time.is_zero() {
            self.time += elapsed - lost;
        }
        self.time = self.time.max(floor);
    }

    fn correct(&mut self, Bounds { earliest, latest }: Bounds) {
        if self.basis == Basis::Nothing || earliest <= self.time + LEAP_MAX {
            self.leap(earliest);
        }
        let excess = self.time.saturating_sub(latest);
        self.excess = if excess <= EXCESS_MAX { excess } else { Duration::ZERO };
        let agree = latest - earliest <= LEAP_MAX;
        if agree {
            self.basis = self.basis.max(Basis::Saved);
        }
        let is_settled = self.basis == Basis::Running || agree;
        if earliest <= self.time && excess <= LEAP_MAX && is_settled {
            (self.basis, self.doubts.since) = (Basis::Running, None);
        } else if self.doubts.since.is_none() {
            // The doubt begins in a second of its own, or it would cover the last commands before a stop.
            if self.basis == Basis::Saved && earliest > self.time + LEAP_MAX {
                self.time = Duration::from_secs(self.time.as_secs() + 1);
            }
            self.doubts.since = Some(seconds(self.time));
        }
    }

    fn leap(&mut self, to: Duration) {
        if let Some(since) = self.doubts.since.filter(|_| to > self.time + LEAP_MAX) {
            self.note_leap((since, seconds(to)));
        }
        self.time = self.time.max(to);
    }

    fn note_leap(&mut self, leap: (u32, u32)) {
        self.doubts.leaps.insert(leap);
        if self.doubts.leaps.len() > LEAPS_KEPT {
            self.doubts.leaps.pop_first();
        }
    }

    /// Whether it knows more of which commands bear too early a time than a restart would.
    pub fn has_unsaved_doubts(&self) -> bool {
        self.doubts_to_save() != self.saved_doubts
    }

    fn doubts_to_save(&self) -> Doubts {
        self.doubts.clone().with_outages(self.outages.spans())
    }

    /// What a start would know if all replicas stopped now.
    pub fn as_of_now(&mut self, wall: Duration) -> SavedTime {
        SavedTime { time: self.now(wall), doubts: self.doubts_to_save() }
    }

    /// What is worth saving, if anything is. It counts as saved from here on.
    pub fn take_unsaved(&mut self, wall: Duration) -> Option<SavedTime> {
        let time = self.now(wall);
        let is_old = self.saved_at.is_none_or(|saved_at| time - saved_at >= SAVE_PAUSE_S);
        (self.basis > Basis::Nothing && (is_old || self.has_unsaved_doubts())).then(|| {
            (self.saved_doubts, self.saved_at) = (self.doubts_to_save(), Some(time));
            SavedTime { time, doubts: self.saved_doubts.clone() }
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const START: Duration = Duration::from_secs(1_800_000_000);

    /// What a peer with right clocks says, once so much has really `passed`.
    fn right(passed: Duration) -> Reading {
        let (ms, doubts) = ((START + passed).as_millis() as u64, Doubts::default());
        let (uptime_ms, basis) = (passed.as_millis() as u32, Basis::Running);
        Reading {
            wall_ms: ms,
            median_ms: None,
            time_ms: ms,
            run: 0,
            uptime_ms,
            basis,
            doubts,
            outages: Outages::default(),
        }
    }

    #[test]
    fn a_host_whose_clocks_begin_to_run_fast_gains_only_seconds() {
        for (rate, peers) in [2, 10, 100].into_iter().flat_map(|rate| [(rate, 1..2), (rate, 1..3)])
        {
            guildhall_testhost::run(async {
                let (mut time, began) = (AgreedTime::new(false, 0, None), Instant::now());
                for second in 0..600 {
                    let (passed, is_fast) = (Duration::from_secs(second), second >= 60);
                    let heard = if is_fast { peers.clone() } else { 1..3 };
                    heard.for_each(|peer| time.hear(peer, right(passed)));
                    let now = time.now(START + began.elapsed());
                    assert!(now.abs_diff(seconds(START + passed)) < 120, "{rate}, at {second}");
                    for _ in 0..if is_fast { rate } else { 1 } {
                        sleep(Duration::from_secs(1)).await;
                        time.now(START + began.elapsed());
                    }
                }
            });
        }
    }
}

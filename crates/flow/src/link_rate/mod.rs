//! How fast a process may send what can wait, so that its link keeps no queue. No I/O and no clock.
//!
//! Some writes are watched until they are acknowledged. There is no limit until more are overdue in a row
//! than [chance](runs) explains, and [a queue](capacity) explains them. Writes that are only a little late
//! then keep that queue short. They cannot show a full link by themselves, since busy readers hold their
//! acknowledgements back together.
//!
//! Any such guess may be wrong, so none may do much harm. What was cut for a stall is given back. Within a
//! second of any cut the limit leaves half of what the link had carried, and that part rises unless the queue
//! comes back. No debt outlasts a quarter of a second.
//!
//! Delay that outlasts a lower rate is no queue of this process. The readers' ways have grown longer then,
//! and connections that still go by the old ones are not listened to.

mod capacity;
mod runs;
#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

use capacity::Capacity;
pub use capacity::Mark;
use runs::Runs;

/// A write is late if its acknowledgement takes this much longer than its connection's way explains,
pub const LATE_AFTER: Duration = Duration::from_millis(8);
/// and overdue after this much. Linux holds one back for 40 ms.
pub const OVERDUE_AFTER: Duration = Duration::from_millis(60);
/// No queue leaps so far past that from one watched write to the next.
pub const STALLED_AFTER: Duration = Duration::from_millis(100);
/// Writes that are overdue for so long count as a queue, however that began. The link may have shrunk.
const LASTING: Duration = Duration::from_millis(700);
/// At most one write is watched in each, on average.
const PROBE_GAP: Duration = Duration::from_millis(2);
/// A crowd's writes can overflow a queue within a few of those. So what was not used is saved for so long,
/// and spent on one in so many writes.
const PROBE_SAVINGS: (Duration, u32) = (Duration::from_millis(400), 8);
/// A limit is in vain if, of at least so many writes in so long, not one in ten is in time.
const TRIAL: (u32, Duration) = (32, Duration::from_secs(2));
/// So long does the kernel go by a connection's quickest round trip.
const WAY_KEPT: Duration = Duration::from_secs(300);
/// On a full link the rate falls to this part of what was sent.
const CUT: f64 = 0.8;
/// While it holds something back and no queue forms, it grows by this part in each second, times the seconds since the cut.
const GROWTH: f64 = 0.6;
const GROWTH_MAX: f64 = 4.0;
/// What waits always has this many bytes a second.
const RATE_MIN: f64 = 256_000.0;
/// After overdue writes, late ones count fully for the first time. The least that they leave then doubles in
/// each of the second, so that the queue comes back if the link is still full.
const TRUST: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(1));
/// The same, once it has.
const TRUST_CONFIRMED: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(4));
/// The deepest cut leaves half of what the link had carried again after so long.
const UNDONE_AFTER: Duration = Duration::from_secs(1);
/// A limit is forgotten this long after writes were last overdue.
const MEMORY: Duration = Duration::from_secs(60);
/// So much of the rate may be saved up.
const BURST: Duration = Duration::from_millis(4);
/// And so much owed.
const DEBT_MAX: Duration = Duration::from_millis(250);
/// What was sent counts for the rate with this half-life.
const METER: Duration = Duration::from_millis(30);
/// And for the mean with this.
const SLOW_METER: Duration = Duration::from_secs(1);

/// When a response began, and whether the link [was clear](LinkRate::began) then.
#[derive(Clone, Copy, Debug)]
pub struct Began {
    at: Instant,
    was_clear: bool,
}

/// Rates are in bytes a second.
#[derive(Clone, Copy, Debug)]
struct Limit {
    rate: f64,
    cut_at: Instant,
    /// The least that late writes may cut it to, and when overdue ones set that.
    proven: (f64, Instant),
    /// Half of what the link had carried when the limit was first set, and when that was.
    first: (f64, Instant),
}

impl Limit {
    /// Whether the queue has come back.
    fn is_confirmed(&self) -> bool {
        self.proven.1 >= self.first.1 + TRUST.0
    }

    /// No run of late writes holds the rate below this.
    fn floor(&self, now: Instant) -> f64 {
        let (least, at) = self.proven;
        let part = now.saturating_duration_since(at).div_duration_f64(UNDONE_AFTER).min(1.0);
        let trust = if self.is_confirmed() { TRUST_CONFIRMED } else { TRUST };
        least.max(self.first.0 * part) * doubled(at + trust.0, now, trust.1)
    }

    fn rate(&self, now: Instant) -> f64 {
        self.rate.max(self.floor(now))
    }
}

/// See the module.
#[derive(Debug)]
pub struct LinkRate {
    limit: Option<Limit>,
    /// What that was when a write was last prompt.
    calm: Option<Limit>,
    /// What it was before the last overdue writes, and when the first of those went.
    before: Option<(Instant, Option<Limit>)>,
    /// The bytes that are not paid for, as of a moment.
    debt: (f64, Instant),
    sent_bytes: u64,
    capacity: Capacity,
    /// Bytes a second that were sent, as of a moment.
    sent: (f64, Instant),
    /// The same over a longer time.
    mean: f64,
    /// When the probes so far are paid for, when the last went, and how many writes have since.
    probes: (Instant, Instant, u32),
    late: Runs,
    overdue: Runs,
    /// When this [`TRIAL`] began, and at what rate.
    trial: (Instant, f64),
    /// When the readers' ways were found to have changed, and how many older connections have been prompt since.
    changed: Option<(Instant, u32)>,
    grown_at: Instant,
}

impl LinkRate {
    /// With no limit.
    pub fn new(now: Instant) -> Self {
        Self {
            limit: None,
            calm: None,
            before: None,
            debt: (0.0, now),
            sent_bytes: 0,
            capacity: Capacity::new(now),
            sent: (0.0, now),
            mean: 0.0,
            probes: (now, now, PROBE_SAVINGS.1),
            late: Runs::new(now, 1.0),
            overdue: Runs::new(now, 0.0),
            trial: (now, f64::INFINITY),
            changed: None,
            grown_at: now,
        }
    }

    /// The bytes a second that may go, if there is a limit.
    pub fn limit(&self, now: Instant) -> Option<f64> {
        self.limit.filter(|it| now < it.proven.1 + MEMORY).map(|it| it.rate(now))
    }

    /// Whether the queue comes back again and again, and the process sends about all that its limit allows.
    pub fn is_full(&self, now: Instant) -> bool {
        let is_recent =
            self.limit.is_some_and(|it| it.is_confirmed() && now < it.cut_at + 2 * UNDONE_AFTER);
        is_recent && self.limit(now).is_some_and(|rate| self.mean_per_s(now) > rate / 2.0)
    }

    /// How long it will take to pay for what has gone.
    pub fn debt(&self, now: Instant) -> Duration {
        let whole = self.limit(now).map_or(0.0, |rate| self.debt.0 / rate);
        let passed = now.saturating_duration_since(self.debt.1);
        Duration::from_secs_f64(whole).min(DEBT_MAX).saturating_sub(passed)
    }

    /// When more may go, unless that is now.
    pub fn wait_until(&self, now: Instant) -> Option<Instant> {
        let debt = self.debt(now);
        (debt > BURST).then(|| now + debt - BURST / 2)
    }

    /// Counts `bytes` that go now.
    pub fn send(&mut self, now: Instant, bytes: usize) {
        let added = |meter: Duration| bytes as f64 * std::f64::consts::LN_2 / meter.as_secs_f64();
        self.mean = self.mean_per_s(now) + added(SLOW_METER);
        self.sent = (self.sent_per_s(now) + added(METER), now);
        self.sent_bytes += bytes as u64;
        self.limit.take_if(|it| now >= it.proven.1 + MEMORY);
        let owed = self.limit(now).map(|rate| self.debt(now).as_secs_f64() * rate + bytes as f64);
        self.debt = (owed.unwrap_or(0.0), now);
    }

    /// Whether to watch a write that goes now.
    pub fn probe(&mut self, now: Instant) -> Option<Mark> {
        let (paid_at, last, writes) = &mut self.probes;
        *writes += 1;
        let is_due = now >= *paid_at && (now >= *last + PROBE_GAP || *writes >= PROBE_SAVINGS.1);
        if is_due {
            let saved = (now - *paid_at).min(PROBE_SAVINGS.0);
            self.probes = (now - saved + PROBE_GAP, now, 0);
        }
        is_due.then_some(Mark { at: now, bytes: self.sent_bytes })
    }

    /// Notes whether the link has no queue, as far as is known. A connection that begins behind one takes
    /// that for a part of its own way.
    pub fn began(&self, now: Instant) -> Began {
        let was_clear = !self.late.is_forming(now)
            && !self.overdue.is_forming(now)
            && self.limit.is_none_or(|it| now > it.cut_at + 4 * METER);
        Began { at: now, was_clear }
    }

    /// Takes whether a watched `write` was late.
    pub fn take_late(&mut self, (write, now): (Mark, Instant), is_late: bool, began: Began) {
        let sent = write.at;
        self.judge_limit(now);
        if self.is_outdated(began, now) {
            // The delay was another sender's queue after all, and is gone.
            self.changed.iter_mut().for_each(|it| it.1 += u32::from(!is_late));
            self.changed.take_if(|it| it.1 >= TRIAL.0);
            return;
        }
        if !is_late && began.was_clear {
            self.calm = self.limit;
        }
        // It met the queue that the last cut was for.
        if self.limit.is_some_and(|it| sent < it.cut_at) {
            return;
        }
        if self.late.take(sent, !is_late, began.was_clear)
            && !self.capacity.is_stalled(now)
            && let Some(limit) = self.limit
        {
            let rate = self.lower_rate(now).max(limit.floor(now));
            (self.limit, self.late.run.0) = (Some(Limit { rate, cut_at: now, ..limit }), 0);
        }
    }

    /// The same, once it is known whether it was also overdue. Each write is told at the same age, so they keep their order.
    pub fn take_overdue(
        &mut self,
        (write, now): (Mark, Instant),
        [is_late, is_overdue]: [bool; 2],
        began: Began,
    ) {
        if self.is_outdated(began, now) {
            return;
        }
        if is_overdue {
            self.capacity.take_overdue(write);
        } else if began.was_clear {
            self.capacity.take_in_time(write, is_late);
            // A stall too short to leap has ended by itself.
            self.undo_if(|onset| {
                (onset..onset + (STALLED_AFTER - OVERDUE_AFTER)).contains(&write.at)
            });
        }
        if self.limit.is_some_and(|it| write.at < it.proven.1) {
            return;
        }
        let since = now - std::mem::replace(&mut self.grown_at, now);
        if self.overdue.take(write.at, !is_overdue, began.was_clear) {
            let onset = self.capacity.onset().unwrap_or(write.at);
            self.before = self.before.filter(|it| it.0 == onset).or(Some((onset, self.calm)));
            if self.capacity.is_stalled(now) || self.limit.is_none() && !self.capacity.is_queue(now)
            {
                return;
            }
            let rate = self.lower_rate(now);
            let first = self.limit.map_or((self.capacity.carried(now) / 2.0, now), |it| it.first);
            let proven = (rate.min(self.mean_per_s(now)) / 2.0, now);
            // A link that has shrunk carries less.
            let first = (if now < onset + LASTING { first.0 } else { first.0.min(rate) }, first.1);
            self.limit = Some(Limit { rate, cut_at: now, proven, first });
            (self.late.run.0, self.overdue.run.0) = (0, 0);
        } else if !is_overdue
            && !self.debt(now).is_zero()
            && !self.late.is_forming(now)
            && let Some(limit) = &mut self.limit
        {
            let growth = (GROWTH * (now - limit.cut_at).as_secs_f64()).min(GROWTH_MAX);
            limit.rate = limit.rate(now) * (1.0 + growth * since.min(METER).as_secs_f64());
        }
    }

    /// Takes a watched `write` that was not acknowledged within [`STALLED_AFTER`].
    pub fn take_stalled(&mut self, write: Mark) {
        self.capacity.take_stalled(write);
        self.undo_if(|onset| onset == write.at);
    }

    /// Gives back what was cut for the last overdue writes, if when they began shows a stall.
    fn undo_if(&mut self, is_stall: impl Fn(Instant) -> bool) {
        if let Some((_, before)) = self.before.take_if(|it| is_stall(it.0)) {
            (self.limit, self.calm) = (before, before);
        }
    }

    fn is_outdated(&self, began: Began, now: Instant) -> bool {
        self.changed.is_some_and(|(at, _)| began.at < at && now < at + WAY_KEPT)
    }

    /// Gives up a limit under which the delays go on.
    fn judge_limit(&mut self, now: Instant) {
        let rate = self.limit(now).unwrap_or(f64::INFINITY);
        // One that still falls has not been tried yet.
        let is_falling = rate < self.trial.1 / 2.0;
        if self.limit.is_some() && !is_falling && now < self.trial.0 + TRIAL.1 {
            return;
        }
        self.trial = (now, rate);
        // Of readers who are mostly late by themselves, only overdue writes tell.
        let is_vain =
            (self.late.end_trial() && self.late.chance.0 < 0.75) | self.overdue.end_trial();
        if self.limit.take_if(|_| is_vain && !is_falling).is_none() {
            return;
        }
        // If none has ever been in time, new connections will not be either.
        let is_usual = self.overdue.chance.1 == 1.0;
        self.overdue = Runs::new(now, if is_usual { 1.0 } else { self.overdue.chance.0 });
        (self.changed, self.calm, self.late.run.0) = (Some((now, 0)), None, 0);
    }

    /// A link that others fill is left to them gradually, however little was sent just now.
    fn lower_rate(&self, now: Instant) -> f64 {
        let sent = self.sent_per_s(now);
        let used = self.limit(now).map_or(sent, |rate| sent.clamp(rate / 2.0, rate));
        (used * CUT).max(RATE_MIN)
    }

    fn sent_per_s(&self, now: Instant) -> f64 {
        self.sent.0 / doubled(self.sent.1, now, METER)
    }

    fn mean_per_s(&self, now: Instant) -> f64 {
        self.mean / doubled(self.sent.1, now, SLOW_METER)
    }
}

/// What one has come to by `now`, if it doubles in each `period` after `from`.
fn doubled(from: Instant, now: Instant, period: Duration) -> f64 {
    now.saturating_duration_since(from).div_duration_f64(period).exp2()
}

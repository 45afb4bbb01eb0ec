//! How fast a process may send what can wait, so that its link keeps no queue. No I/O and no clock.
//!
//! Some writes are watched until they are acknowledged. One that is prompt shows that the link is free,
//! whatever the others met on their own ways. Only if more are late in a row than chance
//! explains is the link full. There is no limit until then.
//!
//! A reader's kernel holds its acknowledgement back while its program does not read, and busy readers do
//! that together. So only writes that are later than that explains can show a full link. Those that are
//! a little late then keep its queue short, and can take no more than half of the mean rate.
//!
//! Delay that outlasts a lower rate is no queue of this process. The readers' ways have grown longer then,
//! and connections that still go by the old ones are not listened to.

use std::time::{Duration, Instant};

/// A write is late if its acknowledgement takes this much longer than its connection's way explains,
pub const LATE_AFTER: Duration = Duration::from_millis(8);
/// and overdue after this much. Linux holds one back for 40 ms.
pub const OVERDUE_AFTER: Duration = Duration::from_millis(60);
/// At most one write is watched in each, on average.
const PROBE_GAP: Duration = Duration::from_millis(2);
/// A crowd's writes can overflow a queue within a few of those. So what was not used is saved for so long,
/// and spent on one in so many writes.
const PROBE_SAVINGS: (Duration, u32) = (Duration::from_millis(400), 8);
/// At least so many in a row, within so long, show a queue.
const RUN: (u32, Duration) = (8, Duration::from_secs(1));
/// The readers' own ways make such a run no more often than this.
const FALSE_ALARMS: f64 = 1e-6;
/// Their chance to be late is taken from about so many writes.
const CHANCE_WRITES: f64 = 200.0;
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
/// Late writes count fully for so long after overdue ones have shown a full link. The least that they leave
/// then doubles in each of the second, so that the queue comes back slowly if the link is still full.
const TRUST: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(4));
/// A limit is forgotten this long after its last cut.
const MEMORY: Duration = Duration::from_secs(60);
/// So much of the rate may be saved up.
const BURST: Duration = Duration::from_millis(4);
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

/// Tells a queue from chance.
///
/// A queue delays writes in runs, and readers' own jitter and loss delay them at random. So the chance
/// is taken from the writes that follow a prompt one, which a full link hardly changes.
#[derive(Debug)]
struct Runs {
    /// How many writes in a row were delayed, and when the first was sent.
    run: (u32, Instant),
    was_prompt: bool,
    /// The chance that a write is delayed on a free link, and how many writes that rests on.
    chance: (f64, f64),
    /// Writes that were in time in this [`TRIAL`], and all of them.
    tally: (u32, u32),
}

impl Runs {
    fn new(now: Instant, chance: f64) -> Self {
        Self { run: (0, now), was_prompt: false, chance: (chance, 1.0), tally: (0, 0) }
    }

    /// Returns whether this write completes a telling run.
    fn take(&mut self, sent: Instant, is_prompt: bool, began_clear: bool) -> bool {
        if (began_clear || !is_prompt) && std::mem::replace(&mut self.was_prompt, is_prompt) {
            let (chance, writes) = &mut self.chance;
            *writes = (*writes + 1.0).min(CHANCE_WRITES);
            *chance += (f64::from(!is_prompt) - *chance) / *writes;
        }
        // Where none has ever been in time, next to no connection begins on a clear link.
        if began_clear || self.chance.1 == 1.0 && !is_prompt {
            self.tally = (self.tally.0 + u32::from(is_prompt), self.tally.1 + 1);
        }
        let (count, began) = self.run;
        self.run = match is_prompt {
            true => (if began_clear { 0 } else { count }, began),
            false if count > 0 && sent < began + RUN.1 => (count + 1, began),
            false => (1, sent),
        };
        !is_prompt && self.run.0 >= self.telling()
    }

    /// Ends a trial. Returns whether the limit was in vain.
    fn end_trial(&mut self) -> bool {
        let (in_time, all) = std::mem::take(&mut self.tally);
        all >= TRIAL.0 && in_time * 10 < all
    }

    /// Whether a telling run may have begun.
    fn is_forming(&self) -> bool {
        self.run.0 >= self.telling() / 4
    }

    fn telling(&self) -> u32 {
        ((FALSE_ALARMS.ln() / self.chance.0.ln()).abs() as u32).max(RUN.0)
    }
}

/// Rates are in bytes a second.
#[derive(Clone, Copy, Debug)]
struct Limit {
    rate: f64,
    cut_at: Instant,
    /// The least that late writes may cut it to, and when overdue ones set that.
    proven: (f64, Instant),
}

/// See the module.
#[derive(Debug)]
pub struct LinkRate {
    limit: Option<Limit>,
    /// When all that was sent will have been paid for.
    paid_at: Instant,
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
            paid_at: now,
            sent: (0.0, now),
            mean: 0.0,
            probes: (now, now, 0),
            late: Runs::new(now, 1.0),
            overdue: Runs::new(now, 0.0),
            trial: (now, f64::INFINITY),
            changed: None,
            grown_at: now,
        }
    }

    /// When more may go, unless that is now.
    pub fn wait_until(&self, now: Instant) -> Option<Instant> {
        (self.paid_at > now + BURST).then(|| self.paid_at - BURST / 2)
    }

    /// Counts `bytes` that go now.
    pub fn send(&mut self, now: Instant, bytes: usize) {
        let added = |meter: Duration| bytes as f64 * std::f64::consts::LN_2 / meter.as_secs_f64();
        self.mean = self.mean_per_s(now) + added(SLOW_METER);
        self.sent = (self.sent_per_s(now) + added(METER), now);
        self.limit.take_if(|it| now > it.cut_at + MEMORY);
        if let Some(Limit { rate, .. }) = self.limit {
            self.paid_at = self.paid_at.max(now) + Duration::from_secs_f64(bytes as f64 / rate);
        }
    }

    /// Whether to watch a write that goes now.
    pub fn wants_probe(&mut self, now: Instant) -> bool {
        let (paid_at, last, writes) = &mut self.probes;
        *writes += 1;
        let is_due = now >= *paid_at && (now >= *last + PROBE_GAP || *writes >= PROBE_SAVINGS.1);
        if is_due {
            let saved = (now - *paid_at).min(PROBE_SAVINGS.0);
            self.probes = (now - saved + PROBE_GAP, now, 0);
        }
        is_due
    }

    /// Notes whether the link has no queue, as far as is known. A connection that begins behind one takes
    /// that for a part of its own way.
    pub fn began(&self, now: Instant) -> Began {
        let was_clear = !self.late.is_forming()
            && !self.overdue.is_forming()
            && self.limit.is_none_or(|it| now > it.cut_at + 4 * METER);
        Began { at: now, was_clear }
    }

    /// Takes whether a write that was watched from `sent` on was late.
    pub fn take_late(&mut self, (sent, now): (Instant, Instant), is_late: bool, began: Began) {
        self.judge_limit(now);
        if self.is_outdated(began, now) {
            // The delay was another sender's queue after all, and is gone.
            self.changed.iter_mut().for_each(|it| it.1 += u32::from(!is_late));
            self.changed.take_if(|it| it.1 >= TRIAL.0);
            return;
        }
        // It met the queue that the last cut was for.
        if self.limit.is_some_and(|it| sent < it.cut_at) {
            return;
        }
        if self.late.take(sent, !is_late, began.was_clear)
            && let Some(Limit { proven, .. }) = self.limit.filter(|it| now < it.proven.1 + MEMORY)
        {
            let least = proven.0 * doubled(proven.1 + TRUST.0, now, TRUST.1);
            let rate = self.lower_rate(now).max(least);
            (self.limit, self.late.run.0) = (Some(Limit { rate, cut_at: now, proven }), 0);
        }
    }

    /// The same, of whether it was overdue. Each write is told at the same age, so they keep their order.
    pub fn take_overdue(&mut self, span: (Instant, Instant), is_overdue: bool, began: Began) {
        let (sent, now) = span;
        if self.is_outdated(began, now) || self.limit.is_some_and(|it| sent < it.proven.1) {
            return;
        }
        let since = now - std::mem::replace(&mut self.grown_at, now);
        if self.overdue.take(sent, !is_overdue, began.was_clear) {
            let rate = self.lower_rate(now);
            let least = rate.min(self.mean_per_s(now)) / 2.0;
            self.limit = Some(Limit { rate, cut_at: now, proven: (least, now) });
            (self.late.run.0, self.overdue.run.0) = (0, 0);
        } else if !is_overdue
            && self.paid_at > now
            && !self.late.is_forming()
            && let Some(limit) = &mut self.limit
        {
            let growth = (GROWTH * (now - limit.cut_at).as_secs_f64()).min(GROWTH_MAX);
            limit.rate *= 1.0 + growth * since.min(METER).as_secs_f64();
        }
    }

    fn is_outdated(&self, began: Began, now: Instant) -> bool {
        self.changed.is_some_and(|(at, _)| began.at < at && now < at + WAY_KEPT)
    }

    /// Gives up a limit under which the delays go on.
    fn judge_limit(&mut self, now: Instant) {
        let rate = self.limit.map_or(f64::INFINITY, |it| it.rate);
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
        (self.changed, self.late.run.0) = (Some((now, 0)), 0);
    }

    /// A link that others fill is left to them gradually, however little was sent just now.
    fn lower_rate(&self, now: Instant) -> f64 {
        let sent = self.sent_per_s(now);
        let used = self.limit.map_or(sent, |it| sent.clamp(it.rate / 2.0, it.rate));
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

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const STEP: Duration = Duration::from_micros(100);
    /// What a lost packet adds, and an acknowledgement that is held back.
    const LOST: Duration = Duration::from_millis(240);
    const HELD_BACK: Duration = Duration::from_millis(40);

    /// Offers 20 MB/s to a link for 20 s. Returns what it carried in each of the last 10, and its
    /// longest queue in those. The readers' own ways add a delay to each write, by its number.
    fn offer(bytes_per_s: f64, delay: impl FnMut(u32) -> Duration) -> (f64, Duration) {
        offer_in_turn(bytes_per_s, |_, _| 1, delay)
    }

    /// The same, where `ready` gives the writes that can go at a step, from those that still wait.
    fn offer_in_turn(
        bytes_per_s: f64,
        ready: impl Fn(u32, u32) -> u32,
        mut delay: impl FnMut(u32) -> Duration,
    ) -> (f64, Duration) {
        let began = Instant::now();
        let (mut rate, mut free_at, mut probes) =
            (LinkRate::new(began), began, [(); 2].map(|()| VecDeque::new()));
        let (mut carried, mut longest, mut readers) = (0.0, Duration::ZERO, 0);
        let (clear, mut waiting) = (rate.began(began), 0);
        for step in 0..200_000 {
            let now = began + STEP * step;
            while let Some((sent, took)) =
                probes[0].pop_front_if(|(sent, _)| *sent + LATE_AFTER <= now)
            {
                rate.take_late((sent, now), took >= LATE_AFTER, clear);
                probes[1].push_back((sent, took));
            }
            while let Some((sent, took)) =
                probes[1].pop_front_if(|(sent, _)| *sent + OVERDUE_AFTER <= now)
            {
                rate.take_overdue((sent, now), took >= OVERDUE_AFTER, clear);
            }
            let before = free_at.saturating_duration_since(now);
            waiting = ready(step, waiting);
            while waiting > 0 && rate.wait_until(now).is_none() {
                let queue = free_at.saturating_duration_since(now);
                waiting -= 1;
                rate.send(now, 2000);
                if queue < Duration::from_millis(100) {
                    free_at = now + queue + Duration::from_secs_f64(2000.0 / bytes_per_s);
                    carried += if step < 100_000 { 0.0 } else { 200.0 };
                }
                if rate.wants_probe(now) {
                    readers += 1;
                    probes[0].push_back((now, queue + delay(readers)));
                }
            }
            longest = if step < 100_000 { Duration::ZERO } else { longest.max(before) };
        }
        (carried, longest)
    }

    #[test]
    fn a_narrow_link_is_kept_nearly_full_with_a_short_queue() {
        for link in [1e6, 7.5e6, 15e6] {
            let (carried, longest) = offer(link, |_| Duration::ZERO);
            assert!(carried > 0.8 * link, "{carried} of {link}");
            assert!(longest < Duration::from_millis(40), "{longest:?} at {link}");
        }
    }

    /// K2081.
    #[test]
    fn a_crowd_that_is_woken_at_once_does_not_overflow_a_narrow_link() {
        // Each second, 800 readers within 8 ms.
        let crowd = |step, waiting| waiting + if step % 10_000 < 80 { 10 } else { 0 };
        for link in [2.5e6, 5e6, 10e6] {
            let (carried, longest) = offer_in_turn(link, crowd, |_| Duration::ZERO);
            assert!(carried > 0.95 * 1.6e6, "{carried} of {link}");
            assert!(longest < Duration::from_millis(40), "{longest:?} at {link}");
        }
    }

    #[test]
    #[should_panic(expected = "K2081: the queue is long before a limit is found")]
    fn the_first_crowd_on_a_narrow_link_keeps_its_queue_short_too() {
        let crowd = |step, waiting| match step {
            150_000..150_080 => waiting + 10,
            _ => waiting + u32::from(step % 100 == 0),
        };
        let (_, longest) = offer_in_turn(10e6, crowd, |_| Duration::ZERO);
        assert!(
            longest < Duration::from_millis(40),
            "K2081: the queue is long before a limit is found: {longest:?}"
        );
    }

    #[test]
    fn readers_on_slow_ways_of_their_own_hold_back_nobody_on_a_wide_link() {
        assert_eq!(offer(100e6, |reader| LOST * (reader % 5)).0, 20e6);
    }

    /// So many in a hundred have that `delay`, at random.
    fn jitter(percent: u64, delay: Duration) -> impl FnMut(u32) -> Duration {
        let mut dice = 1_u64;
        move |_| {
            dice = dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            delay * u32::from((dice >> 33) % 100 < percent)
        }
    }

    #[test]
    fn jittery_phones_get_all_of_a_wide_link() {
        for delay in [HELD_BACK, LOST] {
            let carried = [1, 30, 50, 80, 95, 100].map(|it| offer(100e6, jitter(it, delay)).0);
            assert_eq!(carried, [20e6; 6]);
        }
    }

    /// K1983.
    #[test]
    fn readers_who_are_busy_together_and_lose_packets_get_all_of_a_wide_link() {
        let mut loss = jitter(1, LOST);
        let delay = |reader: u32| loss(reader) + HELD_BACK * (reader / 100 % 2);
        assert_eq!(offer(100e6, delay).0, 20e6);
    }

    /// K2182.
    #[test]
    fn readers_whose_ways_all_grow_longer_get_all_of_a_wide_link() {
        for step_ms in [20, 40, 200] {
            let step = |reader| Duration::from_millis(if reader < 3000 { 0 } else { step_ms });
            let delay = |reader: u32| step(reader) + HELD_BACK * (reader / 100 % 2);
            assert_eq!(offer(100e6, delay).0, 20e6, "{step_ms} ms");
        }
    }

    #[test]
    fn one_stall_of_all_readers_leaves_them_a_third_of_their_rate() {
        let stall = |reader| {
            if (4000..4020).contains(&reader) { LOST } else { HELD_BACK * (reader / 100 % 2) }
        };
        assert!(offer(100e6, stall).0 > 20e6 / 3.0);
    }

    #[test]
    fn a_narrow_link_is_found_among_jittery_phones() {
        for percent in [30, 50] {
            let (carried, longest) = offer(7.5e6, jitter(percent, HELD_BACK));
            assert!(carried > 0.8 * 7.5e6, "{carried} with {percent}%");
            assert!(longest < Duration::from_millis(60), "{longest:?} with {percent}%");
        }
    }
}

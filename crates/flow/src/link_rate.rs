//! How fast a process may send what can wait, so that its link keeps no queue. No I/O and no clock.
//!
//! Some writes are watched until they are acknowledged. One that is prompt shows that the link is free,
//! whatever the others met on their own ways. Only if more are late in a row than chance
//! explains is the link full. There is no limit until then.
//!
//! A queue makes writes late in runs, and readers' own jitter makes them late at random. So the chance
//! is taken from the writes that follow a prompt one, which a full link hardly changes.

use std::time::{Duration, Instant};

/// A write is late if its acknowledgement takes this much longer than its connection's way explains.
pub const LATE_AFTER: Duration = Duration::from_millis(8);
/// At most one write is watched in each.
const PROBE_GAP: Duration = Duration::from_millis(2);
/// At least so many late writes in a row, within so long, show a full link.
const LATE_RUN: (u32, Duration) = (8, Duration::from_secs(1));
/// The readers' own ways make such a run no more often than this.
const FALSE_ALARMS: f64 = 1e-6;
/// Their chance to be late is taken from about so many writes.
const CHANCE_WRITES: f64 = 200.0;
/// Until that is known, so many cuts that bring no prompt write show that all the readers are late by themselves.
const VAIN_CUTS: u32 = 100;
/// On a full link the rate falls to this part of what was sent.
const CUT: f64 = 0.8;
/// While it holds something back, it grows by this part in each second, times the seconds since the cut.
const GROWTH: f64 = 0.6;
const GROWTH_MAX: f64 = 4.0;
/// What waits always has this many bytes a second.
const RATE_MIN: f64 = 256_000.0;
/// A limit is forgotten this long after the link was last full.
const MEMORY: Duration = Duration::from_secs(60);
/// So much of the rate may be saved up.
const BURST: Duration = Duration::from_millis(4);
/// What was sent counts for the rate with this half-life.
const METER: Duration = Duration::from_millis(30);

/// See the module.
#[derive(Debug)]
pub struct LinkRate {
    /// Bytes a second, and when that was last cut.
    limit: Option<(f64, Instant)>,
    /// When all that was sent will have been paid for.
    paid_at: Instant,
    /// Bytes a second that were sent, as of a moment.
    sent: (f64, Instant),
    probe_due: Instant,
    /// How many writes in a row were late, and when the first was sent.
    late: (u32, Instant),
    /// Whether the last was prompt.
    was_prompt: bool,
    /// Since the last that was.
    vain_cuts: u32,
    /// The chance that a write is late on a free link, and how many writes that rests on.
    chance: (f64, f64),
    grown_at: Instant,
}

impl LinkRate {
    /// With no limit.
    pub fn new(now: Instant) -> Self {
        let (sent, late) = ((0.0, now), (0, now));
        let (was_prompt, vain_cuts, chance) = (false, 0, (0.0, 1.0));
        Self {
            limit: None,
            paid_at: now,
            sent,
            probe_due: now,
            late,
            was_prompt,
            vain_cuts,
            chance,
            grown_at: now,
        }
    }

    /// When more may go, unless that is now.
    pub fn wait_until(&self, now: Instant) -> Option<Instant> {
        (self.paid_at > now + BURST).then(|| self.paid_at - BURST / 2)
    }

    /// Counts `bytes` that go now.
    pub fn send(&mut self, now: Instant, bytes: usize) {
        let added = bytes as f64 * std::f64::consts::LN_2 / METER.as_secs_f64();
        self.sent = (self.sent_per_s(now) + added, now);
        self.limit.take_if(|(_, cut_at)| now > *cut_at + MEMORY);
        if let Some((rate, _)) = self.limit {
            self.paid_at = self.paid_at.max(now) + Duration::from_secs_f64(bytes as f64 / rate);
        }
    }

    /// Whether to watch a write that goes now.
    pub fn wants_probe(&mut self, now: Instant) -> bool {
        let is_due = now >= self.probe_due;
        self.probe_due = if is_due { now + PROBE_GAP } else { self.probe_due };
        is_due
    }

    /// Whether the link has no queue, as far as is known. A connection that begins behind one takes
    /// that for a part of its own way.
    pub fn is_clear(&self, now: Instant) -> bool {
        self.late.0 < self.telling_run() / 4
            && self.limit.is_none_or(|(_, cut_at)| now > cut_at + 4 * METER)
    }

    /// Takes what became of a write that was watched from `sent` on, and whether its connection began
    /// while the link [was clear](Self::is_clear).
    pub fn probed(&mut self, (sent, now): (Instant, Instant), is_prompt: bool, began_clear: bool) {
        // It met the queue that the last cut was for.
        if self.limit.is_some_and(|(_, cut_at)| sent < cut_at) {
            return;
        }
        let since = now - std::mem::replace(&mut self.grown_at, now);
        if (began_clear || !is_prompt) && std::mem::replace(&mut self.was_prompt, is_prompt) {
            let (chance, writes) = &mut self.chance;
            *writes = (*writes + 1.0).min(CHANCE_WRITES);
            *chance += (f64::from(!is_prompt) - *chance) / *writes;
        }
        if is_prompt {
            self.vain_cuts = 0;
            self.late.0 = if began_clear { 0 } else { self.late.0 };
            if let Some((rate, cut_at)) = self.limit.as_mut().filter(|_| self.paid_at > now) {
                let growth = (GROWTH * (now - *cut_at).as_secs_f64()).min(GROWTH_MAX);
                *rate *= 1.0 + growth * since.min(METER).as_secs_f64();
            }
            return;
        }
        let goes_on = self.late.0 > 0 && sent < self.late.1 + LATE_RUN.1;
        self.late = if goes_on { (self.late.0 + 1, self.late.1) } else { (1, sent) };
        if self.late.0 >= self.telling_run() {
            let rate = self.limit.map_or(f64::MAX, |it| it.0);
            // A link that others fill is left to them gradually, however little was sent just now.
            let used = self.sent_per_s(now).min(rate).max(self.limit.map_or(0.0, |it| it.0 / 2.0));
            (self.limit, self.late.0) = (Some(((used * CUT).max(RATE_MIN), now)), 0);
            self.vain_cuts += 1;
            if self.vain_cuts >= VAIN_CUTS && self.chance.1 < CHANCE_WRITES {
                (self.limit, self.chance) = (None, (1.0, 1.0));
            }
        }
    }

    /// How many late writes in a row show a full link.
    fn telling_run(&self) -> u32 {
        ((FALSE_ALARMS.ln() / self.chance.0.ln()).abs() as u32).max(LATE_RUN.0)
    }

    fn sent_per_s(&self, now: Instant) -> f64 {
        self.sent.0 * (-now.saturating_duration_since(self.sent.1).div_duration_f64(METER)).exp2()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const STEP: Duration = Duration::from_micros(100);

    /// Offers 20 MB/s to a link for 20 s. Returns what it carried in each of the last 10, and its
    /// longest queue in those. The readers' own ways make the writes late whose numbers say so.
    fn offer(bytes_per_s: f64, mut is_late: impl FnMut(u32) -> bool) -> (f64, Duration) {
        let began = Instant::now();
        let (mut rate, mut free_at, mut probes) = (LinkRate::new(began), began, VecDeque::new());
        let (mut carried, mut longest, mut readers) = (0.0, Duration::ZERO, 0);
        for step in 0..200_000 {
            let now = began + STEP * step;
            while let Some((sent, is_prompt)) =
                probes.pop_front_if(|(sent, _)| *sent + LATE_AFTER <= now)
            {
                rate.probed((sent, now), is_prompt, true);
            }
            let queue = free_at.saturating_duration_since(now);
            if rate.wait_until(now).is_none() {
                rate.send(now, 2000);
                if queue < Duration::from_millis(100) {
                    free_at = now + queue + Duration::from_secs_f64(2000.0 / bytes_per_s);
                    carried += if step < 100_000 { 0.0 } else { 200.0 };
                }
                if rate.wants_probe(now) {
                    readers += 1;
                    probes.push_back((now, queue < LATE_AFTER && !is_late(readers)));
                }
            }
            longest = if step < 100_000 { Duration::ZERO } else { longest.max(queue) };
        }
        (carried, longest)
    }

    #[test]
    fn a_narrow_link_is_kept_nearly_full_with_a_short_queue() {
        for link in [1e6, 7.5e6, 15e6] {
            let (carried, longest) = offer(link, |_| false);
            assert!(carried > 0.8 * link, "{carried} of {link}");
            assert!(longest < Duration::from_millis(40), "{longest:?} at {link}");
        }
    }

    #[test]
    fn readers_on_slow_ways_of_their_own_hold_back_nobody_on_a_wide_link() {
        assert_eq!(offer(100e6, |reader| reader % 5 > 0).0, 20e6);
    }

    /// So many in a hundred are late, at random.
    fn jitter(percent: u64) -> impl FnMut(u32) -> bool {
        let mut dice = 1_u64;
        move |_| {
            dice = dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (dice >> 33) % 100 < percent
        }
    }

    #[test]
    fn jittery_phones_get_all_of_a_wide_link() {
        let carried = [30, 50, 80, 95, 100].map(|percent| offer(100e6, jitter(percent)).0);
        assert_eq!(carried, [20e6; 5]);
    }

    #[test]
    fn a_narrow_link_is_found_among_jittery_phones() {
        for percent in [30, 50] {
            let (carried, longest) = offer(7.5e6, jitter(percent));
            assert!(carried > 0.8 * 7.5e6, "{carried} with {percent}%");
            assert!(longest < Duration::from_millis(60), "{longest:?} with {percent}%");
        }
    }
}

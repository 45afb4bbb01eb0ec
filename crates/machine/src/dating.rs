//! A group's time and the age of its commits, which a handoff must not change.
//!
//! Dates travel with a group, but the log whose time they were does not. So a tenure keeps what it
//! needs to read them: how far the group was ahead when it came, and which dates are too early.

use guildhall_protocol::Time;
use serde::{Deserialize, Serialize};

use crate::Taken;

/// While a group is ahead of its log, its time loses one part in this many, as does a log that is
/// ahead of its clocks. While it is behind, it gains as much.
pub(super) const SLEW: u32 = 16;
/// The most of [`Misdated`] that a handoff carries.
pub const MISDATED_MAX: usize = 64;

/// Commits dated from `start` and before `end` are younger than their dates say: by `by_s`, or as if
/// they were dated `end`, whichever is less.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[doc(hidden)]
pub struct Misdated {
    pub start: Time,
    pub end: Time,
    pub by_s: u32,
}

impl Misdated {
    /// All that a group holds when it goes to a server whose time is `by_s` ahead of its own.
    pub fn everything(by_s: u32) -> Self {
        Self { start: 0, end: Time::MAX, by_s }
    }

    /// All from before an outage that no operator has confirmed.
    pub fn outage(span: std::ops::Range<Time>) -> Self {
        Self { start: OUTAGE, end: span.end, by_s: span.end - span.start }
    }
}

/// The `start` that marks an [outage](Misdated::outage). To earlier releases it is as good as 0.
const OUTAGE: Time = 1;

/// How a tenure's dates relate to its log's time. In a group's first tenure they are the same.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dating {
    /// The log's time at the activation, or at the last cut of a standby's copy.
    began: Time,
    /// How far the group's time was ahead of that. Only a rescue leaves it behind.
    lead_s: i32,
    /// What the source has said of earlier tenures' commits.
    inherited: Vec<Misdated>,
}

fn signed(seconds: u32) -> i32 {
    seconds.try_into().unwrap_or(i32::MAX)
}

impl Dating {
    pub(super) fn inherit(&mut self, misdated: Vec<Misdated>) {
        // A row that says nothing shows, until the tenure begins, that the source has had its say.
        self.inherited = if misdated.is_empty() { vec![Misdated::everything(0)] } else { misdated };
    }

    pub(super) fn inherited(&self) -> &[Misdated] {
        &self.inherited
    }

    /// By how much purges are late, for outages at earlier servers that nobody has confirmed.
    pub fn unconfirmed_outage_s(&self) -> u32 {
        let outages = self.inherited.iter().filter(|it| it.start == OUTAGE);
        outages.fold(0, |sum, it| sum.saturating_add(it.by_s))
    }

    pub(super) fn confirm_outages(&mut self) {
        self.inherited.retain(|it| it.start != OUTAGE);
    }

    /// The tenure begins at the log's time `now`, after seals of the time `sealed`.
    pub(super) fn begin(&mut self, now: Time, sealed: Time) {
        (self.began, self.lead_s) = (now, signed(sealed.saturating_sub(now)));
        // A source may have said nothing. If its seals were only late, this keeps text longer.
        if self.inherited.is_empty() {
            self.inherited.push(Misdated::everything(now.saturating_sub(sealed)));
        }
        self.inherited.retain(|it| it.by_s > 0);
        // A source has no say in the age of what comes after it.
        self.inherited.iter_mut().for_each(|it| it.end = it.end.min(now.max(sealed)));
    }

    /// The tenure begins on a standby's copy, whose group's time was `date` when it was `taken`. From
    /// there on the group is dated as if it had been handed here, so later leaps of the log count.
    pub(super) fn begin_at_cut(&mut self, date: Time, Taken { earliest, latest }: Taken) {
        // A leap up to the log's time would end the group's invites.
        let behind_s = earliest.min(latest).saturating_sub(date);
        self.inherited.push(Misdated::everything((latest - behind_s).saturating_sub(date)));
        self.begin(latest - behind_s, date);
        (self.began, self.lead_s) = (earliest, self.lead_s - signed(behind_s));
    }

    /// A group that is behind takes the log's time `now`, as it would in a handoff. Its commits keep their age.
    pub(super) fn catch_up(&mut self, now: Time) {
        if self.lead_s(now) < 0 {
            let by_s = self.lead_s.unsigned_abs();
            self.inherited.push(Misdated { start: 0, end: now, by_s });
            self.lead_s = 0;
        }
    }

    /// How far the group's time is ahead when the log's is `time`.
    pub fn lead_s(&self, time: Time) -> i32 {
        let closed_s = signed(time.saturating_sub(self.began) / SLEW);
        self.lead_s - self.lead_s.clamp(-closed_s, closed_s)
    }

    /// The date of what is committed at the log's time `time`.
    pub fn date(&self, time: Time) -> Time {
        time.saturating_add_signed(self.lead_s(time))
    }

    /// What another server must know of the commits' ages at the log's time `now`. It cannot tell when
    /// the group's time has run fast, so all that it has gained counts against each commit.
    pub fn misdated(&self, now: Time, leaps: &[Misdated]) -> Vec<Misdated> {
        let by_s = self.lead_s(now).saturating_sub(self.lead_s).max(0).unsigned_abs();
        let end = self.date(self.began.saturating_add(by_s.saturating_mul(SLEW)));
        self.spans(leaps, (by_s > 0).then_some(Misdated { start: 0, end, by_s }))
    }

    /// The dates that are too early, latest first, if `leaps` are those of the log.
    fn spans(&self, leaps: &[Misdated], gained: Option<Misdated>) -> Vec<Misdated> {
        let own = leaps.iter().filter(|leap| leap.end > self.began).map(|leap| Misdated {
            start: if leap.start == OUTAGE { OUTAGE } else { self.date(leap.start) },
            end: self.date(leap.end),
            by_s: leap.by_s,
        });
        let mut all = Vec::from_iter(own.chain(gained).chain(self.inherited.iter().copied()));
        all.sort_by_key(|it| std::cmp::Reverse(it.end));
        // One place is left for the next handoff's own. To join the oldest makes nothing older.
        while all.len() >= MISDATED_MAX
            && let Some(oldest) = all.pop()
            && let Some(next) = all.last_mut()
        {
            let is_mixed = (next.start == OUTAGE) != (oldest.start == OUTAGE);
            next.start = if is_mixed { 0 } else { next.start.min(oldest.start) };
            next.by_s = next.by_s.saturating_add(oldest.by_s);
        }
        all
    }

    /// The latest date that is certainly `age_s` old at the log's time `now`.
    pub(super) fn cutoff(&self, now: Time, leaps: &[Misdated], age_s: u32) -> Option<Time> {
        let cutoff = self.date(now).checked_sub(age_s)?.min(self.date(now.saturating_sub(age_s)));
        self.spans(leaps, None).iter().try_fold(cutoff, |cutoff, &Misdated { start, end, by_s }| {
            match (start..end).contains(&cutoff) {
                true => cutoff.checked_sub(by_s).max(start.checked_sub(1)),
                false => Some(cutoff),
            }
        })
    }
}

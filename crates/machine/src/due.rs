//! Whether a wait is over. Retention, dormant circles, invites and copies all ask here.
//!
//! A date alone cannot say: the time may have leapt since, or be about to. Replicas learn of that
//! from their clocks and not from the log, so whoever proposes an erasure asks first. Applying it
//! checks only the dates.

use guildhall_protocol::Time;

use crate::{Dating, Group, Misdated};

/// A log's time, and all that is in doubt about it.
#[derive(Clone, Debug, Default)]
pub struct LogTime {
    pub now: Time,
    /// What the clocks claim instead, if that is a leap which has not been followed.
    pub claimed: Option<Time>,
    /// The times that may be younger than they seem.
    pub leaps: Vec<Misdated>,
}

/// Whether a wait is over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Due {
    No,
    /// Only if a leap of time was real. Nothing may be erased, and nobody let in.
    Perhaps,
    Yes,
}

impl LogTime {
    /// A time about which nothing is in doubt.
    pub fn certain(now: Time) -> Self {
        Self { now, ..Self::default() }
    }

    /// Whether `wait_s` have passed since the log's time was `since`.
    pub fn due(&self, since: Time, wait_s: u32) -> Due {
        self.due_by(&Dating::default(), since, wait_s)
    }

    fn due_by(&self, dating: &Dating, date: Time, wait_s: u32) -> Due {
        let latest = dating.date(self.claimed.unwrap_or(0).max(self.now));
        if dating.cutoff(self.now, &self.leaps, wait_s).is_some_and(|cutoff| date <= cutoff) {
            Due::Yes
        } else if date.checked_add(wait_s).is_some_and(|end| end <= latest) {
            Due::Perhaps
        } else {
            Due::No
        }
    }
}

impl Group {
    /// Whether `wait_s` have passed since the group's `date`, at whichever server that was.
    pub fn due(&self, date: Time, wait_s: u32, time: &LogTime) -> Due {
        time.due_by(&self.tenure.dating, date, wait_s)
    }

    /// The latest date for which that is [`Due::Yes`].
    pub fn last_due(&self, wait_s: u32, time: &LogTime) -> Option<Time> {
        self.tenure.dating.cutoff(time.now, &time.leaps, wait_s)
    }
}

#[test]
fn a_leap_makes_nothing_certain() {
    let outage = Misdated { start: 0, end: 9000, by_s: 8000 };
    let leapt = |now| LogTime { now, claimed: None, leaps: vec![outage] };
    let claimed = LogTime { claimed: Some(9000), ..LogTime::certain(1000) };
    for (time, due) in [
        (LogTime::certain(1499), Due::No),
        (LogTime::certain(1500), Due::Yes),
        (claimed, Due::Perhaps),
        (leapt(9499), Due::Perhaps),
        (leapt(9500), Due::Yes),
    ] {
        assert_eq!(time.due(500, 1000), due, "{time:?}");
    }
}

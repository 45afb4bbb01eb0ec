//! What a tail has yet to bring of what a spot check showed, and what to make of its lateness.
//!
//! Being slow is no lie, and a crowd that left every slow home would swamp the authority. So a late tail stays
//! open while it gains. Only one that stands still, and is called idle, is taken to hold commits back.

use std::time::Duration;

use guildhall_protocol::Statement;
use tokio::time::Instant;

use crate::Fault;
use crate::tail::{End, Tail};

/// How long a tail has to bring what a spot check showed, and a late one to bring any more of it.
pub(super) const GRACE: Duration = Duration::from_secs(10);
/// How long it has to bring all of it, however steadily it gains.
const LATE_MAX: Duration = Duration::from_secs(40);

/// Time in which the application is not reading does not count.
pub(super) struct Owed {
    pub shown: Statement,
    since: Instant,
    grace: Duration,
    /// How many commits the tail lacks, and when that last fell.
    shortfall: (u64, Instant),
    /// The server has said that frames wait for their turn or for the authority, or is plainly slow.
    pub is_admitted: bool,
    /// The grace is over.
    pub is_late: bool,
}

impl Owed {
    /// A home that `has_held` the check, so that it went direct, has had its grace. The tail stays only if it moves.
    pub fn new(shown: Statement, has_held: bool) -> Self {
        let (since, grace) = (Instant::now(), if has_held { GRACE / 2 } else { GRACE });
        let shortfall = (u64::MAX, since);
        Self { shown, since, grace, shortfall, is_admitted: has_held, is_late: false }
    }

    /// Whether `tail` has brought it all.
    pub fn is_paid_by(&mut self, tail: &Tail) -> bool {
        let lacked = tail.shortfall(&self.shown);
        if lacked < self.shortfall.0 {
            self.shortfall = (lacked, Instant::now());
        }
        tail.has_reached(&self.shown)
    }

    /// Notes that the application was not reading for `away`.
    pub fn excuse(&mut self, away: Duration) {
        self.since += away;
        self.shortfall.1 += away;
    }

    /// When to [judge](Self::judge) the tail.
    pub fn due(&self) -> Instant {
        match self.is_late {
            true => (self.shortfall.1 + self.grace).min(self.since + LATE_MAX),
            false => self.since + self.grace,
        }
    }

    pub fn judge(&mut self) -> Result<(), End> {
        let was_late = std::mem::replace(&mut self.is_late, true);
        if !was_late && !self.is_admitted && self.shortfall.1 < self.since + GRACE / 2 {
            return Err(End::Fault(Fault::Withheld));
        }
        if self.due() <= Instant::now() { Err(End::Late) } else { Ok(()) }
    }
}

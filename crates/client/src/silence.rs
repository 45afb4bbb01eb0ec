//! Sources that an answer has waited for in vain, so that the next run need not wait too.

use guildhall_protocol::Time;
use serde::{Deserialize, Serialize};

/// The least and the most seconds for which a silence is expected to go on.
const EXPECTED_S: (Time, Time) = (30, 3600);

/// Since when a source counts as silent, and when an answer last waited for it in vain, by the user's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Silence {
    pub(crate) first: Time,
    pub(crate) last: Time,
}

impl Silence {
    /// It is expected to last as long again. Then the source is waited for once more, since a short
    /// run would never hear one that is back and slower than the authority.
    pub(crate) fn is_expected(self, now: Time) -> bool {
        now.checked_sub(self.last).is_some_and(|since| since < self.span())
    }

    /// Notes a vain wait. The silence at most doubles, since nobody knows what the source did while
    /// it was not asked.
    pub(crate) fn prolong(&mut self, now: Time) {
        *self = Self { first: self.first.max(now.saturating_sub(2 * self.span())), last: now };
    }

    fn span(self) -> Time {
        self.last.saturating_sub(self.first).clamp(EXPECTED_S.0, EXPECTED_S.1)
    }
}

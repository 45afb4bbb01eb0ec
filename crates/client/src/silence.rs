//! Sources that an answer has waited for in vain, so that the next run need not wait too.

use guildhall_protocol::Time;
use serde::{Deserialize, Serialize};

/// The least and the most seconds for which a silence is expected to go on.
const EXPECTED_S: (Time, Time) = (30, 3600);

/// When an answer first and last waited in vain for a source, by the user's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Silence {
    pub(crate) first: Time,
    pub(crate) last: Time,
}

impl Silence {
    /// It is expected to last as long again. Then the source is waited for once more, since a short
    /// run would never hear one that is back and slower than the authority.
    pub(crate) fn is_expected(self, now: Time) -> bool {
        let span = self.last.saturating_sub(self.first).clamp(EXPECTED_S.0, EXPECTED_S.1);
        now.checked_sub(self.last).is_some_and(|since| since < span)
    }
}

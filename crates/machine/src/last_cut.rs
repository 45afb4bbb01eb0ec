//! What a standby stores of its last cut.

use guildhall_protocol::Time;
use serde::{Deserialize, Serialize};

/// The times of a standby's log between which something happened at its source.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Taken {
    /// What the standby had told its source by then.
    pub earliest: Time,
    /// When it arrived. The standby fills this in.
    pub latest: Time,
}

/// A copy has all that was saved before the group's time was `shown`. No circle has caused that moment,
/// so the owner may learn it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    pub shown: Time,
    pub taken: Taken,
}

/// The last cut that a standby's copy has taken whole. Format 4 stored an `Option` of its date.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum LastCut {
    None,
    Untimed(Time),
    Timed {
        date: Time,
        timing: Timing,
    },
    /// The same, and each [beat](crate::beats) of this line holds for the copy too.
    OnLine {
        date: Time,
        timing: Timing,
        line: u64,
    },
}

impl LastCut {
    pub(crate) fn new(date: Time, timing: Option<Timing>, line: Option<u64>) -> Self {
        match (timing, line) {
            (None, _) => Self::Untimed(date),
            (Some(timing), None) => Self::Timed { date, timing },
            (Some(timing), Some(line)) => Self::OnLine { date, timing, line },
        }
    }

    pub fn date(self) -> Option<Time> {
        match self {
            Self::None => None,
            Self::Untimed(date) | Self::Timed { date, .. } | Self::OnLine { date, .. } => {
                Some(date)
            }
        }
    }

    pub(super) fn timing(self) -> Option<Timing> {
        match self {
            Self::None | Self::Untimed(_) => None,
            Self::Timed { timing, .. } | Self::OnLine { timing, .. } => Some(timing),
        }
    }

    pub fn line(self) -> Option<u64> {
        let Self::OnLine { line, .. } = self else { return None };
        Some(line)
    }

    /// Once the copy is known to have all that was saved before `date`.
    pub(super) fn after(self, date: Time, taken: Option<Taken>) -> Self {
        let timings =
            self.timing().into_iter().chain(taken.map(|taken| Timing { shown: date, taken }));
        let latest = timings.max_by_key(|it| it.taken.earliest);
        Self::new(date.max(self.date().unwrap_or(0)), latest, self.line())
    }
}

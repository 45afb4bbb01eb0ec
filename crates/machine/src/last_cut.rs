//! What a standby stores of its last cut.

use guildhall_protocol::Time;
use serde::{Deserialize, Serialize};

/// The times of a standby's log between which something happened at its source.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Taken {
    /// What the standby had told its source by then.
    pub earliest: Time,
    /// When it arrived. The standby fills this in.
    pub latest: Time,
}

/// The last cut that a standby's copy has taken whole. Format 4 stored an `Option` of its date.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum LastCut {
    None,
    Untimed(Time),
    /// `taken` is of the moment when the group's time was `shown`, which is at most `date`.
    Timed {
        date: Time,
        shown: Time,
        taken: Taken,
    },
}

impl LastCut {
    pub(super) fn date(self) -> Option<Time> {
        match self {
            Self::None => None,
            Self::Untimed(date) | Self::Timed { date, .. } => Some(date),
        }
    }
}

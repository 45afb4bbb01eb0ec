//! Which history a log holds.
//!
//! Raft takes entries at equal positions for equal, so logs that began apart, or that parted at a
//! restore, must never meet. A log gets a random name before its first entry, and a new one whenever
//! it goes on from data that may be old. Data that was laid out offline, by a seed or an upgrade,
//! has a provisional name, which a log leaves before it adds anything. Every message bears the name, and only a replica that
//! has none takes another's.
//!
//! A new name needs all members, so that none is left behind under the old one. Each first
//! notes it durably as an offer. A replica takes the greatest offer once all peers have said that
//! it is their greatest too, and the others follow when they see it in use. Two cannot take different
//! names: whoever took the lesser had not noted the greater by then, and never will.

use std::collections::BTreeSet;
use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// Names one history of a log. The default is that of data from before there were names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct History {
    /// Drawn when the log is new, and kept for good.
    pub root: u64,
    /// Drawn again at each restore, and on leaving a provisional name, where it is 0.
    pub branch: u64,
}

impl History {
    /// A name for data that is laid out offline. The same `origin` must mean the same history.
    pub fn provisional(origin: u64) -> Self {
        Self { root: origin.max(1), branch: 0 }
    }

    /// Whether the same data may have been laid out elsewhere too, as for a trial.
    pub fn is_provisional(self) -> bool {
        self.branch == 0
    }
}

impl fmt::Display for History {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}-{:016x}", self.root, self.branch)
    }
}

impl FromStr for History {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (root, branch) = text.split_once('-').unwrap_or_default();
        Ok(Self { root: u64::from_str_radix(root, 16)?, branch: u64::from_str_radix(branch, 16)? })
    }
}

/// A new name for a history.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Offer {
    /// The sender itself may have left this by the time that the offer arrives.
    pub from: Option<History>,
    pub to: History,
}

/// A replica's history, and those that it has agreed to go on to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// `None` in an empty directory.
    pub history: Option<History>,
    pub offers: BTreeSet<History>,
}

impl Lineage {
    pub fn of(history: History) -> Self {
        Self { history: Some(history), offers: BTreeSet::new() }
    }

    pub fn best_offer(&self) -> Option<History> {
        self.offers.last().copied()
    }

    /// A name to offer, made of two random numbers.
    pub fn successor(&self, [root, step]: [u64; 2]) -> History {
        let last = self.history.unwrap_or(History { root, branch: 0 });
        History { branch: last.branch.wrapping_add(step.max(1)), ..last }
    }
}

//! Which of a server's rows have changed lately, so that one short answer can renew all the others.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

/// Changes that are remembered. An asker who has missed more asks about each of its rows again.
const CHANGES_MAX: usize = 16_384;

/// A point in one [`Journal`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    journal: u64,
    count: u64,
}

impl Version {
    /// No journal counts so far.
    pub(super) const FOREIGN: Self = Self { journal: 0, count: u64::MAX };
}

/// Kept in the memory of one replica.
#[derive(Debug)]
pub struct Journal {
    version: Version,
    names: VecDeque<u64>,
}

impl Journal {
    /// No other journal may have had this `random` name.
    pub fn new(random: u64) -> Self {
        Self { version: Version { journal: random, count: 0 }, names: VecDeque::new() }
    }

    /// The row of this [name](super::LeaseId::name) has changed, come or gone.
    pub fn note(&mut self, name: u64) {
        if self.names.len() == CHANGES_MAX {
            self.names.pop_front();
        }
        self.names.push_back(name);
        self.version.count += 1;
    }

    /// The present point.
    pub fn version(&self) -> Version {
        self.version
    }

    /// The names that were noted after `version`. `None` if it cannot tell.
    pub fn since(&self, version: Version) -> Option<Vec<u64>> {
        (version.journal == self.version.journal).then_some(())?;
        let missed = usize::try_from(self.version.count.checked_sub(version.count)?).ok()?;
        Some(self.names.range(self.names.len().checked_sub(missed)?..).copied().collect())
    }
}

//! Which replicas a server has: as its config lists them, and then as its logs record them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use guildhall_log::{Duty, Member};
use tokio::sync::watch;

use crate::Lineup;

/// Fewer cannot keep a commit through the loss of one, and go on.
pub const GOVERNING_VOTERS_MIN: usize = 3;

/// What a config says of its replicas, beside their addresses.
#[derive(Clone, Debug, Default)]
pub struct Placement {
    zones: BTreeMap<usize, String>,
    learners: BTreeSet<usize>,
    /// Set once the logs are open.
    pub(crate) recorded: watch::Sender<Option<Arc<Lineup>>>,
}

impl Placement {
    /// Both are by the replicas' numbers. All other replicas are voters, in no zone.
    pub fn new(zones: BTreeMap<usize, String>, learners: BTreeSet<usize>) -> Self {
        Self { zones, learners, ..Self::default() }
    }

    /// The same for a replica that is opening, which shares nothing with another.
    pub(crate) fn unopened(&self) -> Self {
        Self::new(self.zones.clone(), self.learners.clone())
    }

    pub(crate) fn member(&self, number: usize, address: &str) -> Member {
        let duty = if self.learners.contains(&number) { Duty::Learner } else { Duty::Voter };
        Member::new(address, self.zones.get(&number).cloned(), duty)
    }
}

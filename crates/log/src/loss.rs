//! A loss: too few voters have data of their own, so acknowledged commands may be gone.
//!
//! A replica that finds this at its gate begins a new term, which names the loss. Every quorum has
//! such a replica in it, and every message names the latest loss, so nobody commits or applies an
//! entry of that term without knowing. The leader records the loss in the log, where it reaches
//! each machine at the same position. Until then nothing is published, so no read is confirmed,
//! and no replica stamps its data, so a crash leads to the same finding.

use tokio::sync::watch;

/// The latest term that names a loss, or a [restart](crate::restarts), and the latest that is recorded.
pub struct Findings(watch::Sender<Terms>);

#[derive(Clone, Copy)]
struct Terms {
    found: u64,
    /// Applied by this replica's machine.
    recorded: u64,
}

impl Findings {
    pub fn new(recorded: u64) -> Self {
        Self(watch::Sender::new(Terms { found: recorded, recorded }))
    }

    pub fn latest(&self) -> u64 {
        self.0.borrow().found
    }

    pub fn find(&self, term: u64) {
        self.0.send_if_modified(|terms| {
            let is_new = term > terms.found;
            terms.found = terms.found.max(term);
            is_new
        });
    }

    pub fn record(&self, term: u64) {
        self.0.send_modify(|terms| *terms = Terms { found: terms.found.max(term), recorded: term });
    }

    pub fn unrecorded(&self) -> Option<u64> {
        let Terms { found, recorded } = *self.0.borrow();
        (found > recorded).then_some(found)
    }

    pub async fn until_unrecorded(&self) {
        let _ = self.0.subscribe().wait_for(|terms| terms.found > terms.recorded).await;
    }

    pub async fn until_recorded(&self) {
        let _ = self.0.subscribe().wait_for(|terms| terms.found <= terms.recorded).await;
    }
}

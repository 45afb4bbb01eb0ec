//! A stopped tenure is kept because it may be all that is left of its group. Once the group is safe
//! with a later authority, it only keeps text that has been purged there, and a key.

use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::{CALL_LIMIT, backoff};
use guildhall_host::{Lane, Route};
use guildhall_link::Link;
use guildhall_machine::{Command, Known, SourceStep};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use tokio::time::{sleep, timeout};

use crate::LocalTenure;

/// The longest wait between two looks.
const LOOK_PAUSE_MAX: Duration = Duration::from_secs(10);

/// Runs on the leader, and erases the tenure when it can.
pub async fn await_successor(local: LocalTenure, attempt: u64) {
    for looks in 1.. {
        sleep(backoff(looks, LOOK_PAUSE_MAX, local.replica().host.random.below(u64::MAX))).await;
        if let Some(known) = local.later_chain()
            && is_safe(&local, &known).await
        {
            let erase = Command::Source { tenure: local.id, attempt, step: SourceStep::Erase };
            let _ = local.shard().propose(&erase).await;
        }
    }
}

/// Whether the chain's last tenure is in this log, or on all three replicas of its own server.
async fn is_safe(local: &LocalTenure, known: &Known) -> bool {
    let (replica, tenure) = (local.replica(), known.tenure());
    if known.chain.current().server == replica.config.key.public() {
        return local.shard().view().has_activated(tenure);
    }
    let Some(card) = &known.card else { return false };
    let link = Link::new(&card.value.hint, replica.host.net.clone(), replica.host.random.clone());
    let call =
        link.errand(Route::Server, Lane::History, PeerRequest::Settled { tenure }.to_bytes());
    let Ok(Ok((frame, _))) = timeout(CALL_LIMIT, call).await else { return false };
    matches!(Heard::from_prefixed(&frame), Some(Heard::Peer(PeerFrame::Yes)))
}

impl LocalTenure {
    /// The group's chain, if it continues this tenure's own as far as a later tenure.
    pub(super) fn later_chain(&self) -> Option<Arc<Known>> {
        let own = self.glance()?.group.tenure.chain.clone();
        let known = self.replica().known(self.id.group).filter(|known| known.tenure() > self.id)?;
        known.chain.records().starts_with(own.records()).then_some(known)
    }
}

//! The logs' calls wait in the same queue as all of a replica's packets, and nothing can put them first.
//! So they measure it, and everything else gives way until it is short.
//!
//! | What gives way | How |
//! |---|---|
//! | Trunks and tails | They are woken less often |
//! | Opens | Fewer are under way, so the rest wait, and their homes lose credit |
//! | Users who call | They wait before the handshake |

use std::sync::Arc;
use std::time::Duration;

use guildhall_log::Queueing;

use crate::{Replica, Shard};

/// The link is full if the logs' calls wait for it longer. Much more, and a leader seems lost.
pub const LINK_FULL: Duration = Duration::from_millis(100);

impl Replica {
    /// The worst that any log has found. One that rests measures nothing.
    pub fn queueing(&self) -> Queueing {
        let found = self.shards.iter().map(|shard| *shard.log.queueing().borrow());
        found.fold(Queueing::default(), |worst, it| Queueing {
            now: worst.now.max(it.now),
            lately: worst.lately.max(it.lately),
        })
    }
}

/// Passes on each change that the log of `shard` finds.
pub(crate) async fn watch(replica: Arc<Replica>, shard: Shard) {
    let mut changes = shard.log.queueing();
    loop {
        let Queueing { now, lately } = replica.queueing();
        replica.fanout.set_queueing(lately);
        metrics::gauge!("guildhall_link_queue_seconds").set(now);
        let Ok(()) = changes.changed().await else { return };
    }
}

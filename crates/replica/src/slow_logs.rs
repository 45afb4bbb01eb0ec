//! Finds out that the disk under this replica's logs is far slower than a fellow's.
//!
//! A commit waits for its leader's disk, and an answer for that of the replica which gives it. All
//! three write the same entries, so their times compare, and no two can each be the slower.

use std::time::Duration;

use futures::future::select_all;
use guildhall_flow::WAIT_LIMIT;
use guildhall_log::Phase;

use crate::Replica;
use crate::peer::ReplicaRequest;

/// About what it takes to replace a dead leader. A write that takes longer is worse than that.
const SLOW_WRITE: Duration = Duration::from_millis(250);
/// A fellow's writes must all be this many times as quick.
const QUICKER: u32 = 4;

impl Replica {
    fn longest_write(&self, span: Duration) -> Duration {
        self.shards.iter().map(|shard| shard.log.longest_write(span)).max().unwrap_or_default()
    }

    /// What it tells a fellow. One that takes no entries has no writes to go by.
    pub(crate) fn writes_within(&self, limit: Duration) -> bool {
        let is_quicker = self.longest_write(WAIT_LIMIT) <= limit
            && self.shards.iter().all(|shard| shard.status().phase == Phase::Ready);
        self.try_disks_if(is_quicker)
    }

    /// A disk shows its speed only while it is used. So while two seem to differ, both are used, and
    /// the next look compares like with like.
    fn try_disks_if(&self, differs: bool) -> bool {
        if differs {
            self.shards.iter().for_each(|shard| shard.log.try_disk());
        }
        differs
    }

    /// Returns as soon as a log's writes lag, and a fellow's do not.
    pub(crate) async fn until_outpaced(&self) {
        loop {
            select_all(self.shards.iter().map(|shard| Box::pin(shard.log.until_disk_lags()))).await;
            if self.is_outpaced(2 * SLOW_WRITE).await {
                return;
            }
        }
    }

    /// Whether a write of the last `span` was slow, and a fellow's were not.
    pub(crate) async fn is_outpaced(&self, span: Duration) -> bool {
        let took = self.longest_write(span);
        let is_outpaced = took > SLOW_WRITE
            && self.does_a_voter_affirm(ReplicaRequest::WritesWithin(took / QUICKER)).await;
        self.try_disks_if(is_outpaced)
    }
}

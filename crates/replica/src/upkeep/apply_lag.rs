//! Finds out whether a replica's machine keeps up with its log. A log is available as soon as it
//! holds the entries, but every request waits until they are applied.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::shard::Shard;

/// A machine is behind if it has not applied an entry that it has known of for this long.
const LAG_MAX: Duration = Duration::from_secs(2);

pub async fn watch(shard: Shard) {
    loop {
        // A confirmation shows only that it has what the leader had when it was asked for.
        while timeout(LAG_MAX, shard.until_confirmed()).await.is_err() {}
        shard.state.keeps_up.store(true, Ordering::Relaxed);
        // Only indexes are compared from here on, since a confirmation would wake a resting log.
        let mut known = [0; 2];
        while let status = shard.log.status()
            && status.applied_index >= known[0].min(status.known_index())
        {
            known = [known[1], status.known_index()];
            sleep(LAG_MAX / 2).await;
        }
        shard.state.keeps_up.store(false, Ordering::Relaxed);
    }
}

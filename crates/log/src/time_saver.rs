//! Saves the time now and then, so that a log with no entries to date it knows when it stopped.

use std::sync::Arc;

use guildhall_flow::UPKEEP_PERIOD;
use tokio::time::sleep;

use crate::replica::Replica;

pub async fn run(replica: Arc<Replica>) {
    loop {
        sleep(UPKEEP_PERIOD).await;
        replica.until_may_change_files().await;
        save(&replica);
    }
}

/// Must come before each append. An entry's time outlasts a crash, and without the doubts that go
/// with it, a leap would pass for time in which earlier commands have aged.
pub fn save_doubts(replica: &Replica) {
    replica.now();
    if replica.time.lock().has_unsaved_doubts() {
        save(replica);
    }
}

fn save(replica: &Replica) {
    // The lock keeps saves in order, and each ahead of the appends that rely on it.
    let (wall, mut agreed) = (replica.host.clock.wall(), replica.time.lock());
    let Some(saved) = agreed.take_unsaved(wall) else { return };
    let (log, time, claimed) = (replica.config.number, saved.time, agreed.unconfirmed(wall));
    replica.wal.save_time(saved);
    drop(agreed);
    if let Some(claimed) = claimed {
        tracing::warn!(log, time, claimed, "the clocks have leapt; see `guildhall status`");
    }
}

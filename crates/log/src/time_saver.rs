//! Saves the time now and then, so that a log with no entries to date it knows when it stopped.

use std::sync::Arc;

use guildhall_flow::UPKEEP_PERIOD;
use tokio::time::sleep;

use crate::replica::Replica;
use crate::time::SavedTime;

pub async fn run(replica: Arc<Replica>) {
    let mut last: Option<SavedTime> = None;
    loop {
        sleep(UPKEEP_PERIOD).await;
        let wall = replica.host.clock.wall();
        let Some(next) = replica.time.lock().saved(wall) else { continue };
        if last.as_ref().is_none_or(|last| last.is_outdated_by(&next)) {
            if let Some(claimed) = replica.time.lock().unconfirmed(wall) {
                let (log, time) = (replica.config.number, next.time);
                tracing::warn!(log, time, claimed, "the clocks have leapt; see `guildhall status`");
            }
            replica.wal.save_time(next.clone()).await;
            last = Some(next);
        }
    }
}

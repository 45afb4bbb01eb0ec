//! Has a log take up this release's rules, once all its replicas can apply them.

use std::time::Duration;

use guildhall_flow::UPKEEP_PERIOD;
use guildhall_log::History;
use guildhall_machine::RULES_SET;
use tokio::time::{Instant, sleep};

use crate::shard::Shard;

/// For so long after its last replica was upgraded, a server can still go back to the release before.
const WAY_BACK: Duration = Duration::from_secs(600);

pub async fn switch_on(shard: Shard) {
    if shard.state.config.command_set < RULES_SET {
        return;
    }
    // A log that is new or restored has no release to go back to.
    let is_new = shard.log.history().is_none_or(History::is_provisional);
    let mut last_lacked = Instant::now();
    shard.until_confirmed().await;
    while shard.log.switched_on() < RULES_SET {
        if shard.log.membership().command_set() < RULES_SET {
            last_lacked = Instant::now();
        }
        if is_new || last_lacked.elapsed() >= WAY_BACK {
            let _ = shard.log.switch_on(RULES_SET).await;
        }
        sleep(UPKEEP_PERIOD).await;
    }
}

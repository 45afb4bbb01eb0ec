//! Has a log take up this release's rules, once all its replicas can apply them.

use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::UPKEEP_PERIOD;
use guildhall_machine::RULES_SET;
use tokio::time::{Instant, sleep};

use crate::Replica;
use crate::shard::Shard;

/// For so long after its last replica was upgraded, a server can still go back to the release before.
const WAY_BACK: Duration = Duration::from_secs(600);

pub async fn switch_on(replica: Arc<Replica>, shard: Shard) {
    if shard.state.config.command_set < RULES_SET {
        return;
    }
    let (history, mut last_lacked) = (shard.log.history(), Instant::now());
    shard.until_confirmed().await;
    // A server that is new or restored has no release to go back to. An empty disk may also be a refill's.
    let is_new = match history {
        Some(history) => history.is_provisional(),
        None => has_nothing(&replica).await,
    };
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

async fn has_nothing(replica: &Replica) -> bool {
    for shard in &replica.shards {
        shard.until_confirmed().await;
    }
    replica.shards.iter().map(Shard::view).all(|it| it.groups.is_empty() && it.accounts.is_empty())
}

//! Has the log erase the circles that have been empty for long enough.

use guildhall_flow::SWEEP_PERIOD;
use guildhall_machine::{Command, Outcome};

use crate::shard::Shard;

pub async fn run(shard: Shard) {
    let mut leads = shard.log.leads();
    while leads.wait_for(|leads| *leads).await.is_ok() {
        let (view, now) = (shard.view(), shard.log.now());
        let search = move || {
            let lists = view.groups.iter().map(|(id, group)| (*id, group.spent_circles(now)));
            Vec::from_iter(lists.filter(|(_, lists)| !lists.is_empty()))
        };
        for (tenure, lists) in shard.state.host.threads.background(search).await {
            for circles in lists {
                // A follower's refill starts again if a circle that it was told to fetch is gone.
                let is_done = !shard.log.awaits_refill()
                    && matches!(
                        shard.propose(&Command::Sweep { tenure, circles }).await,
                        Ok(Outcome::Done)
                    );
                if !is_done {
                    break;
                }
            }
        }
        tokio::time::sleep(SWEEP_PERIOD).await;
    }
}

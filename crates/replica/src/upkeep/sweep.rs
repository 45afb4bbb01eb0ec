//! Has the log erase the circles that have been empty for long enough.

use guildhall_flow::SWEEP_PERIOD;
use guildhall_machine::Outcome;

use crate::shard::Shard;

pub async fn run(shard: Shard) {
    let mut leads = shard.log.leads();
    while leads.wait_for(|leads| *leads).await.is_ok() {
        let (view, now, salt) = (shard.view(), shard.log.now(), shard.state.salt());
        let search = move || {
            let sweeps = view.groups.values().map(|group| group.sweeps(now, salt));
            Vec::from_iter(sweeps.filter(|commands| !commands.is_empty()))
        };
        for commands in shard.state.host.threads.background(search).await {
            for command in commands {
                // A follower's refill starts again if a circle that it was told to fetch is gone.
                let is_done = !shard.log.awaits_refill()
                    && matches!(shard.propose(&command).await, Ok(Outcome::Done));
                if !is_done {
                    break;
                }
            }
        }
        tokio::time::sleep(SWEEP_PERIOD).await;
    }
}

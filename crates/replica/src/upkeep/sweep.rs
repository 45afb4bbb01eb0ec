//! Has the log erase the circles and the groups that have been empty for long enough.

use std::collections::BTreeMap;
use std::time::Duration;

use guildhall_flow::SWEEP_PERIOD;
use guildhall_machine::{Command, Outcome};
use tokio::time::Instant;

use crate::shard::Shard;

/// How long a founding waits for its first commit.
const CHARTER_LIFE: Duration = Duration::from_secs(3600);

pub async fn run(shard: Shard) {
    let (mut leads, mut first_seen) = (shard.log.leads(), BTreeMap::new());
    while leads.wait_for(|leads| *leads).await.is_ok() {
        let ((view, census), time, salt) = (shard.state.census(), shard.time(), shard.state.salt());
        let search = move || {
            let groups = || census.sweepable.iter().map(|id| &view.groups[id]);
            let sweeps = groups().map(|group| group.sweeps(&time, salt));
            let chartered = groups().filter(|group| group.is_only_chartered());
            let chartered = Vec::from_iter(chartered.map(|group| group.id()));
            (Vec::from_iter(sweeps.filter(|commands| !commands.is_empty())), chartered)
        };
        let (mut sweeps, chartered) = shard.state.host.threads.background(search).await;
        let seen = |id| (id, first_seen.get(&id).copied().unwrap_or_else(Instant::now));
        first_seen = chartered.into_iter().map(seen).collect();
        let lapsed = first_seen.iter().filter(|(_, seen)| seen.elapsed() >= CHARTER_LIFE);
        sweeps.extend(
            lapsed.map(|(&tenure, _)| vec![Command::Sweep { tenure, circles: Vec::new() }]),
        );
        for commands in sweeps {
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

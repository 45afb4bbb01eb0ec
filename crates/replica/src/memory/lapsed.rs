//! Retries and refusals are forgotten as later ones come, and large last blocks at a checkpoint. A
//! group that is refused brings about neither, and would stay full of what it no longer needs.

use guildhall_flow::SWEEP_PERIOD;
use guildhall_machine::Command;

use super::Memory;
use crate::shard::Shard;

impl Memory {
    /// Has the log free those. Every replica does, since each refuses by what it holds itself.
    pub(crate) async fn keep_freeing(&self, shard: &Shard) {
        loop {
            tokio::time::sleep(SWEEP_PERIOD).await;
            self.tidy_edges();
            let (stopped, view, now) = (self.stopped(&shard.state), shard.view(), shard.log.now());
            let groups =
                Vec::from_iter(stopped.iter().filter_map(|it| view.groups.get(it).cloned()));
            drop(view);
            for group in groups {
                let (tenure, search) = (group.id(), move || group.lapsed_streams(now));
                for circles in shard.state.host.threads.background(search).await {
                    if shard.propose(&Command::Sweep { tenure, circles }).await.is_err() {
                        break;
                    }
                }
            }
        }
    }
}

//! How long ago each copy here was promised to its source.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use guildhall_flow::CALL_LIMIT;
use guildhall_machine::{TenureId, TenureState};
use guildhall_replica::Shard;
use parking_lot::Mutex;
use tokio::time::Instant;

/// For each log, when this replica saw its promises made. `None` for those that it found at its start.
#[derive(Default)]
pub struct Promises(Mutex<BTreeMap<(u8, TenureId), Option<Instant>>>);

impl Promises {
    /// Whether the group may have gone elsewhere since the promise. An ordinary switch is over sooner.
    pub fn is_old(&self, shard: &Shard, id: TenureId) -> bool {
        let made = self.0.lock().get(&(shard.log.status().number, id)).copied();
        made.is_some_and(|at| at.is_none_or(|at| at.elapsed() > CALL_LIMIT))
    }

    pub async fn follow(&self, shard: Shard) {
        let (log, mut phases) = (shard.log.status().number, shard.state.phases.subscribe());
        shard.until_confirmed().await;
        let mut now = None;
        loop {
            let is_promised =
                |it: &Arc<TenureState>| it.incoming().is_some_and(|it| it.ready.is_some());
            let promised = shard.state.unsettled().into_iter().filter(is_promised);
            let promised = BTreeSet::from_iter(promised.map(|it| it.id));
            {
                let mut made = self.0.lock();
                made.retain(|(of, id), _| *of != log || promised.contains(id));
                promised.into_iter().for_each(|id| _ = made.entry((log, id)).or_insert(now));
            }
            if phases.changed().await.is_err() {
                return;
            }
            now = Some(Instant::now());
        }
    }
}

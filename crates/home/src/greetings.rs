//! After a start, a home opens a trunk to each authority that it knows, whether or not anyone is
//! online. Its addresses may have changed, and it would else be told of handoffs at the old ones.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::SWEEP_PERIOD;
use tokio::time::sleep;

use crate::Home;

/// Between two of them. Each trunk closes by itself.
const PAUSE: Duration = Duration::from_millis(100);

impl Home {
    pub(crate) async fn greet_authorities(self: Arc<Self>) {
        // Users who come back go first.
        sleep(SWEEP_PERIOD).await;
        let mut groups = BTreeMap::new();
        for shard in &self.replica.shards {
            shard.log.until_serving().await;
            let view = shard.view();
            groups.extend(view.directory.iter().map(|(id, it)| (it.chain.current().server, *id)));
        }
        groups.remove(&self.replica.config.key.public());
        for group in groups.into_values() {
            if let Some(card) = self.replica.known(group).and_then(|known| known.card.clone()) {
                self.upstreams.to(&card);
                sleep(PAUSE).await;
            }
        }
    }
}

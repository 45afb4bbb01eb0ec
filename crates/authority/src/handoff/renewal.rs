//! A handoff to the same server changes only the key. So it copies nothing, and needs no room.

use guildhall_flow::RETRY_MAX;
use guildhall_machine::{Command, Phase, SourceStep};
use guildhall_protocol::{Order, SecretKey, Signed, Succession};
use tokio::time::sleep;

use crate::LocalTenure;

/// Returns once the attempt is over, or at once unless it is a renewal that can be made in place.
pub async fn renew(local: &LocalTenure, attempt: u64) {
    let replica = local.replica();
    while let Some(order) = order(local, attempt) {
        let key = SecretKey::from_seed(replica.host.random.bytes());
        let succession = replica.config.key.sign(Succession { order, key: key.public() });
        let (card, salt) = (replica.card(), replica.host.random.bytes());
        let step = SourceStep::Renew { key, succession, card, salt };
        let _ = local.shard().propose(&Command::Source { tenure: local.id, attempt, step }).await;
        sleep(RETRY_MAX).await;
    }
}

/// One whose copy an earlier release has begun goes on as any handoff.
fn order(local: &LocalTenure, attempt: u64) -> Option<Signed<Order>> {
    let view = local.shard().view();
    let tenure = &view.groups.get(&local.id)?.tenure;
    let Phase::Copying(now) = &tenure.phase else { return None };
    let is_own = now.target.server == local.replica().config.key.public();
    let has_copy = now.accepted.is_some() || view.groups.contains_key(&local.id.next());
    (tenure.attempt == attempt && is_own && !has_copy).then(|| now.order.clone())
}

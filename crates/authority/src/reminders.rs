//! Tells homes again of handoffs that they have filed. One that is put back from a backup has
//! forgotten them, and cannot know whom to ask.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use guildhall_link::Link;
use guildhall_machine::TenureId;
use guildhall_protocol::{Chain, Hint};
use guildhall_replica::Shard;
use tokio::time::sleep;

use crate::Authority;

const PERIOD: Duration = Duration::from_secs(300);
/// Groups of one log that a home is reminded of in a period. Further ones take turns.
const GROUPS_IN_A_PERIOD: usize = 16;
const HOMES_AT_ONCE: usize = 16;

/// Works while this replica leads the log.
pub async fn remind_homes(authority: Arc<Authority>, shard: Shard) {
    for round in 0usize.. {
        sleep(PERIOD).await;
        if !*shard.log.leads().borrow() {
            continue;
        }
        let mut told = BTreeMap::<Hint, Vec<Arc<Chain>>>::new();
        for group in shard.view().groups.values() {
            let has_moved = group.tenure.governs() && group.id().number > 0;
            for home in group.homes.cards().take_while(|_| has_moved).filter(|it| it.is_told) {
                let chains = told.entry(home.hint().clone()).or_default();
                chains.push(group.tenure.chain.clone());
            }
        }
        let remind = |(hint, chains)| remind(&authority, hint, chains, round);
        stream::iter(told).for_each_concurrent(HOMES_AT_ONCE, remind).await;
    }
}

async fn remind(authority: &Arc<Authority>, hint: Hint, mut chains: Vec<Arc<Chain>>, round: usize) {
    let (replica, first) = (&authority.replica, round * GROUPS_IN_A_PERIOD % chains.len());
    let link = Link::new(&hint, replica.host.net.clone(), replica.host.random.clone());
    chains.rotate_left(first);
    chains.truncate(GROUPS_IN_A_PERIOD);
    for chain in chains {
        if authority.tenure(TenureId::current(&chain)).show_chain(&chain, &link).await.is_none() {
            return;
        }
    }
}

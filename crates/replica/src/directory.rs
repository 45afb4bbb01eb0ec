//! Which server governs a group, as far as this one knows.

use std::sync::Arc;
use std::time::Duration;

use guildhall_flow::UPKEEP_PERIOD;
use guildhall_machine::{Command, Group, Known, TenureId};
use guildhall_protocol::{ChainPart, GroupId, Problem};

use crate::Replica;
use crate::disk::Floor;
use crate::space::COMMAND_BYTES;

/// How long a full server keeps a chain in memory, so that its users can go on reading.
const UNFILED_FOR: Duration = Duration::from_secs(60);

impl Replica {
    pub fn known(&self, group: GroupId) -> Option<Arc<Known>> {
        let learning = self.learning.read().get(&group).cloned();
        let filed = self.shard(group).view().directory.get(&group).cloned();
        let length = |known: &Arc<Known>| known.chain.records().len();
        filed.into_iter().chain(learning).max_by_key(length)
    }

    /// The records after the first `had`, with the authority's card.
    pub fn chain_part(&self, known: &Known, had: u32) -> ChainPart {
        let is_own = known.chain.current().server == self.config.key.public();
        known.chain.part(had, if is_own { Some(self.card()) } else { known.card.clone() })
    }

    /// The rest of the chain, if the tenure is known to be over.
    pub fn chain_after(&self, id: TenureId) -> Option<ChainPart> {
        let known = self.known(id.group).filter(|known| known.tenure() > id)?;
        Some(self.chain_part(&known, known.chain.tenures()[id.number as usize].records))
    }

    /// Verifies `part`, and files what is new in it. Everyone here sees it at once.
    pub fn learn(self: &Arc<Self>, group: GroupId, part: &ChainPart) {
        let ours = self.known(group);
        let Some(shown) = Known::from_part(ours.as_deref(), group, part) else { return };
        let mut learning = self.learning.write();
        let better = match learning.get(&group).or(ours.as_ref()) {
            Some(ours) => ours.improved_by(&shown),
            None => Some(shown),
        };
        let Some(better) = better.map(Arc::new) else { return };
        learning.insert(group, better.clone());
        drop(learning);
        let replica = self.clone();
        self.spawn(async move {
            replica.announce_chain(group);
            while let Err(problem) = replica.file(&better).await {
                if problem == Problem::Full {
                    tokio::time::sleep(UNFILED_FOR).await;
                    break;
                }
                tokio::time::sleep(UPKEEP_PERIOD).await;
            }
            replica.learning.write().retain(|_, latest| !Arc::ptr_eq(latest, &better));
        });
    }

    /// A chain that may end a tenure here is filed even on a full disk.
    pub async fn file(&self, known: &Known) -> Result<(), Problem> {
        let (group, records) = (known.chain.group(), known.chain.records().len());
        let (shard, tenure) = (self.shard(group), |number| TenureId { group, number });
        let is_behind = |held: &Arc<Group>| held.tenure.chain.records().len() < records;
        let tenures = tenure(0)..=tenure(u32::MAX);
        let may_end = shard.view().groups.range(tenures).any(|(_, held)| is_behind(held));
        let _booking = match self.space.book(Floor::Additions, records * COMMAND_BYTES).await {
            Err(_) if may_end => None,
            booking => Some(booking?),
        };
        shard.propose(&Command::Learn(known.clone())).await.map(drop).or(Err(Problem::Unavailable))
    }

    /// Has `listener` told of each group whose chain or card has changed. Only the first counts.
    pub fn listen_for_chains(&self, listener: impl Fn(GroupId) + Send + Sync + 'static) {
        let _ = self.chain_listener.set(Box::new(listener));
    }

    pub fn announce_chain(&self, group: GroupId) {
        self.chain_listener.get().inspect(|listener| listener(group));
    }
}

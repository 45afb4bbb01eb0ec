//! Changes a server's replicas while it runs.
//!
//! The operator's plan goes to the first log, so that one commit decides it. The others follow.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::{join_all, select_all};
use guildhall_flow::UPKEEP_PERIOD;
use guildhall_log::{Member, Members, Plan, planned_voters};
use tokio::time::timeout;

use crate::placement::GOVERNING_VOTERS_MIN;
use crate::{Config, Lineup, Replica, Shard};

impl Config {
    pub(crate) fn note_members(&self, shards: &[Shard]) {
        let logs = shards.iter().map(|shard| shard.log.membership());
        let now = Some(Arc::new(Lineup::of(logs.collect())));
        self.placement.recorded.send_if_modified(|old| std::mem::replace(old, now.clone()) != now);
    }
}

/// Why the replicas were not changed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArrangeError {
    /// A server that may hold groups would be left with too few voters.
    #[error("a server of three voters or more cannot go back to fewer")]
    Shrinks,
    /// The tables of a config have moved up, most likely.
    #[error(
        "{address} is replica {was}, and would become replica {now}: give each table its `number`. \
         A host that was rebuilt at the same address keeps its number, and starts on an empty disk"
    )]
    Renumbered {
        /// The replica's address.
        address: String,
        /// The number that it has.
        was: usize,
        /// The number that it would get.
        now: usize,
    },
    /// The first log has no leader, or took another plan at the same time.
    #[error("it is not serving")]
    Unavailable,
}

impl Replica {
    /// Records that the server should have these `members`. Returns what is still to be done, in words.
    pub async fn arrange(&self, members: Members) -> Result<BTreeSet<String>, ArrangeError> {
        let first = &self.shards[0].log;
        first.confirm().await.or(Err(ArrangeError::Unavailable))?;
        let recorded = first.committed_membership().plan();
        if recorded.revision == 0 {
            return Ok(["the present replicas have yet to be recorded".into()].into());
        }
        if recorded.members != members {
            let has_grown = |it: &Shard| {
                let now = it.log.membership();
                now.voters.len() > 1 || now.is_bereft()
            };
            check(&recorded.members, &members, self.shards.iter().any(has_grown))?;
            let plan = Plan { revision: recorded.revision + 1, members: members.clone() };
            first.arrange(plan).await.or(Err(ArrangeError::Unavailable))?;
        }
        let (planned, mut left) = (planned_voters(&members), BTreeSet::new());
        for now in self.shards.iter().map(|shard| shard.log.committed_membership()) {
            let awaited = members.keys().filter(|it| {
                !now.members.contains_key(it) || planned.contains(it) && !now.voters.contains(it)
            });
            left.extend(awaited.map(|it| format!("replica {it} has yet to answer and catch up")));
            let extra = now.members.keys().filter(|it| {
                !members.contains_key(it) || !planned.contains(it) && now.voters.contains(it)
            });
            left.extend(extra.map(|it| format!("replica {it} is needed until the others vote")));
        }
        Ok(left)
    }

    /// Returns at the next change of any log's membership, or after a period: what a log has only
    /// heard of its fellows comes with no sign.
    fn next_look(&self) -> impl Future + use<> {
        let changes = self.shards.iter().map(|shard| Box::pin(shard.log.membership_changed()));
        timeout(UPKEEP_PERIOD, select_all(changes))
    }

    /// Keeps the config's lineup current.
    pub(crate) async fn follow_membership(self: Arc<Self>) {
        loop {
            let changed = self.next_look();
            self.config.note_members(&self.shards);
            changed.await;
        }
    }

    /// Gives the other logs the first one's plan. Every replica does, since a log's leader may have
    /// left the first log before it heard.
    pub(crate) async fn spread_plan(self: Arc<Self>) {
        loop {
            let changed = self.next_look();
            let plan = self.shards[0].log.committed_membership().plan();
            let lacks_plan = |shard: &&Shard| {
                let own = shard.log.committed_membership().plan();
                own.revision <= plan.revision && own != plan
            };
            let lagging = self.shards.iter().filter(|_| plan.revision > 0).filter(lacks_plan);
            join_all(lagging.map(|shard| shard.log.arrange(plan.clone()))).await;
            changed.await;
        }
    }

    /// Runs `duty` for each fellow, and anew whenever they change.
    pub(crate) async fn for_each_fellow<F: Future>(&self, duty: impl Fn(usize) -> F) {
        let mut recorded = self.config.placement.recorded.subscribe();
        loop {
            let peers = Vec::from_iter(self.config.peers());
            let changed = async {
                while self.config.peers().eq(peers.iter().copied()) {
                    let _ = recorded.changed().await;
                }
            };
            let duties = async {
                join_all(peers.iter().copied().map(&duty)).await;
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = changed => {}
                () = duties => {}
            }
        }
    }
}

/// A growth can be withdrawn until it `has_grown`: until some newcomer has voted.
fn check(before: &Members, after: &Members, has_grown: bool) -> Result<(), ArrangeError> {
    let governs = |members| planned_voters(members).len() >= GOVERNING_VOTERS_MIN;
    if has_grown && governs(before) && !governs(after) {
        return Err(ArrangeError::Shrinks);
    }
    for (&now, Member { address, .. }) in after {
        if let Some((&was, _)) =
            before.iter().find(|(was, it)| **was != now && it.address == *address)
        {
            return Err(ArrangeError::Renumbered { address: address.clone(), was, now });
        }
    }
    Ok(())
}

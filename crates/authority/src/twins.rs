//! A server whose groups are held may be a trial of a backup, beside the real one. That goes on ticking,
//! which its witnesses show.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use guildhall_flow::SWEEP_PERIOD;
use guildhall_host::Lane;
use guildhall_protocol::{Frame, Hash, Hint, Request, Time};
use tokio::time::{sleep, timeout};

use crate::Authority;
use crate::peers::Peer;
use crate::rollback::WITNESS_WAIT;
use crate::witnesses::witnesses_of;

/// Within this time of one tick, a running server's witnesses have the next.
const NEXT_TICK_S: Time = 15;
/// Ticks cover the whole server, so a few of its groups' witnesses will do.
const ASKED_MAX: usize = 16;

/// Dates this replica's card, which then replaces all earlier ones. A trial's must not.
pub async fn announce(authority: Arc<Authority>) {
    authority.replica.shards[0].until_confirmed().await;
    while authority.has_twin().await {
        sleep(SWEEP_PERIOD).await;
    }
    authority.replica.date_card().await;
}

impl Authority {
    /// Whether no held group has gone on, and another server with this key is seen to run.
    pub(crate) async fn has_twin(&self) -> bool {
        let first = &self.replica.shards[0];
        if !first.view().ticks.is_provisional() {
            return false;
        }
        let witnesses = self.some_witnesses();
        let Some(newest) = self.newest_tick(&witnesses).await else { return false };
        let age_s = first.log.latest_time().saturating_sub(newest.1);
        let Some(wait_s) = NEXT_TICK_S.checked_sub(age_s) else { return false };
        sleep(Duration::from_secs(wait_s.into())).await;
        // A fellow may have reopened the groups meanwhile, and be ticking.
        self.newest_tick(&witnesses).await > Some(newest) && first.view().ticks.is_provisional()
    }

    fn some_witnesses(&self) -> BTreeSet<Hint> {
        let (own, mut hints) = (self.replica.config.key.public(), BTreeSet::new());
        hints.extend(self.named_witness());
        for shard in &self.replica.shards {
            for group in shard.view().groups.values() {
                let others = witnesses_of(group, shard.log.now()).filter(|it| it.server != own);
                hints.extend(others.cloned());
                if hints.len() >= ASKED_MAX {
                    return hints;
                }
            }
        }
        hints
    }

    /// The [rank](guildhall_protocol::Tick::rank) of the latest tick with this server's signature that any of `witnesses` shows.
    /// A provisional one is its own, or another mere copy's.
    async fn newest_tick(&self, witnesses: &BTreeSet<Hint>) -> Option<(Time, Time)> {
        let own = self.replica.config.key.public();
        let request = Request::Vouch { servers: vec![own], root: Hash::ZERO, tick: None };
        let ask = async |hint| {
            let link = Peer::new(&self.replica, hint);
            let answer = timeout(WITNESS_WAIT, self.call_home(&link, Lane::Live, &request)).await;
            link.close();
            let Frame::Vouch { ticks, .. } = answer.ok()?? else { return None };
            let firm = ticks.into_iter().filter(|it| !it.value.is_provisional());
            let newest = firm.max_by_key(|it| it.value.rank())?;
            newest.claim(own).holds().then_some(newest.value.rank())
        };
        join_all(witnesses.iter().map(ask)).await.into_iter().max().flatten()
    }
}

//! The start rule: after a [restart](guildhall_machine::Restart) of any log, no replica signs for a group,
//! founds one or takes one until the named witness has recorded a run from after it.
//!
//! That holds for a replica which has run on too, since the commits that were lost may never have reached it.

use std::sync::Arc;

use futures::StreamExt;
use futures::future::{join_all, try_join_all};
use futures::stream::FuturesUnordered;
use guildhall_flow::{RETRY_MAX, UPKEEP_PERIOD, Unavailable};
use guildhall_protocol::{Problem, Salt};
use guildhall_replica::peer::{PeerFrame, ReplicaRequest, ask_replica};
use guildhall_replica::{Answer, Shard, spread_alarm};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Authority;
use crate::authority::Restarts;
use crate::rollback::WITNESS_WAIT;

fn last_restart(shard: &Shard) -> Option<Salt> {
    shard.view().restart.as_ref().map(|it| it.salt)
}

/// Ends the wait of this replica's start, and of each later restart.
pub async fn record_starts(authority: Arc<Authority>) {
    let (replica, start) = (&authority.replica, &authority.start);
    join_all(replica.shards.iter().map(Shard::until_confirmed)).await;
    loop {
        let settled = authority.current_restarts().await;
        let (Ok(restarts), Ok(())) = (settled, spread_alarm(replica).await) else {
            sleep(RETRY_MAX).await;
            continue;
        };
        if authority.has_run_witnesses() {
            authority.until_recorded().await;
        }
        if !authority.has_started() {
            start.recorded.send_replace(Some(restarts));
        }
        while authority.has_started() {
            let _ = timeout(UPKEEP_PERIOD, start.is_awaited.notified()).await;
        }
    }
}

impl Authority {
    /// With all that were found before the call.
    async fn current_restarts(&self) -> Result<Restarts, Unavailable> {
        let shards = &self.replica.shards;
        try_join_all(shards.iter().map(|shard| shard.log.confirm_start())).await?;
        Ok(shards.iter().map(last_restart).collect())
    }

    /// Waits until the witness has a run from after the restarts that are applied: this replica's or a fellow's. Or until the
    /// operator has waived that, here or at a fellow.
    async fn until_recorded(&self) {
        let (replica, run) = (&self.replica, self.replica.host.random.below(u64::MAX));
        let record = async {
            while self.record(run).await.is_none() || self.regain_keys().await.is_none() {
                sleep(UPKEEP_PERIOD).await;
            }
        };
        let has_started = async |fellow| {
            let request = ReplicaRequest::HasStarted;
            let ask = || ask_replica(&replica.host, &replica.config, fellow, &request);
            while !matches!(ask().await, Some(PeerFrame::Yes)) {
                sleep(RETRY_MAX).await;
            }
        };
        let mut fellows = FuturesUnordered::from_iter(replica.config.peers().map(has_started));
        let mut recorded = self.start.recorded.subscribe();
        tokio::select! {
            biased;
            () = record => {}
            Some(()) = fellows.next() => {}
            _ = recorded.wait_for(|it| self.is_started_by(it)) => {}
        }
    }

    /// A fellow's question is about every restart that it has applied, so this replica catches up first.
    pub(crate) async fn tell_start(&self) -> PeerFrame {
        let is_recorded =
            self.has_started() && self.current_restarts().await.is_ok() && self.has_started();
        if is_recorded { PeerFrame::Yes } else { PeerFrame::No }
    }

    /// Takes the operator's word in place of the witness's.
    pub(crate) async fn waive_start(&self) -> Result<(), Problem> {
        let restarts = self.current_restarts().await.or(Err(Problem::Unavailable))?;
        self.start.recorded.send_replace(Some(restarts));
        Ok(())
    }

    pub(crate) fn has_started(&self) -> bool {
        self.is_started_by(&self.start.recorded.borrow())
    }

    fn is_started_by(&self, recorded: &Option<Restarts>) -> bool {
        #[cfg(feature = "planted")]
        if guildhall_machine::planted::has(guildhall_machine::planted::Fault::StartOnlyOnce) {
            return recorded.is_some();
        }
        // In this order, since a restart is in the view before it ceases to be awaited.
        let is_last = |(shard, restart): (&Shard, &Option<Salt>)| {
            !shard.log.awaits_restart() && last_restart(shard) == *restart
        };
        recorded.as_ref().is_some_and(|it| self.replica.shards.iter().zip(it).all(is_last))
    }

    /// Whether no witness may yet show that this replica's disks have gone back.
    pub(crate) fn has_say(&self) -> bool {
        self.has_started() || !self.has_run_witnesses()
    }

    /// Ends the request unless the start is recorded, or soon is.
    pub(crate) async fn check_recorded(&self) -> Answer<()> {
        if self.has_started() {
            return Ok(());
        }
        self.start.is_awaited.notify_one();
        // With no witness only the other logs are awaited, for an alarm, and none of them for long.
        let (is_needed, now) = (self.has_run_witnesses(), Instant::now());
        let since = if is_needed { now } else { *self.start.first_request.get_or_init(|| now) };
        let mut recorded = self.start.recorded.subscribe();
        let wait = timeout_at(since + WITNESS_WAIT, recorded.wait_for(|it| self.is_started_by(it)));
        if wait.await.is_err() && is_needed { Err(Problem::Unavailable.into()) } else { Ok(()) }
    }
}

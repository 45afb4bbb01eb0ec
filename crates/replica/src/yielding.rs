//! No fault of one replica may be worse than its death. So one that is unfit yields its duties, but
//! only while a voter says that it is fit: a fault that all voters share takes none of them out.
//!
//! | Fault | It yields |
//! |---|---|
//! | A log does not serve, or lags | Its trunks |
//! | Stored history cannot be mended, erased or written to, or a checkpoint cannot be saved | The lead of its logs too |
//! | A call to a store's disk does not return, or its logs' disk is far slower than a fellow's | Every request too |

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use guildhall_flow::UPKEEP_PERIOD;
use tokio::time::{Instant, sleep, timeout};

use crate::fitness::{Finding, Unfit};
use crate::peer::{PeerFrame, ReplicaRequest, ask_replica};
use crate::{Replica, Shard};

/// A disk hangs if a call outlasts this many periods.
const HUNG_PERIODS: u32 = 2;
/// A disk is slow if it is outpaced in this many, or at once if its entries lag.
const OUTPACED_PERIODS: u32 = HUNG_PERIODS + 2;
/// A disk is found slow only while it is used. If each replica called itself fit again at once,
/// a read that takes long at all three would be passed round for ever. So for this long it
/// stands in only for a fellow whose call has taken over twice as long as its own did.
const DOUBTED_PERIODS: u32 = 60;

impl Finding {
    fn hangs(self) -> bool {
        self.waited_periods >= HUNG_PERIODS
    }

    /// The fault that keeps requests waiting, if there is one.
    fn delay(self) -> Option<Unfit> {
        let is_slow = self.outpaced_periods >= OUTPACED_PERIODS;
        self.hangs().then_some(Unfit::DiskHangs).or(is_slow.then_some(Unfit::DiskIsSlow))
    }

    fn note_wait(&mut self, periods: u32) {
        self.waited_periods = periods;
        self.doubted_periods = self.doubted_periods.saturating_sub(1);
        if self.hangs() {
            self.doubted_periods = DOUBTED_PERIODS;
            self.longest_periods = self.longest_periods.max(periods);
        } else if self.doubted_periods == 0 {
            self.longest_periods = 0;
        }
    }
}

fn fault(shard: &Shard) -> Option<Unfit> {
    let flags = [&shard.state.usage.is_failing, &shard.state.is_unmended];
    match flags.iter().any(|flag| flag.load(Ordering::Relaxed)) || shard.state.chores.any_fails() {
        true => Some(Unfit::DiskFails),
        false => (!shard.status().available).then_some(Unfit::Behind),
    }
}

impl Replica {
    /// The worst that is wrong with this replica.
    pub fn unfit(&self) -> Option<Unfit> {
        let delay = self.fitness.lock().delay();
        delay.or_else(|| self.shards.iter().filter_map(fault).max())
    }

    /// What it tells a fellow. A hang that they share is seen here before it is there.
    pub(crate) fn is_fit(&self, fellows_wait_periods: u32) -> bool {
        let Finding { waited_periods, doubted_periods, longest_periods, .. } = *self.fitness.lock();
        let is_quicker = doubted_periods == 0 || fellows_wait_periods > 2 * longest_periods;
        waited_periods == 0 && is_quicker && self.unfit().is_none()
    }

    /// [`Self::unfit`], if a fellow is fit to take its place.
    pub fn yields(&self) -> Option<Unfit> {
        let has_fit_fellow = self.fitness.lock().has_fit_fellow;
        has_fit_fellow.then(|| self.unfit()).flatten()
    }

    /// Whether it yields every request. The threads that would answer may be stuck at its disk.
    pub fn is_withdrawn(&self) -> bool {
        let found = *self.fitness.lock();
        found.delay().is_some() && found.has_fit_fellow
    }

    async fn has_fit_fellow(&self) -> bool {
        let request = ReplicaRequest::Fit { waited_periods: self.fitness.lock().waited_periods };
        self.does_a_voter_affirm(request).await
    }

    /// Whether the log of `shard` serves at a fellow, and not here.
    pub async fn is_served_by_fellows_alone(&self, shard: &Shard) -> bool {
        let status = shard.status();
        let request = ReplicaRequest::Serves { log: status.number };
        !status.available && self.does_any_affirm(self.config.peers(), request).await
    }

    /// A learner can take over no lead, and commits wait for the voters however well it is.
    pub(crate) async fn does_a_voter_affirm(&self, request: ReplicaRequest) -> bool {
        self.does_any_affirm(self.config.other_voters(), request).await
    }

    async fn does_any_affirm(
        &self,
        peers: impl Iterator<Item = usize>,
        request: ReplicaRequest,
    ) -> bool {
        let ask = |peer| ask_replica(&self.host, &self.config, peer, &request);
        let answers = FuturesUnordered::from_iter(peers.map(ask));
        let any = answers.any(async |answer| matches!(answer, Some(PeerFrame::Yes)));
        timeout(2 * UPKEEP_PERIOD, any).await.unwrap_or(false)
    }

    pub(crate) async fn watch_fitness(self: Arc<Self>) {
        let calls = || self.shards.iter().map(|shard| &shard.state.disk_calls);
        let (mut counts, mut was_unfit, mut has_resigned) = (VecDeque::new(), false, false);
        let (mut yielded, mut looked_at) = (None, Instant::now());
        loop {
            counts.push_back(Vec::from_iter(calls().map(|it| it.count())));
            // Callers wait for a slow disk, so the look that takes it out does not wait for its turn.
            let is_found = self.fitness.lock().delay().is_some();
            let is_sudden = tokio::select! {
                biased;
                () = sleep(UPKEEP_PERIOD) => false,
                () = self.until_outpaced(), if !is_found => true,
            };
            // What is left is each look since the oldest call began, as far back as that matters.
            counts.retain(|due| calls().zip(due).any(|(it, due)| it.lacks_any_of(*due)));
            counts.drain(..counts.len().saturating_sub(2 * DOUBTED_PERIODS as usize));
            counts.truncate(counts.len().saturating_sub(is_sudden.into()));
            self.fitness.lock().note_wait(counts.len() as u32);
            let span = std::mem::replace(&mut looked_at, Instant::now()).elapsed();
            let is_outpaced = is_sudden || self.is_outpaced(span).await;
            let delay = {
                let found = &mut *self.fitness.lock();
                let periods = if is_sudden { OUTPACED_PERIODS } else { found.outpaced_periods + 1 };
                found.outpaced_periods = if is_outpaced { periods } else { 0 };
                found.delay()
            };
            // An election is over by the next look.
            let is_unfit = self.unfit().is_some();
            let lasts = delay.is_some() || is_unfit && was_unfit;
            was_unfit = is_unfit;
            let has_fit_fellow = lasts && self.has_fit_fellow().await;
            self.fitness.lock().has_fit_fellow = has_fit_fellow;

            let yields = self.yields();
            match yields {
                _ if yields == yielded => {}
                Some(why) => tracing::warn!(%why, "this replica yields to its fellows"),
                None => tracing::info!("this replica no longer yields to its fellows"),
            }
            yielded = yields;
            if yields.is_some() {
                self.trunks.close_all();
            }
            for shard in &self.shards {
                shard.state.give_up_reads(yields == Some(Unfit::DiskHangs));
                // Its tails would get each commit as late as its disk does.
                if yields == Some(Unfit::DiskIsSlow) {
                    shard.state.hubs.end_all();
                }
            }
            // Stepping down again renews the refusal to be handed a log back.
            let leads = self.shards.iter().any(|shard| *shard.log.leads().borrow());
            has_resigned = yields >= Some(Unfit::DiskFails) && (has_resigned || leads);
            if has_resigned {
                join_all(self.shards.iter().map(|shard| shard.log.step_down())).await;
            }
        }
    }
}

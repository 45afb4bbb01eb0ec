//! No fault of one replica may be worse than its death. So one that is unfit yields its duties, but
//! only while a fellow says that it is fit: a fault that all three share takes none of them out.
//!
//! | Fault | It yields |
//! |---|---|
//! | A log does not serve, or lags | Its trunks |
//! | Stored history cannot be mended, or a checkpoint cannot be saved | The lead of its logs too |
//! | A call to a store's disk does not return | Every request too |

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use guildhall_flow::UPKEEP_PERIOD;
use tokio::time::{sleep, timeout};

use crate::fitness::{Finding, Unfit};
use crate::peer::{PeerFrame, ReplicaRequest, ask_replica};
use crate::{Replica, Shard};

/// A disk hangs if a call outlasts this many periods.
const HUNG_PERIODS: usize = 2;
/// A disk is found slow only while it is used. If each replica called itself fit again at once,
/// a read that takes long at all three would be passed round for ever.
const DOUBTED_PERIODS: u32 = 60;

fn fault(shard: &Shard) -> Option<Unfit> {
    let flags = [&shard.state.usage.is_failing, &shard.state.is_unmended];
    match flags.iter().any(|flag| flag.load(Ordering::Relaxed)) {
        true => Some(Unfit::DiskFails),
        false => (!shard.status().available).then_some(Unfit::Behind),
    }
}

impl Replica {
    /// The worst that is wrong with this replica.
    pub fn unfit(&self) -> Option<Unfit> {
        let hangs = self.fitness.lock().hangs.then_some(Unfit::DiskHangs);
        hangs.or_else(|| self.shards.iter().filter_map(fault).max())
    }

    /// What it tells a fellow. A hang that they share is seen here before it is there.
    pub(crate) fn is_fit(&self) -> bool {
        let Finding { is_slow, doubted_periods, .. } = *self.fitness.lock();
        !is_slow && doubted_periods == 0 && self.unfit().is_none()
    }

    /// [`Self::unfit`], if a fellow is fit to take its place.
    pub fn yields(&self) -> Option<Unfit> {
        let has_fit_fellow = self.fitness.lock().has_fit_fellow;
        has_fit_fellow.then(|| self.unfit()).flatten()
    }

    /// Whether it yields every request. The threads that would answer may be stuck at its disk.
    pub fn is_withdrawn(&self) -> bool {
        let Finding { hangs, has_fit_fellow, .. } = *self.fitness.lock();
        hangs && has_fit_fellow
    }

    async fn has_fit_fellow(&self) -> bool {
        let ask = |peer| ask_replica(&self.host, &self.config, peer, &ReplicaRequest::Fit);
        let answers = FuturesUnordered::from_iter(self.config.peers().map(ask));
        let any = answers.any(async |answer| matches!(answer, Some(PeerFrame::Yes)));
        timeout(2 * UPKEEP_PERIOD, any).await.unwrap_or(false)
    }

    pub(crate) async fn watch_fitness(self: Arc<Self>) {
        let calls = || self.shards.iter().map(|shard| &shard.state.disk_calls);
        let (mut counts, mut was_unfit, mut has_resigned) = (VecDeque::new(), false, false);
        let mut yielded = None;
        loop {
            counts.push_back(Vec::from_iter(calls().map(|it| it.count())));
            sleep(UPKEEP_PERIOD).await;
            let is_late = |due: Vec<u64>| calls().zip(due).any(|(it, due)| it.lacks_any_of(due));
            self.fitness.lock().is_slow = counts.back().cloned().is_some_and(is_late);
            let hangs = counts.len() == HUNG_PERIODS && counts.pop_front().is_some_and(is_late);
            {
                let found = &mut *self.fitness.lock();
                let left = found.doubted_periods.saturating_sub(1);
                (found.hangs, found.doubted_periods) =
                    (hangs, if hangs { DOUBTED_PERIODS } else { left });
            }
            // An election is over by the next look.
            let is_unfit = self.unfit().is_some();
            let lasts = hangs || is_unfit && was_unfit;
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

//! Which replica feeds a standby: the leader, or a fellow for as long as the leader gets no answer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::{StreamExt, stream};
use guildhall_flow::{CALL_LIMIT, UPKEEP_PERIOD, WAIT_LIMIT, backoff};
use guildhall_host::Task;
use guildhall_protocol::{Chain, Hint};
use guildhall_replica::Answer;
use guildhall_replica::peer::{PeerFrame, ReplicaRequest, call_replica};
use tokio::time::{sleep, timeout};

use super::feed::{CUT_PERIOD, Feed};
use crate::LocalTenure;

/// Runs on the leader, until it is dropped.
pub async fn lead(local: LocalTenure, chain: Arc<Chain>, standby: Hint) {
    let name = format!("feed the standby {:.12} of group {}", standby.server, chain.group());
    let duty = local.shard().state.duties.take_on(name);
    let mut feed = Feed::new(local.clone(), chain, standby.clone());
    let (mut failures, mut fellows) = (0_u32, None);
    loop {
        let cause = match feed.ask().await {
            Some(copy) => {
                fellows = None;
                let on_cut = || {
                    failures = 0;
                    duty.worked();
                };
                feed.run(copy, on_cut).await
            }
            None => {
                fellows.get_or_insert_with(|| Fellows::ask(local.clone(), standby.clone()));
                "it does not answer, or takes no copy now; if that lasts, the group's owner can run `guildhall standby dismiss`".into()
            }
        };
        failures += 1;
        if fellows.as_ref().is_some_and(|it| it.are_feeding.load(Relaxed)) {
            duty.worked();
        } else {
            if failures > 1 && failures.is_power_of_two() {
                tracing::warn!(group = %local.id.group, cause, "the standby is falling behind");
            }
            duty.failed(cause);
        }
        let random = local.replica().host.random.below(u64::MAX);
        sleep(CUT_PERIOD + backoff(failures, WAIT_LIMIT, random)).await;
    }
}

/// Has each fellow in turn feed the standby, until this is dropped.
struct Fellows {
    are_feeding: Arc<AtomicBool>,
    _task: Task,
}

impl Fellows {
    fn ask(local: LocalTenure, standby: Hint) -> Self {
        let are_feeding = Arc::new(AtomicBool::new(false));
        let (shared, request) =
            (are_feeding.clone(), ReplicaRequest::Feed { tenure: local.id, standby });
        let ask = async move {
            let (host, config) = (&local.replica().host, &local.replica().config);
            for fellow in Vec::from_iter(config.peers()).into_iter().cycle() {
                sleep(WAIT_LIMIT).await;
                let mut frames = call_replica(host, config, fellow, &request);
                while let Ok(Some(frame)) = timeout(CALL_LIMIT, frames.next()).await {
                    shared.store(matches!(frame, PeerFrame::Yes), Relaxed);
                }
                shared.store(false, Relaxed);
            }
        };
        Self { are_feeding, _task: Task::spawn(ask) }
    }
}

/// Feeds the standby until that fails, or the leader's call ends. It says in each period whether the
/// standby has answered it.
pub fn feed_for_leader(local: LocalTenure, standby: Hint) -> Answer {
    let chain = local.glance().ok_or(PeerFrame::No)?.group.tenure.chain.clone();
    let is_feeding = Arc::new(AtomicBool::new(false));
    let (shared, mut feed) = (is_feeding.clone(), Feed::new(local, chain, standby));
    let work = async move {
        let copy = feed.ask().await?;
        shared.store(true, Relaxed);
        Some(feed.run(copy, || ()).await)
    };
    let signs = stream::repeat(()).then(|()| sleep(UPKEEP_PERIOD)).map(move |()| {
        if is_feeding.load(Relaxed) { PeerFrame::Yes } else { PeerFrame::No }.to_bytes()
    });
    Ok(signs.take_until(work).boxed())
}

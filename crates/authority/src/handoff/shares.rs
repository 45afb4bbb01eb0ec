//! Divides the bulk of a copy among the source's replicas, by streams.
//!
//! One replica alone would put all of it on the link that also carries the log, and loss would hold it
//! to what one replica's connections carry. The leader still decides every step.

use std::cmp::Reverse;
use std::sync::Arc;

use futures::{StreamExt, stream};
use guildhall_copy::{CHUNK_BYTES, Sizes};
use guildhall_flow::UPKEEP_PERIOD;
use guildhall_machine::history::Archive;
use guildhall_machine::{Group, Phase};
use guildhall_replica::peer::{PeerFrame, ReplicaRequest, call_replica};
use guildhall_replica::{Answer, one, respond};
use tokio::time::{sleep, timeout};

use super::courier::{Courier, Failure, again};
use super::sender::{REQUESTS_MAX, Sender};
use crate::LocalTenure;

/// A fellow that has missed this many signs of life is given up.
const MISSED_MAX: u32 = 3;

/// The streams that one replica sends.
#[derive(Default)]
pub struct Share {
    pub fellow: usize,
    /// What the target has of each.
    pub starts: Sizes,
    /// Roughly.
    pub bytes: usize,
}

/// The shares of `fellows` in what a target that has `held` lacks. The rest is this replica's, as is
/// any share that would not fill a request. The leader takes half as much as a fellow, since it also
/// sends the log to both.
pub async fn divide(
    local: &LocalTenure,
    group: Arc<Group>,
    held: &Sizes,
    fellows: &[usize],
) -> Result<Vec<Share>, Failure> {
    let share = |fellow| Share { fellow, ..Share::default() };
    let own = local.replica().config.replica;
    let replicas = [own].into_iter().chain(fellows.iter().copied());
    let (mut shares, held) = (Vec::from_iter(replicas.map(share)), held.clone());
    let divide = move |archive: &Archive, _| {
        let mut lacking = Vec::from_iter(group.streams.iter().map(|(id, stream)| {
            let start = held.get(id).copied().unwrap_or(0);
            let slot_bytes = archive.size_of(stream) / stream.size();
            (Reverse(stream.size().saturating_sub(start) * slot_bytes), *id, start)
        }));
        lacking.sort_unstable();
        for (Reverse(bytes), id, start) in lacking {
            let load = |it: &&mut Share| {
                (it.bytes + bytes as usize) * if it.fellow == own { 2 } else { 1 }
            };
            // A fellow's view may be later, and its channels would wait for this replica's next pass.
            let takers =
                if id.is_channel() || group.has_channels() && id == group.id().group.stream() {
                    1
                } else {
                    usize::MAX
                };
            let least =
                shares.iter_mut().take(takers).min_by_key(load).expect("one is this replica's");
            least.starts.insert(id, start);
            least.bytes += bytes as usize;
        }
        Ok(shares.into_iter().skip(1).filter(|share| share.bytes >= CHUNK_BYTES).collect())
    };
    local.shard().state.read_for_copy(divide).await.map_err(again)
}

impl Share {
    /// Whether the target has taken all of it from the fellow.
    pub async fn have_sent(&self, local: &LocalTenure, attempt: u64) -> bool {
        let request =
            ReplicaRequest::Share { tenure: local.id, attempt, starts: self.starts.clone() };
        have_done(local, self.fellow, &request).await
    }
}

/// Waits for as long as `fellow` gives signs of life. Returns whether it has done the work.
pub async fn have_done(local: &LocalTenure, fellow: usize, request: &ReplicaRequest) -> bool {
    let replica = local.replica();
    let mut frames = call_replica(&replica.host, &replica.config, fellow, request);
    loop {
        match timeout(MISSED_MAX * UPKEEP_PERIOD, frames.next()).await {
            Ok(Some(PeerFrame::Received)) => {}
            last => return matches!(last, Ok(Some(PeerFrame::Yes))),
        }
    }
}

/// Sends a share.
pub fn send(local: LocalTenure, attempt: u64, starts: Sizes) -> Answer {
    let threads = local.replica().host.threads.clone();
    while_awaited(async move { threads.copy(send_all(local, attempt, starts)).await.is_some() })
}

/// Does `work` for as long as the leader's call is open, with a sign of life in each period.
pub fn while_awaited(work: impl Future<Output = bool> + Send + 'static) -> Answer {
    let end = respond(async move {
        Ok(one(if work.await { PeerFrame::Yes } else { PeerFrame::No }.to_bytes()))
    });
    let next = async |end: Option<guildhall_host::Response>| {
        let mut end = end?;
        tokio::select! {
            biased;
            last = end.next() => Some((last?, None)),
            () = sleep(UPKEEP_PERIOD) => Some((PeerFrame::Received.to_bytes(), Some(end))),
        }
    };
    Ok(stream::unfold(Some(end), next).boxed())
}

async fn send_all(local: LocalTenure, attempt: u64, starts: Sizes) -> Option<()> {
    // So it has all that the leader's view has, and nothing from after an abort.
    let group = local.shard().confirmed_view().await.ok()?.groups.get(&local.id)?.clone();
    let target = match &group.tenure.phase {
        Phase::Copying(now) if group.tenure.attempt == attempt && now.accepted.is_some() => {
            &now.target
        }
        _ => return None,
    };
    let courier =
        Arc::new(Courier::new(local.replica().clone(), target, (local.id.next(), attempt)));
    let mut sender =
        Sender::new((local.clone(), attempt), courier.clone(), Sizes::new(), REQUESTS_MAX);
    tokio::select! {
        biased;
        sent = sender.send_share(group, &starts) => sent.ok()?,
        () = courier.watch() => return None,
    }
    tracing::debug!(group = %local.id.group, waits = ?sender.take_waits(), "sent a share of a copy");
    Some(())
}

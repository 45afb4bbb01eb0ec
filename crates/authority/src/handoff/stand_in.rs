//! A leader that cannot reach a handoff's target has a fellow that can take the steps in its place.
//! Passing the log on would do too, but then any target could make the lead go round.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use guildhall_flow::{RETRY_MAX, WAIT_LIMIT, backoff};
use guildhall_host::Lane;
use guildhall_machine::{Attempt, Phase};
use guildhall_protocol::Hint;
use guildhall_protocol::limits::ADDRESSES_MAX;
use guildhall_replica::Answer;
use guildhall_replica::peer::{PeerFrame, PeerRequest, ReplicaRequest, ask_replica};
use tokio::time::sleep;

use super::courier::Courier;
use super::{renewal, shares, source};
use crate::LocalTenure;
use crate::peers::Peer;

/// The attempt `number`, while it is the tenure's present one.
struct Errand {
    local: LocalTenure,
    number: u64,
}

impl Errand {
    fn phase(&self) -> Option<(Phase, Attempt)> {
        let cut = self.local.glance().filter(|cut| cut.group.tenure.attempt == self.number)?;
        Some((cut.group.tenure.phase.clone(), cut.group.tenure.outgoing()?.clone()))
    }

    fn is_released(&self) -> bool {
        matches!(self.phase(), Some((Phase::Released { .. }, _)))
    }

    /// The order's addresses. A release cannot be undone, so after it those of the target's card too.
    fn target(&self) -> Option<Hint> {
        let Attempt { mut target, accepted, .. } = self.phase()?.1;
        if let Some((_, card)) = accepted.filter(|_| self.is_released()) {
            let mut more = card.value.hint.addresses;
            more.retain(|address| !target.addresses.contains(address));
            target.addresses.extend(more);
            target.addresses.truncate(ADDRESSES_MAX);
        }
        Some(target)
    }

    /// Takes the steps here, until they end or `is_replaced` does.
    async fn drive<T>(&self, is_replaced: impl AsyncFnOnce(Arc<Courier>) -> T) -> Option<T> {
        let (local, attempt) = (&self.local, self.phase()?.1);
        let names = (local.id.next(), self.number);
        let courier = Arc::new(Courier::new(local.replica().clone(), &self.target()?, names));
        let driver = source::drive(local.clone(), self.number, attempt, courier.clone());
        tokio::select! {
            biased;
            () = local.replica().host.threads.copy(driver) => None,
            reason = is_replaced(courier) => Some(reason),
        }
    }

    /// A fellow that the target answers, while it is silent towards this replica.
    async fn find_fellow(&self, courier: Arc<Courier>) -> usize {
        let (replica, mut failures) = (self.local.replica(), 0);
        loop {
            courier.until_silence(true).await;
            let ask = async |fellow| {
                let request =
                    ReplicaRequest::Reaches { tenure: self.local.id, attempt: self.number };
                let answer = ask_replica(&replica.host, &replica.config, fellow, &request).await;
                matches!(answer, Some(PeerFrame::Yes)).then_some(fellow)
            };
            let find = async {
                let mut answers = FuturesUnordered::from_iter(replica.config.peers().map(ask));
                while let Some(answer) = answers.next().await {
                    let Some(fellow) = answer else { continue };
                    // The target may only just have come back.
                    sleep(2 * RETRY_MAX).await;
                    // A freeze soon ends by itself, and must not begin anew.
                    return (!matches!(self.phase(), Some((Phase::Frozen(_), _))))
                        .then_some(fellow);
                }
                failures += 1;
                sleep(
                    RETRY_MAX + backoff(failures, WAIT_LIMIT, replica.host.random.below(u64::MAX)),
                )
                .await;
                None
            };
            tokio::select! {
                biased;
                () = courier.until_silence(false) => {}
                fellow = find => if let Some(fellow) = fellow {
                    return fellow;
                },
            }
        }
    }
}

/// On the leader: sees the attempt through, itself or by a fellow.
pub async fn lead(local: LocalTenure, attempt: u64) {
    renewal::renew(&local, attempt).await;
    let errand = Errand { local: local.clone(), number: attempt };
    while let Some(fellow) = errand.drive(async |courier| errand.find_fellow(courier).await).await {
        tracing::warn!(group = %local.id.group, fellow, "only a fellow reaches a handoff's target");
        let request = ReplicaRequest::StandIn { tenure: local.id, attempt };
        shares::have_done(&local, fellow, &request).await;
    }
}

/// Whether the attempt's target answers this replica.
pub async fn reaches(local: LocalTenure, attempt: u64) -> PeerFrame {
    let (replica, ping) =
        (local.replica().clone(), PeerRequest::Ping { tenure: local.id.next(), attempt });
    let Some(target) = (Errand { local, number: attempt }).target() else { return PeerFrame::No };
    let answer = Peer::new(&replica, &target).ask(&ping, Lane::Live, WAIT_LIMIT).await;
    answer.map_or(PeerFrame::No, |_| PeerFrame::Yes)
}

/// Takes the steps for as long as the leader's call is open. If the target falls silent here too, it
/// gives a released group back. Any other attempt it aborts in time, as the leader would.
pub fn stand_in(local: LocalTenure, attempt: u64) -> Answer {
    shares::while_awaited(async move {
        let errand = Errand { local, number: attempt };
        let is_lost = async |courier: Arc<Courier>| {
            while !errand.is_released() || !courier.is_silent() {
                sleep(RETRY_MAX).await;
            }
        };
        errand.local.shard().log.confirm().await.is_ok() && errand.drive(is_lost).await.is_none()
    })
}

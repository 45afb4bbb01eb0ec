//! A source that has released its group notes whether the target answers. If not, it has the members'
//! homes carry its [parcels](super::parcels).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use guildhall_flow::{CALL_LIMIT, UPKEEP_PERIOD};
use guildhall_host::{Lane, Route};
use guildhall_machine::{Known, Phase, TenureId};
use guildhall_protocol::limits::PARCEL_ROUNDS_MAX;
use guildhall_protocol::{ChainPart, Delivery, Frame, GroupId, Hint, Parcel, PublicKey, Request};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Load};
use tokio::time::{Instant, sleep};

use super::parcels::next_parcel;
use super::stand_in::reaches;
use crate::peers::Peer;
use crate::witnesses::witnesses_of;
use crate::{Authority, Cut, LocalTenure};

/// A target that answers pings and has not begun after this long gets nothing else across. Until then
/// parcels would only compete with the seals, which take 28 s at 64 kbit/s.
const SEALS_WAIT: Duration = Duration::from_secs(60);

/// Lists a tenure's target as silent, until it is dropped.
struct Silence(LocalTenure);

impl Drop for Silence {
    fn drop(&mut self) {
        self.0.authority.silent_targets.lock().remove(&self.0.id);
    }
}

/// Runs on every replica, for as long as it has the released tenure.
pub async fn watch_target(local: LocalTenure, attempt: u64) {
    let (mut answers_since, mut silence) = (None, None);
    loop {
        sleep(UPKEEP_PERIOD).await;
        let answers = matches!(reaches(local.clone(), attempt).await, PeerFrame::Yes);
        answers_since = answers.then(|| answers_since.unwrap_or_else(Instant::now));
        let has_begun =
            |cut: Cut| matches!(cut.group.tenure.phase, Phase::Released { activated: true, .. });
        if answers_since
            .is_some_and(|it| it.elapsed() < SEALS_WAIT || local.glance().is_some_and(has_begun))
        {
            silence = None;
            continue;
        }
        silence.get_or_insert_with(|| Silence(local.clone()));
        local.authority.silent_targets.lock().insert(local.id);
        if *local.shard().log.leads().borrow() {
            send_by_a_home(&local).await;
        }
    }
}

/// Sends the summons by every witness, and the rest by the first that brings an answer.
async fn send_by_a_home(local: &LocalTenure) -> Option<()> {
    let (cut, own) = (local.glance()?, local.replica().config.key.public());
    matches!(cut.group.tenure.phase, Phase::Released { activated: false, .. }).then_some(())?;
    let ends = [own, cut.group.tenure.chain.current().server];
    let homes = witnesses_of(&cut.group, cut.time).filter(|it| !ends.contains(&it.server));
    let homes = Some(BTreeSet::from_iter(homes.cloned())).filter(|it| !it.is_empty())?;
    let summon = |hint: Hint| {
        Box::pin(async move {
            let home = Peer::new(local.replica(), &hint);
            send(local, &home, None).await.map(|holdings| (home, holdings)).ok_or(())
        })
    };
    let summonses = Vec::from_iter(homes.into_iter().map(summon));
    let (home, mut holdings) = select_ok(summonses).await.ok()?.0;
    for _ in 0..PARCEL_ROUNDS_MAX {
        holdings = send(local, &home, Some(&holdings)).await?;
    }
    None
}

/// Has `home` bring the target what follows its `holdings`, and returns its next.
async fn send(local: &LocalTenure, home: &Peer, holdings: Option<&Parcel>) -> Option<Parcel> {
    let held = local.glance()?.group;
    let chain = held.tenure.chain.part(0, Some(held.tenure.outgoing()?.accepted.clone()?.1));
    let Frame::Parcel(parcel) = next_parcel(local, held, holdings).await.ok()? else { return None };
    let request = PeerRequest::Carry { group: local.id.group, chain, parcel }.to_bytes();
    match home.hear((Route::Server, Lane::History), request, CALL_LIMIT).await? {
        Heard::Peer(PeerFrame::Parcel(holdings)) => Some(holdings),
        _ => None,
    }
}

impl Authority {
    /// Whether the server that `tenure` was released to has not answered this replica's last call, or takes no seals.
    pub fn is_target_silent(&self, tenure: TenureId) -> bool {
        self.silent_targets.lock().contains(&tenure)
    }

    /// A home's end. It calls only where its own users would now be sent, for the server that sends them.
    pub(crate) async fn carry(
        self: &Arc<Self>,
        caller: PublicKey,
        (group, chain): (GroupId, ChainPart),
        parcel: Parcel,
    ) -> Answer<PeerFrame> {
        let replica = &self.replica;
        let _ticket = replica.admission.admit(vec![Load::Errands])?;
        let ours = replica.known(group).ok_or(PeerFrame::No)?;
        let verify = move || Known::from_part(Some(&ours), group, &chain);
        let known = replica.host.threads.read(verify).await.ok_or(PeerFrame::No)?;
        let source = known.chain.tenures().iter().rev().nth(1).map(|it| it.server);
        let target = known.hint().filter(|_| source == Some(caller)).ok_or(PeerFrame::No)?;
        let (server, tenure, key) = (target.server, known.tenure().number, &replica.config.key);
        let delivery =
            Delivery { server, group, tenure, parcel: Some(parcel), member: Some(key.public()) };
        let request = Request::Deliver(key.sign(delivery));
        Ok(match self.call_home(&Peer::new(replica, target), Lane::History, &request).await {
            Some(Frame::Parcel(holdings)) => PeerFrame::Parcel(holdings),
            _ => PeerFrame::No,
        })
    }
}

//! After a start, a server asks others whether its groups have gone on without it.
//!
//! Disks that were rolled back beneath the file system look like a power cut. If a handoff was lost
//! with them, its target and the members' homes have the longer chain. Each is given a short time
//! to show it, and none is waited for, since a dead home must not stop a group.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use guildhall_host::{Lane, Route};
use guildhall_link::Link;
use guildhall_machine::{Phase, TenureState};
use guildhall_protocol::{Frame, Hint, Request};
use guildhall_replica::Shard;
use guildhall_replica::peer::{Heard, ReplicaRequest, all_replicas_say};
use tokio::time::timeout;

use crate::{Authority, LocalTenure};

/// How long a group's first answer waits for them.
const WITNESS_WAIT: Duration = Duration::from_secs(2);
/// The homes that are asked about one group: those with the most members.
const HOMES_ASKED: usize = 4;
/// Groups of one log that are asked about at once, beside those that a request waits for.
const GROUPS_AT_ONCE: usize = 32;

/// Asks about each of the log's groups, unless both fellows have run since they did so.
pub async fn inquire(authority: Arc<Authority>, shard: Shard) {
    let (replica, log) = (&authority.replica, shard.log.status().number);
    shard.until_confirmed().await;
    let tenures = Vec::from_iter(shard.view().groups.keys().map(|id| authority.tenure(*id)));
    let request = ReplicaRequest::HasInquired { log };
    if !tenures.is_empty() && !all_replicas_say(&replica.host, &replica.config, &request).await {
        let ask = |local: LocalTenure| async move { local.hear_witnesses().await };
        stream::iter(tenures).for_each_concurrent(GROUPS_AT_ONCE, ask).await;
    }
    let inquiry = &authority.inquiries[usize::from(log)];
    inquiry.has_ended.store(true, Ordering::Release);
    inquiry.asked.lock().clear();
}

impl LocalTenure {
    /// Returns once the witnesses have had their say since this replica started.
    pub(crate) async fn hear_witnesses(&self) {
        let log = self.replica().config.log_of(self.id.group);
        let inquiry = &self.authority.inquiries[log];
        if inquiry.has_ended() {
            return;
        }
        // The members of a stopped group can then be sent on to where it is served.
        let may_be_behind = |it: &TenureState| it.governs() || matches!(it.phase, Phase::Halted(_));
        let Some(cut) = self.glance().filter(|cut| may_be_behind(&cut.group.tenure)) else {
            return;
        };
        let ask = async || {
            let target = cut.group.tenure.outgoing().map(|attempt| &attempt.target);
            let homes = cut.group.homes.largest(|_| true).into_iter().take(HOMES_ASKED);
            join_all(homes.chain(target).map(|hint| self.ask_for_chain(hint))).await;
        };
        let asked = inquiry.asked.lock().entry(self.id).or_default().clone();
        // Every request passes here, and should not carry the room for what so few of them do.
        Box::pin(asked.get_or_init(ask)).await;
    }

    /// Learns what the server at `hint` has of the chain. `None` if it does not answer.
    pub(super) async fn ask_for_chain(&self, hint: &Hint) -> Option<()> {
        let (replica, group) = (self.replica(), self.id.group);
        if hint.server == replica.config.key.public() {
            return Some(());
        }
        let chain = self.glance()?.group.tenure.chain.clone();
        let (known, last) = (chain.records().len() as u32, Some(chain.last()));
        let link = Link::new(hint, replica.host.net.clone(), replica.host.random.clone());
        let request = Request::Chain { group, known, last }.to_bytes();
        let call = link.errand(Route::Client, Lane::Live, request);
        let (frame, _) = timeout(WITNESS_WAIT, call).await.ok()?.ok()?;
        let Heard::Client(Frame::Chain(part)) = Heard::from_prefixed(&frame)? else { return None };
        replica.learn(group, &part);
        Some(())
    }
}

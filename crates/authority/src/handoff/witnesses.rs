//! After a start, a server asks others whether its groups have gone on without it.
//!
//! Disks that were rolled back beneath the file system look like a power cut. If a handoff was lost
//! with them, its target and the members' homes have the longer chain. Each is given a short time
//! to show it, and none is waited for, since a dead home must not stop a group. The silent ones are
//! asked again in the background, until they answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use guildhall_host::{Lane, Route};
use guildhall_link::Link;
use guildhall_machine::{Group, Phase, TenureState};
use guildhall_protocol::{ChainPart, Frame, Hint, Problem, Request};
use guildhall_replica::Shard;
use guildhall_replica::peer::{Heard, ReplicaRequest, all_replicas_say};
use tokio::time::{sleep, timeout};

use crate::{Authority, LocalTenure};

/// How long a group's first answer waits for them, or a target's promise.
pub(super) const WITNESS_WAIT: Duration = Duration::from_secs(2);
/// The homes that are asked about one group: those with the most members.
const HOMES_ASKED: usize = 4;
/// The longest wait before a silent witness is asked again.
const ASK_PAUSE_MAX: Duration = Duration::from_secs(60);
/// Groups of one log that are asked about at once, beside those that a request waits for.
const GROUPS_AT_ONCE: usize = 32;

/// The homes that are asked what has become of `group`.
pub(super) fn homes(group: &Group) -> impl Iterator<Item = &Hint> {
    group.homes.largest().take(HOMES_ASKED).flat_map(|home| group.homes.hints_of(home))
}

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
    let asked = std::mem::take(&mut *inquiry.asked.lock());
    let mut silent = BTreeMap::<_, Vec<_>>::new();
    for (id, hints) in asked {
        for hint in hints.get().into_iter().flatten() {
            let witness = (hint.server, hint.addresses.clone());
            silent.entry(witness).or_default().push(authority.tenure(id));
        }
    }
    let ask = |((server, addresses), tenures)| ask_until_heard(Hint { server, addresses }, tenures);
    join_all(silent.into_iter().map(ask)).await;
}

/// Asks while this replica leads, about one tenure at a time. So a witness that is gone costs the same
/// for any number of them.
async fn ask_until_heard(witness: Hint, tenures: Vec<LocalTenure>) {
    let mut pause = WITNESS_WAIT;
    sleep(pause).await;
    for local in tenures {
        while local.shard().log.leads().wait_for(|leads| *leads).await.is_ok()
            && local.may_be_behind()
            && local.later_chain().is_none()
            && local.ask_for_chain(&witness).await.is_none()
        {
            pause = ASK_PAUSE_MAX.min(2 * pause);
            sleep(pause).await;
        }
    }
}

impl LocalTenure {
    /// Returns once the witnesses have had their say since this replica started.
    pub(crate) async fn hear_witnesses(&self) {
        let log = self.replica().config.log_of(self.id.group);
        let inquiry = &self.authority.inquiries[log];
        if inquiry.has_ended() {
            return;
        }
        let Some(cut) = self.glance().filter(|_| self.may_be_behind()) else { return };
        let ask = async || {
            let target = cut.group.tenure.outgoing().map(|attempt| &attempt.target);
            let ask =
                |hint| async move { self.ask_for_chain(hint).await.is_none().then_some(hint) };
            Vec::from_iter(
                join_all(homes(&cut.group).chain(target).map(ask))
                    .await
                    .into_iter()
                    .flatten()
                    .cloned(),
            )
        };
        let asked = inquiry.asked.lock().entry(self.id).or_default().clone();
        // Every request passes here, and should not carry the room for what so few of them do.
        Box::pin(asked.get_or_init(ask)).await;
    }

    /// Also of a stopped group, whose members can then be sent on to where it is served.
    fn may_be_behind(&self) -> bool {
        let may_be = |it: &TenureState| it.governs() || matches!(it.phase, Phase::Halted(_));
        self.glance().is_some_and(|cut| may_be(&cut.group.tenure))
    }

    /// Learns and returns what the server at `hint` has of the chain, if it knows the group. `None` if
    /// it does not answer.
    pub(super) async fn ask_for_chain(&self, hint: &Hint) -> Option<Option<ChainPart>> {
        let (replica, group) = (self.replica(), self.id.group);
        if hint.server == replica.config.key.public() {
            return Some(replica.known(group).map(|known| replica.chain_part(&known, 0)));
        }
        let chain = self.glance()?.group.tenure.chain.clone();
        let (known, last) = (chain.records().len() as u32, Some(chain.last()));
        let link = Link::new(hint, replica.host.net.clone(), replica.host.random.clone());
        let request = Request::Chain { group, known, last }.to_bytes();
        let call = link.errand(Route::Client, Lane::Live, request);
        let answer = timeout(WITNESS_WAIT, call).await;
        // Hundreds of servers may be asked, and most of them nothing more.
        link.close(None);
        let (frame, _) = answer.ok()?.ok()?;
        match Heard::from_prefixed(&frame)? {
            Heard::Client(Frame::Chain(part)) => {
                replica.learn(group, &part);
                Some(Some(part))
            }
            Heard::Client(Frame::Problem(Problem::UnknownGroup)) => Some(None),
            _ => None,
        }
    }
}

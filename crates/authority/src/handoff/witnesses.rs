//! After a start, a server asks others whether its groups have gone on without it.
//!
//! Disks that were rolled back beneath the file system look like a power cut. If a handoff was lost
//! with them, its target and the members' homes have the longer chain. Each is given a short time
//! to show it, and none is waited for, since a dead home must not stop a group. A silent one is
//! heard later, when its vouch lacks the group.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use guildhall_host::Lane;
use guildhall_machine::{Group, Phase, TenureState};
use guildhall_protocol::limits::LINK_HOMES_MAX;
use guildhall_protocol::{ChainPart, Frame, Hint, Problem, Request, Time};
use guildhall_replica::Shard;
use guildhall_replica::peer::{ReplicaRequest, all_replicas_say};

use crate::peers::Peer;
use crate::{Authority, LocalTenure};

/// How long a group's first answer waits for them, or a target's promise.
pub(super) const WITNESS_WAIT: Duration = Duration::from_secs(2);
/// The homes with the most members that are a group's witnesses: those in a link, and the next.
const HOMES_ASKED: usize = LINK_HOMES_MAX + 1;
/// A group's witnesses in all.
const WITNESSES_MAX: usize = 8;
/// The invites whose makers' homes are looked at, since a group may have any number.
const INVITES_READ: usize = 64;
/// Groups of one log that are asked about at once, beside those that a request waits for.
const GROUPS_AT_ONCE: usize = 32;

/// The homes that are asked what has become of `group`.
pub fn homes(group: &Group) -> impl Iterator<Item = &Hint> {
    group.homes.largest().take(HOMES_ASKED).flat_map(|home| group.homes.hints_of(home))
}

/// The servers whose vouches a group's readers are likely to want: those that its links name, and
/// its standby. Only the chain and the group-wide stream count, so they show no circle.
pub fn witnesses_of(group: &Group, now: Time) -> impl Iterator<Item = &Hint> {
    let inviters = group.group_wide().into_iter().flat_map(move |stream| {
        let state = stream.state();
        state.invites.iter().take(INVITES_READ).filter_map(move |(key, _)| {
            let origin = state.live_invite(key, now)?.origin.filter(|it| !it.is_offer)?;
            state.roster.get(&origin.maker)?.profile.home
        })
    });
    let standby = group.tenure.chain.provisions().standby;
    let mut seen = BTreeSet::new();
    let servers = group.homes.largest().take(HOMES_ASKED).chain(standby).chain(inviters);
    let servers = servers.filter(move |server| seen.insert(*server)).take(WITNESSES_MAX);
    servers.flat_map(|server| group.homes.hints_of(server))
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
        let Some(cut) = self.glance().filter(|_| self.may_be_behind()) else { return };
        let ask = async || {
            let target = cut.group.tenure.outgoing().map(|attempt| &attempt.target);
            join_all(homes(&cut.group).chain(target).map(|hint| self.ask_for_chain(hint))).await;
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
        let peer = Peer::new(replica, hint);
        let answer =
            peer.request(&Request::Chain { group, known, last }, Lane::Live, WITNESS_WAIT).await;
        // Hundreds of servers may be asked, and most of them nothing more.
        peer.close();
        match answer? {
            Frame::Chain(part) => {
                replica.learn(group, &part);
                Some(Some(part))
            }
            Frame::Problem(Problem::UnknownGroup) => Some(None),
            _ => None,
        }
    }
}

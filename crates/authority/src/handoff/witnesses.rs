//! After a start, a server asks others whether its groups have gone on without it.
//!
//! Disks that were rolled back beneath the file system look like a power cut. Witnesses have a tick that
//! was lost with them, and they or a handoff's target have any longer chain. Each is given a short time to
//! show it, since one dead home must not stop a group, but [one must answer](crate::start_wait). A group for
//! which none vouches also listens for a successor, of which these disks may know nothing.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, join3};
use futures::{StreamExt, stream};
use guildhall_host::Lane;
use guildhall_machine::{Phase, TenureState};
use guildhall_protocol::{ChainPart, Frame, Hash, Hint, Problem, Request, VouchTree};
use guildhall_replica::Shard;
use guildhall_replica::peer::{ReplicaRequest, all_voters_say};
use tokio::time::{Instant, timeout_at};

use crate::moment::Moment;
use crate::peers::Peer;
use crate::rollback::WITNESS_WAIT;
use crate::witnesses::witnesses_of;
use crate::{Authority, LocalTenure};

/// Groups of one log that are asked about at once, beside those that a request waits for.
const GROUPS_AT_ONCE: usize = 32;
/// A successor polls its former servers every 3 s, and then needs a few round trips to show its chain.
const LISTENING: Duration = Duration::from_secs(5);

/// Asks about each of the log's groups, unless both fellows have run since they did so.
pub async fn inquire(authority: Arc<Authority>, shard: Shard) {
    let (replica, log) = (&authority.replica, shard.log.status().number);
    shard.until_confirmed().await;
    authority.listens_since.get_or_init(Instant::now);
    let tenures = Vec::from_iter(shard.view().groups.keys().map(|id| authority.tenure(*id)));
    let request = ReplicaRequest::HasInquired { log };
    if !tenures.is_empty() && !all_voters_say(&replica.host, &replica.config, &request).await {
        let first_witness = authority.first_witness(&shard);
        let ask = |local: LocalTenure| async move { local.hear_witnesses().await };
        stream::iter(tenures).for_each_concurrent(GROUPS_AT_ONCE, ask).await;
        first_witness.await;
    }
    let inquiry = &authority.inquiries[usize::from(log)];
    inquiry.has_ended.send_replace(true);
    inquiry.asked.lock().clear();
}

impl Authority {
    /// Whether requests may still be held for a successor's call.
    pub fn is_listening(&self) -> bool {
        let mut logs = self.inquiries.iter().zip(&self.replica.shards);
        // Its first call to the witness has not ended yet.
        !self.has_say() && self.awaited_witness().is_none()
            || self.listens_since.get().is_none_or(|since| since.elapsed() < LISTENING)
                && logs.any(|(inquiry, shard)| {
                    !inquiry.has_ended()
                        && shard.view().groups.values().any(|it| it.tenure.governs())
                })
    }

    /// What `witness` vouches for. One call serves all groups for a few seconds.
    pub(crate) async fn own_vouch(&self, witness: &Hint) -> Option<Arc<VouchTree>> {
        let fetch = async || {
            let link = Peer::new(&self.replica, witness);
            let tree = self.fetch_vouch((witness, &link), &[], None, WITNESS_WAIT).await;
            // Hundreds of servers may be asked, and only the leader asks them again.
            link.close();
            tree
        };
        let answer = {
            let (host, mut own) = (&self.replica.host, self.own_vouches.lock());
            if own.get(witness).is_none_or(|(asked, _)| asked.age(host) >= LISTENING) {
                own.insert(witness.clone(), (Moment::now(host), Arc::default()));
            }
            own[witness].1.clone()
        };
        answer.get_or_init(fetch).await.clone()
    }

    pub(crate) fn forget_old_answers(&self) {
        self.own_vouches.lock().retain(|_, (asked, _)| asked.age(&self.replica.host) < LISTENING);
        self.silences.forget_old();
        self.mismatches.forget_old();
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
            let (own, last) = (self.replica().config.key.public(), cut.group.tenure.chain.last());
            let hear = async |hint| self.hear(hint, last).await;
            let witnesses = witnesses_of(&cut.group, cut.time).filter(|hint| hint.server != own);
            let counterpart = cut.group.tenure.counterpart().map(|it| self.ask_for_chain(it));
            let heads = self.ask_for_heads(&cut.group);
            let (vouched, _, heads) =
                join3(join_all(witnesses.map(hear)), join_all(counterpart), heads).await;
            for signed in heads.unwrap_or_default() {
                self.authority.check_kept(&signed).await;
            }
            if !vouched.contains(&Some(true)) && !cut.group.tenure.is_copy() {
                let until = *self.authority.listens_since.get_or_init(Instant::now) + LISTENING;
                let _ = timeout_at(until, inquiry.has_ended.subscribe().wait_for(|it| *it)).await;
            }
        };
        let asked = inquiry.asked.lock().entry(self.id).or_default().clone();
        // Every request passes here, and should not carry the room for what so few of them do.
        Box::pin(asked.get_or_init(ask)).await;
    }

    /// Whether the witness vouches for the chain that ends with `last`. If not, its own is learnt.
    /// `None` if it does not answer.
    pub(crate) async fn hear(&self, witness: &Hint, last: Hash) -> Option<bool> {
        let is_vouched = self.authority.own_vouch(witness).await?.has(last);
        if !is_vouched {
            self.ask_for_chain(witness).await?;
        }
        Some(is_vouched)
    }

    /// Also of a stopped group, whose members can then be sent on to where it is served, and of a
    /// standby's copy, which may have been restored from before its dismissal.
    fn may_be_behind(&self) -> bool {
        let may_be = |it: &TenureState| {
            it.governs() || matches!(it.phase, Phase::Halted(_) | Phase::Standby)
        };
        self.glance().is_some_and(|cut| may_be(&cut.group.tenure))
    }

    /// Learns and returns what the server at `hint` has of the chain, if it knows the group. `None` if
    /// it does not answer.
    pub(super) async fn ask_for_chain(&self, hint: &Hint) -> Option<Option<ChainPart>> {
        let (replica, group) = (self.replica(), self.id.group);
        if hint.server == replica.config.key.public() {
            return Some(replica.known(group).map(|known| replica.chain_part(&known, 0)));
        }
        let tenure = self.glance()?.group.tenure.clone();
        let hint = &crate::leases::addresses_now(&self.shard().view(), group, hint).clone();
        let (known, last) = (tenure.chain.records().len() as u32, Some(tenure.chain.last()));
        let peer = Peer::new(replica, hint);
        let answer =
            peer.request(&Request::Chain { group, known, last }, Lane::Live, WITNESS_WAIT).await;
        // Hundreds of servers may be asked, and most of them nothing more. But thousands of groups
        // may have one counterpart.
        if tenure.counterpart().is_none_or(|it| it.server != hint.server) {
            peer.close();
        }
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

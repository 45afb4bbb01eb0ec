//! A standby may have missed a replacement. So a group also leaves each with the witness of its lease, which
//! a rescue hears anyway. Only that standby can fetch them, and it is sent the same commits.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use guildhall_flow::WAIT_LIMIT;
use guildhall_host::Lane;
use guildhall_machine::{Group, LostKey};
use guildhall_protocol::{Certificate, GroupId, Hint, PublicKey, Tag, hash};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use tokio::time::timeout;

use super::witnessed::{Certificates, PAGE_KEYS_MAX, fetch_keys};
use crate::Authority;
use crate::certificates::kept_home;
use crate::peers::Peer;

/// Under which a witness keeps what `authority` has left for `standby`. It is no server's key.
pub fn shared_name(authority: PublicKey, standby: PublicKey) -> PublicKey {
    PublicKey(hash(Tag::Server, &("keys for", authority, standby)).0)
}

/// By authority and witness, what has been left for this server. A silent witness has no row.
pub struct Left(BTreeMap<(PublicKey, Hint), Certificates>);

impl Authority {
    /// Leaves a replacement that `group` has committed, now or as soon as its witnesses answer.
    pub(crate) async fn leave_for_rescue(
        &self,
        group: GroupId,
        user: PublicKey,
        new: &Certificate,
    ) {
        self.key_logs.unleft.lock().entry(group).or_default().insert(user, new.clone());
        self.leave_of(group, &[(user, new.clone())]).await;
    }

    pub(super) async fn leave_all_for_rescues(&self) {
        let unleft = self.key_logs.unleft.lock().clone();
        let leave = async |(group, keys): (GroupId, Certificates)| {
            for page in Vec::from_iter(keys).chunks(PAGE_KEYS_MAX) {
                self.leave_of(group, page).await?;
            }
            Some(())
        };
        join_all(unleft.into_iter().map(leave)).await;
    }

    async fn leave_of(&self, group: GroupId, keys: &[(PublicKey, Certificate)]) -> Option<()> {
        let row = self.replica.shard(group).view().leases.holders.get(&group).cloned();
        if let Some(row) = row {
            let request =
                PeerRequest::KeepKeysFor { standby: row.standby.server, keys: keys.to_vec() };
            let witnesses = row.holder.terms().witnesses();
            let peers = Vec::from_iter(witnesses.map(|it| Peer::new(&self.replica, it)));
            let calls =
                Vec::from_iter(peers.iter().map(|it| it.ask(&request, Lane::Live, WAIT_LIMIT)));
            let answers = join_all(calls).await;
            answers.iter().all(|it| matches!(it, Some(PeerFrame::Yes))).then_some(())?;
        }
        let mut unleft = self.key_logs.unleft.lock();
        let rest = unleft.get_mut(&group)?;
        for (user, left) in keys {
            if rest.get(user) == Some(left) {
                rest.remove(user);
            }
        }
        if rest.is_empty() {
            unleft.remove(&group);
        }
        Some(())
    }

    /// The server that this standby would take `group` from, with each witness of its lease.
    fn lease_witnesses(&self, group: GroupId) -> Vec<(PublicKey, Hint)> {
        let view = self.replica.shard(group).view();
        let authority = view.directory.get(&group).map(|it| it.chain.current().server);
        let witnesses = view.leases.standbys.get(&group).and_then(|it| it.standby.witnesses());
        witnesses.into_iter().flatten().filter_map(|it| Some((authority?, it.clone()))).collect()
    }

    /// Asks each witness of `groups` once. Their old servers must have stopped.
    pub(crate) async fn fetch_left(&self, groups: &[GroupId]) -> Left {
        let fetch = |(authority, witness): (PublicKey, Hint)| async move {
            let peer = Peer::new(&self.replica, &witness);
            let keys = fetch_keys(&peer, |first| PeerRequest::KeptKeysOf { authority, first });
            Some(((authority, witness), timeout(WAIT_LIMIT, keys).await.ok()??))
        };
        let all = BTreeSet::from_iter(groups.iter().flat_map(|it| self.lease_witnesses(*it)));
        Left(join_all(all.into_iter().map(fetch)).await.into_iter().flatten().collect())
    }

    /// What `copy` lacks of `left`, and whether each of its witnesses has answered. The server keeps them
    /// too, for those that a loss has no room for.
    pub(crate) async fn news_in(&self, left: &Left, copy: &Group) -> (Vec<LostKey>, bool) {
        let (group, mut news) = (copy.id().group, Vec::new());
        let answers = Vec::from_iter(self.lease_witnesses(group).iter().map(|it| left.0.get(it)));
        let mut lacking = Vec::from_iter(answers.iter().copied().flatten().flatten());
        lacking.retain(|(user, it)| copy.takes_certificate(**user, it));
        for (&user, certificate) in lacking {
            if self.replica.signatures.all_hold(group, certificate.claims(user).into()).await {
                _ = self.note_certificate(user, certificate).await;
                let (certificate, home) = (certificate.clone().into(), kept_home(copy, user, None));
                news.push(LostKey { user, certificate, home });
            }
        }
        (news, answers.iter().all(Option::is_some))
    }
}

//! A copy may be older than a member's replacement of their key. So before it goes on by a loss, its
//! server asks the members' homes for the certificates that they would [submit](crate::debts) later.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use guildhall_flow::WAIT_LIMIT;
use guildhall_machine::{Group, Known, LostKey};
use guildhall_protocol::{
    Certificate, Chain, ChainPart, GroupId, Hint, Problem, PublicKey, Signature,
};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Load};
use tokio::time::sleep;

use crate::Authority;
use crate::peers::Peer;

const HOMES_AT_ONCE: usize = 64;
/// In one home's answer, and in one command. Homes submit the rest to the new tenure.
const KEYS_MAX: usize = 1024;

impl Authority {
    /// What the homes that answer in time have, and `copy` lacks. `chain` ends with its loss.
    pub(crate) async fn lost_keys(self: &Arc<Self>, copy: &Group, chain: &Chain) -> Vec<LostKey> {
        // The owner has given up a copy's source.
        let source = copy.tenure.counterpart().filter(|_| copy.tenure.is_copy());
        let homes = copy.homes.largest().filter(|it| source.is_none_or(|gone| gone.server != *it));
        let hints = homes.flat_map(|home| copy.homes.hints_of(home));
        let calls = Vec::from_iter(hints.map(|hint| Box::pin(self.keys_at(hint, copy, chain))));
        let answers = stream::iter(calls).flatten_unordered(HOMES_AT_ONCE);
        let mut keys = answers.take_until(sleep(WAIT_LIMIT)).concat().await;
        keys.sort_by_key(|key| key.certificate.number);
        let latest = BTreeMap::from_iter(keys.into_iter().map(|key| (key.user, key)));
        latest.into_values().take(KEYS_MAX).collect()
    }

    /// A page at a time.
    fn keys_at(
        self: &Arc<Self>,
        home: &Hint,
        copy: &Group,
        chain: &Chain,
    ) -> impl Stream<Item = Vec<LostKey>> {
        stream::unfold(Some(None), move |next: Option<Option<PublicKey>>| async move {
            let (group, after, link) = (chain.group(), next?, Peer::new(&self.replica, home));
            let request = PeerRequest::Certificates { group, chain: chain.part(0, None), after };
            let Heard::Peer(PeerFrame::Certificates(page)) = self.call_peer(&link, request).await?
            else {
                return None;
            };
            let next = page.get(KEYS_MAX - 1).map(|it| Some(it.0)).filter(|last| *last > after);
            Some((self.news_among(page, copy).await, next))
        })
    }

    async fn news_among(
        &self,
        page: Vec<(PublicKey, Certificate, Option<Signature>)>,
        copy: &Group,
    ) -> Vec<LostKey> {
        let (group, mut keys) = (copy.id().group, Vec::new());
        for (user, certificate, residence) in page.into_iter().take(KEYS_MAX) {
            if copy.takes_certificate(user, &certificate)
                && self.replica.signatures.all_hold(group, certificate.claims(user).into()).await
            {
                let home = self.kept_home(copy, (user, &certificate), residence).await;
                keys.push(LostKey { user, certificate: certificate.into(), home });
            }
        }
        keys
    }

    /// As a home: the certificates that `group` is owed, for the server whose tenure ends `chain`.
    pub(crate) async fn owed_certificates(
        &self,
        caller: PublicKey,
        (group, chain): (GroupId, ChainPart),
        after: Option<PublicKey>,
    ) -> Answer<PeerFrame> {
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        let ours = self.replica.known(group).ok_or(Problem::UnknownGroup)?;
        let is_its_server = move || {
            let shown = Known::from_part(Some(&ours), group, &chain);
            shown.is_some_and(|it| it.chain.current().server == caller)
        };
        if !self.replica.host.threads.read(is_its_server).await {
            return Err(Problem::NotAllowed.into());
        }
        let view = self.replica.shards[0].confirmed_view().await?;
        let users =
            BTreeSet::from_iter(view.vaults.users_owing(group).filter(|it| Some(*it) > after));
        let vaults = users.iter().filter_map(|user| view.vaults.rows().get(user));
        let owed = vaults.map(|it| (it.user, it.certificate.clone(), it.residence));
        Ok(PeerFrame::Certificates(owed.take(KEYS_MAX).collect()))
    }
}

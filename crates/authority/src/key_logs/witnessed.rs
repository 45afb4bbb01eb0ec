//! A server leaves the replacements that it knows of with its named witness. If its disks go back, it takes
//! them from there before it serves, so a restore brings no replaced key back.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_flow::{SWEEP_PERIOD, WAIT_LIMIT};
use guildhall_host::Lane;
use guildhall_machine::{Command, KeyRow, KeyStep};
use guildhall_protocol::{Certificate, GroupId, KeyHead, Problem, PublicKey};
use guildhall_replica::peer::{PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Load, bad_request};
use tokio::time::sleep;

use crate::Authority;
use crate::peers::Peer;

const PAGE_KEYS_MAX: usize = 256;

/// Leaves what a request could not.
pub async fn keep_leaving(authority: Arc<Authority>) {
    loop {
        sleep(SWEEP_PERIOD).await;
        if *authority.replica.shards[0].log.leads().borrow() {
            authority.leave_keys().await;
        }
    }
}

impl Authority {
    fn key_witness(&self) -> Option<Peer> {
        let own = self.replica.config.key.public();
        let named = self.replica.policy().witness.clone().filter(|it| it.server != own)?;
        Some(Peer::new(&self.replica, &named))
    }

    /// Has the witness keep each replacement that this process has not left with it yet.
    pub(crate) async fn leave_keys(&self) -> Option<()> {
        let witness = self.key_witness()?;
        self.publish_keys().await.ok()?;
        let news = {
            let (view, logs) = (self.replica.shards[0].view(), &self.key_logs);
            let (published, left) = (logs.published.lock(), logs.witnessed.lock());
            let vaults = published.numbers.keys().filter_map(|user| view.vaults.rows().get(user));
            let at_home = vaults.map(|it| (it.user, it.certificate.clone()));
            let is_news = |(user, it): &(PublicKey, Certificate)| {
                it.number > left.get(&(witness.server(), *user)).copied().unwrap_or(0)
            };
            Vec::from_iter(at_home.chain(view.noted_certificates()).filter(is_news))
        };
        for page in news.chunks(PAGE_KEYS_MAX) {
            let request = PeerRequest::KeepKeys(page.to_vec());
            matches!(witness.ask(&request, Lane::Live, WAIT_LIMIT).await?, PeerFrame::Yes)
                .then_some(())?;
            let mut left = self.key_logs.witnessed.lock();
            for (user, certificate) in page {
                let number = left.entry((witness.server(), *user)).or_default();
                *number = certificate.number.max(*number);
            }
        }
        Some(())
    }

    /// Takes back what the witness has, if the log has ever gone back. `None` if that has to be repeated.
    pub(crate) async fn regain_keys(&self) -> Option<()> {
        let was_restored = self.replica.shards[0].view().was_restored();
        let Some(witness) = self.key_witness().filter(|_| was_restored) else { return Some(()) };
        let mut first = PublicKey::ZERO;
        loop {
            let answer = witness.ask(&PeerRequest::KeptKeys(first), Lane::Live, WAIT_LIMIT).await?;
            let PeerFrame::Certificates(page) = answer else { return None };
            let next = page.get(PAGE_KEYS_MAX - 1).map(|it| it.0).filter(|it| *it > first);
            for (user, certificate) in page.into_iter().take(PAGE_KEYS_MAX) {
                self.regain_key(user, certificate).await.ok()?;
            }
            let Some(next) = next else { return Some(()) };
            first = next;
        }
    }

    async fn regain_key(&self, user: PublicKey, certificate: Certificate) -> Answer<()> {
        let head = KeyHead { certificate: certificate.clone(), residence: None };
        if self.merge_head(user, head).await?.is_none()
            && self
                .replica
                .signatures
                .all_hold(GroupId::ZERO, certificate.claims(user).into())
                .await
        {
            self.note_certificate(user, &certificate).await?;
        }
        Ok(())
    }

    /// The witness's end. It only stores them: the server checks what it gets back.
    pub(crate) async fn keep_keys(
        &self,
        caller: PublicKey,
        keys: Vec<(PublicKey, Certificate)>,
    ) -> Answer<PeerFrame> {
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        let view = self.replica.shards[0].confirmed_view().await?;
        if keys.len() > PAGE_KEYS_MAX {
            return Err(bad_request("too many keys"));
        }
        let mut news = BTreeMap::new();
        for (user, certificate) in keys {
            let kept = view.witnessed_keys(caller, user).next().filter(|it| it.0 == user);
            if kept
                .map(|it| it.1)
                .into_iter()
                .chain(news.get(&user))
                .all(|it| it.number < certificate.number)
            {
                news.insert(user, certificate);
            }
        }
        drop(view);
        if !news.is_empty() {
            // Anyone can name a witness, so these leave half of the room to its own users.
            self.replica.memory.has_room_for_key_rows(2).then_some(()).ok_or(Problem::Full)?;
            let add =
                |(user, it)| KeyStep::Add(KeyRow::Witnessed(caller, user), Some(Box::new(it)));
            self.commit_keys(Command::KeyRows(news.into_iter().map(add).collect())).await?;
        }
        Ok(PeerFrame::Yes)
    }

    /// A page of what `caller` has left here.
    pub(crate) async fn kept_keys(&self, caller: PublicKey, first: PublicKey) -> Answer<PeerFrame> {
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        let view = self.replica.shards[0].confirmed_view().await?;
        let page = view.witnessed_keys(caller, first).take(PAGE_KEYS_MAX);
        Ok(PeerFrame::Certificates(page.map(|(user, it)| (user, it.clone())).collect()))
    }
}

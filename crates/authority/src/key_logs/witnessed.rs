//! A server and its witness keep the same replacements. Each takes what it lacks from the other, and the
//! server does so before it serves. So no replaced key comes back, whichever of them has gone back.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use guildhall_flow::{SWEEP_PERIOD, WAIT_LIMIT};
use guildhall_host::{Lane, Route};
use guildhall_machine::{Command, KeyRow, KeyStep};
use guildhall_protocol::{
    Certificate, Frame, GroupId, Hash, Hint, KeyHead, Problem, PublicKey, Tag, hash,
};
use guildhall_replica::peer::{Heard, PeerFrame, PeerRequest};
use guildhall_replica::{Answer, Load, bad_request};
use tokio::time::sleep;

use crate::Authority;
use crate::peers::Peer;

pub(super) const PAGE_KEYS_MAX: usize = 256;
/// From one witness, which could otherwise send pages without end.
const FETCHED_KEYS_MAX: usize = 1 << 20;

/// Each user's latest.
pub(super) type Certificates = BTreeMap<PublicKey, Certificate>;

fn digest<'a>(keys: impl Iterator<Item = (PublicKey, &'a Certificate)>) -> Hash {
    hash(Tag::Server, &("left keys", Vec::from_iter(keys.map(|(user, it)| (user, it.number)))))
}

async fn hear(witness: &Peer, request: &PeerRequest) -> Option<Heard> {
    witness.hear((Route::Server, Lane::Live), request.to_bytes(), WAIT_LIMIT).await
}

/// All pages of the request that `from` makes. Their signatures are unchecked.
pub(super) async fn fetch_keys(
    witness: &Peer,
    from: impl Fn(PublicKey) -> PeerRequest,
) -> Option<Certificates> {
    let (mut all, mut first) = (Certificates::new(), PublicKey::ZERO);
    loop {
        let page = match hear(witness, &from(first)).await? {
            Heard::Peer(PeerFrame::Certificates(page)) => page,
            // Then nothing was left there either.
            Heard::Client(Frame::Problem(Problem::Unsupported)) => Vec::new(),
            _ => return None,
        };
        let next = page.get(PAGE_KEYS_MAX - 1).map(|it| it.0).filter(|it| *it > first);
        all.extend(page.into_iter().take(PAGE_KEYS_MAX));
        match next.filter(|_| all.len() < FETCHED_KEYS_MAX) {
            Some(next) => first = next,
            None => return Some(all),
        }
    }
}

/// Leaves what a request could not, and finds out what either side has lost.
pub async fn keep_leaving(authority: Arc<Authority>) {
    loop {
        sleep(SWEEP_PERIOD).await;
        authority.leave_all_for_rescues().await;
        if *authority.replica.shards[0].log.leads().borrow() {
            let step = async |witness| {
                authority.leave_keys_at(witness).await;
                authority.compare_keys(witness).await?;
                authority.leave_keys_at(witness).await
            };
            join_all(authority.all_run_witnesses().iter().map(step)).await;
        }
    }
}

impl Authority {
    /// Those that it knows of, as a home or from its groups.
    async fn replacements(&self) -> Option<Certificates> {
        self.publish_keys().await.ok()?;
        let (view, published) = (self.replica.shards[0].view(), self.key_logs.published.lock());
        let vaults = published.numbers.keys().filter_map(|user| view.vaults.rows().get(user));
        let at_home = vaults.map(|it| (it.user, it.certificate.clone()));
        let mut all = Vec::from_iter(at_home.chain(view.noted_certificates()));
        all.sort_by_key(|(user, it)| (*user, it.number));
        Some(all.into_iter().filter(|(_, it)| it.number > 0).collect())
    }

    /// Has the named witness keep each replacement that this process has not seen there.
    pub(crate) async fn leave_keys(&self) -> Option<()> {
        self.leave_keys_at(&self.named_witness()?).await
    }

    async fn leave_keys_at(&self, witness: &Hint) -> Option<()> {
        let mut news = Vec::from_iter(self.replacements().await?);
        if let Some(left) = self.key_logs.witnessed.lock().get(&witness.server) {
            news.retain(|(user, it)| left.get(user).is_none_or(|left| *left < it.number));
        }
        let peer = Peer::new(&self.replica, witness);
        for page in news.chunks(PAGE_KEYS_MAX) {
            let request = PeerRequest::KeepKeys(page.to_vec());
            matches!(peer.ask(&request, Lane::Live, WAIT_LIMIT).await?, PeerFrame::Yes)
                .then_some(())?;
            let mut left = self.key_logs.witnessed.lock();
            let numbers = page.iter().map(|(user, it)| (*user, it.number));
            left.entry(witness.server).or_default().extend(numbers);
        }
        Some(())
    }

    /// Takes what its witnesses have and it lacks. `None` if that has to be repeated.
    pub(crate) async fn regain_keys(&self) -> Option<()> {
        let witnesses = self.all_run_witnesses();
        join_all(witnesses.iter().map(|it| self.compare_keys(it))).await.into_iter().collect()
    }

    /// The same for one of them. It also notes what that lacks.
    pub(crate) async fn compare_keys(&self, witness: &Hint) -> Option<()> {
        let (own, peer) = (self.replacements().await?, Peer::new(&self.replica, witness));
        let request = PeerRequest::HasKeys(digest(own.iter().map(|(user, it)| (*user, it))));
        let kept = match hear(&peer, &request).await? {
            Heard::Peer(PeerFrame::Yes) => own.clone(),
            _ => fetch_keys(&peer, PeerRequest::KeptKeys).await?,
        };
        for (user, certificate) in &kept {
            if own.get(user).is_none_or(|own| own.number < certificate.number) {
                self.regain_key(*user, certificate.clone()).await.ok()?;
            }
        }
        let numbers = kept.into_iter().map(|(user, it)| (user, it.number));
        self.key_logs.witnessed.lock().insert(witness.server, numbers.collect());
        Some(())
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
            self.commit_head(caller, Command::KeyRows(news.into_iter().map(add).collect())).await?;
        }
        Ok(PeerFrame::Yes)
    }

    /// See [`PeerRequest::HasKeys`].
    pub(crate) async fn has_keys(&self, caller: PublicKey, theirs: Hash) -> Answer<PeerFrame> {
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        let view = self.replica.shards[0].confirmed_view().await?;
        let own = move || digest(view.witnessed_keys(caller, PublicKey::ZERO));
        let is_same = self.replica.host.threads.read(own).await == theirs;
        Ok(if is_same { PeerFrame::Yes } else { PeerFrame::No })
    }

    /// A page of what `caller` has left here.
    pub(crate) async fn kept_keys(&self, caller: PublicKey, first: PublicKey) -> Answer<PeerFrame> {
        let _ticket = self.replica.admission.admit(vec![Load::Errands])?;
        let view = self.replica.shards[0].confirmed_view().await?;
        let page = view.witnessed_keys(caller, first).take(PAGE_KEYS_MAX);
        Ok(PeerFrame::Certificates(page.map(|(user, it)| (user, it.clone())).collect()))
    }
}

//! A front's calls to its replicas. It follows one at a time, and that is its home's directory.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;
use guildhall_flow::{RETRY_MAX, UPKEEP_PERIOD, WAIT_LIMIT, backoff};
use guildhall_home::Directory;
use guildhall_host::{Call, Frames, Lane, NetError, Route};
use guildhall_machine::Known;
use guildhall_protocol::limits::STATUS_PERIOD;
use guildhall_protocol::{Card, ChainPart, GroupId, Problem, PublicKey, Signed, encode_versioned};
use guildhall_replica::{Hearsay, Notice, Serving, by_number};
use parking_lot::RwLock;
use tokio::sync::{broadcast, watch};
use tokio::time::{sleep, timeout};

use super::message::{FrontRequest, Update};
use super::mirror::Mirror;
use super::{FrontConfig, FrontRefusal};

/// A home that misses any looks at all its groups again.
const NOTICES_MAX: usize = 1024;

/// How a front stands with its replicas.
#[derive(Clone, Default)]
pub(super) struct Standing {
    /// The number and the address of the one that it follows, or is trying.
    pub replica: (usize, String),
    /// It has the directory, and some replica has answered its latest try.
    pub is_connected: bool,
    /// Why the front can never have the directory.
    pub refusal: Option<FrontRefusal>,
}

pub(super) struct Uplink {
    pub serving: Arc<Serving>,
    pub config: FrontConfig,
    pub standing: watch::Sender<Standing>,
    pub replicas: watch::Sender<Hearsay>,
    mirror: RwLock<Mirror>,
    notices: broadcast::Sender<Notice>,
}

/// How a watch has ended.
enum Ended {
    Unheard(Option<FrontRefusal>),
    /// The replica runs, but has no quorum or is stopping.
    Heard,
    Followed,
}

impl Uplink {
    pub fn new(serving: Arc<Serving>, config: FrontConfig) -> Arc<Self> {
        let listed = by_number(&config.replicas);
        let first = listed.clone().into_iter().nth(config.front % listed.len());
        let standing = Standing { replica: first.expect("it is in range"), ..<_>::default() };
        Arc::new(Self {
            replicas: watch::Sender::new(Hearsay::new(listed)),
            mirror: RwLock::new(Mirror::new(serving.host.memory_bytes)),
            standing: watch::Sender::new(standing),
            notices: broadcast::Sender::new(NOTICES_MAX),
            serving,
            config,
        })
    }

    /// The address of the one that it follows.
    pub fn replica(&self) -> String {
        self.standing.borrow().replica.1.clone()
    }

    pub async fn call(&self, address: &str, route: Route, body: Bytes) -> Result<Frames, NetError> {
        let server = self.config.hint.server.0;
        let call = Call { server, address: address.into(), lane: Lane::Live, route, body };
        Ok(Frames::new(self.serving.host.net.call(call).await?, Route::Front.request_bytes_max())
            .skipping(guildhall_protocol::Frame::is_skipped))
    }

    /// Watches each replica in turn, for as long as it serves. Never returns.
    ///
    /// A replica with no quorum still passes requests up its trunks. So the front stays connected
    /// for as long as any answers at all.
    pub async fn follow(self: Arc<Self>) {
        let (mut failures, mut unheard, mut refusal) = (0, 0, None);
        let first = self.standing.borrow().replica.0;
        let mut turn = self.replicas.borrow().to_ask(first);
        loop {
            let (number, address) = turn[0].clone();
            (failures, unheard, refusal) = match self.watch(&address).await {
                Ended::Followed => (0, 0, None),
                Ended::Heard => (failures + 1, 0, None),
                Ended::Unheard(cause) => (failures + 1, unheard + 1, refusal.or(cause)),
            };
            turn.rotate_left(1);
            let all = self.replicas.borrow().to_ask(number + 1);
            if failures == 0 || BTreeSet::from_iter(&all) != BTreeSet::from_iter(&turn) {
                turn = all;
            }
            let count = turn.len();
            if unheard == count && refusal.is_none() {
                tracing::warn!(replicas = ?turn, "no replica answers, so this front does not serve");
            }
            let is_refused = unheard >= count && self.mirror.read().card.is_none();
            self.standing.send_modify(|standing| {
                standing.replica = turn[0].clone();
                standing.is_connected &= unheard < count;
                standing.refusal = refusal.clone().filter(|_| is_refused);
            });
            let random = self.serving.host.random.below(u64::MAX);
            sleep(backoff((failures / count) as u32, RETRY_MAX, random)).await;
        }
    }

    async fn watch(&self, address: &str) -> Ended {
        let silence = 2 * STATUS_PERIOD;
        let call = self.call(address, Route::Front, encode_versioned(&FrontRequest::Watch));
        let mut frames = match timeout(silence, call).await {
            Ok(Ok(frames)) => frames,
            Ok(Err(NetError::WrongKey)) => {
                return Ended::Unheard(Some(FrontRefusal::Key(address.into())));
            }
            _ => return Ended::Unheard(None),
        };
        self.mirror.write().begin_watch();
        let mut ended = Ended::Heard;
        while let Ok(Ok(Some(frame))) = timeout(silence, frames.next_prefixed()).await {
            if let Err(version) =
                self.serving.versions.check_answer(self.config.hint.server, &frame)
            {
                return Ended::Unheard(Some(FrontRefusal::Version(address.into(), version)));
            }
            let Some(update) = Update::from_prefixed(&frame) else { break };
            if let Update::Whole { replicas, .. } = &update {
                self.replicas.send_modify(|known| known.hear(replicas.clone()));
                ended = Ended::Followed;
            }
            self.apply(update);
            let is_whole = self.mirror.read().card.is_some();
            self.standing.send_if_modified(|it| {
                std::mem::replace(&mut it.is_connected, is_whole) != is_whole
            });
        }
        ended
    }

    fn apply(&self, update: Update) {
        let changed = self.mirror.write().apply(update);
        changed.into_iter().for_each(|group| _ = self.notices.send(Notice::Chain(group)));
    }

    pub async fn ask(&self, address: &str, request: &FrontRequest) -> Result<Update, Problem> {
        let answer = async {
            let mut frames =
                self.call(address, Route::Front, encode_versioned(request)).await.ok()?;
            Update::from_prefixed(&frames.next_prefixed().await.ok()??)
        };
        timeout(WAIT_LIMIT, answer).await.ok().flatten().ok_or(Problem::Unavailable)
    }

    /// Returns once the mirror has what the replica answers.
    async fn catch_up(&self, request: FrontRequest) -> Result<(), Problem> {
        let (update, mut notices) =
            (self.ask(&self.replica(), &request).await?, self.notices.subscribe());
        let chain =
            if let Update::Known(Some(it)) = &update { Some(it.chain.clone()) } else { None };
        self.apply(update);
        // Only the watch can change the branch, since only it brings the log's choices in order.
        let is_on_rival = || {
            let (mirror, theirs) = (self.mirror.read(), chain.as_ref()?);
            Some(
                mirror.known(theirs.group())?.chain.contest(theirs)
                    == guildhall_protocol::Contest::Undecided,
            )
        };
        let agree = async {
            while is_on_rival() == Some(true) {
                let _ = notices.recv().await;
            }
        };
        timeout(WAIT_LIMIT, agree).await.or(Err(Problem::Unavailable))
    }

    pub fn known(&self, group: GroupId) -> Option<Arc<Known>> {
        self.mirror.read().known(group).cloned()
    }
}

/// The uplink, as a home's directory.
pub(super) struct Mirrored(pub Arc<Uplink>);

impl Directory for Mirrored {
    fn card(&self) -> Signed<Card> {
        self.0
            .mirror
            .read()
            .card
            .clone()
            .expect("a front takes no call before it has the directory")
    }

    fn known(&self, group: GroupId) -> Option<Arc<Known>> {
        self.0.known(group)
    }

    fn has_account(&self, user: &PublicKey) -> bool {
        self.0.mirror.read().has_account(user)
    }

    fn key_change(&self, user: &PublicKey) -> Option<guildhall_protocol::KeyChange> {
        self.0.mirror.read().key_change(user)
    }

    fn confirm_group(&self, group: GroupId) -> BoxFuture<'_, Result<(), Problem>> {
        Box::pin(self.0.catch_up(FrontRequest::ConfirmGroup(group)))
    }

    fn confirm_accounts(&self, users: Vec<PublicKey>) -> BoxFuture<'_, Result<(), Problem>> {
        Box::pin(self.0.catch_up(FrontRequest::ConfirmAccounts(users)))
    }

    fn learn(&self, group: GroupId, part: &ChainPart) {
        let shown = Known::from_part(self.known(group).as_deref(), group, part);
        let Some(news) = shown.and_then(|shown| self.0.mirror.write().learn(&shown)) else {
            return;
        };
        let _ = self.0.notices.send(Notice::Chain(group));
        // It is told until a replica has it, or the mirror has let go of it for a later one.
        let (uplink, news) = (self.0.clone(), Arc::downgrade(&news));
        self.0.serving.spawn(async move {
            while let Some(part) = news.upgrade().map(|it| it.chain.part(0, it.card.clone()))
                && let request = (FrontRequest::Hear { speaker: None, group, part })
                && uplink.ask(&uplink.replica(), &request).await.is_err()
            {
                sleep(UPKEEP_PERIOD).await;
            }
        });
    }

    fn hear<'a>(
        &'a self,
        speaker: PublicKey,
        group: GroupId,
        part: &'a ChainPart,
    ) -> BoxFuture<'a, Result<(), Problem>> {
        if self.known(group).is_some_and(|ours| ours.chain.rival(part).is_some()) {
            let (speaker, part) = (Some(speaker), part.clone());
            return Box::pin(self.0.catch_up(FrontRequest::Hear { speaker, group, part }));
        }
        self.learn(group, part);
        Box::pin(std::future::ready(Ok(())))
    }

    /// The replica that has the trunk has seen the card first.
    fn spread_card(&self, _: Signed<Card>) {}

    fn introductions_max(&self) -> u32 {
        self.0.mirror.read().introductions_max
    }

    fn notices(&self) -> broadcast::Receiver<Notice> {
        self.0.notices.subscribe()
    }
}

//! Follows each stream once at its authority, for all of this home's users who are in it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use guildhall_host::{Frames, Lane, Route};
use guildhall_protocol::limits::HEARTBEAT_S;
use guildhall_protocol::{ChainPart, Frame, GroupId, PublicKey, StreamId, Tip};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Server;
use crate::machine::{Notice, TenureId};
use crate::peer::{Heard, MEMBERSHIPS_USERS_MAX, PeerFrame, PeerRequest};
use crate::tail::{Batch, Close, Feed, Gather, Hub, Source};

const CALL_WAIT: Duration = Duration::from_secs(6);
/// A follow that misses a heartbeat by this much is made again.
const SILENCE: Duration = Duration::from_secs(HEARTBEAT_S + 2);
/// After this long without the authority, the users look for it themselves.
const OUTAGE: Duration = Duration::from_secs(8);
/// A group's notices are not asked for until it has had a tail open for this long.
const SETTLING: Duration = Duration::from_millis(15);

#[derive(Clone)]
struct Relay {
    server: Arc<Server>,
    group: GroupId,
}

/// How one call to the authority ended.
enum Ended {
    /// It got somewhere, or learned of a handoff, so the next can start at once.
    Moved,
    Failed,
    /// The feed's task is over.
    Finished,
}

impl Server {
    pub(super) fn relay(self: &Arc<Self>, group: GroupId) -> Arc<Hub> {
        let relay = || Relay { server: self.clone(), group };
        let (hub, is_new) = self.home.relays.get_or_make(group, &self.wakes, relay);
        if is_new {
            self.spawn(relay().carry_notices(Arc::downgrade(&hub)));
        }
        hub
    }
}

impl Relay {
    /// Calls the present authority. A redirect is filed, and reported as a move.
    async fn call(
        &self,
        request: impl FnOnce(TenureId) -> PeerRequest,
    ) -> Result<(Heard, Frames), Ended> {
        let known = self.server.known(self.group).ok_or(Ended::Failed)?;
        let hint = self.server.chain_part(&known, u32::MAX).card.ok_or(Ended::Failed)?.value.hint;
        let body = request(known.tenure()).to_bytes();
        let answer = self.server.call(&hint, Route::Server, Lane::Live, body, CALL_WAIT).await;
        let (first, rest) = answer.or(Err(Ended::Failed))?;
        match Heard::from_prefixed(&first).ok_or(Ended::Failed)? {
            Heard::Client(Frame::Chain(part)) => {
                self.server.learn(self.group, &part);
                let moved =
                    self.server.known(self.group).is_some_and(|now| now.tenure() > known.tenure());
                Err(if moved { Ended::Moved } else { Ended::Failed })
            }
            heard => Ok((heard, rest)),
        }
    }

    async fn pause(&self, failing: Duration) {
        let longest = (failing / 4).clamp(Duration::from_millis(40), Duration::from_secs(1));
        sleep(
            longest / 2
                + Duration::from_micros(
                    self.server.host.random.below(longest.as_micros() as u64 / 2),
                ),
        )
        .await;
    }

    async fn carry(self, hub: Arc<Hub>, feed: Arc<Feed>) {
        let mut worked = Instant::now();
        while !hub.retire(&feed) {
            let Some((user, from)) = feed.witness() else {
                // Its readers have all been removed, and are leaving. A new one gets a new feed.
                return hub.close(&feed, Close::Renew);
            };
            match self.follow(&hub, &feed, user, from).await.unwrap_or_else(|ended| ended) {
                Ended::Finished => return,
                Ended::Moved => worked = Instant::now(),
                Ended::Failed if worked.elapsed() > OUTAGE => {
                    return hub.close(&feed, Close::Renew);
                }
                Ended::Failed => self.pause(worked.elapsed()).await,
            }
        }
    }

    /// Follows the stream as `user` for as long as the authority allows.
    async fn follow(
        &self,
        hub: &Hub,
        feed: &Feed,
        user: PublicKey,
        from: u64,
    ) -> Result<Ended, Ended> {
        let stream = feed.stream;
        let (first, mut frames) = self
            .call(|tenure| PeerRequest::Follow { tenure, stream, user, from, once: false })
            .await?;
        let mut tip = match first {
            Heard::Peer(PeerFrame::Opening(opening)) if opening.position == from => {
                Tip::open(self.group, stream, &opening).or(Err(Ended::Failed))?
            }
            Heard::Peer(PeerFrame::No) => {
                feed.dismiss(user);
                return Ok(Ended::Moved);
            }
            Heard::Client(Frame::Renew) => {
                hub.close(feed, Close::Renew);
                return Ok(Ended::Finished);
            }
            _ => return Err(Ended::Failed),
        };
        let mut ended = Ended::Failed;
        let mut gather = Gather::new(feed);
        while let Some(heard) = next_gathering(&mut frames, &mut gather).await {
            match heard {
                Heard::Peer(frame) => gather.add(link(frame, &mut tip).ok_or(Ended::Failed)?),
                Heard::Client(Frame::Chain(part)) => self.server.learn(self.group, &part),
                // A replica that is leaving says so too. One batch shows whether the gap can be had.
                Heard::Client(Frame::Renew)
                    if tip.size() == from && self.is_lost(stream, user, from).await =>
                {
                    hub.close(feed, Close::Renew);
                    return Ok(Ended::Finished);
                }
                Heard::Client(_) => break,
            }
            ended = Ended::Moved;
            if hub.retire(feed) {
                return Ok(Ended::Finished);
            }
        }
        Ok(ended)
    }

    async fn once(&self, stream: StreamId, user: PublicKey, from: u64) -> Result<Heard, Ended> {
        let request = |tenure| PeerRequest::Follow { tenure, stream, user, from, once: true };
        match self.call(request).await {
            Err(Ended::Moved) => self.call(request).await,
            answer => answer,
        }
        .map(|(heard, _)| heard)
    }

    async fn is_lost(&self, stream: StreamId, user: PublicKey, from: u64) -> bool {
        matches!(self.once(stream, user, from).await, Ok(Heard::Client(Frame::Renew)))
    }

    /// Keeps the hub told of the circles that its users enter, for as long as it exists.
    async fn carry_notices(self, hub: Weak<Hub>) {
        sleep(SETTLING).await;
        let mut worked = Instant::now();
        while hub.strong_count() > 0 {
            match self.listen(&hub).await.unwrap_or_else(|ended| ended) {
                Ended::Failed => self.pause(worked.elapsed()).await,
                _ => worked = Instant::now(),
            }
        }
    }

    async fn listen(&self, hub: &Weak<Hub>) -> Result<Ended, Ended> {
        let (Heard::Peer(PeerFrame::Listening(card)), mut frames) =
            self.call(|tenure| PeerRequest::Notices { tenure }).await?
        else {
            return Err(Ended::Failed);
        };
        self.server
            .learn(self.group, &ChainPart { skipped: 0, records: Vec::new(), card: Some(card) });
        let deliver = |heard| match (heard, hub.upgrade()) {
            (Heard::Peer(PeerFrame::Notices(notices)), Some(hub)) => {
                notices.into_iter().for_each(|notice| hub.notify(notice, None));
                Ok(())
            }
            _ => Err(Ended::Failed),
        };
        // Tails that were open before now may have missed a notice.
        let users = hub.upgrade().ok_or(Ended::Finished)?.users();
        for users in users.chunks(MEMBERSHIPS_USERS_MAX) {
            deliver(
                self.call(|tenure| PeerRequest::Memberships { tenure, users: users.to_vec() })
                    .await?
                    .0,
            )?;
        }
        let listening = Instant::now();
        while let Some(heard) = next(&mut frames).await {
            deliver(heard)?;
        }
        Ok(if listening.elapsed() > SILENCE { Ended::Moved } else { Ended::Failed })
    }
}

async fn next(frames: &mut Frames) -> Option<Heard> {
    Heard::from_prefixed(&timeout(SILENCE, frames.next_prefixed()).await.ok()?.ok()??)
}

async fn next_gathering(frames: &mut Frames, gather: &mut Gather<'_>) -> Option<Heard> {
    if let Some(due) = gather.due() {
        match timeout_at(due, next(frames)).await {
            Ok(heard) => return heard,
            Err(_) => gather.flush(),
        }
    }
    next(frames).await
}

/// The batch in `frame`, if it leads from `tip` to its signed head. Readers check the signature.
fn link(frame: PeerFrame, tip: &mut Tip) -> Option<Arc<Batch>> {
    let PeerFrame::Batch { start, slots, statement, removed } = frame else { return None };
    let before = Some(tip.clone()).filter(|tip| tip.size() == start)?;
    slots.iter().try_for_each(|slot| tip.append(&slot.ok()?).ok().map(drop))?;
    let linked = statement.value.heads.first()?.id == tip.previous();
    linked.then(|| Batch::new(start, slots, statement, removed, Some(before)))
}

impl Source for Relay {
    fn fill(&self, hub: Arc<Hub>, feed: Arc<Feed>) {
        self.server.spawn(self.clone().carry(hub, feed));
    }

    fn backfill(
        &self,
        stream: StreamId,
        user: PublicKey,
        from: u64,
    ) -> BoxFuture<'static, Option<Arc<Batch>>> {
        let relay = self.clone();
        Box::pin(async move {
            match relay.once(stream, user, from).await.ok()? {
                Heard::Peer(PeerFrame::Batch { start, slots, statement, removed })
                    if start == from && !slots.0.is_empty() =>
                {
                    Some(Batch::new(start, slots, statement, removed, None))
                }
                _ => None,
            }
        })
    }

    fn grants(&self, tenure: u32, user: PublicKey) -> BoxFuture<'static, Vec<Notice>> {
        let relay = self.clone();
        Box::pin(async move {
            loop {
                let mut asked = None;
                let request = |tenure: TenureId| {
                    asked = Some(tenure.number);
                    PeerRequest::Memberships { tenure, users: vec![user] }
                };
                match (relay.call(request).await, asked >= Some(tenure)) {
                    (Ok((Heard::Peer(PeerFrame::Notices(grants)), _)), true) => return grants,
                    (Err(Ended::Moved), _) => {}
                    _ => return Vec::new(),
                }
            }
        })
    }

    fn home(&self) -> Option<PublicKey> {
        Some(self.server.config.key.public())
    }

    fn chain_after(&self, tenure: u32) -> Option<ChainPart> {
        let known = self.server.known(self.group)?;
        Some(self.server.chain_part(&known, known.chain.tenure(tenure)?.records))
    }
}

//! One reader's way through the feeds of their streams.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use guildhall_host::Response;
use guildhall_protocol::{Frame, Head, PublicKey, Statement, StreamId, TailMode};

use super::feed::Next;
use super::hub::Listener;
use super::{Batch, Close, Feed, Hub};

/// A reader further behind than this resumes, and pages the gap in the history lane.
pub const BACKFILL_SLOTS_MAX: u64 = 1 << 16;
/// A client's tail touches no feed for this long, so one that is closed at once costs nothing.
const SETTLING: Duration = Duration::from_millis(15);

/// Delivers each stream from a position, in order, up to the commit that removes the reader.
pub struct Tail {
    hub: Arc<Hub>,
    listener: Arc<Listener>,
    cursors: Vec<Cursor>,
    /// The cursor to look at first, so that a busy stream does not starve the others.
    turn: usize,
    /// Where each stream was when the tail began. A home's follow does not watch for more.
    began: Option<BTreeMap<StreamId, u64>>,
    redirect: Option<Bytes>,
    count: Arc<AtomicUsize>,
}

struct Cursor {
    feed: Arc<Feed>,
    position: u64,
    /// The feed's version when there was last nothing to read.
    idle_at: u64,
    /// Its version when the cursor was made. A heartbeat from before then is no news.
    attached_at: u64,
}

impl Tail {
    /// Starts to collect notices for `user`. Made before their snapshot, it misses none.
    pub fn new(hub: Arc<Hub>, user: PublicKey, count: &Arc<AtomicUsize>) -> Self {
        count.fetch_add(1, Ordering::Relaxed);
        let (listener, count) = (hub.listen(user), count.clone());
        Self { hub, listener, cursors: Vec::new(), turn: 0, began: None, redirect: None, count }
    }

    fn attach(&mut self, stream: StreamId, position: u64, alone: bool) {
        let feed = self.hub.subscribe(&self.listener, stream, position, alone);
        self.cursors.push(Cursor { attached_at: feed.version(), feed, position, idle_at: 0 });
    }

    /// The frames that follow a snapshot of `heads`, made in `tenure`.
    pub fn for_client(self, heads: Vec<Head>, tenure: u32, mode: TailMode) -> Response {
        let frames = move |(mut tail, mut tenure): (Self, u32)| async move {
            let batch = match tail.next().await {
                Ok(batch) => batch,
                Err(last) => return (last.into_iter().collect(), None),
            };
            let mut frames = Vec::with_capacity(1);
            if batch.statement.value.tenure > tenure {
                if !tail.is_granted_by_signer_of(&batch).await {
                    return (vec![Frame::Renew.to_bytes()], None);
                }
                frames.extend(
                    tail.hub.source.chain_after(tenure).map(|part| Frame::Chain(part).to_bytes()),
                );
                tenure = batch.statement.value.tenure;
            }
            // A former home hears no more of the user's new circles, so its tail would lack them.
            if tail.hub.source.home().is_some_and(|home| batch.moves(tail.listener.user, home)) {
                tail.listener.renew();
            }
            let is_removed = batch.removed == Some(tail.listener.user);
            frames.push(batch.for_client(if is_removed { TailMode::Full } else { mode }));
            (frames, Some((tail, tenure)))
        };
        let begin = async move {
            tokio::time::sleep(SETTLING).await;
            let mut tail = self;
            heads
                .iter()
                .for_each(|head| tail.attach(head.stream, head.position + 1, heads.len() == 1));
            tail.began = Some(heads.iter().map(|head| (head.stream, head.position)).collect());
            stream::unfold(
                Some((tail, tenure)),
                move |state| async move { Some(frames(state?).await) },
            )
        };
        stream::once(begin).flatten().flat_map(stream::iter::<Vec<Bytes>>).boxed()
    }

    /// Whether the tenure that signed `batch` has had the reader in each of their streams since
    /// before where they stand in it. What an earlier tenure granted counts for nothing.
    async fn is_granted_by_signer_of(&self, batch: &Batch) -> bool {
        let Statement { tenure, heads, .. } = &batch.statement.value;
        let grants = self.hub.source.grants(*tenure, self.listener.user).await;
        let joined = BTreeMap::from_iter(grants.iter().map(|grant| (grant.stream, grant.joined)));
        let places = self.cursors.iter().map(|cursor| (cursor.feed.stream, cursor.position));
        let mut places = places.chain(heads.iter().map(|head| (head.stream, batch.start)));
        places.all(|(stream, position)| joined.get(&stream).is_some_and(|at| *at < position))
    }

    /// One stream from `from`, for a home, while `allowed` says so.
    pub fn for_home(
        mut self,
        stream: StreamId,
        from: u64,
        allowed: impl FnMut() -> bool + Send + 'static,
    ) -> Response {
        self.attach(stream, from, true);
        let frames = stream::unfold(Some((self, allowed)), |state| async move {
            let (mut tail, mut allowed) = state?;
            match tail.next().await {
                Ok(batch) => allowed().then(|| (batch.for_home(), Some((tail, allowed)))),
                Err(last) => Some((last?, None)),
            }
        });
        frames.boxed()
    }

    /// The next batch of any stream, or the frame that ends the tail, if there is one.
    async fn next(&mut self) -> Result<Arc<Batch>, Option<Bytes>> {
        let renew = || Some(Frame::Renew.to_bytes());
        loop {
            if self.listener.must_renew.load(Ordering::Relaxed) || self.has_new_stream() {
                return Err(renew());
            }
            let Some((index, next)) = self.poll_cursors() else {
                if self.cursors.is_empty() {
                    return Err(self.redirect.take());
                }
                self.listener.woken.notified().await;
                continue;
            };
            let (stream, position) =
                (self.cursors[index].feed.stream, self.cursors[index].position);
            let batch = match next {
                Next::Batch(batch) => batch.since(position),
                Next::Behind => self
                    .hub
                    .source
                    .backfill(stream, self.listener.user, position)
                    .await
                    .ok_or_else(renew)?,
                Next::Closed(Close::Sealed(redirect)) => {
                    self.redirect = Some(redirect);
                    self.detach(index);
                    continue;
                }
                Next::Closed(Close::Renew) | Next::Idle => return Err(renew()),
            };
            self.cursors[index].position = batch.end;
            if batch.removed == Some(self.listener.user) {
                self.detach(index);
            }
            return Ok(batch);
        }
    }

    /// The first cursor from `turn` on that is not idle.
    fn poll_cursors(&mut self) -> Option<(usize, Next)> {
        for _ in 0..self.cursors.len() {
            self.turn = (self.turn + 1) % self.cursors.len();
            let cursor = &mut self.cursors[self.turn];
            let version = cursor.feed.version();
            if version == cursor.idle_at {
                continue;
            }
            match cursor.feed.next(cursor.position, cursor.idle_at.max(cursor.attached_at)) {
                Next::Idle => cursor.idle_at = version,
                Next::Batch(beat) if beat.start == beat.end => {
                    cursor.idle_at = version;
                    return Some((self.turn, Next::Batch(beat)));
                }
                next => return Some((self.turn, next)),
            }
        }
        None
    }

    fn has_new_stream(&self) -> bool {
        let notices = std::mem::take(&mut *self.listener.notices.lock());
        let Some(began) = &self.began else { return false };
        let is_full = began.len() >= guildhall_protocol::limits::SNAPSHOT_STREAMS_MAX;
        notices
            .iter()
            .any(|notice| began.get(&notice.stream).map_or(!is_full, |&head| notice.joined > head))
    }

    fn detach(&mut self, index: usize) {
        self.cursors.remove(index).feed.unsubscribe(&self.listener);
    }
}

impl Drop for Tail {
    fn drop(&mut self) {
        self.cursors.iter().for_each(|cursor| cursor.feed.unsubscribe(&self.listener));
        self.hub.unlisten(&self.listener);
        self.count.fetch_sub(1, Ordering::Relaxed);
    }
}

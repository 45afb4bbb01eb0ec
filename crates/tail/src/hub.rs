//! The feeds and the readers of one group.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use futures::future::BoxFuture;
use guildhall_protocol::limits::PAGE_SLOTS_MAX;
use guildhall_protocol::{Attestation, Card, ChainPart, Hash, PublicKey, Signed, Status, StreamId};
use guildhall_trunk::{Change, Ending, Grant};
use parking_lot::Mutex;

use crate::listener::{Listener, Waker};
use crate::{Batch, Fanout, Feed, Wakes};

/// How far before a stream's end a new feed may start.
const SHARED_SLOTS: u64 = PAGE_SLOTS_MAX as u64;

/// All that one user may read, by the word of one tenure.
#[derive(Clone, Debug)]
pub struct Access {
    /// The tenure. Its word is good only for what it signs itself.
    pub tenure: u32,
    /// One for each of the user's streams.
    pub grants: Vec<Grant>,
    /// A digest of the user's offers, if they have any.
    pub offers: Option<Hash>,
}

/// Where a hub's batches come from. An authority is asked for them, and a home is told what its
/// readers want, so each leaves the other's methods as they are.
pub trait Source: Send + Sync + 'static {
    /// One batch from `from` for a reader who is behind the feed, if they may have it.
    fn backfill(
        &self,
        stream: StreamId,
        user: PublicKey,
        from: u64,
    ) -> BoxFuture<'static, Option<Arc<Batch>>>;

    /// At an authority: how many commits `stream` has.
    fn size(&self, _stream: StreamId) -> Option<u64> {
        None
    }

    /// At an authority: adds what has been committed since to `feed`.
    fn fill<'a>(&'a self, _feed: &'a Arc<Feed>, _wakes: &'a mut Wakes) -> BoxFuture<'a, ()> {
        Box::pin(async {})
    }

    /// At an authority: why it signs nothing beyond its present heads, if so.
    fn ending(&self) -> Option<Ending> {
        None
    }

    /// At an authority: what `user` may read now, and if a `home` asks, may be sent through it.
    fn access(&self, _user: PublicKey, _home: Option<PublicKey>) -> Option<Access> {
        None
    }

    /// At a home: what its readers want has changed. The hub is locked, which orders the changes.
    fn changed(&self, _change: Change) {}

    /// At a home: the rest of the chain, if `tenure` has ended.
    fn chain_after(&self, _tenure: u32) -> Option<ChainPart> {
        None
    }
}

/// See the module. It lasts as long as anyone reads it.
pub struct Hub {
    pub(crate) source: Box<dyn Source>,
    pub(crate) fanout: Arc<Fanout>,
    state: Mutex<State>,
    outage: Mutex<Option<Status>>,
}

/// Every feed has a listener, and every reader's listener is in `listeners`.
#[derive(Default)]
struct State {
    feeds: BTreeMap<StreamId, Arc<Feed>>,
    listeners: BTreeMap<u64, Arc<Listener>>,
    readers: BTreeMap<(PublicKey, u64), Arc<Listener>>,
}

impl State {
    fn listeners_of(&self, user: PublicKey) -> impl Iterator<Item = &Arc<Listener>> {
        self.readers.range((user, 0)..=(user, u64::MAX)).map(|(_, listener)| listener)
    }
}

impl Hub {
    /// A hub that nobody reads yet.
    pub fn new(source: impl Source, fanout: Arc<Fanout>) -> Arc<Self> {
        let (state, outage) = Default::default();
        Arc::new(Self { source: Box::new(source), fanout, state, outage })
    }

    /// The feed of `stream`, if anyone reads it.
    pub fn feed(&self, stream: StreamId) -> Option<Arc<Feed>> {
        self.state.lock().feeds.get(&stream).cloned()
    }

    /// Notes that `stream` has new commits.
    pub fn stir(self: &Arc<Self>, stream: StreamId) {
        self.feed(stream).inspect(|feed| self.fanout.stir(self, Some(feed)));
    }

    /// Notes that the source may have ended.
    pub fn stir_all(self: &Arc<Self>) {
        self.fanout.stir(self, None);
    }

    pub(crate) async fn fill(&self, feed: Option<Arc<Feed>>, wakes: &mut Wakes) {
        // Asked first, so that the feeds are filled to the source's very end.
        let ending = self.source.ending();
        let feeds = match ending {
            Some(_) => self.state.lock().feeds.values().cloned().collect(),
            None => Vec::from_iter(feed),
        };
        for feed in &feeds {
            feed.is_stirred.store(false, Ordering::Release);
            self.source.fill(feed, wakes).await;
        }
        ending.into_iter().for_each(|ending| self.end(ending));
    }

    /// Tells the readers of `user` what they may read, or with `None` to ask the source again.
    pub fn grant(&self, user: PublicKey, access: Option<Access>, wakes: &mut Wakes) {
        for listener in self.state.lock().listeners_of(user) {
            listener.inbox.lock().access.insert(user, access.clone());
            wakes.add(listener);
        }
    }

    /// Tells the trunks which server the group is about to be handed to.
    pub fn announce(&self, successor: &Signed<Card>) {
        for listener in self.state.lock().listeners.values().filter(|it| it.waker.is_trunk) {
            listener.inbox.lock().successor = Some(successor.clone());
            listener.wake_now();
        }
    }

    /// Ends every present reader after what the feeds hold. Later ones start afresh.
    pub fn end(&self, ending: Ending) {
        let mut state = self.state.lock();
        for listener in std::mem::take(&mut *state).listeners.values() {
            listener.inbox.lock().ending = Some(ending.clone());
            listener.wake_now();
        }
        self.source.changed(Change::Close);
    }

    /// Tells the source all that the readers want, as it would be told by a hub that was empty.
    pub fn restate(&self) {
        let state = self.state.lock();
        let mut users = Vec::from_iter(state.readers.keys().map(|(user, _)| *user));
        users.dedup();
        let follow = |feed: &Arc<Feed>| Change::Follow { stream: feed.stream, from: feed.end() };
        let changes = users.into_iter().map(Change::AddReader);
        changes.chain(state.feeds.values().map(follow)).for_each(|it| self.source.changed(it));
        // A trunk to another replica finds out here that its tenure has ended.
        state.listeners.values().filter(|it| it.waker.is_trunk).for_each(|it| it.wake_now());
    }

    /// Tells the tails whether the authority is out of reach.
    pub fn set_outage(&self, outage: Option<Status>) {
        if std::mem::replace(&mut *self.outage.lock(), outage) != outage {
            let mut wakes = Wakes::default();
            self.state.lock().listeners.values().for_each(|listener| wakes.add(listener));
            self.fanout.wake(wakes);
        }
    }

    /// Asks one tail, drawn by `random`, to check on the authority.
    pub fn ask_one_tail(&self, check: Attestation, random: u64) {
        let state = self.state.lock();
        let mut tails = state.listeners.values().filter(|it| !it.waker.is_trunk);
        let drawn = (random as usize).checked_rem(tails.clone().count());
        if let Some(tail) = drawn.and_then(|index| tails.nth(index)) {
            tail.inbox.lock().check = Some(check);
            tail.wake_now();
        }
    }

    pub(crate) fn outage(&self) -> Option<Status> {
        *self.outage.lock()
    }

    pub(crate) fn listen(&self, waker: Arc<Waker>) -> Arc<Listener> {
        let number = self.fanout.listeners_made.fetch_add(1, Ordering::Relaxed);
        let listener = Listener { number, waker, is_stirred: true.into(), inbox: Mutex::default() };
        self.state.lock().listeners.entry(number).or_insert(Arc::new(listener)).clone()
    }

    pub(crate) fn unlisten(&self, listener: &Listener) {
        self.state.lock().listeners.remove(&listener.number);
    }

    pub(crate) fn add_reader(&self, listener: &Arc<Listener>, user: PublicKey) {
        let mut state = self.state.lock();
        if state.listeners.contains_key(&listener.number) {
            state.readers.insert((user, listener.number), listener.clone());
            listener.inbox.lock().access.entry(user).or_default();
            self.source.changed(Change::AddReader(user));
        }
    }

    pub(crate) fn remove_reader(&self, listener: &Listener, user: PublicKey) {
        let mut state = self.state.lock();
        listener.inbox.lock().access.remove(&user);
        if state.readers.remove(&(user, listener.number)).is_some()
            && state.listeners_of(user).next().is_none()
        {
            self.source.changed(Change::RemoveReader(user));
        }
    }

    pub(crate) fn subscribe(
        self: &Arc<Self>,
        listener: &Arc<Listener>,
        stream: StreamId,
        from: u64,
    ) -> Arc<Feed> {
        // Before the lock: a source is locked while it stirs its hubs.
        let size = self.source.size(stream);
        // Readers who come back together share the batches that they missed, if those are few.
        let from = size.map_or(from, |size| from.clamp(size.saturating_sub(SHARED_SLOTS), size));
        let mut state = self.state.lock();
        if !state.listeners.contains_key(&listener.number) {
            return Arc::new(Feed::new(stream, 0));
        }
        let feed = state.feeds.entry(stream).or_insert_with(|| {
            let feed = Arc::new(Feed::new(stream, from));
            self.source.changed(Change::Follow { stream, from });
            self.fanout.stir(self, Some(&feed));
            feed
        });
        feed.subscribe(listener);
        feed.clone()
    }

    pub(crate) fn unsubscribe(&self, listener: &Listener, feed: &Arc<Feed>) {
        let mut state = self.state.lock();
        let is_current = state.feeds.get(&feed.stream).is_some_and(|now| Arc::ptr_eq(now, feed));
        if feed.unsubscribe(listener) && is_current {
            state.feeds.remove(&feed.stream);
            self.source.changed(Change::Unfollow(feed.stream));
        }
    }
}

/// Hubs by name.
pub struct Hubs<K>(Mutex<BTreeMap<K, Weak<Hub>>>);

impl<K> Default for Hubs<K> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord> Hubs<K> {
    /// The hub, if anyone reads it.
    pub fn get(&self, key: &K) -> Option<Arc<Hub>> {
        self.0.lock().get(key)?.upgrade()
    }

    /// The hub, which `make` makes if need be.
    pub fn get_or_make(&self, key: K, make: impl FnOnce() -> Arc<Hub>) -> Arc<Hub> {
        let mut hubs = self.0.lock();
        if let Some(hub) = hubs.get(&key).and_then(Weak::upgrade) {
            return hub;
        }
        if hubs.len().is_multiple_of(256) {
            hubs.retain(|_, hub| hub.strong_count() > 0);
        }
        let hub = make();
        hubs.insert(key, Arc::downgrade(&hub));
        hub
    }

    /// Whether nobody reads any.
    pub fn is_idle(&self) -> bool {
        self.0.lock().values().all(|hub| hub.strong_count() == 0)
    }

    /// Sends every reader to another replica.
    pub fn end_all(&self) {
        let hubs: Vec<_> = self.0.lock().values().filter_map(Weak::upgrade).collect();
        hubs.iter().for_each(|hub| hub.end(Ending::Replica));
    }
}

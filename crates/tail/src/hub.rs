//! The feeds and the readers of one group.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::BoxFuture;
use guildhall_protocol::limits::PAGE_SLOTS_MAX;
use guildhall_protocol::{Attestation, PublicKey, Status, StreamId, TailMode};
use guildhall_trunk::{Change, Ending};
use parking_lot::Mutex;

use crate::fanout::Fill;
use crate::feed::{Followers, Readers};
use crate::listener::{Listener, Waker};
use crate::rate_limit::RateLimit;
use crate::source::Source;
use crate::{Access, Fanout, Feed, Publisher, Relay, Wakes};

/// How far before a stream's end a new feed may start.
const SHARED_SLOTS: u64 = PAGE_SLOTS_MAX as u64;

/// So much of a grant's digest of offers follows from their terms. The rest also counts those that were made.
pub(crate) const OFFER_TERMS_BYTES: usize = 24;

/// Joins alone make a batch only this often. Each is signed at every replica, and a rush fills hundreds of
/// circles at once.
const JOINS_GATHER: Duration = Duration::from_millis(45);

/// See the module. It lasts as long as anyone reads it.
pub struct Hub {
    pub(crate) source: Source,
    pub(crate) fanout: Arc<Fanout>,
    state: Mutex<State>,
    outage: Mutex<Option<Status>>,
}

/// Every feed has a listener or a guard, and every reader's listener is in `listeners`.
#[derive(Default)]
struct State {
    feeds: BTreeMap<StreamId, Arc<Feed>>,
    /// How many guards each feed has, if any.
    guards: BTreeMap<StreamId, usize>,
    listeners: BTreeMap<u64, Arc<Listener>>,
    readers: BTreeMap<(PublicKey, u64), Arc<Listener>>,
    /// How many offers each reader has been made while reading, if any.
    offers_made: BTreeMap<PublicKey, u64>,
    /// How many readers have come since the source last dropped the group.
    newcomers: usize,
}

impl State {
    fn is_current(&self, feed: &Arc<Feed>) -> bool {
        self.feeds.get(&feed.stream).is_some_and(|now| Arc::ptr_eq(now, feed))
    }

    fn listeners_of(&self, user: PublicKey) -> impl Iterator<Item = &Arc<Listener>> {
        self.readers.range((user, 0)..=(user, u64::MAX)).map(|(_, listener)| listener)
    }
}

/// Keeps a home's feed taking what its trunk brings, whether or not anyone follows the stream.
pub struct FeedGuard {
    hub: Arc<Hub>,
    /// The feed.
    pub feed: Arc<Feed>,
}

impl Drop for FeedGuard {
    fn drop(&mut self) {
        let (mut state, stream) = (self.hub.state.lock(), self.feed.stream);
        if state.is_current(&self.feed)
            && let Some(count @ 2..) = state.guards.remove(&stream)
        {
            state.guards.insert(stream, count - 1);
        }
        self.hub.drop_if_unused(&mut state, &self.feed);
    }
}

impl Fill for Hub {
    fn fill<'a>(&'a self, feed: Option<Arc<Feed>>, wakes: &'a mut Wakes) -> BoxFuture<'a, bool> {
        Box::pin(async move {
            let Some(publisher) = self.source.publisher() else { return false };
            // Asked first, so that the feeds are filled to the source's very end.
            let Some(ending) = publisher.ending() else {
                // Its last reader may have left while it was queued.
                let feed = feed.filter(|feed| self.state.lock().is_current(feed));
                let Some(feed) = feed else { return false };
                feed.is_queued.store(false, Ordering::Release);
                let is_resting = feed.filled_at().is_some_and(|at| at.elapsed() < JOINS_GATHER);
                return is_resting && publisher.lacks_only_joins(&feed)
                    || publisher.fill(&feed, wakes).await;
            };
            let feeds = Vec::from_iter(self.state.lock().feeds.values().cloned());
            for feed in &feeds {
                feed.is_queued.store(false, Ordering::Release);
                while publisher.fill(feed, wakes).await {}
            }
            self.end(ending);
            false
        })
    }
}

impl Readers for Hub {
    fn hold_backfill(&self, batch: Arc<crate::Batch>) {
        self.fanout.hold_backfill(batch);
    }

    /// An outsider can be banned too, and their tails must not stir.
    fn hasten(&self, user: PublicKey, stream: StreamId, wakes: &mut Wakes) {
        for listener in self.state.lock().listeners_of(user) {
            let mut inbox = listener.inbox.lock();
            if inbox.streams.contains(&stream) {
                inbox.is_hastened = true;
                wakes.add(listener);
            }
        }
    }
}

impl Hub {
    /// An authority's hub, which nobody reads yet.
    pub fn publishing(publisher: impl Publisher, fanout: Arc<Fanout>) -> Arc<Self> {
        Self::new(Source::Log(Box::new(publisher)), fanout)
    }

    /// A home's hub, which nobody reads yet.
    pub fn relaying(relay: impl Relay, fanout: Arc<Fanout>) -> Arc<Self> {
        Self::new(Source::Trunk(Box::new(relay)), fanout)
    }

    fn new(source: Source, fanout: Arc<Fanout>) -> Arc<Self> {
        let (state, outage) = Default::default();
        Arc::new(Self { source, fanout, state, outage })
    }

    /// The feed of `stream`, if anyone reads or guards it.
    pub fn feed(&self, stream: StreamId) -> Option<Arc<Feed>> {
        self.state.lock().feeds.get(&stream).cloned()
    }

    /// Guards the feed of `stream`, which is made if need be. The source is told nothing.
    pub fn guard(self: &Arc<Self>, stream: StreamId) -> FeedGuard {
        let mut state = self.state.lock();
        *state.guards.entry(stream).or_default() += 1;
        let feed = state.feeds.entry(stream).or_insert_with(|| Feed::new(stream, self));
        FeedGuard { hub: self.clone(), feed: feed.clone() }
    }

    /// Guards every feed that there is.
    pub fn guard_all(self: &Arc<Self>) -> Vec<FeedGuard> {
        let streams = Vec::from_iter(self.state.lock().feeds.keys().copied());
        streams.into_iter().map(|stream| self.guard(stream)).collect()
    }

    /// Notes that `stream` has new commits.
    pub fn committed(self: &Arc<Self>, stream: StreamId) {
        self.feed(stream).inspect(|feed| self.fanout.queue(self.clone(), Some(feed)));
    }

    /// Notes that the source may have ended.
    pub fn check_ending(self: &Arc<Self>) {
        self.fanout.queue(self.clone(), None);
    }

    fn tell_relay(&self, change: Change) {
        if let Some(relay) = self.source.relay() {
            relay.changed(change);
        }
    }

    /// Notes an offer to `user`. It is news even if its terms are those of one just declined.
    pub fn count_offer(&self, user: PublicKey) {
        let mut state = self.state.lock();
        if state.listeners_of(user).next().is_some() {
            *state.offers_made.entry(user).or_default() += 1;
        }
    }

    /// At an authority: see [`Publisher::access`].
    pub(crate) fn access(&self, user: PublicKey, home: Option<PublicKey>) -> Option<Access> {
        let mut access = self.source.publisher()?.access(user, home)?;
        if let Some(digest) = &mut access.offers
            && let Some(made) = self.state.lock().offers_made.get(&user)
        {
            digest.0[OFFER_TERMS_BYTES..]
                .iter_mut()
                .zip(made.to_le_bytes())
                .for_each(|(byte, it)| *byte ^= it);
        }
        Some(access)
    }

    /// Tells the readers of `user` what they may read, or with `None` to ask the source again.
    pub fn grant(&self, user: PublicKey, access: Option<Access>, wakes: &mut Wakes) {
        for listener in self.state.lock().listeners_of(user) {
            listener.inbox.lock().access.insert(user, access.clone());
            wakes.add(listener);
        }
    }

    /// Ends the reads of `user` in channels, whose feeds will show nothing of the removal at `position`.
    pub fn shut_out(&self, user: PublicKey, position: u64, wakes: &mut Wakes) {
        for listener in self.state.lock().listeners_of(user) {
            listener.inbox.lock().removed.insert(user, position);
            wakes.add(listener);
        }
    }

    /// Ends every present reader after what the feeds hold. Later ones start afresh.
    pub fn end(&self, ending: Ending) {
        let mut state = self.state.lock();
        let old = std::mem::take(&mut *state);
        old.feeds.values().for_each(|feed| self.forget(feed));
        for listener in old.listeners.values() {
            listener.inbox.lock().ending = Some(ending.clone());
            listener.wake_now();
        }
        self.tell_relay(Change::Close);
    }

    /// Tells the source all that the readers want, as it would be told by a hub that was empty.
    /// If this tenure `has_granted` them before, each hears of a block meanwhile before any stream flows.
    pub fn restate(&self, has_granted: bool) {
        let state = self.state.lock();
        let mut users = Vec::from_iter(state.readers.keys().map(|(user, _)| *user));
        users.dedup();
        let follow = |feed: &Arc<Feed>| {
            let is_light = feed.followers.lock().are_light()?;
            Some(Change::Follow { stream: feed.stream, from: feed.end(), is_light })
        };
        // Otherwise a stream flows once any of its readers is granted, and no reader is granted again
        // for it. But a group that is followed with no reader at all is dropped.
        let mut readers = users.into_iter().map(Change::AddReader);
        let first = readers.by_ref().take(if has_granted { usize::MAX } else { state.feeds.len() });
        first.chain(state.feeds.values().filter_map(follow)).for_each(|it| self.tell_relay(it));
        readers.for_each(|it| self.tell_relay(it));
        state.feeds.values().for_each(|feed| feed.interrupt());
        // A trunk to another replica finds out here that its tenure has ended.
        state.listeners.values().filter(|it| it.waker.is_trunk()).for_each(|it| it.wake_now());
    }

    /// The source has dropped the group. Returns whether it may not have heard of the readers by
    /// then. Half of them must be new, so a source that always drops it causes little work.
    pub fn take_newcomers(&self) -> bool {
        let state = &mut *self.state.lock();
        2 * std::mem::take(&mut state.newcomers) >= state.readers.len().max(1)
    }

    /// Tells the tails whether the authority is out of reach.
    pub fn set_outage(&self, outage: Option<Status>) {
        if std::mem::replace(&mut *self.outage.lock(), outage) != outage {
            let mut wakes = Wakes::default();
            self.state.lock().listeners.values().for_each(|listener| wakes.add(listener));
            self.fanout.wake(wakes);
        }
    }

    /// Asks one tail, drawn by `random`, to check on the authority. `false` if there is none.
    pub fn ask_one_tail(&self, check: Attestation, random: u64) -> bool {
        let state = self.state.lock();
        let mut tails = state.listeners.values().filter(|it| !it.waker.is_trunk());
        let drawn = (random as usize).checked_rem(tails.clone().count());
        let Some(tail) = drawn.and_then(|index| tails.nth(index)) else { return false };
        tail.inbox.lock().check = Some(check);
        tail.wake_now();
        true
    }

    pub(crate) fn outage(&self) -> Option<Status> {
        *self.outage.lock()
    }

    /// The budget that a tail's bytes come from. Light tails at a home have none, since they are its job.
    pub(crate) fn rate_limit(&self, mode: TailMode) -> Option<RateLimit> {
        match (mode, self.source.publisher()) {
            (TailMode::Full, None) => Some(self.fanout.full_tails.at_home()),
            (TailMode::Full, Some(_)) => Some(self.fanout.full_tails.clone()),
            (_, publisher) => publisher.map(|_| self.fanout.direct_light_tails.clone()),
        }
    }

    pub(crate) fn listen(&self, waker: Arc<Waker>) -> Arc<Listener> {
        let number = self.fanout.listeners_made.fetch_add(1, Ordering::Relaxed);
        let listener =
            Listener { number, waker, has_changed: true.into(), inbox: Mutex::default() };
        self.state.lock().listeners.entry(number).or_insert(Arc::new(listener)).clone()
    }

    pub(crate) fn unlisten(&self, listener: &Listener) {
        self.state.lock().listeners.remove(&listener.number);
    }

    pub(crate) fn add_reader(&self, listener: &Arc<Listener>, user: PublicKey) {
        let mut state = self.state.lock();
        if state.listeners.contains_key(&listener.number) {
            state.readers.insert((user, listener.number), listener.clone());
            state.newcomers += 1;
            listener.inbox.lock().access.entry(user).or_default();
            self.tell_relay(Change::AddReader(user));
        }
    }

    pub(crate) fn remove_reader(&self, listener: &Listener, user: PublicKey) {
        let mut state = self.state.lock();
        listener.inbox.lock().access.remove(&user);
        if state.readers.remove(&(user, listener.number)).is_some()
            && state.listeners_of(user).next().is_none()
        {
            state.offers_made.remove(&user);
            self.tell_relay(Change::RemoveReader(user));
        }
    }

    pub(crate) fn subscribe(
        self: &Arc<Self>,
        listener: &Arc<Listener>,
        stream: StreamId,
        from: u64,
        is_light: bool,
    ) -> Arc<Feed> {
        // Before the lock: a publisher is locked while it tells its hubs of commits.
        let size = self.source.publisher().map(|publisher| publisher.size(stream));
        // Readers who come back together share the batches that they missed, if those are few.
        let from = size.map_or(from, |size| from.clamp(size.saturating_sub(SHARED_SLOTS), size));
        let mut state = self.state.lock();
        if !state.listeners.contains_key(&listener.number) {
            return Feed::new(stream, self);
        }
        let feed = state.feeds.entry(stream).or_insert_with(|| Feed::new(stream, self));
        if !feed.is_followed() {
            feed.place(from);
            self.source.publisher().inspect(|_| self.fanout.queue(self.clone(), Some(feed)));
        }
        self.recount(feed, |followers| *followers.count(is_light) += 1);
        if listener.waker.is_trunk() {
            feed.trunks.lock().insert(listener.number, listener.clone());
        }
        feed.clone()
    }

    /// One of the feed's followers has become light, or full.
    pub(crate) fn switch(&self, feed: &Arc<Feed>, is_light: bool) {
        let state = self.state.lock();
        if state.is_current(feed) {
            self.recount(feed, |followers| {
                *followers.count(is_light) += 1;
                *followers.count(!is_light) -= 1;
            });
        }
    }

    pub(crate) fn unsubscribe(&self, listener: &Listener, feed: &Arc<Feed>, is_light: bool) {
        let mut state = self.state.lock();
        feed.trunks.lock().remove(&listener.number);
        if state.is_current(feed) {
            self.recount(feed, |followers| *followers.count(is_light) -= 1);
        }
        self.drop_if_unused(&mut state, feed);
    }

    /// Tells the source what follows from a `change` of followers. The hub is locked.
    fn recount(&self, feed: &Feed, change: impl FnOnce(&mut Followers)) {
        let (mut followers, stream) = (feed.followers.lock(), feed.stream);
        let before = followers.are_light();
        change(&mut followers);
        let after = followers.are_light();
        drop(followers);
        self.tell_relay(match (before, after) {
            _ if before == after => return,
            // A guarded feed may end before its reader's position, and another at its end would wait there.
            (None, Some(is_light)) => Change::Follow { stream, from: feed.end(), is_light },
            (_, Some(is_light)) => Change::Switch { stream, is_light },
            (_, None) => Change::Unfollow(stream),
        });
    }

    fn drop_if_unused(&self, state: &mut State, feed: &Arc<Feed>) {
        if state.is_current(feed) && !feed.is_followed() && !state.guards.contains_key(&feed.stream)
        {
            state.feeds.remove(&feed.stream);
            self.forget(feed);
        }
    }

    fn forget(&self, feed: &Feed) {
        feed.interrupt();
        if let Some(relay) = self.source.relay() {
            relay.forget(feed.stream);
        }
    }
}

#[cfg(test)]
mod tests;

//! The feeds and the open tails of one group.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use futures::future::BoxFuture;
use guildhall_protocol::{ChainPart, PublicKey, StreamId};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc};

use super::wakes::Wakes;
use super::{Batch, Close, Feed};
use crate::machine::Notice;

/// Notices that a tail has not looked at. With more, it renews to be safe. A home that starts to
/// listen gets one for each of the user's streams, so those alone must not be too many.
const NOTICES_MAX: usize = guildhall_protocol::limits::SNAPSHOT_STREAMS_MAX + 512;
/// Notices that a home has not read. With more, it is cut off and asks again.
const HOME_NOTICES_MAX: usize = 4096;

/// Where a hub's batches come from.
pub trait Source: Send + Sync + 'static {
    /// Starts a task that fills `feed` until it calls [`Hub::retire`] or [`Hub::close`].
    fn fill(&self, hub: Arc<Hub>, feed: Arc<Feed>);

    /// One batch from `from` for a reader who is behind the feed, if they may have it.
    fn backfill(
        &self,
        stream: StreamId,
        user: PublicKey,
        from: u64,
    ) -> BoxFuture<'static, Option<Arc<Batch>>>;

    /// This server, if it relays as a home.
    fn home(&self) -> Option<PublicKey> {
        None
    }

    /// The streams that `tenure` or a later one says `user` is in. None, if it cannot be asked.
    fn grants(&self, _tenure: u32, _user: PublicKey) -> BoxFuture<'static, Vec<Notice>> {
        Box::pin(async { Vec::new() })
    }

    /// The chain after the start of `tenure`.
    fn chain_after(&self, tenure: u32) -> Option<ChainPart>;
}

/// The part of a tail that others wake.
pub struct Listener {
    pub number: u64,
    pub user: PublicKey,
    pub woken: Notify,
    pub must_renew: AtomicBool,
    pub notices: Mutex<Vec<Notice>>,
}

impl Listener {
    pub fn wake(&self) {
        self.woken.notify_one();
    }

    pub fn renew(&self) {
        self.must_renew.store(true, Ordering::Relaxed);
        self.wake();
    }
}

pub struct Hub {
    pub(super) source: Box<dyn Source>,
    state: Mutex<State>,
    wakes: Arc<Wakes>,
}

#[derive(Default)]
struct State {
    feeds: BTreeMap<StreamId, Arc<Feed>>,
    listeners: BTreeMap<(PublicKey, u64), Arc<Listener>>,
    homes: BTreeMap<PublicKey, Vec<mpsc::Sender<Notice>>>,
}

impl Hub {
    pub(super) fn listen(&self, user: PublicKey) -> Arc<Listener> {
        let mut state = self.state.lock();
        let (number, woken) = (self.wakes.number_listener(), Notify::new());
        let listener =
            Listener { number, user, woken, must_renew: false.into(), notices: Mutex::default() };
        state.listeners.entry((user, number)).or_insert(Arc::new(listener)).clone()
    }

    pub(super) fn unlisten(&self, listener: &Listener) {
        self.state.lock().listeners.remove(&(listener.user, listener.number));
    }

    /// Everyone with a tail open.
    pub fn users(&self) -> Vec<PublicKey> {
        self.state.lock().listeners.keys().map(|(user, _)| *user).collect()
    }

    pub(super) fn subscribe(
        self: &Arc<Self>,
        listener: &Arc<Listener>,
        stream: StreamId,
        start: u64,
        alone: bool,
    ) -> Arc<Feed> {
        let mut state = self.state.lock();
        let is_new = !state.feeds.contains_key(&stream);
        let feed = state
            .feeds
            .entry(stream)
            .or_insert_with(|| Arc::new(Feed::new(stream, start, self.wakes.clone())))
            .clone();
        feed.subscribe(listener, start, alone);
        drop(state);
        if is_new {
            self.source.fill(self.clone(), feed.clone());
        }
        feed
    }

    /// Drops `feed` if nobody has read it for a while. Its task must then end.
    pub fn retire(&self, feed: &Feed) -> bool {
        if !feed.is_abandoned() {
            return false;
        }
        let mut state = self.state.lock();
        feed.is_abandoned() && state.feeds.remove(&feed.stream).is_some()
    }

    /// Ends `feed` after its last batch. Its task must then end.
    pub fn close(&self, feed: &Feed, close: Close) {
        self.state.lock().feeds.remove(&feed.stream);
        feed.close(close);
    }

    pub fn stir(&self, stream: &StreamId) {
        self.state.lock().feeds.get(stream).inspect(|feed| feed.stirred.notify_one());
    }

    /// Makes every feed's task look again, and every home ask again for its notices.
    pub fn stir_all(&self) {
        let mut state = self.state.lock();
        state.feeds.values().for_each(|feed| feed.stirred.notify_one());
        state.homes.clear();
    }

    pub fn renew_all(&self) {
        self.state.lock().listeners.values().for_each(|listener| listener.renew());
        self.stir_all();
    }

    /// The notices for the members of `home`, from now until the receiver is cut off.
    pub fn notices_for(&self, home: PublicKey) -> mpsc::Receiver<Notice> {
        let (sender, receiver) = mpsc::channel(HOME_NOTICES_MAX);
        let mut state = self.state.lock();
        // Any key may ask, so those that have gone must not pile up.
        if state.homes.len().is_multiple_of(256) {
            state.homes.retain(|_, senders| senders.iter().any(|sender| !sender.is_closed()));
        }
        let senders = state.homes.entry(home).or_default();
        senders.retain(|sender| !sender.is_closed());
        senders.push(sender);
        receiver
    }

    /// Passes `notice` to its user's tails here, and to their `home`.
    pub fn notify(&self, notice: Notice, home: Option<PublicKey>) {
        let mut state = self.state.lock();
        for (_, listener) in state.listeners.range((notice.user, 0)..=(notice.user, u64::MAX)) {
            let mut notices = listener.notices.lock();
            match notices.len() < NOTICES_MAX {
                true => notices.push(notice),
                false => listener.renew(),
            }
            listener.wake();
        }
        if let Some(senders) = home.and_then(|home| state.homes.get_mut(&home)) {
            senders.retain(|sender| sender.try_send(notice).is_ok());
        }
    }
}

/// Hubs by group. One lasts as long as a tail or a feed's task holds it.
pub struct Hubs<K>(Mutex<BTreeMap<K, Weak<Hub>>>);

impl<K> Default for Hubs<K> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord> Hubs<K> {
    pub fn get(&self, key: &K) -> Option<Arc<Hub>> {
        self.0.lock().get(key)?.upgrade()
    }

    /// Also returns whether the hub is new.
    pub fn get_or_make<S: Source>(
        &self,
        key: K,
        wakes: &Arc<Wakes>,
        source: impl FnOnce() -> S,
    ) -> (Arc<Hub>, bool) {
        let mut hubs = self.0.lock();
        if let Some(hub) = hubs.get(&key).and_then(Weak::upgrade) {
            return (hub, false);
        }
        if hubs.len().is_multiple_of(256) {
            hubs.retain(|_, hub| hub.strong_count() > 0);
        }
        let hub = Arc::new(Hub {
            source: Box::new(source()),
            state: Mutex::default(),
            wakes: wakes.clone(),
        });
        hubs.insert(key, Arc::downgrade(&hub));
        (hub, true)
    }

    pub fn renew_all(&self) {
        let hubs: Vec<_> = self.0.lock().values().filter_map(Weak::upgrade).collect();
        hubs.iter().for_each(|hub| hub.renew_all());
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use guildhall_testhost::run;
    use tokio::time::{Instant, sleep, timeout};

    use super::*;

    struct Silent;

    impl Source for Silent {
        fn fill(&self, _: Arc<Hub>, _: Arc<Feed>) {}

        fn backfill(
            &self,
            _: StreamId,
            _: PublicKey,
            _: u64,
        ) -> BoxFuture<'static, Option<Arc<Batch>>> {
            Box::pin(async { None })
        }

        fn chain_after(&self, _: u32) -> Option<ChainPart> {
            None
        }
    }

    fn hub() -> Arc<Hub> {
        Hubs::default().get_or_make((), &Arc::default(), || Silent).0
    }

    fn key(number: u16) -> PublicKey {
        PublicKey(std::array::from_fn(|index| number.to_le_bytes()[index % 2]))
    }

    #[test]
    fn homes_that_have_gone_do_not_pile_up_and_one_that_stays_is_still_told() {
        let hub = hub();
        let mut stays = hub.notices_for(key(0));
        for number in 1..5000 {
            drop([hub.notices_for(key(number)), hub.notices_for(key(0))]);
            let homes = &hub.state.lock().homes;
            assert!(homes.len() <= 256 && homes[&key(0)].len() <= 2);
        }
        hub.notify(Notice { user: key(1), stream: StreamId::ZERO, joined: 7 }, Some(key(0)));
        assert_eq!(stays.try_recv().map(|notice| notice.joined), Ok(7));
    }

    #[test]
    fn readers_of_many_streams_share_a_wake_that_a_busy_feed_cannot_put_off() {
        run(async {
            let hub = hub();
            let listeners = Vec::from_iter((0..100).map(|number| hub.listen(key(number))));
            let subscribe = |listener| hub.subscribe(listener, StreamId::ZERO, 0, false);
            let feeds = Vec::from_iter(listeners.iter().map(subscribe));
            let began = Instant::now();
            let busy = async {
                loop {
                    feeds[0].wake();
                    sleep(Duration::from_millis(1)).await;
                }
            };
            let woken = futures::future::join_all(listeners.iter().map(|it| it.woken.notified()));
            tokio::select! {
                _ = busy => {}
                woken = timeout(Duration::from_secs(1), woken) => assert!(woken.is_ok()),
            }
            assert!((15..=21).contains(&began.elapsed().as_millis()));
        });
    }
}

use std::sync::Arc;

use futures::future::BoxFuture;
use guildhall_protocol::{ChainPart, PublicKey, StreamId};
use guildhall_trunk::{Change, Ending};
use parking_lot::Mutex;

use super::Hub;
use crate::Backfill;
use crate::subscriber::Subscriber;
use crate::{Access, Fanout, Feed, Publisher, Relay, Wakes};

/// Keeps what it is told, and sends nothing.
struct Told(Arc<Mutex<Vec<Change>>>);

impl Relay for Told {
    fn backfill(&self, _: StreamId, _: PublicKey, _: u64, _: bool) -> Backfill {
        Box::pin(async { None })
    }

    fn chain_after(&self, _: u32) -> Option<ChainPart> {
        None
    }

    fn changed(&self, change: Change) {
        self.0.lock().push(change);
    }

    fn forget(&self, _: StreamId) {}
}

/// Otherwise a reader at that end would wait for a commit that nobody has asked for.
#[test]
fn a_guarded_feed_is_followed_from_its_own_end_also_for_a_reader_who_is_ahead() {
    let (told, stream) = (Arc::new(Mutex::new(Vec::new())), StreamId::ZERO);
    let hub = Hub::relaying(Told(told.clone()), Arc::new(Fanout::new(1)));
    let (_guard, listener) = (hub.guard(stream), hub.listen(Arc::default()));
    hub.unsubscribe(&listener, &hub.subscribe(&listener, stream, 5, false), false);
    let feed = hub.subscribe(&listener, stream, 6, false);
    assert_eq!(
        told.lock().last(),
        Some(&Change::Follow { stream, from: feed.end(), is_light: false })
    );
}

#[test]
fn a_stream_is_followed_in_full_only_while_a_reader_does() {
    let (told, stream) = (Arc::new(Mutex::new(Vec::new())), StreamId::ZERO);
    let hub = Hub::relaying(Told(told.clone()), Arc::new(Fanout::new(1)));
    let [mut first, mut second] = [(); 2].map(|()| Subscriber::new(hub.clone(), Arc::default()));
    first.subscribe(stream, 5, true);
    second.subscribe(stream, 5, true);
    second.subscribe(stream, 5, false);
    drop(second);
    hub.restate(false);
    drop(first);
    let [full, light] = [false, true].map(|is_light| Change::Switch { stream, is_light });
    let follow = Change::Follow { stream, from: 5, is_light: true };
    assert_eq!(*told.lock(), [follow.clone(), full, light, follow, Change::Unfollow(stream)]);
}

/// The changes may go in several calls, and a reader may have been blocked while the trunk was down.
#[test]
fn readers_who_hold_grants_are_all_stated_before_their_stream() {
    let (told, stream) = (Arc::new(Mutex::new(Vec::new())), StreamId::ZERO);
    let hub = Hub::relaying(Told(told.clone()), Arc::new(Fanout::new(1)));
    let mut subscriber = Subscriber::new(hub.clone(), Arc::default());
    (0..3).for_each(|user| subscriber.add_reader(PublicKey([user; 32])));
    subscriber.subscribe(stream, 5, false);
    told.lock().clear();
    hub.restate(true);
    assert_eq!(told.lock()[3..], [Change::Follow { stream, from: 5, is_light: false }]);
}

/// Streams of three commits, which take a turn each. Keeps whose turn each was.
struct Slow(Arc<Mutex<Vec<u8>>>);

impl Publisher for Slow {
    fn backfill(&self, _: StreamId, _: PublicKey, _: u64) -> Backfill {
        Box::pin(async { None })
    }

    fn size(&self, _: StreamId) -> u64 {
        3
    }

    fn fill<'a>(&'a self, feed: &'a Arc<Feed>, wakes: &'a mut Wakes) -> BoxFuture<'a, bool> {
        self.0.lock().push(feed.stream.0[0]);
        feed.skip_to(feed.end() + 1, wakes);
        Box::pin(std::future::ready(feed.end() < 3))
    }

    fn ending(&self) -> Option<Ending> {
        None
    }

    fn access(&self, _: PublicKey, _: Option<PublicKey>) -> Option<Access> {
        None
    }

    fn may_read(&self, _: PublicKey, _: PublicKey, _: StreamId, _: u64) -> bool {
        true
    }
}

#[test]
fn feeds_that_are_behind_take_turns_and_one_that_was_left_gets_none() {
    guildhall_testhost::run(async {
        let (turns, fanout) = (Arc::new(Mutex::new(Vec::new())), Arc::new(Fanout::new(1)));
        let hub = Hub::publishing(Slow(turns.clone()), fanout.clone());
        let listener = hub.listen(Arc::default());
        let feeds = [1, 2, 3].map(|name| hub.subscribe(&listener, StreamId([name; 32]), 0, false));
        hub.unsubscribe(&listener, &feeds[1], false);
        let _ = tokio::time::timeout(std::time::Duration::from_secs(1), fanout.run()).await;
        assert_eq!(*turns.lock(), [1, 3, 1, 3, 1, 3]);
    });
}

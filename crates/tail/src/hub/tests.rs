use std::sync::Arc;

use guildhall_protocol::{ChainPart, PublicKey, StreamId};
use guildhall_trunk::Change;
use parking_lot::Mutex;

use super::Hub;
use crate::source::Backfill;
use crate::{Fanout, Relay};

/// Keeps what it is told, and sends nothing.
struct Told(Arc<Mutex<Vec<Change>>>);

impl Relay for Told {
    fn backfill(&self, _: StreamId, _: PublicKey, _: u64) -> Backfill {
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
    hub.unsubscribe(&listener, &hub.subscribe(&listener, stream, 5));
    let feed = hub.subscribe(&listener, stream, 6);
    assert_eq!(told.lock().last(), Some(&Change::Follow { stream, from: feed.end() }));
}

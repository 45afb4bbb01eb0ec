//! What one response holds in one hub. Dropping it gives all of that back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use guildhall_protocol::{PublicKey, StreamId};

use crate::listener::{Listener, Waker};
use crate::{Feed, Hub};

pub(crate) struct Subscriber {
    pub hub: Arc<Hub>,
    pub listener: Arc<Listener>,
    pub users: BTreeSet<PublicKey>,
    /// Each with whether it is followed lightly.
    pub feeds: BTreeMap<StreamId, (Arc<Feed>, bool)>,
}

impl Subscriber {
    pub fn new(hub: Arc<Hub>, waker: Arc<Waker>) -> Self {
        Self { listener: hub.listen(waker), hub, users: BTreeSet::new(), feeds: BTreeMap::new() }
    }

    pub fn add_reader(&mut self, user: PublicKey) {
        self.users.insert(user);
        self.hub.add_reader(&self.listener, user);
    }

    pub fn remove_reader(&mut self, user: PublicKey) {
        self.users.remove(&user);
        self.hub.remove_reader(&self.listener, user);
    }

    /// Follows `stream`, or changes how.
    pub fn subscribe(&mut self, stream: StreamId, from: u64, is_light: bool) -> &Arc<Feed> {
        let subscribe = || (self.hub.subscribe(&self.listener, stream, from, is_light), is_light);
        let (feed, was_light) = self.feeds.entry(stream).or_insert_with(subscribe);
        if std::mem::replace(was_light, is_light) != is_light {
            self.hub.switch(feed, is_light);
        }
        feed
    }

    pub fn unsubscribe(&mut self, stream: StreamId) {
        if let Some((feed, is_light)) = self.feeds.remove(&stream) {
            self.hub.unsubscribe(&self.listener, &feed, is_light);
        }
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        // Streams first, so that the authority never sees a home follow a group with no reader.
        for (feed, is_light) in self.feeds.values() {
            self.hub.unsubscribe(&self.listener, feed, *is_light);
        }
        self.users.iter().for_each(|user| self.hub.remove_reader(&self.listener, *user));
        self.hub.unlisten(&self.listener);
    }
}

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
    pub feeds: BTreeMap<StreamId, Arc<Feed>>,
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

    pub fn subscribe(&mut self, stream: StreamId, from: u64) -> &Arc<Feed> {
        self.feeds.entry(stream).or_insert_with(|| self.hub.subscribe(&self.listener, stream, from))
    }

    pub fn unsubscribe(&mut self, stream: StreamId) {
        self.feeds.remove(&stream).inspect(|feed| self.hub.unsubscribe(&self.listener, feed));
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        // Streams first, so that the authority never sees a home follow a group with no reader.
        self.feeds.values().for_each(|feed| self.hub.unsubscribe(&self.listener, feed));
        self.users.iter().for_each(|user| self.hub.remove_reader(&self.listener, *user));
        self.hub.unlisten(&self.listener);
    }
}

//! Finds a group's hub, for as long as anyone reads it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use guildhall_trunk::Ending;
use parking_lot::Mutex;

use crate::Hub;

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

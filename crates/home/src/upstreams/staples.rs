//! The vouches that were last stapled to opens, so that a crowd's cross the trunk once.
//!
//! The authority leaves them out only if its own are the same. So an answer does not show whether
//! another user has asked before.

use std::collections::HashMap;
use std::sync::Arc;

use guildhall_protocol::{GroupId, PublicKey, Staples};
use parking_lot::Mutex;

/// Sets of hints that are kept between two sweeps. Further ones cross with each answer.
const KEPT_MAX: usize = 4096;

/// A group, and the hints whose vouches are wanted.
pub(super) type Key = (GroupId, Vec<PublicKey>);

#[derive(Default)]
pub(super) struct KeptStaples(Mutex<HashMap<Key, Arc<Staples>>>);

impl KeptStaples {
    pub fn get(&self, key: &Key) -> Option<Arc<Staples>> {
        self.0.lock().get(key).cloned()
    }

    /// What belongs to an answer that has `brought` these, to a request that said it `held` those.
    pub fn complete(&self, key: Key, brought: Staples, held: Option<Arc<Staples>>) -> Arc<Staples> {
        if brought == Staples::default() {
            return held.unwrap_or_default();
        }
        let (brought, mut kept) = (Arc::new(brought), self.0.lock());
        if brought.chain.is_none() && (kept.len() < KEPT_MAX || kept.contains_key(&key)) {
            kept.insert(key, brought.clone());
        }
        brought
    }

    /// No vouch outlasts a sweep's period.
    pub fn sweep(&self) {
        self.0.lock().clear();
    }
}

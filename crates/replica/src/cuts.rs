//! A *cut* is a confirmed view, which a replica keeps for as long as the response that named it is
//! open. A backup reads its slots from that view, and asks for the next as a difference from it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use guildhall_log::{History, SavedTime};
use guildhall_machine::View;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// The first frame of a cut. The encoded update follows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cut {
    pub id: u64,
    pub history: History,
    /// The view has all that was saved by this time. It says nothing of when that was written.
    pub time: SavedTime,
    pub update_bytes: u64,
}

/// The open cuts of one log.
#[derive(Default)]
pub struct Cuts(Mutex<BTreeMap<u64, Weak<View>>>);

impl Cuts {
    pub fn get(&self, id: u64) -> Option<Arc<View>> {
        self.0.lock().get(&id)?.upgrade()
    }

    pub fn insert(&self, id: u64, view: &Arc<View>) {
        let mut cuts = self.0.lock();
        cuts.retain(|_, view| view.strong_count() > 0);
        cuts.insert(id, Arc::downgrade(view));
    }
}

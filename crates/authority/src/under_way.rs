//! The entries that this replica is committing. Only an entry's first way through the log counts
//! against a quota, so a copy waits here, and is then answered from what became of the first.

use std::collections::HashSet;

use guildhall_protocol::Hash;
use parking_lot::Mutex;
use tokio::sync::Notify;

#[derive(Default)]
pub struct UnderWay {
    entries: Mutex<HashSet<Hash>>,
    ended: Notify,
}

/// Keeps copies of its entries waiting until it is dropped.
pub struct First<'a>(&'a UnderWay, Vec<Hash>);

impl Drop for First<'_> {
    fn drop(&mut self) {
        if !self.1.is_empty() {
            let mut all = self.0.entries.lock();
            self.1.iter().for_each(|entry| _ = all.remove(entry));
            drop(all);
            self.0.ended.notify_waiters();
        }
    }
}

impl UnderWay {
    /// Waits until none of `entries` is under way.
    pub async fn enter(&self, entries: Vec<Hash>) -> First<'_> {
        while !entries.is_empty() {
            let ended = self.ended.notified();
            {
                let mut all = self.entries.lock();
                if !entries.iter().any(|entry| all.contains(entry)) {
                    all.extend(&entries);
                    break;
                }
            }
            ended.await;
        }
        First(self, entries)
    }
}

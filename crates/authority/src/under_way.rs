//! The entries that this replica is committing. Only an entry's first way through the log counts
//! against a quota, so further copies wait here, and are then answered from what became of the first.

use std::collections::HashMap;

use guildhall_protocol::Hash;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// To keep its order, a client repeats its unanswered entries ahead of new ones, in so many requests.
const COPIES_MAX: usize = 16;

#[derive(Default)]
pub struct UnderWay {
    copies: Mutex<HashMap<Hash, usize>>,
    ended: Notify,
}

/// Counts its entries until it is dropped.
pub struct Counted<'a>(&'a UnderWay, Vec<Hash>);

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        if !self.1.is_empty() {
            let mut copies = self.0.copies.lock();
            for entry in &self.1 {
                let left = copies.remove(entry).filter(|count| *count > 1);
                copies.extend(left.map(|count| (*entry, count - 1)));
            }
            drop(copies);
            self.0.ended.notify_waiters();
        }
    }
}

impl UnderWay {
    /// Waits while all of `entries` are under way, or any is too often.
    pub async fn enter(&self, entries: Vec<Hash>) -> Counted<'_> {
        while !entries.is_empty() {
            let ended = self.ended.notified();
            {
                let mut copies = self.copies.lock();
                let counts = || entries.iter().map(|entry| copies.get(entry).copied().unwrap_or(0));
                if counts().min() == Some(0) && counts().max() < Some(COPIES_MAX) {
                    entries.iter().for_each(|entry| *copies.entry(*entry).or_default() += 1);
                    break;
                }
            }
            ended.await;
        }
        Counted(self, entries)
    }
}

//! What homes have shown this replica for each copy that awaits its promise.
//!
//! They are asked once, since on a slow link each answer may be ahead of the request that brought it about.

use std::collections::BTreeMap;

use guildhall_machine::TenureId;
use guildhall_protocol::Head;
use guildhall_replica::Replica;
use parking_lot::Mutex;

/// A copy, by its tenure and its attempt.
type Attempt = (TenureId, u64);

#[derive(Clone)]
pub struct Shown {
    pub heads: Vec<Head>,
    /// The source has made its offer again since, so what it now sends is no older than they are.
    pub is_due: bool,
}

#[derive(Default)]
pub struct RelayedHeads(Mutex<BTreeMap<Attempt, Shown>>);

impl RelayedHeads {
    pub fn get(&self, attempt: Attempt) -> Option<Shown> {
        self.0.lock().get(&attempt).cloned()
    }

    /// Keeps `heads` unless others came first, and forgets those of copies that need none.
    pub fn keep(&self, replica: &Replica, attempt: Attempt, heads: Vec<Head>) -> Shown {
        let mut all = self.0.lock();
        all.retain(|(id, number), _| {
            let view = replica.shard(id.group).view();
            view.groups
                .get(id)
                .is_some_and(|it| it.is_unpromised_copy() && it.tenure.arrival == *number)
        });
        all.entry(attempt).or_insert(Shown { heads, is_due: false }).clone()
    }

    pub fn note_offer(&self, attempt: Attempt) {
        self.0.lock().entry(attempt).and_modify(|shown| shown.is_due = true);
    }
}

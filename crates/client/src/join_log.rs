//! Where the joins that have no verdict yet are kept.

use std::collections::BTreeMap;

use guildhall_protocol::{Addressed, GroupId};
use parking_lot::Mutex;

/// Where a client keeps the joins that it has signed, until each has a verdict.
pub trait JoinLog: Send + Sync {
    /// Applies `change` to those of `group`. They are sent as soon as this returns.
    fn update(&self, group: GroupId, change: &mut dyn FnMut(&mut Vec<Addressed>));
}

/// A [`JoinLog`] that ends with the process.
#[derive(Default)]
pub(crate) struct InMemory(Mutex<BTreeMap<GroupId, Vec<Addressed>>>);

impl JoinLog for InMemory {
    fn update(&self, group: GroupId, change: &mut dyn FnMut(&mut Vec<Addressed>)) {
        let mut groups = self.0.lock();
        let mut joins = groups.remove(&group).unwrap_or_default();
        change(&mut joins);
        groups.extend((!joins.is_empty()).then_some((group, joins)));
    }
}

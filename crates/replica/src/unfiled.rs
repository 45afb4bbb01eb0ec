//! Chains that were learned, and are on their way into the log or wait for room there.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_machine::{Known, footprint};
use guildhall_protocol::GroupId;

#[derive(Default)]
pub struct Unfiled {
    /// Each with its key in `yielding`.
    chains: BTreeMap<GroupId, (Arc<Known>, u64)>,
    /// Those that may make way, oldest first.
    yielding: BTreeMap<u64, GroupId>,
    yielding_bytes: u64,
    inserted: u64,
}

impl Unfiled {
    pub fn get(&self, group: GroupId) -> Option<&Arc<Known>> {
        self.chains.get(&group).map(|(known, _)| known)
    }

    pub fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.chains.keys().copied()
    }

    /// Keeps `known`. If it `may_yield`, older ones make way until they are within `limit_bytes`.
    /// So whoever fills this costs others a lookup, and keeps none of them out.
    pub fn insert(&mut self, known: Arc<Known>, may_yield: bool, limit_bytes: u64) {
        let group = known.chain.group();
        self.remove(group);
        self.inserted += 1;
        if may_yield {
            let bytes = footprint::of_known(&known);
            while self.yielding_bytes + bytes > limit_bytes
                && let Some((_, &oldest)) = self.yielding.first_key_value()
            {
                self.remove(oldest);
            }
            self.yielding.insert(self.inserted, group);
            self.yielding_bytes += bytes;
        }
        self.chains.insert(group, (known, self.inserted));
    }

    /// Drops the chain of `group` if it is `unwanted`.
    pub fn remove_if(&mut self, group: GroupId, unwanted: impl FnOnce(&Arc<Known>) -> bool) {
        if self.get(group).is_some_and(unwanted) {
            self.remove(group);
        }
    }

    fn remove(&mut self, group: GroupId) {
        if let Some((known, number)) = self.chains.remove(&group)
            && self.yielding.remove(&number).is_some()
        {
            self.yielding_bytes -= footprint::of_known(&known);
        }
    }
}

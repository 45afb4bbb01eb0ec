//! Which blocks the reads under way are expected to bring, so that others need not ask for them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use guildhall_machine::TenureId;
use guildhall_protocol::{PublicKey, StreamId};
use parking_lot::Mutex;

/// A stream, as one tenure at one server has it. No read waits for another that went elsewhere.
pub(super) type Origin = (PublicKey, TenureId, StreamId);

/// Ends with a [`Claim`], whether or not that has brought its blocks.
pub(super) type Arrival = Shared<oneshot::Receiver<Infallible>>;

/// See the module. By each block's index.
#[derive(Clone, Default)]
pub(super) struct Coming(Arc<Mutex<BTreeMap<(Origin, u64), Arrival>>>);

/// One read's blocks, until it is dropped.
pub(super) struct Claim {
    coming: Coming,
    origin: Origin,
    blocks: Vec<u64>,
    _arrival: oneshot::Sender<Infallible>,
}

impl Coming {
    /// Returns the claims on `blocks`, and claims the rest as far as they are among `brought`. A
    /// read waits only for claims that are older than its own, so no two wait for each other.
    pub fn claim(
        &self,
        origin: Origin,
        blocks: Vec<u64>,
        brought: Range<u64>,
    ) -> (Claim, BTreeMap<u64, Arrival>) {
        let (sender, arrival) = oneshot::channel();
        let (arrival, all) = (arrival.shared(), &mut *self.0.lock());
        let (mut own, mut others) = (Vec::new(), BTreeMap::new());
        for block in blocks {
            match all.entry((origin, block)) {
                Entry::Occupied(other) => drop(others.insert(block, other.get().clone())),
                Entry::Vacant(_) if !brought.contains(&block) => {}
                Entry::Vacant(free) => {
                    free.insert(arrival.clone());
                    own.push(block);
                }
            }
        }
        (Claim { coming: self.clone(), origin, blocks: own, _arrival: sender }, others)
    }

    /// The claims that there are on any of `blocks`.
    pub fn arrivals(&self, origin: Origin, blocks: &[u64]) -> Vec<Arrival> {
        let all = self.0.lock();
        blocks.iter().filter_map(|block| all.get(&(origin, *block)).cloned()).collect()
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let mut all = self.coming.0.lock();
        self.blocks.iter().for_each(|block| drop(all.remove(&(self.origin, *block))));
    }
}

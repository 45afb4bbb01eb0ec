//! The latest vouch of each witness, at every replica.

use std::collections::HashMap;
use std::sync::Arc;

use guildhall_protocol::limits::VOUCHED_GROUPS_MAX;
use guildhall_protocol::{Chain, Hint, PublicKey, Signed, Staple, Tagged, Vouch, VouchTree};
use parking_lot::RwLock;

use crate::moment::Moment;

/// Long after any reader would take a vouch. Until then its leaves spare a witness the sending.
const FORGOTTEN_AFTER_S: u32 = 60;

/// Past this many leaves in all, at 64 bytes each, no tree over an equal share is taken.
/// Anyone can be a witness, and vouch for groups that it has made up.
const LEAVES_MAX: usize = 500_000;
/// And so many more for each group that is here.
const LEAVES_PER_GROUP: usize = 8;

/// With where it was fetched, and when it was asked for.
type Held = (Signed<Vouch>, Arc<VouchTree>, Hint, Moment);

#[derive(Default)]
pub struct Vouches(RwLock<HashMap<PublicKey, Held>>);

impl Vouches {
    /// What `witness` last vouched for.
    pub fn tree(&self, witness: &PublicKey) -> Arc<VouchTree> {
        self.0.read().get(witness).map(|(_, tree, ..)| tree.clone()).unwrap_or_default()
    }

    /// Where `witness` has lately answered.
    pub fn hint(&self, witness: &PublicKey) -> Option<Hint> {
        self.0.read().get(witness).map(|(_, _, hint, _)| hint.clone())
    }

    /// Keeps a verified `vouch`, if it is over `tree`.
    pub fn keep(
        &self,
        (hint, vouch): (Hint, Signed<Vouch>),
        tree: Arc<VouchTree>,
        asked: Moment,
    ) -> Option<Arc<VouchTree>> {
        (tree.root() == vouch.value.root).then(|| {
            self.0.write().insert(vouch.value.witness, (vouch, tree.clone(), hint, asked));
            tree
        })
    }

    /// Whether `witness` may have a tree of so many `leaves`, at a server with so many `groups`.
    pub fn has_room(&self, (witness, leaves): (&PublicKey, usize), groups: usize) -> bool {
        let (held, most) = (self.0.read(), LEAVES_MAX + LEAVES_PER_GROUP * groups);
        let others = held.iter().filter(|(key, _)| *key != witness);
        let others: usize = others.map(|(_, (_, tree, ..))| tree.len()).sum();
        leaves <= VOUCHED_GROUPS_MAX && (others + leaves <= most || leaves * held.len() <= most)
    }

    /// Drops those that no reader would take at `now`, so that former witnesses hold no memory.
    pub fn forget_old(&self, now: u32) {
        self.0.write().retain(|_, (it, ..)| it.value.time.abs_diff(now) < FORGOTTEN_AFTER_S);
    }

    pub fn staple(&self, witness: &PublicKey, chain: &Chain) -> Option<Staple> {
        staple(self.0.read().get(witness)?, chain)
    }

    /// When `witness` was last asked, if it then vouched for `chain`.
    pub fn asked(&self, witness: &PublicKey, chain: &Chain) -> Option<Moment> {
        self.0.read().get(witness).filter(|it| staple(it, chain).is_some()).map(|(.., at)| *at)
    }
}

/// The record before the last serves until the witness has been told of a handoff.
fn staple((vouch, tree, ..): &Held, chain: &Chain) -> Option<Staple> {
    let before = || tree.staple(vouch, chain.records().iter().nth_back(1)?.digest());
    tree.staple(vouch, chain.last()).or_else(before)
}

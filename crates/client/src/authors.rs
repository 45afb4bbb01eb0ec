//! Checking each author's signature, and each tail frame's, once for many clients.

use std::collections::HashMap;
use std::sync::Arc;

use guildhall_protocol::verify::AuthorCheck;
use guildhall_protocol::{Claim, Hash};
use parking_lot::RwLock;

const SHARDS: usize = 256;

/// Remembers the signatures that held, for a process with many clients in the same groups.
///
/// Clients meet a stream's signatures in the same order. So they are kept in the runs in which
/// they were checked, and one lookup is followed by plain comparisons for the rest of a run.
pub struct SharedAuthorCheck {
    shards: Vec<RwLock<Generations>>,
    generation_max: usize,
}

/// A run of signatures that held, and an index into it.
type Place = (Arc<[Claim]>, usize);

/// When `young` is full it replaces `old`, which bounds memory with no bookkeeping on a hit.
#[derive(Default)]
struct Generations {
    young: HashMap<Hash, Place>,
    old: HashMap<Hash, Place>,
}

impl SharedAuthorCheck {
    /// Remembers about the last `capacity` signatures, in up to 600 bytes each.
    pub fn new(capacity: usize) -> Self {
        let shards = (0..SHARDS).map(|_| RwLock::default()).collect();
        Self { shards, generation_max: capacity.div_ceil(SHARDS) }
    }

    fn shard(&self, claim: &Claim) -> &RwLock<Generations> {
        &self.shards[usize::from(claim.digest.0[0])]
    }

    /// How many claims, from `first` on, are known to hold.
    fn known(&self, first: &Claim, claims: &[Claim]) -> usize {
        let shard = self.shard(first).read();
        let place = shard.young.get(&first.digest).or_else(|| shard.old.get(&first.digest));
        place.map_or(0, |(run, index)| {
            run[*index..].iter().zip(claims).take_while(|(held, claim)| held == claim).count()
        })
    }
}

impl AuthorCheck for SharedAuthorCheck {
    fn check_frames(&self, claims: &[Claim]) -> bool {
        self.check(claims)
    }

    fn check(&self, mut claims: &[Claim]) -> bool {
        let mut unseen = Vec::new();
        while let Some(first) = claims.first() {
            let known = self.known(first, claims);
            unseen.extend((known == 0).then_some(*first));
            claims = &claims[known.max(1)..];
        }
        if unseen.is_empty() {
            return true;
        }
        if !Claim::all_hold(&unseen) {
            return false;
        }
        let run: Arc<[Claim]> = unseen.into();
        for (index, claim) in run.iter().enumerate() {
            let mut shard = self.shard(claim).write();
            if shard.young.len() >= self.generation_max {
                shard.old = std::mem::take(&mut shard.young);
            }
            shard.young.insert(claim.digest, (run.clone(), index));
        }
        true
    }
}

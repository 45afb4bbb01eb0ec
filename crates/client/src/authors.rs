//! Checking each author's signature once for many clients.

use std::collections::HashSet;

use guildhall_protocol::Claim;
use guildhall_protocol::verify::AuthorCheck;
use parking_lot::RwLock;

const SHARDS: usize = 256;

/// Remembers the signatures that held, for a process with many clients in the same groups.
pub struct SharedAuthorCheck {
    shards: Vec<RwLock<Generations>>,
    generation_max: usize,
}

/// When `young` is full it replaces `old`, which bounds memory with no bookkeeping on a hit.
#[derive(Default)]
struct Generations {
    young: HashSet<Claim>,
    old: HashSet<Claim>,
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
}

impl AuthorCheck for SharedAuthorCheck {
    fn check(&self, claims: &[Claim]) -> bool {
        let unseen = |claim: &&Claim| {
            let shard = self.shard(claim).read();
            !shard.young.contains(claim) && !shard.old.contains(claim)
        };
        let unseen: Vec<Claim> = claims.iter().filter(unseen).copied().collect();
        if !Claim::all_hold(&unseen) {
            return false;
        }
        for claim in unseen {
            let mut shard = self.shard(&claim).write();
            if shard.young.len() >= self.generation_max {
                shard.old = std::mem::take(&mut shard.young);
            }
            shard.young.insert(claim);
        }
        true
    }
}

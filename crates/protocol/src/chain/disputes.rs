//! Which server stops, where owners have signed for two branches and neither wins.
//!
//! No rule may pick a winner, or whoever has kept an old order could seize the group. So this one
//! only stops servers, and moves no reader. The owner then [settles](crate::Settlement) the dispute.

use crate::{Chain, Contest, Hash, PublicKey, Record, Tagged};

impl Chain {
    /// Whether a server on this branch must give no more receipts, once it is shown `rival`. Of two
    /// branches at least one yields, unless two owners have each settled theirs, or both end with one
    /// order and so at one server.
    pub fn yields_to(&self, rival: &Self) -> bool {
        #[cfg(feature = "planted")]
        if crate::planted::has(crate::planted::Fault::NobodyYields) {
            return false;
        }
        let contest = self.contest(rival);
        let (Some(fork), Contest::Undecided) = (self.fork(rival), contest) else {
            return contest.is_better();
        };
        let is_outranked = rival.rank(fork) > self.rank(fork);
        if self.provisions().owner_key == rival.provisions().owner_key {
            return is_outranked;
        }
        rival.speaks_for(self)
            || is_outranked && !self.speaks_for(rival) && !self.is_settled_since(fork)
    }

    /// Whether this branch's owner may settle `other`: she is its owner too, or its owner has passed
    /// the group on here. Unless a loss has raced, or one order made both, a tenure has signed twice
    /// where they part, and may have kept that change back.
    pub(crate) fn speaks_for(&self, other: &Self) -> bool {
        let is_race = self.fork(other).is_some_and(|fork| {
            [self, other].iter().any(|it| matches!(it.records()[fork], Record::Loss(_)))
        });
        self.provisions().owner_key == other.provisions().owner_key
            || is_race && self.owner_keys().starts_with(&other.owner_keys())
            || other.orders().next_back().is_some_and(|last| self.orders().any(|it| it == last))
    }

    /// Every key that has been the owner key, in order.
    pub(crate) fn owner_keys(&self) -> Vec<PublicKey> {
        let mut keys = Vec::from_iter(self.records().iter().flat_map(Record::owner_keys));
        keys.dedup();
        keys
    }

    /// The hash of what an owner has signed for each record that is not weak.
    pub fn orders(&self) -> impl DoubleEndedIterator<Item = Hash> {
        self.records().iter().filter_map(Record::order)
    }

    /// A rescue outranks what it raced, and a handoff whatever its source has signed beside it.
    fn rank(&self, fork: usize) -> impl Ord + use<> {
        let strong = || self.records()[fork..].iter().filter(|it| !it.is_weak());
        let ordered_loss = strong().rev().find_map(|record| match record {
            Record::Loss(loss) => Some(loss.value.number),
            _ => None,
        });
        let names = Vec::from_iter(strong().filter_map(|record| match record {
            Record::Loss(_) => Some(record.digest()),
            _ => record.order(),
        }));
        let before = self.tenures().partition_point(|it| it.records as usize <= fork);
        let has_moved =
            self.tenures()[before - 1..].windows(2).any(|it| it[0].server != it[1].server);
        (self.is_settled_since(fork), ordered_loss, has_moved, names.len(), names)
    }
}

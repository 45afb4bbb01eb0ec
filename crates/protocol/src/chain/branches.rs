//! Rival branches of one group's chain.
//!
//! An honest tenure signs one successor of a record. One that keeps an owner's order can sign a
//! second. And a loss needs no tenure's signature, so it can race any other record with nobody at
//! fault. Both branches then verify, and [`Chain::contest`] says which the group goes on with.

use serde::Serialize;

use crate::{Chain, ChainError, ChainPart, Hash, Record, Tenure};

/// How another chain of the same group compares with one's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Contest {
    /// It is the same, or only the start of one's own.
    Known,
    /// It continues one's own.
    Longer,
    /// It is a rival that everyone moves to.
    Wins,
    /// It is a rival that everyone leaves.
    Loses,
    /// It is a rival, and owners have signed for both. Being shown it moves nobody, but may
    /// [stop](Chain::yields_to) a server.
    Undecided,
}

impl Contest {
    /// Whether the other chain takes the place of one's own.
    pub fn is_better(self) -> bool {
        matches!(self, Self::Longer | Self::Wins)
    }
}

impl Chain {
    /// Whether one of the records has this hash.
    pub fn has(&self, record: Hash) -> bool {
        self.last() == record || self.records().iter().rev().any(|it| it.previous() == Some(record))
    }

    /// How many records need not be sent to a reader who has `known` of them, up to `last`. One who
    /// may be on another branch gets them all, and can then see where the two part.
    pub fn shared_with(&self, known: u32, last: Option<Hash>) -> u32 {
        if last.is_none_or(|last| self.has(last)) { known } else { 0 }
    }

    /// The index of the first record in which two chains of a group differ.
    pub fn fork(&self, other: &Self) -> Option<usize> {
        self.records().iter().zip(other.records()).position(|(ours, theirs)| ours != theirs)
    }

    /// Compares `other` with this chain, from where they part. A branch is weak if all its records
    /// from there are. Lengths do not count, and a strong one loses only by its own owner's
    /// word: else a former owner and a former server could seize the group.
    pub fn contest(&self, other: &Self) -> Contest {
        let Some(fork) = self.fork(other) else {
            let is_longer = other.records().len() > self.records().len();
            return if is_longer { Contest::Longer } else { Contest::Known };
        };
        let rank = |chain: &Self| (chain.current().loss, chain.last());
        match [self, other].map(|chain| chain.records()[fork..].iter().all(Record::is_weak)) {
            [false, false] if other.overrules(self, fork) => Contest::Wins,
            [false, false] if self.overrules(other, fork) => Contest::Loses,
            [false, false] => Contest::Undecided,
            [true, true] if rank(other) < rank(self) => Contest::Loses,
            [true, _] => Contest::Wins,
            [false, true] => Contest::Loses,
        }
    }

    /// Whether this branch wins against `other` by its loss number alone, since both are weak.
    pub fn only_outranks(&self, other: &Self) -> bool {
        self.last_strong() == other.last_strong() && other.contest(self) == Contest::Wins
    }

    /// Whether the owner of `rival` has left it for this branch, and signed nothing there since. Two
    /// branches cannot overrule each other, since each order would hold the other's hash.
    fn overrules(&self, rival: &Self, fork: usize) -> bool {
        let last = rival.last_strong();
        self.records()[fork..].iter().filter_map(Record::overruling).any(|it| it.leaves(last))
            || self.has_settled(rival, fork)
    }

    /// The branch that `part` is the end of, if it verifies and is a rival of this one.
    pub fn rival(&self, part: &ChainPart) -> Option<Self> {
        #[cfg(feature = "planted")]
        if crate::planted::has(crate::planted::Fault::OneBranch) {
            return None;
        }
        let shared = self.records().get(part.skipped as usize..)?;
        let same = shared.iter().zip(&part.records).position(|(ours, theirs)| ours != theirs)?;
        self.up_to(part.skipped as usize + same).ok()?.appended(&part.records[same..]).ok()
    }

    /// The last tenure that this chain and `other` both have.
    pub fn last_shared(&self, other: &Self) -> Tenure {
        let shared = self.tenures().iter().zip(other.tenures()).take_while(|(ours, it)| ours == it);
        *shared.last().map_or(&self.tenures()[0], |(ours, _)| ours)
    }

    pub(crate) fn up_to(&self, records: usize) -> Result<Self, ChainError> {
        Self::restore(self.group(), &self.records()[..records])
    }
}

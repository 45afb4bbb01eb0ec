//! Rival branches of one group's chain.
//!
//! Every record after the genesis has the signature of the tenure that it follows, and an honest
//! tenure signs one successor of a record. One that keeps an owner's order can sign a second. Both
//! branches then verify, and nothing in them says which of the two the group went on with.

use serde::{Deserialize, Serialize};

use crate::codec::tagged;
use crate::{Chain, ChainError, ChainPart, Evidence, GroupId, Hash, PublicKey, Record, Tenure};

/// The owner's word to one server that the group goes on with this chain.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    /// The server that is told. It cannot pass the word on, so nobody can replay an old one.
    pub server: PublicKey,
    pub group: GroupId,
    pub chain: ChainPart,
}

tagged!(Endorsement => Endorsement);

impl Record {
    fn previous(&self) -> Option<Hash> {
        match self {
            Self::Genesis(_) => None,
            Self::Handoff(handoff) => Some(handoff.succession.value.order.value.previous),
            Self::Owner { change, .. } => Some(change.value.previous),
        }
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

    /// The branch that `part` is the end of, if it verifies and is a rival of this one.
    pub fn rival(&self, part: &ChainPart) -> Option<Self> {
        #[cfg(feature = "planted")]
        if crate::verify::planted::has(crate::verify::planted::Fault::OneBranch) {
            return None;
        }
        let shared = self.records().get(part.skipped as usize..)?;
        let same = shared.iter().zip(&part.records).position(|(ours, theirs)| ours != theirs)?;
        self.up_to(part.skipped as usize + same).ok()?.appended(&part.records[same..]).ok()
    }

    /// The proof that a tenure signed both this chain's record and that of `rival` where they part.
    pub fn evidence_against(&self, rival: &Self) -> Option<(Tenure, Evidence)> {
        let fork = self.fork(rival)?;
        let records = [self, rival].map(|chain| chain.records()[fork].clone());
        let chain = self.up_to(fork).ok()?;
        Some((*chain.current(), Evidence::Branches { chain, records }))
    }

    fn up_to(&self, records: usize) -> Result<Self, ChainError> {
        Self::restore(self.group(), &self.records()[..records])
    }
}

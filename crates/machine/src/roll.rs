//! A standby's own word on which circles were in use when it last let its source erase some.
//!
//! The source keeps the latest, and hands it on. A standby whose disks have gone back learns from it
//! which ends it had seen, and so needs no trust. It holds nothing of an erased circle.

use guildhall_protocol::{
    Chain, Claim, GroupId, Hash, SecretKey, Signature, StreamId, Tag, Time, hash,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roll {
    /// That of the standby's last cut.
    pub date: Time,
    /// The starts of their ids, in order. Two that start alike can only keep each other.
    in_use: Vec<u64>,
    signature: Signature,
}

fn start_of(circle: &StreamId) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| circle.0[index]))
}

fn digest(group: GroupId, date: Time, in_use: &[u64]) -> Hash {
    hash(Tag::Server, &("roll", group, date, in_use))
}

impl Roll {
    /// `in_use` must be in order.
    pub(crate) fn new<'a>(
        (group, date): (GroupId, Time),
        in_use: impl Iterator<Item = &'a StreamId>,
        key: &SecretKey,
    ) -> Self {
        let in_use = Vec::from_iter(in_use.map(start_of));
        Self { date, signature: key.sign_digest(&digest(group, date, &in_use)), in_use }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.in_use[..])
    }

    pub fn streams(&self) -> usize {
        self.in_use.len()
    }

    /// Whether the standby that `chain` names has signed it.
    pub fn is_of(&self, chain: &Chain) -> bool {
        let (digest, signature) = (digest(chain.group(), self.date, &self.in_use), self.signature);
        chain.provisions().standby.is_some_and(|key| Claim { key, digest, signature }.holds())
    }

    /// Whether it is from after a copy's `last_cut`, and `circle` had ended by then.
    pub(crate) fn shows_end(&self, last_cut: Option<Time>, circle: &StreamId) -> bool {
        last_cut < Some(self.date) && self.in_use.binary_search(&start_of(circle)).is_err()
    }
}

//! A witness's signed word that it knows of no later record of a chain. The authority collects it
//! and staples it to answers, which spares each reader a call to that witness.
//!
//! One signature covers all the groups that two servers share. So a quiet group's vouches are as
//! fresh as a busy one's, and nothing about them depends on use.

use serde::{Deserialize, Serialize};

use crate::codec::{hash_pair, tagged};
use crate::limits::{VOUCH_PATH_MAX, WANTED_VOUCHES_MAX};
use crate::{
    Additions, Chain, ChainPart, Claim, Hash, PublicKey, Signature, Signed, Tag, Time, bounded,
    hash,
};

/// The number of the addition that holds a request's [`Wanted`], and an answer's [`Staples`].
const STAPLES_ADDITION: u8 = 1;

/// At `time`, each record under `root` was the last that `witness` knew of its group.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vouch {
    pub witness: PublicKey,
    pub time: Time,
    pub root: Hash,
}

tagged!(Vouch => Vouch);

/// The Merkle tree under a vouch. A path's length shows about how many leaves it has, and no more.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VouchTree {
    /// The sorted leaves first, the root last.
    levels: Vec<Vec<Hash>>,
}

/// The lower hash goes first, so a path needs no directions.
fn parent(one: Hash, other: &Hash) -> Hash {
    hash_pair(Tag::VouchNode, &one.min(*other), &one.max(*other))
}

impl VouchTree {
    /// What stands for `record`. The hash of a genesis is a group's id, which a leaf must not show.
    pub fn leaf(record: Hash) -> Hash {
        hash(Tag::VouchLeaf, &record)
    }

    /// The tree of these [leaves](Self::leaf), in any order.
    pub fn new(mut leaves: Vec<Hash>) -> Self {
        leaves.sort_unstable();
        let above = |level: &Vec<Hash>| {
            let join = |pair: &[Hash]| pair[1..].iter().fold(pair[0], parent);
            (level.len() > 1).then(|| level.chunks(2).map(join).collect())
        };
        Self { levels: std::iter::successors(Some(leaves), above).collect() }
    }

    /// In order.
    pub fn leaves(&self) -> &[Hash] {
        self.levels.first().map_or(&[], Vec::as_slice)
    }

    /// Zero if there are no leaves.
    pub fn root(&self) -> Hash {
        self.levels.last().and_then(|top| top.first()).copied().unwrap_or(Hash::ZERO)
    }

    /// Whether `record` is vouched for.
    pub fn has(&self, record: Hash) -> bool {
        self.leaves().binary_search(&Self::leaf(record)).is_ok()
    }

    /// The part of `vouch`, which is over this tree, that is about `record`.
    pub fn staple(&self, vouch: &Signed<Vouch>, record: Hash) -> Option<Staple> {
        let index = self.leaves().binary_search(&Self::leaf(record)).ok()?;
        let sibling =
            |(height, level): (usize, &Vec<Hash>)| level.get(index >> height ^ 1).copied();
        let path = self.levels.iter().enumerate().filter_map(sibling).collect();
        let Vouch { witness, time, .. } = vouch.value;
        Some(Staple { witness, time, record, path, signature: vouch.signature })
    }
}

/// A [`Vouch`] as it bears on one record. Unverified.
#[allow(missing_docs)]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Staple {
    pub witness: PublicKey,
    pub time: Time,
    pub record: Hash,
    /// The siblings from the record's leaf up.
    #[serde(deserialize_with = "bounded::list::<VOUCH_PATH_MAX, _, _>")]
    pub path: Vec<Hash>,
    pub signature: Signature,
}

impl Staple {
    /// What must hold for it to show that its witness knew nothing beyond `chain`. `None` if it is
    /// about a record that the chain lacks.
    pub fn claim(&self, chain: &Chain) -> Option<Claim> {
        let root = self.path.iter().fold(VouchTree::leaf(self.record), parent);
        let value = Vouch { witness: self.witness, time: self.time, root };
        let vouch = Signed { value, signature: self.signature };
        chain.has(self.record).then(|| vouch.claim(self.witness))
    }
}

/// What a reader would have stapled to the answer to a `Submit` or an `Ask`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Wanted {
    /// The hints that it would else have to ask.
    #[serde(deserialize_with = "bounded::list::<WANTED_VOUCHES_MAX, _, _>")]
    pub witnesses: Vec<PublicKey>,
    /// How many records it has, and the serial of its card of the authority. A home tells its users
    /// of later ones, so they leave this out.
    pub held: Option<(u32, u64)>,
}

/// See [`Wanted`]. Each part has signatures of its own, so a relay can only drop it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Staples {
    /// Those that the authority has, at most one of each witness.
    #[serde(deserialize_with = "bounded::list::<WANTED_VOUCHES_MAX, _, _>")]
    pub vouches: Vec<Staple>,
    /// Present if the authority has more records, or a later card, than the reader holds.
    pub chain: Option<ChainPart>,
}

impl Wanted {
    /// What is wanted in a request's additions. One that does not decode wants nothing.
    pub fn among(additions: Additions<'_>) -> Self {
        additions.get(STAPLES_ADDITION).unwrap_or_default()
    }

    /// The `body` of a request, with this added.
    pub fn added_to(&self, body: bytes::Bytes) -> bytes::Bytes {
        if *self == Self::default() {
            return body;
        }
        [&body[..], &Additions::encode(STAPLES_ADDITION, self)].concat().into()
    }
}

impl Staples {
    /// Names them on a trunk.
    pub fn digest(&self) -> Hash {
        hash(Tag::Server, &("staples", self))
    }

    /// What is stapled in a frame's additions.
    pub fn among(additions: Additions<'_>) -> Self {
        additions.get(STAPLES_ADDITION).unwrap_or_default()
    }

    /// A frame with its prefix, with this added.
    pub fn added_to(&self, frame: bytes::Bytes) -> bytes::Bytes {
        if *self == Self::default() {
            return frame;
        }
        Additions(&Additions::encode(STAPLES_ADDITION, self)).added_to(frame)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::SecretKey;

    #[test]
    fn every_record_of_a_tree_of_any_size_has_a_path_to_its_root_and_no_other_has() {
        let key = SecretKey::from_seed([1; 32]);
        for size in 0..20 {
            let records = Vec::from_iter((0..size).map(|byte| Hash([byte; 32])));
            let tree = VouchTree::new(records.iter().copied().map(VouchTree::leaf).collect());
            let vouch = key.sign(Vouch { witness: key.public(), time: 5, root: tree.root() });
            for record in records {
                let path = tree.staple(&vouch, record).unwrap().path;
                assert_eq!(path.iter().fold(VouchTree::leaf(record), parent), tree.root());
            }
            assert_eq!(tree.staple(&vouch, Hash([size; 32])), None);
        }
    }
}

//! A witness's signed word that it knows of no later record of a chain. The authority collects it
//! and staples it to answers, which spares each reader a call to that witness.
//!
//! One signature covers all the groups that two servers share. So a quiet group's vouches are as
//! fresh as a busy one's, and nothing about them depends on use.

use std::collections::BTreeMap;
use std::sync::Arc;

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

/// The most leaves that a bucket has on average.
const BUCKET_LEAVES: usize = 256;

/// The Merkle tree under a vouch. A path's length shows about how many leaves it has, and no more.
/// Its leaves are in buckets by their first bits, so a change costs one bucket and the levels above.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct VouchTree {
    /// Those that have any leaves, by their first `bits`.
    buckets: Vec<(u32, Arc<Levels>)>,
    bits: u32,
    above: Levels,
    len: usize,
}

/// The lowest first, the root last.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Levels(Vec<Vec<Hash>>);

/// The lower hash goes first, so a path needs no directions.
fn parent(one: Hash, other: &Hash) -> Hash {
    hash_pair(Tag::VouchNode, &one.min(*other), &one.max(*other))
}

impl Levels {
    fn over(lowest: Vec<Hash>) -> Self {
        let above = |level: &Vec<Hash>| {
            let join = |pair: &[Hash]| pair[1..].iter().fold(pair[0], parent);
            (level.len() > 1).then(|| level.chunks(2).map(join).collect())
        };
        Self(std::iter::successors(Some(lowest), above).collect())
    }

    fn lowest(&self) -> &[Hash] {
        self.0.first().map_or(&[], Vec::as_slice)
    }

    fn root(&self) -> Hash {
        self.0.last().and_then(|top| top.first()).copied().unwrap_or(Hash::ZERO)
    }

    fn path(&self, index: usize) -> impl Iterator<Item = Hash> {
        let levels = self.0.iter().enumerate();
        levels.filter_map(move |(height, level)| level.get(index >> height ^ 1).copied())
    }
}

fn bits_for(leaves: usize) -> u32 {
    leaves.div_ceil(BUCKET_LEAVES).next_power_of_two().ilog2()
}

fn bucket_of(leaf: &Hash, bits: u32) -> u32 {
    u32::from_be_bytes(std::array::from_fn(|at| leaf.0[at])).unbounded_shr(u32::BITS - bits)
}

impl VouchTree {
    /// What stands for `record`. The hash of a genesis is a group's id, which a leaf must not show.
    pub fn leaf(record: Hash) -> Hash {
        hash(Tag::VouchLeaf, &record)
    }

    /// The tree of these [leaves](Self::leaf), in any order.
    pub fn new(mut leaves: Vec<Hash>) -> Self {
        leaves.sort_unstable();
        leaves.dedup();
        let bits = bits_for(leaves.len());
        let runs = leaves.chunk_by(|one, other| bucket_of(one, bits) == bucket_of(other, bits));
        let bucket = |run: &[Hash]| (bucket_of(&run[0], bits), Arc::new(Levels::over(run.into())));
        Self::of(runs.map(bucket).collect(), bits)
    }

    fn of(buckets: Vec<(u32, Arc<Levels>)>, bits: u32) -> Self {
        let len = buckets.iter().map(|(_, it)| it.lowest().len()).sum();
        let above = Levels::over(buckets.iter().map(|(_, it)| it.root()).collect());
        Self { buckets, bits, above, len }
    }

    /// The tree without the leaves that are `removed`, and then with those that are `added`.
    pub fn changed(&self, added: &[Hash], removed: &[Hash]) -> Self {
        let mut edits = BTreeMap::<u32, BTreeMap<Hash, bool>>::new();
        let all = removed.iter().map(|it| (it, false)).chain(added.iter().map(|it| (it, true)));
        for (leaf, is_in) in all {
            edits.entry(bucket_of(leaf, self.bits)).or_default().insert(*leaf, is_in);
        }
        let mut buckets = BTreeMap::from_iter(self.buckets.iter().cloned());
        for (number, edits) in edits {
            let old = buckets.remove(&number).unwrap_or_default();
            let kept = old.lowest().iter().filter(|it| !edits.contains_key(it));
            let new = edits.iter().filter(|(_, is_in)| **is_in).map(|(leaf, _)| leaf);
            let mut leaves = Vec::from_iter(kept.chain(new).copied());
            if !leaves.is_empty() {
                leaves.sort();
                leaves.shrink_to_fit();
                buckets.insert(number, Arc::new(Levels::over(leaves)));
            }
        }
        let tree = Self::of(buckets.into_iter().collect(), self.bits);
        if bits_for(tree.len) == tree.bits { tree } else { Self::new(tree.leaves().collect()) }
    }

    /// The leaves that it has and `other` lacks. Buckets that the two share are not looked into.
    pub fn beyond<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = Hash> {
        let is_shared = |bucket: &Levels| {
            let theirs = other.find(&bucket.lowest()[0]);
            theirs.is_some_and(|(at, _)| other.buckets[at].1.root() == bucket.root())
        };
        let buckets = self.buckets.iter().filter(move |(_, it)| !is_shared(it));
        buckets.flat_map(|(_, it)| it.lowest()).filter(|it| other.find(it).is_none()).copied()
    }

    /// In order.
    pub fn leaves(&self) -> impl Iterator<Item = Hash> {
        self.buckets.iter().flat_map(|(_, it)| it.lowest()).copied()
    }

    /// How many leaves it has.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Zero if there are no leaves.
    pub fn root(&self) -> Hash {
        self.above.root()
    }

    /// The place of its bucket, and its place in that.
    fn find(&self, leaf: &Hash) -> Option<(usize, usize)> {
        let at = self.buckets.binary_search_by_key(&bucket_of(leaf, self.bits), |it| it.0).ok()?;
        Some((at, self.buckets[at].1.lowest().binary_search(leaf).ok()?))
    }

    /// Whether `record` is vouched for.
    pub fn has(&self, record: Hash) -> bool {
        self.find(&Self::leaf(record)).is_some()
    }

    /// The part of `vouch`, which is over this tree, that is about `record`. One in a bucket that somebody
    /// has crowded on purpose may have none.
    pub fn staple(&self, vouch: &Signed<Vouch>, record: Hash) -> Option<Staple> {
        let (bucket, index) = self.find(&Self::leaf(record))?;
        let path =
            Vec::from_iter(self.buckets[bucket].1.path(index).chain(self.above.path(bucket)));
        let (Vouch { witness, time, .. }, signature) = (vouch.value, vouch.signature);
        (path.len() <= VOUCH_PATH_MAX).then_some(Staple { witness, time, record, path, signature })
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

    fn record(number: u32) -> Hash {
        hash(Tag::Server, &number)
    }

    #[test]
    fn every_record_of_a_tree_of_any_size_has_a_path_to_its_root_and_no_other_has() {
        let key = SecretKey::from_seed([1; 32]);
        for size in (0..20).chain([256, 257, 1100]) {
            let records = Vec::from_iter((0..size).map(record));
            let tree = VouchTree::new(records.iter().copied().map(VouchTree::leaf).collect());
            let vouch = key.sign(Vouch { witness: key.public(), time: 5, root: tree.root() });
            for record in records {
                let path = tree.staple(&vouch, record).unwrap().path;
                assert_eq!(path.iter().fold(VouchTree::leaf(record), parent), tree.root());
            }
            assert_eq!(tree.staple(&vouch, record(size)), None);
        }
    }

    #[test]
    fn a_changed_tree_is_that_of_its_leaves_and_shares_the_buckets_that_no_change_is_in() {
        let leaves = |range: std::ops::Range<u32>| Vec::from_iter(range.map(record));
        let (mut tree, mut held) = (VouchTree::default(), 0..0);
        for next in [0..200, 100..400, 100..3000, 101..3001, 2900..3001, 3001..3001] {
            let (added, removed) = (leaves(held.end..next.end), leaves(held.start..next.start));
            let new = tree.changed(&added, &removed);
            assert_eq!(new, VouchTree::new(leaves(next.clone())));
            assert!(new.beyond(&tree).eq(VouchTree::new(added).leaves()));
            assert!(tree.beyond(&new).eq(VouchTree::new(removed).leaves()));
            (tree, held) = (new, next);
        }
        let old = VouchTree::new(leaves(0..3000));
        let new = old.changed(&leaves(3000..3001), &[]);
        let pairs = old.buckets.iter().zip(&new.buckets);
        assert_eq!(pairs.filter(|(old, new)| !Arc::ptr_eq(&old.1, &new.1)).count(), 1);
    }
}

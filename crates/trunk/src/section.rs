//! What a flush says of one group.

use std::collections::BTreeMap;

use bytes::Bytes;
use guildhall_protocol::tree::{Node, SIZE_MAX};
use guildhall_protocol::{
    Card, ChainPart, Class, CommitId, Entry, Facts, GroupId, Hash, Header, Opening, Positions,
    PublicKey, RootChange, Roots, Signature, Signed, Slots, StreamId, Tagged, Time, Tip,
};
use serde::{Deserialize, Serialize};

use crate::Grant;

/// One group's part of a flush, to be taken in the order of its fields.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Section<B = Batch> {
    /// The group.
    pub group: GroupId,
    /// The tenure that is followed, and that gave the grants. They lapse with it.
    pub tenure: u32,
    /// Everything that each of these readers may read now.
    #[serde(with = "crate::compact::grants")]
    pub grants: Vec<(PublicKey, Vec<Grant>)>,
    /// For those of them who have offers, a digest that changes with the offers.
    pub offers: BTreeMap<PublicKey, Hash>,
    /// Streams that a snapshot has started: its user, who may read all before that position.
    pub early: BTreeMap<StreamId, (PublicKey, u64)>,
    /// Commits, in order within each stream.
    pub batches: Vec<B>,
    /// Streams that go on at a later position. Readers backfill what lies before it.
    pub skips: Vec<(StreamId, u64)>,
    /// The server that the group is about to be handed to.
    pub successor: Option<Signed<Card>>,
    /// If set, the authority has forgotten the home's readers and streams in this group.
    pub end: Option<End>,
}

impl Section {
    /// A section that says nothing yet.
    pub fn new(group: GroupId, tenure: u32) -> Self {
        let (grants, offers, early, batches, skips, successor, end) = Default::default();
        Self { group, tenure, grants, offers, early, batches, skips, successor, end }
    }

    /// Whether it still says nothing.
    pub fn is_empty(&self) -> bool {
        *self == Self::new(self.group, self.tenure)
    }
}

impl<B> Section<B> {
    /// The same section, with its batches in another form.
    pub(crate) fn try_map<C>(self, map: impl FnMut(B) -> Option<C>) -> Option<Section<C>> {
        let Self { group, tenure, grants, offers, early, batches, skips, successor, end } = self;
        let batches = batches.into_iter().map(map).collect::<Option<_>>()?;
        Some(Section { group, tenure, grants, offers, early, batches, skips, successor, end })
    }
}

/// Consecutive commits. The home links them, and so can rebuild the statement that was signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// The stream.
    pub stream: StreamId,
    /// The tenure that signed it. Only a sibling sends one before its section's.
    pub tenure: u32,
    /// The position of the first commit.
    pub start: u64,
    /// The tip at `start`, unless the last batch of this stream ended there.
    pub opening: Option<Box<Opening>>,
    /// Those of all its commits that are not `skipped`.
    pub slots: Slots,
    /// Ascending.
    pub skipped: Vec<Skipped>,
    /// Those of the purges among them.
    pub warrants: Vec<Entry>,
    /// The tenure's, over the statement of a tail frame with these slots.
    pub signature: Signature,
}

impl Batch {
    /// About the size of all that grows with its commits.
    pub fn size_bytes(&self) -> usize {
        let skipped = self.skipped.iter().map(Skipped::size_bytes).sum::<usize>();
        self.slots.0.len() + skipped + size_of_val(&self.warrants[..])
    }
}

/// Consecutive commits that no light reader is sent. A home can prove a skip to a reader whose head
/// is the last of them, or ends one of their subtrees.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skipped {
    /// Subtrees that make up all but the last, each as its level and its hash. The last of them is an id.
    pub before: Bytes,
    /// Where the last is. This and the rest are what of its header the home cannot work out.
    pub position: u64,
    /// See [`Header::tenure`].
    pub tenure: u32,
    /// See [`Header::time`].
    pub time: Time,
    /// See [`Header::class`].
    pub class: Class,
    /// See [`Header::author`].
    pub author: Hash,
    /// See [`Header::entry`].
    pub entry: Hash,
    /// From the roots before the first to those after the last.
    pub changes: Vec<RootChange>,
}

impl Skipped {
    /// For the commits under the subtrees `before`, and `last`.
    pub fn new(
        before: impl IntoIterator<Item = (Node, Hash)>,
        last: &Header,
        changes: Vec<RootChange>,
    ) -> Self {
        let mut packed = Vec::new();
        for (node, hash) in before {
            packed.push(node.level as u8);
            packed.extend(hash.0);
        }
        let Header { position, tenure, time, class, author, entry, .. } = *last;
        Self { before: packed.into(), position, tenure, time, class, author, entry, changes }
    }

    /// Their positions, unless it is malformed.
    pub fn positions(&self) -> Option<Positions> {
        let (packed, []) = self.before.as_chunks::<33>() else { return None };
        let step_back = |end: u64, [level, ..]: &[u8; 33]| {
            let size = 1u64.checked_shl((*level).into())?;
            end.checked_sub(size).filter(|start| start % size == 0)
        };
        let start = packed.iter().rev().try_fold(self.position, step_back)?;
        let ends_in_id = packed.last().is_none_or(|[level, ..]| *level == 0);
        (ends_in_id && self.position < SIZE_MAX).then(|| start..self.position + 1)
    }

    /// The level and the hash of each subtree before the last commit.
    pub fn subtrees(&self) -> impl DoubleEndedIterator<Item = (u32, Hash)> {
        let packed = self.before.as_chunks::<33>().0.iter();
        packed.map(|&[level, hash @ ..]| (level.into(), Hash(hash)))
    }

    /// The last header and the roots after it, given the tip before the first commit and the root
    /// of the `tree` before the last. No message can lie between them.
    pub fn last(&self, tip: &Tip, tree: Hash) -> (Header, Roots) {
        let Self { position, tenure, time, class, author, entry, .. } = *self;
        let previous = self.subtrees().next_back().map_or(tip.previous(), |(_, id)| CommitId(id.0));
        let roots = tip.roots().with(&self.changes);
        let next = tip.next_header(Facts { class, time, author }, entry, tree);
        (Header { position, previous, tenure, state: roots.digest(), ..next }, roots)
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.before.len() + size_of::<Self>() + size_of_val(&self.changes[..])
    }
}

/// Why a group's subscriptions are over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    /// The tenure has ended, as this part of the chain shows.
    Moved(ChainPart),
    /// The group is not served here, so its readers must resume and find out why.
    Renew,
}

/// Why a replica stops serving a group's readers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ending {
    /// Every replica would say the same.
    Group(End),
    /// This replica alone cannot go on, and another can.
    Replica,
}

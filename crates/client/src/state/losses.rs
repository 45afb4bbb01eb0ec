//! What a client keeps so that it can follow a declared loss: how each stream is numbered, the heads
//! from before the loss, and the user's own recent commits.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::verify::{Commit, VerifiedSnapshot};
use guildhall_protocol::{
    Addressed, Chain, Content, Entry, Hash, Head, Member, Numbering, Signed, Statement, StreamId,
    Time, encode,
};
use serde::{Deserialize, Serialize};

use crate::state::heads::{Heads, SignedHead};

/// The most of the user's own commits that are kept, and their size together.
const OWN_MAX: usize = 256;
const OWN_BYTES_MAX: usize = 64 << 10;
/// The most heads that are kept aside. The oldest make way.
const ASIDE_MAX: usize = 4096;

/// Where a commit was. A position alone does not tell branches with one loss number apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Place {
    /// The record that began its tenure.
    pub record: Hash,
    pub position: u64,
}

impl Place {
    pub fn of(chain: &Chain, tenure: u32, index: u64) -> Option<Self> {
        chain.tenure(tenure).map(|it| Self { record: it.record, position: it.position(index) })
    }

    pub fn is_in(self, chain: &Chain, numbering: &Numbering) -> bool {
        chain.has(self.record) && numbering.has(self.position)
    }
}

/// One of the user's own commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Own {
    pub place: Place,
    pub time: Time,
    /// What was committed, or what has been signed to repeat it.
    pub addressed: Arc<Addressed>,
    bytes: u32,
}

impl Own {
    pub fn new(place: Place, time: Time, addressed: Addressed) -> Self {
        Self { place, time, bytes: encode(&addressed).len() as u32, addressed: addressed.into() }
    }

    pub fn is_message(&self) -> bool {
        matches!(self.addressed.entry.content, Content::Message { .. })
    }
}

/// It is the same for each signing of an entry.
pub(crate) fn author_hash(Addressed { entry, .. }: &Addressed) -> Hash {
    Entry::author_hash(entry.author, entry.salt_hash())
}

/// See the module.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Losses {
    /// As each stream's last snapshot had it, unless that is plain.
    pub numberings: BTreeMap<StreamId, Numbering>,
    /// Heads that a loss may have taken. Each binds again once a snapshot shows that it did not, so
    /// one that is lost stays, in case its branch wins after all.
    pub aside: Vec<(Place, Head, Arc<Signed<Statement>>)>,
    /// Oldest first.
    pub own: Vec<Own>,
}

impl Losses {
    pub fn numbering(&self, stream: StreamId) -> Numbering {
        self.numberings.get(&stream).cloned().unwrap_or_default()
    }

    /// Keeps `new` in place of any earlier commit of the same entry, however it was signed.
    /// Messages make way first, since
    /// losing anything else can let someone in.
    pub fn note_own(&mut self, new: Own) {
        let Addressed { stream, entry } = &*new.addressed;
        self.own.retain(|old| {
            let old = &old.addressed.entry;
            (old.salt, &old.content) != (entry.salt, &entry.content)
        });
        self.forget_purged(*stream, &entry.content);
        self.own.push(new);
        let mut bytes: usize = self.own.iter().map(|it| it.bytes as usize).sum();
        while self.own.len() > OWN_MAX || bytes > OWN_BYTES_MAX {
            let oldest = self.own.iter().position(Own::is_message).unwrap_or(0);
            bytes -= self.own.remove(oldest).bytes as usize;
        }
    }

    /// Keeps those of `joins` that `snapshot` has admitted the user by.
    pub fn note_joins(&mut self, chain: &Chain, joins: &[Addressed], snapshot: &VerifiedSnapshot) {
        for (join, _) in joins.iter().zip(snapshot.refusals()).filter(|(_, it)| it.is_none()) {
            let Some(stream) = snapshot.stream(join.stream) else { continue };
            let Member { joined, joined_at, .. } = *stream.member();
            let (record, position) = (chain.current().record, stream.numbering().position(joined));
            self.note_own(Own::new(Place { record, position }, joined_at, join.clone()));
        }
    }

    /// Purged text is neither kept nor offered again.
    pub fn note_purges(&mut self, commits: &[Commit]) {
        for commit in commits {
            let stream = commit.header().stream;
            commit.entry().inspect(|entry| self.forget_purged(stream, &entry.content));
        }
    }

    fn forget_purged(&mut self, stream: StreamId, purge: &Content) {
        if purge.class() == guildhall_protocol::Class::Purge {
            self.own.retain(|it| {
                !(it.is_message()
                    && it.addressed.stream == stream
                    && purge.purges(it.place.position))
            });
        }
    }

    /// Takes `heads` out of use, if the change from `old` to `new` brings a loss or leaves a branch
    /// that has one. Returns whether it does.
    pub fn set_aside(&mut self, old: &Chain, new: &Chain, heads: &mut Heads) -> bool {
        let is_lossless = new.current().loss == 0 && old.current().loss == 0;
        if is_lossless || new.continues(old.current().record) {
            return false;
        }
        for SignedHead { head, statement } in std::mem::take(heads).all().cloned() {
            let place = Place::of(old, statement.value.tenure, head.position);
            self.aside.extend(place.map(|place| (place, head, statement)));
        }
        self.aside.drain(..self.aside.len().saturating_sub(ASIDE_MAX));
        true
    }

    /// Takes on the way from the own commits of `base` to `theirs`.
    pub fn merge_own(&mut self, theirs: Vec<Own>, base: &Self) {
        self.own.retain(|it| theirs.contains(it) || !base.own.contains(it));
        theirs.into_iter().filter(|it| !base.own.contains(it)).for_each(|it| self.note_own(it));
        self.own.sort_by_key(|it| it.time);
    }

    /// Takes what `other` has changed since `base`.
    pub fn merge(&mut self, other: Self, base: &Self) {
        self.merge_own(other.own, base);
        let is_new = |it: &(Place, Head, _)| {
            self.aside.iter().chain(&base.aside).all(|old| (old.0, old.1) != (it.0, it.1))
        };
        self.aside.extend(Vec::from_iter(other.aside.into_iter().filter(is_new)));
        let changed = other.numberings.into_iter().filter(|(id, it)| *it != base.numbering(*id));
        self.numberings.extend(changed);
    }
}

//! The heads that a client has verified, each with the statement that binds the authority to it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use guildhall_protocol::limits::SNAPSHOT_STREAMS_MAX;
#[cfg(feature = "planted")]
use guildhall_protocol::verify::planted;
use guildhall_protocol::verify::{Commit, Deposed, Hindsight, Lie};
use guildhall_protocol::{Chain, Evidence, Head, Header, Signed, Statement, StreamId};
use serde::{Deserialize, Serialize};

use crate::Error;
pub(crate) use crate::signed_head::SignedHead;
use crate::state::receipts::{LEFT, Receipts, is_among};

#[derive(Default)]
pub(crate) struct Heads {
    /// Each is proven to descend from the one that it replaced.
    pub proven: BTreeMap<StreamId, SignedHead>,
    pub receipts: Receipts,
    /// Circles beyond the [room](Self::has_room_for) that someone else has put the user in. An
    /// authority can make up any number, so their heads are neither stored nor kept once hidden.
    pub unasked: BTreeSet<StreamId>,
    /// That a signed head has a past without one of these.
    pub proof: Option<Evidence>,
    /// The circles that are [set aside](crate::read::disputes), each with the first position in dispute.
    pub disputed: BTreeMap<StreamId, u64>,
    /// Of streams that have vanished from the user's sight, until the authority has been shown them.
    pub unshown: Vec<Arc<Signed<Statement>>>,
    /// Of the commits under them.
    pub hindsight: Hindsight,
    /// For each stream whose floor has been [checked](crate::Group::check_floor), the user's admission.
    pub admitted: BTreeMap<StreamId, u64>,
    /// The user's admission to the group, if that is known well enough for their floors in channels.
    pub own_join: Option<u64>,
}

/// [`Heads`] with each statement written once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoredHeads {
    statements: Vec<Arc<Signed<Statement>>>,
    pub proven: Vec<(Head, u32)>,
    receipts: Vec<(Head, u32)>,
    /// Earlier releases had none, so a state has it [at its end](super::form).
    #[serde(skip)]
    pub deposed: BTreeMap<StreamId, Deposed>,
}

impl Heads {
    pub fn of(&self, stream: StreamId) -> impl Iterator<Item = &SignedHead> {
        self.proven.get(&stream).into_iter().chain(self.receipts.of(stream))
    }

    pub fn all(&self) -> impl Iterator<Item = &SignedHead> {
        self.proven.values().chain(self.receipts.all())
    }

    pub fn has(&self, stream: StreamId) -> bool {
        self.of(stream).next().is_some()
    }

    /// Whether the streams of `new` can be kept on the authority's word alone. None is ever
    /// forgotten, so it must not be able to add more.
    pub fn has_room_for(&self, new: &[Head]) -> bool {
        let heads = self.all().map(|kept| &kept.head).chain(new);
        BTreeSet::from_iter(heads.map(|head| head.stream)).len() <= SNAPSHOT_STREAMS_MAX
    }

    /// Whether the head is to outlast this run, and its stream's being shown.
    fn lasts(&self, kept: &SignedHead) -> bool {
        !self.unasked.contains(&kept.head.stream) || kept.is_receipt()
    }

    /// The furthest that the authority has said `stream` goes, by a head or a receipt.
    pub fn latest(&self, stream: StreamId) -> Option<Head> {
        self.of(stream).map(|kept| kept.head).max_by_key(|head| head.position)
    }

    /// Keeps a head that is proven to descend from the head `from`, and from `commits`. If another
    /// answer has replaced `from` meanwhile, nothing links the two, so this one waits as a receipt.
    pub fn prove(
        &mut self,
        chain: &Chain,
        new: SignedHead,
        from: Option<Head>,
        commits: &[Commit],
    ) -> Result<(), Error> {
        self.agree(chain, &new)?;
        let stream = new.head.stream;
        self.receipts.confirm(stream, commits);
        self.receipts.remove(stream, |old| *old == new.head || Some(*old) == from);
        let is_linked =
            |old| old == new.head || Some(old) == from || is_among(&old, commits) == Some(true);
        // The same head takes the new statement, so that all streams share that of the last snapshot.
        match self.proven.get(&stream) {
            Some(old) if old.head == new.head && old.tenure() != new.tenure() => {}
            Some(old) if !is_linked(old.head) => self.receipts.insert(new),
            _ => drop(self.proven.insert(stream, new)),
        }
        Ok(())
    }

    /// Keeps the receipt that `statement` gives for `header`.
    pub fn receive(
        &mut self,
        chain: &Chain,
        header: &Header,
        statement: Arc<Signed<Statement>>,
    ) -> Result<(), Error> {
        if header.is_blank() {
            return Ok(());
        }
        let new = SignedHead { head: header.head(), statement };
        if !self.disputed.contains_key(&header.stream) {
            self.agree(chain, &new)?;
        }
        if self.proven.get(&header.stream).is_none_or(|old| old.head != new.head) {
            self.receipts.receive(header, new);
        }
        // The user may have come back.
        let floor = self.receipts.floor(header.stream).min(header.position);
        self.receipts.set_floor(header.stream, floor);
        Ok(())
    }

    /// Fails, with evidence if it can, if another head is kept for the same position.
    pub fn agree(&self, chain: &Chain, new: &SignedHead) -> Result<(), Error> {
        let rival =
            |old: &&SignedHead| old.head.position == new.head.position && old.head != new.head;
        // Statements from both sides of a loss prove nothing to others.
        let loss = |it: &SignedHead| chain.tenure(it.tenure()).map(|tenure| tenure.loss);
        match self.of(new.head.stream).find(rival) {
            Some(old) if old.is_provable() && loss(old) == loss(new) => {
                Err(Error::Forked(Box::new(fork(chain, old, &new.statement))))
            }
            Some(_) => Err(Error::Lied { server: chain.current().server, lie: Lie::Fork }),
            None => Ok(()),
        }
    }

    /// A kept head at whose position `commits`, which ascend, have another.
    pub fn contradicted(&self, stream: StreamId, commits: &[Commit]) -> Option<&SignedHead> {
        self.of(stream).find(|old| is_among(&old.head, commits) == Some(false))
    }

    /// Hides the heads of `stream` below `floor`. No later head will be proven to descend from
    /// them, so they wait as receipts.
    pub fn hide(&mut self, stream: StreamId, floor: u64) {
        if let Entry::Occupied(old) = self.proven.entry(stream)
            && old.get().head.position < floor
        {
            self.receipts.insert(old.remove());
        }
        let hidden = self.receipts.within(stream, 0..floor).iter();
        let passing = Vec::from_iter(hidden.filter(|old| !self.lasts(old)).map(|old| old.head));
        self.receipts.remove(stream, |old| passing.contains(old));
        if floor == LEFT {
            self.unasked.remove(&stream);
            self.admitted.remove(&stream);
            self.hindsight.leave(stream);
        }
        #[cfg(feature = "planted")]
        if planted::has(planted::Fault::ForgetStreamsLeft) {
            self.receipts.remove(stream, |old| old.position < floor);
        }
        self.receipts.set_floor(stream, floor);
    }

    /// Drops the heads of `stream` that `tenure` signed.
    pub fn forget_tenure(&mut self, stream: StreamId, tenure: u32) {
        let signed = self.of(stream).filter(|old| old.tenure() == tenure);
        let signed = Vec::from_iter(signed.map(|old| old.head));
        self.hindsight = Hindsight::default();
        self.receipts.remove(stream, |head| signed.contains(head));
        self.proven.retain(|id, old| *id != stream || old.tenure() != tenure);
    }

    /// Adds the heads of `other`, except those of `base`, which these have already been held to.
    /// Nothing links two heads of a stream, so the earlier one waits as a receipt.
    pub fn merge(&mut self, other: Self, base: &Self) {
        self.hindsight.recall(other.hindsight.deposed());
        let is_new = |new: &SignedHead| base.of(new.head.stream).all(|old| old.head != new.head);
        let mut unlinked = Vec::from_iter(other.receipts.all().filter(|it| is_new(it)).cloned());
        for mut new in other.proven.into_values().filter(is_new) {
            let kept = self.proven.entry(new.head.stream).or_insert_with(|| new.clone());
            if kept.head.position < new.head.position {
                std::mem::swap(kept, &mut new);
            }
            unlinked.push(new);
        }
        for head in unlinked {
            if self.proven.get(&head.head.stream).is_none_or(|kept| kept.head != head.head) {
                self.receipts.insert(head);
            }
        }
    }

    pub fn store(&self) -> StoredHeads {
        let mut statements: Vec<Arc<Signed<Statement>>> = Vec::new();
        let mut row = |SignedHead { head, statement }: &SignedHead| {
            let index = statements.iter().position(|other| Arc::ptr_eq(other, statement));
            let index = index.unwrap_or_else(|| {
                statements.push(statement.clone());
                statements.len() - 1
            });
            (*head, index as u32)
        };
        let proven = self.proven.values().filter(|it| self.lasts(it)).map(&mut row).collect();
        let receipts = self.receipts.all().filter(|it| self.lasts(it)).map(&mut row).collect();
        StoredHeads { statements, proven, receipts, deposed: self.hindsight.deposed() }
    }
}

impl From<StoredHeads> for Heads {
    fn from(StoredHeads { statements, proven, receipts, deposed }: StoredHeads) -> Self {
        let load = |(head, index): (Head, u32)| {
            Some(SignedHead { head, statement: statements.get(index as usize)?.clone() })
        };
        let proven = proven.into_iter().filter_map(load).map(|kept| (kept.head.stream, kept));
        let mut heads = Self { proven: proven.collect(), ..Self::default() };
        heads.hindsight.recall(deposed);
        receipts.into_iter().filter_map(load).for_each(|receipt| heads.receipts.insert(receipt));
        heads
    }
}

/// The claim that `statement` conflicts with the one behind `old`.
pub(crate) fn fork(chain: &Chain, old: &SignedHead, statement: &Signed<Statement>) -> Evidence {
    let statements = [(*old.statement).clone(), statement.clone()];
    Evidence::Fork { chain: chain.clone(), statements }
}

//! The heads that a client has verified, each with the statement that binds the authority to it.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Chain, Evidence, Head, Signed, Statement, StreamId};
use serde::{Deserialize, Serialize};

use crate::Error;

#[derive(Clone)]
pub(crate) struct SignedHead {
    pub head: Head,
    pub statement: Arc<Signed<Statement>>,
}

#[derive(Default)]
pub(crate) struct Heads {
    /// Each is proven to descend from the one that it replaced.
    pub proven: BTreeMap<StreamId, SignedHead>,
    /// The user's last commit, while it is beyond the proven head. A receipt comes with no proof
    /// of descent, so putting it in that head's place could hide a fork.
    pub receipts: BTreeMap<StreamId, SignedHead>,
}

/// [`Heads`] with each statement written once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoredHeads {
    statements: Vec<Arc<Signed<Statement>>>,
    pub proven: Vec<(Head, u32)>,
    receipts: Vec<(Head, u32)>,
}

impl Heads {
    fn of(&self, stream: StreamId) -> impl Iterator<Item = &SignedHead> {
        self.proven.get(&stream).into_iter().chain(self.receipts.get(&stream))
    }

    /// Keeps a head that is proven to descend from the one kept when it was asked for.
    pub fn prove(&mut self, chain: &Chain, new: SignedHead) -> Result<(), Error> {
        self.agree(chain, &new)?;
        let Head { stream, position, .. } = new.head;
        if self.receipts.get(&stream).is_some_and(|old| old.head.position <= position) {
            self.receipts.remove(&stream);
        }
        if self.proven.get(&stream).is_none_or(|old| old.head.position < position) {
            self.proven.insert(stream, new);
        }
        Ok(())
    }

    /// Keeps a receipt.
    pub fn receive(&mut self, chain: &Chain, new: SignedHead) -> Result<(), Error> {
        self.agree(chain, &new)?;
        if self.of(new.head.stream).all(|old| old.head.position < new.head.position) {
            self.receipts.insert(new.head.stream, new);
        }
        Ok(())
    }

    /// Fails with evidence if another head is kept for the same position.
    pub fn agree(&self, chain: &Chain, new: &SignedHead) -> Result<(), Error> {
        let rival =
            |old: &&SignedHead| old.head.position == new.head.position && old.head != new.head;
        match self.of(new.head.stream).find(rival) {
            Some(old) => Err(Error::Forked(Box::new(fork(chain, old, &new.statement)))),
            None => Ok(()),
        }
    }

    /// Whether any of `commits`, which ascend, stands where another is kept.
    pub fn contradict(&self, stream: StreamId, commits: &[Commit]) -> bool {
        self.of(stream).any(|SignedHead { head, .. }| {
            let index = commits.binary_search_by_key(&head.position, Commit::position);
            index.is_ok_and(|index| commits[index].id() != head.id)
        })
    }

    pub fn forget(&mut self, stream: StreamId) {
        self.proven.remove(&stream);
        self.receipts.remove(&stream);
    }

    pub fn merge(&mut self, other: Self) {
        for (ours, theirs) in
            [(&mut self.proven, other.proven), (&mut self.receipts, other.receipts)]
        {
            for (stream, new) in theirs {
                if ours.get(&stream).is_none_or(|old| old.head.position < new.head.position) {
                    ours.insert(stream, new);
                }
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
        let proven = self.proven.values().map(&mut row).collect();
        let receipts = self.receipts.values().map(&mut row).collect();
        StoredHeads { statements, proven, receipts }
    }
}

impl From<StoredHeads> for Heads {
    fn from(StoredHeads { statements, proven, receipts }: StoredHeads) -> Self {
        let load = |rows: Vec<(Head, u32)>| {
            let row = |(head, index): (Head, u32)| {
                let statement = statements.get(index as usize)?.clone();
                Some((head.stream, SignedHead { head, statement }))
            };
            rows.into_iter().filter_map(row).collect()
        };
        Self { proven: load(proven), receipts: load(receipts) }
    }
}

/// The claim that `statement` conflicts with the one behind `old`.
pub(crate) fn fork(chain: &Chain, old: &SignedHead, statement: &Signed<Statement>) -> Evidence {
    let statements = [(*old.statement).clone(), statement.clone()];
    Evidence::Fork { chain: chain.clone(), statements }
}

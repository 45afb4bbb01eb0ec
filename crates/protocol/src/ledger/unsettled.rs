//! A long replay, which leaves its work on the roster until the end, where cores can share it.
//!
//! The fold is the same. It takes each slot's word for the roster's root, and the word of most messages
//! that their authors are members. [`Ledger::settle`] then checks every one of those.

use super::{Ledger, ReplayError};
use crate::{Authorship, Both, Counter, Hash, LinkFault, Member, PublicKey, Refusal};

#[derive(Clone, Debug)]
pub(super) struct Unsettled {
    both: Both,
    pub counter: Counter,
    /// What the roster's root is said to be after so many edits.
    roots: Vec<(usize, Hash)>,
    /// Who must have been a member under their first key, before any of those edits.
    authors: Vec<PublicKey>,
    /// From before the roster last had to be settled on the way.
    moves: Vec<Move>,
}

/// What a replay has made of one user's row.
#[derive(Clone, Copy, Debug)]
pub struct Move {
    /// The user.
    pub user: PublicKey,
    /// Whether they were a member, and whether they are.
    pub is_member: [bool; 2],
    /// The home that they named, and the one that they name.
    pub homes: [Option<PublicKey>; 2],
}

impl Ledger {
    /// Begins a long replay. The ledger takes nothing else, and vouches for nothing, until it is settled.
    pub fn unsettle(&mut self, both: Both, counter: Counter) {
        let (roots, authors, moves) = Default::default();
        self.unsettled = Some(Box::new(Unsettled { both, counter, roots, authors, moves }));
        self.state.roster.defer();
    }

    /// The rows that the replay has touched so far. A user's moves follow each other.
    pub fn moves(&self) -> Vec<Move> {
        let earlier = self.unsettled.iter().flat_map(|unsettled| unsettled.moves.iter().copied());
        let later = self.state.roster.deferred_changes().map(|(user, rows)| Move {
            user,
            is_member: rows.each_ref().map(Option::is_some),
            homes: rows.map(|row| row?.profile.home),
        });
        earlier.chain(later).collect()
    }

    /// Ends the replay. After an error the ledger is of no further use.
    pub fn settle(&mut self) -> Result<(), ReplayError> {
        let Some(unsettled) = self.unsettled.take() else { return Ok(()) };
        let Unsettled { both, roots: claims, mut authors, .. } = *unsettled;
        authors.sort_unstable_by_key(|author| u64::from_le_bytes(author.0.as_chunks().0[0]));
        authors.dedup();
        if !self.state.roster.had_all(&authors, Member::has_first_key, both) {
            return Err(Refusal::NoAccess.into());
        }
        let roots = self.state.roster.settle(both);
        let are_true = claims.iter().all(|(edits, root)| roots[*edits] == *root);
        if are_true { Ok(()) } else { Err(LinkFault::Roots.into()) }
    }

    /// For an entry whose fold reads more of the roster than single rows.
    pub(super) fn settle_so_far(&mut self) -> Result<(), ReplayError> {
        let Some(unsettled) = &mut self.unsettled else { return Ok(()) };
        let (both, mut moves) = (unsettled.both, std::mem::take(&mut unsettled.moves));
        let counter = unsettled.counter;
        moves.extend(self.moves());
        self.settle()?;
        self.unsettle(both, counter);
        self.unsettled.as_mut().expect("it has just been set").moves = moves;
        Ok(())
    }

    /// Whether the roster's root may be `root`. A long replay finds out later.
    pub(super) fn claim_roster(&mut self, root: Hash) -> bool {
        let Some(unsettled) = &mut self.unsettled else { return self.state.roster.root() == root };
        unsettled.roots.push((self.state.roster.deferred_edits(), root));
        true
    }

    /// See [`crate::State::fold_message`].
    pub(super) fn judge_message(&mut self, message: Authorship) -> Result<(), Refusal> {
        match &mut self.unsettled {
            Some(unsettled)
                if (message.keys.number, message.version) == (0, self.state.settings.format)
                    && self.state.roster.is_unedited(&message.author) =>
            {
                unsettled.authors.push(message.author);
                Ok(())
            }
            _ => self.state.fold_message(message),
        }
    }
}

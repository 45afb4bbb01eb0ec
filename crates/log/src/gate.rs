//! The start rule's decisions, free of I/O.
//!
//! A replica cannot tell an old or empty disk from a good one. So at every start it learns from
//! both peers the most that it could have promised, and behaves as if it had:
//!
//! 1. Once a peer has reached it at its address, which a second process of its number lacks, it
//!    draws a nonce, and counts only answers that echo it.
//! 2. It asks both peers for their term and last position, before it votes or acknowledges.
//! 3. It durably adopts the highest term, with its vote in that term spent.
//! 4. It votes for no log that is behind the best reported, its own included.
//! 5. It serves nobody until its synced log is not behind that. If it is behind and leaderless,
//!    and both peers say that they no longer have as much, it starts again.
//!
//! The sixth step is kept in `raft`: a leader commits only what its own disk holds, and lowers a
//! follower's match index when that rejects an entry. `follower_commit` adds a seventh: a replica
//! that answers its leader's question no longer commits by what that leader reported.
//!
//! That is enough while two replicas have their original files, of one history. `verdict` says whether they do.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::entry::Position;
use crate::history::History;
use crate::watermarks::{Watermark, Watermarks};

/// A replica's answer to a starting peer. All that it describes is synced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[doc(hidden)]
pub struct Standing {
    pub term: u64,
    pub last: Option<Position>,
    /// It has passed its gate by a loss, which the log has yet to record.
    pub is_recording_loss: bool,
    /// Its data is whole and its own: not empty, still being filled, or a copy of another's.
    pub is_own: bool,
    /// Its files were copied or have gone back, and have not caught up since.
    pub is_copy: bool,
    /// The highest that its files can have announced.
    pub watermark: Watermark,
    pub stage: Stage,
    /// See [`Gate::awaited`].
    pub awaited: Option<Position>,
    pub history: Option<History>,
    /// The greatest name that it has agreed to go on to.
    pub offer: Option<History>,
}

impl Standing {
    pub fn is_original(&self) -> bool {
        self.is_own && !self.is_copy
    }

    /// Whether these two hold every commit between them, although `other` is being refilled. What
    /// was committed before that passed its gate is in this original, and it has lost nothing since.
    pub(crate) fn covers(&self, other: &Self) -> bool {
        let has_awaited = other.awaited.is_some() && self.last >= other.awaited;
        self.is_original() && !other.is_original() && has_awaited
    }
}

#[derive(Debug)]
pub struct Gate {
    nonce: u64,
    answers: BTreeMap<usize, Option<Standing>>,
    stage: Stage,
    has_found_loss: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// Takes no part in Raft.
    #[default]
    Asking,
    /// Follows, and votes with care.
    Behind,
    /// An ordinary Raft replica.
    Open,
}

impl Gate {
    pub fn new(nonce: u64, peers: impl Iterator<Item = usize>) -> Self {
        let answers = peers.map(|peer| (peer, None)).collect();
        Self { nonce, answers, stage: Stage::Asking, has_found_loss: false }
    }

    pub fn nonce(&self) -> u64 {
        self.nonce
    }

    pub fn stage(&self) -> Stage {
        self.stage
    }

    pub fn hear(&mut self, peer: usize, echo: u64, standing: Standing) {
        if let Some(answer @ None) = self.answers.get_mut(&peer).filter(|_| echo == self.nonce) {
            *answer = Some(standing);
        }
    }

    pub fn waiting_for(&self) -> Vec<usize> {
        self.answers.iter().filter(|(_, answer)| answer.is_none()).map(|(peer, _)| *peer).collect()
    }

    /// The term in which to spend this replica's vote, once both peers have answered.
    pub fn term_to_adopt(&self, own_term: u64) -> Option<u64> {
        self.answers.values().try_fold(own_term, |term, answer| Some(term.max((*answer)?.term)))
    }

    /// The answers that have come, by peer.
    pub fn answers(&self) -> BTreeMap<usize, Standing> {
        self.answers.iter().filter_map(|(peer, answer)| Some((*peer, (*answer)?))).collect()
    }

    /// Whether a starting peer may have answered before it had heard that its disk has gone back.
    /// One that has passed its gate has heard all that anyone knew.
    pub fn has_hasty_answer(&self, known: Watermarks) -> bool {
        self.answers.iter().any(|(peer, answer)| {
            let is_starting = |it: &Standing| it.stage == Stage::Asking && it.is_original();
            answer.filter(is_starting).is_some_and(|it| it.watermark < known.0[*peer])
        })
    }

    /// The answers that have come.
    pub fn standings(&self) -> impl Iterator<Item = Standing> {
        self.answers.values().flatten().copied()
    }

    /// The position that this replica is catching up to, if the log had lost nothing up to there.
    pub fn awaited(&self) -> Option<Position> {
        self.best().filter(|_| self.stage == Stage::Behind && !self.has_found_loss)
    }

    pub fn note_loss(&mut self) {
        self.has_found_loss = true;
    }

    pub fn has_found_loss(&self) -> bool {
        self.has_found_loss && self.stage != Stage::Asking
    }

    /// The spent vote is durable.
    pub fn adopted(&mut self) {
        assert!(self.waiting_for().is_empty(), "a term is adopted only after every answer");
        self.stage = Stage::Behind;
    }

    /// This replica's log is synced up to `last`.
    pub fn synced(&mut self, last: Option<Position>) {
        if self.stage == Stage::Behind && last >= self.best() {
            self.stage = Stage::Open;
        }
    }

    /// Whether Raft may be asked to vote for another replica whose log ends at `last`.
    pub fn may_vote_for(&self, last: Option<Position>) -> bool {
        match self.stage {
            Stage::Asking => false,
            Stage::Behind => last >= self.best(),
            Stage::Open => true,
        }
    }

    pub fn best(&self) -> Option<Position> {
        self.standings().filter_map(|standing| standing.last).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(term: u64, index: u64) -> Option<Position> {
        Some(Position { term, index })
    }

    fn own(term: u64, last: Option<Position>) -> Standing {
        Standing { term, last, is_own: true, ..Standing::default() }
    }

    #[test]
    fn needs_both_answers_to_this_start() {
        let mut gate = Gate::new(7, [1, 2].into_iter());
        gate.hear(1, 7, own(4, None));
        gate.hear(2, 6, own(9, None));
        gate.hear(0, 7, own(9, None));
        assert_eq!((gate.waiting_for(), gate.term_to_adopt(1)), (vec![2], None));
        gate.synced(at(9, 9));
        assert!(!gate.may_vote_for(at(9, 9)));
        gate.hear(2, 7, own(3, None));
        assert_eq!((gate.term_to_adopt(1), gate.term_to_adopt(5)), (Some(4), Some(5)));
    }

    #[test]
    fn holds_everyone_to_the_best_log_until_it_has_that_itself() {
        let mut gate = Gate::new(7, [1, 2].into_iter());
        gate.hear(1, 7, own(3, at(2, 50)));
        gate.hear(2, 7, own(3, at(3, 10)));
        gate.adopted();
        assert!(!gate.may_vote_for(at(2, 50)) && !gate.may_vote_for(at(3, 9)));
        assert!(gate.may_vote_for(at(3, 10)));
        gate.synced(at(3, 9));
        assert_eq!(gate.stage(), Stage::Behind);
        gate.synced(at(4, 2));
        assert_eq!(gate.stage(), Stage::Open);
    }
}

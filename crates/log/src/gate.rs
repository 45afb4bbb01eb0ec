//! The start rule's decisions, free of I/O.
//!
//! A replica cannot tell an old or empty disk from a good one. So at every start it learns from
//! its peers the most that it could have promised, and behaves as if it had:
//!
//! 1. Once a peer has reached it at its address, which a second process of its number lacks, it
//!    draws a nonce, and counts only answers that echo it.
//! 2. Before it votes or acknowledges, it asks for their term and last position. It needs the voters
//!    and joining learners of the newest membership that anyone knows to be committed, and of each later one.
//! 3. It durably adopts the highest term, with its vote in that term spent.
//! 4. It votes for no log that is behind the best reported, its own included.
//! 5. It serves nobody until its synced log is not behind that. If it is behind and leaderless,
//!    and its peers say that they no longer have as much, it starts again.
//!
//! The sixth step is kept in `raft`: a leader commits only what its own disk holds, lowers a
//! follower's match index when that rejects an entry, and sends a learner only what is committed.
//! `follower_commit` adds a seventh: a replica that answers its leader's question no longer commits
//! by what that leader reported.
//!
//! That is enough while enough voters have their original files, of one history. `verdict` says whether they do.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::Config;
use crate::entry::Position;
use crate::history::History;
use crate::membership::{Members, Membership, Memberships, Placed, planned_voters};
use crate::watermarks::{Watermark, Watermarks};

/// A replica's answer to a starting peer. All that it describes is synced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[doc(hidden)]
pub struct Report {
    pub(crate) standing: Standing,
    pub(crate) memberships: Memberships,
}

impl Report {
    pub(crate) fn is_sound(&self) -> bool {
        self.memberships.iter().all(|it| it.membership.is_sound())
    }
}

/// The newest membership that any of `reports` knows to be committed, and each later one, in order.
pub fn memberships_that_count<'a>(
    reports: impl Iterator<Item = &'a Report> + Clone,
) -> Vec<Placed> {
    // A replica with no entries has only its config to go by.
    let has_begun = reports.clone().any(|it| it.standing.last.is_some());
    let reports = reports.filter(|it| it.standing.last.is_some() || !has_begun);
    let floor = reports.clone().map(|it| it.memberships.committed.position).max().flatten();
    #[cfg(feature = "planted")]
    let floor = match crate::planted::has(crate::planted::Fault::AskNewestVoters) {
        true => reports.clone().map(|it| it.memberships.newest().position).max().flatten(),
        false => floor,
    };
    let all = reports.flat_map(|it| it.memberships.iter());
    let mut counting = Vec::from_iter(all.filter(|it| it.position >= floor).cloned());
    counting.sort_by_key(|it| it.position);
    counting.dedup();
    counting
}

/// The last of `memberships` with its former voters, if the disks that `all` show must be judged by that
/// too. A voter that starts may be on an old disk, on which others were voted out that have since been back.
pub fn widest(memberships: &[Placed], all: &BTreeMap<usize, Standing>) -> Option<Membership> {
    let last = &memberships.last()?.membership;
    let has_run_on =
        |it: &Standing| it.origin == Origin::RanOn && it.is_original() && !it.is_recording_loss;
    #[cfg(feature = "planted")]
    {
        use crate::planted::{Fault, has};
        if has(Fault::JudgeByPresentVoters) || has(Fault::AskNoJoiner) {
            return None;
        }
    }
    (!last.electorate().filter_map(|it| all.get(&it)).any(has_run_on))
        .then(|| last.with_former_voters())
}

/// How a replica's process has begun. The least trusted comes first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Origin {
    /// From a crash, or from any copy of the disk of a running replica.
    #[default]
    Unclean,
    /// From a clean stop, or from any copy of the disk as that left it.
    Clean,
    /// From data that was made offline, and has never been served. Release 0.7.0 also says this of a clean stop.
    Seeded,
    /// It has caught up since, and so holds all that it has acknowledged.
    RanOn,
}

/// What a replica knows of its own disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    pub term: u64,
    pub last: Option<Position>,
    /// It has passed its gate by a loss, which the log has yet to record.
    pub is_recording_loss: bool,
    pub origin: Origin,
    /// It was started in a [restart](crate::restarts), which it has seen named, from this worst origin.
    pub restart: Option<Origin>,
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

#[derive(Debug, Default)]
pub struct Gate {
    nonce: u64,
    replica: usize,
    configured: Members,
    whom: Whom,
    own: Report,
    answers: BTreeMap<usize, Report>,
    /// Those that the operator has given up.
    lost: BTreeSet<usize>,
    stage: Stage,
    has_found_loss: bool,
}

/// Whose answers a start needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Whom {
    #[default]
    Electorate,
    /// The disks are in doubt, so a learner's may be the best, and a new name must leave nobody behind.
    Members,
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
    pub fn new(nonce: u64, config: &Config, own: Report, whom: Whom) -> Self {
        let (replica, configured) = (config.replica, config.members.clone());
        Self { nonce, replica, configured, own, whom, ..Self::default() }
    }

    pub fn nonce(&self) -> u64 {
        self.nonce
    }

    pub fn stage(&self) -> Stage {
        self.stage
    }

    /// A peer's later answer replaces its earlier one.
    pub fn hear(&mut self, peer: usize, echo: u64, report: Report) {
        if echo == self.nonce && self.stage == Stage::Asking {
            self.lost.remove(&peer);
            self.answers.insert(peer, report);
        }
    }

    /// Goes on without these, as if their disks were empty.
    pub fn give_up(&mut self, lost: BTreeSet<usize>) {
        self.lost = lost.into_iter().filter(|it| !self.answers.contains_key(it)).collect();
    }

    pub fn lost(&self) -> &BTreeSet<usize> {
        &self.lost
    }

    /// Whether this start went without all of `lost`.
    pub fn has_heeded(&self, lost: &BTreeSet<usize>) -> bool {
        lost.is_subset(&self.lost)
    }

    /// The answers that have come, and this replica's own.
    fn all(&self) -> BTreeMap<usize, Standing> {
        let answers = self.answers.iter().chain([(&self.replica, &self.own)]);
        answers.map(|(number, it)| (*number, it.standing)).collect()
    }

    /// See [`memberships_that_count`].
    pub fn memberships(&self) -> Vec<Placed> {
        #[cfg(feature = "planted")]
        if crate::planted::has(crate::planted::Fault::SkipStartRule) {
            return Vec::new();
        }
        memberships_that_count(self.answers.values().chain([&self.own]))
    }

    /// The peers without whose answers this replica cannot start, for all that it knows so far.
    pub fn needed(&self) -> BTreeSet<usize> {
        let (mut needed, memberships) = (BTreeSet::new(), self.memberships());
        for Placed { position, membership } in &memberships {
            needed.extend(membership.electorate());
            // A sole voter's disk may be from before the log grew, which only the config then shows.
            if membership.voters.iter().eq([&self.replica]) {
                needed.extend(planned_voters(&self.configured));
            }
            if self.whom == Whom::Members {
                let is_unlisted =
                    position.is_none() || !membership.members.contains_key(&self.replica);
                needed.extend(membership.members.keys());
                needed.extend(self.configured.keys().filter(|_| is_unlisted));
            }
            #[cfg(feature = "planted")]
            if crate::planted::has(crate::planted::Fault::AskNoJoiner) {
                needed.retain(|it| !membership.joining.contains(it));
            }
        }
        // Once a voter's disk is in doubt, those that were voted out may have to make up for it.
        let all = self.all();
        let is_whole = |it: usize| all.get(&it).is_some_and(Standing::is_original);
        let is_doubted =
            |it: &usize| !is_whole(*it) && (all.contains_key(it) || self.lost.contains(it));
        if needed.iter().any(is_doubted)
            && let Some(widest) =
                widest(&memberships, &all).filter(|it| !it.survives(|it| !is_whole(it)))
        {
            needed.extend(widest.voters);
        }
        needed.retain(|it| *it != self.replica && !self.lost.contains(it));
        needed
    }

    pub fn waiting_for(&self) -> Vec<usize> {
        self.needed().into_iter().filter(|peer| !self.answers.contains_key(peer)).collect()
    }

    /// The term in which to spend this replica's vote, once all that it needs have answered.
    pub fn term_to_adopt(&self, own_term: u64) -> Option<u64> {
        let terms = self.standings().map(|it| it.term);
        self.waiting_for().is_empty().then(|| terms.fold(own_term, u64::max))
    }

    /// The answers that have come, by peer.
    pub fn reports(&self) -> &BTreeMap<usize, Report> {
        &self.answers
    }

    /// Whether a starting peer may have answered before it had heard that its disk has gone back.
    /// One that has passed its gate has heard all that anyone knew.
    pub fn has_hasty_answer(&self, known: Watermarks) -> bool {
        self.answers.iter().any(|(peer, Report { standing: it, .. })| {
            it.stage == Stage::Asking && it.is_original() && it.watermark < known.0[*peer]
        })
    }

    /// The answers that have come.
    pub fn standings(&self) -> impl Iterator<Item = Standing> {
        self.answers.values().map(|report| report.standing)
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

    fn own(term: u64, last: Option<Position>) -> Report {
        let standing = Standing { term, last, is_own: true, ..Standing::default() };
        Report { standing, memberships: Memberships::new(placed(0, &[0, 1, 2], &[])) }
    }

    fn placed(index: u64, voters: &[usize], joining: &[usize]) -> Placed {
        let mut membership = Membership::founding(voters.iter().copied().collect());
        membership.joining.extend(joining);
        Placed { position: at(1, index), membership: membership.into() }
    }

    fn gate() -> Gate {
        Gate { nonce: 7, own: own(1, at(1, 0)), ..Gate::default() }
    }

    #[test]
    fn needs_every_voters_answer_to_this_start() {
        let mut gate = gate();
        gate.hear(1, 7, own(4, None));
        gate.hear(2, 6, own(9, None));
        assert_eq!((gate.waiting_for(), gate.term_to_adopt(1)), (vec![2], None));
        gate.synced(at(9, 9));
        assert!(!gate.may_vote_for(at(9, 9)));
        gate.hear(2, 7, own(3, None));
        assert_eq!((gate.term_to_adopt(1), gate.term_to_adopt(5)), (Some(4), Some(5)));
    }

    #[test]
    fn a_voter_is_needed_until_its_removal_is_known_to_be_committed_and_a_joiner_at_once() {
        let (mut gate, mut report) = (gate(), own(1, at(1, 9)));
        for (change, waiting) in [
            (placed(1, &[0, 1], &[]), vec![2]),
            (placed(2, &[0, 1], &[3]), vec![3]),
            (placed(3, &[0, 1], &[]), vec![3]),
        ] {
            report.memberships.push(change);
            gate.hear(1, 7, report.clone());
            assert_eq!(gate.waiting_for(), waiting);
        }
        report.memberships.commit(4);
        gate.hear(1, 7, report);
        assert_eq!(gate.waiting_for(), []);
    }

    #[test]
    fn holds_everyone_to_the_best_log_until_it_has_that_itself() {
        let mut gate = gate();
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

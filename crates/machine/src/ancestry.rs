//! What a tenure knows of the servers that had its group before: which may still hold a copy, and
//! whether a copy that one of them finds again has anything that was not handed on.
//!
//! Circles are never compared for that, since the answer would show which still exist. Instead the
//! history is cut into runs. One begins with the first commit that a process proposes, and disks go
//! back only while no process of theirs lives. So whatever follows a rollback is in a run of its own,
//! and two copies that are in the same run differ only in how far it got.

use std::sync::Arc;

use guildhall_protocol::{Hint, PublicKey, Salt, Signature};
use serde::{Deserialize, Serialize};

use crate::Roll;

/// Runs that are kept. A copy from before them is kept until its operator drops it.
const RUNS_MAX: usize = 64;
/// Former servers that are owed news at once.
const KEEPERS_MAX: usize = 16;
const FORMERS_MAX: usize = 4;

/// Names one process of a replica, from its start to its end. It begins the salts of its commands.
pub type Process = [u8; 8];

/// Commits are counted over all streams, erased ones too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    process: Process,
    from: u64,
    /// `None` while it goes on.
    to: Option<u64>,
}

/// A former server that has not said that it has erased its copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keeper {
    pub tenure: u32,
    pub hint: Hint,
}

impl Keeper {
    /// The target of a handoff that failed. It may still hold its promise, and would keep it for a
    /// source that comes back on old disks. It had no tenure, so it must have erased any.
    fn abandoned(hint: Hint) -> Self {
        Self { tenure: EVERY_TENURE, hint }
    }

    /// Whether it is such a target. That is only its source's word, so it is told, and never asked.
    pub fn is_abandoned(&self) -> bool {
        self.tenure == EVERY_TENURE
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Ancestry {
    /// Oldest first.
    runs: Vec<Span>,
    /// The commits of the circles that were erased here.
    pub(crate) erased: u64,
    pub keepers: Vec<Keeper>,
    /// The latest that have erased theirs. Old links still name them. Oldest first.
    pub formers: Vec<Hint>,
    /// What the source has [entrusted](guildhall_protocol::Chain::entrust) this copy with. Unverified.
    pub entrustment: Option<Signature>,
    /// The standby's word for the last erasure of circles. Verified.
    pub roll: Option<Arc<Roll>>,
}

/// An [`Ancestry`] in the bytes of format 4, with each former server as a keeper of [`NO_TENURE`].
type Stored = (Vec<Span>, u64, Vec<Keeper>, Words);

/// The entrustment and the roll. Format 4 stored an `Option` of the first.
#[derive(Serialize, Deserialize)]
enum Words {
    Neither,
    Entrustment(Signature),
    Roll(Option<Signature>, Arc<Roll>),
}

const NO_TENURE: u32 = u32::MAX;
const EVERY_TENURE: u32 = NO_TENURE - 1;

impl From<Ancestry> for Stored {
    fn from(Ancestry { runs, erased, mut keepers, formers, entrustment, roll }: Ancestry) -> Self {
        keepers.extend(formers.into_iter().map(|hint| Keeper { tenure: NO_TENURE, hint }));
        let words = match roll {
            Some(roll) => Words::Roll(entrustment, roll),
            None => entrustment.map_or(Words::Neither, Words::Entrustment),
        };
        (runs, erased, keepers, words)
    }
}

impl From<Stored> for Ancestry {
    fn from((runs, erased, mut keepers, words): Stored) -> Self {
        let formers =
            keepers.extract_if(.., |it| it.tenure == NO_TENURE).map(|it| it.hint).collect();
        let (entrustment, roll) = match words {
            Words::Neither => (None, None),
            Words::Entrustment(entrustment) => (Some(entrustment), None),
            Words::Roll(entrustment, roll) => (entrustment, Some(roll)),
        };
        Self { runs, erased, keepers, formers, entrustment, roll }
    }
}

pub fn process_of(salt: &Salt) -> Process {
    std::array::from_fn(|index| salt[index])
}

impl Ancestry {
    /// Whether a commit that `process` has proposed begins a run.
    pub(crate) fn is_new(&self, process: Process) -> bool {
        self.runs.last().is_none_or(|last| last.to.is_some())
            || self.runs.iter().all(|run| run.process != process)
    }

    /// `held` is how many commits the group's streams have, here and below.
    pub(crate) fn begin_run(&mut self, process: Process, held: u64) {
        self.end_run(held);
        self.runs.push(Span { process, from: held + self.erased, to: None });
        self.runs.drain(..self.runs.len().saturating_sub(RUNS_MAX));
    }

    pub(crate) fn end_run(&mut self, held: u64) {
        if let Some(last) = self.runs.last_mut() {
            last.to.get_or_insert(held + self.erased);
        }
    }

    /// The last run, which has ended. `None` of an earlier format's data.
    pub fn last_run(&self) -> Option<Span> {
        self.runs.last().copied()
    }

    /// Whether this history has every commit up to the end of `last`, another copy's last run.
    pub fn covers(&self, last: Span) -> bool {
        let is_same = |run: &&Span| (run.process, run.from) == (last.process, last.from);
        self.runs.iter().filter(is_same).any(|run| last.to.is_some() && last.to <= run.to)
    }

    /// For a copy that may never get the commits of those.
    pub fn without_runs(&self) -> Self {
        Self { runs: Vec::new(), ..self.clone() }
    }

    pub(crate) fn add_keeper(&mut self, keeper: Keeper) {
        self.keepers.push(keeper);
        self.keepers.drain(..self.keepers.len().saturating_sub(KEEPERS_MAX));
    }

    /// See [`Keeper::abandoned`].
    pub(crate) fn abandon(&mut self, target: Hint) {
        self.keepers.retain(|it| !it.is_abandoned() || it.hint.server != target.server);
        self.add_keeper(Keeper::abandoned(target));
    }

    /// Keeps the addresses of `server`, a keeper that has erased its copy.
    pub(crate) fn add_former(&mut self, server: PublicKey) {
        if let Some(keeper) = self.keepers.iter().rfind(|it| it.hint.server == server) {
            self.formers.retain(|hint| hint.server != server);
            self.formers.push(keeper.hint.clone());
            self.formers.drain(..self.formers.len().saturating_sub(FORMERS_MAX));
        }
    }

    /// Whether a source may send this.
    pub fn within_limits(&self) -> bool {
        self.runs.len() <= RUNS_MAX
            && self.runs.iter().all(|run| run.to.is_some())
            && self.keepers.len() <= KEEPERS_MAX
            && self.keepers.iter().all(|keeper| keeper.hint.within_limits())
            && self.formers.len() <= FORMERS_MAX
            && self.formers.iter().all(Hint::within_limits)
    }

    /// What a target makes of it. It counts its own commits from the copy as it comes.
    pub(crate) fn inherited(self) -> Self {
        Self { erased: 0, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A history, and how many commits it holds.
    #[derive(Clone, Default)]
    struct Copy(Ancestry, u64);

    impl Copy {
        fn commit(mut self, process: u8, count: u64) -> Self {
            if self.0.is_new([process; 8]) {
                self.0.begin_run([process; 8], self.1);
            }
            Self(self.0, self.1 + count)
        }

        fn erase(mut self, count: u64) -> Self {
            self.0.erased += count;
            Self(self.0, self.1 - count)
        }

        fn ended(&self) -> Ancestry {
            let mut ancestry = self.0.clone();
            ancestry.end_run(self.1);
            ancestry
        }

        fn is_within(&self, released: &Self) -> bool {
            released.ended().inherited().covers(self.ended().last_run().unwrap())
        }
    }

    #[test]
    fn a_backup_is_within_what_followed_it_through_restarts_and_erasures() {
        let backup = Copy::default().commit(1, 5).commit(2, 5).commit(1, 1);
        assert!(backup.is_within(&backup));
        let released = backup.clone().commit(2, 1).erase(8).commit(3, 1).commit(4, 1);
        assert!(backup.is_within(&released));
        assert!(!released.is_within(&backup));
    }

    #[test]
    fn a_commit_after_a_rollback_is_within_no_other_branch_however_long() {
        let backup = Copy::default().commit(1, 5);
        let released = backup.clone().commit(1, 100).commit(2, 100);
        assert!(!backup.commit(3, 1).is_within(&released));
    }

    #[test]
    fn a_later_backup_is_not_within_what_was_released_from_an_earlier_one() {
        let earlier = Copy::default().commit(1, 5);
        let later = earlier.clone().commit(1, 3).erase(3);
        assert!(!later.is_within(&earlier));
        assert!(!later.is_within(&earlier.commit(2, 100)));
    }

    #[test]
    fn a_backup_from_before_the_runs_that_are_kept_is_not_known_to_be_within() {
        let backup = Copy::default().commit(0, 1);
        let released = (1..=64).fold(backup.clone(), |copy, process| copy.commit(process, 1));
        assert!(released.ended().within_limits() && !backup.is_within(&released));
    }
}

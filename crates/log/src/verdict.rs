//! The one verdict at a start: whether a replica serves, is refilled, holds its groups or keeps out.
//!
//! All that is known of a disk ends in its [`Standing`], and [`judge`] reads the three of those.
//!
//! | Question | Evidence | Gathered in |
//! |---|---|---|
//! | Is it of this history? | The history's name | `history` |
//! | Is it this replica's, and whole? | The stamp, which it gets before the first entry or once it has caught up | `wal` |
//! | Are these the files that it wrote? | Their inodes, the tally, and the mark on a linked index | `wal::copies` |
//! | Has the disk gone back? | What the peers have heard of it | `watermarks` |
//! | Can it be read? | Checksums | `wal`, and the caller's store |
//!
//! Two originals hold every commit between them. With fewer, the disks cannot say whether others
//! exist that are only not mounted, so going on takes the operator's word: see [`Doubt`].

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::gate::{Stage, Standing};
use crate::history::History;

/// What only the operator can settle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Doubt {
    /// All disks are empty. Is this a new server?
    New,
    /// One disk is an original, and two are empty. Are theirs lost for good?
    Loss,
    /// There are not two originals, but there are copies. Do they lack nothing?
    Copies,
}

/// All that a starting replica knows.
pub struct Evidence<'a> {
    pub own: Standing,
    /// Its own log or store cannot be read. A peer in that state gives no answer.
    pub is_damaged: bool,
    pub replica: usize,
    /// Every peer's answer.
    pub peers: BTreeMap<usize, Standing>,
    /// What the operator has said yes to.
    pub settled: &'a BTreeSet<Doubt>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Take part on these files.
    Serve,
    /// Take part, and count as an original only after catching up.
    Refill,
    /// These replicas have no data of their own. Go on under a new name, and record the loss.
    Hold(Vec<usize>),
    /// Change nothing, and ask again.
    Refuse(Refusal),
    /// Do this first, and ask again.
    Prepare(Step),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The replicas hold more than one history.
    Apart,
    /// The damaged files may be the best there are.
    Damaged,
    /// A peer that has passed its gate is catching up from the other, and will then count.
    Refilling,
    /// These replicas raise a doubt that the operator has not settled.
    Doubt(Doubt, Vec<usize>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Take the peers' history.
    Join(History),
    /// Agree on a new name with both peers.
    Name,
    /// Stamp the directory. No entry may be made until all three have.
    Stamp,
}

pub fn judge(Evidence { own, is_damaged, replica, peers, settled }: Evidence) -> Verdict {
    let are_peers_whole = peers.len() == 2 && peers.values().all(Standing::is_original);
    let mut all = peers;
    all.insert(replica, own);
    let those = |fits: fn(&Standing) -> bool| {
        Vec::from_iter(all.iter().filter(|(_, it)| fits(it)).map(|(replica, _)| *replica))
    };
    let any = |fits: fn(&Standing) -> bool| all.values().any(fits);
    let on_word = |doubt, replicas, verdict| match settled.contains(&doubt) {
        true => verdict,
        false => Verdict::Refuse(Refusal::Doubt(doubt, replicas)),
    };

    let mut histories = BTreeSet::from_iter(all.values().filter_map(|it| it.history));
    let history = match histories.pop_first() {
        _ if !histories.is_empty() => return Verdict::Refuse(Refusal::Apart),
        _ if is_damaged && are_peers_whole => return Verdict::Refill,
        _ if is_damaged => return Verdict::Refuse(Refusal::Damaged),
        // Whoever made that offer had the word.
        None if any(|it| it.offer.is_some()) => return Verdict::Prepare(Step::Name),
        None => return on_word(Doubt::New, those(|_| true), Verdict::Prepare(Step::Name)),
        Some(history) if own.history.is_none() => return Verdict::Prepare(Step::Join(history)),
        Some(history) => history,
    };

    let (empty, doubted) = (those(|it| !it.is_own), those(|it| !it.is_original()));
    let is_refilling = any(|it| it.stage == Stage::Behind && !it.is_original())
        && any(|it| it.stage == Stage::Open && it.is_original());
    let is_covered = all.values().any(|one| all.values().any(|other| one.covers(other)));
    // A backup does not come to lie beside empty disks by accident.
    let is_restore = !any(Standing::is_original) || any(|it| it.is_recording_loss);
    match (empty.len(), doubted.len()) {
        (1.., _) if !any(|it| it.last.is_some()) => return Verdict::Prepare(Step::Stamp),
        (_, ..2) => {}
        // The refill has no other source, so this replica cannot wait for it.
        _ if is_covered && own.is_original() => {}
        _ if is_refilling || is_covered => return Verdict::Refuse(Refusal::Refilling),
        (2.., _) if is_restore => return Verdict::Hold(empty),
        (2.., _) => return on_word(Doubt::Loss, empty.clone(), Verdict::Hold(empty)),
        // If the operator is wrong, the true files may turn up, and must not meet these.
        _ => return on_word(Doubt::Copies, doubted, Verdict::Prepare(Step::Name)),
    }
    match own.is_original() {
        // No sooner, or a start on the wrong disks would part the right ones.
        _ if history.is_provisional() => Verdict::Prepare(Step::Name),
        true => Verdict::Serve,
        false => Verdict::Refill,
    }
}

/// Whether a replica whose files cannot be opened may give them up, and be refilled from its `peers`.
/// `history` is what those files still show.
pub fn may_refill(history: Option<History>, peers: [Standing; 2]) -> bool {
    let (own, peers) = (Standing { history, ..Standing::default() }, (1..).zip(peers).collect());
    let settled = &BTreeSet::new();
    judge(Evidence { own, is_damaged: true, replica: 0, peers, settled }) == Verdict::Refill
}

#[cfg(test)]
mod tests;

//! The one verdict at a start: whether a replica serves, is refilled, holds its groups or keeps out.
//!
//! All that is known of a disk ends in its [`Standing`], and [`judge`] reads those of all who were asked.
//!
//! | Question | Evidence | Gathered in |
//! |---|---|---|
//! | Is it of this history? | The history's name | `history` |
//! | Is it this replica's, and whole? | The stamp, which it gets before the first entry or once it has caught up | `wal` |
//! | Are these the files that it wrote? | Their inodes, the tally, and the mark on a linked index | `wal::copies` |
//! | Has the disk gone back? | What the peers have heard of it | `watermarks` |
//! | Can it be read? | Checksums | `wal`, and the caller's store |
//!
//! Every commit is on one of two voters, two of three, or three of five. Unless a voter has run on, those
//! that were voted out count among them. With fewer originals, the disks
//! cannot say whether others exist that are only not mounted, so going on takes the operator's word: see [`Doubt`].

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::gate::{Report, Stage, Standing, memberships_that_count, widest};
use crate::history::History;
use crate::membership::Placed;

/// What only the operator can settle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Doubt {
    /// All disks are empty. Is this a new server?
    New,
    /// One disk is an original, and too many are empty. Are theirs lost for good?
    Loss,
    /// There are too few originals, but there are copies. Do they lack nothing?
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
    /// Those that count, by these answers.
    pub memberships: &'a [Placed],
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
    /// The replicas hold more than one history, or were founded with different voters.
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
    /// Agree on a new name with all members.
    Name,
    /// Stamp the directory. No entry may be made until all voters have.
    Stamp,
}

pub fn judge(evidence: Evidence) -> Verdict {
    let Evidence { own, is_damaged, replica, peers: mut all, memberships, settled } = evidence;
    all.insert(replica, own);
    let mut electorate =
        BTreeSet::from_iter(memberships.iter().flat_map(|it| it.membership.electorate()));
    let of = |replica: &usize| all.get(replica).copied().unwrap_or_default();
    // Damaged files are only set aside, and the empty ones in their place are judged again.
    let widest = widest(memberships, &all).filter(|_| !is_damaged);
    let is_any_doubted = electorate.iter().any(|it| !of(it).is_original());
    let former = widest.iter().flat_map(|it| &it.voters);
    electorate.extend(former.filter(|it| is_any_doubted || all.contains_key(it)));
    let those = |fits: fn(&Standing) -> bool| {
        Vec::from_iter(electorate.iter().copied().filter(|it| fits(&of(it))))
    };
    let any = |fits: fn(&Standing) -> bool| all.values().any(fits);
    let survives = |lost: &[usize]| {
        let mut all = memberships.iter().map(|it| &*it.membership).chain(&widest);
        all.all(|it| it.survives(|replica| lost.contains(&replica)))
    };
    let (empty, doubted) = (those(|it| !it.is_own), those(|it| !it.is_original()));
    let are_peers_whole = survives(&[&doubted[..], &[replica]].concat())
        && electorate.iter().any(|it| *it != replica);
    let foundings = memberships.iter().filter(|it| it.position.is_none()).count();
    let on_word = |doubt, replicas, verdict| match settled.contains(&doubt) {
        true => verdict,
        false => Verdict::Refuse(Refusal::Doubt(doubt, replicas)),
    };

    let mut histories = BTreeSet::from_iter(all.values().filter_map(|it| it.history));
    let history = match histories.pop_first() {
        _ if !histories.is_empty() || foundings > 1 => return Verdict::Refuse(Refusal::Apart),
        _ if is_damaged && are_peers_whole => return Verdict::Refill,
        _ if is_damaged => return Verdict::Refuse(Refusal::Damaged),
        // Whoever made that offer had the word.
        None if any(|it| it.offer.is_some()) => return Verdict::Prepare(Step::Name),
        None => return on_word(Doubt::New, those(|_| true), Verdict::Prepare(Step::Name)),
        Some(history) if own.history.is_none() => return Verdict::Prepare(Step::Join(history)),
        Some(history) => history,
    };

    // Only a leader records a loss, and there is none while too many voters wait at their gates.
    let can_elect = |it: &Placed| it.membership.is_quorum(|it| of(&it).stage != Stage::Asking);
    let is_refilling = those(|it| it.stage == Stage::Behind && !it.is_original())
        .iter()
        .any(|it| !of(it).is_recording_loss || memberships.last().is_some_and(can_elect))
        && !those(|it| it.stage == Stage::Open && it.is_original()).is_empty();
    let is_uncovered = |other: &usize| !electorate.iter().any(|one| of(one).covers(&of(other)));
    let uncovered = Vec::from_iter(doubted.iter().copied().filter(is_uncovered));
    let is_covered = uncovered != doubted && survives(&uncovered);
    // A backup does not come to lie beside empty disks by accident.
    let is_restore = !any(Standing::is_original) || any(|it| it.is_recording_loss);
    match survives(&empty) {
        _ if !empty.is_empty() && !any(|it| it.last.is_some()) => {
            return Verdict::Prepare(Step::Stamp);
        }
        _ if survives(&doubted) => {}
        // The refill has no other source, so this replica cannot wait for it.
        _ if is_covered && own.is_original() => {}
        _ if is_refilling || is_covered => return Verdict::Refuse(Refusal::Refilling),
        false if is_restore => return Verdict::Hold(empty),
        false => return on_word(Doubt::Loss, empty.clone(), Verdict::Hold(empty)),
        // If the operator is wrong, the true files may turn up, and must not meet these.
        _ => {
            // The word is for every copy, whether or not its replica voted at the last stop.
            let copies = all.iter().filter(|(_, it)| it.is_copy).map(|(replica, _)| *replica);
            let named = BTreeSet::from_iter(copies.chain(doubted)).into_iter().collect();
            return on_word(Doubt::Copies, named, Verdict::Prepare(Step::Name));
        }
    }
    match own.is_original() {
        // No sooner, or a start on the wrong disks would part the right ones.
        _ if history.is_provisional() => Verdict::Prepare(Step::Name),
        true => Verdict::Serve,
        false => Verdict::Refill,
    }
}

/// Whether a `replica` whose files cannot be opened may give them up, and be refilled from its `peers`.
/// `history` is what those files still show.
pub fn may_refill(
    replica: usize,
    history: Option<History>,
    peers: &BTreeMap<usize, Report>,
) -> bool {
    let memberships = &memberships_that_count(peers.values());
    let mut electorate = memberships.iter().flat_map(|it| it.membership.electorate());
    let has_all = electorate.all(|it| it == replica || peers.contains_key(&it));
    let (own, settled) = (Standing { history, ..Standing::default() }, &BTreeSet::new());
    let peers = peers.iter().map(|(peer, report)| (*peer, report.standing)).collect();
    let evidence = Evidence { own, is_damaged: true, replica, peers, memberships, settled };
    has_all && judge(evidence) == Verdict::Refill
}

#[cfg(test)]
mod tests;

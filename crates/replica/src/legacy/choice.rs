//! Whether the disks hold one history of a log, and how much of it each keeps. It does no I/O.
//!
//! The best log by Raft's rule has every commit, if all are of one history and two are their
//! replicas' own. A disk that is only behind, or was put back, is a prefix of it but for entries
//! that were never committed. Anything else shows a stranger, though not which one that is.

use std::fmt;

use guildhall_log::History;
use guildhall_log::legacy::Position;
use guildhall_protocol::{Hash, Time};
use serde::{Deserialize, Serialize};

/// What one replica has of a log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Disk {
    Empty,
    Damaged(String),
    Holds(Holding),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    /// It is this replica's, and was not being filled.
    pub is_own: bool,
    /// The name that 0.4.0 or a later release has given it.
    pub history: Option<History>,
    /// The latest that it knows of.
    pub term: u64,
    pub loss_term: u64,
    pub trimmed: Option<Position>,
    pub checkpoint: Option<Position>,
    /// Those after `trimmed`, each with the hash of its commands if it has any.
    pub entries: Vec<(Position, Option<Hash>)>,
    /// Its sealed directory has later blocks, which neither its checkpoint nor its entries make.
    pub has_later_blocks: bool,
    /// Those of its state after the last entry.
    pub time: Time,
    pub digest: Hash,
}

/// Where a disk got the first of its facts that the best one lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lack {
    Checkpoint,
    /// By its index.
    Entry(u64),
}

/// Why an upgrade cannot go on from these disks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Conflict {
    /// Two disks contradict each other in what is known to be committed.
    #[error("replicas {0} and {1} hold different histories")]
    Apart(usize, usize),
    /// The best log would replace what both others hold.
    #[error("replica {0} has the latest log, but lacks entries that both others hold")]
    Outvoted(usize),
    /// The best log has had a loss, a name or a leader that two originals would know of.
    #[error("replica {0} has run without the other two")]
    RanAlone(usize),
    /// The best log is older than a sealed directory beside it.
    #[error("replica {0}'s sealed directory has history that no log has had")]
    LaterBlocks(usize),
    /// Commits may be missing.
    #[error("too few replicas have readable data of their own")]
    TooFew,
}

impl Disk {
    pub fn holding(&self) -> Option<&Holding> {
        if let Self::Holds(holding) = self { Some(holding) } else { None }
    }
}

impl fmt::Display for Disk {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Empty => write!(formatter, "empty"),
            Self::Damaged(damage) => write!(formatter, "{damage}"),
            Self::Holds(it) => {
                let (term, count) = it.last().map_or((0, 0), |last| (last.term, last.index + 1));
                let time = std::time::UNIX_EPOCH + std::time::Duration::from_secs(it.time.into());
                let time = humantime::format_rfc3339_seconds(time);
                let whose = if it.is_own { "" } else { "; unfinished, or another replica's" };
                write!(formatter, "{count} entries, to term {term} and {time}{whose}")
            }
        }
    }
}

impl Holding {
    pub fn last(&self) -> Option<Position> {
        self.entries.last().map(|(position, _)| *position).or(self.trimmed)
    }

    /// The name that it has run under.
    fn name(&self) -> Option<History> {
        self.history.filter(|it| !it.is_provisional())
    }

    fn entry(&self, index: u64) -> Option<&(Position, Option<Hash>)> {
        self.entries.get(index.checked_sub(self.entries.first()?.0.index)? as usize)
    }

    /// Whether this log has `position`. `None` if it has trimmed that part, and cannot tell.
    fn has(&self, position: Position) -> Option<bool> {
        match self.trimmed {
            Some(trimmed) if position.index < trimmed.index => {
                (position.term > trimmed.term).then_some(false)
            }
            Some(trimmed) if position.index == trimmed.index => Some(position == trimmed),
            _ => Some(self.entry(position.index).is_some_and(|(held, _)| *held == position)),
        }
    }
}

/// The first replica whose log no other is ahead of.
pub fn best(disks: &[Disk]) -> Option<usize> {
    let lasts = disks.iter().enumerate().filter_map(|(at, it)| Some((it.holding()?.last(), at)));
    lasts.rev().max_by_key(|(last, _)| *last).map(|(_, replica)| replica)
}

/// The last entry that each disk keeps. `lacks` is what the [`best`] lacks of each.
pub fn choose(
    disks: &[Disk],
    lacks: &[Option<Lack>],
    is_backup: bool,
) -> Result<Vec<Option<Position>>, Conflict> {
    let held =
        Vec::from_iter(disks.iter().enumerate().filter_map(|(at, it)| Some((at, it.holding()?))));
    let mut kept = vec![None; disks.len()];
    let Some(&(winner, best)) = held.iter().find(|(replica, _)| Some(*replica) == best(disks))
    else {
        let is_new = disks.iter().all(|it| matches!(it, Disk::Empty));
        return is_new.then_some(kept).ok_or(Conflict::TooFew);
    };
    let originals = held.iter().filter(|(_, it)| it.is_own).count();
    if originals <= disks.len() / 2 && best.last().is_some() && !is_backup {
        return Err(Conflict::TooFew);
    }
    // A leader needs a vote, and no second original is made until a loss or a name is agreed. So
    // one of two originals knows of each, unless it has been put back.
    let others = Vec::from_iter(held.iter().filter(|(replica, _)| *replica != winner));
    let are_both = |fits: &dyn Fn(&Holding) -> bool| {
        others.iter().filter(|(_, it)| it.is_own && fits(it)).count() == 2
    };
    if are_both(&|it| {
        it.loss_term < best.loss_term || it.history.is_none() && best.name().is_some()
    }) {
        return Err(Conflict::RanAlone(winner));
    }
    let had_unknown_leader = are_both(&|it| best.last().is_some_and(|last| it.term < last.term));

    for &(replica, disk) in &held {
        let is_lacked = |position: Position| {
            best.has(position) == Some(false)
                || lacks[replica].is_some_and(|it| it <= Lack::Entry(position.index))
        };
        let is_contradicted = |&(position, commands): &(Position, _)| {
            best.has(position) == Some(true) && is_lacked(position)
                || best.entry(position.index).is_some_and(|it| it.0 == position && it.1 != commands)
        };
        if disk.checkpoint.is_some_and(is_lacked)
            || lacks[replica] == Some(Lack::Checkpoint)
            || disk.entries.iter().any(is_contradicted)
            || disk.name().zip(best.name()).is_some_and(|(one, other)| one != other)
        {
            return Err(Conflict::Apart(winner.min(replica), winner.max(replica)));
        }
        if disk.has_later_blocks && disk.last() == best.last() && !is_backup {
            return Err(Conflict::LaterBlocks(replica));
        }
        for &(position, commands) in disk.entries.iter().filter(|it| is_lacked(it.0)) {
            if others.iter().filter(|(_, it)| it.has(position) == Some(true)).count() == 2 {
                return Err(Conflict::Outvoted(winner));
            }
            if had_unknown_leader && commands.is_some() {
                return Err(Conflict::RanAlone(winner));
            }
        }
        // Entries that the best has trimmed may be ones that it replaced, unless a later one matches.
        let positions = disk.entries.iter().map(|(position, _)| *position);
        kept[replica] = positions.rev().find(|it| best.has(*it) == Some(true)).max(disk.checkpoint);
    }
    Ok(kept)
}

#[cfg(test)]
mod tests;

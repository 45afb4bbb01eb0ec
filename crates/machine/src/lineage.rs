//! Shows whether one view of a log is an earlier state of another, as a version vector does.
//!
//! Disks go back only while no process of theirs lives, so each process proposes on one branch of a
//! log's history. A view that has as many of each process's commands as another therefore has them all,
//! whatever it has erased or handed on since.
//!
//! Memory that goes back with the disks brings its process back, whose count can catch up. So each backup
//! has a row too, which only that backup raises, and only while the row has all that it has seen.

use std::sync::Arc;

use guildhall_protocol::{Tag, hash};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{Group, Process, TenureId, diff};

/// How many commands each process has had applied. No row ever goes: one that did could
/// not be told from one that a rollback took. Each start of a replica, and each new backup, adds at most one, of 16 bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage(OrdMap<Process, u64>);

/// How far a backup has followed a [`Lineage`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Seen {
    /// Of its own row.
    pub name: Process,
    own: u64,
    all: u64,
}

impl Lineage {
    pub(crate) fn count(&mut self, process: Process) {
        *self.0.entry(process).or_default() += 1;
    }

    /// What the backup `name`, which holds this lineage, has seen.
    pub fn seen_by(&self, name: Process) -> Seen {
        Seen { name, own: self.0.get(&name).copied().unwrap_or(0), all: self.0.values().sum() }
    }

    /// Whether the backup that has `seen` an earlier lineage should be counted before its next cut.
    pub fn is_due(&self, seen: Seen) -> bool {
        let now = self.seen_by(seen.name);
        now.own >= seen.own && now.all != seen.all
    }

    /// Whether every command that `old` has counted is counted here too.
    pub(crate) fn descends_from(&self, old: &Self) -> bool {
        diff(&old.0, &self.0).all(|(_, old, new)| old <= new)
    }

    /// Whether the counts alone show a rollback since `old`. No later command can hide that.
    pub fn has_lost_any_of(&self, old: &Self) -> bool {
        diff(&old.0, &self.0).any(|(_, old, new)| old > new.max(Some(&0)))
    }

    /// Data of an earlier format, or that was laid out offline, has no counts. The heads of all its
    /// `groups` then name a first row, which must be kept before any of them changes.
    pub(crate) fn begun(&self, groups: &OrdMap<TenureId, Arc<Group>>) -> Self {
        if !self.0.is_empty() {
            return self.clone();
        }
        let streams = groups.values().flat_map(|group| group.streams.values());
        let heads = Vec::from_iter(streams.map(|stream| stream.tip().previous()));
        let digest = hash(Tag::Server, &("lineage", heads));
        Self(OrdMap::unit(std::array::from_fn(|index| digest.0[index]), 0))
    }
}

//! Shows whether one view of a log is an earlier state of another, as a version vector does.
//!
//! Disks go back only while no process of theirs lives, so each process proposes on one branch of a
//! log's history. A view that has as many of each process's commands as another therefore has them all,
//! whatever it has erased or handed on since.

use std::sync::Arc;

use guildhall_protocol::{Tag, hash};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::{Group, Process, TenureId, diff};

/// How many commands each process has had applied. No row ever goes: one that did could
/// not be told from one that a rollback took. Each start of a replica adds at most one, of 16 bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage(OrdMap<Process, u64>);

impl Lineage {
    pub(crate) fn count(&mut self, process: Process) {
        *self.0.entry(process).or_default() += 1;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "K320: another branch passes for a later state")]
    fn a_process_that_goes_back_with_its_disks_cannot_catch_up() {
        let (process, mut snapshot) = ([1; 8], Lineage::default());
        snapshot.count(process);
        let [mut backup, mut resumed] = [snapshot.clone(), snapshot];
        backup.count(process);
        (0..2).for_each(|_| resumed.count(process));
        assert!(!resumed.descends_from(&backup), "K320: another branch passes for a later state");
    }
}

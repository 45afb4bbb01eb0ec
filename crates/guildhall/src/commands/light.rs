//! `tail --light`. A light session's tail skips comings and goings, but its catching up has them all.

use std::collections::BTreeMap;

use guildhall_client::{Cursor, Event, Group};
use guildhall_protocol::StreamId;

/// Leaves out what a light tail would have skipped.
pub struct Light {
    group: Group,
    /// The first position that was left out of each stream.
    skipped: BTreeMap<StreamId, u64>,
}

impl Light {
    pub fn new(group: &Group) -> Self {
        Self { group: group.clone(), skipped: BTreeMap::new() }
    }

    /// From another person's coming or going on, every change of state is left to a later full
    /// tail, and the group's cursor says so.
    pub fn thin(&mut self, event: &mut Event) {
        let user = self.group.client().user();
        match event {
            Event::Commits { stream, commits, .. } => {
                let first = commits.iter().find(|commit| {
                    let mover = commit.entry().and_then(|entry| entry.admits().or(entry.removes()));
                    mover.is_some_and(|mover| mover != user)
                });
                let first = self.skipped.get(stream).copied().or(first.map(|it| it.position()));
                let Some(first) = first else { return };
                self.skipped.insert(*stream, first);
                commits.retain(|it| it.position() < first || it.header().class.is_counted());
                if let Some(cursor) = self.group.cursor(*stream) {
                    let commits = cursor.commits.min(first);
                    self.group.restore_cursor(*stream, Cursor { commits, ..cursor });
                }
            }
            Event::StreamRemoved(stream) => drop(self.skipped.remove(stream)),
            _ => {}
        }
    }
}

//! Spares a leader sending a follower's own commands back to it.
//!
//! With callers on all three replicas that is a third of what it sends, and its link is the first
//! to fill. A batch is named by its origin and sequence, so the follower puts its own copy back.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::entry::{CommandBatch, Content, Entry};
use crate::membership::REPLICAS_MAX;

#[derive(Default)]
pub struct Echoes {
    /// The origin of each peer's last proposal, unless it has lacked a batch since.
    pub origins: Mutex<[Option<u64>; REPLICAS_MAX]>,
    /// This replica's batches that callers still wait for.
    own: Mutex<BTreeMap<(u64, u64), Arc<CommandBatch>>>,
}

impl Echoes {
    pub fn keep(&self, batch: &Arc<CommandBatch>) {
        self.own.lock().insert((batch.origin, batch.sequence), batch.clone());
    }

    pub fn forget(&self, origin: u64, sequence: u64) {
        self.own.lock().remove(&(origin, sequence));
    }

    pub fn has_any(&self) -> bool {
        !self.own.lock().is_empty()
    }

    /// Undoes [`omit`]. `None` if one of those batches is no longer here.
    pub fn restore(&self, entries: &mut [Entry], origin: Option<u64>) -> Option<()> {
        let own = self.own.lock();
        for batch in batches_of(entries, origin) {
            *batch = own.get(&(batch.origin, batch.sequence))?.clone();
        }
        Some(())
    }
}

/// `entries`, less the commands that came from `origin`.
pub fn omit(entries: &[Entry], origin: Option<u64>) -> Vec<Entry> {
    let mut entries = entries.to_vec();
    for batch in batches_of(&mut entries, origin) {
        *batch = Arc::new(CommandBatch { commands: Vec::new(), ..**batch });
    }
    entries
}

fn batches_of(
    entries: &mut [Entry],
    origin: Option<u64>,
) -> impl Iterator<Item = &mut Arc<CommandBatch>> {
    let batches = entries.iter_mut().filter_map(|entry| match &mut entry.content {
        Content::Batch(stamped) => Some(&mut stamped.batch),
        _ => None,
    });
    batches.filter(move |batch| Some(batch.origin) == origin)
}

//! Stops a replica whose leader lacks entries that were committed here.
//!
//! That happens only if the voters' disks have gone back while this replica was away. Raft would take the
//! leader's entries for those that it has committed, or replace them, and the machine would go on from a
//! state that nobody else has.

use crate::entry::{Position, count_through};
use crate::replica::Replica;
use crate::wire::Append;

/// `None` if `append` has stopped this replica.
pub fn check(replica: &Replica, append: &Append) -> Option<()> {
    #[cfg(feature = "planted")]
    if crate::planted::has(crate::planted::Fault::ReplaceApplied) {
        return Some(());
    }
    let (wal, committed) = (&replica.wal, *replica.committed.borrow());
    let held = committed.checked_sub(1).and_then(|index| wal.position_at(index));
    let Some(last) = held.max(wal.progress().trimmed) else { return Some(()) };
    let contradicts = |theirs: Position| match wal.position_at(theirs.index) {
        _ if theirs.index > last.index => theirs.term < last.term,
        Some(own) => own != theirs,
        None => wal.progress().trimmed.is_some_and(|it| theirs.term > it.term),
    };
    let entries = append.entries.iter().map(|it| it.position);
    let mut named = append.previous.into_iter().chain(append.committed).chain(entries);
    // An earlier leader may have entries that were never committed.
    if append.ballot.term < wal.ballot().term || !named.any(contradicts) {
        return Some(());
    }
    tracing::error!(
        log = replica.config.number,
        committed = count_through(Some(last)),
        "stopping: the leader lacks entries that were committed, so the voters' disks have gone back"
    );
    replica.stop();
    replica.cut_off.send_replace(true);
    None
}

//! A log for a machine whose starting state was built offline.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;

use guildhall_host::Disk;

use super::format::{self, INDEX_NAME, Index, Original, Owner};
use crate::Config;
use crate::entry::{Ballot, Mark, Position};
use crate::history::{History, Lineage};
use crate::membership::planned_voters;
use crate::time::SavedTime;
use crate::watermarks::Watermarks;

/// Writes a new log, the same for each of its `voters`, and returns the mark with which to
/// checkpoint the machine. The state counts as trimmed entries, so a replica with an empty disk
/// fetches it from a peer. No command will get a time before `time`.
pub fn seed(
    disk: &dyn Disk,
    directory: &Path,
    voters: BTreeSet<usize>,
    time: u32,
) -> io::Result<Vec<u8>> {
    write(disk, directory, voters, time, |_| ())
}

/// As [`seed`], for the state of a backup that `origin` names. The log is no replica's own, so the
/// first start of several finds a loss. It weighs the clocks as if it had stopped at the backup's `time`.
pub fn lay_out(
    disk: &dyn Disk,
    config: &Config,
    time: SavedTime,
    origin: u64,
) -> io::Result<Vec<u8>> {
    write(disk, &config.directory, planned_voters(&config.members), time.time, |index| {
        index.time = Some(time);
        index.owner.log = Some((config.server, config.number));
        index.lineage = Lineage::of(History::provisional(origin));
    })
}

fn write(
    disk: &dyn Disk,
    directory: &Path,
    founders: BTreeSet<usize>,
    time: u32,
    adapt: impl FnOnce(&mut Index),
) -> io::Result<Vec<u8>> {
    if founders.is_empty() {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "a log needs a voter"));
    }
    let mark = Mark { position: Some(Position { term: 1, index: 0 }), time, ..Mark::default() };
    let mut index = Index {
        owner: Owner { log: None, founders },
        ballot: Ballot::spent(1),
        trimmed: mark.position,
        segments: Vec::new(),
        stamp: None,
        time: None,
        lineage: Lineage::of(History::provisional(1)),
        original: Original::Unknown,
        tally: None,
        generation: 0,
        watermarks: Watermarks::default(),
        committed: None,
        extensions: <_>::default(),
    };
    adapt(&mut index);
    disk.create_dir(directory)?;
    let file = disk.create(&directory.join(INDEX_NAME))?;
    file.append(&format::index_file(&index))?;
    file.sync()?;
    disk.sync_dir(directory).map(|()| mark.encode(index.lineage.history))
}

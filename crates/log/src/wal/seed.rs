//! A log for a machine whose starting state was built offline.

use std::io;
use std::path::Path;

use guildhall_host::Disk;

use super::format::{self, INDEX_NAME, Index, Original, Owner};
use crate::Config;
use crate::entry::{Ballot, Mark, Position};
use crate::history::{History, Lineage};
use crate::time::SavedTime;
use crate::watermarks::Watermarks;

/// Writes a new log, the same for each of 1 or 3 `replicas`, and returns the mark with which to
/// checkpoint the machine. The state counts as trimmed entries, so a replica with an empty disk
/// fetches it from a peer. No command will get a time before `time`.
pub fn seed(disk: &dyn Disk, directory: &Path, replicas: usize, time: u32) -> io::Result<Vec<u8>> {
    write(disk, directory, replicas, time, |_| ())
}

/// As [`seed`], for the state of a backup that `origin` names. The log is no replica's own, so the
/// first start of three finds a loss. It weighs the clocks as if it had stopped at the backup's `time`.
pub fn lay_out(
    disk: &dyn Disk,
    config: &Config,
    time: SavedTime,
    origin: u64,
) -> io::Result<Vec<u8>> {
    write(disk, &config.directory, config.addresses.len(), time.time, |index| {
        index.time = Some(time);
        index.owner.log = Some((config.server, config.number));
        index.lineage = Lineage::of(History::provisional(origin));
    })
}

fn write(
    disk: &dyn Disk,
    directory: &Path,
    replicas: usize,
    time: u32,
    adapt: impl FnOnce(&mut Index),
) -> io::Result<Vec<u8>> {
    if !matches!(replicas, 1 | 3) {
        return Err(io::Error::new(io::ErrorKind::InvalidInput, "a log has 1 or 3 replicas"));
    }
    let mark = Mark { position: Some(Position { term: 1, index: 0 }), time, loss_term: 0 };
    let mut index = Index {
        owner: Owner { log: None, replicas: replicas as u8 },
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
    };
    adapt(&mut index);
    disk.create_dir(directory)?;
    let file = disk.create(&directory.join(INDEX_NAME))?;
    file.append(&format::index_file(&index))?;
    file.sync()?;
    disk.sync_dir(directory).map(|()| mark.encode(index.lineage.history))
}

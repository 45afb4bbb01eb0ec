//! An empty file whose name counts the log's writes.
//!
//! A snapshot that is copied over the log's files puts back their contents, and leaves them the very
//! files that they were. But the tally has had another name since, so the snapshot's arrives as a
//! new file. Its name is never synced: whichever one a power cut leaves, the file is the same.

use std::io;
use std::path::Path;

use guildhall_host::{Disk, FileId};

const PREFIX: &str = "wal.writes-";

#[derive(Clone, Copy)]
pub struct Tally {
    pub id: FileId,
    count: u64,
}

fn name(count: u64) -> String {
    format!("{PREFIX}{count}")
}

pub fn count_in(name: &str) -> Option<u64> {
    name.strip_prefix(PREFIX)?.parse().ok().filter(|count| self::name(*count) == name)
}

impl Tally {
    pub fn all(disk: &dyn Disk, directory: &Path) -> io::Result<Vec<Self>> {
        let open = |count| Ok(Self { id: disk.open(&directory.join(name(count)))?.id()?, count });
        disk.list(directory)?.iter().filter_map(|name| count_in(name)).map(open).collect()
    }

    /// Leaves `directory` with just one, which is `own` if that is there.
    pub fn keep_one(disk: &dyn Disk, directory: &Path, own: Option<Self>) -> io::Result<Self> {
        let mut all = Self::all(disk, directory)?;
        all.sort_by_key(|found| own.is_some_and(|own| own.id.is_same(found.id)));
        let Some(kept) = all.pop() else {
            return Ok(Self { id: disk.create(&directory.join(name(0)))?.id()?, count: 0 });
        };
        if !all.is_empty() {
            all.iter().try_for_each(|other| disk.remove(&directory.join(name(other.count))))?;
            disk.sync_dir(directory)?;
        }
        Ok(kept)
    }

    /// It may fail: the write is already safe, and the next one is counted in its place.
    pub fn advance(&mut self, disk: &dyn Disk, directory: &Path) {
        let next = self.count.wrapping_add(1);
        if disk.rename(&directory.join(name(self.count)), &directory.join(name(next))).is_ok() {
            self.count = next;
        }
    }
}

//! Notices a disk that has stopped answering.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::Arc;

use guildhall_host::{Disk, File, FileId, FileStat, FreeSpace};
use parking_lot::Mutex;

/// The calls that a store has under way at its disk, and the number of the next.
#[derive(Default)]
pub struct Calls(Mutex<(BTreeSet<u64>, u64)>);

impl Calls {
    /// `disk`, with its calls and those of its files noted here.
    pub fn watch(self: &Arc<Self>, disk: Arc<dyn Disk>) -> Arc<dyn Disk> {
        Arc::new(Watched(disk, self.clone()))
    }

    /// How many have begun.
    pub fn count(&self) -> u64 {
        self.0.lock().1
    }

    /// Whether any of the first `count` has yet to return.
    pub fn lacks_any_of(&self, count: u64) -> bool {
        self.0.lock().0.first().is_some_and(|oldest| *oldest < count)
    }

    fn during<T>(&self, call: impl FnOnce() -> T) -> T {
        let number = {
            let (under_way, next) = &mut *self.0.lock();
            under_way.insert(*next);
            std::mem::replace(next, *next + 1)
        };
        let result = call();
        self.0.lock().0.remove(&number);
        result
    }
}

struct Watched<T: ?Sized>(Arc<T>, Arc<Calls>);

impl Disk for Watched<dyn Disk> {
    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.1.during(|| self.0.create_dir(path))
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        self.1.during(|| self.0.list(path))
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Watched(self.1.during(|| self.0.create(path))?, self.1.clone())))
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Watched(self.1.during(|| self.0.open(path))?, self.1.clone())))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.1.during(|| self.0.rename(from, to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.1.during(|| self.0.remove(path))
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        self.1.during(|| self.0.sync_dir(path))
    }

    fn space(&self, path: &Path) -> io::Result<FreeSpace> {
        self.1.during(|| self.0.space(path))
    }

    fn cached_files_max(&self) -> usize {
        self.0.cached_files_max()
    }
}

impl File for Watched<dyn File> {
    fn size(&self) -> io::Result<u64> {
        self.1.during(|| self.0.size())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.1.during(|| self.0.read_at(offset, buffer))
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.1.during(|| self.0.append(bytes))
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.1.during(|| self.0.truncate(size))
    }

    fn sync(&self) -> io::Result<()> {
        self.1.during(|| self.0.sync())
    }

    fn id(&self) -> io::Result<FileId> {
        self.1.during(|| self.0.id())
    }

    fn stat(&self) -> io::Result<FileStat> {
        self.1.during(|| self.0.stat())
    }
}

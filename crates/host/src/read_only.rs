//! Files that are only read, and so may be another user's or on a volume that takes no writes.

use std::fs::{self, TryLockError};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use crate::locked::LOCK;
use crate::{Disk, File, FreeSpace, SystemDisk};

/// The system's files. Every change fails.
pub struct ReadOnlyDisk {
    _lock: Option<fs::File>,
}

impl ReadOnlyDisk {
    /// Keeps any [`LockedDisk`](crate::LockedDisk) out of `directory`, if one has ever been there.
    pub fn sharing(directory: &Path) -> Result<Self, TryLockError> {
        let lock = match fs::File::open(directory.join(LOCK)) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            opened => Some(opened.map_err(TryLockError::Error)?),
        };
        lock.iter().try_for_each(fs::File::try_lock_shared).map(|()| Self { _lock: lock })
    }
}

fn refuse<T>() -> io::Result<T> {
    Err(ErrorKind::ReadOnlyFilesystem.into())
}

impl Disk for ReadOnlyDisk {
    fn create_dir(&self, path: &Path) -> io::Result<()> {
        if path.is_dir() { Ok(()) } else { refuse() }
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        SystemDisk.list(path)
    }

    fn create(&self, _: &Path) -> io::Result<Arc<dyn File>> {
        refuse()
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(fs::File::open(path)?))
    }

    fn rename(&self, _: &Path, _: &Path) -> io::Result<()> {
        refuse()
    }

    fn remove(&self, _: &Path) -> io::Result<()> {
        refuse()
    }

    fn sync_dir(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }

    fn space(&self, path: &Path) -> io::Result<FreeSpace> {
        SystemDisk.space(path)
    }

    fn cached_files_max(&self) -> usize {
        SystemDisk.cached_files_max()
    }
}

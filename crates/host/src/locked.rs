//! Directories that one process holds for itself.
//!
//! A path can come to lead elsewhere while a process runs, as when a volume is mounted late. So each
//! directory is opened once, and everything in it is reached from that handle.

use std::fs::{self, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{AtFlags, Dir, Mode, OFlags};
use rustix::io::Errno;

use crate::disk::open_in;
use crate::quota::{Counted, Quota};
use crate::{Disk, File, FreeSpace, SystemDisk};

pub(crate) const LOCK: &str = "lock";

/// The files in some locked directories. It refuses every other path.
#[derive(Default)]
pub struct LockedDisk(Vec<Locked>);

struct Locked {
    path: PathBuf,
    directory: fs::File,
    lock: fs::File,
    quota: Arc<Quota>,
}

fn is_same(one: &fs::Metadata, other: &fs::Metadata) -> bool {
    (one.dev(), one.ino()) == (other.dev(), other.ino())
}

impl LockedDisk {
    /// Adds a directory, which is made if it is absent. The lock lasts as long as this does.
    pub fn lock(&mut self, path: &Path) -> Result<(), TryLockError> {
        let open = || {
            SystemDisk.create_dir(path)?;
            let directory = fs::File::open(path)?;
            let lock = open_in(&directory, LOCK.as_ref(), OFlags::WRONLY | OFlags::CREATE)?;
            let found = lock.metadata()?;
            let same = self
                .0
                .iter()
                .find(|held| held.lock.metadata().is_ok_and(|it| is_same(&it, &found)));
            let quota = match same {
                Some(held) => held.quota.clone(),
                None => Quota::of(&directory, self.0.iter().map(|held| &held.quota))?,
            };
            Ok((same.is_some(), Locked { path: path.to_owned(), directory, lock, quota }))
        };
        let (is_held, locked) = open().map_err(TryLockError::Error)?;
        if !is_held {
            locked.lock.try_lock()?;
        }
        self.0.push(locked);
        Ok(())
    }

    /// A directory that is no longer at its path: it was removed, renamed or mounted over.
    pub fn displaced(&self) -> Option<&Path> {
        let is_displaced = |held: &&Locked| match fs::metadata(held.path.join(LOCK)) {
            Ok(found) => held.lock.metadata().is_ok_and(|it| !is_same(&it, &found)),
            Err(error) => matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory),
        };
        self.0.iter().find(is_displaced).map(|held| &*held.path)
    }

    /// The innermost directory that holds `path`, and the way from there.
    fn find(&self, path: &Path) -> io::Result<(&Locked, PathBuf)> {
        let ways = self.0.iter().filter_map(|it| Some((it, path.strip_prefix(&it.path).ok()?)));
        let (held, way) = ways.min_by_key(|(_, way)| way.as_os_str().len()).ok_or_else(|| {
            io::Error::other(format!("{} is in no locked directory", path.display()))
        })?;
        Ok((held, Path::new(".").join(way)))
    }

    fn open_as(&self, path: &Path, flags: OFlags) -> io::Result<Counted> {
        let (Locked { directory, quota, .. }, way) = self.find(path)?;
        Ok(Counted(quota.within(|| open_in(directory, &way, flags))?, quota.clone()))
    }
}

impl Disk for LockedDisk {
    fn create_dir(&self, path: &Path) -> io::Result<()> {
        let (root, way) = self.find(path)?;
        let mut parent = root.directory.try_clone()?;
        for name in way.iter().skip(1) {
            match rustix::fs::mkdirat(&parent, name, Mode::RWXU) {
                // One that is there may have been left by a call that was cut short.
                Ok(()) | Err(Errno::EXIST) => parent.sync_all()?,
                Err(error) => return Err(error.into()),
            }
            parent = open_in(&parent, name.as_ref(), OFlags::DIRECTORY)?;
        }
        Ok(())
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        let mut names = Dir::new(self.open_as(path, OFlags::DIRECTORY)?.0)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.retain(|name| name != "." && name != "..");
        names.sort();
        Ok(names)
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let new = OFlags::CREATE | OFlags::EXCL;
        Ok(Arc::new(self.open_as(path, OFlags::RDWR | OFlags::APPEND | new)?))
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(self.open_as(path, OFlags::RDWR | OFlags::APPEND)?))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let (from, to) = (self.find(from)?, self.find(to)?);
        to.0.quota.within(|| {
            Ok(rustix::fs::renameat(&from.0.directory, &from.1, &to.0.directory, &to.1)?)
        })
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let (Locked { directory, quota, .. }, way) = self.find(path)?;
        quota.within(|| Ok(rustix::fs::unlinkat(directory, &way, AtFlags::empty())?))
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        self.open_as(path, OFlags::DIRECTORY)?.0.sync_all()
    }

    fn space(&self, path: &Path) -> io::Result<FreeSpace> {
        self.find(path)?.0.quota.space()
    }

    fn cached_files_max(&self) -> usize {
        SystemDisk.cached_files_max()
    }
}

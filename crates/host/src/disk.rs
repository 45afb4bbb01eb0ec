//! Append-only files.

use std::fs::{self, DirBuilder, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::OpenFiles;

/// A file system. Every call may block. A created, renamed or removed name survives a power
/// loss only after [`Disk::sync_dir`], and written bytes only after [`File::sync`].
pub trait Disk: Send + Sync + 'static {
    /// Durably creates a directory and its parents, private to this user.
    fn create_dir(&self, path: &Path) -> io::Result<()>;
    /// The names in a directory, sorted.
    fn list(&self, path: &Path) -> io::Result<Vec<String>>;
    /// Creates a new, empty file, private to this user. Fails if the name is taken.
    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>>;
    /// Opens an existing file to read and append.
    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>>;
    /// Renames a file within one directory, replacing any file at `to`.
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    /// Removes a file. Open handles keep reading it.
    fn remove(&self, path: &Path) -> io::Result<()>;
    /// Makes a directory's names durable.
    fn sync_dir(&self, path: &Path) -> io::Result<()>;
    /// The file system that holds `path`, or would once that was created.
    fn space(&self, path: &Path) -> io::Result<FreeSpace>;
    /// How many files the process may keep open only to save opening them again.
    fn cached_files_max(&self) -> usize {
        usize::MAX
    }
}

/// The room on one file system.
#[derive(Clone, Copy, Debug)]
pub struct FreeSpace {
    /// Tells file systems apart.
    pub volume: u64,
    /// What this user may still write.
    pub free_bytes: u64,
    /// Its size.
    pub total_bytes: u64,
    /// How many more files this user may make, and how many it can hold, if it has a limit.
    pub files: Option<(u64, u64)>,
}

impl FreeSpace {
    /// Stands for the size of a file system that states none.
    pub const UNLIMITED_BYTES: u64 = 1 << 60;
    /// The most that a server keeps in reserve on one.
    pub const RESERVE_BYTES_MAX: u64 = 512 << 20;

    pub(crate) fn of(volume: u64, stats: &rustix::fs::StatVfs) -> Self {
        let bytes = |blocks: u64| match stats.f_blocks {
            0 => Self::UNLIMITED_BYTES,
            _ => blocks.saturating_mul(stats.f_frsize).min(Self::UNLIMITED_BYTES),
        };
        let files = (stats.f_files > 0).then_some((stats.f_favail, stats.f_files));
        Self {
            volume,
            free_bytes: bytes(stats.f_bavail),
            total_bytes: bytes(stats.f_blocks),
            files,
        }
    }
}

/// An open file.
pub trait File: Send + Sync + 'static {
    /// The length in bytes.
    fn size(&self) -> io::Result<u64>;
    /// Fills `buffer` from `offset`, or fails with `UnexpectedEof`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;
    /// Appends all of `bytes`. After an error any prefix may have been written.
    fn append(&self, bytes: &[u8]) -> io::Result<()>;
    /// Cuts the file to `size` bytes.
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Makes the contents durable.
    fn sync(&self) -> io::Result<()>;
    /// Which file this is.
    fn id(&self) -> io::Result<FileId>;
    /// What else may show that it is a copy, or has one.
    fn stat(&self) -> io::Result<FileStat>;
}

/// What the file system says of a file just now.
#[derive(Clone, Copy, Debug, Default)]
pub struct FileStat {
    /// Whether it has more than one name.
    pub is_linked: bool,
    /// When it was last written, since the Unix epoch, if the system says.
    pub written: Option<Duration>,
}

/// Tells a file from its copies. It outlasts a rename, a power cut and a move of the disk to another
/// host, and so has no device number in it. A snapshot of the whole file system keeps it too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileId {
    /// A copy may get the number that its original has just given up.
    pub inode: u64,
    /// Since the Unix epoch, if the system says.
    pub born: Option<Duration>,
}

impl FileId {
    /// Whether both can be of one file. A sandbox or an older kernel may hide the time of birth,
    /// and btrfs before Linux 6.16.2 sets it to zero when it replays its log after a power cut.
    pub fn is_same(self, other: Self) -> bool {
        let [one, another] = [self, other].map(|id| id.born.filter(|born| !born.is_zero()));
        self.inode == other.inode && one.zip(another).is_none_or(|(a, b)| a == b)
    }
}

/// Whether this is `EIO`, which is how a bad sector shows, and also a device that is away for a moment.
pub fn is_device_error(error: &io::Error) -> bool {
    Errno::from_io_error(error) == Some(Errno::IO)
}

/// The operating system's files.
pub struct SystemDisk;

impl Disk for SystemDisk {
    fn create_dir(&self, path: &Path) -> io::Result<()> {
        create_durably(path, |ancestor| self.sync_dir(ancestor))
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        let mut names = fs::read_dir(path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect::<io::Result<Vec<_>>>()?;
        names.sort();
        Ok(names)
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        let mut options = OpenOptions::new();
        Ok(Arc::new(options.read(true).append(true).create_new(true).mode(0o600).open(path)?))
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(OpenOptions::new().read(true).append(true).open(path)?))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        fs::File::open(path)?.sync_all()
    }

    fn space(&self, path: &Path) -> io::Result<FreeSpace> {
        let path = path.ancestors().find(|path| path.exists()).unwrap_or(Path::new("."));
        Ok(FreeSpace::of(fs::metadata(path)?.dev(), &rustix::fs::statvfs(path)?))
    }

    fn cached_files_max(&self) -> usize {
        OpenFiles::of_process().cached()
    }
}

pub(crate) fn open_in(directory: &fs::File, path: &Path, flags: OFlags) -> io::Result<fs::File> {
    let private = Mode::RUSR | Mode::WUSR;
    Ok(rustix::fs::openat(directory, path, flags | OFlags::CLOEXEC, private)?.into())
}

/// An empty directory may be new, or left by a call that was cut short, so the path to it is synced.
/// An ancestor that we may not read, or that cannot be synced at all, is not one that we made.
fn create_durably(path: &Path, mut sync: impl FnMut(&Path) -> io::Result<()>) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    if fs::read_dir(path)?.next().is_some() {
        return Ok(());
    }
    for ancestor in path.ancestors().skip(1) {
        let ancestor = if ancestor.as_os_str().is_empty() { Path::new(".") } else { ancestor };
        if let Err(error) = sync(ancestor)
            && !matches!(error.kind(), InvalidInput | PermissionDenied | ReadOnlyFilesystem)
        {
            return Err(error);
        }
    }
    Ok(())
}

impl File for fs::File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let mut file = self;
        file.write_all(bytes)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    fn id(&self) -> io::Result<FileId> {
        let metadata = self.metadata()?;
        let born = metadata.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
        Ok(FileId { inode: metadata.ino(), born })
    }

    fn stat(&self) -> io::Result<FileStat> {
        let metadata = self.metadata()?;
        let written = metadata.modified().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        Ok(FileStat { is_linked: metadata.nlink() > 1, written })
    }
}

#[test]
fn every_parent_of_a_new_directory_is_synced() {
    let root = std::env::temp_dir().join(format!("guildhall-host-{}", std::process::id()));
    let (path, mut synced) = (root.join("profile/groups"), Vec::new());
    let note = |ancestor: &Path| {
        synced.push(ancestor.to_owned());
        Ok(())
    };
    create_durably(&path, note).and_then(|()| fs::remove_dir_all(&root)).unwrap();
    assert!(synced.iter().eq(path.ancestors().skip(1)));
}

#[test]
fn a_time_of_birth_of_zero_tells_nothing() {
    let id = |inode, born| FileId { inode, born: Some(Duration::from_secs(born)) };
    assert!(id(1, 9).is_same(id(1, 0)) && id(1, 0).is_same(id(1, 9)));
    assert!(!id(1, 9).is_same(id(1, 8)) && !id(1, 9).is_same(id(2, 0)));
}

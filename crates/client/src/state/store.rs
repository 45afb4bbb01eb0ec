//! Where a group's state is kept between runs.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use guildhall_protocol::{decode, encode};
use parking_lot::Mutex;

use crate::GroupState;

/// One group's place in the application's storage. Its calls may block.
pub trait Store: Send + Sync + 'static {
    /// What is stored, if anything.
    fn read(&self) -> io::Result<Option<GroupState>>;

    /// Durably replaces what is stored by what `change` makes of it. No other process's update may
    /// come between the two.
    fn update(&self, change: &mut dyn FnMut(Option<GroupState>) -> GroupState) -> io::Result<()>;

    /// Whether an update needs a thread for blocking work. One in memory does not.
    fn blocks(&self) -> bool {
        true
    }
}

pub(crate) struct Kept {
    pub store: Arc<dyn Store>,
    /// This process's own state when it last loaded or stored it. Locked for the length of an update.
    pub base: Mutex<Option<GroupState>>,
    /// Whether that state has been read.
    pub has_places: std::sync::atomic::AtomicBool,
    /// The number of the last call that an update has served. Those that waited together share one.
    pub served: tokio::sync::Mutex<u64>,
    pub calls: std::sync::atomic::AtomicU64,
}

/// A group's state in one private file, with a lock beside it. A crash leaves the old one or the new.
pub struct FileStore(PathBuf);

impl FileStore {
    /// The file need not exist yet, but its directory must.
    pub fn new(path: impl AsRef<Path>) -> Self {
        Self(Path::new(".").join(path))
    }

    /// The file behind any links, which a rename would otherwise replace. It need not exist.
    fn target(&self) -> io::Result<PathBuf> {
        let mut path = self.0.clone();
        loop {
            match (fs::canonicalize(&path), fs::read_link(&path)) {
                (Err(error), Ok(next)) if error.kind() == ErrorKind::NotFound => {
                    path.pop();
                    path.push(next);
                }
                (Err(error), _) if error.kind() == ErrorKind::NotFound => return Ok(path),
                (resolved, _) => return resolved,
            }
        }
    }
}

fn create_beside(path: &Path, extension: &str) -> io::Result<File> {
    let mut options = File::options();
    #[cfg(unix)]
    std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
    options.create(true).write(true).truncate(true).open(path.with_added_extension(extension))
}

/// Closing the file would not end its lock while a child that was forked meanwhile has it too.
struct Unlocking(File);

impl Drop for Unlocking {
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl Store for FileStore {
    fn read(&self) -> io::Result<Option<GroupState>> {
        let damaged =
            |_| format!("{} is no saved group, or is from a later version", self.0.display());
        match fs::read(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            bytes => decode(&bytes?).map(Some).map_err(damaged).map_err(io::Error::other),
        }
    }

    fn update(&self, change: &mut dyn FnMut(Option<GroupState>) -> GroupState) -> io::Result<()> {
        let path = self.target()?;
        let lock = Unlocking(create_beside(&path, "lock")?);
        lock.0.lock()?;
        let (state, mut staged) = (change(self.read()?), create_beside(&path, "new")?);
        staged.write_all(&encode(&state))?;
        staged.sync_all()?;
        fs::rename(path.with_added_extension("new"), &path)?;
        path.parent().filter(|_| cfg!(unix)).map_or(Ok(()), |it| File::open(it)?.sync_all())
    }
}

#[test]
fn a_lock_ends_although_its_descriptor_has_been_copied() {
    let directory = tempfile::tempdir().unwrap();
    let open = || create_beside(&directory.path().join("state"), "lock").unwrap();
    let lock = Unlocking(open());
    lock.0.lock().unwrap();
    let _inherited = lock.0.try_clone().unwrap();
    drop(lock);
    open().try_lock().unwrap();
}

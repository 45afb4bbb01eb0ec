//! A quota that `statvfs` does not show, such as a user's or any of btrfs. It shows only when it is hit.
//!
//! So a file with no name holds some *headroom* under it. At `EDQUOT` that is given up, the write is
//! repeated, and from then on the volume is reported with the size that it has turned out to have.
//! Its user then finds it nearly full, with a reserve left, as on a disk of that size.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use guildhall_flow::SWEEP_PERIOD;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Dir, FallocateFlags, FileType, OFlags};
use rustix::io::Errno;

use crate::disk::open_in;
use crate::{File, FileId, FileStat, FreeSpace};

/// The headroom changes by so much at a time, and a small server has none.
const STEP_BYTES: u64 = 2 << 20;
/// The headroom's name, for the moment that it has one.
const HEADROOM: &str = "headroom";

/// One process's directories on one volume, and the quota that they may be under.
pub(crate) struct Quota {
    volume: u64,
    /// What the files took when they were last counted, and all that has been appended since.
    used_bytes: AtomicU64,
    state: Mutex<State>,
}

struct State {
    directories: Vec<fs::File>,
    headroom: Option<fs::File>,
    headroom_bytes: u64,
    /// The size at which the quota was hit, and when that was last known to hold.
    limit: Option<(u64, Instant)>,
}

impl Quota {
    /// That of `directory`: one of those `known`, if it is on their volume.
    pub fn of<'a>(
        directory: &fs::File,
        mut known: impl Iterator<Item = &'a Arc<Self>>,
    ) -> io::Result<Arc<Self>> {
        let volume = directory.metadata()?.dev();
        let quota = known.find(|it| it.volume == volume).cloned().unwrap_or_else(|| {
            let state =
                State { directories: Vec::new(), headroom: None, headroom_bytes: 0, limit: None };
            // So the first look counts the files.
            let used_bytes = AtomicU64::new(FreeSpace::UNLIMITED_BYTES);
            Arc::new(Self { volume, used_bytes, state: Mutex::new(state) })
        });
        quota.state.lock().directories.push(directory.try_clone()?);
        Ok(quota)
    }

    /// Runs a call that needs room, and again without the headroom if it hits the quota.
    pub fn within<T>(&self, mut call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        match call() {
            Err(error) if error.kind() == ErrorKind::QuotaExceeded => {
                // The lock keeps other threads from filling the quota again meanwhile.
                let mut state = self.state.lock();
                if state.limit.is_none() {
                    state.note_hit()?;
                }
                call().or_else(|_| state.note_hit().and_then(|()| call()))
            }
            result => result,
        }
    }

    /// The volume, within the quota if that is known. The headroom counts as free.
    pub fn space(&self) -> io::Result<FreeSpace> {
        let state = &mut *self.state.lock();
        let mut space = FreeSpace::of(self.volume, &rustix::fs::fstatvfs(&state.directories[0])?);
        space.free_bytes += state.headroom_bytes;
        if let Some((limit, _)) = state.limit.filter(|(_, at)| at.elapsed() > SWEEP_PERIOD) {
            // The quota has been raised if a sixteenth more than it fits.
            let beyond = limit.saturating_sub(state.used_bytes()?) + limit / 16 + STEP_BYTES;
            let is_raised = 2 * beyond < space.free_bytes && state.hold(beyond).is_ok();
            state.release()?;
            state.limit = (!is_raised).then(|| (limit, Instant::now()));
        }
        if state.limit.is_none() {
            self.keep_headroom(state, space.free_bytes)?;
        }
        if let Some((limit, _)) = state.limit {
            space.free_bytes = space.free_bytes.min(limit.saturating_sub(state.used_bytes()?));
            space.total_bytes = space.total_bytes.min(limit);
        }
        Ok(space)
    }

    /// Half of what is used covers the reserve of any quota. Other programs keep most of what is free.
    fn keep_headroom(&self, state: &mut State, free_bytes: u64) -> io::Result<()> {
        let wanted = || {
            let most = FreeSpace::RESERVE_BYTES_MAX.min(free_bytes / 4);
            most.min(self.used_bytes.load(Relaxed) / 2) / STEP_BYTES * STEP_BYTES
        };
        if wanted() > state.headroom_bytes {
            self.used_bytes.store(state.used_bytes()?, Relaxed);
        }
        if wanted() < state.headroom_bytes / 2 {
            (state.headroom, state.headroom_bytes) = (None, 0);
        }
        while state.headroom_bytes < wanted() {
            match state.hold(STEP_BYTES) {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::QuotaExceeded => return state.note_hit(),
                // Not every file system can hold room, and one that fails shows that elsewhere.
                Err(_) => break,
            }
        }
        Ok(())
    }
}

impl State {
    fn used_bytes(&self) -> io::Result<u64> {
        self.directories.iter().map(bytes_under).sum()
    }

    /// Adds to the headroom, with no write.
    fn hold(&mut self, bytes: u64) -> io::Result<()> {
        let file = match &self.headroom {
            Some(file) => file,
            None => {
                let directory = &self.directories[0];
                let file = open_in(directory, HEADROOM.as_ref(), OFlags::WRONLY | OFlags::CREATE)?;
                rustix::fs::unlinkat(directory, HEADROOM, AtFlags::empty())?;
                self.headroom.insert(file)
            }
        };
        rustix::fs::fallocate(file, FallocateFlags::empty(), self.headroom_bytes, bytes)?;
        self.headroom_bytes += bytes;
        Ok(())
    }

    fn release(&mut self) -> io::Result<()> {
        (self.headroom, self.headroom_bytes) = (None, 0);
        // btrfs counts what was freed only when it commits.
        #[cfg(target_os = "linux")]
        rustix::fs::syncfs(&self.directories[0])?;
        Ok(())
    }

    /// Measures the quota by filling it. The headroom's size would not do: another thread may have
    /// given it up already, and removed files may have counted until now.
    fn note_hit(&mut self) -> io::Result<()> {
        self.release()?;
        while self.headroom_bytes < 2 * FreeSpace::RESERVE_BYTES_MAX
            && self.hold(STEP_BYTES).is_ok()
        {}
        let limit = self.used_bytes().map(|used| used + self.headroom_bytes);
        self.release()?;
        self.limit = Some((limit?, Instant::now()));
        Ok(())
    }
}

fn bytes_under(directory: &fs::File) -> io::Result<u64> {
    let mut bytes = 0;
    for entry in Dir::read_from(directory)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        bytes += match rustix::fs::statat(directory, &name, AtFlags::SYMLINK_NOFOLLOW) {
            _ if name == "." || name == ".." || name == "lost+found" => 0,
            Ok(stat) if FileType::from_raw_mode(stat.st_mode).is_dir() => {
                bytes_under(&open_in(directory, name.as_ref(), OFlags::DIRECTORY)?)?
            }
            Ok(stat) => stat.st_blocks as u64 * 512,
            Err(Errno::NOENT) => 0,
            Err(error) => return Err(error.into()),
        };
    }
    Ok(bytes)
}

/// A file under a [`Quota`].
pub(crate) struct Counted(pub fs::File, pub Arc<Quota>);

impl Write for &Counted {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.1.within(|| (&self.0).write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl File for Counted {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.1.used_bytes.fetch_add(bytes.len() as u64, Relaxed);
        { self }.write_all(bytes)
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.1.within(|| self.0.truncate(size))
    }

    /// A sync that has failed may have dropped the bytes, so its repeat would prove nothing.
    fn sync(&self) -> io::Result<()> {
        let mut synced = Some(self.0.sync());
        self.1.within(|| synced.take().unwrap_or_else(|| Err(Errno::DQUOT.into())))
    }

    fn id(&self) -> io::Result<FileId> {
        self.0.id()
    }

    fn stat(&self) -> io::Result<FileStat> {
        self.0.stat()
    }
}

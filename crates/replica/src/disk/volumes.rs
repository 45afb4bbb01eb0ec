//! The file systems under the data and sealed directories. Every call blocks.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use guildhall_host::{Disk, FreeSpace};
use guildhall_machine::history::Room;
use guildhall_store::{Limits, Store};
use parking_lot::Mutex;

use super::inodes;
use crate::Config;

/// A volume's reserve is a quarter of it, or this if that is less.
const RESERVE_BYTES_MAX: i64 = FreeSpace::RESERVE_BYTES_MAX as i64;
/// A volume is low while less than this many reserves are free.
pub const LOW_RESERVES: i64 = 4;
/// Holds a quarter of a low volume's reserve against other programs, and goes when that is needed.
const BALLAST: &str = "ballast";

/// One volume, now.
#[derive(Clone, Copy, Debug)]
pub struct Volume {
    /// With the ballast.
    pub free_bytes: i64,
    pub reserve_bytes: i64,
}

pub struct Volumes {
    disk: Arc<dyn Disk>,
    /// One on each volume. Blocks go to the last.
    directories: Vec<PathBuf>,
    /// The most that one pack, or one batch of blocks, may hold: an eighth of the least reserve.
    step_bytes: u64,
    logs: usize,
    /// Held while a ballast is measured, made or removed.
    ballast: Mutex<()>,
    last_tightest: Mutex<Option<(Volume, Option<Volume>)>>,
}

impl Volumes {
    pub fn open(disk: Arc<dyn Disk>, config: &Config) -> io::Result<Self> {
        let mut spaces = Vec::new();
        for directory in [&config.directory].into_iter().chain(&config.sealed_directory) {
            spaces.push((directory.clone(), disk.space(directory)?));
        }
        spaces.dedup_by_key(|(_, space)| space.volume);
        let reserves = spaces.iter().map(|(_, space)| reserve_of(space.total_bytes));
        let volumes = Self {
            disk,
            step_bytes: reserves.fold(RESERVE_BYTES_MAX, i64::min) as u64 / 8,
            directories: spaces.into_iter().map(|(directory, _)| directory).collect(),
            logs: config.logs.into(),
            ballast: Mutex::new(()),
            last_tightest: Mutex::default(),
        };
        // Opening a store may need the ballast's room.
        volumes.tightest(0).map(|_| volumes)
    }

    /// For each log's store.
    pub fn store_limits(&self) -> Limits {
        let Limits { pack_bytes, open_files } = Limits::default();
        Limits {
            pack_bytes: pack_bytes.min(self.step_bytes as u32),
            open_files: open_files.min(self.disk.cached_files_max() / self.logs),
        }
    }

    /// The volume that is nearest to its reserve, or furthest into it. Then the one for blocks, if
    /// that is another. It is charged for the `unfinished_bytes` of blocks that wait in the first.
    pub fn tightest(&self, unfinished_bytes: i64) -> io::Result<(Volume, Option<Volume>)> {
        self.find_tightest(unfinished_bytes)
            .inspect(|found| *self.last_tightest.lock() = Some(*found))
    }

    /// What [`Self::tightest`] gave when it last worked.
    pub fn last_tightest(&self) -> Option<(Volume, Option<Volume>)> {
        *self.last_tightest.lock()
    }

    fn find_tightest(&self, unfinished_bytes: i64) -> io::Result<(Volume, Option<Volume>)> {
        let data = self.room_in(&self.directories[0])?;
        let Some(sealed) = self.directories.get(1) else { return Ok((data, None)) };
        let (mut sealed, room) =
            (self.room_in(sealed)?, |it: Volume| it.free_bytes - it.reserve_bytes);
        sealed.free_bytes -= unfinished_bytes;
        Ok(if room(data) < room(sealed) { (data, Some(sealed)) } else { (sealed, None) })
    }

    /// A volume that is into its reserve of files counts as that far into its reserve of bytes.
    fn room_in(&self, directory: &Path) -> io::Result<Volume> {
        let mut volume = self.measure(directory)?.0;
        let _alone = self.ballast.lock();
        if let Some(files) = self.disk.space(directory)?.files
            && let Some(part) = inodes::reserve_left(&*self.disk, directory, files)?
        {
            volume.free_bytes = volume.free_bytes.min((volume.reserve_bytes as f64 * part) as i64);
        }
        Ok(volume)
    }

    /// The volume and the size of its ballast, after making or removing that as is due.
    fn measure(&self, directory: &Path) -> io::Result<(Volume, i64)> {
        let (_alone, path) = (self.ballast.lock(), directory.join(BALLAST));
        let space = self.disk.space(directory)?;
        let (free, reserve_bytes) = (space.free_bytes as i64, reserve_of(space.total_bytes));
        let held = self.disk.open(&path).and_then(|file| file.size()).ok().map(|size| size as i64);
        let volume = Volume { free_bytes: free + held.unwrap_or(0), reserve_bytes };
        let ballast_bytes = match held {
            Some(_) if free < reserve_bytes / 4 => self.disk.remove(&path).map(|()| 0)?,
            None if (reserve_bytes..LOW_RESERVES * reserve_bytes).contains(&free) => {
                self.make_ballast(&path, reserve_bytes as usize / 4).unwrap_or_else(|error| {
                    tracing::debug!(%error, "cannot make the ballast yet");
                    let _ = self.disk.remove(&path);
                    0
                })
            }
            held => held.unwrap_or(0),
        };
        Ok((volume, ballast_bytes))
    }

    fn make_ballast(&self, path: &Path, bytes: usize) -> io::Result<i64> {
        // Not zeros, of which a file system that compresses would store none.
        let hashes = (0..1u32 << 15).flat_map(|index| {
            guildhall_protocol::hash(guildhall_protocol::Tag::Server, &(BALLAST, index)).0
        });
        let (file, piece) = (self.disk.create(path)?, Vec::from_iter(hashes));
        for start in (0..bytes).step_by(piece.len()) {
            file.append(&piece[..piece.len().min(bytes - start)])?;
        }
        file.sync()?;
        self.disk.sync_dir(path.parent().unwrap_or(path)).map(|()| bytes as i64)
    }
}

impl Room for Volumes {
    fn step_bytes(&self) -> usize {
        // A quota may have shown since the start.
        let reserve_bytes = self.last_tightest().map_or(i64::MAX, |(it, _)| it.reserve_bytes);
        self.step_bytes.min(reserve_bytes as u64 / 8) as usize
    }

    /// In the reserve, the blocks that earlier batches
    /// replaced are erased first, so a purge of any size needs room for one batch only. Blocks never
    /// take the last of the reserve, which the log needs, and an incoming copy's take none of it.
    fn make_room(&self, store: &dyn Store, bytes: usize, is_copy: bool) -> io::Result<()> {
        let (directory, bytes) = (&self.directories[self.directories.len() - 1], bytes as i64);
        let (Volume { free_bytes, reserve_bytes }, _) = self.measure(directory)?;
        if free_bytes - bytes >= reserve_bytes {
            return Ok(());
        }
        if let Err(error) = store.erase() {
            tracing::warn!(%error, "cannot erase replaced values to make room");
        }
        let (volume, ballast_bytes) = self.measure(directory)?;
        let floor = if is_copy { reserve_bytes } else { ballast_bytes + reserve_bytes / 32 };
        if volume.free_bytes - bytes < floor {
            return Err(io::Error::new(ErrorKind::StorageFull, "no room for more history"));
        }
        Ok(())
    }

    /// All logs may ask at once. A little is always granted, since a new base can also free room.
    fn room_for_state(&self) -> u64 {
        let Ok((volume, _)) = self.measure(&self.directories[0]) else { return 0 };
        let little = (volume.free_bytes / 4).min(self.step_bytes() as i64);
        (volume.free_bytes - volume.reserve_bytes).max(little).max(0) as u64 / self.logs as u64
    }
}

fn reserve_of(total_bytes: u64) -> i64 {
    RESERVE_BYTES_MAX.min(total_bytes as i64 / 4)
}

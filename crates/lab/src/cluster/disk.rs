//! What faults do to a replica's files. Guildhall only appends to files, which makes a length all
//! that needs remembering of each.

use std::collections::HashMap;
use std::fs::{self, File, Metadata};
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

const PAGE_BYTES: u64 = 4096;

/// See `shim/disk.rs`.
pub const SHIM: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/disk_shim.so"));

/// Every file under `root`, by its path from there. Files that vanish meanwhile are left out.
pub fn files(root: &Path) -> Vec<(PathBuf, Metadata)> {
    let found = walkdir::WalkDir::new(root).into_iter().filter_map(|entry| {
        let entry = entry.ok().filter(|entry| entry.file_type().is_file())?;
        Some((entry.path().strip_prefix(root).ok()?.to_owned(), entry.metadata().ok()?))
    });
    found.collect()
}

fn with_parents(path: PathBuf) -> io::Result<PathBuf> {
    path.parent().map_or(Ok(()), fs::create_dir_all).map(|()| path)
}

fn copy_start(from: &Path, to: &Path, length: u64) -> io::Result<()> {
    io::copy(&mut File::open(from)?.take(length), &mut File::create(to)?).map(drop)
}

/// Copies a data directory that is not in use. Packs, which never change once closed, are linked.
pub fn clone_directory(from: &Path, to: &Path) -> io::Result<()> {
    for (name, file) in files(from) {
        let (source, target) = (from.join(&name), with_parents(to.join(&name))?);
        let is_pack = name.extension().is_some_and(|extension| extension == "pack");
        if !is_pack || fs::hard_link(&source, &target).is_err() {
            copy_start(&source, &target, file.len())?;
        }
    }
    Ok(())
}

/// Removes a directory if it is there.
pub fn remove_directory(path: &Path) -> io::Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// A data directory at one instant: links to its files, and how long each was.
pub struct Image {
    directory: PathBuf,
    lengths: Vec<(PathBuf, Metadata)>,
}

impl Image {
    /// Quick, because the owner of `data` is frozen meanwhile.
    pub fn capture(data: &Path, directory: PathBuf) -> io::Result<Self> {
        let lengths = files(data);
        fs::create_dir_all(&directory)?;
        for (name, _) in &lengths {
            fs::hard_link(data.join(name), with_parents(directory.join(name))?)?;
        }
        Ok(Self { directory, lengths })
    }

    /// Replaces the links with copies, but for packs that other replicas share: those are closed.
    pub fn detach(self) -> io::Result<PathBuf> {
        for (name, file) in self.lengths.iter().filter(|(_, file)| file.nlink() == 1) {
            let (path, copy) = (self.directory.join(name), self.directory.join("copying"));
            copy_start(&path, &copy, file.len())?;
            fs::rename(copy, path)?;
        }
        Ok(self.directory)
    }
}

/// The file keeps its length, as when that reached the disk before the data. Of each three
/// `unsynced` pages, one holds garbage, one zeros, and one what was written.
fn leave_holes(file: &File, unsynced: Range<u64>) -> io::Result<()> {
    let pages = (unsynced.start / PAGE_BYTES..unsynced.end.div_ceil(PAGE_BYTES)).map(|page| {
        (page * PAGE_BYTES).max(unsynced.start)..((page + 1) * PAGE_BYTES).min(unsynced.end)
    });
    for (page, filler) in pages.zip([Some(0x5A), Some(0), None].into_iter().cycle()) {
        if let Some(filler) = filler {
            file.write_all_at(&vec![filler; (page.end - page.start) as usize], page.start)?;
        }
    }
    Ok(())
}

/// The lab's side of the disk shim for one replica.
pub struct DiskControl {
    pub directory: PathBuf,
}

impl DiskControl {
    /// Takes all that is in `data` now to be durable.
    pub fn reset(&self, data: &Path) -> io::Result<()> {
        remove_directory(&self.directory)?;
        fs::create_dir_all(&self.directory)?;
        let lines =
            files(data).into_iter().map(|(_, file)| format!("{} {}\n", file.ino(), file.len()));
        fs::write(self.directory.join("found"), String::from_iter(lines))
    }

    /// Whether the shim is at work. It is not in a statically linked binary.
    pub fn is_loaded(&self) -> bool {
        self.directory.join("synced").exists()
    }

    pub fn limit(&self, iops: Option<f64>) -> io::Result<()> {
        let path = self.directory.join("iops");
        iops.map_or_else(|| fs::remove_file(&path), |iops| fs::write(&path, iops.to_string()))
    }

    /// Takes from each file of a dead replica what was not synced. Returns the bytes lost.
    pub fn lose_unsynced(&self, data: &Path) -> io::Result<u64> {
        let read = |name| fs::read_to_string(self.directory.join(name));
        let lines = read("found")? + &read("synced")?;
        let mut durable = HashMap::<u64, u64>::new();
        for (inode, length) in lines.lines().filter_map(|line| line.split_once(' ')) {
            if let (Ok(inode), Ok(length)) = (inode.parse(), length.parse::<u64>()) {
                // Overlapping syncs may finish in either order.
                durable
                    .entry(inode)
                    .and_modify(|known| *known = length.max(*known))
                    .or_insert(length);
            }
        }
        let mut lost = 0;
        for (name, file) in files(data) {
            let kept = durable.get(&file.ino()).copied().unwrap_or(0);
            if kept < file.len() {
                leave_holes(&File::options().write(true).open(data.join(name))?, kept..file.len())?;
                lost += file.len() - kept;
            }
        }
        Ok(lost)
    }
}

#[test]
fn a_power_cut_keeps_what_was_synced_and_leaves_holes_in_the_rest() {
    let root = tempfile::tempdir().unwrap();
    let (data, disk) = (root.path().join("data"), DiskControl { directory: root.path().join("c") });
    let path = with_parents(data.join("file")).unwrap();
    fs::write(&path, [1; 100]).unwrap();
    disk.reset(&data).unwrap();
    fs::write(disk.directory.join("synced"), "").unwrap();
    fs::write(&path, [1; 9000]).unwrap();
    assert_eq!(disk.lose_unsynced(&data).unwrap(), 8900);
    let bytes = fs::read(&path).unwrap();
    let runs: Vec<_> = bytes.chunk_by(u8::eq).map(|run| (run[0], run.len())).collect();
    assert_eq!(runs, [(1, 100), (0x5A, 3996), (0, 4096), (1, 808)]);
}

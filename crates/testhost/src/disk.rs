//! A disk that forgets what was not synced, fills up, and fails.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use guildhall_host::{Disk, File, FileId, FileStat, FreeSpace};
use parking_lot::{Mutex, MutexGuard};

use crate::SeededRandom;
use crate::contents::Contents;

/// A disk in memory. Directories are durable as soon as they are made; files and their names follow
/// the rules of [`Disk`].
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<State>>);

/// All that a disk held, like a snapshot of its blocks.
#[derive(Clone, Default)]
pub struct Image {
    directories: BTreeSet<PathBuf>,
    /// Every file's contents.
    pub files: BTreeMap<PathBuf, Vec<u8>>,
    inodes: BTreeMap<PathBuf, u64>,
}

/// Two images are equal if a reader of the files sees no difference.
impl PartialEq for Image {
    fn eq(&self, other: &Self) -> bool {
        self.directories == other.directories && self.files == other.files
    }
}

impl Image {
    /// The files that hold something. The others are only names.
    pub fn contents(&self) -> impl Iterator<Item = (&PathBuf, &Vec<u8>)> {
        self.files.iter().filter(|(_, bytes)| !bytes.is_empty())
    }

    /// The same file by file, as `tar` or `cp` would make it: restoring it makes new files.
    pub fn copied(self) -> Self {
        Self { inodes: BTreeMap::new(), ..self }
    }
}

/// How a change to the disk fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteFault {
    /// It reports an error, and did not happen.
    Lost,
    /// It reports an error, but happened.
    Kept,
}

struct State {
    random: SeededRandom,
    directories: BTreeSet<PathBuf>,
    names: BTreeMap<PathBuf, Inode>,
    synced_names: BTreeMap<PathBuf, Inode>,
    /// Handles from earlier mounts belong to processes that have ended.
    mount: u64,
    full: bool,
    /// The size of each volume, by the directory that it is mounted on.
    capacities: BTreeMap<PathBuf, u64>,
    /// How many files the whole disk can hold.
    files_max: Option<u64>,
    /// The fault, how many changes pass before it, and how many it then fails.
    fault: Option<(WriteFault, u64, u64)>,
    unreadable: Option<Unreadable>,
    /// Under this path no file can be opened, made or removed, for this reason.
    refusal: Option<(PathBuf, ErrorKind)>,
    changes: u64,
    last_inode: u64,
}

type Inode = Arc<Mutex<Contents>>;
type Unreadable = Box<dyn Fn(&Path, Range<u64>) -> bool + Send>;

/// `EIO`.
const DEVICE_ERROR: i32 = 5;

impl MemoryDisk {
    /// An empty disk. `seed` decides what each power loss keeps.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            random: SeededRandom::new(seed),
            directories: BTreeSet::new(),
            names: BTreeMap::new(),
            synced_names: BTreeMap::new(),
            mount: 0,
            full: false,
            capacities: BTreeMap::new(),
            files_max: None,
            fault: None,
            unreadable: None,
            refusal: None,
            changes: 0,
            last_inode: seed,
        })))
    }

    /// A process's access to the disk. It works until the next power loss, restore or kill.
    pub fn mount(&self) -> Arc<dyn Disk> {
        Arc::new(Mount { disk: self.clone(), number: self.0.lock().mount })
    }

    pub(crate) fn unmount(&self) {
        self.0.lock().mount += 1;
    }

    /// Each unsynced name reverts or not. Each file keeps none, some or all of its unsynced end, or
    /// keeps it with holes: pages of zeros, of garbage, or from elsewhere.
    pub fn power_loss(&self) {
        let state = &mut *self.0.lock();
        state.mount += 1;
        let directories: BTreeSet<_> =
            state.names.keys().chain(state.synced_names.keys()).map(|path| parent(path)).collect();
        for directory in directories {
            // A directory's changes are kept or lost together, so that a rename stays atomic.
            if state.random.below(3) == 0 {
                state.sync_names(&directory);
            }
        }
        state.names = state.synced_names.clone();
        for inode in state.names.values() {
            inode.lock().power_loss(&state.random);
        }
    }

    /// Copies the disk as a reader sees it now.
    pub fn image(&self) -> Image {
        let state = self.0.lock();
        let files =
            state.names.iter().map(|(path, file)| (path.clone(), file.lock().bytes.clone()));
        let inodes = state.names.iter().map(|(path, file)| (path.clone(), file.lock().inode));
        let (files, inodes) = (files.collect(), inodes.collect());
        Image { directories: state.directories.clone(), files, inodes }
    }

    /// Replaces everything with `image`. Edit its files first to cut or remove some.
    pub fn restore(&self, image: &Image) {
        let state = &mut *self.0.lock();
        state.mount += 1;
        state.directories = image.directories.clone();
        let file = |(path, bytes): (&PathBuf, &Vec<u8>)| {
            (path.clone(), state.file(image.inodes.get(path).copied(), bytes.clone()))
        };
        state.names = image.files.iter().map(file).collect();
        state.synced_names = state.names.clone();
    }

    /// Empties the disk.
    pub fn wipe(&self) {
        self.restore(&Image::default());
    }

    /// Flips one bit of a file, also under a running process. Panics if there is no such bit.
    pub fn flip_bit(&self, path: &Path, bit: u64) {
        self.0.lock().names[path].lock().bytes[(bit / 8) as usize] ^= 1 << (bit % 8);
    }

    /// Makes `directory` a volume of this size. An append past it writes what fits.
    pub fn set_capacity(&self, directory: &str, bytes: u64) {
        self.0.lock().capacities.insert(directory.into(), bytes);
    }

    /// Gives the disk so many inodes, for all its volumes together.
    pub fn set_files_max(&self, count: u64) {
        self.0.lock().files_max = Some(count);
    }

    /// No file can be made in `directory`, nor can it be listed or synced, until it is made again.
    pub fn forget_directory(&self, directory: &str) {
        self.0.lock().directories.remove(Path::new(directory));
    }

    /// While the disk is full, an append writes only a random prefix, and no file can be created.
    /// As with a quota, [`Disk::space`] does not show it.
    pub fn set_full(&self, full: bool) {
        self.0.lock().full = full;
    }

    /// Lets `after` more changes pass, then fails `count` of them. Syncs count as changes.
    pub fn fail_writes(&self, fault: WriteFault, after: u64, count: u64) {
        self.0.lock().fault = Some((fault, after, count));
    }

    /// Gives a device error for each read that `fails` picks, by the path that its file was opened
    /// at and the bytes that it wants.
    pub fn fail_reads(&self, fails: impl Fn(&Path, Range<u64>) -> bool + Send + 'static) {
        self.0.lock().unreadable = Some(Box::new(fails));
    }

    /// No file at or under `path` can be opened, made or removed. Those that are open stay so.
    pub fn refuse(&self, path: impl Into<PathBuf>, why: ErrorKind) {
        self.0.lock().refusal = Some((path.into(), why));
    }

    /// Ends a full disk and any planned failures.
    pub fn mend(&self) {
        let mut state = self.0.lock();
        (state.full, state.fault, state.unreadable, state.refusal) = (false, None, None, None);
    }

    /// How many changes were asked of this disk, for a test that fails each in turn.
    pub fn changes(&self) -> u64 {
        self.0.lock().changes
    }
}

fn parent(path: &Path) -> PathBuf {
    path.parent().unwrap_or(path).to_owned()
}

impl State {
    /// A durable file, with a new number unless it is given one.
    fn file(&mut self, inode: Option<u64>, bytes: Vec<u8>) -> Inode {
        self.last_inode = self.last_inode.wrapping_add(1);
        Arc::new(Mutex::new(Contents::durable(inode.unwrap_or(self.last_inode), bytes)))
    }

    fn sync_names(&mut self, directory: &Path) {
        self.synced_names.retain(|path, _| path.parent() != Some(directory));
        let names = self.names.iter().filter(|(path, _)| path.parent() == Some(directory));
        self.synced_names.extend(names.map(|(path, inode)| (path.clone(), inode.clone())));
    }

    fn space(&self, path: &Path) -> FreeSpace {
        let volume_of = |path: &Path| {
            let mut volumes = (1..).zip(&self.capacities);
            volumes.find(|(_, (root, _))| path.starts_with(root)).map(|(id, (_, size))| (id, *size))
        };
        let files = self.files_max.map(|max| (max.saturating_sub(self.names.len() as u64), max));
        let Some((volume, total_bytes)) = volume_of(path) else {
            let bytes = FreeSpace::UNLIMITED_BYTES;
            return FreeSpace { volume: 0, free_bytes: bytes, total_bytes: bytes, files };
        };
        let held = self.names.iter().filter(|(name, _)| volume_of(name) == volume_of(path));
        let used: u64 = held.map(|(_, file)| file.lock().bytes.len() as u64).sum();
        FreeSpace { volume, free_bytes: total_bytes.saturating_sub(used), total_bytes, files }
    }

    fn next_fault(&mut self) -> Option<WriteFault> {
        self.changes += 1;
        let (fault, after, count) = self.fault.as_mut()?;
        if *after > 0 {
            *after -= 1;
            return None;
        }
        *count = count.checked_sub(1)?;
        Some(*fault)
    }

    fn allow(&self, path: &Path) -> io::Result<()> {
        let refusal = self.refusal.as_ref().filter(|(under, _)| path.starts_with(under));
        refusal.map_or(Ok(()), |&(_, why)| Err(why.into()))
    }

    fn require_directory(&self, path: &Path) -> io::Result<()> {
        if self.directories.contains(path) { Ok(()) } else { Err(ErrorKind::NotFound.into()) }
    }
}

#[derive(Clone)]
struct Mount {
    disk: MemoryDisk,
    number: u64,
}

impl Mount {
    fn state(&self) -> io::Result<MutexGuard<'_, State>> {
        let state = self.disk.0.lock();
        if state.mount == self.number { Ok(state) } else { Err(io::Error::other("unmounted")) }
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> io::Result<T>) -> io::Result<T> {
        let mut state = self.state()?;
        match state.next_fault() {
            None => return change(&mut state),
            Some(WriteFault::Kept) => drop(change(&mut state)),
            Some(WriteFault::Lost) => {}
        }
        Err(io::Error::other("planned write failure"))
    }

    fn handle(&self, path: &Path, inode: Inode) -> Arc<dyn File> {
        Arc::new(Handle { mount: self.clone(), path: path.to_owned(), inode })
    }
}

impl Disk for Mount {
    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.change(|state| {
            state.directories.extend(path.ancestors().map(Path::to_owned));
            Ok(())
        })
    }

    fn list(&self, path: &Path) -> io::Result<Vec<String>> {
        let state = self.state()?;
        state.require_directory(path)?;
        let paths = state.names.keys().chain(&state.directories);
        let names =
            paths.filter(|child| child.parent() == Some(path)).filter_map(|p| p.file_name());
        let mut names: Vec<_> = names.map(|name| name.to_string_lossy().into_owned()).collect();
        names.sort();
        Ok(names)
    }

    fn create(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.change(|state| {
            state.allow(path)?;
            state.require_directory(&parent(path))?;
            if state.names.contains_key(path) {
                return Err(ErrorKind::AlreadyExists.into());
            }
            if state.full || state.files_max.is_some_and(|max| state.names.len() as u64 >= max) {
                return Err(ErrorKind::StorageFull.into());
            }
            let file = state.file(None, Vec::new());
            state.names.insert(path.to_owned(), file.clone());
            Ok(self.handle(path, file))
        })
    }

    fn open(&self, path: &Path) -> io::Result<Arc<dyn File>> {
        self.state()?.allow(path)?;
        Ok(self.handle(path, self.state()?.names.get(path).ok_or(ErrorKind::NotFound)?.clone()))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.change(|state| {
            let inode = state.names.remove(from).ok_or(ErrorKind::NotFound)?;
            state.names.insert(to.to_owned(), inode);
            Ok(())
        })
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.state()?.allow(path)?;
        self.change(|state| state.names.remove(path).map(drop).ok_or(ErrorKind::NotFound.into()))
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        self.change(|state| state.require_directory(path).map(|()| state.sync_names(path)))
    }

    fn space(&self, path: &Path) -> io::Result<FreeSpace> {
        Ok(self.state()?.space(path))
    }
}

struct Handle {
    mount: Mount,
    path: PathBuf,
    inode: Inode,
}

impl File for Handle {
    fn size(&self) -> io::Result<u64> {
        self.mount.state().map(|_| self.inode.lock().bytes.len() as u64)
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let state = self.mount.state()?;
        let wanted = offset..offset + buffer.len() as u64;
        if state.unreadable.as_ref().is_some_and(|fails| fails(&self.path, wanted)) {
            return Err(io::Error::from_raw_os_error(DEVICE_ERROR));
        }
        let contents = self.inode.lock();
        let bytes = contents.bytes.get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.mount.change(|state| {
            let count = if state.full {
                state.random.below(bytes.len() as u64) as usize
            } else {
                bytes.len().min(state.space(&parent(&self.path)).free_bytes as usize)
            };
            self.inode.lock().bytes.extend_from_slice(&bytes[..count]);
            if count < bytes.len() { Err(ErrorKind::StorageFull.into()) } else { Ok(()) }
        })
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.mount.change(|_| {
            self.inode.lock().truncate(size as usize);
            Ok(())
        })
    }

    fn sync(&self) -> io::Result<()> {
        self.mount.change(|_| {
            self.inode.lock().sync();
            Ok(())
        })
    }

    fn id(&self) -> io::Result<FileId> {
        self.mount.state().map(|_| FileId { inode: self.inode.lock().inode, born: None })
    }

    fn stat(&self) -> io::Result<FileStat> {
        self.mount.state().map(|_| FileStat::default())
    }
}

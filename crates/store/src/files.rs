//! The store's two directories, and a bounded cache of open packs.

mod twins;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use guildhall_host::{Disk, File, set_aside};
use parking_lot::Mutex;

pub use self::twins::Side;
use crate::manifest::Manifest;
use crate::pack::PackId;
use crate::{Life, StoreError};

/// The file that lists a store's packs. Each batch writes it anew.
pub const MANIFEST: &str = "manifest";
/// Only a salvage reads it.
const MANIFEST_COPY: &str = "manifest.copy";
const MANIFEST_DRAFT: &str = "manifest.draft";
/// Begins the name of an empty file in a separate sealed directory. The rest is the `next_number` of
/// the last manifest that added a pack there.
const LISTED: &str = "listed-";
/// Room for 60 million dead values.
const MANIFEST_BYTES_MAX: u64 = 1 << 28;

/// Names, opens and removes the store's files. It leaves files with other names alone.
pub struct Files {
    disk: Arc<dyn Disk>,
    /// The main directory, then the one for sealed packs if that is another.
    directories: Vec<PathBuf>,
    open_files_max: usize,
    /// The number in the name of the [`LISTED`] file, once that has been read or written.
    listed: Mutex<Option<u64>>,
    /// Never held across a disk access.
    cache: Mutex<Cache>,
    /// The files that have been found damaged. `None` unless packs have twins.
    flaws: Option<Mutex<BTreeSet<(PackId, Side)>>>,
}

#[derive(Default)]
struct Cache {
    uses: u64,
    /// Each file with the value of `uses` when it was last asked for.
    files: BTreeMap<PackId, (u64, Arc<dyn File>)>,
    /// Counts removals, so that a file opened just before its removal is not cached after it.
    removals: u64,
}

impl Files {
    /// Creates the directories if they are absent.
    pub fn new(
        disk: Arc<dyn Disk>,
        directory: &Path,
        sealed_directory: &Path,
        open_files_max: usize,
    ) -> io::Result<Self> {
        let mut directories = vec![directory.to_owned(), sealed_directory.to_owned()];
        directories.dedup();
        let files = Self::at(disk, directories, open_files_max);
        files.create_directories().map(|()| files)
    }

    fn at(disk: Arc<dyn Disk>, directories: Vec<PathBuf>, open_files_max: usize) -> Self {
        let (listed, cache) = Default::default();
        Self { disk, directories, open_files_max, listed, cache, flaws: None }
    }

    pub fn create_directories(&self) -> io::Result<()> {
        self.directories.iter().try_for_each(|directory| self.disk.create_dir(directory))
    }

    /// Where new packs of this life go.
    pub fn home(&self, life: Life) -> &Path {
        match life {
            Life::Changing | Life::Second => &self.directories[0],
            Life::Sealed | Life::Apart => &self.directories[self.directories.len() - 1],
        }
    }

    pub fn sync_directory(&self, directory: &Path) -> io::Result<()> {
        self.disk.sync_dir(directory)
    }

    pub fn sync_directories(&self) -> io::Result<()> {
        self.directories.iter().try_for_each(|directory| self.disk.sync_dir(directory))
    }

    pub fn list_packs(&self) -> io::Result<BTreeSet<PackId>> {
        let mut packs = BTreeSet::new();
        for directory in &self.directories {
            let names = self.disk.list(directory)?;
            packs.extend(names.iter().filter_map(|name| PackId::from_file_name(name)));
        }
        Ok(packs)
    }

    /// Fails if a separate sealed directory has packs that another manifest lists. They would look
    /// like those of a write that was cut short, and be removed.
    pub fn check_sealed_directory(&self, manifest: &Manifest) -> Result<(), StoreError> {
        let [_, directory] = &self.directories[..] else { return Ok(()) };
        let names = self.disk.list(directory)?;
        let listed = names.iter().filter_map(|name| name.strip_prefix(LISTED)?.parse().ok()).max();
        let mut packs = names.iter().filter_map(|name| PackId::from_file_name(name));
        match listed {
            Some(listed) if listed > manifest.next_number => {
                if packs.any(|id| !manifest.packs.contains_key(&id)) {
                    let fault = "the sealed directory is newer than the manifest";
                    return Err(StoreError::Damaged(fault.into()));
                }
                Ok(self.disk.remove(&directory.join(format!("{LISTED}{listed}")))?)
            }
            _ => {
                *self.listed.lock() = listed;
                Ok(())
            }
        }
    }

    /// The packs in a separate sealed directory that `manifest` does not list.
    pub fn sealed_strays(&self, manifest: &Manifest) -> io::Result<Vec<PackId>> {
        let [_, directory] = &self.directories[..] else { return Ok(Vec::new()) };
        let names = self.disk.list(directory)?;
        let packs = names.iter().filter_map(|name| PackId::from_file_name(name));
        Ok(packs.filter(|id| !manifest.packs.contains_key(id)).collect())
    }

    /// Notes in a separate sealed directory that a durable manifest has reached `next_number`.
    pub fn note_listed(&self, next_number: u64) -> io::Result<()> {
        let [_, directory] = &self.directories[..] else { return Ok(()) };
        let path = |number| directory.join(format!("{LISTED}{number}"));
        let mut listed = self.listed.lock();
        if *listed >= Some(next_number) {
            return Ok(());
        }
        // A call that failed may have left it under either name.
        let renamed =
            listed.map(|last| if_found(self.disk.rename(&path(last), &path(next_number))));
        if renamed.transpose()?.flatten().is_none() {
            if_found(self.disk.remove(&path(next_number)))?;
            self.disk.create(&path(next_number))?;
            // Packs without it would pass for an earlier release's.
            self.disk.sync_dir(directory)?;
        }
        *listed = Some(next_number);
        Ok(())
    }

    pub fn create_pack(&self, id: PackId) -> io::Result<Arc<dyn File>> {
        if id.life().is_sealed() {
            self.note_listed(0)?;
        }
        self.disk.create(&self.home(id.life()).join(id.file_name()))
    }

    /// Opens a pack afresh. It may be in either directory, so a sealed directory can be added to
    /// a store that already holds history.
    pub fn open_pack(&self, id: PackId) -> io::Result<Option<Arc<dyn File>>> {
        let home = self.home(id.life());
        let others = self.directories.iter().map(PathBuf::as_path).filter(|path| *path != home);
        for directory in [home].into_iter().chain(others) {
            if let Some(file) = if_found(self.disk.open(&directory.join(id.file_name())))? {
                return Ok(Some(file));
            }
        }
        Ok(None)
    }

    /// Like `open_pack`, but keeps the most recently used files open.
    pub fn cached_pack(&self, id: PackId) -> io::Result<Option<Arc<dyn File>>> {
        let (uses, removals) = {
            let cache = &mut *self.cache.lock();
            cache.uses += 1;
            if let Some((last_use, file)) = cache.files.get_mut(&id) {
                *last_use = cache.uses;
                return Ok(Some(file.clone()));
            }
            (cache.uses, cache.removals)
        };
        let Some(file) = self.open_pack(id)? else { return Ok(None) };
        let mut cache = self.cache.lock();
        if cache.removals == removals {
            cache.files.entry(id).or_insert_with(|| (uses, file.clone()));
        }
        if cache.files.len() > self.open_files_max {
            let oldest = cache.files.iter().min_by_key(|(_, (last_use, _))| *last_use);
            let evicted = oldest.map(|(id, _)| *id).and_then(|id| cache.files.remove(&id));
            drop(cache);
            drop(evicted);
        }
        Ok(Some(file))
    }

    /// Removes a pack from both directories and closes it, since an open file keeps its bytes.
    pub fn remove_pack(&self, id: PackId) -> io::Result<()> {
        for directory in &self.directories {
            if_found(self.disk.remove(&directory.join(id.file_name())))?;
        }
        self.remove_twin(id)?;
        let mut cache = self.cache.lock();
        cache.removals += 1;
        let file = cache.files.remove(&id);
        // The last close of a removed file frees its blocks, which readers must not wait for.
        drop(cache);
        drop(file);
        Ok(())
    }

    pub fn read_manifest(&self) -> Result<Option<Manifest>, StoreError> {
        self.read_manifest_in(MANIFEST)
    }

    pub fn read_manifests_copy(&self) -> Result<Option<Manifest>, StoreError> {
        self.read_manifest_in(MANIFEST_COPY)
    }

    /// Whether `manifest` reads back, and its copy too.
    pub fn has_manifest(&self, manifest: &Manifest) -> bool {
        let is_in = |name| self.read_manifest_in(name).ok().flatten().as_ref() == Some(manifest);
        is_in(MANIFEST) && (self.flaws.is_some() || is_in(MANIFEST_COPY))
    }

    fn read_manifest_in(&self, name: &str) -> Result<Option<Manifest>, StoreError> {
        let Some(file) = if_found(self.disk.open(&self.path(name)))? else { return Ok(None) };
        let size = file.size()?;
        if size > MANIFEST_BYTES_MAX {
            return Err(StoreError::Damaged("the manifest is too large".into()));
        }
        let mut bytes = vec![0; size as usize];
        file.read_at(0, &mut bytes)?;
        Manifest::decode(&bytes).map(Some)
    }

    /// Writes the next manifest beside the present one. This changes nothing yet.
    pub fn draft_manifest(&self, manifest: &Manifest) -> io::Result<()> {
        self.write_manifest_in(MANIFEST_DRAFT, manifest)
    }

    /// Stores the adopted `manifest` a second time. A backup keeps its own copies.
    pub fn copy_manifest(&self, manifest: &Manifest) -> io::Result<()> {
        if self.flaws.is_some() {
            return Ok(());
        }
        self.write_manifest_in(MANIFEST_COPY, manifest)?;
        self.disk.sync_dir(&self.directories[0])
    }

    fn write_manifest_in(&self, name: &str, manifest: &Manifest) -> io::Result<()> {
        let bytes = manifest.encode()?;
        if bytes.len() as u64 > MANIFEST_BYTES_MAX {
            return Err(ErrorKind::FileTooLarge.into());
        }
        if_found(self.disk.remove(&self.path(name)))?;
        let file = self.disk.create(&self.path(name))?;
        file.append(&bytes)?;
        file.sync()
    }

    /// Makes the draft the manifest. After an error either one may be in force.
    pub fn adopt_draft(&self) -> io::Result<()> {
        if_found(self.disk.remove(&self.path(MANIFEST_COPY)))?;
        self.disk.rename(&self.path(MANIFEST_DRAFT), &self.path(MANIFEST))?;
        self.disk.sync_dir(&self.directories[0])
    }

    pub fn remove_draft(&self) -> io::Result<()> {
        if_found(self.disk.remove(&self.path(MANIFEST_DRAFT))).map(drop)
    }

    pub fn set_aside(&self) -> io::Result<()> {
        self.directories.iter().try_for_each(|directory| set_aside(&*self.disk, directory, is_part))
    }

    fn path(&self, name: &str) -> PathBuf {
        self.directories[0].join(name)
    }
}

/// Whether a file of that name is one of a store's. None is written again, so hard links clone them.
pub fn is_part(name: &str) -> bool {
    [MANIFEST, MANIFEST_COPY, MANIFEST_DRAFT].contains(&name)
        || is_note(name)
        || PackId::from_file_name(name).is_some()
}

/// Whether a file of that name says which manifest last added to a sealed directory.
pub fn is_note(name: &str) -> bool {
    name.starts_with(LISTED)
}

pub fn if_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

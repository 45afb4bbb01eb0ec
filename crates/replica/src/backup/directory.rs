//! A backup's directory: a store for each log, and one file with a copy of all their manifests.
//! Replacing that file is the step that publishes them all.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::future::join_all;
use guildhall_host::{Disk, Host, is_device_error};
use guildhall_protocol::{Hash, PublicKey, Tag, decode, encode, hash};
use guildhall_store::{Limits, PackStore, Store};

use super::part::Part;
use super::{BackupError, Damage, Progress, Summary};

const PREFIX: &str = "backup-";
const MANIFESTS: &str = "manifests";
const DRAFT: &str = "manifests.draft";
/// A pack takes at most this fraction of its volume, so that a small reserve can rewrite it.
const PACKS_IN_VOLUME: u64 = 32;

#[derive(Clone)]
pub struct Directory {
    pub disk: Arc<dyn Disk>,
    pub path: PathBuf,
    pub logs: u8,
    pub limits: Limits,
}

/// The names in `path`, which need not exist.
pub fn list(disk: &dyn Disk, path: &Path) -> Result<Vec<String>, BackupError> {
    match disk.list(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        listed => listed.map_err(BackupError::disk(path)),
    }
}

/// How many logs the backup in `directory` has, if there is one. It must be `expected`, if anything is.
pub fn count_logs(
    disk: &dyn Disk,
    directory: &Path,
    mut expected: Option<u8>,
) -> Result<Option<u8>, BackupError> {
    let mut found = None;
    for name in list(disk, directory)? {
        let count = name.strip_prefix(PREFIX).and_then(|it| it.split_once("-of-")?.1.parse().ok());
        if let Some(count @ 1..) = count {
            if *expected.get_or_insert(count) != count {
                let whose = format!("a server that runs {count} logs");
                return Err(BackupError::Foreign { path: directory.join(name), whose });
            }
            found = Some(count);
        }
    }
    Ok(found)
}

fn digest(manifests: &[Vec<u8>]) -> Hash {
    hash(Tag::Server, &(MANIFESTS, manifests))
}

/// Every call but [`Self::read_parts`] blocks.
impl Directory {
    pub fn new(host: &Host, path: &Path, logs: u8) -> Self {
        let (disk, mut limits) = (host.disk.clone(), Limits::default());
        let share = disk.space(path).map_or(u64::MAX, |it| it.total_bytes / PACKS_IN_VOLUME);
        limits.pack_bytes = share.min(limits.pack_bytes.into()) as u32;
        Self { disk, path: path.into(), logs, limits }
    }

    fn part_path(&self, log: u8) -> PathBuf {
        self.path.join(format!("{PREFIX}{log}-of-{}", self.logs))
    }

    /// `None` if the file is missing or damaged.
    pub fn read_manifests(&self) -> Result<Option<Vec<Vec<u8>>>, BackupError> {
        let read = || -> io::Result<Vec<u8>> {
            let file = self.disk.open(&self.path.join(MANIFESTS))?;
            // A killed process may have renamed it into place and no more.
            self.disk.sync_dir(&self.path).map_err(io::Error::other)?;
            let mut bytes = vec![0; file.size()? as usize];
            file.read_at(0, &mut bytes).map(|()| bytes)
        };
        let bytes = match read() {
            Err(error) if error.kind() == ErrorKind::NotFound || is_device_error(&error) => {
                Vec::new()
            }
            read => read.map_err(BackupError::disk(&self.path))?,
        };
        let decoded = decode::<(Hash, Vec<Vec<u8>>)>(&bytes).ok();
        Ok(decoded.filter(|(sum, all)| *sum == digest(all)).map(|(_, all)| all))
    }

    /// Makes what each of `stores` has staged durable, in one step.
    pub fn write_manifests(&self, stores: &[Arc<PackStore>]) -> Result<(), BackupError> {
        let failed = BackupError::disk(&self.path);
        let all = stores.iter().map(|store| store.manifest()).collect::<io::Result<Vec<_>>>();
        let (all, draft) = (all.map_err(failed)?, self.path.join(DRAFT));
        if self.read_manifests()?.as_ref() == Some(&all) {
            return Ok(());
        }
        let write = || {
            self.remove_draft()?;
            let file = self.disk.create(&draft)?;
            file.append(&encode(&(digest(&all), &all)))?;
            file.sync()?;
            self.disk.rename(&draft, &self.path.join(MANIFESTS))?;
            self.disk.sync_dir(&self.path)
        };
        write().map_err(failed)
    }

    pub fn remove_draft(&self) -> io::Result<()> {
        match self.disk.remove(&self.path.join(DRAFT)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }

    /// See [`PackStore::open_backup`].
    pub fn open_store(&self, log: u8) -> Result<(PackStore, Vec<String>), BackupError> {
        let (path, copies) = (self.part_path(log), self.read_manifests()?.unwrap_or_default());
        let copy = copies.get(usize::from(log)).map(Vec::as_slice);
        PackStore::open_backup(self.disk.clone(), &path, copy, self.limits)
            .map_err(BackupError::at(&path))
    }

    /// Reads all of every log, and changes nothing. All must be of one server, `server` if one is given.
    pub async fn read_parts(
        &self,
        host: &Host,
        server: Option<PublicKey>,
        progress: &Arc<Progress>,
    ) -> Result<(Vec<Part>, Damage), BackupError> {
        let read = |log| {
            let (this, progress) = (self.clone(), progress.clone());
            host.threads.bulk(move || {
                Part::read(this.open_store(log)?, (this.part_path(log), log), &progress)
            })
        };
        let parts = join_all((0..self.logs).map(read)).await;
        let parts = parts.into_iter().collect::<Result<Vec<_>, _>>()?;
        let (labels, mut damage) =
            (Vec::from_iter(parts.iter().flat_map(|it| &it.label)), Damage::default());
        if let Some(server) = server.or(labels.first().map(|label| label.server)) {
            parts.iter().try_for_each(|part| part.belongs_to(server))?;
        }
        let (this, has_copies) = (self.clone(), labels.iter().any(|label| !label.is_single));
        if has_copies && host.threads.bulk(move || this.read_manifests()).await?.is_none() {
            damage.damaged_files.push(self.path.join(MANIFESTS));
        }
        parts.iter().for_each(|part| part.report(&mut damage, has_copies));
        // Nothing would say whose it is, or whether a server continues it.
        if labels.is_empty() && !damage.damaged_files.is_empty() {
            let damage = "no log can be read".into();
            return Err(BackupError::Damaged { path: self.path.clone(), damage });
        }
        Ok((parts, damage))
    }

    pub fn summarize<'a>(
        &self,
        parts: impl Iterator<Item = &'a Part> + Clone,
        damage: Damage,
    ) -> Result<Summary, BackupError> {
        let oldest = parts.clone().flat_map(|part| &part.label).min_by_key(|it| it.time.time);
        let oldest = oldest.ok_or_else(|| BackupError::Partial(self.path.clone()))?;
        Ok(Summary {
            server: oldest.server,
            time: oldest.time.time,
            groups: parts.clone().map(|part| part.view.groups.len()).sum(),
            commits: parts.clone().map(Part::commits).sum(),
            accounts: parts.clone().map(|part| part.view.accounts.len()).sum(),
            bytes: parts.clone().map(|part| part.store.size()).sum(),
            lost_blocks: parts.map(Part::count_lost_blocks).sum(),
            damage,
        })
    }
}

/// Reads all of the backup in `path`. If there is an `owner`, it must be of that key and number of logs.
pub async fn read(
    host: &Host,
    path: &Path,
    owner: Option<(PublicKey, u8)>,
    progress: &Arc<Progress>,
) -> Result<(Vec<Arc<Part>>, Summary), BackupError> {
    let (server, logs) = owner.unzip();
    let logs = count_logs(&*host.disk, path, logs)?;
    let directory =
        Directory::new(host, path, logs.ok_or_else(|| BackupError::Absent(path.into()))?);
    let (parts, damage) = directory.read_parts(host, server, progress).await?;
    let summary = directory.summarize(parts.iter(), damage)?;
    Ok((parts.into_iter().map(Arc::new).collect(), summary))
}

/// Reads all of the backup in `path`, and changes nothing. Each stream's state must match its head.
pub async fn check(
    host: &Host,
    path: &Path,
    owner: Option<(PublicKey, u8)>,
    progress: &Arc<Progress>,
) -> Result<Summary, BackupError> {
    match read(host, path, owner, progress).await?.1 {
        sound if sound.damage == Damage::default() => Ok(sound),
        Summary { damage, .. } => Err(BackupError::PartlyDamaged(damage.into())),
    }
}

//! The new directories beside the old ones, and the swap. Every call blocks.
//!
//! Nothing of the old files changes: packs are never written twice, so hard links clone a store.
//! Once [`READY`] is durable the swap is finished, by this run or the next, and no start comes between.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use guildhall_host::Host;
use guildhall_store::StoreError;

use crate::disk::Contents;
use crate::{Config, OpenError};

const STAGED: &str = Config::UPGRADING;
const READY: &str = Config::UPGRADE_READY;
/// With a number, if an earlier upgrade has left one.
const KEPT: &str = "before-upgrade";

/// Dropping it before the swap removes what was staged.
pub struct Staging {
    pub host: Host,
    pub config: Config,
    /// The same replica, in the new directories.
    pub staged: Config,
}

fn if_found<T: Default>(result: io::Result<T>) -> io::Result<T> {
    result.or_else(
        |error| if error.kind() == ErrorKind::NotFound { Ok(T::default()) } else { Err(error) },
    )
}

impl Staging {
    /// Finishes a swap that was cut short, or removes what a run before that has left.
    pub fn begin(host: Host, config: Config) -> io::Result<Self> {
        let directory = config.directory.join(STAGED);
        let sealed_directory = config.sealed_directory.as_ref().map(|it| it.join(STAGED));
        let staging =
            Self { host, staged: Config { directory, sealed_directory, ..config.clone() }, config };
        if staging.config.has_unfinished_upgrade(&*staging.host.disk) {
            staging.finish_swap()?;
        }
        staging.remove().map(|()| staging)
    }

    /// The sealed directory comes first, so that the mark goes last.
    fn roots(&self) -> Vec<&Path> {
        let all = self.config.sealed_directory.iter().chain([&self.config.directory]);
        let mut roots = Vec::from_iter(all.map(PathBuf::as_path));
        roots.dedup();
        roots
    }

    fn remove(&self) -> io::Result<()> {
        self.roots().into_iter().try_for_each(|it| if_found(fs::remove_dir_all(it.join(STAGED))))
    }

    /// Whether a start refuses that log's files for their age, even if they are damaged.
    pub fn is_older(&self, log: u8) -> bool {
        let inspected = guildhall_log::inspect(&self.host, &self.config.log_settings(log));
        matches!(inspected, Err(guildhall_log::OpenError::Older { .. }))
    }

    /// Leaves empty directories staged for `log`.
    pub fn clear(&self, log: u8) -> io::Result<()> {
        let stores = self.staged.store_directories(log);
        for directory in stores.iter().chain([&self.staged.log_directory(log)]) {
            if_found(fs::remove_dir_all(directory))?;
            self.host.disk.create_dir(directory)?;
        }
        Ok(())
    }

    /// Stages a clone of the store of `log`, and returns its directories.
    pub fn clone_store(&self, log: u8) -> Result<[PathBuf; 2], OpenError> {
        let (disk, staged) = (&*self.host.disk, self.staged.store_directories(log));
        let mut pairs = Vec::from_iter(self.config.store_directories(log).into_iter().zip(&staged));
        pairs.dedup();
        self.clear(log).map_err(StoreError::Io)?;
        for (old, new) in pairs {
            let stamps = Contents::of(disk, &old).map_err(StoreError::Io)?.stamps;
            if stamps.iter().any(|stamp| stamp.server != self.config.key.public()) {
                return Err(OpenError::Foreign(old));
            }
            let mut names = if_found(disk.list(&old)).map_err(StoreError::Io)?;
            names.retain(|name| guildhall_store::is_part(name));
            let link = |name: &String| fs::hard_link(old.join(name), new.join(name));
            names
                .iter()
                .try_for_each(link)
                .and_then(|()| disk.sync_dir(new))
                .map_err(StoreError::Io)?;
        }
        Ok(staged)
    }

    /// Puts the staged directories in the place of the old ones, and says where those went.
    pub fn swap(&self) -> io::Result<Vec<PathBuf>> {
        let name = |number| if number == 1 { KEPT.into() } else { format!("{KEPT}-{number}") };
        let is_free = |name: &String| self.roots().iter().all(|root| !root.join(name).exists());
        let kept = (1..).map(name).find(is_free).expect("the names have no end");
        let (disk, directory) = (&self.host.disk, &self.staged.directory);
        let draft = directory.join(format!("{READY}.new"));
        let file = disk.create(&draft)?;
        file.append(kept.as_bytes()).and_then(|()| file.sync())?;
        disk.rename(&draft, &directory.join(READY)).and_then(|()| disk.sync_dir(directory))?;
        self.finish_swap()
    }

    fn finish_swap(&self) -> io::Result<Vec<PathBuf>> {
        let (disk, ready) = (&self.host.disk, self.staged.directory.join(READY));
        let name = fs::read_to_string(&ready)?;
        let mut all_kept = Vec::new();
        for root in self.roots() {
            let (staged, kept) = (root.join(STAGED), root.join(&name));
            for name in disk.list(&staged)?.into_iter().filter(|name| name != READY) {
                if root.join(&name).exists() {
                    disk.create_dir(&kept)?;
                    fs::rename(root.join(&name), kept.join(&name))?;
                    disk.sync_dir(&kept)?;
                }
                fs::rename(staged.join(&name), root.join(&name))?;
            }
            disk.sync_dir(root).and_then(|()| disk.sync_dir(&staged))?;
            all_kept.extend(kept.exists().then_some(kept));
        }
        disk.remove(&ready).and_then(|()| disk.sync_dir(&self.staged.directory))?;
        Ok(all_kept)
    }
}

impl Drop for Staging {
    fn drop(&mut self) {
        if !self.config.has_unfinished_upgrade(&*self.host.disk)
            && let Err(error) = self.remove()
        {
            tracing::warn!(%error, "cannot remove the staged directories");
        }
    }
}

//! A backup that is open for writing. Every log stages its news, and then all are published, or none.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use guildhall_host::Host;
use guildhall_store::{PackStore, Store, StoreError};
use tokio::time::Instant;

use super::directory::{Directory, count_logs, list};
use super::follow::Follower;
use super::{BackupError, Damage, Progress, Summary};
use crate::peer::{PeerFrame, ReplicaRequest, ask_at};
use crate::upkeep::PATROL_PAUSE;
use crate::{Config, Hearsay, by_number};

/// An empty file that keeps a refusal whose reason may pass.
const REFUSED: &str = "refused";

/// Only one may be open in a directory, in any process.
pub struct Backup {
    host: Host,
    config: Arc<Config>,
    directory: Directory,
    replicas: Hearsay,
    only: Option<usize>,
    /// One for each log, or none if the files must be read first.
    followers: Vec<Follower>,
    read_at: Instant,
    /// The size of what is published.
    bytes: u64,
    mended: BTreeSet<PathBuf>,
}

impl Backup {
    /// Opens or begins the backup in `path`, of the server of `config`. `host` must prove that
    /// server's key. It reads from any replica that serves, or `only` from one.
    pub async fn open(
        host: &Host,
        config: Config,
        path: &Path,
        only: Option<usize>,
    ) -> Result<Self, BackupError> {
        count_logs(&*host.disk, path, Some(config.logs))?;
        if list(&*host.disk, path)?.iter().any(|name| name == REFUSED) {
            let reason = "an earlier run found that".into();
            return Err(BackupError::Parted { path: path.into(), reason, may_pass: false });
        }
        Ok(Self {
            host: host.clone(),
            directory: Directory::new(host, path, config.logs),
            replicas: Hearsay::new(by_number(&config.replicas)),
            config: Arc::new(config),
            only,
            followers: Vec::new(),
            read_at: Instant::now(),
            bytes: 0,
            mended: BTreeSet::new(),
        })
    }

    /// Adds all that the server had saved when the call began, erases what it had purged, and mends
    /// what is damaged. A log is given up once `patience` has passed with no progress. After that error
    /// it may be repeated, but not after another, nor after it was dropped unfinished.
    pub async fn update(
        &mut self,
        patience: Duration,
        progress: &Arc<Progress>,
    ) -> Result<Summary, BackupError> {
        let mut updated = self.try_update(patience, progress).await;
        // Damage that has come since the files were read.
        if matches!(updated, Err(BackupError::Damaged { .. })) && !self.followers.is_empty() {
            self.followers.clear();
            updated = self.try_update(patience, progress).await;
        }
        match &updated {
            Ok(_) | Err(BackupError::Unreachable { .. }) => {}
            Err(error) => {
                self.abandon().await;
                if matches!(error, BackupError::Parted { may_pass: true, .. }) {
                    let Directory { disk, path, .. } = &self.directory;
                    let noted = disk.create(&path.join(REFUSED)).and_then(|_| disk.sync_dir(path));
                    noted.map_err(BackupError::disk(path))?;
                }
            }
        }
        updated
    }

    /// Also looks for the server where a later `config` has its replicas.
    pub fn reload(&mut self, config: &Config) {
        self.replicas.list(by_number(&config.replicas));
    }

    /// Has a replica that has just served say where the others are.
    async fn ask_for_replicas(&mut self) {
        let Some((_, address)) = self.followers.first().and_then(|it| it.source.as_ref()) else {
            return;
        };
        let answer = ask_at(&self.host, &self.config, address, &ReplicaRequest::Replicas).await;
        if let Some(PeerFrame::Replicas(heard)) = answer {
            self.replicas.hear(heard);
        }
    }

    /// The files that were found damaged since the last call. An update that succeeds has mended them.
    pub fn take_mended(&mut self) -> BTreeSet<PathBuf> {
        std::mem::take(&mut self.mended)
    }

    /// Removes all that is staged. If the disk refuses, the next run does that.
    pub async fn abandon(&mut self) {
        if !std::mem::take(&mut self.followers).is_empty() {
            let directory = self.directory.clone();
            // Only the files say whether a step that failed has published it.
            let remove = move || {
                let stores = (0..directory.logs).flat_map(|log| directory.open_store(log));
                stores.for_each(|(store, _)| drop(store.prepare()));
                drop(directory.remove_draft());
            };
            self.host.threads.bulk(remove).await;
        }
    }

    fn stores(&self) -> Vec<Arc<PackStore>> {
        self.followers.iter().map(|follower| follower.part.store.clone()).collect()
    }

    async fn try_update(
        &mut self,
        patience: Duration,
        progress: &Arc<Progress>,
    ) -> Result<Summary, BackupError> {
        if self.followers.is_empty() || self.read_at.elapsed() >= PATROL_PAUSE {
            self.read(progress).await?;
        }
        let sources = (&self.replicas, self.only);
        let staged = self.followers.iter_mut().map(|it| it.stage(sources, patience, progress));
        let errors = join_all(staged).await.into_iter().filter_map(Result::err);
        let rank = |error: &BackupError| match error {
            BackupError::Parted { may_pass, .. } => u8::from(*may_pass),
            BackupError::Unreachable { .. } => 3,
            _ => 2,
        };
        errors.min_by_key(rank).map_or(Ok(()), Err)?;
        self.publish().await?;
        self.ask_for_replicas().await;
        self.directory.summarize(self.followers.iter().map(|it| &it.part), Damage::default())
    }

    /// Reads all the files, and removes what no run has published before any log needs the room.
    async fn read(&mut self, progress: &Arc<Progress>) -> Result<(), BackupError> {
        self.followers.clear();
        let server = Some(self.config.key.public());
        let (parts, damage) = self.directory.read_parts(&self.host, server, progress).await?;
        self.mended.extend(damage.damaged_files);
        (self.read_at, self.bytes) =
            (Instant::now(), parts.iter().map(|it| it.store.live_bytes()).sum());
        let prepare = move || {
            let each = Vec::from_iter(parts.iter().map(|part| {
                let prepared = part.store.prepare().map_err(StoreError::Io);
                prepared.and_then(|()| part.remove_remains()).map_err(BackupError::at(&part.path))
            }));
            each.into_iter().collect::<Result<(), _>>().map(|()| parts)
        };
        let parts = self.host.threads.bulk(prepare).await?.into_iter();
        self.followers = parts.map(|it| Follower::new(&self.host, &self.config, it)).collect();
        Ok(())
    }

    async fn publish(&mut self) -> Result<(), BackupError> {
        let (directory, stores, bytes) = (self.directory.clone(), self.stores(), self.bytes);
        let threads = &self.host.threads;
        threads.bulk(move || commit(&directory, &stores, bytes)).await?;
        let settle = |Follower { part, .. }: &mut Follower| {
            let to_erase = part.label.as_mut().and_then(|it| it.to_erase.replace(BTreeSet::new()));
            let (store, path) = (part.store.clone(), part.path.clone());
            let settle = move || {
                store.publish()?;
                to_erase.map_or_else(|| store.erase(), |spaces| store.erase_spaces(&spaces))?;
                store.tidy().and_then(|()| store.mend_packs())?;
                store
                    .take_damaged()
                    .first()
                    .map_or(Ok(()), |key| Err(StoreError::DamagedValue(*key)))
            };
            threads.bulk(move || settle().map_err(BackupError::at(&path)))
        };
        let settled = join_all(self.followers.iter_mut().map(settle)).await;
        // Rewrites have moved values, which the manifests' copies must follow.
        let (directory, stores) = (self.directory.clone(), self.stores());
        self.bytes = stores.iter().map(|store| store.live_bytes()).sum();
        let copied = threads.bulk(move || directory.write_manifests(&stores)).await;
        settled.into_iter().chain([copied]).collect()
    }
}

/// Publishes what `stores` have staged, in place of `bytes`. Blocks.
fn commit(directory: &Directory, stores: &[Arc<PackStore>], bytes: u64) -> Result<(), BackupError> {
    let Directory { disk, path, limits, .. } = directory;
    let check = || {
        for store in stores {
            store.mend_twins()?;
            let missing = StoreError::Damaged("a file has gone".into());
            store.has_its_files()?.then_some(()).ok_or(missing)?;
        }
        // A backup that grew to the last byte could never erase, since that copies a pack first.
        let reserve_bytes = 2 * u64::from(limits.pack_bytes);
        let has_grown = stores.iter().map(|store| store.live_bytes()).sum::<u64>() > bytes;
        match has_grown && disk.space(path)?.free_bytes < reserve_bytes {
            true => Err(StoreError::Io(io::Error::from(ErrorKind::StorageFull))),
            false => Ok(()),
        }
    };
    check().map_err(BackupError::at(path))?;
    directory.write_manifests(stores)
}

//! Lays a backup out as one replica's data, with its groups held.
//!
//! The log that goes with it is no replica's own, and bears the backup's name. So replicas that are
//! empty, or restored from the same checkpoint, join it, and no other does. At their first start all
//! three leave that name for a new one, which keeps two restores of one backup apart.

use std::path::Path;
use std::sync::Arc;

use futures::future::join_all;
use guildhall_host::{Disk, Host};
use guildhall_machine::history::Archive;
use guildhall_machine::{Changes, View};
use guildhall_protocol::{Tag, hash};
use guildhall_store::{PackStore, StoreError};

use super::stored::{Part, check_history, list, open_whole, summarize};
use super::{BackupError, Progress, Summary};
use crate::Config;

/// What an empty directory may hold all the same.
const HARMLESS: [&str; 2] = ["lock", "lost+found"];

/// Checks the backup in `directory` of the host's disk, and then writes the replica of `config` to
/// `disk`. Its directories must be empty, or hold a restore that was cut short. With `accepts_damage`,
/// blocks of history that cannot be read are left out, and so are groups whose state cannot.
pub async fn restore(
    (host, directory): (&Host, &Path),
    (disk, config): (Arc<dyn Disk>, &Config),
    accepts_damage: bool,
    progress: &Arc<Progress>,
) -> Result<Summary, BackupError> {
    let is_repeated = config.has_unfinished_restore(&*disk);
    for path in [&config.directory].into_iter().chain(&config.sealed_directory) {
        if !is_repeated && list(&*disk, path)?.iter().any(|name| !HARMLESS.contains(&&**name)) {
            return Err(BackupError::NotEmpty(path.clone()));
        }
    }
    let parts = open_whole(host, directory, Some((config.key.public(), config.logs))).await?;
    // Each block is read twice.
    parts.iter().for_each(|part| progress.expect(part.commits()));
    match check_history(host, &parts, progress).await {
        Err(BackupError::DamagedHistory { .. } | BackupError::DamagedGroups { .. })
            if accepts_damage => {}
        checked => checked?,
    }
    let (root, marker) = (&config.directory, config.directory.join(Config::RESTORING));
    let failed = |source| BackupError::Disk { path: root.clone(), source };
    if !is_repeated {
        disk.create_dir(root).and_then(|()| disk.create(&marker)).map_err(failed)?;
    }
    disk.sync_dir(root).map_err(failed)?;
    let lay_out = |part: &Arc<Part>| {
        let (part, progress) = (part.clone(), progress.clone());
        let (disk, config) = (disk.clone(), config.clone());
        host.threads.bulk(move || lay_out(&part, disk, &config, &progress))
    };
    join_all(parts.iter().map(lay_out)).await.into_iter().collect::<Result<(), _>>()?;
    disk.remove(&marker).and_then(|()| disk.sync_dir(root)).map_err(failed)?;
    summarize(parts.iter().map(Arc::as_ref))
}

/// Blocks.
fn lay_out(
    part: &Part,
    disk: Arc<dyn Disk>,
    config: &Config,
    progress: &Progress,
) -> Result<(), BackupError> {
    let label = part.label()?;
    let (settings, [current, sealed]) =
        (config.log_settings(label.log), config.store_directories(label.log));
    let failed = |source| BackupError::Disk { path: config.directory.clone(), source };
    for path in [&settings.directory, &current, &sealed] {
        list(&*disk, path)?
            .iter()
            .try_for_each(|it| disk.remove(&path.join(it)))
            .map_err(failed)?;
    }
    let mut view = part.view.clone();
    view.time = label.time.time;
    view.hold_backup(&mut Changes::default());
    // A replica that lacks a group must not join one that has it from a sound copy of this backup.
    let name = hash(Tag::Server, &("restored", label.name, &part.lost_groups));
    let name = u64::from_le_bytes(std::array::from_fn(|index| name.0[index]));
    let mark =
        guildhall_log::lay_out(&*disk, &settings, label.time.clone(), name).map_err(failed)?;
    let (known_lost, write) = (part.archive.damaged(), || {
        let archive = Archive::new(Arc::new(PackStore::open(disk, &current, &sealed)?));
        let mut writer = archive.writer();
        part.read_blocks(progress, |_, key, block| writer.take(key, block))?;
        writer.commit()?;
        guildhall_machine::save(&archive, &view, &View::default(), mark, true).map(drop)
    });
    write().map_err(BackupError::at(&current))?;
    if part.archive.damaged() != known_lost {
        let damage = StoreError::Damaged("a block could be read only once".into());
        return Err(BackupError::at(&part.path)(damage));
    }
    Ok(())
}

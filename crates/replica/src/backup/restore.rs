//! Lays a backup out as one replica's data, with its groups held.
//!
//! The log that goes with it is no replica's own, and bears the backup's name. So replicas that are
//! empty, or restored from the same checkpoint, join it, and no other does. At their first start all
//! three leave that name for a new one, which keeps two restores of one backup apart.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use guildhall_host::{Disk, Host};
use guildhall_log::SavedTime;
use guildhall_machine::history::Archive;
use guildhall_machine::{Changes, View};
use guildhall_protocol::{Tag, hash};
use guildhall_store::{MANIFEST, PackStore};

use super::directory::{list, read};
use super::part::Part;
use super::{BackupError, Progress, Summary};
use crate::Config;

/// What an empty directory may hold all the same.
const HARMLESS: [&str; 2] = ["lock", "lost+found"];

/// Checks the backup in `directory` of the host's disk, and then writes the replica of `config` to
/// `disk`. Its directories must be empty, or hold a restore that was cut short. With `accepts_damage`,
/// whatever cannot be read is left out. `taken` answers [`BackupError::Undated`].
pub async fn restore(
    (host, directory): (&Host, &Path),
    (disk, config): (Arc<dyn Disk>, &Config),
    (accepts_damage, taken): (bool, Option<u32>),
    progress: &Arc<Progress>,
) -> Result<Summary, BackupError> {
    let is_repeated = config.has_unfinished_restore(&*disk);
    for path in [&config.directory].into_iter().chain(&config.sealed_directory) {
        if !is_repeated && list(&*disk, path)?.iter().any(|name| !HARMLESS.contains(&&**name)) {
            return Err(BackupError::NotEmpty(path.clone()));
        }
    }
    // A replica that started while the backup is being read would begin as an empty one.
    let (root, marker) = (&config.directory, config.directory.join(Config::RESTORING));
    let failed = BackupError::disk(root);
    if !is_repeated {
        disk.create_dir(root).and_then(|()| disk.create(&marker)).map_err(failed)?;
    }
    disk.sync_dir(root).map_err(failed)?;
    let unmark = || disk.remove(&marker).and_then(|()| disk.sync_dir(root)).map_err(failed);
    let check = async {
        let owner = Some((config.key.public(), config.logs));
        let (parts, summary) = read(host, directory, owner, progress).await?;
        for part in parts.iter().filter(|part| part.label.is_some()) {
            saved_time(&*host.disk, part, taken)?;
        }
        match summary.damage.has_cost() && !accepts_damage {
            true => Err(BackupError::PartlyDamaged(summary.damage.into())),
            false => Ok((parts, summary)),
        }
    };
    let (parts, summary) = match check.await {
        Err(error) if !is_repeated => return unmark().and(Err(error)),
        checked => checked?,
    };
    let first = parts.iter().find(|part| part.label.is_some()).expect("a summary needs a label");
    let lay_out = |part: &Arc<Part>| {
        let (part, first, progress) = (part.clone(), first.clone(), progress.clone());
        let (source, disk, config) = (host.disk.clone(), disk.clone(), config.clone());
        progress.expect(part.commits());
        host.threads
            .bulk(move || lay_out((&*source, &part, &first), taken, disk, &config, &progress))
    };
    join_all(parts.iter().map(lay_out)).await.into_iter().collect::<Result<(), _>>()?;
    unmark().map(|()| summary)
}

/// A label of the first version does not say whether its time was in doubt. It was not if its manifest
/// is of that time. A later one may have been copied, which only the operator can tell.
fn saved_time(disk: &dyn Disk, part: &Part, taken: Option<u32>) -> Result<SavedTime, BackupError> {
    let label = part.label()?;
    let mut time = label.time.clone();
    if label.is_single {
        let stat = disk.open(&part.path.join(MANIFEST)).and_then(|file| file.stat());
        if time.is_behind(stat.ok().and_then(|it| it.written).unwrap_or(Duration::MAX)) {
            let taken = taken.ok_or(BackupError::Undated { time: time.time })?;
            time.doubt_if_behind(Duration::from_secs(taken.into()));
        }
    }
    Ok(time)
}

/// `first` is the first log that is not lost, and lends its label to one that is. Blocks.
fn lay_out(
    (source, part, first): (&dyn Disk, &Part, &Part),
    taken: Option<u32>,
    disk: Arc<dyn Disk>,
    config: &Config,
    progress: &Progress,
) -> Result<(), BackupError> {
    let labelled = if part.label.is_some() { part } else { first };
    let (label, time) = (labelled.label()?, saved_time(source, labelled, taken)?);
    let (settings, [current, sealed]) =
        (config.log_settings(part.log), config.store_directories(part.log));
    let failed = BackupError::disk(&config.directory);
    for path in [&settings.directory, &current, &sealed] {
        list(&*disk, path)?
            .iter()
            .try_for_each(|it| disk.remove(&path.join(it)))
            .map_err(failed)?;
    }
    let mut view = part.view.clone();
    view.time = label.time.time;
    // The cuts may have fallen between two logs that a ruling was passing through.
    view.take_users_rulings(&first.view);
    view.hold_backup(&mut Changes::default());
    view.mark_vaults_restored();
    // A replica that lacks a group must not join one that has it from a sound copy of this backup.
    let name =
        hash(Tag::Server, &("restored", label.name, part.log, &part.lost_groups, &part.lost_files));
    let name = u64::from_le_bytes(std::array::from_fn(|index| name.0[index]));
    let mark = guildhall_log::lay_out(&*disk, &settings, time, name).map_err(failed)?;
    let write = || {
        let archive = Archive::new(Arc::new(PackStore::open(disk, &current, &sealed)?));
        let mut writer = archive.writer();
        part.read_blocks(progress, |stream, key, block| {
            writer.take(key, stream.names(), block.or_else(|| part.archive.remains(key).ok()))
        })?;
        writer.commit()?;
        guildhall_machine::save(&archive, &view, &View::default(), mark, true).map(drop)
    };
    write().map_err(BackupError::at(&current))
}

//! Makes the damaged files of a server's last disk open again.

use guildhall_host::Host;
use guildhall_machine::View;
use guildhall_machine::history::Archive;
use guildhall_protocol::{GroupId, Time};
use guildhall_store::{Key, Limits, PackStore, StoreError};

use crate::open::survey_log;
use crate::{Config, OpenError};

/// What was wrong with one log's files.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case", tag = "finding")]
#[allow(missing_docs)]
pub enum Salvaged {
    /// A file has been put right, by its checksum or from its copy.
    Mended { log: u8, file: String },
    /// A file of history is gone. Each group's reopening lists any texts that this has cost.
    LostFile { log: u8, file: String },
    /// The group's state could not be read, so the server no longer has the group.
    LostGroup { group: GroupId },
    /// The log ends at its damage. Whatever it took after `time` is lost.
    CutShort { log: u8, damage: String, time: Time },
}

/// Mends what it can of the stopped replica's files, and gives up what would keep them shut. It changes
/// nothing that is sound, and is safe to repeat. `report` hears of each change once it is made. Blocks.
pub fn salvage(
    host: &Host,
    config: &Config,
    mut report: impl FnMut(Salvaged),
) -> Result<(), OpenError> {
    config.check(host)?;
    (0..config.logs).try_for_each(|log| survey_log(host, config, log).map(drop))?;
    for log in 0..config.logs {
        let [current, sealed] = &config.store_directories(log);
        let mended = PackStore::mend(host.disk.clone(), current, sealed)?;
        mended.into_iter().for_each(|file| report(Salvaged::Mended { log, file }));
        let given_up = PackStore::give_up_packs(host.disk.clone(), current, sealed)?;
        given_up.into_iter().for_each(|file| report(Salvaged::LostFile { log, file }));
        let replaced = PackStore::replace_lost_packs(
            host.disk.clone(),
            (current, sealed),
            guildhall_machine::second_key,
        )?;
        replaced.into_iter().for_each(|file| report(Salvaged::LostFile { log, file }));
        let store =
            PackStore::open_as_it_is(host.disk.clone(), current, sealed, Limits::default())?;
        let (archive, mut lost) = (Archive::new(std::sync::Arc::new(store)), Vec::new());
        let (view, mark) = guildhall_machine::salvage(&archive, |tenure, error| {
            lost.push(tenure.group);
            // A value that the disk only withholds may yet be read.
            let is_final = archive.damaged().into_iter().all(|key| archive.is_lost(key));
            match error {
                StoreError::DamagedValue(key) if archive.is_lost(key) => Ok(()),
                StoreError::Damaged(_) if is_final => Ok(()),
                error => Err(error),
            }
        })?;
        fill_gaps(&archive, &view)?;
        let settings = config.log_settings(log);
        if let Some(cut) = guildhall_log::salvage(host, &settings, mark.clone(), !lost.is_empty())?
        {
            report(Salvaged::CutShort { log, damage: cut.damage, time: cut.time });
        }
        if let Some(mark) = mark.filter(|_| !lost.is_empty()) {
            guildhall_machine::save(&archive, &view, &view, mark, true)?;
            lost.into_iter().for_each(|group| report(Salvaged::LostGroup { group }));
        }
    }
    Ok(())
}

/// Stores a hole for each block of `view` that the store no longer lists, beside what remains of it.
fn fill_gaps(archive: &Archive, view: &View) -> Result<(), StoreError> {
    let mut writer = archive.writer();
    for stream in view.groups.values().flat_map(|group| group.streams.values()) {
        let keys = (0..stream.stored_blocks()).map(|index| Key { space: stream.space, index });
        for key in keys.filter(|key| !archive.has(*key)) {
            writer.take(key, stream.names(), archive.remains(key).ok())?;
        }
    }
    if writer.batch.puts.is_empty() { Ok(()) } else { writer.commit() }
}

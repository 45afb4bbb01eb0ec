//! Makes a log that opens of a damaged one, on the operator's word that no other disk is left.

use std::collections::BTreeMap;
use std::io;

use guildhall_host::Host;

use super::files::Files;
use super::format;
use super::recover::recover;
use super::slots::Slot;
use crate::entry::{Ballot, count_through};
use crate::history::Lineage;
use crate::{Config, OpenError};

/// What was made of a damaged log.
#[derive(Clone, Debug)]
pub struct Salvaged {
    /// What was wrong with it.
    pub damage: String,
    /// That of the last entry that is left. Any later ones are lost.
    pub time: u32,
}

/// If the log is damaged, keeps the entries from the checkpoint of `mark` up to the damage. They are then
/// no replica's own, so the next start finds a loss, unless enough peers are whole after all. If the
/// checkpoint `will_change`, the log takes a new name, which keeps it apart from such peers. Blocks.
pub fn salvage(
    host: &Host,
    config: &Config,
    mark: Option<Vec<u8>>,
    will_change: bool,
) -> Result<Option<Salvaged>, OpenError> {
    let (mark, history) = config.read_mark(mark)?;
    let damage = match recover(Files::new(host, config), &mark, history).map(|it| it.damage) {
        Ok(Some(damage)) | Err(OpenError::Damaged { damage, .. }) => Some(damage),
        Ok(None) if will_change => None,
        whole => return whole.map(|_| None),
    };
    let failed = |source| OpenError::Unreadable { path: config.directory.clone(), source };
    let mut files = Files::new(host, config);
    let numbers = match files.read_heads() {
        Ok(Some(index)) => index.segments.iter().map(|(number, _)| *number).collect(),
        Ok(None) | Err(OpenError::Damaged { .. }) => files.segment_numbers().map_err(failed)?,
        Err(error) => return Err(error),
    };
    let mut entries = BTreeMap::<u64, Slot>::new();
    for number in numbers {
        match files.read_segment(number, 0, true, &mut entries) {
            Ok(()) | Err(OpenError::Damaged { .. }) => {}
            Err(error) => return Err(error),
        }
    }
    let (mut last, mut time, mut records) = (mark.position, mark.time, Vec::new());
    while let Some(slot) = entries.remove(&count_through(last))
        && let Some(place) = slot.place.filter(|_| Some(slot.position) > last)
    {
        let entry = place.read(slot.position).map_err(failed)?;
        (last, time) =
            (Some(slot.position), entry.stamped().iter().fold(time, |at, it| at.max(it.time)));
        records.push(format::Record::Entry(entry));
    }
    files.lineage.history = files.lineage.history.or(history);
    // A lone log has nobody to be refilled from, so it goes on as from a restore.
    files.is_copy |= files.is_alone;
    if will_change || files.is_alone {
        let draws = [(); 2].map(|()| u64::from_le_bytes(host.random.bytes()));
        files.lineage = Lineage::of(files.lineage.successor(draws));
    }
    files.ballot = Ballot::spent(files.ballot.term.max(last.map_or(0, |last| last.term)));
    files.stamp = files.is_alone.then_some(files.replica);
    files.replace_all(mark.position, &records).map_err(failed)?;
    Ok(damage.map(|damage| Salvaged { damage, time }))
}

impl Files {
    fn segment_numbers(&self) -> io::Result<Vec<u64>> {
        self.disk.create_dir(&self.directory)?;
        let names = self.disk.list(&self.directory)?;
        let mut numbers = Vec::from_iter(names.iter().filter_map(|it| format::segment_number(it)));
        numbers.sort_unstable();
        Ok(numbers)
    }
}

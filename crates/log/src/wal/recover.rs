//! Reads the log's files at a start, and changes nothing.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;

use guildhall_host::{Disk, File};

use super::files::{Files, Segment};
use super::format::{self, FrameError, HEADER_BYTES, INDEX_NAME, Index, Owner, Record};
use super::slots::{Slot, Slots};
use crate::entry::{Ballot, Position, count_through};
use crate::{Config, OpenError};

pub struct Recovered {
    pub files: Files,
    pub slots: Slots,
    /// Why the entries were dropped, if they were.
    pub damage: Option<String>,
}

/// Reads the log that should continue from the machine's `checkpoint`. With peers to refill from,
/// a damaged log comes back empty, which is no worse than an old disk.
pub fn recover(
    disk: Arc<dyn Disk>,
    config: &Config,
    checkpoint: Option<Position>,
) -> Result<Recovered, OpenError> {
    let owner =
        Owner { log: Some((config.server, config.number)), replicas: config.addresses.len() as u8 };
    let mut files = Files::new(disk, config.directory.clone(), owner);
    let found = files.read_all().and_then(|slots| match slots.meets(checkpoint) {
        true => Ok(slots),
        false => Err(files.damaged("it does not meet the checkpoint".into())),
    });
    match found {
        Ok(slots) => Ok(Recovered { files, slots, damage: None }),
        Err(OpenError::Damaged { damage, .. }) if !config.is_alone() => {
            files.segments.clear();
            let term = checkpoint.map_or(0, |position| position.term);
            files.ballot = Ballot::spent(files.ballot.term.max(term));
            Ok(Recovered { files, slots: Slots::new(checkpoint), damage: Some(damage) })
        }
        Err(error) => Err(error),
    }
}

impl Files {
    fn read_all(&mut self) -> Result<Slots, OpenError> {
        let names = match self.disk.list(&self.directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            listed => listed
                .map_err(|source| OpenError::Unreadable { path: self.directory.clone(), source })?,
        };
        let numbers = names.iter().filter_map(|name| format::segment_number(name));
        self.next_number = numbers.max().map_or(0, |highest| highest.saturating_add(1));
        // A newer release's files are refused even if damage would end the reading before them.
        let mut holds_records = false;
        for name in names.iter().filter(|name| format::segment_number(name).is_some()) {
            holds_records |= self.read_file(name, HEADER_BYTES + 1)?.1.len() > HEADER_BYTES;
        }
        if !holds_records && !names.iter().any(|name| name == INDEX_NAME) {
            return Ok(Slots::new(None));
        }
        let index = self.read_index()?;
        (self.ballot, self.trimmed) = (index.ballot, index.trimmed);
        let mut entries = BTreeMap::new();
        for (rank, (number, size)) in index.segments.iter().enumerate() {
            self.read_segment(*number, *size, rank + 1 == index.segments.len(), &mut entries)?;
        }
        let mut slots = Slots::new(self.trimmed);
        for (index, slot) in entries.split_off(&count_through(self.trimmed)) {
            if index != count_through(slots.last()) || Some(slot.position) < slots.last() {
                return Err(self.damaged(format!("entries are missing before index {index}")));
            }
            slots.push_synced(slot);
        }
        Ok(slots)
    }

    fn read_index(&self) -> Result<Index, OpenError> {
        let (_, bytes) = self.read_file(INDEX_NAME, usize::MAX)?;
        let frame = format::version(&bytes).map(|_| format::read_frame(&bytes[HEADER_BYTES..]));
        match frame {
            Some(Ok((index @ Index { owner, .. }, _))) if owner.admits(self.owner) => Ok(index),
            Some(Ok(_)) => Err(OpenError::Foreign { directory: self.directory.clone() }),
            _ => Err(self.damaged(format!("{INDEX_NAME} fails its checksum"))),
        }
    }

    fn read_segment(
        &mut self,
        number: u64,
        synced_size: u64,
        is_last: bool,
        entries: &mut BTreeMap<u64, Slot>,
    ) -> Result<(), OpenError> {
        let name = format::segment_name(number);
        let (file, bytes) = self.read_file(&name, usize::MAX)?;
        if format::version(&bytes).is_none() {
            return Err(self.damaged(format!("{name} has no valid header")));
        }
        let written = bytes.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
        let end = if is_last { written } else { written.min(synced_size as usize) };
        let mut segment =
            Segment { number, file, size: HEADER_BYTES as u64, lowest_index: u64::MAX };
        loop {
            let rest = bytes.get(segment.size as usize..end).unwrap_or_default();
            let (record, size) = match format::read_frame(rest) {
                Ok(frame) => frame,
                Err(FrameError::Incomplete) if segment.size >= synced_size => break,
                Err(FrameError::Incomplete) => {
                    return Err(self.damaged(format!("{name} is cut off")));
                }
                Err(FrameError::Corrupt) => {
                    let damage = format!("{name} fails its checksum at byte {}", segment.size);
                    return Err(self.damaged(damage));
                }
            };
            match record {
                Record::Ballot(ballot) => self.ballot = ballot,
                Record::Truncate(index) => drop(entries.split_off(&index)),
                Record::Entry(entry) => {
                    segment.lowest_index = segment.lowest_index.min(entry.position.index);
                    let slot = Slot::on_disk(&entry, segment.place(segment.size, size));
                    entries.insert(entry.position.index, slot);
                }
            }
            segment.size += size as u64;
        }
        self.segments.push(segment);
        Ok(())
    }

    fn read_file(
        &self,
        name: &str,
        bytes_max: usize,
    ) -> Result<(Arc<dyn File>, Vec<u8>), OpenError> {
        let path = self.directory.join(name);
        let read = self.disk.open(&path).and_then(|file| {
            let mut bytes = vec![0; bytes_max.min(file.size()? as usize)];
            file.read_at(0, &mut bytes).map(|()| (file, bytes))
        });
        match read {
            Ok((file, bytes)) => match format::version(&bytes) {
                Some(version) if version > format::VERSION => {
                    Err(OpenError::NewerFormat { path, version })
                }
                _ => Ok((file, bytes)),
            },
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Err(self.damaged(format!("{name} is missing")))
            }
            Err(source) => Err(OpenError::Unreadable { path, source }),
        }
    }

    fn damaged(&self, damage: String) -> OpenError {
        OpenError::Damaged { directory: self.directory.clone(), damage }
    }
}

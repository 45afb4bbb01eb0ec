//! Reads the log's files at a start, and changes nothing.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;

use guildhall_host::File;

use super::files::{Files, IndexState};
use super::format::{
    self, HEADER_BYTES, INDEX_NAME, Index, Owner, Record, SEGMENT_START_BYTES_MAX,
};
use super::segment::Segment;
use super::slots::{Slot, Slots};
use crate::OpenError;
use crate::entry::{Ballot, Mark, count_through};
use crate::history::History;
use crate::membership::{Memberships, Placed};

pub struct Recovered {
    pub files: Files,
    pub slots: Slots,
    /// Why the entries cannot be used, if they cannot.
    pub damage: Option<String>,
}

/// Reads the log that should continue from the machine's `checkpoint`. With peers to refill from,
/// a damaged log opens with no entries, and waits for them.
pub fn recover(
    mut files: Files,
    mark: &Mark,
    checkpoint_history: Option<History>,
) -> Result<Recovered, OpenError> {
    let (checkpoint, read) = (mark.position, files.read_all());
    let known = files.memberships(mark, read.as_ref().unwrap_or(&Slots::new(None)));
    files.is_alone &= known.newest().membership.members.len() == 1;
    let is_alone = files.is_alone;
    let found = read.and_then(|slots| match slots.meets(checkpoint) {
        true => Ok(slots),
        // A peer's state was saved, and the entries that it replaces had not gone yet.
        false if !is_alone && files.has_index() && checkpoint > slots.trimmed => {
            Ok(Slots::new(checkpoint))
        }
        false => Err(files.damaged("it does not meet the checkpoint".into())),
    });
    files.lineage.history = files.lineage.history.or(checkpoint_history);
    // A checkpoint may be older than the log's branch.
    if files.lineage.history.zip(checkpoint_history).is_some_and(|(a, b)| a.root != b.root) {
        return Err(OpenError::Mixed { directory: files.directory });
    }
    match found {
        Ok(slots) => Ok(Recovered { files, slots, damage: None }),
        // It never had a segment, so it is as good as empty.
        Err(OpenError::Damaged { .. })
            if !is_alone
                && files.next_number == 0
                && checkpoint.is_none()
                && files.trimmed.is_none() =>
        {
            (files.stamp, files.index) = (None, IndexState::Unwritten);
            Ok(Recovered { files, slots: Slots::new(None), damage: None })
        }
        Err(OpenError::Damaged { damage, .. }) if !is_alone => {
            (files.segments, files.stamp, files.index) = (Vec::new(), None, IndexState::Damaged);
            files.trimmed = checkpoint;
            let term = checkpoint.map_or(0, |position| position.term);
            files.ballot = Ballot::spent(files.ballot.term.max(term));
            Ok(Recovered { files, slots: Slots::new(checkpoint), damage: Some(damage) })
        }
        Err(error) => Err(error),
    }
}

impl Files {
    /// Those of a log that has these `slots` after the checkpoint of `mark`.
    pub fn memberships(&self, mark: &Mark, slots: &Slots) -> Memberships {
        let founding = || Placed::founding(self.owner.founders.clone());
        let mut memberships = Memberships::new(mark.membership.clone().unwrap_or_else(founding));
        let later = slots.range(count_through(mark.position)..u64::MAX);
        later.filter_map(|slot| slot.outline().membership()).for_each(|it| memberships.push(it));
        if memberships.newest().position == self.committed {
            memberships.commit(count_through(self.committed));
        }
        memberships
    }

    /// Reads the start of each segment, and the index unless the log is empty.
    pub fn read_heads(&mut self) -> Result<Option<Index>, OpenError> {
        let names = match self.disk.list(&self.directory) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            listed => listed
                .map_err(|source| OpenError::Unreadable { path: self.directory.clone(), source })?,
        };
        let numbers = names.iter().filter_map(|name| format::segment_number(name));
        self.next_number = numbers.max().map_or(0, |highest| highest.saturating_add(1));
        // Another release's files are refused even if damage would end the reading before them.
        let (mut holds_records, mut unread) = (false, None);
        for name in names.iter().filter(|name| format::segment_number(name).is_some()) {
            let head = match self.read_file(name, SEGMENT_START_BYTES_MAX) {
                // The other files can still say whose log this is.
                Err(error) if error.is_device_error() => {
                    (holds_records, unread) = (true, Some(error));
                    continue;
                }
                read => read?.1,
            };
            holds_records |= head.len() > HEADER_BYTES;
            // The newest segment's word stands if the index has none.
            let history = format::read_segment_start(&head).and_then(|start| start.body.history);
            self.lineage.history = history.or(self.lineage.history);
        }
        if !holds_records && !names.iter().any(|name| name == INDEX_NAME) {
            return Ok(None);
        }
        match (self.read_index(), unread) {
            (Ok(_) | Err(OpenError::Damaged { .. }), Some(error)) => Err(error),
            (index, _) => index.map(Some),
        }
    }

    /// Whether one has been read, be it a seed's.
    fn has_index(&self) -> bool {
        self.index == IndexState::Current || self.stamp.is_some()
    }

    fn read_all(&mut self) -> Result<Slots, OpenError> {
        let Some(index) = self.read_heads()? else { return Ok(Slots::new(None)) };
        (self.ballot, self.trimmed, self.time) = (index.ballot, index.trimmed, index.time.clone());
        (self.generation, self.watermarks) = (index.generation, index.watermarks);
        let mut entries = BTreeMap::new();
        for (rank, (number, size)) in index.segments.iter().enumerate() {
            self.read_segment(*number, *size, rank + 1 == index.segments.len(), &mut entries)?;
        }
        let path = self.directory.clone();
        let unreadable = |source| OpenError::Unreadable { path, source };
        self.examine(&index).map_err(unreadable)?;
        #[cfg(feature = "planted")]
        if self.is_dropped_at_hole()? {
            return Ok(Slots::new(None));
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

    pub fn check_owner(&self, found: &Owner) -> Result<(), OpenError> {
        let foreign = || OpenError::Foreign { directory: self.directory.clone() };
        found.admits(&self.owner).then_some(()).ok_or_else(foreign)
    }

    fn read_index(&mut self) -> Result<Index, OpenError> {
        let (_, bytes) = self.read_file(INDEX_NAME, usize::MAX)?;
        let index = format::read_index(&bytes)
            .ok_or_else(|| self.damaged(format!("{INDEX_NAME} fails its checksum")))?;
        self.check_owner(&index.owner)?;
        (self.owner.founders, self.committed) = (index.owner.founders.clone(), index.committed);
        if index.is_older() {
            return Err(OpenError::Older { directory: self.directory.clone() });
        }
        // A seed names no replica, so it belongs to the first that opens it.
        (self.stamp, self.index) = match index.owner.log {
            None => (Some(self.replica), IndexState::Unwritten),
            Some(_) => (index.stamp, IndexState::Current),
        };
        self.lineage = index.lineage.clone();
        Ok(index)
    }

    pub(super) fn read_segment(
        &mut self,
        number: u64,
        synced_size: u64,
        is_last: bool,
        entries: &mut BTreeMap<u64, Slot>,
    ) -> Result<(), OpenError> {
        let name = format::segment_name(number);
        let (file, bytes) =
            self.read_file(&name, if is_last { usize::MAX } else { synced_size as usize })?;
        let start = format::read_segment_start(&bytes)
            .ok_or_else(|| self.damaged(format!("{name} has no valid header")))?;
        let mut segment = Segment::new(number, file, start);
        while let Some((record, place)) = segment.read_next(&bytes) {
            match record {
                Record::Ballot(ballot) => self.ballot = ballot,
                Record::Truncate(index) => drop(entries.split_off(&index)),
                Record::ThreeWatermarks(three) => self.watermarks.merge(three.to_vec().into()),
                Record::Watermarks(watermarks) => self.watermarks.merge(watermarks),
                Record::Entry(entry) => {
                    // A log may stop before its first save.
                    if let Some(content) = entry.stamped() {
                        self.time.get_or_insert_default().reach(content.time);
                    }
                    entries.insert(entry.position.index, Slot::on_disk(&entry, place));
                }
            }
        }
        if (bytes.len() as u64) < synced_size {
            return Err(self.damaged(format!("{name} is cut off")));
        }
        if segment.size < synced_size || segment.is_marked_later(&bytes) {
            return Err(self.damaged(format!("{name} fails its checksum at byte {}", segment.size)));
        }
        self.segments.push(segment);
        Ok(())
    }

    #[cfg(feature = "planted")]
    fn is_dropped_at_hole(&mut self) -> Result<bool, OpenError> {
        let is_planted = crate::planted::has(crate::planted::Fault::DropLogAtHole);
        let Some(last) = self.segments.last().filter(|_| is_planted) else { return Ok(false) };
        let (_, bytes) = self.read_file(&format::segment_name(last.number), usize::MAX)?;
        let written = bytes.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
        let tail = bytes.get(last.size as usize..written).unwrap_or_default();
        let is_torn = tail.len() < 8 || format::body_length(tail).is_some();
        if !is_torn {
            (self.segments, self.trimmed, self.index) = (Vec::new(), None, IndexState::Unwritten);
            self.watermarks = <_>::default();
        }
        Ok(!is_torn)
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
                Some(version) if format::is_older(version) => {
                    Err(OpenError::Older { directory: self.directory.clone() })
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

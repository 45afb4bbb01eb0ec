//! Changes to the log's files. Every call blocks, and after a failure is repeated until it works.

use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;

use guildhall_host::{Disk, File};

use super::format::{self, FrameError, HEADER_BYTES, INDEX_NAME, Index, Owner, Record};
use crate::entry::{Ballot, Entry, Position, count_through};

/// Bounds what a trim has to copy, and what a start reads at once.
const SEGMENT_BYTES: u64 = 32 << 20;

pub struct Files {
    pub disk: Arc<dyn Disk>,
    pub directory: PathBuf,
    pub owner: Owner,
    pub ballot: Ballot,
    pub trimmed: Option<Position>,
    /// Oldest first. Records go to the last.
    pub segments: Vec<Segment>,
    /// Above the number of every file that the index on disk might name.
    pub next_number: u64,
    /// Whether the last segment may hold bytes beyond its `size`.
    ragged: bool,
    /// A finished segment that a failed call has yet to enter in the index.
    prepared: Option<Segment>,
}

#[derive(Clone)]
pub struct Segment {
    pub number: u64,
    pub file: Arc<dyn File>,
    /// How much is synced.
    pub size: u64,
    /// The least index ever written here, void entries included.
    pub lowest_index: u64,
}

/// Where a synced entry lies.
#[derive(Clone)]
pub struct Place {
    pub file: Arc<dyn File>,
    pub segment: u64,
    pub offset: u64,
    pub size: usize,
}

impl Segment {
    pub fn place(&self, offset: u64, size: usize) -> Place {
        Place { file: self.file.clone(), segment: self.number, offset, size }
    }
}

impl Place {
    fn bytes(&self) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.size];
        self.file.read_at(self.offset, &mut bytes).map(|()| bytes)
    }

    pub fn read(&self, position: Position) -> io::Result<Entry> {
        match format::read_frame(&self.bytes()?) {
            Ok((Record::Entry(entry), _)) if entry.position == position => Ok(entry),
            Ok(_) | Err(FrameError::Incomplete | FrameError::Corrupt) => {
                let name = format::segment_name(self.segment);
                Err(io::Error::other(format!("{name} fails its checksum at byte {}", self.offset)))
            }
        }
    }
}

impl Files {
    pub fn new(disk: Arc<dyn Disk>, directory: PathBuf, owner: Owner) -> Self {
        Self {
            disk,
            directory,
            owner,
            ballot: Ballot::spent(0),
            trimmed: None,
            segments: Vec::new(),
            next_number: 0,
            ragged: false,
            prepared: None,
        }
    }

    /// Makes durable whatever the last process left unsynced, since all that was read counts.
    pub fn settle(&mut self) -> io::Result<()> {
        self.disk.create_dir(&self.directory)?;
        self.disk.sync_dir(&self.directory)?;
        for parent in self.directory.ancestors().skip(1).take(2) {
            // The parents may be the operator's, and unreadable.
            let _ = self.disk.sync_dir(parent);
        }
        if let Some(last) = self.segments.last() {
            last.file.truncate(last.size)?;
            last.file.sync()?;
            self.sweep()?;
        }
        Ok(())
    }

    /// Writes `records` with one sync, and says where each went.
    pub fn append(&mut self, records: &[Record]) -> io::Result<Vec<Place>> {
        if self.segments.last().is_none_or(|last| last.size >= SEGMENT_BYTES) {
            self.roll()?;
        }
        let last = self.segments.last_mut().expect("a segment was just made");
        let weight = |record: &Record| if let Record::Entry(e) = record { e.weight() } else { 32 };
        let mut buffer = Vec::with_capacity(records.iter().map(weight).sum());
        let mut places = Vec::with_capacity(records.len());
        for record in records {
            let start = buffer.len();
            format::push_frame(&mut buffer, record);
            places.push(last.place(last.size + start as u64, buffer.len() - start));
        }
        // After a failed sync the kernel may have forgotten the pages, so they are written anew.
        if std::mem::replace(&mut self.ragged, true) {
            last.file.truncate(last.size)?;
        }
        last.file.append(&buffer)?;
        last.file.sync()?;
        self.ragged = false;
        last.size += buffer.len() as u64;
        for record in records {
            match record {
                Record::Ballot(ballot) => self.ballot = *ballot,
                Record::Entry(e) => last.lowest_index = last.lowest_index.min(e.position.index),
                Record::Truncate(_) => {}
            }
        }
        Ok(places)
    }

    /// Starts a new segment, unless the last is still empty.
    pub fn roll(&mut self) -> io::Result<()> {
        if self.segments.last().is_some_and(|last| last.size == HEADER_BYTES as u64) {
            return Ok(());
        }
        let segment = self.prepare(&[], u64::MAX)?;
        self.adopt([self.segments.clone(), vec![segment]].concat(), self.trimmed)
    }

    /// Lets go of every byte up to `trimmed`. `kept` are the entries after it that share a segment
    /// with the first of them. Returns their new places, if they had to move.
    pub fn trim(&mut self, trimmed: Option<Position>, kept: &[Place]) -> io::Result<Vec<Place>> {
        let first = kept.first().map(|place| place.segment);
        let later = self.segments.iter().skip_while(|segment| Some(segment.number) != first);
        let mut segments: Vec<_> = later.cloned().collect();
        let mut moved = Vec::new();
        if segments.first().is_none_or(|first| first.lowest_index < count_through(trimmed)) {
            let lowest_index = if kept.is_empty() { u64::MAX } else { count_through(trimmed) };
            let copy = self.prepare(kept, lowest_index)?;
            let mut offset = HEADER_BYTES as u64;
            for place in kept {
                moved.push(copy.place(offset, place.size));
                offset += place.size as u64;
            }
            segments.splice(..segments.len().min(1), [copy]);
        }
        self.adopt(segments, trimmed).map(|()| moved)
    }

    /// Notes the last segment's size in the index, so that cutting it shorter would show.
    pub fn pin(&mut self) -> io::Result<()> {
        self.adopt(self.segments.clone(), self.trimmed)
    }

    /// Removes the segments that the index does not name.
    pub fn sweep(&mut self) -> io::Result<()> {
        let named = |number| self.segments.iter().any(|segment| segment.number == number);
        let mut names = self.disk.list(&self.directory)?;
        names.retain(|name| format::segment_number(name).is_some_and(|number| !named(number)));
        names.iter().try_for_each(|name| self.disk.remove(&self.directory.join(name)))?;
        self.disk.sync_dir(&self.directory)
    }

    /// A durable segment with copies of `entries`, which the index does not name yet.
    fn prepare(&mut self, entries: &[Place], lowest_index: u64) -> io::Result<Segment> {
        if self.prepared.is_none() {
            let mut bytes = format::header();
            for place in entries {
                // An unreadable entry must not stop all writes. It fails its checksum when needed.
                bytes.extend(place.bytes().unwrap_or_else(|_| vec![0xFF; place.size]));
            }
            let (number, size) = (self.next_number, bytes.len() as u64);
            let file = self.write(&format::segment_name(number), &bytes)?;
            self.disk.sync_dir(&self.directory)?;
            self.next_number += 1;
            self.prepared = Some(Segment { number, file, size, lowest_index });
        }
        Ok(self.prepared.clone().expect("it was just set"))
    }

    /// Replaces the index. A crash leaves the old one or the new, each with all its segments.
    fn adopt(&mut self, segments: Vec<Segment>, trimmed: Option<Position>) -> io::Result<()> {
        let sizes = segments.iter().map(|segment| (segment.number, segment.size)).collect();
        let index = Index { owner: self.owner, ballot: self.ballot, trimmed, segments: sizes };
        let draft = format!("{INDEX_NAME}.new");
        self.write(&draft, &format::index_file(&index))?;
        self.disk.rename(&self.directory.join(draft), &self.directory.join(INDEX_NAME))?;
        self.disk.sync_dir(&self.directory)?;
        (self.segments, self.trimmed, self.prepared) = (segments, trimmed, None);
        Ok(())
    }

    fn write(&self, name: &str, bytes: &[u8]) -> io::Result<Arc<dyn File>> {
        let path = self.directory.join(name);
        let file = match self.disk.create(&path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                self.disk.remove(&path)?;
                self.disk.create(&path)?
            }
            created => created?,
        };
        file.append(bytes)?;
        file.sync().map(|()| file)
    }
}

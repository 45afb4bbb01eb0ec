//! One file of records, and how its end is kept honest.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use guildhall_host::File;

use super::format::{self, Frame, Record, SYNC_MARK_BYTES, SegmentStart};
use crate::entry::{Entry, Position};
use crate::history::History;

#[derive(Clone)]
pub struct Segment {
    pub number: u64,
    pub file: Arc<dyn File>,
    start: SegmentStart,
    /// How much is synced.
    pub size: u64,
    /// What the next record's checksum continues from.
    checksum: u32,
    pub has_records: bool,
    /// The least index ever written here, void entries included.
    pub lowest_index: u64,
    tail: Tail,
}

/// What a segment's file holds beyond its `size`.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Tail {
    Nothing,
    SyncMark,
    Unknown,
}

/// Where a synced record lies.
#[derive(Clone)]
pub struct Place {
    file: Arc<dyn File>,
    pub segment: u64,
    offset: u64,
    size: u32,
    previous_checksum: u32,
}

/// A record as the disk gave it.
pub enum Copied {
    Sound(Record),
    Spoilt { size: usize },
}

impl Segment {
    /// A segment that ends after `start`.
    pub fn new(number: u64, file: Arc<dyn File>, start: Frame<SegmentStart>) -> Self {
        Self {
            number,
            file,
            start: start.body,
            size: start.size as u64,
            checksum: start.checksum,
            has_records: false,
            lowest_index: u64::MAX,
            tail: Tail::Nothing,
        }
    }

    /// Whether records of `history` may be appended.
    pub fn takes(&self, history: Option<History>) -> bool {
        self.start.history == history
    }

    /// Moves the end past the next record in `bytes`, the whole file. `None` if none is valid.
    pub fn read_next(&mut self, bytes: &[u8]) -> Option<(Record, Place)> {
        if self.is_marked_at(bytes, self.size as usize) {
            self.size += SYNC_MARK_BYTES as u64;
        }
        let frame: Frame<Record> =
            format::read_frame(bytes.get(self.size as usize..)?, self.checksum)?;
        let place = self.advance(Some(&frame.body), frame.size, frame.checksum);
        Some((frame.body, place))
    }

    /// Whether a sync mark in `bytes` shows that more was synced than has been read.
    pub fn is_marked_later(&self, bytes: &[u8]) -> bool {
        (self.size as usize + 1..bytes.len()).any(|offset| self.is_marked_at(bytes, offset))
    }

    fn is_marked_at(&self, bytes: &[u8], offset: usize) -> bool {
        let found = bytes.get(offset..).and_then(<[u8]>::first_chunk);
        found == Some(&format::sync_mark(self.start.salt, offset as u64))
    }

    /// Writes `records` with one sync, and says where each went.
    pub fn append(&mut self, records: &[Record]) -> io::Result<Vec<Place>> {
        let weight = |record: &Record| if let Record::Entry(e) = record { e.weight() } else { 64 };
        let mut buffer = Vec::with_capacity(records.iter().map(weight).sum());
        let mut next = self.with_tail()?;
        let places = records.iter().map(|record| next.push(&mut buffer, record)).collect();
        self.write(&buffer, next)?;
        let mark = format::sync_mark(self.start.salt, self.size);
        // The sync mark may fail: the records are already safe, and the next mark covers them too.
        self.tail = if self.file.append(&mark).is_ok() { Tail::SyncMark } else { Tail::Unknown };
        Ok(places)
    }

    /// Writes `copies`, and says where each went.
    pub fn append_copies(&mut self, copies: &[Copied]) -> io::Result<Vec<Place>> {
        let (mut buffer, mut next) = (Vec::new(), self.with_tail()?);
        let copy = |copied: &Copied| match *copied {
            Copied::Sound(ref record) => next.push(&mut buffer, record),
            // A spoilt entry must not stop all writes. It fails its checksum when needed.
            Copied::Spoilt { size } => {
                buffer.resize(buffer.len() + size, 0xFF);
                next.advance(None, size, 0)
            }
        };
        let places = copies.iter().map(copy).collect();
        self.write(&buffer, next).map(|()| places)
    }

    /// Makes `size` the whole file's, as the index is about to say.
    pub fn flush(&mut self) -> io::Result<()> {
        let next = self.with_tail()?;
        if next.size == self.size { Ok(()) } else { self.write(&[], next) }
    }

    /// Cuts the file to its synced size.
    pub fn cut(&mut self) -> io::Result<()> {
        self.tail = Tail::Unknown;
        self.file.truncate(self.size).map(|()| self.tail = Tail::Nothing)
    }

    /// This segment as the next sync would leave it.
    fn with_tail(&mut self) -> io::Result<Self> {
        if self.tail == Tail::Unknown {
            self.cut()?;
        }
        let marked = if self.tail == Tail::SyncMark { SYNC_MARK_BYTES as u64 } else { 0 };
        Ok(Self { size: self.size + marked, tail: Tail::Nothing, ..self.clone() })
    }

    /// Appends and syncs `bytes`, which makes this segment `next`.
    fn write(&mut self, bytes: &[u8], next: Self) -> io::Result<()> {
        let written = self.file.append(bytes).and_then(|()| self.file.sync());
        match written {
            Ok(()) => *self = next,
            // After a failed sync the kernel may show pages that it will never write, and the next
            // process would take them for saved. A cut that fails is repeated before any write.
            Err(_) => drop(self.cut()),
        }
        written
    }

    fn push(&mut self, buffer: &mut Vec<u8>, record: &Record) -> Place {
        let start = buffer.len();
        let checksum = format::push_frame(buffer, self.checksum, record);
        self.advance(Some(record), buffer.len() - start, checksum)
    }

    fn advance(&mut self, record: Option<&Record>, size: usize, checksum: u32) -> Place {
        let place = Place {
            file: self.file.clone(),
            segment: self.number,
            offset: self.size,
            size: size as u32,
            previous_checksum: self.checksum,
        };
        self.size += size as u64;
        self.checksum = checksum;
        self.has_records = true;
        if let Some(Record::Entry(entry)) = record {
            self.lowest_index = self.lowest_index.min(entry.position.index);
        }
        place
    }
}

impl Place {
    pub fn read(&self, position: Position) -> io::Result<Entry> {
        match self.record()? {
            Record::Entry(entry) if entry.position == position => Ok(entry),
            _ => Err(self.damage()),
        }
    }

    pub fn record(&self) -> io::Result<Record> {
        match self.copy()? {
            Copied::Sound(record) => Ok(record),
            Copied::Spoilt { .. } => Err(self.damage()),
        }
    }

    /// Fails only if the disk does not give the bytes, which may be sound.
    pub fn copy(&self) -> io::Result<Copied> {
        let mut bytes = vec![0; self.size as usize];
        let frame = match self.file.read_at(self.offset, &mut bytes) {
            Ok(()) => format::read_frame(&bytes, self.previous_checksum),
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => None,
            Err(error) => {
                let name = format::segment_name(self.segment);
                return Err(io::Error::other(format!("cannot read {name}: {error}")));
            }
        };
        Ok(frame.map_or(Copied::Spoilt { size: bytes.len() }, |frame| Copied::Sound(frame.body)))
    }

    fn damage(&self) -> io::Error {
        let name = format::segment_name(self.segment);
        io::Error::other(format!("{name} fails its checksum at byte {}", self.offset))
    }
}

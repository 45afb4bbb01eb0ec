//! The bytes of the log's files.
//!
//! ```text
//! header  = "guildwal" version:u32 crc:u32
//! index   = header frame(Index) "replaced"?
//! segment = header frame(salt:u64 history) (frame(Record) | sync_mark)*
//! frame   = length:u32 crc(length):u32 body crc(body):u32 0xA5
//! sync_mark = salt:u64 offset:u64
//! ```
//!
//! A power cut may leave anything past the synced end, so the log says where that was: a sync mark
//! is written after each sync. A bad frame before a mark is damage. With none after it, it is part
//! of a write that was cut short. The salt is random, so no command can hold a mark.
//!
//! In a segment each body's checksum continues from the one before, so a stale page cannot pass
//! for the next record.
//!
//! Each segment repeats the name of the history, so that it outlasts a damaged index.

pub mod older;

use std::collections::BTreeSet;

use guildhall_host::{FileId, ServerKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::entry::{Ballot, Entry, Position};
use crate::history::{History, Lineage};
use crate::membership::Extensions;
use crate::time::SavedTime;
use crate::watermarks::{Watermark, Watermarks};

pub const VERSION: u32 = 4;
pub const HEADER_BYTES: usize = 16;
/// Enough of a segment for [`read_segment_start`].
pub const SEGMENT_START_BYTES_MAX: usize = 64;
pub const SYNC_MARK_BYTES: usize = 16;
pub const INDEX_NAME: &str = "wal.index";
/// Appended to an index that has been replaced, and lives on as a hard link.
pub const REPLACED: &[u8] = b"replaced";
const MAGIC: &[u8; 8] = b"guildwal";
const FRAME_END: u8 = 0xA5;

/// A frame of a segment.
#[derive(Clone, Serialize, Deserialize)]
pub enum Record {
    Ballot(Ballot),
    Entry(Entry),
    /// The entries from this index on are void.
    Truncate(u64),
    /// As format 3 wrote them.
    ThreeWatermarks([Watermark; 3]),
    Watermarks(Watermarks),
}

/// The one frame of the index file, which says what else should be there.
#[derive(Serialize, Deserialize)]
pub struct Index {
    pub owner: Owner,
    /// Stands unless a segment holds a ballot.
    pub ballot: Ballot,
    pub trimmed: Option<Position>,
    /// Each segment's number and synced size, oldest first. Only the last may have grown since.
    pub segments: Vec<(u64, u64)>,
    /// The replica whose own data this is. `None` while an empty directory is being filled.
    pub stamp: Option<u8>,
    pub time: Option<SavedTime>,
    pub lineage: Lineage,
    pub original: Original,
    /// The only one that there should be.
    pub tally: Option<FileId>,
    /// That of this replica's own watermark.
    pub generation: u32,
    /// A segment may hold higher ones.
    pub watermarks: Watermarks,
    /// The newest entry with a membership that is known to be committed.
    pub committed: Option<Position>,
    pub extensions: Extensions,
}

/// How to tell the files that a replica wrote from a copy of them, which may be old.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Original {
    /// They are a seed, which is made to be copied.
    Unknown,
    /// Each index is a new file, and so is each copy of one. A tool that copies only what differs may
    /// leave the index in place, and put back a shorter last segment.
    Is { index: FileId, last_segment: Option<FileId> },
    /// They were found to be a copy and have not caught up since, or a later index replaced this one.
    Elsewhere,
}

/// What precedes a segment's records.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SegmentStart {
    pub salt: u64,
    pub history: Option<History>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// The server and the log's number. A seeded log has neither until a replica writes to it.
    pub log: Option<(ServerKey, u8)>,
    /// The voters until an entry names others.
    pub founders: BTreeSet<usize>,
}

impl Owner {
    pub fn admits(&self, opener: &Self) -> bool {
        self.log.is_none() || self.log == opener.log
    }
}

pub struct Frame<T> {
    pub body: T,
    pub size: usize,
    pub checksum: u32,
}

pub fn segment_name(number: u64) -> String {
    format!("{number:016x}.wal")
}

pub fn segment_number(name: &str) -> Option<u64> {
    u64::from_str_radix(name.strip_suffix(".wal")?, 16).ok()
}

pub fn index_file(index: &Index) -> Vec<u8> {
    let mut bytes = header();
    push_frame(&mut bytes, 0, index);
    bytes
}

pub fn read_index(file: &[u8]) -> Option<Index> {
    let mut index: Index = match (version(file)?, &file[HEADER_BYTES..]) {
        (3, rest) => older::read_index_of_format_3(rest)?,
        (_, rest) => read_frame(rest, 0)?.body,
    };
    if file.ends_with(REPLACED) {
        index.original = Original::Elsewhere;
    }
    Some(index)
}

impl Index {
    /// Whether it holds data from before 0.4.0 that no later release has compared with its fellows'.
    pub fn is_older(&self) -> bool {
        self.lineage.history == Some(History::default())
    }
}

/// Whether only an upgrade reads files of that version.
pub fn is_older(version: u32) -> bool {
    version < 3
}

pub fn empty_segment(salt: u64, history: Option<History>) -> Vec<u8> {
    let mut bytes = header();
    push_frame(&mut bytes, 0, &SegmentStart { salt, history });
    bytes
}

pub fn read_segment_start(file: &[u8]) -> Option<Frame<SegmentStart>> {
    let frame: Frame<_> = version(file).and_then(|_| read_frame(&file[HEADER_BYTES..], 0))?;
    Some(Frame { size: HEADER_BYTES + frame.size, ..frame })
}

/// Says that all before `offset`, where it stands, was synced.
pub fn sync_mark(salt: u64, offset: u64) -> [u8; SYNC_MARK_BYTES] {
    (u128::from(offset) << 64 | u128::from(salt)).to_le_bytes()
}

fn header() -> Vec<u8> {
    let mut bytes = [&MAGIC[..], &VERSION.to_le_bytes()].concat();
    bytes.extend(checksum(&bytes));
    bytes
}

/// The version in a file's header, if that is intact.
pub fn version(file: &[u8]) -> Option<u32> {
    let (checked, crc) = file.get(..HEADER_BYTES)?.split_last_chunk()?;
    let version = checked.strip_prefix(MAGIC)?.try_into().ok()?;
    (checksum(checked) == *crc).then_some(u32::from_le_bytes(version))
}

/// Returns the body's checksum, which continues from `previous`.
pub fn push_frame(buffer: &mut Vec<u8>, previous: u32, body: &impl Serialize) -> u32 {
    let start = buffer.len();
    buffer.extend([0; 8]);
    bcs::serialize_into(&mut *buffer, body).expect("records are far below the encoding's limits");
    let length = ((buffer.len() - start - 8) as u32).to_le_bytes();
    buffer[start..start + 8].copy_from_slice(&[length, checksum(&length)].concat());
    let body_checksum = checksum_after(previous, &buffer[start + 8..]);
    buffer.extend(body_checksum.to_le_bytes());
    buffer.push(FRAME_END);
    body_checksum
}

/// The first frame of `bytes`, if it is whole and follows the one with the checksum `previous`.
pub fn read_frame<T: DeserializeOwned>(bytes: &[u8], previous: u32) -> Option<Frame<T>> {
    let length = body_length(bytes)?;
    let (body, end) = bytes.get(8..length + 13)?.split_at(length);
    let checksum = checksum_after(previous, body);
    if end[..4] != checksum.to_le_bytes() || end[4] != FRAME_END {
        return None;
    }
    Some(Frame { body: bcs::from_bytes(body).ok()?, size: length + 13, checksum })
}

/// The length that the first frame of `bytes` claims, if that is intact.
pub fn body_length(bytes: &[u8]) -> Option<usize> {
    let (length, rest) = bytes.split_first_chunk::<4>()?;
    rest.starts_with(&checksum(length)).then_some(u32::from_le_bytes(*length) as usize)
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    crc32fast::hash(bytes).to_le_bytes()
}

fn checksum_after(previous: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(previous);
    hasher.update(bytes);
    hasher.finalize()
}

//! The bytes of the log's files.
//!
//! ```text
//! file  = "guildwal" version:u32 crc:u32 frame*
//! frame = length:u32 crc(length):u32 body crc(body):u32 0xA5
//! ```
//!
//! A write that was cut short leaves a file that ends early or in zeros. A whole frame ends in a
//! byte that is not zero, and its length has a checksum of its own, so one flipped bit can never
//! pass for that.

use guildhall_host::ServerKey;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::entry::{Ballot, Entry, Position};

pub const VERSION: u32 = 1;
pub const HEADER_BYTES: usize = 16;
pub const INDEX_NAME: &str = "wal.index";
const MAGIC: &[u8; 8] = b"guildwal";
const FRAME_END: u8 = 0xA5;

/// A frame of a segment.
#[derive(Clone, Serialize, Deserialize)]
pub enum Record {
    Ballot(Ballot),
    Entry(Entry),
    /// The entries from this index on are void.
    Truncate(u64),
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
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// The server and the log's number. A seeded log has neither until a replica writes to it.
    pub log: Option<(ServerKey, u8)>,
    pub replicas: u8,
}

impl Owner {
    pub fn admits(self, opener: Self) -> bool {
        self.replicas == opener.replicas && (self.log.is_none() || self.log == opener.log)
    }
}

pub enum FrameError {
    Incomplete,
    Corrupt,
}

pub fn segment_name(number: u64) -> String {
    format!("{number:016x}.wal")
}

pub fn segment_number(name: &str) -> Option<u64> {
    u64::from_str_radix(name.strip_suffix(".wal")?, 16).ok()
}

pub fn index_file(index: &Index) -> Vec<u8> {
    let mut bytes = header();
    push_frame(&mut bytes, index);
    bytes
}

pub fn header() -> Vec<u8> {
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

pub fn push_frame(buffer: &mut Vec<u8>, body: &impl Serialize) {
    let start = buffer.len();
    buffer.extend([0; 8]);
    bcs::serialize_into(&mut *buffer, body).expect("records are far below the encoding's limits");
    let length = ((buffer.len() - start - 8) as u32).to_le_bytes();
    buffer[start..start + 8].copy_from_slice(&[length, checksum(&length)].concat());
    buffer.extend(checksum(&buffer[start + 8..]));
    buffer.push(FRAME_END);
}

/// The first frame of `bytes`, and its size.
pub fn read_frame<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, usize), FrameError> {
    let (length, rest) = bytes.split_first_chunk::<4>().ok_or(FrameError::Incomplete)?;
    let (length_crc, rest) = rest.split_first_chunk::<4>().ok_or(FrameError::Incomplete)?;
    if checksum(length) != *length_crc {
        return Err(FrameError::Corrupt);
    }
    let length = u32::from_le_bytes(*length) as usize;
    let (body, end) = rest.get(..length + 5).ok_or(FrameError::Incomplete)?.split_at(length);
    if end[..4] != checksum(body) || end[4] != FRAME_END {
        return Err(FrameError::Corrupt);
    }
    Ok((bcs::from_bytes(body).map_err(|_| FrameError::Corrupt)?, length + 13))
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    crc32fast::hash(bytes).to_le_bytes()
}

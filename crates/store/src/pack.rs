//! The format of a pack: a table of keys and lengths, then each value followed by its CRC-32.
//!
//! The table comes first so that a file that is cut off loses only the values past the cut.

use std::io::{self, BufWriter, ErrorKind, Write};

use bytes::Bytes;
use guildhall_host::{File, is_device_error};
use serde::{Deserialize, Serialize};

use crate::{Key, Life, Space, StoreError, envelope};

const MAGIC: &envelope::Magic = b"GHPACKED";
const WRITE_BUFFER_BYTES: usize = 1 << 20;

/// What a value takes in a pack beyond its own length and its line in the table.
pub const CHECKSUM_BYTES: u32 = 4;

/// Names a pack: a serial number, with the life of its values in the lowest and the highest bit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PackId(u64);

impl PackId {
    pub fn new(number: u64, life: Life) -> Self {
        let is_apart = matches!(life, Life::Apart | Life::Second);
        Self(u64::from(is_apart) << 63 | number << 1 | u64::from(life.is_sealed()))
    }

    pub fn number(self) -> u64 {
        self.0 << 1 >> 2
    }

    pub fn life(self) -> Life {
        match (self.0 >> 63, self.0 & 1) {
            (1, 1) => Life::Apart,
            (1, _) => Life::Second,
            (_, 1) => Life::Sealed,
            _ => Life::Changing,
        }
    }

    pub fn file_name(self) -> String {
        let life = match self.life() {
            Life::Changing => "changing",
            Life::Sealed => "sealed",
            Life::Apart => "apart",
            Life::Second => "second",
        };
        format!("{:012}-{life}.pack", self.number())
    }

    /// The pack that a file name stands for, unless the file is someone else's.
    pub fn from_file_name(name: &str) -> Option<Self> {
        let number = name.split_once('-')?.0.parse().ok()?;
        let candidates = Life::ALL.map(|life| Self::new(number, life));
        candidates.into_iter().find(|id| id.file_name() == name)
    }
}

/// Where one copy of a value lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub pack: PackId,
    pub offset: u32,
    pub length: u32,
}

impl Place {
    /// The length with the checksum, which is never zero.
    pub fn stored_bytes(self) -> u32 {
        self.length + CHECKSUM_BYTES
    }

    /// The offset of the next value.
    pub fn end(self) -> u32 {
        self.offset + self.stored_bytes()
    }
}

/// The sizes of a pack's two parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub table_bytes: u32,
    pub values_bytes: u32,
}

/// A pack that is complete on disk.
pub struct Written {
    pub id: PackId,
    pub shape: Shape,
    /// Sorted by key.
    pub entries: Vec<(Key, Place)>,
}

#[derive(Serialize, Deserialize)]
struct Table {
    id: PackId,
    runs: Vec<Run>,
}

/// Values with consecutive keys.
#[derive(Serialize, Deserialize)]
struct Run {
    space: Space,
    first_index: u64,
    lengths: Vec<u32>,
}

impl Table {
    fn new(id: PackId, lengths: &[(Key, u32)]) -> Self {
        let runs = lengths
            .chunk_by(|(a, _), (b, _)| a.space == b.space && a.index + 1 == b.index)
            .map(|run| Run {
                space: run[0].0.space,
                first_index: run[0].0.index,
                lengths: run.iter().map(|(_, length)| *length).collect(),
            })
            .collect();
        Self { id, runs }
    }

    /// `None` if a number overflows.
    fn entries(&self, table_bytes: u32) -> Option<Vec<(Key, Place)>> {
        let mut entries = Vec::new();
        let mut offset = table_bytes;
        for run in &self.runs {
            for (step, &length) in (0..).zip(&run.lengths) {
                let key = Key { space: run.space, index: run.first_index.checked_add(step)? };
                entries.push((key, Place { pack: self.id, offset, length }));
                offset = offset.checked_add(length)?.checked_add(CHECKSUM_BYTES)?;
            }
        }
        Some(entries)
    }
}

/// Covers the key and the pack too, so sound bytes in the wrong place do not pass.
fn checksum(pack: PackId, key: Key, value: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    for part in [&pack.0.to_le_bytes()[..], &key.space, &key.index.to_le_bytes(), value] {
        hasher.update(part);
    }
    hasher.finalize()
}

struct Appender<'a>(&'a dyn File);

impl Write for Appender<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.append(bytes).map(|()| bytes.len()).map_err(|error| match error.kind() {
            // `write_all` would repeat the append, although a part of it may be in the file.
            ErrorKind::Interrupted => io::Error::other(error),
            _ => error,
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Fills the empty `file` and syncs it. `lengths` is sorted by key, and `values` yields a value
/// for each of its lines. `None` stands for a spoilt value, and is stored so that it stays one.
pub fn write(
    file: &dyn File,
    id: PackId,
    lengths: &[(Key, u32)],
    values: impl Iterator<Item = Option<Bytes>>,
) -> io::Result<Written> {
    let table = Table::new(id, lengths);
    let table_frame = envelope::encode(MAGIC, &table)?;
    let table_bytes = u32::try_from(table_frame.len()).map_err(io::Error::other)?;
    let entries = table.entries(table_bytes).ok_or(ErrorKind::FileTooLarge)?;
    let values_bytes = entries.iter().map(|(_, place)| place.stored_bytes()).sum();

    let mut output = BufWriter::with_capacity(WRITE_BUFFER_BYTES, Appender(file));
    output.write_all(&table_frame)?;
    for (&(key, length), value) in lengths.iter().zip(values) {
        let (value, spoiler) = match value {
            Some(value) => (value, 0),
            None => (vec![0; length as usize].into(), u32::MAX),
        };
        output.write_all(&value)?;
        output.write_all(&(checksum(id, key, &value) ^ spoiler).to_le_bytes())?;
    }
    output.flush()?;
    file.sync()?;
    Ok(Written { id, shape: Shape { table_bytes, values_bytes }, entries })
}

/// `None` if the file ends too early.
fn read_range(file: &dyn File, offset: u32, length: u32) -> io::Result<Option<Vec<u8>>> {
    let mut bytes = vec![0; length as usize];
    match file.read_at(offset.into(), &mut bytes) {
        Ok(()) => Ok(Some(bytes)),
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
        Err(error) => Err(error),
    }
}

/// Every value in the pack, live or dead, sorted by key.
pub fn read_table(
    file: &dyn File,
    id: PackId,
    shape: Shape,
) -> Result<Vec<(Key, Place)>, StoreError> {
    let name = id.file_name();
    let frame = read_range(file, 0, shape.table_bytes)?.unwrap_or_default();
    let table: Table = envelope::decode(MAGIC, &frame, &name)?;
    table
        .entries(shape.table_bytes)
        .filter(|entries| {
            let values_bytes: u32 = entries.iter().map(|(_, place)| place.stored_bytes()).sum();
            table.id == id && values_bytes == shape.values_bytes
        })
        .ok_or_else(|| {
            StoreError::Damaged(format!("{name} is not the pack that the manifest lists"))
        })
}

/// The keys in a pack whose shape is not known. It has none if its table was cut short.
pub fn read_keys(file: &dyn File) -> io::Result<Vec<Key>> {
    let size = u32::try_from(file.size()?).unwrap_or(u32::MAX);
    let table =
        envelope::decode_first::<Table>(MAGIC, &read_range(file, 0, size)?.unwrap_or_default());
    Ok(table.and_then(|table| table.entries(0)).into_iter().flatten().map(|(key, _)| key).collect())
}

/// What the disk gave for a value.
pub enum Found {
    Sound(Bytes),
    /// Its bytes were read, and are wrong or cut off.
    Spoilt,
    /// The disk did not give its bytes, which may be sound.
    Unreadable,
}

impl Found {
    pub fn sound(self) -> Option<Bytes> {
        if let Self::Sound(value) = self { Some(value) } else { None }
    }
}

pub fn find_value(file: &dyn File, key: Key, place: Place) -> io::Result<Found> {
    let read = || read_range(file, place.offset, place.stored_bytes());
    let bytes = match read().or_else(|_| read()) {
        // As a mere error, a bad sector would never be repaired.
        Err(error) if is_device_error(&error) => return Ok(Found::Unreadable),
        other => other?,
    };
    let value = bytes.and_then(|bytes| unwrap_value(key, place, bytes.into()));
    Ok(value.map_or(Found::Spoilt, Found::Sound))
}

/// The value at `place`, or `None` if it is damaged.
pub fn read_value(file: &dyn File, key: Key, place: Place) -> io::Result<Option<Bytes>> {
    find_value(file, key, place).map(Found::sound)
}

/// Reads values that lie end to end in one go. `None` if that fails for any of them.
pub fn read_adjacent(file: &dyn File, entries: &[(Key, Place)]) -> Option<Vec<Bytes>> {
    let (start, end) = (entries.first()?.1.offset, entries.last()?.1.end());
    let mut bytes = Bytes::from(read_range(file, start, end - start).ok()??);
    let values = entries.iter().map(|&(key, place)| {
        unwrap_value(key, place, bytes.split_to(place.stored_bytes() as usize))
    });
    values.collect()
}

fn unwrap_value(key: Key, place: Place, mut stored: Bytes) -> Option<Bytes> {
    let value = stored.split_to(place.length as usize);
    (stored[..] == checksum(place.pack, key, &value).to_le_bytes()).then_some(value)
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;

    const DEVICE_ERROR: i32 = 5;

    /// A file of `bytes` whose first reads fail with these error numbers.
    struct Failing {
        bytes: Vec<u8>,
        errors: Mutex<Vec<i32>>,
    }

    impl File for Failing {
        fn id(&self) -> io::Result<guildhall_host::FileId> {
            Err(ErrorKind::Unsupported.into())
        }

        fn stat(&self) -> io::Result<guildhall_host::FileStat> {
            Err(ErrorKind::Unsupported.into())
        }

        fn read_at(&self, _: u64, buffer: &mut [u8]) -> io::Result<()> {
            buffer.copy_from_slice(&self.bytes);
            self.errors.lock().pop().map_or(Ok(()), |code| Err(io::Error::from_raw_os_error(code)))
        }
        fn size(&self) -> io::Result<u64> {
            Ok(self.bytes.len() as u64)
        }
        fn append(&self, _: &[u8]) -> io::Result<()> {
            Err(ErrorKind::Unsupported.into())
        }
        fn truncate(&self, _: u64) -> io::Result<()> {
            Err(ErrorKind::Unsupported.into())
        }
        fn sync(&self) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn only_a_lasting_device_error_counts_as_damage() {
        const OUT_OF_MEMORY: i32 = 12;
        let key = Key { space: [1; 16], index: 0 };
        let place = Place { pack: PackId::new(0, Life::Sealed), offset: 0, length: 4 };
        let read = |errors: &[i32]| {
            let bytes = [*b"text", checksum(place.pack, key, b"text").to_le_bytes()].concat();
            read_value(&Failing { bytes, errors: errors.to_vec().into() }, key, place)
        };
        assert_eq!(read(&[DEVICE_ERROR]).unwrap().unwrap(), "text");
        assert_eq!(read(&[DEVICE_ERROR; 2]).unwrap(), None);
        assert!(read(&[OUT_OF_MEMORY; 2]).is_err());
    }
}

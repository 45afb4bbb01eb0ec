//! The log's files in formats 1 and 2, as they differ from [today's](crate::wal::format).
//!
//! Neither names a history. Format 1 has no stamp, saved time, salt or sync mark, and each of its
//! checksums starts at 0.

use crate::entry::Mark;
use crate::wal::format::older::of_format_2;
use crate::wal::format::{
    self, HEADER_BYTES, Index, Record, SYNC_MARK_BYTES, read_frame, sync_mark,
};

/// One of format 1 belongs to the `replica` that has it.
pub fn read_index(file: &[u8], replica: u8) -> Option<Index> {
    match (format::version(file)?, &file[HEADER_BYTES..]) {
        (1, rest) => Some(of_format_2((read_frame(rest, 0)?.body, Some(replica), None))),
        (2, rest) => Some(of_format_2(read_frame(rest, 0)?.body)),
        _ => format::read_index(file),
    }
}

/// The records of a segment. `None` if they end before `synced_size`, or before a sync mark.
pub fn read_segment(file: &[u8], synced_size: usize) -> Option<Vec<Record>> {
    let (salt, mut size, mut checksum) = match format::version(file)? {
        1 => (None, HEADER_BYTES, 0),
        2 => read_frame(&file[HEADER_BYTES..], 0)
            .map(|it| (Some(it.body), HEADER_BYTES + it.size, it.checksum))?,
        _ => {
            format::read_segment_start(file).map(|it| (Some(it.body.salt), it.size, it.checksum))?
        }
    };
    let is_marked =
        |at: usize| salt.is_some_and(|salt| file[at..].starts_with(&sync_mark(salt, at as u64)));
    let mut records = Vec::new();
    loop {
        size += if is_marked(size) { SYNC_MARK_BYTES } else { 0 };
        let Some(frame) = read_frame(&file[size..], checksum) else { break };
        records.push(frame.body);
        (size, checksum) = (size + frame.size, salt.map_or(0, |_| frame.checksum));
    }
    (size >= synced_size && !(size..file.len()).any(is_marked)).then_some(records)
}

/// A checkpoint's mark, and whether it is of an earlier format.
pub fn read_mark(bytes: &[u8]) -> Option<(Mark, bool)> {
    match bytes.split_first()? {
        (1, mark) => {
            let (position, time) = bcs::from_bytes(mark).ok()?;
            Some((Mark { position, time, ..Mark::default() }, true))
        }
        (2, mark) => {
            let (position, time, loss_term) = bcs::from_bytes(mark).ok()?;
            Some((Mark { position, time, loss_term, membership: None }, true))
        }
        _ => Some((Mark::decode(bytes)?.0, false)),
    }
}

//! The index of earlier formats, whose logs have one replica or three, and no membership.

use guildhall_host::{FileId, ServerKey};

use super::{Index, Original, Owner, read_frame};
use crate::entry::{Ballot, Position};
use crate::history::{History, Lineage};
use crate::time::SavedTime;
use crate::watermarks::{Watermark, Watermarks};

/// The server, the log, and how many replicas it has.
type OldOwner = (Option<(ServerKey, u8)>, u8);
type IndexFormat1 = (OldOwner, Ballot, Option<Position>, Vec<(u64, u64)>);
type IndexFormat2 = (IndexFormat1, Option<u8>, Option<SavedTime>);
type IndexFormat3 = (IndexFormat2, Lineage, Original, Option<FileId>, u32, [Watermark; 3]);

/// Reads what follows the header.
pub fn read_index_of_format_3(rest: &[u8]) -> Option<Index> {
    let (first, lineage, original, tally, generation, watermarks): IndexFormat3 =
        read_frame(rest, 0)?.body;
    let watermarks = watermarks.to_vec().into();
    Some(Index { lineage, original, tally, generation, watermarks, ..of_format_2(first) })
}

pub fn of_format_2(
    (((log, replicas), ballot, trimmed, segments), stamp, time): IndexFormat2,
) -> Index {
    Index {
        owner: Owner { log, founders: (0..usize::from(replicas)).collect() },
        ballot,
        trimmed,
        segments,
        stamp,
        time,
        lineage: Lineage::of(History::default()),
        original: Original::Unknown,
        tally: None,
        generation: 0,
        watermarks: Watermarks::default(),
        committed: None,
        extensions: <_>::default(),
    }
}

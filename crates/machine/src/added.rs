//! The tables of later sets of commands, as one table of bytes.
//!
//! Checkpoints, refills, backups and digests carry it as it is. So a new table needs no new format,
//! and a release that does not know one still keeps it.

use bytes::Bytes;
use imbl::OrdMap;

/// Each key begins with its table's tag. No value is empty.
pub type AddedRows = OrdMap<Bytes, Bytes>;

/// The tags. They are stored, so a new one goes at the end.
#[repr(u8)]
pub(crate) enum Table {
    Sleepers = 1,
    SleepersFootprint,
    Beginning,
    UntoldJoins,
    UntoldCount,
    ErasedCircles,
    LeaseAuthorities,
}

/// What makes `new` of `old`. A row that has gone is empty.
pub(crate) fn changes(old: &AddedRows, new: &AddedRows) -> AddedRows {
    crate::diff(old, new)
        .map(|(key, _, new)| (key.clone(), new.cloned().unwrap_or_default()))
        .collect()
}

/// Undoes [`changes`].
pub(crate) fn changed(mut old: AddedRows, changes: &AddedRows) -> AddedRows {
    for (key, value) in changes {
        if value.is_empty() {
            old.remove(key)
        } else {
            old.insert(key.clone(), value.clone())
        };
    }
    old
}

//! Tells the files that a replica last wrote from copies of them, which may be old.

use std::io;

use super::files::Files;
use super::format::{INDEX_NAME, Index, Original};
use super::tally::Tally;

impl Files {
    /// Finds out whether the files that were read are other than those that `index` names.
    pub fn examine(&mut self, index: &Index) -> io::Result<()> {
        let file = self.disk.open(&self.directory.join(INDEX_NAME))?;
        let (own, others): (Vec<_>, Vec<_>) = Tally::all(&*self.disk, &self.directory)?
            .into_iter()
            .partition(|found| index.tally.is_none_or(|named| named.is_same(found.id)));
        self.tally = own.first().copied();
        self.copy_sign = match index.original {
            Original::Is { index, last_segment } => {
                let found = self.segments.last().map(|last| last.file.id()).transpose()?;
                let mut ids = [(index, file.id()?)].into_iter().chain(last_segment.zip(found));
                match ids.find(|(named, found)| !named.is_same(*found)) {
                    Some((named, found)) if named.inode != found.inode => {
                        Some("a file has another inode number")
                    }
                    Some(_) => Some("a file has another time of birth"),
                    None => (!others.is_empty()).then_some("a `wal.writes-N` is not its index's"),
                }
            }
            Original::Elsewhere => Some("its index is marked so"),
            Original::Unknown => None,
        };
        self.is_copy = self.copy_sign.is_some();
        #[cfg(feature = "planted")]
        if crate::planted::has(crate::planted::Fault::TrustCopies) {
            self.is_copy = false;
        }
        Ok(())
    }
}

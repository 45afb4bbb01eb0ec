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
        self.is_copy = match index.original {
            Original::Is { index, last_segment } => {
                let found = self.segments.last().map(|last| last.file.id()).transpose()?;
                !index.is_same(file.id()?)
                    || last_segment.zip(found).is_some_and(|(named, found)| !named.is_same(found))
                    || !others.is_empty()
            }
            Original::Elsewhere => true,
            Original::Unknown => false,
        };
        #[cfg(feature = "planted")]
        if crate::planted::has(crate::planted::Fault::TrustCopies) {
            self.is_copy = false;
        }
        Ok(())
    }
}

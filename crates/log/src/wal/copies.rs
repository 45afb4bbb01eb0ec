//! Tells the files that a replica last wrote from copies of them, which may be old.

use std::io;

use guildhall_host::File;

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
            // A seed is made to be copied.
            Original::Unknown => {
                index.owner.log.is_some() && (is_born_late(&*file, index)? || self.is_all_new()?)
            }
        };
        #[cfg(feature = "planted")]
        if crate::planted::has(crate::planted::Fault::TrustCopies) {
            self.is_copy = false;
        }
        Ok(())
    }

    /// Whether the directory was made after the last second that the log knows. An original is older
    /// than that, unless it was refilled or moved under 0.1.0, and has had no entry since.
    fn is_all_new(&self) -> io::Result<bool> {
        let last = self.time.as_ref().map_or(0, |saved| saved.time).max(self.reached.time);
        let born = self.disk.born(&self.directory)?;
        Ok(last > 0 && born.is_some_and(|born| born.as_secs() > last.into()))
    }
}

/// Whether `file` was made after its contents. An earlier release wrote each index as a new file too.
/// Some tools give a copy its original's time of change, and otherwise the saved time may show it.
fn is_born_late(file: &dyn File, index: &Index) -> io::Result<bool> {
    let Some(born) = file.id()?.born else { return Ok(false) };
    Ok(file.stat()?.modified.is_some_and(|modified| modified < born)
        || index.time.as_ref().is_some_and(|saved| saved.is_stale_at(born)))
}

//! Ties a separate sealed directory to one store. Every call blocks.
//!
//! A refilled store holds the same history as the one that it replaced, and numbers its packs from 0
//! again. So both of its directories have an empty file that is named for when it was made.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::time::Duration;

use guildhall_host::Disk;
use guildhall_store::{PackStore, StoreError};

const PREFIX: &str = "made-";

pub struct Pair<'a> {
    pub disk: &'a dyn Disk,
    /// The main one, and the sealed one.
    pub directories: &'a [PathBuf; 2],
}

impl Pair<'_> {
    fn list(&self, index: usize) -> io::Result<Vec<String>> {
        match self.disk.list(&self.directories[index]) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            listed => listed,
        }
    }

    fn marks(&self, index: usize) -> io::Result<BTreeSet<String>> {
        Ok(self.list(index)?.into_iter().filter(|name| name.starts_with(PREFIX)).collect())
    }

    /// Fails if the sealed directory has another store's packs, which `store` would remove.
    pub fn check(&self, store: &PackStore) -> Result<(), StoreError> {
        if store.has_sealed_strays()? && !self.marks(1)?.is_subset(&self.marks(0)?) {
            let fault = "the sealed directory belongs with another data directory";
            return Err(StoreError::Damaged(fault.into()));
        }
        Ok(())
    }

    /// For a store that has been set aside, so that the next gets a mark of its own.
    pub fn part(&self) -> io::Result<()> {
        [1, 0].into_iter().try_for_each(|index| self.keep_only(index, None))
    }

    /// For a store that has opened. `now` names it, unless it has a mark.
    pub fn tie(&self, now: Duration) -> io::Result<()> {
        if self.directories[0] == self.directories[1] {
            return Ok(());
        }
        let mark = self.marks(0)?.pop_last();
        let mark = mark.unwrap_or_else(|| format!("{PREFIX}{}", now.as_nanos()));
        [0, 1].into_iter().try_for_each(|index| self.keep_only(index, Some(&mark)))
    }

    fn keep_only(&self, index: usize, mark: Option<&String>) -> io::Result<()> {
        let (directory, marks) = (&self.directories[index], self.marks(index)?);
        if marks.iter().eq(mark) {
            return Ok(());
        }
        for other in marks.iter().filter(|other| Some(*other) != mark) {
            self.disk.remove(&directory.join(other))?;
        }
        if let Some(mark) = mark.filter(|mark| !marks.contains(*mark)) {
            self.disk.create(&directory.join(mark))?;
        }
        self.disk.sync_dir(directory)
    }
}

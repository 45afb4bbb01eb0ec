//! The work on a store's files that no caller waits for, so that nobody else would learn of its failure.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};

use guildhall_host::Duties;
use guildhall_store::StoreError;
use parking_lot::Mutex;

/// The chores whose last try failed by the disk's fault. Each must be tried again until it works.
pub struct Chores(Mutex<BTreeSet<&'static str>>, Duties);

impl Chores {
    /// Every failure goes to `duties` too, whoever's fault it is.
    pub fn new(duties: Duties) -> Self {
        Self(Mutex::default(), duties)
    }

    /// Notes how a try ended. Returns whether the disk failed it. One that is only full did not.
    pub fn note(&self, chore: &'static str, error: Option<&io::Error>) -> bool {
        self.1.note(chore, error);
        self.note_disk(chore, error)
    }

    fn note_disk(&self, chore: &'static str, error: Option<&io::Error>) -> bool {
        let fails = error.is_some_and(|it| it.kind() != ErrorKind::StorageFull);
        let failing = &mut *self.0.lock();
        let had_failed = if fails { !failing.insert(chore) } else { failing.remove(chore) };
        if let Some(error) = error.filter(|_| !had_failed) {
            tracing::warn!(%error, "cannot {chore}");
        }
        fails
    }

    /// As [`Self::note`]. A damaged value is left to its repair, which tells whose fault it is.
    pub fn note_store<T>(&self, chore: &'static str, result: &Result<T, StoreError>) -> bool {
        self.1.note(chore, result.as_ref().err());
        let error = match result {
            Ok(_) => None,
            Err(StoreError::Io(source) | StoreError::Unreadable { source, .. }) => Some(source),
            Err(error) => {
                tracing::warn!(%error, "cannot {chore}");
                None
            }
        };
        self.note_disk(chore, error)
    }

    pub fn any_fails(&self) -> bool {
        !self.0.lock().is_empty()
    }
}

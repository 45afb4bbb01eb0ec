//! A file that exists while a checkpoint folds and saves the runs of copies that a start put off.
//!
//! A start that finds it knows that those copies may be more than the memory holds, and gives them up.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use guildhall_host::Disk;

#[derive(Default)]
pub struct FoldMark {
    file: Option<(Arc<dyn Disk>, PathBuf)>,
    was_left: AtomicBool,
    exists: AtomicBool,
}

impl FoldMark {
    /// Blocks.
    pub fn open(disk: Arc<dyn Disk>, path: PathBuf) -> Self {
        let exists = disk.open(&path).is_ok();
        Self { file: Some((disk, path)), was_left: exists.into(), exists: exists.into() }
    }

    /// Whether the last process left it, and its copies have not been given up yet.
    pub fn was_left(&self) -> bool {
        self.was_left.load(Ordering::Relaxed)
    }

    pub fn note_given_up(&self) {
        self.was_left.store(false, Ordering::Relaxed);
    }

    /// Blocks. It need only outlast the process, and a disk that fails must not fail the checkpoint for it.
    pub fn set(&self, exists: bool) {
        let Some((disk, path)) = &self.file else { return };
        if self.exists.swap(exists, Ordering::Relaxed) != exists
            && let Err(error) = if exists { disk.create(path).map(drop) } else { disk.remove(path) }
        {
            tracing::warn!(%error, "cannot note whether a copy is being folded");
        }
    }
}

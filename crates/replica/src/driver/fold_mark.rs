//! A file that exists while a checkpoint folds and saves the [runs that a start put off](super::deferred).
//!
//! A start that finds it knows that those copies may be more than the memory holds, and gives them up.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use guildhall_flow::UPKEEP_PERIOD;
use guildhall_host::Disk;
use guildhall_log::Unavailable;
use guildhall_machine::{Command, TargetStep};

use crate::Shard;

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

/// Drops the copies that the last process did not live to save. Their sources still have them.
pub async fn give_up_fatal_copies(shard: Shard) {
    while shard.state.fold_mark.was_left() {
        shard.until_confirmed().await;
        match give_up(&shard).await {
            Ok(()) => shard.state.fold_mark.was_left.store(false, Ordering::Relaxed),
            Err(_) => tokio::time::sleep(UPKEEP_PERIOD).await,
        }
    }
}

async fn give_up(shard: &Shard) -> Result<(), Unavailable> {
    let view = shard.view();
    for copy in view.unfolded_commits.keys().filter_map(|id| view.groups.get(id)) {
        let (tenure, attempt) = (copy.id(), copy.tenure.arrival);
        tracing::warn!(group = %tenure.group, "dropping a copy: the process ended while saving it");
        let step = TargetStep::Discard { even_ready: false };
        shard.propose(&Command::Target { tenure, attempt, step }).await?;
    }
    Ok(())
}

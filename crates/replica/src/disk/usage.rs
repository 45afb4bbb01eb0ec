//! How much of a log waits for a checkpoint.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use tokio::sync::Notify;

/// A low replica measures again after this much has been applied.
const STEP_BYTES: u64 = 1 << 20;

/// What one log's machine has applied and stored, in bytes of commands since the start.
#[derive(Default)]
pub struct Usage {
    applied_bytes: AtomicU64,
    pub(crate) saved_bytes: AtomicU64,
    /// What the tenures' own commits take until they are stored.
    pub(crate) authored_bytes: AtomicU64,
    pub(crate) unsaved: super::Unsaved,
    pub(crate) is_failing: AtomicBool,
    pub(crate) sits_out: AtomicBool,
    pub(crate) changed: Notify,
}

impl Usage {
    pub fn applied_bytes(&self) -> u64 {
        self.applied_bytes.load(Ordering::Relaxed)
    }

    pub fn note_applied(&self, bytes: usize) {
        let before = self.applied_bytes.fetch_add(bytes as u64, Ordering::Relaxed);
        if before % STEP_BYTES + bytes as u64 >= STEP_BYTES {
            self.changed.notify_one();
        }
    }

    /// A checkpoint has ended. It began at `applied_bytes`.
    pub fn note_checkpoint(&self, applied_bytes: u64, is_saved: bool) {
        if is_saved {
            self.saved_bytes.store(applied_bytes, Ordering::Relaxed);
        }
        self.is_failing.store(!is_saved, Ordering::Relaxed);
        self.changed.notify_one();
    }

    /// Whether the replica has left its logs to the other two, and so must fetch nothing.
    pub fn sits_out(&self) -> bool {
        self.sits_out.load(Ordering::Relaxed)
    }
}

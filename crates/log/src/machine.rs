//! What a log drives.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;

use crate::history::History;

/// What a machine does when so many voters start together that their disks may have gone back unnoticed:
/// a *restart*.
pub trait Restarts: Send + Sync {
    /// How this replica's process has begun, in this history.
    fn origin(&self, history: History) -> crate::Origin;

    /// The command that records the restart of `term`. It may be applied more than once, and late.
    /// The log has switched on `set`.
    fn command(&self, history: History, term: u64, set: u32) -> Bytes;
}

/// A deterministic state machine. Its methods never block: slow work is in the futures and
/// closures that they return, which run while commands keep being applied.
pub trait Machine: Send + 'static {
    /// What a command's proposer learns.
    type Outcome: Send + 'static;
    /// A peer's state, fetched but not yet installed.
    type Staged: Send + 'static;

    /// The mark of the checkpoint that this machine was opened from.
    fn opened_mark(&self) -> Option<Vec<u8>>;

    /// The format of a logged command, if only a later release can apply it.
    fn newer_format(_command: &[u8]) -> Option<u32> {
        None
    }

    /// Applies a committed command. A proposal may be applied more than once.
    /// `time` is in Unix seconds, is the same on every replica, and never falls.
    fn apply(&mut self, time: u32, command: Bytes) -> Self::Outcome;

    /// As [`Self::apply`], for a command from before this replica's start, whose outcome nobody awaits.
    fn replay(&mut self, time: u32, command: Bytes) {
        self.apply(time, command);
    }

    /// Commands that were acknowledged after this point may have been lost, because too few
    /// voters had data of their own. Called at the same position on every replica, and before
    /// anything more is published. `revision` is 2, or less if an earlier release recorded the loss.
    fn apply_loss(&mut self, revision: u64);

    /// `None` if it need not hear that the disks may have gone back.
    fn restarts(&self) -> Option<Arc<dyn Restarts>> {
        None
    }

    /// Shows readers all that was applied. Called before any proposer or reader is woken.
    fn publish(&mut self);

    /// Whether a checkpoint is due. Asked after applying, and about once a second.
    fn wants_checkpoint(&self) -> bool;

    /// Whether so much is unsaved that the next entries must wait until a checkpoint has been saved.
    fn awaits_checkpoint(&self) -> bool {
        false
    }

    /// Whether a command since the last saved checkpoint calls for text to leave the log's files.
    /// The trim after the next checkpoint then waits only briefly for a follower's refill.
    fn awaits_erasure(&self) -> bool {
        false
    }

    /// Captures the state now, and saves it durably together with `mark`, the log's own record
    /// of how far it had applied. One checkpoint runs at a time.
    fn checkpoint(&mut self, mark: Vec<u8>) -> BoxFuture<'static, io::Result<()>>;

    /// The last checkpoint succeeded, so what it saved may leave memory.
    fn checkpoint_saved(&mut self);

    /// Captures a description of the state now, from which a peer can fetch the rest.
    fn manifest(&self) -> Box<dyn FnOnce() -> Bytes + Send>;

    /// Fetches what this replica lacks of `manifest` from replica `from`. This may take minutes,
    /// may fail or be dropped, and changes nothing that readers see.
    fn fetch(&self, manifest: Bytes, from: usize) -> BoxFuture<'static, io::Result<Self::Staged>>;

    /// Replaces the state. Never called while a checkpoint runs. It is durable only once the
    /// next checkpoint has been saved.
    fn install(&mut self, staged: Self::Staged);
}

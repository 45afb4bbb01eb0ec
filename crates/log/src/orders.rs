//! What other tasks can have the applier do, between two entries.

use std::any::Any;
use std::io;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::sync::oneshot;

use crate::entry::{Mark, Position};

/// A machine's `Staged`.
pub type Staged = Box<dyn Any + Send>;
type BuildManifest = Box<dyn FnOnce() -> Bytes + Send>;

pub enum Order {
    /// Save all that is applied.
    Checkpoint(oneshot::Sender<Mark>),
    Manifest(oneshot::Sender<(Mark, BuildManifest)>),
    /// The state that a manifest of this position describes, from this replica.
    Fetch(
        (Option<Position>, Bytes),
        usize,
        oneshot::Sender<BoxFuture<'static, io::Result<Staged>>>,
    ),
    /// Replace the state, and save it.
    Install(Mark, Staged, oneshot::Sender<()>),
    /// Finish the running checkpoint, and drop the machine.
    Stop(oneshot::Sender<()>),
}

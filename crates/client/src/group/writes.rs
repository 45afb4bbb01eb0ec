//! The user's writes that are on their way.

use std::sync::{Arc, Weak};

use futures::future::RemoteHandle;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::Error;
use crate::group::queue::Queue;
use crate::outgoing::Items;

#[derive(Default)]
pub(crate) struct Writes {
    /// Those whose callers wait for a verdict.
    pub ordered: Weak<Mutex<Queue>>,
    pub outbox: Items,
    /// With the outbox's task, once it is in use.
    pub sending: Option<(Arc<Sending>, RemoteHandle<()>)>,
}

/// What an outbox's task and its users tell each other.
#[derive(Default)]
pub(crate) struct Sending {
    pub wake: Notify,
    pub problem: watch::Sender<Option<Error>>,
}

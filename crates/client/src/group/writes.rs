//! The user's writes that are on their way, and the record of all.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use futures::future::RemoteHandle;
use guildhall_protocol::{Hash, StreamId};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::Error;
use crate::group::queue::Queue;
use crate::record::{Erased, Record};

#[derive(Default)]
pub(crate) struct Writes {
    /// Those whose callers wait for a verdict.
    pub ordered: Weak<Mutex<Queue>>,
    pub record: Record,
    pub erased: Erased,
    /// See [`crate::Group::accept_missing`].
    pub accepted_missing: std::collections::BTreeSet<StreamId>,
    /// The reader's breaks at the last review's snapshot.
    pub reviewed: Option<u64>,
    /// How far each lost write has been searched for: after how many breaks, where, and up to which position.
    pub searched: BTreeMap<Hash, (u64, StreamId, u64)>,
    /// With the outbox's task, once it is in use.
    pub sending: Option<(Arc<Sending>, RemoteHandle<()>)>,
}

/// What an outbox's task and its users tell each other.
#[derive(Default)]
pub(crate) struct Sending {
    pub wake: Notify,
    pub problem: watch::Sender<Option<Error>>,
}

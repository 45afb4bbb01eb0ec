//! The batches that wait at a leader for its next [round](crate::rounds).

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use crate::entry::CommandBatch;

/// A batch, and whom to tell once it is committed.
pub type Waiting = (Arc<CommandBatch>, oneshot::Sender<()>);

#[derive(Default)]
pub struct NextRound {
    /// Bounded by the batches that each replica may have in flight.
    waiting: Mutex<Vec<Waiting>>,
    arrived: Notify,
}

impl NextRound {
    /// Waits until `batch` is committed. `None` unless this replica leads.
    pub async fn commit(&self, batch: Arc<CommandBatch>) -> Option<()> {
        let (sender, committed) = oneshot::channel();
        self.waiting.lock().push((batch, sender));
        self.arrived.notify_one();
        committed.await.ok()
    }

    /// Waits until there are any.
    pub async fn take(&self) -> Vec<Waiting> {
        while self.waiting.lock().is_empty() {
            self.arrived.notified().await;
        }
        std::mem::take(&mut self.waiting.lock())
    }
}

//! The batches that wait at a leader for its next [round](crate::rounds).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use crate::entry::CommandBatch;

/// A replica is expected on each [beat](crate::beat) for this long after it came on one.
const EXPECTED_FOR: Duration = Duration::from_millis(40);

/// A batch, and whom to tell once it is committed.
pub type Waiting = (Arc<CommandBatch>, oneshot::Sender<()>);

/// Whether a command or a batch may wait for others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Leaves {
    AtOnce,
    OnBeat,
}

#[derive(Default)]
pub struct NextRound {
    state: Mutex<State>,
    arrived: Notify,
}

#[derive(Default)]
struct State {
    /// Bounded by the batches that each replica may have in flight.
    waiting: Vec<Waiting>,
    is_urgent: bool,
    /// When a batch of each origin last came on a beat.
    on_beat: BTreeMap<u64, Instant>,
}

impl NextRound {
    /// Waits until `batch` is committed. `None` unless this replica leads.
    pub async fn commit(&self, batch: Arc<CommandBatch>, leaves: Leaves) -> Option<()> {
        let (sender, committed) = oneshot::channel();
        {
            let state = &mut *self.state.lock();
            match leaves {
                Leaves::AtOnce => state.is_urgent = true,
                Leaves::OnBeat => drop(state.on_beat.insert(batch.origin, Instant::now())),
            }
            state.on_beat.retain(|_, at| at.elapsed() < EXPECTED_FOR);
            state.waiting.push((batch, sender));
        }
        self.arrived.notify_one();
        committed.await.ok()
    }

    /// Waits until there are any. Those that came on a beat wait for the others that are expected on
    /// it, until `patience` ends.
    pub async fn take<F: Future>(&self, patience: impl FnOnce() -> F) -> Vec<Waiting> {
        self.until(|state| !state.waiting.is_empty()).await;
        tokio::select! {
            biased;
            () = self.until(|it| it.is_urgent || it.waiting.len() >= it.on_beat.len()) => {}
            _ = async { patience().await } => {}
        }
        let state = &mut *self.state.lock();
        state.is_urgent = false;
        std::mem::take(&mut state.waiting)
    }

    async fn until(&self, holds: impl Fn(&State) -> bool) {
        while !holds(&self.state.lock()) {
            self.arrived.notified().await;
        }
    }
}

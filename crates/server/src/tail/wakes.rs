//! Wakes each client's tail once for all the batches of a tick.
//!
//! Those batches come from different tasks and replicas, over some milliseconds. Waking a reader
//! costs more than sending it another frame, since nothing of its connection is in the cache.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use super::hub::Listener;

/// Readers are woken once no batch has come for this long,
const QUIET: Duration = Duration::from_millis(3);
/// or the first has waited this long for each of them,
const WAIT_PER_READER: Duration = Duration::from_micros(400);
/// or this long in all.
const WAIT_MAX: Duration = Duration::from_millis(20);

struct Pending {
    listeners: BTreeMap<u64, Arc<Listener>>,
    first: Instant,
    last: Instant,
}

impl Pending {
    fn due(&self) -> Instant {
        let wait = (WAIT_PER_READER * self.listeners.len() as u32).min(WAIT_MAX);
        (self.last + QUIET).min(self.first + wait)
    }
}

/// Shared by all groups of a replica, or a reader's wait would count the readers of the hidden
/// circles of their own.
#[derive(Default)]
pub struct Wakes {
    pending: Mutex<Option<Pending>>,
    listeners_made: AtomicU64,
}

impl Wakes {
    pub(super) fn number_listener(&self) -> u64 {
        self.listeners_made.fetch_add(1, Ordering::Relaxed)
    }

    pub(super) fn soon<'a>(self: &Arc<Self>, listeners: impl Iterator<Item = &'a Arc<Listener>>) {
        let mut listeners = listeners.peekable();
        if listeners.peek().is_none() {
            return;
        }
        let (now, mut pending) = (Instant::now(), self.pending.lock());
        let pending = pending.get_or_insert_with(|| {
            tokio::spawn(self.clone().wake_when_due());
            Pending { listeners: BTreeMap::new(), first: now, last: now }
        });
        pending.last = now;
        for listener in listeners {
            pending.listeners.entry(listener.number).or_insert_with(|| listener.clone());
        }
    }

    async fn wake_when_due(self: Arc<Self>) {
        let pending = loop {
            let due = {
                let mut pending = self.pending.lock();
                match pending.as_ref().map(Pending::due).filter(|due| *due > Instant::now()) {
                    Some(due) => due,
                    None => break pending.take(),
                }
            };
            sleep_until(due).await;
        };
        pending.iter().flat_map(|it| it.listeners.values()).for_each(|listener| listener.wake());
    }
}

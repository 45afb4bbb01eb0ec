//! A [`Window`] that tasks wait at.

use std::sync::Arc;

use futures::channel::oneshot;
use parking_lot::Mutex;

use crate::{Admitted, Flow, Room, Window};

/// See [`Window`].
#[derive(Clone)]
pub struct Turns<K: Ord + Clone>(Arc<Mutex<Window<K, oneshot::Sender<()>>>>);

/// Places in the window, or a wait for them, until it is dropped.
pub struct Turn<K: Ord + Clone> {
    turns: Turns<K>,
    cost: u32,
    /// Where it waits, unless it is known to have started.
    queued: Option<(Flow<K>, u64)>,
}

impl<K: Ord + Clone> Turns<K> {
    /// Equal keys, each served in order. See [`Room`].
    pub fn new(places: usize, waiting_max: usize, waiting_per_key_max: usize) -> Self {
        let (in_order_max, keys_in_order_max) = (usize::MAX, usize::MAX);
        let room = Room::for_crowds(places, waiting_max, waiting_per_key_max);
        Self::with_room(Room { in_order_max, keys_in_order_max, ..room })
    }

    /// A window with every place free.
    pub fn with_room(room: Room) -> Self {
        Self(Arc::new(Mutex::new(Window::new(room))))
    }

    /// Whether no turn or clone of it is left.
    pub fn is_unused(&self) -> bool {
        Arc::strong_count(&self.0) == 1
    }

    /// Waits for a place. `None`, at once, if too many are waiting. Safe to cancel.
    pub async fn take(&self, key: K) -> Option<Turn<K>> {
        self.take_in(|| Flow::of(key), 1).await
    }

    /// As [`Self::take`], for `cost` places. `flow` is asked only if the job must wait.
    pub async fn take_in(&self, flow: impl FnOnce() -> Flow<K>, cost: u32) -> Option<Turn<K>> {
        let turn = |queued| Turn { turns: self.clone(), cost, queued };
        if self.0.lock().try_admit(cost) {
            return Some(turn(None));
        }
        let (flow, (sender, started)) = (flow(), oneshot::channel());
        let admitted = self.0.lock().admit(&flow, cost, || sender);
        let mut turn = match admitted {
            Admitted::Now => return Some(turn(None)),
            Admitted::Queued(number) => turn(Some((flow, number))),
            Admitted::Refused => return None,
        };
        started.await.ok()?;
        turn.queued = None;
        Some(turn)
    }
}

impl<K: Ord + Clone> Drop for Turn<K> {
    fn drop(&mut self) {
        let mut window = self.turns.0.lock();
        if self.queued.take().and_then(|(flow, number)| window.cancel(&flow, number)).is_none() {
            window.release(self.cost);
        }
        // A waiter that is going at this moment finds itself started, and releases its places.
        while let Some((_, waiter)) = window.start_next() {
            let _ = waiter.send(());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn waiters_who_have_gone_hold_neither_a_place_nor_room_to_wait() {
        let turns = Turns::new(1, 2, 2);
        let first = turns.take(0).now_or_never().unwrap();
        (0..100_000).for_each(|_| assert!(turns.take(0).now_or_never().is_none()));
        let [mut late, mut last] = [0, 0].map(|key| Box::pin(turns.take(key)));
        assert!((&mut late).now_or_never().is_none() && (&mut last).now_or_never().is_none());
        drop((first, late));
        assert!(last.now_or_never().unwrap().is_some());
        assert!(turns.is_unused());
    }
}

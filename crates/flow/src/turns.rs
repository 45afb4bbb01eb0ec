//! A [`Window`] that tasks wait at.

use std::sync::Arc;

use futures::channel::oneshot;
use parking_lot::Mutex;

use crate::{Admitted, Window};

type Shared<K> = Arc<Mutex<Window<K, oneshot::Sender<Turn<K>>>>>;

/// See [`Window`].
pub struct Turns<K: Ord + Clone>(Shared<K>);

/// A place, until it is dropped.
pub struct Turn<K: Ord + Clone>(Option<Shared<K>>);

impl<K: Ord + Clone> Turns<K> {
    /// See [`Window::new`].
    pub fn new(places: usize, waiting_max: usize, waiting_per_key_max: usize) -> Self {
        Self(Arc::new(Mutex::new(Window::new(places, waiting_max, waiting_per_key_max))))
    }

    /// Waits for a place. `None`, at once, if too many are waiting. Safe to cancel.
    pub async fn take(&self, key: K) -> Option<Turn<K>> {
        let mut receiver = None;
        let admitted = self.0.lock().admit(key, || {
            let (sender, turn) = oneshot::channel();
            receiver = Some(turn);
            sender
        });
        match admitted {
            Admitted::Now => Some(Turn(Some(self.0.clone()))),
            Admitted::Queued | Admitted::Refused => receiver?.await.ok(),
        }
    }
}

impl<K: Ord + Clone> Drop for Turn<K> {
    fn drop(&mut self) {
        let Some(window) = self.0.take() else { return };
        // A loop, because any number of waiters may have gone, and each would recurse.
        while let Some(waiter) = { window.lock().release() } {
            match waiter.send(Self(Some(window.clone()))) {
                Ok(()) => return,
                Err(mut unclaimed) => unclaimed.0 = None,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_place_passes_over_any_number_of_waiters_who_have_gone() {
        let turns = Turns::new(1, 1 << 20, 1 << 20);
        let first = turns.take(0).now_or_never().unwrap();
        (0..100_000).for_each(|_| assert!(turns.take(0).now_or_never().is_none()));
        let mut last = Box::pin(turns.take(0));
        assert!((&mut last).now_or_never().is_none());
        drop(first);
        assert!(last.now_or_never().unwrap().is_some());
    }
}

//! The tails of one mode that wait for one stream. A batch costs nothing for those that it does not wake.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::listener::{Listener, Waker};

/// See the module.
#[derive(Default)]
pub(crate) struct Waiters {
    /// A tail before this position is due a frame.
    due: AtomicU64,
    /// By position, and the number of their listener.
    asleep: Mutex<BTreeMap<(u64, u64), Arc<Waker>>>,
}

impl Waiters {
    pub fn due(&self) -> u64 {
        self.due.load(Ordering::Acquire)
    }

    /// Wakes those before `due`.
    pub fn raise(&self, due: u64, wake: impl FnMut(Arc<Waker>)) {
        if self.due.fetch_max(due, Ordering::AcqRel) < due {
            let woken = {
                let mut asleep = self.asleep.lock();
                let rest = asleep.split_off(&(due, 0));
                std::mem::replace(&mut *asleep, rest)
            };
            woken.into_values().for_each(wake);
        }
    }

    /// Moves `listener` from where it waited, if anywhere, to where it is to wait, if anywhere.
    /// It must then look at [`Self::due`] again.
    pub fn shift(&self, listener: &Listener, from: Option<u64>, to: Option<u64>) {
        let mut asleep = self.asleep.lock();
        from.and_then(|position| asleep.remove(&(position, listener.number)));
        asleep.extend(to.map(|position| ((position, listener.number), listener.waker.clone())));
    }
}

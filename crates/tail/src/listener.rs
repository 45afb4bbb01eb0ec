//! The parts of a reader that others write to and wake.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use guildhall_protocol::{Attestation, Card, PublicKey, Signed};
use guildhall_trunk::Ending;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::Access;

/// Wakes one response: a tail, or a trunk with all its groups.
#[derive(Default)]
pub(crate) struct Waker {
    pub woken: Notify,
    pub is_trunk: bool,
    /// The fan-out has it in a list, and will wake it.
    pub is_due: AtomicBool,
    /// The first tick in which it may be woken again.
    pub rests_until: AtomicU64,
}

/// One response's presence in one hub.
pub(crate) struct Listener {
    pub number: u64,
    pub waker: Arc<Waker>,
    /// Something has happened in this hub since the reader last looked.
    pub is_stirred: AtomicBool,
    pub inbox: Mutex<Inbox>,
}

#[derive(Default)]
pub(crate) struct Inbox {
    /// Readers whose access may have changed. `None` is for the source to say.
    pub access: BTreeMap<PublicKey, Option<Access>>,
    pub successor: Option<Signed<Card>>,
    /// For a tail: its user is asked to have the authority sign this.
    pub check: Option<Attestation>,
    /// Set once, after the last batch.
    pub ending: Option<Ending>,
}

impl Listener {
    pub fn wake_now(&self) {
        self.is_stirred.store(true, Ordering::Release);
        self.waker.woken.notify_one();
    }
}

//! The parts of a reader that others write to and wake.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering, fence};

use guildhall_protocol::{Attestation, Hash, PublicKey, StreamId, TailMode};
use guildhall_trunk::{Ending, Grant};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// All that one user may read, by the word of one tenure.
#[derive(Clone, Debug)]
pub struct Access {
    /// The tenure. Its word is good only for what it signs itself.
    pub tenure: u32,
    /// One for each of the user's streams.
    pub grants: Vec<Grant>,
    /// A digest of the user's offers, if they have any.
    pub offers: Option<Hash>,
}

/// Wakes one response: a tail, or a trunk with all its groups.
#[derive(Default)]
pub(crate) struct Waker {
    pub woken: Notify,
    /// A tail's. A trunk has none.
    pub mode: Option<TailMode>,
    /// The fan-out has it in a list, and will wake it.
    pub is_due: AtomicBool,
    /// The stream that last woke it has had joins lately, and more should not wait behind its crowd.
    pub gives_way: AtomicBool,
    /// Any number, from which follows the beat that its ticks begin with.
    pub phase: u64,
    /// The first beat in which it may be woken again.
    pub rests_until: AtomicU64,
}

impl Waker {
    pub fn is_trunk(&self) -> bool {
        self.mode.is_none()
    }

    /// Wakes a reader that was due.
    pub fn wake(&self, rests_until: u64) {
        self.rests_until.store(rests_until, Ordering::Relaxed);
        self.is_due.store(false, Ordering::Release);
        fence(Ordering::SeqCst);
        self.woken.notify_one();
    }
}

/// One response's presence in one hub.
pub(crate) struct Listener {
    pub number: u64,
    pub waker: Arc<Waker>,
    /// Something has happened in this hub since the reader last looked.
    pub has_changed: AtomicBool,
    pub inbox: Mutex<Inbox>,
}

#[derive(Default)]
pub(crate) struct Inbox {
    /// Readers whose access may have changed. `None` is for the source to say.
    pub access: BTreeMap<PublicKey, Option<Access>>,
    /// At an authority: readers who are out of the group, and so of its channels, each with the
    /// commit that removed them. They hear of it before any later commit is in a feed.
    pub removed: BTreeMap<PublicKey, u64>,
    /// For a tail: its user is asked to have the authority sign this.
    pub check: Option<Attestation>,
    /// For a tail: the streams that it still reads.
    pub streams: Vec<StreamId>,
    /// The feed of one of them has its user's removal, so nothing is to be held back.
    pub is_hastened: bool,
    /// Set once, after the last batch.
    pub ending: Option<Ending>,
}

impl Listener {
    pub fn wake_now(&self) {
        self.has_changed.store(true, Ordering::Release);
        self.waker.woken.notify_one();
    }
}

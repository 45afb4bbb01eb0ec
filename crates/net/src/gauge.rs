//! How much a connection can send without waiting for its peer, and how much has crossed it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use parking_lot::Mutex;

use crate::demand::FIRST_WINDOW_BYTES;
use crate::tcp::{Descriptor, Sending};

/// A read this small may be only a pong, which shows nothing of the process behind the transport.
const CONTROL_BYTES_MAX: usize = 128;

/// Shared by a connection's session and whoever chooses among connections.
#[derive(Default)]
pub(crate) struct Gauge {
    /// Set only while the socket is open, and only for one that the kernel can be asked about.
    socket: Mutex<Option<Descriptor>>,
    /// Handed to HTTP/2, and not yet to the kernel.
    queued: AtomicUsize,
    /// Read and written.
    moved: AtomicU64,
    /// All that the peer had acknowledged at the last look.
    looked: AtomicU64,
    /// See [`Self::count_acknowledged`].
    acknowledged: AtomicU64,
    /// Read, pongs included.
    heard: AtomicU64,
    /// See [`guildhall_host::Net::progress`].
    progress: Arc<AtomicU64>,
}

/// A connection's state of sending, in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Window {
    /// What it sends in a round trip.
    pub size: i64,
    /// What it would send at once. Below zero, that much is waiting.
    pub room: i64,
}

impl Window {
    /// Of a connection that the kernel says nothing about.
    const OPEN: Self = Self { size: i32::MAX as i64, room: i32::MAX as i64 };

    /// Round trips until `bytes` more would have left, in 256ths.
    pub fn wait_for(self, bytes: usize) -> i64 {
        (bytes as i64 - self.room).max(0) * 256 / self.size.max(1)
    }
}

impl Gauge {
    pub fn new(progress: Arc<AtomicU64>) -> Self {
        Self { progress, ..Self::default() }
    }

    /// The caller must clear the socket before it closes it.
    pub fn set_socket(&self, socket: Option<Descriptor>) {
        *self.socket.lock() = socket;
    }

    fn sending(&self) -> Option<Sending> {
        self.socket.lock().as_ref().and_then(Descriptor::sending)
    }

    pub fn window(&self) -> Window {
        let Some(Sending { window, room, .. }) = self.sending() else { return Window::OPEN };
        Window { size: window, room: room - self.queued.load(Relaxed) as i64 }
    }

    pub fn first_window(&self) -> f64 {
        self.sending().map_or(FIRST_WINDOW_BYTES, |it| it.first_window as f64)
    }

    pub fn handed(&self, bytes: usize) {
        self.queued.fetch_add(bytes, Relaxed);
    }

    pub fn wrote(&self, bytes: usize) {
        let _ = self.queued.fetch_update(Relaxed, Relaxed, |all| Some(all.saturating_sub(bytes)));
        self.moved.fetch_add(bytes as u64, Relaxed);
    }

    /// Nothing is left to write, so what is still counted belonged to cancelled calls.
    pub fn drained(&self) {
        self.queued.store(0, Relaxed);
    }

    pub fn read(&self, bytes: usize) {
        self.heard.fetch_add(bytes as u64, Relaxed);
        self.moved.fetch_add(bytes as u64, Relaxed);
        if bytes > CONTROL_BYTES_MAX {
            self.progress.fetch_add(bytes as u64, Relaxed);
        }
    }

    pub fn moved(&self) -> u64 {
        self.moved.load(Relaxed)
    }

    pub fn heard(&self) -> u64 {
        self.heard.load(Relaxed)
    }

    /// What the peer has acknowledged just before the looks that found a backlog. Without a backlog
    /// an acknowledgement means little: the kernel of a frozen process sends those too. Nor do older
    /// ones count once there is a backlog, since a cut makes one.
    pub fn count_acknowledged(&self) -> u64 {
        let new = self.sending().map_or(0, |it| {
            let before = self.looked.fetch_max(it.acknowledged, Relaxed);
            if it.has_backlog { it.acknowledged.saturating_sub(before) } else { 0 }
        });
        self.progress.fetch_add(new, Relaxed);
        self.acknowledged.fetch_add(new, Relaxed) + new
    }

    /// Changes with any sign of the peer's host. `None` if the kernel cannot be asked.
    pub fn signs(&self) -> Option<u64> {
        self.sending().map(|it| it.acknowledged + it.received)
    }

    /// Whether the peer's host has acknowledged all that was sent, as far as is known.
    pub fn is_delivered(&self) -> bool {
        self.sending().is_none_or(|it| it.is_delivered)
    }
}

//! What a listener holds for callers who have yet to take it.
//!
//! A charge stays with the bytes themselves, so it outlasts the call that made them: HTTP/2 keeps
//! what it was handed for as long as its peer does not read.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// About what HTTP/2 keeps of a stream until its last frame has left.
pub(crate) const STREAM_BYTES: usize = 1 << 10;

/// The charges of all connections.
#[derive(Debug)]
pub(crate) struct Unsent {
    bytes: AtomicUsize,
    /// A charge has taken them past their limit.
    pub is_over: Notify,
    epoch: Instant,
}

impl Default for Unsent {
    fn default() -> Self {
        Self { bytes: 0.into(), is_over: Notify::new(), epoch: Instant::now() }
    }
}

impl Unsent {
    fn now_ms(&self) -> u128 {
        self.epoch.elapsed().as_millis()
    }
}

/// The charges of one connection. The default counts nothing, as for a fellow replica.
#[derive(Clone, Debug, Default)]
pub(crate) struct Account(Option<Arc<Book>>);

#[derive(Debug)]
struct Book {
    all: Arc<Unsent>,
    limit: usize,
    /// The bytes, and the sum of the times at which each of them was charged.
    sums: Mutex<(usize, u128)>,
}

/// Counts until it is dropped.
pub(crate) struct Charge {
    account: Account,
    bytes: usize,
    since_ms: u128,
}

impl Account {
    /// `limit` is for `all` together.
    pub fn new(all: Arc<Unsent>, limit: usize) -> Self {
        Self(Some(Arc::new(Book { all, limit, sums: Mutex::default() })))
    }

    /// A charge of nothing yet.
    pub fn open(&self) -> Charge {
        let since_ms = self.0.as_ref().map_or(0, |book| book.all.now_ms());
        Charge { account: self.clone(), bytes: 0, since_ms }
    }

    /// The same bytes, which are charged until the last of them is let go.
    pub fn hold(&self, bytes: Bytes) -> Bytes {
        struct Held(Bytes, Charge);
        impl AsRef<[u8]> for Held {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        if self.0.is_none() || bytes.is_empty() {
            return bytes;
        }
        let mut held = Held(bytes, self.open());
        held.1.set(held.0.len() + STREAM_BYTES);
        Bytes::from_owner(held)
    }

    /// The milliseconds that its bytes have waited, added up, and how many bytes they are. A caller
    /// who reads has only young ones, however many.
    pub fn backlog(&self) -> (u128, usize) {
        let Some(book) = &self.0 else { return (0, 0) };
        let (bytes, charged_ms) = *book.sums.lock();
        (bytes as u128 * book.all.now_ms() - charged_ms, bytes)
    }
}

impl Charge {
    pub fn set(&mut self, bytes: usize) {
        let Some(book) = self.account.0.as_ref().filter(|_| bytes != self.bytes) else { return };
        let before = std::mem::replace(&mut self.bytes, bytes);
        {
            let (sum, charged_ms) = &mut *book.sums.lock();
            *sum = *sum - before + bytes;
            *charged_ms =
                *charged_ms - before as u128 * self.since_ms + bytes as u128 * self.since_ms;
        }
        if bytes < before {
            book.all.bytes.fetch_sub(before - bytes, Relaxed);
        } else if book.all.bytes.fetch_add(bytes - before, Relaxed) + (bytes - before) > book.limit
        {
            book.all.is_over.notify_one();
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(0);
    }
}

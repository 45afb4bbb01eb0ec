//! What a listener holds for callers who have yet to take it.
//!
//! A charge stays with the bytes themselves, so it outlasts the call that made them: HTTP/2 keeps
//! what it was handed for as long as its peer does not read.
//!
//! A byte's age is the number of bytes of responses that were handed over after it. So a burst makes
//! nobody older than its own first bytes, and a pause of this process changes no rank.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::tcp::Descriptor;

/// About what HTTP/2 keeps of a stream until its last frame has left.
pub(crate) const STREAM_BYTES: usize = 1 << 10;

/// A connection has a backlog while it holds more. Only then is the kernel asked what it delivers.
const BACKLOG_BYTES_MIN: usize = 16 << 10;
/// Every caller is taken to have read so many bytes and this part of the rest, since a new one has
/// had no time to.
const PRESUMED_BYTES: f64 = 4096.0;
const PRESUMED_PART: f64 = 1.0 / 32.0;

/// The charges of all connections.
#[derive(Debug, Default)]
pub(crate) struct Unsent {
    bytes: AtomicUsize,
    /// A charge has taken them past their limit.
    pub is_over: Notify,
    /// Of all responses so far, which is the clock that ages are told by.
    handed_bytes: AtomicU64,
}

/// The charges of one connection. The default counts nothing, as for a fellow replica.
#[derive(Clone, Debug, Default)]
pub(crate) struct Account(Option<Arc<Book>>);

#[derive(Debug)]
struct Book {
    all: Arc<Unsent>,
    limit: usize,
    /// It may outlive the socket, and then tells of another. Nobody ranks a closed connection.
    socket: Option<Descriptor>,
    sums: Mutex<Sums>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Sums {
    bytes: usize,
    /// The sum of the times at which each of them was charged.
    charged_at: u128,
    /// When the backlog began, and what the caller's host had acknowledged by then.
    backlog: Option<(u64, u64)>,
}

impl Book {
    fn acknowledged(&self) -> u64 {
        self.socket.as_ref().and_then(Descriptor::sending).map_or(0, |it| it.acknowledged)
    }
}

/// Counts until it is dropped.
pub(crate) struct Charge {
    account: Account,
    bytes: usize,
    since: u128,
}

impl Account {
    /// `limit` is for `all` together.
    pub fn new(all: Arc<Unsent>, limit: usize, socket: Option<Descriptor>) -> Self {
        Self(Some(Arc::new(Book { all, limit, socket, sums: Mutex::default() })))
    }

    pub fn socket(&self) -> Option<Descriptor> {
        self.0.as_ref()?.socket
    }

    /// A charge of nothing yet.
    pub fn open(&self) -> Charge {
        let since = self.0.as_ref().map_or(0, |book| book.all.handed_bytes.load(Relaxed).into());
        Charge { account: self.clone(), bytes: 0, since }
    }

    /// The same bytes, which are charged until the last of them is let go.
    pub fn hold(&self, bytes: Bytes) -> Bytes {
        struct Held(Bytes, Charge);
        impl AsRef<[u8]> for Held {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }
        let Some(book) = self.0.as_ref().filter(|_| !bytes.is_empty()) else { return bytes };
        book.all.handed_bytes.fetch_add(bytes.len() as u64, Relaxed);
        let mut held = Held(bytes, self.open());
        held.1.set(held.0.len() + STREAM_BYTES);
        Bytes::from_owner(held)
    }

    /// How much longer its bytes will be held, at the pace at which its caller has taken them, and
    /// how many they are. That rises for one who does not read, and falls as a reader nears the end.
    pub fn outlook(&self) -> (u64, usize) {
        let Some(book) = &self.0 else { return (0, 0) };
        let (Sums { bytes, charged_at, backlog }, now) =
            (*book.sums.lock(), book.all.handed_bytes.load(Relaxed));
        let held = bytes as f64;
        let age = (bytes as u128 * u128::from(now)).saturating_sub(charged_at) as f64 / held;
        let taken = backlog.map_or(0.0, |(began, acknowledged)| {
            let delivered = book.acknowledged().saturating_sub(acknowledged) as f64;
            (delivered * age / now.saturating_sub(began).max(1) as f64).min(held)
        });
        // An answer is held whole until its last byte leaves, so to stop just before it saves nobody.
        let left = (held - taken).max(held / 8.0);
        ((age * left / (taken + PRESUMED_BYTES + held * PRESUMED_PART)) as u64, bytes)
    }
}

impl Charge {
    pub fn set(&mut self, bytes: usize) {
        let Some(book) = self.account.0.as_ref().filter(|_| bytes != self.bytes) else { return };
        let before = std::mem::replace(&mut self.bytes, bytes);
        {
            let sums = &mut *book.sums.lock();
            sums.bytes = sums.bytes - before + bytes;
            sums.charged_at =
                sums.charged_at - before as u128 * self.since + bytes as u128 * self.since;
            let begin = || (book.all.handed_bytes.load(Relaxed), book.acknowledged());
            sums.backlog =
                (sums.bytes > BACKLOG_BYTES_MIN).then(|| sums.backlog.unwrap_or_else(begin));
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

//! Reads a response in chunks that are each worth a frame.

use std::task::{Context, Poll};

use bytes::Bytes;
use futures::StreamExt;
use guildhall_host::Response;

use crate::unsent::Account;

/// Small chunks are joined up to this size. Larger ones are passed on without a copy.
const JOINED_BYTES: usize = 8 << 10;
const JOINED_CHUNKS_MAX: usize = 256;

/// The caller went away or stopped reading. Dropping the stream resets it.
pub(crate) struct Gone;

/// It looks one chunk ahead, so that a response's end goes out with its last bytes.
pub(crate) struct Chunks<'a> {
    response: &'a mut Response,
    /// Is charged for the copies that joining makes.
    account: &'a Account,
    ahead: Option<Bytes>,
    is_exhausted: bool,
}

impl<'a> Chunks<'a> {
    pub fn new(response: &'a mut Response, account: &'a Account) -> Self {
        Self { response, account, ahead: None, is_exhausted: false }
    }

    /// Whether the last chunk has been returned.
    pub fn has_ended(&self) -> bool {
        self.is_exhausted && self.ahead.is_none()
    }

    /// What is ready together. It may be empty. Must not be called after the end.
    pub fn poll_next(&mut self, context: &mut Context) -> Poll<Bytes> {
        let (mut joined, mut last) = (Vec::new(), self.ahead.take());
        for _ in 0..JOINED_CHUNKS_MAX {
            let Poll::Ready(next) = self.response.poll_next_unpin(context) else { break };
            let Some(next) = next else {
                self.is_exhausted = true;
                break;
            };
            let held = joined.len() + last.as_ref().map_or(0, Bytes::len);
            if held > 0 && held.max(next.len()) >= JOINED_BYTES {
                self.ahead = Some(next);
                break;
            }
            joined.extend_from_slice(&last.replace(next).unwrap_or_default());
        }
        match last {
            None if !self.is_exhausted => Poll::Pending,
            Some(last) if !joined.is_empty() => {
                joined.extend_from_slice(&last);
                Poll::Ready(self.account.hold(joined.into()))
            }
            last => Poll::Ready(last.unwrap_or_default()),
        }
    }
}

//! One tail's place in one stream.

use std::sync::Arc;

use guildhall_protocol::TailMode;

use crate::Feed;
use crate::listener::Listener;

/// See the module.
pub(crate) struct Cursor {
    pub feed: Arc<Feed>,
    pub position: u64,
    /// The stream's size when the last tenure granted it. An earlier tenure's word must not carry
    /// the reader past that, or their removal could lie behind them.
    pub granted_size: u64,
    /// Where the feed ended when the reader lost the stream.
    pub revoked_at: Option<u64>,
    pub mode: TailMode,
    listener: Arc<Listener>,
    /// All before this is to be sent, although the feed would hold it back.
    hastened_to: u64,
    /// Where it last had the feed wake it.
    waits_at: Option<u64>,
}

impl Cursor {
    pub fn new(feed: Arc<Feed>, position: u64, mode: TailMode, listener: Arc<Listener>) -> Self {
        Self {
            feed,
            position,
            granted_size: position,
            revoked_at: None,
            mode,
            listener,
            hastened_to: 0,
            waits_at: None,
        }
    }

    /// Whether the feed has stopped holding back something that the tail has not set out to send.
    pub fn is_overdue(&self) -> bool {
        self.mode != TailMode::Full
            && self.position.max(self.hastened_to) < self.feed.tails(TailMode::Heads).due()
    }

    /// Makes all that the feed has due.
    pub fn hasten(&mut self) {
        self.hastened_to = self.feed.end();
    }

    /// The position up to which the stream is due. If none of it is, the feed will wake the tail.
    pub fn due(&mut self) -> Option<u64> {
        let (tails, position) = (self.feed.tails(self.mode), Some(self.position));
        let due = || Some(tails.due().max(self.hastened_to)).filter(|due| *due > self.position);
        if due().is_none() && self.waits_at != position {
            tails.shift(&self.listener, std::mem::replace(&mut self.waits_at, position), position);
        }
        due()
    }
}

impl Drop for Cursor {
    fn drop(&mut self) {
        self.feed.tails(self.mode).shift(&self.listener, self.waits_at, None);
    }
}

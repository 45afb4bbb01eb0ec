//! Joins batches up for a feed with many readers, each of whom pays a write and a signature
//! check for every frame.

use std::sync::Arc;

use tokio::time::Instant;

use super::{Batch, Feed};

/// Passes batches to a feed no faster than its [`Feed::pace`]. Dropping it passes on the rest.
pub struct Gather<'a> {
    feed: &'a Feed,
    waiting: Vec<Arc<Batch>>,
    next: Instant,
}

impl<'a> Gather<'a> {
    pub fn new(feed: &'a Feed) -> Self {
        Self { feed, waiting: Vec::new(), next: Instant::now() }
    }

    pub fn add(&mut self, batch: Arc<Batch>) {
        self.waiting.push(batch);
        if Instant::now() >= self.next {
            self.flush();
        }
    }

    /// When to call [`Self::flush`], if anything waits.
    pub fn due(&self) -> Option<Instant> {
        (!self.waiting.is_empty()).then_some(self.next)
    }

    pub fn flush(&mut self) {
        if self.waiting.is_empty() {
            return;
        }
        let mut rest = &self.waiting[..];
        while let Some((joined, count)) = Batch::join(rest) {
            self.feed.push(joined);
            rest = &rest[count..];
        }
        self.waiting.clear();
        self.next = Instant::now() + self.feed.pace();
        self.feed.wake();
    }
}

impl Drop for Gather<'_> {
    fn drop(&mut self) {
        self.flush();
    }
}

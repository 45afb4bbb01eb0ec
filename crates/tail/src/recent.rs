//! The batches that all feeds of a process keep for their readers, within one limit of size.
//!
//! Each feed's own limits are small, but a group can have thousands of feeds.

use std::collections::VecDeque;

use tokio::time::Instant;

use crate::ring::RING_AGE;

/// Things with their sizes, the oldest first.
pub(crate) struct Recent<T> {
    items: VecDeque<(Instant, usize, T)>,
    bytes: usize,
}

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), bytes: 0 }
    }
}

impl<T> Recent<T> {
    pub fn push(&mut self, now: Instant, bytes: usize, item: T) {
        self.items.push_back((now, bytes, item));
        self.bytes += bytes;
    }

    pub fn is_over(&self, bytes_max: usize) -> bool {
        self.bytes > bytes_max
    }

    /// Drops what is too old, or lies beyond the newest `bytes_max`. Returns when the last of that came.
    pub fn trim(&mut self, now: Instant, bytes_max: usize) -> Option<Instant> {
        let mut last = None;
        while let Some(&(came, bytes, _)) = self.items.front()
            && (came + RING_AGE <= now || self.is_over(bytes_max))
        {
            self.items.pop_front();
            (self.bytes, last) = (self.bytes - bytes, Some(came));
        }
        last
    }

    /// When the oldest is too old.
    pub fn next_expiry(&self) -> Option<Instant> {
        Some(self.items.front()?.0 + RING_AGE)
    }
}

#[test]
fn the_oldest_go_by_size_and_by_age() {
    let (mut recent, start) = (Recent::default(), Instant::now());
    let at = |seconds| start + std::time::Duration::from_secs(seconds);
    (0..4).for_each(|second| recent.push(at(second), 10, ()));
    assert_eq!([recent.trim(at(4), 40), recent.trim(at(4), 25)], [None, Some(at(1))]);
    assert_eq!((recent.trim(at(10), 40), recent.next_expiry()), (Some(at(2)), Some(at(11))));
}

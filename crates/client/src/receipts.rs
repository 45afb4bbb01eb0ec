//! The user's receipts, kept until each is shown to be part of the history that they follow.
//!
//! A receipt comes with no proof of descent, and a later head says nothing about it either. Only
//! a verified commit at its position does. A tail or a gap usually brings that commit, and
//! otherwise it is read. Every other head that nothing links to the proven one is kept the same
//! way: a listing's, one of two calls at once, and one that another process stored.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Head, Header, StreamId, Window};

use crate::signed_head::SignedHead;

/// Receipts within this many positions share one read.
const WINDOW_SLOTS: u64 = 256;

/// Each stream's unchecked receipts, by ascending position.
#[derive(Default)]
pub(crate) struct Receipts {
    streams: BTreeMap<StreamId, Vec<SignedHead>>,
    /// Held during a check's read, so that concurrent calls do not all ask for the same page.
    pub turn: Arc<tokio::sync::Mutex<()>>,
}

impl Receipts {
    pub fn of(&self, stream: StreamId) -> &[SignedHead] {
        self.streams.get(&stream).map_or(&[], Vec::as_slice)
    }

    pub fn all(&self) -> impl Iterator<Item = &SignedHead> {
        self.streams.values().flatten()
    }

    pub fn insert(&mut self, new: SignedHead) {
        let kept = self.streams.entry(new.head.stream).or_default();
        if kept.iter().all(|old| old.head != new.head) {
            kept.insert(kept.partition_point(|old| old.head.position < new.head.position), new);
        }
    }

    /// Drops the receipts of `stream` that are `done` with.
    pub fn remove(&mut self, stream: StreamId, done: impl Fn(&Head) -> bool) {
        let Some(kept) = self.streams.get_mut(&stream) else { return };
        kept.retain(|old| !done(&old.head));
        if kept.is_empty() {
            self.streams.remove(&stream);
        }
    }

    /// Drops the receipt that `header` links to, since checking `header` will check both.
    pub fn remove_parent(&mut self, header: &Header) {
        self.remove(header.stream, |old| old.id == header.previous);
    }

    /// Drops the receipts that are among `commits`, which ascend.
    pub fn confirm(&mut self, stream: StreamId, commits: &[Commit]) {
        self.remove(stream, |head| is_among(head, commits) == Some(true));
    }

    /// A window that starts at the oldest receipt, if that is before `end`.
    pub fn oldest_window(&self, stream: StreamId, end: u64) -> Option<Window> {
        let positions = self.of(stream).iter().map(|receipt| receipt.head.position);
        let start = positions.clone().next()?;
        let end = end.min(start.saturating_add(WINDOW_SLOTS));
        let last = positions.take_while(|position| *position < end).last()?;
        Some(Window::From { start, count: (last - start + 1) as u32 })
    }
}

/// Whether the commit at `head`'s position is `head`, if the ascending `commits` have one.
pub(crate) fn is_among(head: &Head, commits: &[Commit]) -> Option<bool> {
    let index = commits.binary_search_by_key(&head.position, Commit::position).ok()?;
    Some(commits[index].id() == head.id)
}

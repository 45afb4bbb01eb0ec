//! The user's receipts, kept until each is shown to be part of the history that they follow.
//!
//! A receipt comes with no proof of descent, and a later head says nothing about it either. Only
//! a verified commit at its position does. A tail or a gap usually brings that commit, and
//! otherwise it is read. Every other head that nothing links to the proven one is kept the same
//! way: a listing's, one of two calls at once, and one that another process stored.
//!
//! That the user has left a stream, or has a floor above a head, is only the authority's word. Such
//! a head is *hidden*: it cannot be checked, and nothing up to it is shown. It stays here, and is
//! checked before any answer is believed that shows its position again.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::limits::SNAPSHOT_STREAMS_MAX;
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Head, Header, Positions, StreamId, Window};

use crate::signed_head::SignedHead;

/// Receipts within this many positions share one read.
const WINDOW_SLOTS: u64 = 256;
/// Hidden heads kept of one group. Those of any one snapshot fit, with as many receipts.
const HIDDEN_MAX: usize = 2 * SNAPSHOT_STREAMS_MAX;
/// The floor in a stream that the user has left.
pub(crate) const LEFT: u64 = u64::MAX;

/// Each stream's unchecked receipts, by ascending position.
#[derive(Default)]
pub(crate) struct Receipts {
    streams: BTreeMap<StreamId, Vec<SignedHead>>,
    /// The last floor heard of, where it hides any. It only spares reads, so it is not stored.
    floors: BTreeMap<StreamId, u64>,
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
            self.floors.remove(&stream);
        }
    }

    /// Below this, the receipts of `stream` are hidden.
    pub fn floor(&self, stream: StreamId) -> u64 {
        self.floors.get(&stream).copied().unwrap_or(0)
    }

    /// Notes the floor that the authority gives `stream`.
    pub fn set_floor(&mut self, stream: StreamId, floor: u64) {
        match self.within(stream, 0..floor) {
            [] => self.floors.remove(&stream),
            _ => self.floors.insert(stream, floor),
        };
    }

    /// Drops the oldest hidden heads beyond the limit, those of circles first.
    pub fn trim(&mut self) {
        let hidden = || self.floors.iter().flat_map(|(&id, &floor)| self.within(id, 0..floor));
        let Some(excess @ 1..) = hidden().count().checked_sub(HIDDEN_MAX) else { return };
        let mut hidden = Vec::from_iter(hidden().cloned());
        hidden.sort_by_key(|SignedHead { head, statement }| {
            (head.stream == statement.value.group.stream(), statement.value.time)
        });
        for SignedHead { head, .. } in &hidden[..excess] {
            self.remove(head.stream, |old| old == head);
        }
    }

    /// The receipts of `stream` at `positions`.
    pub fn within(&self, stream: StreamId, Positions { start, end }: Positions) -> &[SignedHead] {
        let kept = self.of(stream);
        let index = |position| kept.partition_point(|old| old.head.position < position);
        &kept[index(start.min(end))..index(end)]
    }

    /// Drops the receipt that `header` links to, since checking `header` will check both.
    pub fn remove_parent(&mut self, header: &Header) {
        self.remove(header.stream, |old| old.id == header.previous);
    }

    /// Drops the receipts that are among `commits`, which ascend.
    pub fn confirm(&mut self, stream: StreamId, commits: &[Commit]) {
        self.remove(stream, |head| is_among(head, commits) == Some(true));
    }

    /// A window that starts at the oldest receipt in `range`.
    pub fn oldest_window(&self, stream: StreamId, range: Positions) -> Option<Window> {
        let positions = self.within(stream, range).iter().map(|receipt| receipt.head.position);
        let start = positions.clone().next()?;
        let end = start.saturating_add(WINDOW_SLOTS);
        let last = positions.take_while(|position| *position < end).last()?;
        Some(Window::From { start, count: (last - start + 1) as u32 })
    }
}

/// Whether the commit at `head`'s position is `head`, if the ascending `commits` have one.
pub(crate) fn is_among(head: &Head, commits: &[Commit]) -> Option<bool> {
    let index = commits.binary_search_by_key(&head.position, Commit::position).ok()?;
    Some(commits[index].id() == head.id)
}

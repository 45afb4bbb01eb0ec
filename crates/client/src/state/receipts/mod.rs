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

mod limits;

use std::collections::{BTreeMap, VecDeque};

use guildhall_protocol::limits::ENTRIES_MAX;
use guildhall_protocol::tree::Frontier;
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{CommitId, Head, Header, Positions, StreamId, Window};

use crate::signed_head::SignedHead;

/// Receipts within this many positions share one read.
const WINDOW_SLOTS: u64 = 256;
/// The floor in a stream that the user has left.
pub(crate) const LEFT: u64 = u64::MAX;

/// Each stream's unchecked receipts, by ascending position.
#[derive(Default)]
pub(crate) struct Receipts {
    streams: BTreeMap<StreamId, Vec<SignedHead>>,
    /// The last floor heard of, where it hides any. It only spares reads, so it is not stored.
    floors: BTreeMap<StreamId, u64>,
    /// The tree that a snapshot last showed, grown by the receipts that followed it with no gap. It
    /// only spares reads too.
    pub trees: BTreeMap<StreamId, Frontier>,
    /// The last receipts that a later one stood for. A request repeats unanswered entries, so they come again.
    superseded: VecDeque<CommitId>,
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
        if floor == LEFT {
            self.trees.remove(&stream);
        }
        match self.within(stream, 0..floor) {
            [] => self.floors.remove(&stream),
            _ => self.floors.insert(stream, floor),
        };
    }

    /// The receipts of `stream` at `positions`.
    pub fn within(&self, stream: StreamId, Positions { start, end }: Positions) -> &[SignedHead] {
        let kept = self.of(stream);
        let index = |position| kept.partition_point(|old| old.head.position < position);
        &kept[index(start.min(end))..index(end)]
    }

    /// Keeps the receipt `new` for `header`, unless a later one stands for it.
    pub fn receive(&mut self, header: &Header, new: SignedHead) {
        if !self.superseded.contains(&new.head.id) {
            self.remove_ancestors(header);
            self.insert(new);
        }
    }

    /// Drops the receipts just before `header` that its tree is known to hold, since checking
    /// `header` will check them. Its `previous` would not do: pages are proven by the tree.
    fn remove_ancestors(&mut self, header: &Header) {
        let Some(mut tree) = self.trees.get(&header.stream).cloned() else { return };
        let run = tree.size()..header.position;
        let ids =
            Vec::from_iter(self.within(header.stream, run.clone()).iter().map(|old| old.head.id));
        ids.iter().for_each(|id| tree.push(*id));
        if (tree.size(), tree.root()) == (header.position, header.tree) {
            self.remove(header.stream, |old| run.contains(&old.position));
            self.trees.insert(header.stream, tree);
            self.superseded.extend(ids);
            self.superseded.drain(..self.superseded.len().saturating_sub(ENTRIES_MAX));
        }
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
    let index = commits.binary_search_by_key(&head.index(), Commit::index).ok()?;
    Some(commits[index].id() == head.id)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use guildhall_protocol::{Class, GroupId, Hash, Signature, Signed, Statement};

    use super::*;

    /// The positions kept after receipts for 0..5, whose trees have `leaf` for each earlier id.
    fn kept(leaf: impl Fn(Head) -> Hash) -> Vec<u64> {
        let (stream, zero) = (StreamId::ZERO, Hash::ZERO);
        let (heads, verdicts) = Default::default();
        let value = Statement {
            group: GroupId::ZERO,
            tenure: 0,
            time: 0,
            request: None,
            heads,
            verdicts,
            extensions: <_>::default(),
        };
        let statement = Arc::new(Signed { value, signature: Signature([0; 64]) });
        let (mut receipts, mut tree) = (Receipts::default(), Frontier::default());
        let mut previous = CommitId::ZERO;
        receipts.trees.insert(stream, tree.clone());
        for position in 0..5 {
            let header = Header {
                stream,
                position,
                previous,
                tree: tree.root(),
                tenure: 0,
                time: 0,
                class: Class::Message,
                messages: position + 1,
                state: zero,
                author: zero,
                entry: zero,
            };
            receipts
                .receive(&header, SignedHead { head: header.head(), statement: statement.clone() });
            tree.push(leaf(header.head()));
            previous = header.id();
        }
        receipts.all().map(|it| it.head.position).collect()
    }

    #[test]
    fn a_receipt_stands_for_those_before_it_only_if_its_tree_holds_them() {
        assert_eq!(kept(|head| head.id.into()), [4]);
        let swapped = |head: Head| if head.position == 2 { Hash::ZERO } else { head.id.into() };
        assert_eq!(kept(swapped), [2, 3, 4]);
    }
}

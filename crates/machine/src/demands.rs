//! Holds an incoming copy to its owner's mandates.

use std::sync::Arc;

use guildhall_protocol::limits::MANDATE_HEADS_MAX;
use guildhall_protocol::{Head, StreamId, Time};

use super::{Awaited, Demands, Group};
use crate::history::Stream;

/// The heads that one copy awaits, and the streams, however often its order is repeated.
const AWAITED_MAX: usize = 4 * MANDATE_HEADS_MAX;

impl Group {
    /// Whether the owner's heads of `stream` bind this copy. Another circle may have been erased, and
    /// the outcome must not show whether it exists.
    fn is_compared(&self, stream: &StreamId) -> bool {
        let has_owner =
            |it: &Arc<Stream>| it.state().roster.get(&self.tenure.chain.owner()).is_some();
        self.tenure.awaited.streams.contains(stream)
            || self.streams.get(stream).is_some_and(has_owner)
    }

    fn is_past(&self, head: &Head) -> bool {
        self.streams.get(&head.stream).is_some_and(|held| head.position < held.size())
    }

    /// Whether `head` binds this copy, but the import is past it, so that only a read can compare it.
    pub fn must_look_up(&self, head: &Head) -> bool {
        self.is_past(head) && self.is_compared(&head.stream)
    }

    /// The awaited heads that [only a read can compare](Self::must_look_up).
    pub fn passed_heads(&self) -> Vec<Head> {
        let heads = self.tenure.awaited.heads.iter();
        let heads = heads.map(|&(stream, position, id)| Head { stream, position, id });
        heads.filter(|head| self.must_look_up(head)).collect()
    }

    /// Whether one of the owner's heads or streams has not come.
    pub(super) fn lacks_awaited(&self) -> bool {
        let Awaited { heads, streams, .. } = &self.tenure.awaited;
        heads.iter().any(|(stream, ..)| self.is_compared(stream))
            || streams.iter().any(|stream| !self.streams.contains_key(stream))
    }

    /// Whether the owner has named no head, and so wants the group out of its source whatever that has done.
    pub fn is_taken_as_is(&self) -> bool {
        self.tenure.incoming().is_some_and(|it| it.ready.is_none())
            && self.tenure.awaited.streams.is_empty()
    }

    /// Adds `terms` at the log's time `now`, and the heads that were looked up and are `missing`.
    pub(super) fn demand(&mut self, mut terms: Demands, missing: Vec<Head>, now: Time) {
        terms.heads.retain(|head| !self.is_past(head));
        let awaited = &mut Arc::make_mut(&mut self.tenure).awaited;
        let room = |used: usize| AWAITED_MAX.saturating_sub(used);
        let heads = missing.iter().chain(&terms.heads).map(|it| (it.stream, it.position, it.id));
        awaited.heads.extend(heads.take(room(awaited.heads.len())));
        let kept = terms.streams.iter().filter(|(_, until)| now <= *until).map(|(id, _)| *id);
        awaited.streams.extend(kept.take(room(awaited.streams.len())));
        if !terms.homes.is_empty() {
            awaited.homes = terms.homes;
        }
    }
}

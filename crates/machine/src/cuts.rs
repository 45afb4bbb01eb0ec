//! A copy that the group can go on from moves only from one whole cut to the next.
//!
//! That is a promised copy, or a standby's. What comes between two cuts waits in its [`Backlog`], which
//! a reopening drops. So wherever its source stops, it has no commit without its cause, and no seal
//! without the others. Nor has it a withheld slot without its purge, unless a rescue can
//! [list that as missing](crate::owing).

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use guildhall_protocol::{Hash, StreamId, Tip};

use crate::format::{Rule, Rules};
use crate::history::{Archive, Reach, ReadError};
use crate::{Backlog, Checked, Group, Hashed, NextStep, Run};

/// One command folds a whole backlog, while other groups wait. A source cuts its own well below this.
pub const BACKLOG_BYTES_MAX: u64 = 8 << 20;
/// Beyond that there is room for a seal in each stream, since those can only land together.
const SEAL_BYTES_MAX: u64 = 512;

impl Group {
    /// Whether this is a copy that its owner can have reopened.
    pub fn is_kept_whole(&self) -> bool {
        self.tenure.is_copy() && !self.is_unfinished_copy()
    }

    /// How much of `stream` the copy has received, folded or not.
    pub fn received(&self, stream: &StreamId) -> u64 {
        let folded = || self.streams.get(stream).map_or(0, |held| held.size());
        self.tenure.backlog.end_of(stream).map_or_else(folded, |end| end.position)
    }

    /// The same of every stream, in order.
    pub fn received_sizes(&self) -> Vec<(StreamId, u64)> {
        let waiting = self.tenure.backlog.ends().map(|(stream, _)| stream);
        let streams = BTreeSet::from_iter(self.streams.keys().copied().chain(waiting));
        streams.into_iter().map(|stream| (stream, self.received(&stream))).collect()
    }

    /// What `hashed` adds to all that the copy has received.
    pub fn news_in(
        &self,
        hashed: &Hashed,
        archive: &Archive,
        reach: Reach,
    ) -> Result<Checked, ReadError> {
        let stream = &hashed.run().stream;
        let waiting = Vec::from_iter(self.tenure.backlog.runs_of(stream).map(|it| &it.run));
        hashed.beyond_backlog((self.streams.get(stream).map(Arc::as_ref), &waiting), archive, reach)
    }

    /// Whether the copy has received the seal with which `stream` comes to it.
    pub fn has_received_seal(&self, stream: &StreamId) -> bool {
        let folded = || Some(self.streams.get(stream)?.tip().tenure());
        let tenure = self.tenure.backlog.end_of(stream).map(|end| end.tenure).or_else(folded);
        tenure == Some(self.id().number)
    }

    /// What [`Self::heads_digest`] will be once the backlog is folded.
    pub(crate) fn received_digest(&self) -> Hash {
        let folded = self.streams.iter().map(|(id, stream)| (*id, stream.tip().previous()));
        let mut heads = BTreeMap::from_iter(folded);
        heads.extend(self.tenure.backlog.ends().map(|(stream, end)| (stream, end.previous)));
        self.digest_of_heads(heads.into_values().collect())
    }

    /// Adds a run that begins at the end of what was received. `None` if it does not link.
    pub(crate) fn receive(&mut self, checked: Checked) -> Option<()> {
        let (group, Run { stream, born, .. }) = (self.id().group, &checked.run);
        let tip = match (self.tenure.backlog.end_of(stream), self.streams.get(stream)) {
            (Some(end), _) => Tip::open(group, *stream, end).ok()?,
            (None, Some(held)) => held.tip().clone(),
            (None, None) => Tip::start(group, *stream, *born),
        };
        Arc::make_mut(&mut self.tenure).backlog.push(tip, checked)
    }

    /// Whether all has been received that `then` calls a whole cut, and no more. It folds nothing, so
    /// a source cannot have one backlog folded again and again.
    pub(crate) fn has_received_cut(&self, then: &NextStep, rules: Rules) -> bool {
        let backlog = &self.tenure.backlog;
        match then {
            NextStep::Wait | NextStep::UntimedCut { .. } => false,
            NextStep::Activate(_) => self.sealed + backlog.streams() == self.streams.len(),
            NextStep::Cut { heads, .. }
                if self.tenure.last_cut().is_some() && rules.has(Rule::StandbysOwePurges) =>
            {
                self.received_digest() == *heads && self.may_owe_backlogs_purges(rules)
            }
            NextStep::Cut { heads, .. } | NextStep::Promise(heads) | NextStep::Ready(heads) => {
                !backlog.lacks_purge() && self.received_digest() == *heads
            }
        }
    }

    pub(crate) fn has_room_for_backlog(&self) -> bool {
        self.tenure.backlog.bytes()
            <= BACKLOG_BYTES_MAX + SEAL_BYTES_MAX * self.streams.len() as u64
    }

    pub(crate) fn take_backlog(&mut self) -> Backlog {
        std::mem::take(&mut Arc::make_mut(&mut self.tenure).backlog)
    }
}

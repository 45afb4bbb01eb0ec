//! Jumps, by which a stream passes over positions that its authority may have used and forgotten.
//!
//! A server cannot tell a power cut from a return to an older snapshot of its disks. So after either,
//! each stream's next commit is a [`Content::Jump`]. It tells of no loss, and needs no record of the chain.

use serde::{Deserialize, Serialize};

use crate::index::base_of;
use crate::limits::{JUMP_POSITIONS, JUMPS_MAX, LISTED_JUMPS_MAX};
use crate::{Chain, Content, Position, Positions, Tenure, bounded, within_loss};

/// A commit from which positions count on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Jump {
    pub index: u64,
    pub position: Position,
}

/// A stream's jumps, ascending. A declared loss ends the effect of those before it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Jumps(#[serde(deserialize_with = "bounded::list::<LISTED_JUMPS_MAX, _, _>")] Vec<Jump>);

impl std::ops::Deref for Jumps {
    type Target = [Jump];

    fn deref(&self) -> &[Jump] {
        &self.0
    }
}

impl Jumps {
    /// Those of a stream that has never jumped.
    pub const NONE: &Self = &Self(Vec::new());

    /// The index of the commit at `position`, or just after the commit before it. Of any other position
    /// it says nothing: see [`crate::Numbering::index`].
    pub fn index_of(&self, position: Position) -> u64 {
        let last = self[..self.partition_point(|it| it.position <= position)].last();
        match last.filter(|it| base_of(it.position) == base_of(position)) {
            Some(last) => last.index.saturating_add(position.saturating_sub(last.position)),
            None => within_loss(position),
        }
    }

    /// The same for a range that spans no hole, or that begins at 0.
    pub fn indexes_of(&self, range: &Positions) -> Positions {
        self.index_of(range.start)..self.index_of(range.end)
    }

    /// The position of a commit that `tenure` makes at `index`.
    pub fn position(&self, tenure: &Tenure, index: u64) -> Position {
        self.position_from(tenure.first_position(), index)
    }

    pub(crate) fn position_from(&self, base: Position, index: u64) -> Position {
        let last = self[..self.partition_point(|it| it.index <= index)].last();
        match last.filter(|it| base_of(it.position) == base) {
            Some(last) => last.position.saturating_add(index.saturating_sub(last.index)),
            None => base.saturating_add(index),
        }
    }

    /// Whether the next commit, which `tenure` makes at `index`, may jump to `position`.
    pub fn admit(&self, tenure: &Tenure, index: u64, position: Position) -> bool {
        self.has_room_at(position) && is_jump(self.position(tenure, index), position)
    }

    /// Whether there may be another under the loss number of `position`.
    pub fn has_room_at(&self, position: Position) -> bool {
        self.len() < LISTED_JUMPS_MAX && self.under(base_of(position)).len() < JUMPS_MAX
    }

    /// Takes note of the commit at `index`, if it is a later jump than these.
    pub fn note(&mut self, content: &Content, index: u64) {
        if let Content::Jump { position } = *content
            && self.last().is_none_or(|last| last.index < index)
        {
            self.0.push(Jump { index, position });
        }
    }

    /// Those that were made under the loss number whose first position is `base`.
    pub(crate) fn under(&self, base: Position) -> &[Jump] {
        let later = &self[self.partition_point(|it| it.position < base)..];
        &later[..later.partition_point(|it| base_of(it.position) == base)]
    }
}

impl FromIterator<Jump> for Jumps {
    fn from_iter<I: IntoIterator<Item = Jump>>(jumps: I) -> Self {
        Self(Vec::from_iter(jumps))
    }
}

/// Whether a commit that would have the position `from` may jump `to` that one.
pub(crate) fn is_jump(from: Position, to: Position) -> bool {
    base_of(from) == base_of(to) && JUMP_POSITIONS.contains(&to.saturating_sub(from))
}

impl Chain {
    /// The tenure that commits `content` at `index` of a stream which has come to the tenure `reached`.
    /// `None` if the chain lacks it, or if this is a loss slot that cannot be there.
    pub(crate) fn tenure_of(
        &self,
        content: &Content,
        reached: u32,
        (index, jumps): (u64, &Jumps),
    ) -> Option<&Tenure> {
        let reached = self.tenure(reached)?;
        let Content::Loss { tenure, first_lost, .. } = *content else { return Some(reached) };
        let follows = |next: &&Tenure| next.copied.is_some() && next.number > reached.number;
        self.tenure(tenure).filter(follows).filter(|_| first_lost == jumps.position(reached, index))
    }
}

impl Content {
    /// Its index, in a stream with these `jumps`.
    pub fn cites(&self, jumps: &Jumps) -> Option<u64> {
        Some(jumps.index_of(self.cited()?))
    }

    /// The ascending ranges of indexes whose messages this content purges. The fold has seen to it
    /// that it names no position in a hole.
    pub fn purged(&self, jumps: &Jumps) -> std::borrow::Cow<'_, [Positions]> {
        let mut ranges = self.named();
        if ranges.last().is_some_and(|last| jumps.index_of(last.end) != last.end) {
            ranges.to_mut().iter_mut().for_each(|it| *it = jumps.indexes_of(it));
        }
        ranges
    }

    /// Their indexes, in a stream with these `jumps`.
    pub fn singles(&self, jumps: &Jumps) -> Vec<u64> {
        self.named_singly().into_iter().map(|position| jumps.index_of(position)).collect()
    }
}

//! Rows as an application is given them. As it is stored and hashed, a row names commits by index.

use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::{CommitId, Head, Index, Invite, Member, MerkleMap, Numbering, Position, StreamId};

/// A `T` that names each commit by its position. Only [`Numbering::place`] makes one from indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Placed<T>(T);

impl<T> Placed<T> {
    /// The value, which keeps its positions.
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for Placed<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

/// What names commits by index.
pub trait Indexed {
    /// Puts each index's position in its stead.
    fn renumber(&mut self, numbering: &Numbering);
}

impl Numbering {
    /// `value`, with the position of each index that it names.
    pub fn place<T: Indexed>(&self, mut value: T) -> Placed<T> {
        if !self.is_plain() {
            value.renumber(self);
        }
        Placed(value)
    }

    /// `head`, with its position.
    pub fn place_head(&self, head: Head) -> PlacedHead {
        PlacedHead { stream: head.stream, position: self.position(head.index()), id: head.id }
    }

    /// `head`, as it was signed.
    pub fn signed_head(&self, head: PlacedHead) -> Head {
        Head { stream: head.stream, position: self.index(head.position).0, id: head.id }
    }
}

impl Indexed for u64 {
    fn renumber(&mut self, numbering: &Numbering) {
        *self = numbering.position(Index(*self));
    }
}

impl Indexed for Head {
    fn renumber(&mut self, numbering: &Numbering) {
        self.position.renumber(numbering);
    }
}

impl Indexed for Member {
    fn renumber(&mut self, numbering: &Numbering) {
        let Self {
            joined,
            floor,
            demoted,
            naming,
            role: _,
            joined_at: _,
            profile: _,
            keys: _,
            extensions: _,
        } = self;
        let named = naming.iter_mut().map(|it| &mut it.position);
        [joined, floor]
            .into_iter()
            .chain(demoted)
            .chain(named)
            .for_each(|it| it.renumber(numbering));
    }
}

impl Indexed for crate::Channel {
    fn renumber(&mut self, numbering: &Numbering) {
        self.created.renumber(numbering);
        self.naming.iter_mut().for_each(|it| it.position.renumber(numbering));
    }
}

impl Indexed for Invite {
    fn renumber(&mut self, numbering: &Numbering) {
        self.origin.iter_mut().for_each(|it| it.position.renumber(numbering));
    }
}

impl Indexed for MerkleMap<Member> {
    fn renumber(&mut self, numbering: &Numbering) {
        *self = self.iter().map(|(user, row)| (user, numbering.place(row).0)).collect();
    }
}

/// A [`Head`] as an application is given it.
#[allow(missing_docs)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacedHead {
    pub stream: StreamId,
    pub position: Position,
    pub id: CommitId,
}

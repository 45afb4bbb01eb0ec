//! Circles of which a former authority showed another history, with no seal to outrank it.
//!
//! Unless its creation names a later tenure, the circle may have begun after the handoff, or the
//! present authority may have erased its past and called it new. So the heads are kept and the circle is
//! set aside, as if the user had left it. That is not stored: another run finds it out again.

use guildhall_protocol::StreamId;
use guildhall_protocol::verify::{Lie, VerifiedSnapshot, VerifiedStream};

use crate::state::heads::Heads;
use crate::state::receipts::LEFT;
use crate::{Error, Group};

impl Heads {
    /// Takes the disputed circles out of a snapshot of all streams. A dispute is over once the user
    /// has left the circle, or has a floor above it.
    pub fn set_aside(&mut self, snapshot: &mut VerifiedSnapshot) {
        let shows = |stream: &VerifiedStream, at: &u64| stream.stored_member().floor <= *at;
        snapshot.set_aside(|it| self.disputed.get(&it.id()).is_some_and(|at| shows(it, at)));
        self.disputed.retain(|stream, _| snapshot.disputed().contains(stream));
        snapshot.disputed().iter().for_each(|&stream| self.hide(stream, LEFT));
    }
}

impl Group {
    pub(crate) fn disputed(&self) -> Vec<StreamId> {
        self.reader().heads.disputed.keys().copied().collect()
    }

    /// Notes a dispute from `position` on. Whoever told the other history has not been shown to lie.
    pub(crate) fn dispute(&self, circle: StreamId, position: u64) {
        let knowledge = &mut *self.knowledge();
        knowledge.reader.heads.disputed.insert(circle, position);
        knowledge.finder.excuse(|lie| matches!(lie, Lie::Rollback | Lie::Fork));
    }

    /// What to say of an `error` that a call about `stream` has met.
    pub(crate) fn or_disputed(&self, stream: StreamId, error: Error) -> Error {
        let position = self.reader().heads.disputed.get(&stream).copied();
        match (position, error) {
            (Some(position), Error::Lied { lie: Lie::Rollback | Lie::Fork, .. }) => {
                self.dispute(stream, position);
                Error::Disputed { stream, position }
            }
            (_, error) => error,
        }
    }
}

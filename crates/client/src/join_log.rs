//! Joins that have no verdict yet. Each may still put the user in the group, with the home that it names.

use guildhall_protocol::limits::ENTRIES_MAX;
use guildhall_protocol::{Addressed, GroupId, Refusal};

/// Keeps a client's joins to a group for as long as they can land, for a program that must know:
/// a change of home is not done while one with the former home can.
pub trait JoinLog: Send + Sync {
    /// Applies `change` to those of `group`. They are sent as soon as this returns.
    fn update(&self, group: GroupId, change: &mut dyn FnMut(&mut Vec<Addressed>));
}

/// Keeps none.
impl JoinLog for () {
    fn update(&self, _: GroupId, _: &mut dyn FnMut(&mut Vec<Addressed>)) {}
}

impl dyn JoinLog {
    fn update_joins(
        &self,
        group: GroupId,
        join: &Addressed,
        mut change: impl FnMut(&mut Vec<Addressed>),
    ) {
        if join.stream == group.stream() {
            self.update(group, &mut change);
        }
    }

    /// Notes `join` before it is sent. The oldest make way.
    pub(crate) fn note_join(&self, group: GroupId, join: &Addressed) {
        self.update_joins(group, join, |kept| {
            kept.retain(|old| old != join);
            kept.push(join.clone());
            kept.drain(..kept.len().saturating_sub(ENTRIES_MAX));
        });
    }

    /// Forgets the joins that can no longer land. Once the user is in, all have had their turn.
    pub(crate) fn note_verdict(&self, group: GroupId, join: &Addressed, refusal: Option<Refusal>) {
        self.update_joins(group, join, |kept| match refusal {
            None | Some(Refusal::AlreadyMember) => kept.clear(),
            Some(Refusal::NotMember | Refusal::Unsettled) => {}
            Some(later @ Refusal::Later(_)) if !later.is_final() => {}
            Some(_) => kept.retain(|old| old != join),
        });
    }
}

//! In a guarded group a moderator's kick destroys no circle. One that it would empty keeps its last
//! member's row, with their floor, and lies *dormant* while they are out of the group.
//!
//! Its `Close` has ended their reads and their invites, so nobody can reach it. Their return commits
//! nothing in it, and so costs a join nothing.

use std::collections::BTreeSet;

use guildhall_protocol::limits::DORMANT_S;
use guildhall_protocol::{Entry, PublicKey, Role, StreamId};

use crate::history::Stream;
use crate::{Due, Group, LogTime, TenureId, View};

impl Group {
    /// See the module.
    pub fn is_dormant(&self, circle: &Stream) -> bool {
        circle.state().kept_for().is_some_and(|user| self.member(&user).is_none())
    }

    /// Whether `circle` is dormant, and its member may still have time to come back.
    pub(crate) fn awaits_member(&self, circle: &Stream, time: &LogTime) -> bool {
        let closed = circle.state().settings.closed.filter(|_| self.is_dormant(circle));
        closed.is_some_and(|closing| self.due(closing.time, DORMANT_S, time) != Due::Yes)
    }

    /// How many users have circles, of which all are dormant.
    pub(crate) fn dormant_users(&self) -> usize {
        let kept_for = |id: &StreamId| self.streams.get(id)?.state().kept_for();
        let users = BTreeSet::from_iter(self.circles.deserted().filter_map(kept_for));
        let has_no_other = |user| self.circles_of(user).iter().all(|id| kept_for(id).is_some());
        users.iter().filter(|user| self.member(user).is_none() && has_no_other(*user)).count()
    }

    /// Whom `entry`, in the group-wide stream, would remove in the name of a moderator under guard.
    pub(crate) fn guarded_removal(&self, entry: &Entry) -> Option<PublicKey> {
        let user = entry.removes().filter(|user| *user != entry.author)?;
        let is_guarded = self.group_wide()?.state().settings.rules.guarded;
        (is_guarded && self.member(&entry.author)?.role == Role::Moderator).then_some(user)
    }

    /// Whether `user` owns a circle that `moderator` is in, who could thus inherit and destroy it.
    /// It looks at no other circle.
    pub(crate) fn owns_circle_of(&self, user: &PublicKey, moderator: &PublicKey) -> bool {
        let role = |id| Some(self.streams.get(id)?.state().roster.get(user)?.role);
        self.circles_of(moderator).iter().any(|id| role(id) == Some(Role::Owner))
    }
}

impl View {
    /// Whether the standby's copy `id` must keep one of `circles` for its member, whatever the source says.
    pub fn keeps_dormant(&self, id: TenureId, circles: &[StreamId], time: &LogTime) -> bool {
        let copy = self.groups.get(&id).filter(|it| it.tenure.last_cut().is_some());
        copy.is_some_and(|copy| {
            let (roll, cut) = (copy.tenure.ancestry.roll.as_ref(), copy.tenure.last_cut());
            let unagreed =
                circles.iter().filter(|id| !roll.is_some_and(|it| it.shows_end(cut, id)));
            unagreed.filter_map(|id| copy.streams.get(id)).any(|it| copy.awaits_member(it, time))
        })
    }
}

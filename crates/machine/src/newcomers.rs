//! Who is new in a group, and so may be one of a crowd. Keys cost nothing, and time in a group does.

use guildhall_protocol::{Addressed, Content, PublicKey, Role, Time};

use crate::format::Rules;
use crate::{Group, Write};

impl Group {
    /// Whether `user` is a plain member who joined after the time `since`, or no member yet.
    pub fn is_newcomer(&self, user: &PublicKey, since: Time) -> bool {
        self.member(user).is_none_or(|it| it.role == Role::Member && it.joined_at > since)
    }

    /// Who answers for the row that `sent`, one of `request`, adds. That is its author, but for a
    /// circle's join the maker of the invite. Nobody answers for a join of the group, which its
    /// moderators control, or for an acceptance, which replaces its offer's row.
    ///
    /// A join that a circle would turn away has no sponsor, like that of an absent circle.
    pub fn sponsor(&self, sent: &Addressed, request: &[Write], time: Time) -> Option<PublicKey> {
        let (author, wide) = (sent.entry.author, self.id().group.stream());
        let enters_group = |Write { addressed: it, .. }: &Write| {
            (it.stream, it.entry.author) == (wide, author) && self.inviter(it, time).is_some()
        };
        match sent.entry.content {
            Content::Join { .. } if sent.stream != wide => self
                .inviter(sent, time)
                .filter(|_| self.member(&author).is_some() || request.iter().any(enters_group)),
            Content::Join { .. } | Content::Accept => None,
            _ => Some(author),
        }
    }

    /// The maker of a join's invite, if that is open to its author.
    pub(crate) fn inviter(&self, sent: &Addressed, time: Time) -> Option<PublicKey> {
        let Content::Join { invite, .. } = &sent.entry.content else { return None };
        let state = self.streams.get(&sent.stream)?.state();
        let invite = state.live_invite(invite, time).filter(|it| !it.is_offer())?;
        let role = || Some(self.member(&sent.entry.author)?.role);
        let is_shut = invite.gate.is_paused
            || state.bans.get(&sent.entry.author).is_some()
            || self.is_spent(sent, time, Rules::PRESENT)
            || self.is_stopped(sent, time)
            || self
                .group_wide()?
                .state()
                .settings
                .rules
                .allow_in_circle(&sent.entry.content, role)
                .is_err();
        invite.origin.filter(|_| !is_shut).map(|origin| origin.maker)
    }
}

//! A link has an invite for each of its streams, and whoever it admits spends a use of them all.
//! This is for invites that are not [tied](crate::ties), so that only a request shows them together.
//!
//! The fold counts only the joins that it commits. A use of an invite to a stream that the user is in
//! already, or is banned from, cannot go in that stream: it would show that they have entered
//! another. So it is kept as a refusal that lasts as long as the invite, and a handoff carries it.

use std::sync::Arc;

use guildhall_protocol::{
    Addressed, Admission, Content, Meter, Preview, PublicKey, Refusal, StreamId, Tag, Time, hash,
};

use crate::format::Rules;
use crate::ties::Link;
use crate::{Group, Refused, Write, Written};

/// A stream, an invite to it, and who would enter by that.
type Door<'a> = (StreamId, &'a PublicKey, PublicKey);

fn door_of(Addressed { stream, entry }: &Addressed) -> Option<Door<'_>> {
    let Content::Join { invite, .. } = &entry.content else { return None };
    Some((*stream, invite, entry.author))
}

/// A join by a live invite of limited uses.
struct LimitedJoin {
    /// Keeps its use, in the account of its invite. It is the same for all of one user's joins.
    row: Refused,
    /// Those left, by the stream's own count.
    uses: u32,
    is_member: bool,
    is_banned: bool,
}

/// The joins of one request: each one's index and author, and the use that it would not commit.
pub(crate) struct Joins(Vec<(usize, PublicKey, Option<LimitedJoin>)>);

impl Group {
    fn limited_join(&self, (stream, key, user): Door<'_>, time: Time) -> Option<LimitedJoin> {
        let state = self.streams.get(&stream)?.state();
        let uses = state.invites.get(key)?.uses?;
        let invite = state.live_invite(key, time)?;
        // A key that is published again is another invite.
        let position = state.invite_position(key);
        let account = PublicKey(hash(Tag::Server, &("uses", stream, key, position)).0);
        let entry = hash(Tag::Server, &("use", account, user));
        let refusal = Refusal::InviteInvalid;
        Some(LimitedJoin {
            row: Refused { deadline: invite.expires, entry, refusal, account },
            uses,
            is_member: state.roster.get(&user).is_some(),
            is_banned: state.bans.get(&user).is_some(),
        })
    }

    fn uncounted_join(&self, sent: &Addressed, time: Time) -> Option<LimitedJoin> {
        let join = self.limited_join(door_of(sent)?, time);
        join.filter(|join| (join.is_member || join.is_banned) && !self.is_tied(sent))
    }

    /// Whether these could add a refusal that lasts as long as an invite.
    pub fn may_keep_uses(&self, writes: &[Write], time: Time) -> bool {
        Joins::of(self, writes, time).0.iter().any(|(.., uncounted)| uncounted.is_some())
    }

    /// Whether this is a newcomer's join by an invite whose last uses were spent in other streams.
    pub(crate) fn is_spent(&self, sent: &Addressed, time: Time, rules: Rules) -> bool {
        door_of(sent).is_some_and(|door| self.is_used_up(door, time, rules))
    }

    fn is_used_up(&self, door @ (stream, key, user): Door<'_>, time: Time, rules: Rules) -> bool {
        self.limited_join(door, time).is_some_and(|join| {
            let is_shut = |link: Link| link.is_shut_to(user, self, rules);
            !join.is_member
                && (self.tenure.refusals.count(&join.row.account) >= join.uses
                    || self.link_with(&stream, key).is_some_and(is_shut))
        })
    }

    /// What a visitor's admission, whose signature holds, shows of the group, or why it would not let them in.
    pub fn preview(&self, visitor: (PublicKey, Admission), time: Time) -> Result<Preview, Refusal> {
        let (stream, (user, admission)) = (self.id().group.stream(), visitor);
        let is_spent = self.is_used_up((stream, &admission.invite, user), time, Rules::PRESENT);
        let wide = self.group_wide().filter(|_| !is_spent).ok_or(Refusal::InviteInvalid)?;
        self.pass_part(stream, visitor).map_or(Ok(()), |it| it.check(self))?;
        let (preview, state) = (wide.preview(visitor, time)?, wide.state());
        let most = state.invites.get(&admission.invite).and_then(|it| it.gate.per_minute);
        match state.meters.rows().get(&Meter::Joins(admission.invite)).zip(most) {
            Some((&(end, used), most)) if time < end && used >= most && !self.has_member(&user) => {
                Err(Refusal::InviteBusy(end - time))
            }
            _ => Ok(preview),
        }
    }
}

impl Joins {
    pub fn of(group: &Group, writes: &[Write], time: Time) -> Self {
        let sent = writes.iter().map(|write| &write.addressed).enumerate();
        let joins = sent
            .filter(|(_, it)| writes.len() > 1 && matches!(it.entry.content, Content::Join { .. }));
        Self(joins.map(|(at, it)| (at, it.entry.author, group.uncounted_join(it, time))).collect())
    }

    /// Keeps the use of each refused join whose author was admitted by another.
    pub fn spend(&self, group: &mut Group, written: &[Written], time: Time) {
        let is_refused = |index: &usize| matches!(written[*index], Written::Refused(_));
        for (index, user, uncounted) in &self.0 {
            if let Some(join) = uncounted
                && is_refused(index)
                && self.0.iter().any(|(other, author, _)| author == user && !is_refused(other))
            {
                Arc::make_mut(&mut group.tenure).refusals.note(join.row, join.uses, time);
            }
        }
    }
}

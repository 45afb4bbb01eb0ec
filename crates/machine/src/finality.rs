//! How the refusal of an entry is made final, and whom that counts against.

use guildhall_protocol::limits::DEADLINE_S_MAX;
use guildhall_protocol::{Addressed, Content, GroupId, NO_TURN, PublicKey, Tag, hash};

use crate::Group;

/// Refusals kept for one member. It counts only entries that they signed, in any stream or none.
pub(crate) const MEMBER_REFUSALS_MAX: u32 = 1024;
/// Refusals kept for all the strangers who hold one invite to the group.
const INVITE_REFUSALS_MAX: u32 = 1 << 16;
/// The same for those whose deadlines are days or years off, for each doubling of that.
const FAR_REFUSALS_MAX: u32 = 64;

/// What of an entry decides how its refusal is made final.
#[derive(Clone, Copy)]
pub struct Sender {
    author: PublicKey,
    /// If it is a join to the group.
    invite: Option<PublicKey>,
    /// It only asks for a turn, or is a circle's creation that someone has sent to a wrong stream.
    is_void: bool,
}

/// See [`Sender::finality`].
pub enum Finality {
    /// The entry is one that this stream can never take.
    Inherent,
    /// The refusal must be kept, as one of at most so many of this account.
    Kept(PublicKey, u32),
    /// The author is a stranger, for whom nothing is kept.
    None,
}

impl Sender {
    pub fn of(group: GroupId, Addressed { stream, entry }: &Addressed) -> Self {
        let (invite, is_misaddressed) = match entry.content {
            Content::Join { invite, .. } if *stream == group.stream() => (Some(invite), false),
            Content::Create { .. } if *stream != group.stream() => {
                (None, *stream != entry.circle(group))
            }
            _ => (None, false),
        };
        Self {
            author: entry.author,
            invite,
            is_void: is_misaddressed
                || entry.content.takes_turn() && entry.annex.turn == Some(NO_TURN),
        }
    }

    /// What a refusal counts against in place of the invite `shared`, and its limit. Anyone can fill
    /// that account, and must not keep it full for longer than they go on.
    ///
    /// So a former member keeps their own. Deadlines that are `ahead_s` off have one for each doubling,
    /// each half as large as the last, which is full for no longer than twice that.
    pub(crate) fn account_apart(
        self,
        group: &Group,
        shared: PublicKey,
        ahead_s: u32,
    ) -> Option<(PublicKey, u32)> {
        if shared == self.author || group.group_wide()?.state().turn(&self.author) > 0 {
            return Some((self.author, MEMBER_REFUSALS_MAX));
        }
        let doublings = (ahead_s.checked_sub(1)? / DEADLINE_S_MAX).checked_ilog2()?;
        let account = PublicKey(hash(Tag::Server, &("far", shared, doublings)).0);
        Some((account, FAR_REFUSALS_MAX.max(INVITE_REFUSALS_MAX >> (doublings + 1))))
    }

    /// It depends on the group-wide stream alone, so it is the same for hidden and absent circles.
    pub fn finality(self, group: &Group) -> Finality {
        let invites = group.group_wide().map(|stream| &stream.state().invites);
        let is_member =
            group.member(&self.author).is_some() || self.author == group.tenure.chain.owner();
        match self.invite {
            _ if is_member && self.is_void => Finality::Inherent,
            _ if is_member => Finality::Kept(self.author, MEMBER_REFUSALS_MAX),
            Some(key) if invites.is_some_and(|invites| invites.get(&key).is_some()) => {
                Finality::Kept(key, INVITE_REFUSALS_MAX)
            }
            // A link is made after its invite is committed, and an invite's key is used once.
            Some(_) => Finality::Inherent,
            None => Finality::None,
        }
    }
}

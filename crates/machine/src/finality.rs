//! How the refusal of an entry is made final, and whom that counts against.

use guildhall_protocol::{Addressed, Content, GroupId, NO_TURN, PublicKey};

use crate::Group;

/// Refusals kept for one member. It counts only entries that they signed, in any stream or none.
const MEMBER_REFUSALS_MAX: u32 = 1024;
/// Refusals kept for all the strangers who hold one invite to the group.
const INVITE_REFUSALS_MAX: u32 = 1 << 16;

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

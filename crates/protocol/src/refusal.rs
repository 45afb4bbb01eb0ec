//! Why the authority says no.

use serde::{Deserialize, Serialize};

use crate::Time;
use crate::limits::*;

/// A no, signed by the authority. The request changed nothing. See [`Refusal::is_final`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// The one answer for a stream that is absent, hidden, or no longer the asker's.
    #[error("there is no such stream, or you are not in it")]
    NoAccess,
    /// Also the one answer for any failed join to a circle.
    #[error(
        "the invite is not valid: it is unknown, expired, revoked or used up, or its circle has banned you or is holding it back"
    )]
    InviteInvalid,
    /// The joiner or the added user is banned.
    #[error("the user is banned")]
    Banned,
    /// The joiner or the added user is in the stream already.
    #[error("the user is already a member")]
    AlreadyMember,
    /// The author's role is too low.
    #[error("your role does not allow this, or does not outrank that user")]
    NotAllowed,
    /// The entry names a member, ban, invite or position that does not exist.
    #[error("what it names is no member, ban or invite there, and no message or name of yours")]
    NoSuchTarget,
    /// The entry breaks a size limit.
    #[error(
        "it would pass a limit on size, or on the number of channels, circles, bans, invites, timeouts or keys"
    )]
    TooLarge,
    /// The entry makes no sense in this stream or at this position.
    #[error("this kind of entry is not valid here")]
    Misplaced,
    /// The owner would leave the group without one.
    #[error("the owner must pass ownership on before leaving")]
    OwnerMustStay,
    /// An earlier copy of the entry may have been committed.
    #[error("the deadline has passed, so the outcome is unknown: read the stream")]
    DeadlinePassed,
    /// The sender's clock is ahead. The statement carries the authority's time.
    #[error("the deadline is too far ahead of the authority's time")]
    DeadlineTooFar,
    /// A signature that the request covers is not valid: an entry's, or an order's.
    #[error("a signature is not valid")]
    BadSignature,
    /// The request came through a server that is not the member's home in this group.
    #[error("that server is not your home in this group")]
    WrongHome,
    /// The order or owner change does not follow the chain's last record, or the entry is signed
    /// for another [epoch](crate::Entry::epoch) or [tenure](crate::Entry::first_tenure).
    #[error("the authority chain has moved on; fetch it and try again")]
    StaleChain,
    /// Handoffs run one at a time, and ownership stays put during one.
    #[error("a handoff is under way")]
    HandoffUnderWay,
    /// The entry's author is outside the group. Keys cost nothing, so the authority keeps no record
    /// of this, and a copy could be committed if the author joined before its deadline.
    #[error("you are not a member of this group")]
    NotMember,
    /// The entry was not committed, but the authority has no room to remember that.
    #[error("too many entries like this one were refused lately for another refusal to be final")]
    Unsettled,
    /// The entry was signed for another [turn](crate::State::turn) than this one, which is its author's.
    #[error("your place in the stream has changed since the entry was signed")]
    WrongTurn(u32),
    /// The user's key here has this number. The one that signed has a lower one, or another recovery key.
    #[error(
        "the key on this device has been replaced, or is not from the recovery phrase that the group knows"
    )]
    WrongKey(u32),
    /// See [`crate::Rules::read_only`].
    #[error("only moderators can post here")]
    ReadOnly,
    /// See [`crate::Rules::slow_s`]. A new entry is taken in so many seconds.
    #[error("slow mode is on, and you can post again in {0} s")]
    SlowMode(u32),
    /// See [`crate::Rules::no_circles`].
    #[error("only moderators can make circles in this group")]
    NoCircles,
    /// See [`crate::Rules::guarded`].
    #[error(
        "only the owner can set the retention, purge over 1,024 positions at once, purge over \
         1,024 a day that are older than 7 days or by members who are, remove or time out over 32 such members \
         a day, or remove the owner of a circle that you are in"
    )]
    Guarded,
    /// A moderator has paused the invite to the group.
    #[error("the invite is paused")]
    InvitePaused,
    /// The invite to the group has reached its rate. It admits again in so many seconds.
    #[error("the invite has admitted all that it may in a minute, and admits more in {0} s")]
    InviteBusy(u32),
    /// See [`crate::Rules::closed`].
    #[error("the group's owner has closed it")]
    GroupClosed,
    /// The owner's first key has signed a record, and the group knows their recovery key.
    #[error("this takes the owner's recovery phrase")]
    NeedsPhrase,
    /// See [`crate::ChannelChange::Archive`].
    #[error("the channel is archived")]
    Archived,
    /// A moderator of the group has removed the circle's owner in the last 30 days.
    #[error(
        "a moderator removed this circle's owner, so for 30 days nobody can set its retention, purge \
         over 1,024 positions at once, or purge what is older than 7 days"
    )]
    Inherited,
    /// See [`crate::Rules::locked`].
    #[error("the group is locked down, so only its moderators can post, invite or add anything")]
    Locked,
    /// Of a later release. It is final unless its tag is critical.
    #[error("a reason that this program does not know")]
    Later(crate::ShortExtension<8>),
    /// See [`crate::Content::Timeout`]. It ends at this time.
    #[error("a moderator has timed you out")]
    TimedOut(crate::Time),
    /// See [`crate::Admission::pass`].
    #[error(
        "the pass is not valid: it is for another key, is used, has expired, or ends over 30 days from now"
    )]
    PassInvalid,
    /// The link would admit the user. See [`crate::Rules::previewed`].
    #[error("the link works, but the group's owner shows nothing before a join")]
    NoPreview,
    /// See [`crate::Operation::Withdraw`].
    #[error("the entry was withdrawn when a block or a quota had turned it away")]
    Withdrawn,
}

impl Refusal {
    /// Whether no copy of the entry has been or will ever be committed, by any tenure.
    pub fn is_final(self) -> bool {
        match self {
            Self::DeadlinePassed | Self::NotMember | Self::Unsettled => false,
            Self::Later(it) => !it.is_critical(),
            _ => true,
        }
    }
}

pub(crate) fn require(condition: bool, refusal: Refusal) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(refusal) }
}

pub(crate) fn check_deadline(deadline: Time, now: Time) -> Result<(), Refusal> {
    match deadline.checked_sub(now) {
        None => Err(Refusal::DeadlinePassed),
        Some(left) if left > DEADLINE_S_MAX => Err(Refusal::DeadlineTooFar),
        Some(_) => Ok(()),
    }
}

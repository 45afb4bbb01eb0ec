//! What a write decides, and which later commit decides otherwise. `vectors/outbox.json` holds both
//! clients to these rules.

use std::mem::discriminant;

use guildhall_protocol::limits::LIFETIME_S;
use guildhall_protocol::{Content, Entry, Hash, PublicKey, Role, Salt, Setting, Time, index_of};
use serde::{Deserialize, Serialize};

/// The bytes of a decision's salt that hold its first deadline. Random ones read as far ahead.
const STAMP_BYTES: usize = 6;

/// Each has its own room in the record, so that none crowds another out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    Message,
    /// Its loss shows something to someone, so it is repeated unasked.
    Removal,
    Other,
}

impl Kind {
    pub fn of(content: &Content) -> Self {
        use Content::*;
        match content {
            Message { .. } => Self::Message,
            Ban { .. } | Kick { .. } | Purge { .. } | Retract { .. } | Revoke { .. } => {
                Self::Removal
            }
            _ => Self::Other,
        }
    }
}

/// It is the same for each signing of an entry.
pub(crate) fn author_hash(entry: &Entry) -> Hash {
    Entry::author_hash(entry.author, entry.salt_hash())
}

/// Whether lost removals go first. They do not hold up what their author needs to make them.
pub(crate) fn follows_removals(content: &Content) -> bool {
    Kind::of(content) != Kind::Removal
        && !matches!(content, Content::Join { .. } | Content::Accept | Content::SetHome(_))
}

/// The same bytes make the same circle again, and the others are signed for the stream as it is.
pub(crate) fn may_name_epoch(content: &Content) -> bool {
    !(content.takes_turn()
        || content.tightens_history()
        || matches!(content, Content::Create { .. }))
}

/// Has the salt of a decision show when it was first made, whenever it lands.
pub(crate) fn stamped(mut salt: Salt, content: &Content, deadline: Time) -> Salt {
    if Kind::of(content) != Kind::Message {
        salt[..STAMP_BYTES].copy_from_slice(&u64::from(deadline).to_be_bytes()[8 - STAMP_BYTES..]);
    }
    salt
}

/// Whether the commit at `position` was decided after the one that first landed at `first`, at `time`.
/// After a loss it may be the repeat of an earlier decision.
pub(crate) fn is_later(position: u64, salt: &Salt, (first, time): (u64, Time)) -> bool {
    let stamp = salt[..STAMP_BYTES].iter().fold(0, |sum, byte| sum << 8 | u64::from(*byte));
    let has_same_loss = position - index_of(position) == first - index_of(first);
    position > first && (has_same_loss || stamp >= u64::from(time) + u64::from(LIFETIME_S))
}

/// Whether committing `earlier` again would undo `later`. Each comes with its author.
pub(crate) fn overrules(
    (by, later): (PublicKey, &Content),
    (author, earlier): (PublicKey, &Content),
) -> bool {
    use Content::*;
    match (earlier, later) {
        // These end with their maker's right.
        (Invite { .. } | Offer { .. }, Leave) if by == author => true,
        (
            Invite { .. } | Offer { .. },
            Kick { user } | Ban { user } | SetRole { user, role: Role::Member },
        ) if *user == author => true,
        (Ban { user }, Unban { user: other })
        | (Unban { user }, Ban { user: other } | Unban { user: other })
        | (Kick { user }, Offer { user: other } | PassOwnership { user: other, .. })
        | (Kick { user }, SetRole { user: other, role: Role::Moderator })
        | (SetRole { user, .. }, SetRole { user: other, .. } | PassOwnership { user: other, .. })
        | (
            Offer { user } | SetRole { user, role: Role::Moderator },
            Kick { user: other } | Ban { user: other },
        ) => user == other,
        (Kick { user }, Join { .. } | Accept) | (Offer { user }, Decline | Leave) => *user == by,
        (Offer { user }, Revoke { key }) | (Revoke { key }, Offer { user }) => user == key,
        (Invite { key, .. } | Revoke { key }, Invite { key: other, .. })
        | (PauseInvite { key, .. }, PauseInvite { key: other, .. })
        | (RateInvite { key, .. }, RateInvite { key: other, .. })
        | (
            Invite { key, .. } | PauseInvite { key, .. } | RateInvite { key, .. },
            Revoke { key: other },
        ) => key == other,
        (Set(one), Set(other)) => is_same_setting(one, other),
        (SetName(_) | SetProfile(_), SetName(_))
        | (SetHome(_) | SetProfile(_), SetHome(_))
        | (SetName(_) | SetHome(_) | SetProfile(_), SetProfile(_) | Join { .. })
        | (Leave, Join { .. } | Accept)
        | (Create { .. }, Leave) => by == author,
        (Decline, Offer { user }) => *user == author,
        _ => false,
    }
}

/// Whether `earlier` has ended something that `later`, which overrules it, does not give back: a
/// member's role, circles and floor, a moderator's links, or the past for newcomers. So if a loss
/// takes both, both are repeated in their order, and such a kick no longer goes first or unasked.
pub(crate) fn outlasts(earlier: &Content, later: &Content) -> bool {
    let ends =
        matches!(earlier, Content::Kick { .. } | Content::SetRole { role: Role::Member, .. });
    (ends || earlier.tightens_history()) && !matches!(later, Content::PassOwnership { .. })
}

fn is_same_setting(one: &Setting, other: &Setting) -> bool {
    match (one, other) {
        (Setting::Key { name, .. }, Setting::Key { name: other, .. }) => name == other,
        (Setting::Rule(rule), Setting::Rule(other)) => discriminant(rule) == discriminant(other),
        _ => discriminant(one) == discriminant(other),
    }
}

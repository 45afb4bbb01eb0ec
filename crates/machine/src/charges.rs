//! What an entry counts for against its author's quota. No replicated decision depends on it.

use guildhall_protocol::{Content, Entry, GroupId, PublicKey, Role, Rule, Setting, encode};

use crate::row_bytes::STREAM_BYTES;

/// About what a slot takes on disk, besides its content.
pub const ENTRY_BYTES: u64 = 256;

/// An author in a group, and the bytes of one of their entries.
pub type Charge = ((GroupId, PublicKey), u64);

pub fn content_bytes(content: &Content) -> usize {
    match content {
        Content::Message { body, .. } => body.len(),
        content => encode(content).len(),
    }
}

/// `None` for a join, which its invite limits, so that a crowd of joiners costs no bookkeeping.
pub fn charge(group: GroupId, Entry { author, content, .. }: &Entry) -> Option<Charge> {
    let stream = match content {
        Content::Join { .. } => return None,
        Content::Create { .. } => STREAM_BYTES,
        _ => 0,
    };
    Some(((group, *author), ENTRY_BYTES + stream + content_bytes(content) as u64))
}

/// Whether the content takes away text, a member, a right or a way in.
pub fn removes(content: &Content) -> bool {
    matches!(
        content,
        Content::Leave
            | Content::Kick { .. }
            | Content::Ban { .. }
            | Content::SetRole { role: Role::Member, .. }
            | Content::Revoke { .. }
            | Content::Decline
            | Content::PauseInvite { is_paused: true, .. }
            | Content::RateInvite { per_minute: Some(_), .. }
            | Content::Set(Setting::Rule(
                Rule::ReadOnly(true)
                    | Rule::SlowS(1..)
                    | Rule::NoCircles(true)
                    | Rule::Closed(true)
            ))
            | Content::Retract { .. }
            | Content::Purge { .. }
            | Content::Set(Setting::RetentionS(Some(_)))
    )
}

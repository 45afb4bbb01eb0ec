//! What an entry counts for against its author's quota. No replicated decision depends on it.

use guildhall_protocol::{
    Addressed, ChannelChange, Content, Entry, GroupId, PublicKey, Role, Rule, Setting, Slot, encode,
};

use crate::row_bytes::STREAM_BYTES;
use crate::{Group, Write};

/// About what a slot takes on disk, besides its content.
pub const ENTRY_BYTES: u64 = 256;

/// An author in a group, and the bytes of one of their entries.
pub type Charge = ((GroupId, PublicKey), u64);

/// So many of each [`Cause`] count against no quota: at once, and again in each hour.
pub const FREE_PER_HOUR: u64 = 16;
/// A home's row at its largest.
const HOME_BYTES: u64 = 8 << 10;

/// Why the authority commits on someone's behalf.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Cause {
    /// A user's certificate.
    Key,
    /// The addresses of the home that a user names.
    Contact,
    /// A home's own card.
    Card,
}

/// What such commits count for, and against whom.
#[derive(Clone, Copy, Debug)]
pub struct Caused {
    pub cause: Cause,
    pub charge: Charge,
}

impl Caused {
    /// A `Certify` of `user` in so many streams.
    pub fn key(group: GroupId, user: PublicKey, certify: &Content, streams: usize) -> Self {
        Self { cause: Cause::Key, charge: ((group, user), slot_bytes(certify) * streams as u64) }
    }

    /// Any key can be a home, so whoever brings one in also answers for its free cards.
    pub fn contact(group: GroupId, user: PublicKey) -> Self {
        Self { cause: Cause::Contact, charge: ((group, user), FREE_PER_HOUR * HOME_BYTES) }
    }

    /// A home has no quota.
    pub fn card(group: GroupId, home: PublicKey) -> Self {
        Self { cause: Cause::Card, charge: ((group, home), 0) }
    }
}

impl Group {
    /// About the most that removals from the group among `writes` commit in circles. It counts
    /// against nobody, since that would show a moderator those circles.
    pub fn removal_bytes(&self, writes: &[Write]) -> u64 {
        let circles = |Write { addressed: Addressed { stream, entry }, .. }: &Write| {
            let user = entry.removes().filter(|_| *stream == self.id().group.stream())?;
            let may = user == entry.author || self.member(&entry.author)?.role > Role::Member;
            may.then(|| self.circles_of(&user).len() as u64)
        };
        // The removal, and then an heir or a closing.
        2 * ENTRY_BYTES * writes.iter().filter_map(circles).sum::<u64>()
    }
}

/// About what a slot with `content` takes.
pub fn slot_bytes(content: &Content) -> u64 {
    ENTRY_BYTES + content_bytes(content) as u64
}

pub fn content_bytes(content: &Content) -> usize {
    match content {
        Content::Message { body, .. } => body.len(),
        content => encode(content).len(),
    }
}

impl crate::Command {
    /// About what the skeletons of its commits take on disk. A write's own hashes, which are logged and
    /// not stored, already stand for that of a message.
    pub fn skeleton_bytes(&self) -> usize {
        const WITHHELD_BYTES: usize = 80;
        match self {
            Self::Write { writes, .. } => {
                let entries = writes.iter().map(|write| &write.addressed.entry);
                let whole = entries.filter(|it| !matches!(it.content, Content::Message { .. }));
                whole.map(|entry| encode(entry).len()).sum()
            }
            Self::Target { step: crate::TargetStep::Import { runs, .. }, .. } => {
                let slots = runs.iter().flat_map(|it| it.run.slots.encoded());
                slots.map(|it| Slot::message_time(it).map_or(it.len(), |_| WITHHELD_BYTES)).sum()
            }
            _ => 0,
        }
    }
}

/// `None` for a join, which its invite limits, so that a crowd of joiners costs no bookkeeping.
pub fn charge(group: GroupId, Entry { author, content, .. }: &Entry) -> Option<Charge> {
    let stream = match content {
        Content::Join { .. } => return None,
        Content::Create { .. } | Content::Channel(ChannelChange::Create { .. }) => STREAM_BYTES,
        _ => 0,
    };
    Some(((group, *author), stream + slot_bytes(content)))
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
            | Content::Channel(ChannelChange::Archive { is_archived: true, .. })
            | Content::Decline
            | Content::Timeout { for_s: 1.., .. }
            | Content::KeepInvite { is_lasting: false, .. }
            | Content::PauseInvite { is_paused: true, .. }
            | Content::RateInvite { per_minute: Some(_), .. }
            | Content::Set(Setting::Rule(
                Rule::ReadOnly(true)
                    | Rule::SlowS(1..)
                    | Rule::NoCircles(true)
                    | Rule::Closed(true)
                    | Rule::Locked(true)
                    | Rule::Previewed(false)
            ))
            | Content::Retract { .. }
            | Content::Purge { .. }
            | Content::Set(Setting::RetentionS(Some(_)))
    )
}

//! Whatever hides content comes with its warrant: the signed entries that gave the right to hide it.
//!
//! A warrant is bare entries. Each is signed for its group and stream, which no authority can forge.
//! A proof of its position would add only that authority's word, and show the roots of that time.
//! Order matters only for a floor, so the entry that ends full history signs its own place.
//!
//! Only the tenure signs a circle's succession. So that comes with its *grounds*, which members have
//! signed: what let the heir in, and what ended an owner's stay in the circle or in the group.

mod selection;

use serde::{Deserialize, Serialize};

pub use self::selection::{Grantor, Source, Warrants};
use crate::limits::DEADLINE_S_MAX;
use crate::marks::mark;
use crate::marks::marked;
use crate::{
    Chain, Charter, Content, Entry, GroupId, Member, Policy, PublicKey, Role, Salt, Setting, Slots,
    StreamId,
};

impl Charter {
    /// Makes `salt` say that the group will be created with this policy.
    pub fn salt_for(mut salt: Salt, history: Policy) -> Salt {
        mark(&mut salt, history);
        salt
    }
}

impl Chain {
    /// The policy that `stream` began with, if it is marked. It then began guarded too.
    pub(crate) fn marked_policy(&self, stream: StreamId) -> Option<Policy> {
        marked(if stream == self.group().stream() { &self.charter().salt } else { &stream.0 })
    }
}

/// What a stream's entries can allow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Right {
    /// To set roles, and to pass ownership on.
    Owner(PublicKey),
    /// To purge, and to change settings.
    Moderator(PublicKey),
    /// To expire messages that are so many seconds old.
    Retention(u32),
    /// To give a member a floor above 0.
    Floor,
    /// To [erase much](Content::erases_much). No entry gives it: an owner has it, and so has a
    /// moderator together with [`Self::Unguarded`].
    Eraser(PublicKey),
    /// The owner has lifted the [guard](crate::Rules::guarded), or the stream began with none.
    Unguarded,
    /// A ground: a moderator has made an invite or an offer for this key.
    Invited(PublicKey),
    /// A ground: the user has joined by an invite.
    Joined(PublicKey),
    /// A ground: the user has left, or a moderator has put them out.
    Gone(PublicKey),
}

impl Entry {
    /// Whether it gives floors, and can have been committed before `member` joined. The times
    /// count too, or the authority could show them a past in which their join came later.
    pub(crate) fn floors(&self, member: &Member) -> bool {
        self.grants().contains(&Right::Floor)
            && self.earliest() < member.joined
            && self.deadline <= member.joined_at.saturating_add(DEADLINE_S_MAX)
    }

    /// The right that this entry rests on, if it hides content or gives a right.
    pub fn needs(&self) -> Option<Right> {
        match self.content {
            Content::Expire { retention_s, .. } => Some(Right::Retention(retention_s)),
            _ if self.content.erases_much() => Some(Right::Eraser(self.author)),
            _ if self.content.role_needed(true) == Role::Owner => Some(Right::Owner(self.author)),
            Content::Purge { .. } | Content::Set(_) => Some(Right::Moderator(self.author)),
            _ => None,
        }
    }

    /// The rights that it gives. Only an entry that gives some, or a ground, can be part of a warrant.
    pub fn grants(&self) -> Vec<Right> {
        let owner = |user| vec![Right::Owner(user), Right::Moderator(user)];
        match self.content {
            Content::Create { history: Policy::Full, .. } => owner(self.author),
            Content::Create { .. } => [owner(self.author), vec![Right::Floor]].concat(),
            Content::PassOwnership { user, .. } => owner(user),
            Content::SetRole { user, role: Role::Moderator } => vec![Right::Moderator(user)],
            Content::Set(Setting::RetentionS(Some(seconds))) => vec![Right::Retention(seconds)],
            Content::Set(Setting::History(Policy::SinceJoin)) => vec![Right::Floor],
            Content::Set(Setting::Rule(crate::Rule::Guarded(false))) => vec![Right::Unguarded],
            _ => Vec::new(),
        }
    }

    /// The ground for a succession that it gives, and the right that it then rests on.
    pub fn ground(&self) -> Option<(Right, Option<Right>)> {
        let by_moderator = |ground| Some((ground, Some(Right::Moderator(self.author))));
        match self.content {
            Content::Invite { key, .. } | Content::Offer { user: key } => {
                by_moderator(Right::Invited(key))
            }
            Content::Join { invite, .. } => {
                Some((Right::Joined(self.author), Some(Right::Invited(invite))))
            }
            Content::Leave => Some((Right::Gone(self.author), None)),
            Content::Kick { user } | Content::Ban { user } => by_moderator(Right::Gone(user)),
            _ => None,
        }
    }
}

/// Which warrants one reader of one stream is owed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Due {
    /// The chain names the group's owners. A circle's first owner is shown by its creation.
    pub(crate) is_circle: bool,
    /// Not in a circle whose creation holds a name that this reader may not see.
    for_purges: bool,
    /// Only in a stream that is known to have begun with full history. In any other the
    /// creation gave that right, or cannot be shown.
    pub(crate) for_floor: bool,
    /// Not an unmarked circle. Who owns a group is public, so showing that needlessly tells nothing.
    may_be_guarded: bool,
    /// In a marked circle. An older one may have an heir whose grounds were lost with a torn copy.
    pub(crate) for_heirs: bool,
    /// The group-wide stream gives every right but a retention.
    pub(crate) is_channel: bool,
}

impl Due {
    /// In a snapshot, for a reader with this `floor`.
    pub fn at_floor(chain: &Chain, stream: StreamId, floor: u64) -> Self {
        let shared = Self::in_tail(chain.group(), stream);
        Self {
            for_purges: shared.for_purges || floor == 0,
            for_floor: floor > 0 && chain.marked_policy(stream) == Some(Policy::Full),
            ..shared
        }
    }

    /// In a tail's frame, which readers of every floor share.
    pub fn in_tail(group: GroupId, stream: StreamId) -> Self {
        let is_channel = stream.is_channel();
        let is_circle = stream != group.stream() && !is_channel;
        let is_shown = !is_circle || marked(&stream.0).is_some();
        let for_heirs = is_circle && is_shown;
        Self {
            is_circle,
            for_purges: is_shown,
            for_floor: false,
            may_be_guarded: is_shown,
            for_heirs,
            is_channel,
        }
    }

    /// Whether it is a circle whose stripped creation a reader of any floor may see.
    pub fn shows_creation(self) -> bool {
        self.for_heirs
    }

    /// Those of `warrants` that are of the group-wide stream, as all before a circle's creation or a
    /// channel's first retention are, and the stream's own.
    pub fn parts(self, warrants: &[Entry]) -> (&[Entry], &[Entry]) {
        if self.is_channel {
            let is_own = |it: &Entry| matches!(it.content, Content::Set(Setting::RetentionS(_)));
            return warrants.split_at(warrants.iter().position(is_own).unwrap_or(warrants.len()));
        }
        let creation = warrants.iter().position(|it| matches!(it.content, Content::Create { .. }));
        warrants.split_at(creation.filter(|_| self.for_heirs).unwrap_or(0))
    }

    /// The rights that must be shown with `entries`.
    pub fn rights<E: std::borrow::Borrow<Entry>>(
        self,
        entries: impl IntoIterator<Item = E>,
    ) -> Vec<Right> {
        let hides = |entry: &E| {
            matches!(entry.borrow().content, Content::Purge { .. } | Content::Expire { .. })
        };
        let purges = entries.into_iter().take_while(|_| self.for_purges).filter(hides);
        let floor = self.for_floor.then_some(Right::Floor);
        purges.filter_map(|entry| entry.borrow().needs()).chain(floor).collect()
    }

    /// The same for packed slots, of which only the purges are decoded.
    pub fn rights_in<'a>(self, slots: impl IntoIterator<Item = &'a Slots>) -> Vec<Right> {
        self.rights(slots.into_iter().flat_map(Slots::warranted))
    }
}

//! Whatever hides content comes with its warrant: the signed entries that gave the right to hide it.
//!
//! A warrant is bare entries. Each is signed for its group and stream, which no authority can forge.
//! A proof of its position would add only that authority's word, and show the roots of that time.
//! Order matters only for a floor, so the entry that ends full history signs its own place.

use std::collections::BTreeMap;
use std::sync::Arc;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::limits::{CIRCLE_OWNERS_MAX, DEADLINE_S_MAX};
use crate::{
    Chain, Charter, Content, Entry, GroupId, Member, Policy, PublicKey, Role, Salt, Setting, Slots,
    StreamId,
};

/// Ends the salt of a charter or the id of a circle, and is followed by the first policy. Both are
/// out of an authority's hands, so it cannot say of such a stream that its creation is too old to show.
const MARK: [u8; 3] = *b"gh3";

pub(crate) fn mark(bytes: &mut [u8], policy: Policy) {
    let [a, b, c] = MARK;
    *bytes.last_chunk_mut().expect("salts and ids are longer") = [a, b, c, policy as u8];
}

fn marked(bytes: &[u8]) -> Option<Policy> {
    let is_marked = |policy: &Policy| {
        bytes
            .split_last()
            .is_some_and(|(last, rest)| *last == *policy as u8 && rest.ends_with(&MARK))
    };
    [Policy::SinceJoin, Policy::Full].into_iter().find(is_marked)
}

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
}

impl Content {
    /// Whether it gives a floor to whoever joins after it. Its entry says [when](Entry::earliest).
    pub fn tightens_history(&self) -> bool {
        matches!(self, Self::Set(Setting::History(Policy::SinceJoin)))
    }
}

impl Entry {
    /// The lowest index that it can have. From format 3 on, one that
    /// [tightens history](Content::tightens_history) ends its salt with the size of the stream as
    /// its author found it.
    pub fn earliest(&self) -> u64 {
        let is_placed = self.version >= crate::FORMAT_3 && self.content.tightens_history();
        self.salt.last_chunk().filter(|_| is_placed).map_or(0, |end| u64::from_le_bytes(*end))
    }

    /// Sets [`Self::earliest`], if it has one. It must then be signed.
    pub fn not_before(mut self, index: u64) -> Self {
        if self.version >= crate::FORMAT_3 && self.content.tightens_history() {
            *self.salt.last_chunk_mut().expect("a salt is longer") = index.to_le_bytes();
        }
        self
    }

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

    /// The rights that it gives. Only an entry that gives some can be part of a warrant.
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
        let is_circle = stream != group.stream();
        let is_shown = !is_circle || marked(&stream.0).is_some();
        Self { is_circle, for_purges: is_shown, for_floor: false, may_be_guarded: is_shown }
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

/// An entry that gave a right, with its position.
pub type Source = Arc<(u64, Entry)>;

/// The first entry of a stream that gave each right. It follows from the stream, and no root covers
/// it. A later entry would tell a reader no more, and the first lies before every use of its right.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Warrants(pub OrdMap<Right, Source>);

impl Warrants {
    /// Those that came in one list, whose order stands for their positions.
    pub fn among<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> Self {
        let mut warrants = Self::default();
        (0..).zip(entries).for_each(|(index, entry)| warrants.note(entry, index));
        warrants
    }

    /// Whether `entry` would make a circle's line of owners too long to send with each purge.
    pub fn overflow(&self, due: Due, entry: &Entry) -> bool {
        let Content::PassOwnership { user, .. } = entry.content else { return false };
        let line = || self.select(due, &[Right::Owner(entry.author)], u64::MAX).0.len();
        due.is_circle
            && due.for_purges
            && !self.0.contains_key(&Right::Owner(user))
            && line() >= CIRCLE_OWNERS_MAX
    }

    /// Takes one of the stream's entries, in any order. It keeps none of a creation's names that can go.
    pub fn note(&mut self, entry: &Entry, position: u64) {
        let mut source = None;
        for right in entry.grants() {
            if self.0.get(&right).is_none_or(|first| position < first.0) {
                let source = source.get_or_insert_with(|| {
                    Arc::new((position, entry.stripped().unwrap_or_else(|| entry.clone())))
                });
                self.0.insert(right, source.clone());
            }
        }
    }

    /// The entries that gave `rights` before `end`, and those that they rest on, oldest first.
    /// Also whether each right was found: one that the chain or a tenure gave is not.
    pub fn select(&self, due: Due, rights: &[Right], end: u64) -> (Vec<Entry>, bool) {
        let (mut shown, mut is_whole) = (BTreeMap::new(), true);
        let mut wanted = Vec::from_iter(rights.iter().map(|right| (*right, end)));
        while let Some((right, end)) = wanted.pop() {
            if let Right::Eraser(user) = right {
                // The earlier of the two lies before every use, if the stream began guarded.
                let given = |right| Some((self.0.get(&right)?.0, right));
                let first =
                    [Right::Owner(user), Right::Unguarded].into_iter().filter_map(given).min();
                let first = first.filter(|(position, _)| *position < end && due.may_be_guarded);
                wanted.extend(first.map(|(_, right)| (right, end)));
                wanted.push((Right::Moderator(user), end));
                continue;
            }
            let Some((position, entry)) =
                self.0.get(&right).map(|it| &**it).filter(|it| it.0 < end)
            else {
                is_whole = false;
                continue;
            };
            let is_in_chain = !due.is_circle && entry.needs().is_none() && right != Right::Floor;
            if !is_in_chain && shown.insert(*position, entry).is_none() {
                wanted.extend(entry.needs().map(|right| (right, *position)));
            }
        }
        (shown.into_values().cloned().collect(), is_whole)
    }
}

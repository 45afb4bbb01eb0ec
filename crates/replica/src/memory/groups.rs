//! How far groups may grow where they are.
//!
//! A group grows only while what is still free is a fair part of what it holds. So the largest is
//! refused first, and leaves room to all smaller ones, however many keys its members have.
//! In the same way its circles are refused before its group-wide stream, and leave room for joins.

use guildhall_machine::{Group, TenureId, Write, footprint};
use guildhall_protocol::{Addressed, Content, Problem, PublicKey, Refusal, Role, Setting, Time};

use super::{Booking, Memory};
use crate::Load;
use crate::shard_state::ShardState;
use crate::space::removes;

/// All groups together stay within this part of the memory.
const GROUPS_DIVISOR: u64 = 2;
/// Or within so many sixteenths of it above what they [inherited](super::inheritance), if that is
/// more. The largest leaves two of those to the others.
const HEIRS_SIXTEENTHS: u64 = 3;
/// A refusal begins and ends within this part of the memory of its limit.
const EDGE_DIVISOR: u64 = 64;
/// A group is founded only while this part of that half is free, which keeps it for those that are here.
const FOUNDING_DIVISOR: u64 = 16;
/// One group's refusals take this part of the memory only in a flood.
const REFUSALS_DIVISOR: u64 = 64;
/// What one replica has let in may take this part of the room.
const BOOKED_DIVISOR: u64 = 16;

/// The group-wide stream leaves this part of its circles' footprint free. They leave over twice
/// that, so it can have half of what they leave, and other groups the rest.
const CIRCLES_DIVISOR: u64 = 15;

/// What a command keeps, as the part of its group's footprint that it must leave free.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Growth {
    /// A row or a stream that a newcomer [answers for](Group::sponsor). These stop first, so that a
    /// raid leaves room for joins.
    Newcomers = 1,
    /// Any other. These stop next, so that the group's members can go on talking.
    Lasting = 3,
    /// At most a last block, and what a retry needs.
    Passing = 7,
}

/// Where a command writes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Scope {
    /// There alone, but for joins of circles by the invites of that stream's moderators.
    GroupWide,
    AnyStream,
}

/// What asks for room.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Claim {
    Founding,
    Group(TenureId, Growth, Scope),
}

impl Growth {
    /// `None` for a removal. Only a circle that the author is in makes a difference.
    fn of(group: &Group, Addressed { stream, entry }: &Addressed) -> Option<Self> {
        let is_in = |user| group.circles.has(user, stream);
        match &entry.content {
            // Any member can have circles, and ban made-up keys from them.
            Content::Ban { user } if *stream != group.id().group.stream() => {
                (!is_in(&entry.author) || !is_in(user)).then_some(Self::Lasting)
            }
            content if removes(content) => None,
            Content::Invite { .. }
            | Content::Offer { .. }
            | Content::Set(Setting::Key { value: Some(_), .. }) => Some(Self::Lasting),
            _ if entry.admits().is_some() => Some(Self::Lasting),
            _ => Some(Self::Passing),
        }
    }
}

fn moderates(group: &Group, user: &PublicKey) -> bool {
    group.member(user).is_some_and(|it| it.role >= Role::Moderator)
}

/// Whether a removal could be one of a flood that is sent only to be refused, and so remembered.
fn may_be_idle(group: &Group, Addressed { stream, entry }: &Addressed) -> bool {
    let leaves_group = entry.content == Content::Leave && *stream == group.id().group.stream();
    !moderates(group, &entry.author) && !leaves_group
}

impl Memory {
    /// Refuses what newcomers would add past their part of the group's share.
    pub fn check_newcomers(
        &self,
        (group, time): (&Group, Time),
        writes: &[Write],
        is_newcomer: impl Fn(&PublicKey) -> bool,
    ) -> Result<(), Problem> {
        let entries = writes.iter().map(|write| &write.addressed);
        let rows = entries.filter(|it| Growth::of(group, it) == Some(Growth::Lasting));
        let claim = Claim::Group(group.id(), Growth::Newcomers, Scope::AnyStream);
        let is_refused = self.room_for(claim).is_none()
            && rows.filter_map(|it| group.sponsor(it, writes, time)).any(|it| is_newcomer(&it));
        if is_refused { Err(self.refuse(Load::GroupMemory)) } else { Ok(()) }
    }

    /// Lets in a request's entries, whose signatures hold. `time` is the group's.
    pub async fn book_writes(
        &self,
        (group, time): (&Group, Time),
        writes: &[Write],
    ) -> Result<Option<Booking<'_>>, Problem> {
        let entries = writes.iter().map(|write| &write.addressed);
        let refusals = footprint::of_refusals(group.tenure.refusals.unpaid());
        let is_flooded = refusals > self.least_bytes() / REFUSALS_DIVISOR;
        // Such an entry cannot commit, and its refusal would be kept for as long as its author likes.
        let is_far = |it: &Addressed| it.entry.check_form(time) == Err(Refusal::DeadlineTooFar);
        if is_flooded && (entries.clone().any(is_far) || group.may_keep_uses(writes, time)) {
            return Err(self.refuse(Load::GroupMemory));
        }
        let growth = |entry| {
            let is_suspect = || is_flooded && may_be_idle(group, entry);
            Growth::of(group, entry).or_else(|| is_suspect().then_some(Growth::Passing))
        };
        let Some(growth) = entries.clone().filter_map(growth).min() else {
            return Ok(None);
        };
        let is_moderated = |it: &Addressed| {
            it.stream == group.id().group.stream()
                || matches!(it.entry.content, Content::Join { .. })
                    && group.sponsor(it, writes, time).is_some_and(|maker| moderates(group, &maker))
        };
        let scope =
            if entries.clone().all(is_moderated) { Scope::GroupWide } else { Scope::AnyStream };
        let bytes = entries.map(|it| footprint::of_entry(&it.entry.content)).sum();
        self.book_for(Claim::Group(group.id(), growth, scope), bytes).await.map(Some)
    }

    /// Lets in one more home's card.
    pub async fn book_card(&self, group: &Group) -> Result<Booking<'_>, Problem> {
        // Its members have been let in as lasting growth, and must not be left without it.
        let claim = Claim::Group(group.id(), Growth::Passing, Scope::GroupWide);
        self.book_for(claim, footprint::of_cards(1)).await
    }

    /// Lets in so many refusals that no entry pays for.
    pub async fn book_refusals(
        &self,
        group: TenureId,
        count: usize,
    ) -> Result<Booking<'_>, Problem> {
        let claim = Claim::Group(group, Growth::Passing, Scope::AnyStream);
        self.book_for(claim, footprint::of_refusals(count)).await
    }

    /// Lets in a new group.
    pub async fn book_founding(&self) -> Result<Booking<'_>, Problem> {
        self.book_for(Claim::Founding, footprint::of_group(1)).await
    }

    pub(super) fn has_room_for_founding(&self) -> bool {
        self.room_for(Claim::Founding).is_some()
    }

    async fn book_for(&self, claim: Claim, bytes: u64) -> Result<Booking<'_>, Problem> {
        let most = async || {
            let room = self.room_for(claim).ok_or_else(|| self.refuse(Load::GroupMemory))?;
            Ok(room / BOOKED_DIVISOR)
        };
        self.groups.book(bytes, most).await
    }

    /// Whether any of the group's entries are refused.
    fn is_stopped(&self, id: TenureId) -> bool {
        let is_refused = |growth| {
            let room = |scope| self.room_for(Claim::Group(id, growth, scope));
            room(Scope::AnyStream).is_none() || room(Scope::GroupWide).is_none()
        };
        is_refused(Growth::Lasting) || is_refused(Growth::Passing)
    }

    /// Those of `log`. No group must leave more free than it has, so small ones are looked at only near the limit.
    pub fn stopped(&self, log: &ShardState) -> Vec<TenureId> {
        log.footprint().groups_over(self.spare_bytes()).filter(|id| self.is_stopped(*id)).collect()
    }

    /// The footprint that all groups together may have.
    pub fn groups_limit_bytes(&self) -> u64 {
        let (memory, inherited) = (self.least_bytes(), self.inherited_bytes());
        let inherited = inherited.unwrap_or_else(|| self.held_bytes());
        (memory / GROUPS_DIVISOR).max(inherited + memory / 16 * HEIRS_SIXTEENTHS)
    }

    /// Forgets the groups that have gone, and those so far from the limit that their next claim opens them.
    pub(super) fn tidy_edges(&self) {
        let spare = self.spare_bytes();
        let is_near = |id| self.held_by(id) >= spare.max(1);
        self.edges.retain(|claim| !matches!(claim, Claim::Group(id, ..) if !is_near(*id)));
    }

    /// A group with less is twice as far from its limit as any edge.
    fn spare_bytes(&self) -> u64 {
        let width = self.least_bytes() / EDGE_DIVISOR;
        self.groups_limit_bytes().saturating_sub(self.held_bytes() + 2 * width)
    }

    fn held_by(&self, id: TenureId) -> u64 {
        self.log_of(id).footprint().of_group(id)
    }

    fn log_of(&self, id: TenureId) -> &ShardState {
        &self.logs[self.logs[0].config.log_of(id.group)]
    }

    /// What `claim` must leave free. A group that inherited more than it could have grown to leaves
    /// no more than one that has.
    fn kept_by(&self, claim: Claim) -> u64 {
        let half = self.least_bytes() / GROUPS_DIVISOR;
        match claim {
            // With what the new group takes at once. The rest is no more than two edges can span.
            Claim::Founding => half / FOUNDING_DIVISOR + footprint::NEW_GROUP_BYTES,
            Claim::Group(id, part, scope) => {
                let (footprint, part) = (self.log_of(id).footprint(), part as u64);
                let apart = if scope == Scope::GroupWide { footprint.of_circles(id) } else { 0 };
                let kept = (footprint.of_group(id) - apart) / part + apart / CIRCLES_DIVISOR;
                kept.min(half / (part + 1))
            }
        }
    }

    /// The room for groups, unless `claim` is refused.
    fn room_for(&self, claim: Claim) -> Option<u64> {
        let room = self.groups_limit_bytes() as i64 - self.held_bytes() as i64;
        let (own, width) = (room - self.kept_by(claim) as i64, self.least_bytes() / EDGE_DIVISOR);
        let is_open = self.edges.is_open(claim, own, width, &*self.logs[0].host.random);
        is_open.then_some(room.max(0) as u64)
    }
}

//! How far groups may grow where they are.
//!
//! A group grows only while what is still free is a fair part of what it holds. So the largest is
//! refused first, and leaves room to all smaller ones, however many keys its members have.

use guildhall_machine::{Group, Write, footprint};
use guildhall_protocol::{Addressed, Content, Problem, Setting};

use super::{Memory, MemoryBooking};
use crate::Load;
use crate::space::removes;

/// All groups together stay within this part of the memory.
const GROUPS_DIVISOR: u64 = 2;
/// A group is founded only while this part of that is free, which keeps it for those that are here.
const FOUNDING_DIVISOR: u64 = 16;
/// What one replica has let in may take this part of the room.
const BOOKED_DIVISOR: u64 = 16;

/// What a command keeps, as the part of its group's footprint that it must leave free.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Growth {
    /// A row or a stream. These stop first, so that the group's members can go on talking.
    Lasting = 3,
    /// At most a last block, and what a retry needs.
    Passing = 7,
}

impl Growth {
    /// `None` for a removal. Only a circle that the author is in makes a difference.
    fn of(group: &Group, Addressed { stream, entry }: &Addressed) -> Option<Self> {
        let is_in = |user| group.circles_of(user).binary_search(stream).is_ok();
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

impl Memory {
    /// Lets in a request's entries, whose signatures hold.
    pub async fn book_writes(
        &self,
        group: &Group,
        writes: &[Write],
    ) -> Result<Option<MemoryBooking<'_>>, Problem> {
        let entries = writes.iter().map(|write| &write.addressed);
        let Some(growth) = entries.clone().filter_map(|it| Growth::of(group, it)).min() else {
            return Ok(None);
        };
        let bytes = entries.map(|it| footprint::of_entry(&it.entry.content)).sum();
        self.book_for(group, growth, bytes).await.map(Some)
    }

    /// Lets in one more home's card.
    pub async fn book_card(&self, group: &Group) -> Result<MemoryBooking<'_>, Problem> {
        // Its member has been let in as lasting growth, and must not be left without it.
        self.book_for(group, Growth::Passing, footprint::of_cards(1)).await
    }

    /// Lets in a new group.
    pub async fn book_founding(&self) -> Result<MemoryBooking<'_>, Problem> {
        let kept = || self.least_bytes() / GROUPS_DIVISOR / FOUNDING_DIVISOR;
        self.book_leaving(kept, footprint::of_group(1)).await
    }

    async fn book_for(
        &self,
        group: &Group,
        growth: Growth,
        bytes: u64,
    ) -> Result<MemoryBooking<'_>, Problem> {
        let (id, config) = (group.id(), &self.logs[0].config);
        let log = &self.logs[config.log_of(id.group)];
        self.book_leaving(|| log.footprint().of_group(id) / growth as u64, bytes).await
    }

    async fn book_leaving(
        &self,
        kept: impl Fn() -> u64,
        bytes: u64,
    ) -> Result<MemoryBooking<'_>, Problem> {
        let most = || match (self.least_bytes() / GROUPS_DIVISOR).checked_sub(self.held_bytes()) {
            Some(room) if room >= kept() => Ok(room / BOOKED_DIVISOR),
            _ => Err(self.refuse(Load::GroupMemory)),
        };
        self.groups.book(bytes, most).await
    }
}

//! What a group's channels have to do with its other streams.

use std::sync::Arc;

use guildhall_protocol::limits::{PURGE_POSITIONS_MAX, RECENT_S};
use guildhall_protocol::{Addressed, Meter, Refusal, StreamId, Time};

use crate::history::Stream;
use crate::{Group, Write};

impl Stream {
    /// Whether it is a circle with no member.
    pub fn is_deserted(&self) -> bool {
        self.tip().is_circle() && self.state().roster.is_empty()
    }
}

impl Group {
    pub fn has_channels(&self) -> bool {
        self.group_wide().is_some_and(|wide| !wide.state().channels.rows.is_empty())
    }

    /// The group-wide stream, if `stream` is a channel and so is judged by that.
    pub fn basis_of(&self, stream: StreamId) -> Option<Arc<Stream>> {
        stream.is_channel().then(|| self.group_wide().cloned())?
    }

    fn listed_channels(&self) -> impl Iterator<Item = StreamId> {
        self.group_wide().into_iter().flat_map(|wide| wide.state().channels.ids())
    }

    /// Those that are listed, and not here.
    pub(crate) fn missing_channels(&self) -> impl Iterator<Item = StreamId> {
        self.listed_channels().filter(|id| !self.streams.contains_key(id))
    }

    /// A moderator has one allowance of old purges for the group-wide stream and all channels. Each
    /// stream counts its own, so a copy or an audit of one needs no other.
    pub(crate) fn check_allowance(&self, write: &Write, now: Time) -> Result<(), Refusal> {
        let Addressed { stream, entry } = &write.addressed;
        let is_public = stream.is_channel() || *stream == self.id().group.stream();
        let wide = self.group_wide().filter(|_| is_public && self.has_channels());
        let Some(wide) = wide.filter(|it| it.state().judges_by_age(entry)) else {
            return Ok(());
        };
        let is_held = |held: &Arc<Stream>| {
            entry.content.cites(held.jumps()).is_some_and(|it| it < held.size())
        };
        let is_recent = match write.cited {
            Some(first) => now < first.time.saturating_add(RECENT_S),
            // Every replay has the slot, and must count as the authority did.
            None if self.streams.get(stream).is_some_and(is_held) => {
                return Err(Refusal::Guarded);
            }
            None => true,
        };
        let channels = self.listed_channels().filter_map(|id| self.streams.get(&id));
        let used = |it: &Arc<Stream>| it.state().meters.used(Meter::OldPurges(entry.author), now);
        let used = channels.chain([wide]).map(used).fold(0, u32::saturating_add);
        let fits = used.saturating_add(entry.content.purged_count()) <= PURGE_POSITIONS_MAX;
        if is_recent || fits { Ok(()) } else { Err(Refusal::Guarded) }
    }
}

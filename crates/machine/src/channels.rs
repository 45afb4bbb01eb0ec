//! What a group's channels have to do with its other streams.

use std::sync::Arc;

use guildhall_protocol::limits::{CHANNELS_MAX, PURGE_POSITIONS_MAX, RECENT_S};
use guildhall_protocol::{
    Addressed, ChannelChange, Content, Entry, Meter, Meters, Refusal, Role, StreamId, Time,
};

use crate::history::Stream;
use crate::{Group, Write};

/// Nothing removes a channel. So in a guarded group a moderator makes at most so many in a day, and
/// leaves as many places on the list to the owner.
const MODERATORS_CHANNELS_MAX: u32 = 100;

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

    /// Lets go of who was a member or a moderator when. Only a first copy needs that, since it takes
    /// one stream after another. After a whole cut, each commit cites that cut or something later.
    pub(crate) fn forget_past(&mut self) {
        let id = self.id().group.stream();
        if self.streams.get(&id).is_some_and(|wide| !wide.state().channels.past.is_empty())
            && let Some(wide) = self.streams.get_mut(&id)
        {
            Arc::make_mut(wide).forget_past();
        }
    }

    /// The group-wide meters with `entry` counted, if it is a new channel that counts against its author.
    pub(crate) fn count_channel(
        &self,
        entry: &Entry,
        now: Time,
    ) -> Result<Option<Meters>, Refusal> {
        let Content::Channel(ChannelChange::Create { .. }) = entry.content else { return Ok(None) };
        let is_moderator = self.member(&entry.author).is_some_and(|it| it.role == Role::Moderator);
        let state = self.group_wide().map(|wide| wide.state());
        let Some(state) = state.filter(|it| is_moderator && it.settings.rules.guarded) else {
            return Ok(None);
        };
        let (mut meters, most) = (state.meters.clone(), MODERATORS_CHANNELS_MAX);
        let fits = state.channels.rows.len() + u64::from(most) < CHANNELS_MAX as u64
            && meters.spend(Meter::new_channels(entry.author), 1, most, now).is_ok();
        if fits { Ok(Some(meters)) } else { Err(Refusal::Guarded) }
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

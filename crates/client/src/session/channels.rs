//! Changing which channels an open session follows.

use futures::future::try_join_all;
use guildhall_protocol::{Policy, StreamId, TailMode, Window};

use crate::write::moderation::STREAMS_AT_ONCE;
use crate::{Error, Event, Session};

impl Session {
    /// [Follows](crate::Group::follow) `channel` from now on, in `mode` or else the session's. The next
    /// events are a snapshot, [`StreamAdded`](crate::Event::StreamAdded) and a first screen of up to
    /// `first_screen`. Several calls in a row cost one request.
    pub fn follow(
        &mut self,
        channel: StreamId,
        mode: Option<TailMode>,
        first_screen: u32,
    ) -> Result<(), Error> {
        mode.map_or_else(
            || self.group.follow(channel),
            |mode| self.group.follow_as(channel, mode),
        )?;
        let is_full = mode.unwrap_or(self.delivery.modes.own) == TailMode::Full;
        let newest = if is_full { Window::newest } else { Window::newest_messages };
        if !self.cursors.contains_key(&channel) {
            self.screens.insert(channel, newest(first_screen));
        }
        self.renew();
        Ok(())
    }

    /// Ends that, with [`StreamRemoved`](crate::Event::StreamRemoved).
    pub fn unfollow(&mut self, channel: StreamId) {
        self.group.unfollow(channel);
        self.renew();
    }

    /// Has each channel that is new in the last snapshot begin at the user's join, if its first screen
    /// begins later. Call it before any of their events is taken. Safe to cancel.
    pub(super) async fn begin_channels_at_join(&mut self) -> Result<(), Error> {
        let (group, snapshot) = (&self.group.clone(), &self.snapshot.clone());
        let joined_at = snapshot.streams().first().map_or(0, |it| it.member().joined_at);
        for some in self.delivery.new_channels().chunks(STREAMS_AT_ONCE) {
            let start_of = |&channel: &StreamId| async move {
                // Under the other policy the floor is the join.
                let time =
                    if channel.channel_policy() == Some(Policy::Full) { joined_at } else { 0 };
                let shown = snapshot.stream(channel).expect("only a snapshot's streams begin");
                Ok::<_, Error>((channel, group.position_at(shown, time).await?))
            };
            for (channel, start) in try_join_all(Vec::from_iter(some.iter().map(start_of))).await? {
                if self.delivery.begin_earlier(channel, start) {
                    self.cursors.insert(channel, start);
                    self.renew();
                }
            }
        }
        Ok(())
    }

    /// Goes on with a new snapshot if the group follows other channels than this session.
    pub(super) fn take_followed(&mut self) {
        if self.group.modes(self.delivery.modes.own).channels != self.delivery.modes.channels {
            self.renew();
        }
    }

    /// Call it after each snapshot, and after each frame of the group-wide stream.
    pub(super) fn tell_channels(&mut self) {
        let wide = self.group.id().stream();
        let followed = self.follower(wide).map(|it| it.tip());
        let Some(tip) = followed.or(self.snapshot.stream(wide).map(|it| it.tip())) else { return };
        let root = tip.roots().channels;
        if self.channels_root.replace(root).is_some_and(|told| told != root) {
            self.delivery.tell(Event::Channels);
            // One that is followed may have been made just now, or made again after a loss.
            let is_missing = |it: &(StreamId, _)| self.snapshot.stream(it.0).is_none();
            let is_news =
                self.snapshot.stream(wide).is_some_and(|it| it.tip().roots().channels != root);
            if is_news && self.delivery.modes.channels.iter().any(is_missing) {
                self.renew();
            }
        }
    }

    /// Goes on with a new snapshot, of the channels that the group follows now.
    pub(crate) fn renew(&mut self) {
        (self.opening, self.is_outdated) = (None, true);
    }
}

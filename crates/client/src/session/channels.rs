//! Changing which channels an open session follows.

use guildhall_protocol::{StreamId, TailMode, Window};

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

    /// Call it after each snapshot, and after each frame of the group-wide stream.
    pub(super) fn tell_channels(&mut self) {
        let wide = self.group.id().stream();
        let followed = self.follower(wide).map(|it| it.tip());
        let Some(tip) = followed.or(self.snapshot.stream(wide).map(|it| it.tip())) else { return };
        let root = tip.roots().channels;
        if self.channels_root.replace(root).is_some_and(|told| told != root) {
            self.delivery.tell(Event::Channels);
        }
    }

    /// Goes on with a new snapshot, of the channels that the group follows now.
    pub(crate) fn renew(&mut self) {
        (self.opening, self.is_outdated) = (None, true);
    }
}

//! A group's channels: making and listing them, and choosing which are followed.

use guildhall_protocol::limits::{CHANNELS_MAX, LISTING_ROWS_MAX};
use guildhall_protocol::verify::{Lie, Receipt, Rows, VerifiedSnapshot, VerifiedStream};
use guildhall_protocol::{
    Channel, ChannelChange, Hash, MapName, Policy, Refusal, Role, StreamId, TailMode, Window,
};

use crate::state::heads::Heads;
use crate::state::progress::Progress;
use crate::{Error, Group};

impl Group {
    /// As a moderator, adds a channel that every member can read. Its `history` never changes.
    pub async fn create_channel(&self, name: &str, history: Policy) -> Result<StreamId, Error> {
        let change = ChannelChange::Create { name: name.into(), history };
        let signed = self.sign(self.id().stream(), change.into()).await?;
        let channel = signed.entry.channel(self.id()).expect("it creates one");
        self.commit(signed).await.map(|_| channel)
    }

    /// As a moderator, gives a channel another name.
    pub async fn rename_channel(&self, channel: StreamId, name: &str) -> Result<Receipt, Error> {
        self.write(self.id().stream(), ChannelChange::Rename { channel, name: name.into() }.into())
            .await
    }

    /// As a moderator, stops all posting in a channel, or lets it go on. It stays readable.
    pub async fn archive_channel(
        &self,
        channel: StreamId,
        is_archived: bool,
    ) -> Result<Receipt, Error> {
        self.write(self.id().stream(), ChannelChange::Archive { channel, is_archived }.into()).await
    }

    /// All the group's channels, proven, in the order of their creation. It takes one request.
    pub async fn channels(&self) -> Result<Vec<(StreamId, Channel)>, Error> {
        let mut pages = self.list(self.id().stream(), MapName::Channels, LISTING_ROWS_MAX);
        let mut all = Vec::new();
        while let Some(page) = pages.next().await? {
            if let Rows::Channels(rows) = page.rows() {
                all.extend(rows.iter().cloned());
            }
            if all.len() > CHANNELS_MAX {
                return Err(self.authority_lied(Lie::Rows));
            }
        }
        all.sort_by_key(|(_, row)| row.created);
        Ok(all)
    }

    /// Has later sessions, snapshots and inboxes include `channel`. It is part of the [state](Group::state).
    /// For a session that is open, see [`crate::Session::follow`]. Any channel can be paged and written without this.
    pub fn follow(&self, channel: StreamId) -> Result<(), Error> {
        let reader = &mut *self.reader();
        if !channel.is_channel() {
            return Err(Refusal::Misplaced.into());
        }
        if !reader.follows.has(channel) && reader.follows.channels().count() >= CHANNELS_MAX {
            return Err(Refusal::TooLarge.into());
        }
        reader.follows.choose(channel, true);
        reader.modes.remove(&channel);
        reader.tell_inboxes();
        Ok(())
    }

    /// The same, but a tail has this `mode` there, whatever it has elsewhere. That is not stored.
    pub fn follow_as(&self, channel: StreamId, mode: TailMode) -> Result<(), Error> {
        self.follow(channel).map(|()| _ = self.reader().modes.insert(channel, mode))
    }

    /// Undoes [`Self::follow`], and forgets how far the channel was read.
    pub fn unfollow(&self, channel: StreamId) {
        let reader = &mut *self.reader();
        if channel.is_channel() {
            reader.follows.choose(channel, false);
            reader.cursors.set(channel, Progress::Unread);
            reader.tell_inboxes();
        }
    }

    /// The channels that are followed, in the order of their ids.
    pub fn followed(&self) -> Vec<StreamId> {
        self.reader().follows.channels().collect()
    }

    /// Follows those of `channels` that are not followed yet.
    pub(crate) fn follow_all(
        &self,
        channels: impl IntoIterator<Item = StreamId>,
    ) -> Result<(), Error> {
        let is_new = |it: &StreamId| !self.reader().follows.has(*it);
        channels.into_iter().filter(is_new).try_for_each(|it| self.follow(it))
    }

    /// The followed channels, each with its mode for a reader whose own is `usual`.
    pub(crate) fn modes(&self, usual: TailMode) -> guildhall_protocol::Modes {
        let reader = self.reader();
        let with_mode = |id| (id, reader.modes.get(&id).copied().unwrap_or(usual));
        let channels = reader.follows.channels().map(with_mode).collect();
        guildhall_protocol::Modes { own: usual, channels, is_partial: false, known_offers: None }
    }

    /// `stream`, and every channel if it is the group-wide one.
    pub(crate) async fn with_channels(&self, stream: StreamId) -> Result<Vec<StreamId>, Error> {
        let channels =
            if stream == self.id().stream() { self.channels().await? } else { Vec::new() };
        Ok([stream].into_iter().chain(channels.into_iter().map(|(channel, _)| channel)).collect())
    }

    /// All that the user can read by `snapshot`, with their role there: its own streams, and every channel.
    pub(crate) async fn all_streams(
        &self,
        snapshot: &VerifiedSnapshot,
    ) -> Result<Vec<(StreamId, Role)>, Error> {
        let own = snapshot.streams().iter().filter(|it| !it.id().is_channel());
        let mut all = Vec::from_iter(own.map(|it| (it.id(), it.member().role)));
        let wide = snapshot.streams().first().filter(|it| it.tip().roots().channels != Hash::ZERO);
        if let Some(role) = wide.map(|it| it.member().role) {
            all.extend(self.channels().await?.into_iter().map(|(channel, _)| (channel, role)));
        }
        Ok(all)
    }

    /// Fails unless the group-wide commit that the floor of the channel `shown` goes by is the user's join.
    pub(crate) async fn check_admission(&self, shown: &VerifiedStream) -> Result<(), Error> {
        let (wide, joined) = (self.id().stream(), shown.admission());
        let is_known =
            |it: &Heads| [it.own_join, it.admitted.get(&wide).copied()].contains(&Some(joined));
        if is_known(&self.reader().heads) {
            return Ok(());
        }
        let (window, authors) =
            (Window::From { start: joined, count: 1 }, &self.client().options().authors);
        let read = self.read_page(wide, window, &**authors).await?;
        // Only leaving and coming back meanwhile, or a loss, gives them another join.
        (read.stream.admission() == joined).then_some(()).ok_or(Refusal::NoAccess)?;
        // The verifier has held that commit to the user's row.
        self.reader().heads.admitted.insert(wide, joined);
        Ok(())
    }
}

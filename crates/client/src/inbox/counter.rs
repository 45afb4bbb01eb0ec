//! One group's counts. Each header says how many messages its stream has had, so a count is the
//! difference between the head's and that at the marker.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use guildhall_protocol::{Hash, Markers, Positions, StreamId, TailMode, Window};
use tokio::sync::watch;
use tokio::time::timeout;

use super::rules::{messages_before, of_others, unread_range};
use super::{Shared, Unread};
use crate::{Error, Event, Group, Session, View};

/// How often a user who is out of a group asks whether another device has joined it. Outsiders have no tail.
const RETURN_PERIOD: Duration = Duration::from_secs(60);

pub struct Counter {
    shared: Arc<Shared>,
    group: Group,
    streams: BTreeMap<StreamId, Tally>,
    /// The root of the group's list of channels, and their names then.
    channels: (Hash, BTreeMap<StreamId, String>),
}

#[derive(Default)]
struct Tally {
    name: String,
    /// A first unread position, and the messages before it.
    base: Option<(u64, u64)>,
}

impl Counter {
    pub(super) fn new(shared: Arc<Shared>, group: Group) -> Self {
        Self { shared, group, streams: BTreeMap::new(), channels: (Hash::ZERO, BTreeMap::new()) }
    }

    pub async fn run(mut self) {
        let copy = self.shared.client.restore(self.group.state());
        let mut acted = self.group.reader().acted.get_or_insert_default().subscribe();
        for failures in 1.. {
            copy.clear_cursors();
            acted.mark_unchanged();
            match self.follow(&copy, &mut acted).await {
                Ok(()) => self.drop_streams(|_| true),
                Err(Error::NotMember) => {
                    self.drop_streams(|_| true);
                    self.shared.board.lock().problems.remove(&copy.id());
                    let _ = timeout(RETURN_PERIOD, acted.changed()).await;
                    continue;
                }
                Err(error) => _ = self.shared.board.lock().problems.insert(copy.id(), error),
            }
            self.shared.client.pause(failures).await;
        }
    }

    async fn follow(&mut self, copy: &Group, acted: &mut watch::Receiver<()>) -> Result<(), Error> {
        let view = View { first_screen: 0, streams: Some(Vec::new()), tail: Some(TailMode::Heads) };
        self.follow_alike(copy);
        let (mut markers, mut session) =
            (self.shared.markers.subscribe(), copy.resume(&view).await?);
        self.shared.board.lock().problems.remove(&copy.id());
        loop {
            let event = tokio::select! {
                biased;
                event = session.next() => event?,
                _ = markers.changed() => Some(Event::CaughtUp),
                _ = acted.changed() => Some(Event::CaughtUp),
            };
            if self.follow_alike(copy) {
                session.renew();
            }
            let is_renamed = self.name_channels(&mut session).await?;
            match event {
                Some(Event::Snapshot(snapshot)) => {
                    self.drop_streams(|id| snapshot.stream(id).is_none());
                    snapshot
                        .streams()
                        .iter()
                        .for_each(|it| _ = self.streams.entry(it.id()).or_default());
                }
                Some(Event::CaughtUp | Event::Commits { .. }) if is_renamed => {
                    self.count_all(&mut session).await?
                }
                Some(Event::CaughtUp) => self.count_all(&mut session).await?,
                Some(Event::Commits { stream, .. }) => self.count(&mut session, stream).await?,
                Some(Event::StreamRemoved(stream)) if session.cursor(stream).is_none() => {
                    self.drop_streams(|id| id == stream);
                }
                Some(_) => {}
                None => return Ok(()),
            }
        }
    }

    /// Has `copy` follow the channels that the group does. Returns whether they were others.
    fn follow_alike(&self, copy: &Group) -> bool {
        let (wanted, own) = (self.group.followed(), copy.followed());
        own.iter().filter(|it| !wanted.contains(it)).for_each(|it| copy.unfollow(*it));
        wanted.iter().for_each(|it| _ = copy.follow(*it));
        wanted != own
    }

    /// Lists the channels again if any is followed and their list has changed. Returns whether it did.
    async fn name_channels(&mut self, session: &mut Session) -> Result<bool, Error> {
        let root = session.follower(self.group.id().stream()).map(|it| it.tip().roots().channels);
        let is_due =
            |root: &Hash| *root != self.channels.0 && !session.group().followed().is_empty();
        let Some(root) = root.filter(is_due) else { return Ok(false) };
        let rows = session.group().clone().channels().await?;
        self.channels = (root, rows.into_iter().map(|(id, row)| (id, row.name)).collect());
        Ok(true)
    }

    async fn count_all(&mut self, session: &mut Session) -> Result<(), Error> {
        for stream in Vec::from_iter(self.streams.keys().copied()) {
            self.count(session, stream).await?;
        }
        Ok(())
    }

    async fn count(&mut self, session: &mut Session, stream: StreamId) -> Result<(), Error> {
        let Some((shown, follower)) =
            session.snapshot().stream(stream).zip(session.follower(stream))
        else {
            return Ok(());
        };
        let (numbering, total) = (shown.numbering(), follower.tip().counts().less_purges());
        let marked = {
            let (shared, own) =
                (self.shared.markers.borrow().of(stream), &mut self.group.reader().markers);
            own.merge(&shared);
            own.first_unread(stream)
        };
        // No commit of a channel is the user's admission.
        let admitted = shown.stored_member().joined.saturating_sub(stream.is_channel().into());
        let Positions { start, end } =
            unread_range(numbering, marked, admitted, follower.tip().size());
        let (tally, copy) = (self.streams.entry(stream).or_default(), session.group().clone());
        tally.name.clone_from(self.channels.1.get(&stream).unwrap_or(&follower.settings().name));
        let before = match tally.base {
            _ if start >= end => total,
            Some((position, before)) if position == start => before,
            _ => match copy.read(stream, Window::From { start, count: 1 }).await?.page.first() {
                Some(it) => messages_before(it.header().messages, it.header().class),
                None => total,
            },
        };
        tally.base = (start <= end).then_some((start, before));
        let own = self.group.writes().record.messages_in(stream);
        let positions = own.keys().copied();
        let count = of_others(total.saturating_sub(before), positions, start..end, numbering);
        // The user's other devices cannot tell whose these are.
        if count == 0 && total > before {
            for (&position, &time) in own.range(..end).filter(|it| numbering.has(*it.0)) {
                self.group.reader().markers.merge(&Markers::after(stream, position, time));
            }
            self.shared.board.lock().is_synced = false;
        }
        let (group, count) = (copy.id(), Some(count));
        self.shared.tell(Unread { group, stream, name: tally.name.clone(), count });
        Ok(())
    }

    fn drop_streams(&mut self, is_left: impl Fn(StreamId) -> bool) {
        for (stream, Tally { name, .. }) in self.streams.extract_if(.., |id, _| is_left(*id)) {
            self.shared.tell(Unread { group: self.group.id(), stream, name, count: None });
        }
    }
}

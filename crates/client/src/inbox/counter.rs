//! One group's counts. Each header says how many messages its stream has had, so a count is the
//! difference between the head's and that at the marker.

use std::collections::BTreeMap;
use std::sync::Arc;

use guildhall_protocol::{StreamId, TailMode, Window};

use super::{Shared, Unread};
use crate::{Error, Event, Group, Session, View};

pub struct Counter {
    shared: Arc<Shared>,
    group: Group,
    streams: BTreeMap<StreamId, Tally>,
}

#[derive(Default)]
struct Tally {
    name: String,
    /// A first unread position, and the messages before it.
    base: Option<(u64, u64)>,
}

impl Counter {
    pub(super) fn new(shared: Arc<Shared>, group: Group) -> Self {
        Self { shared, group, streams: BTreeMap::new() }
    }

    pub async fn run(mut self) {
        let copy = self.shared.client.restore(self.group.state());
        for failures in 1.. {
            copy.clear_cursors();
            match self.follow(&copy).await {
                Ok(()) | Err(Error::NotMember) => return self.drop_streams(|_| true),
                Err(error) => self.shared.board.lock().problems.insert(copy.id(), error),
            };
            self.shared.client.pause(failures).await;
        }
    }

    async fn follow(&mut self, copy: &Group) -> Result<(), Error> {
        let view = View { first_screen: 0, streams: Some(Vec::new()), tail: Some(TailMode::Heads) };
        let (mut markers, mut session) =
            (self.shared.markers.subscribe(), copy.resume(&view).await?);
        self.shared.board.lock().problems.remove(&copy.id());
        loop {
            let event = tokio::select! {
                biased;
                event = session.next() => event?,
                _ = markers.changed() => Some(Event::CaughtUp),
            };
            match event {
                Some(Event::Snapshot(snapshot)) => {
                    self.drop_streams(|id| snapshot.stream(id).is_none());
                    snapshot
                        .streams()
                        .iter()
                        .for_each(|it| _ = self.streams.entry(it.id()).or_default());
                }
                Some(Event::CaughtUp) => {
                    for stream in Vec::from_iter(self.streams.keys().copied()) {
                        self.count(&mut session, stream).await?;
                    }
                }
                Some(Event::Commits { stream, .. }) => self.count(&mut session, stream).await?,
                Some(Event::StreamRemoved(stream)) if session.cursor(stream).is_none() => {
                    self.drop_streams(|id| id == stream);
                }
                Some(_) => {}
                None => return Ok(()),
            }
        }
    }

    async fn count(&mut self, session: &mut Session, stream: StreamId) -> Result<(), Error> {
        let Some((shown, follower)) =
            session.snapshot().stream(stream).zip(session.follower(stream))
        else {
            return Ok(());
        };
        let (numbering, total) = (shown.numbering(), follower.tip().messages());
        let marked = {
            let (shared, own) =
                (self.shared.markers.borrow().of(stream), &mut self.group.knowledge().markers);
            own.merge(&shared);
            own.first_unread(stream)
        };
        let first = numbering.index(marked).max(shown.member().joined + 1);
        let (start, end) = (numbering.position(first), numbering.position(follower.tip().size()));
        let (tally, copy) = (self.streams.entry(stream).or_default(), session.group().clone());
        tally.name.clone_from(&follower.settings().name);
        let before = match tally.base {
            _ if start >= end => total,
            Some((position, before)) if position == start => before,
            _ => match copy.read(stream, Window::From { start, count: 1 }).await?.page.first() {
                Some(it) => {
                    it.header().messages.saturating_sub(it.header().class.is_counted().into())
                }
                None => total,
            },
        };
        tally.base = (start <= end).then_some((start, before));
        let (group, count) = (copy.id(), Some(total.saturating_sub(before)));
        self.shared.tell(Unread { group, stream, name: tally.name.clone(), count });
        Ok(())
    }

    fn drop_streams(&mut self, is_left: impl Fn(StreamId) -> bool) {
        for (stream, Tally { name, .. }) in self.streams.extract_if(.., |id, _| is_left(*id)) {
            self.shared.tell(Unread { group: self.group.id(), stream, name, count: None });
        }
    }
}

//! One group's counts. Each header says how many messages its stream has had, so a count is the
//! difference between the head's and that at the marker.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use guildhall_protocol::limits::PAGE_SLOTS_MAX;
use guildhall_protocol::verify::VerifiedStream;
use guildhall_protocol::{
    Class, Hash, Markers, Policy, Positions, StreamId, TailMode, Time, Window,
};
use tokio::sync::watch;
use tokio::time::timeout;

use super::rules::{
    first_unread, last_own, marker_names, marking, messages_before, of_others, unread_range,
    unread_since,
};
use super::{Shared, Unread};
use crate::group::Knowledge;
use crate::{Direction, Error, Event, Group, GroupState, Session, View};

/// How often a user who is out of a group asks whether another device has joined it. Outsiders have no tail.
const RETURN_PERIOD: Duration = Duration::from_secs(60);

pub struct Counter {
    shared: Arc<Shared>,
    group: Group,
    streams: BTreeMap<StreamId, Tally>,
    /// The root of the group's list of channels, and their names then.
    channels: (Hash, BTreeMap<StreamId, String>),
    /// The number of the last loss that the group itself has been shown.
    loss: u32,
    offers: usize,
}

#[derive(Default)]
struct Tally {
    name: String,
    /// A first unread position, and the messages before it.
    base: Option<(u64, u64)>,
    /// A time and a loss number, and the first position from then on.
    dated: Option<((Time, u32), u64)>,
    /// The user's unread messages from other devices, and the position up to which they were looked for.
    elsewhere: (BTreeMap<u64, Time>, u64),
}

impl Tally {
    async fn position_at(
        &mut self,
        copy: &Group,
        shown: &VerifiedStream,
        time: Time,
    ) -> Result<u64, Error> {
        let key = (time, guildhall_protocol::loss_of(shown.readable().end));
        match self.dated {
            Some((known, position)) if known == key => Ok(position),
            _ => Ok(self.dated.insert((key, copy.position_at(shown, time).await?)).1),
        }
    }
}

impl Counter {
    pub(super) fn new(shared: Arc<Shared>, group: Group) -> Self {
        Self {
            shared,
            group,
            streams: BTreeMap::new(),
            channels: (Hash::ZERO, BTreeMap::new()),
            loss: 0,
            offers: 0,
        }
    }

    pub async fn run(mut self) {
        let (record, erased) = Default::default();
        let copy = self.shared.client.restore(GroupState { record, erased, ..self.group.state() });
        let mut acted = self.group.reader().acted.get_or_insert_default().subscribe();
        for failures in 1.. {
            copy.clear_cursors();
            acted.mark_unchanged();
            match self.follow(&copy, &mut acted).await {
                Ok(()) => self.drop_streams(|_| true),
                Err(Error::NotMember) => {
                    self.pass_loss_on(&copy).await;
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
                    self.pass_loss_on(copy).await;
                    // A new tail does not tell that there are none.
                    if self.offers > 0 {
                        self.count_offers(&mut session).await?;
                    }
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
                Some(Event::Offers) => {
                    self.count_offers(&mut session).await?;
                    self.count(&mut session, copy.id().stream()).await?
                }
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
        let _ = copy.follow_all(wanted.iter().copied());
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

    async fn count_offers(&mut self, session: &mut Session) -> Result<(), Error> {
        let is_member = session.snapshot().stream(self.group.id().stream()).is_some();
        self.offers = if is_member { session.group().clone().offers().await?.len() } else { 0 };
        Ok(())
    }

    async fn count_all(&mut self, session: &mut Session) -> Result<(), Error> {
        for stream in Vec::from_iter(self.streams.keys().copied()) {
            self.count(session, stream).await?;
        }
        self.mark_own();
        Ok(())
    }

    /// Another device may count a stream that this one does not, and must leave the user's own messages out.
    fn mark_own(&self) {
        let (mut knowledge, mut is_marked) = (self.group.knowledge(), false);
        let Knowledge { reader, writes, .. } = &mut *knowledge;
        let mut streams = BTreeSet::from_iter(writes.record.all().iter().map(|it| it.stream));
        streams.retain(|it| !self.streams.contains_key(it));
        for stream in streams {
            let last = writes.record.messages_in(stream).pop_last();
            let is_news = |it: &(u64, _)| it.0 >= reader.markers.first_unread(last_own(stream));
            if let Some((position, time)) = last.filter(is_news) {
                reader.markers.merge(&Markers::after(last_own(stream), position, time));
                is_marked = true;
            }
        }
        drop(knowledge);
        self.shared.board.lock().is_synced &= !is_marked;
    }

    /// Has the group itself meet a loss that its `copy` has, so that it repeats erasures and lists the rest.
    async fn pass_loss_on(&mut self, copy: &Group) {
        let GroupState { chain: Some(chain), card, .. } = copy.state() else { return };
        if std::mem::replace(&mut self.loss, chain.current().loss) != self.loss {
            // A failure leaves the rest to the group's next call.
            let _ = self.group.learn(&chain.part(0, card), None);
            let _ = self.group.snapshot().await;
            let _ = self.group.persist_record().await;
            // A user who is out has no other stream to be told by.
            self.streams.entry(copy.id().stream()).or_default();
        }
    }

    async fn count(&mut self, session: &mut Session, stream: StreamId) -> Result<(), Error> {
        let Some((shown, follower)) =
            session.snapshot().stream(stream).zip(session.follower(stream))
        else {
            return Ok(());
        };
        let (numbering, total) = (&**follower.numbering(), follower.tip().counts().less_purges());
        let (mut marked, marked_at, own_end) = {
            let (shared, own) = (self.shared.markers.borrow(), &mut self.group.reader().markers);
            let names = marker_names(stream, numbering);
            names.iter().for_each(|it| own.merge(&shared.of(*it)));
            let next = first_unread(own, stream, numbering);
            let times =
                names.iter().filter(|it| own.first_unread(**it) == next).map(|it| own.time(*it));
            (next, times.max().unwrap_or(0), own.first_unread(last_own(stream)))
        };
        let (tally, copy) = (self.streams.entry(stream).or_default(), session.group().clone());
        let joined_at = session.snapshot().streams()[0].member().joined_at;
        if stream.channel_policy() == Some(Policy::Full) && marked_at < joined_at {
            marked = marked.max(tally.position_at(&copy, shown, joined_at).await?);
        } else if let Some(since) = unread_since(marked, marked_at, numbering) {
            marked = marked.min(tally.position_at(&copy, shown, since).await?);
        }
        // No commit of a channel is the user's admission.
        let admitted = shown.stored_member().joined.saturating_sub(stream.is_channel().into());
        let Positions { start, end } =
            unread_range(numbering, marked, admitted, follower.tip().size());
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
        let mut own = self.group.writes().record.messages_in(stream);
        // Headers do not show whose they are. So a marker follows the user's last, and up to there they are read.
        let (found, searched) = &mut tally.elsewhere;
        let unsearched = start.max(*searched)..own_end.min(end);
        if !unsearched.is_empty() {
            let pages =
                copy.pages(stream, unsearched.clone(), Direction::Backwards, PAGE_SLOTS_MAX);
            for commit in pages.of_messages().next().await?.unwrap_or_default() {
                let is_own = commit.entry().is_some_and(|it| it.author == copy.client().user());
                if is_own && commit.header().class == Class::Message {
                    found.insert(commit.position(), commit.header().time);
                }
            }
            *searched = unsearched.end;
        }
        found.retain(|position, _| *position >= start);
        own.extend(&*found);
        let count =
            of_others(total.saturating_sub(before), own.keys().copied(), start..end, numbering);
        let last = own.range(start.min(end)..end).rfind(|it| numbering.has(*it.0));
        let marker = match last {
            Some((&position, &time)) if count == 0 => {
                Some(marking(stream, numbering, position, time))
            }
            Some((&position, &time)) if position >= own_end => {
                Some(Markers::after(last_own(stream), position, time))
            }
            _ => None,
        };
        if let Some(marker) = marker {
            self.group.reader().markers.merge(&marker);
            self.shared.board.lock().is_synced = false;
        }
        let (group, count, loss) = (copy.id(), Some(count), self.loss);
        let offers = if stream == group.stream() { self.offers } else { 0 };
        self.shared.tell(Unread { group, stream, name: tally.name.clone(), count, offers, loss });
        Ok(())
    }

    fn drop_streams(&mut self, is_left: impl Fn(StreamId) -> bool) {
        for (stream, Tally { name, .. }) in self.streams.extract_if(.., |id, _| is_left(*id)) {
            self.shared.tell(Unread {
                group: self.group.id(),
                stream,
                name,
                count: None,
                offers: 0,
                loss: self.loss,
            });
        }
    }
}

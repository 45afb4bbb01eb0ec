//! A member's view of a group over time, whatever happens to the connection under it.

mod channels;
mod delivery;
pub mod event;
mod gaps;
pub mod join;
mod losses;
mod newest;
mod offers;
mod owed;
pub mod selection;
mod spot_check;
mod start;
pub mod stored_event;
pub mod texts;

use std::cell::LazyCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::RemoteHandle;
use guildhall_protocol::verify::{Commit, Follower, VerifiedSnapshot, VerifiedStream};
use guildhall_protocol::{
    Content, Entry, Hash, Head, Positions, Refusal, StreamId, TailMode, Window,
};
use tokio::time::Instant;

use crate::parallel::spawn;
use crate::question::Routing;
use crate::read::open::{Opened, Opener};
use crate::router::{self, Way};
use crate::session::delivery::Delivery;
use crate::session::gaps::Gaps;
use crate::session::offers::OfferWatch;
use crate::session::spot_check::SpotChecks;
use crate::session::start::Admission;
use crate::state::heads::SignedHead;
use crate::state::progress::page_mode;
use crate::tail::{End, News, Tail};
use crate::{Cursor, Error, Event, Fault, Group, Incident, Origin};

/// Notes when a wait for the tail ends, also one that the application cancels.
struct Reading<'a>(&'a mut Instant);

impl Drop for Reading<'_> {
    fn drop(&mut self) {
        *self.0 = Instant::now();
    }
}

/// A stream of [`Event`]s. Dropping it closes its connection. Each session of a group delivers
/// everything from where the group's cursors were when it began.
pub struct Session {
    group: Group,
    mode: Option<TailMode>,
    snapshot: Arc<VerifiedSnapshot>,
    delivery: Delivery,
    /// For each of the user's streams, the first position that is not in an event yet.
    cursors: BTreeMap<StreamId, u64>,
    /// How many of the group's [breaks](crate::group::Reader::breaks) came before the last opening.
    breaks: u64,
    /// Whether the last snapshot was given up, and no opening has brought another yet.
    is_outdated: bool,
    /// The reading of the screens that go ahead of the gaps.
    newest: Option<RemoteHandle<Result<Vec<Event>, Error>>>,
    gaps: Gaps,
    /// The first screens of the channels that have been followed since the last snapshot.
    screens: BTreeMap<StreamId, Window>,
    /// The root of the list of channels that the application was last shown.
    channels_root: Option<Hash>,
    tail: Option<Tail>,
    /// Runs by itself, so that cancelling [`Session::next`] loses no progress, and no server is
    /// blamed for the time in which the application did not read.
    opening: Option<RemoteHandle<Result<Opened, Error>>>,
    /// Repeats the user's purges and retractions after a loss.
    erasing: Option<RemoteHandle<()>>,
    /// The last tenure announced.
    tenure: u32,
    /// Since when nobody has been reading the tail.
    unread_since: Instant,
    spot_checks: SpotChecks,
    offers: OfferWatch,
    /// Whether the tail's server last said that it cannot reach the authority.
    is_upstream_down: bool,
    /// What the application was last told of the authority.
    is_reachable: bool,
}

impl Session {
    pub(crate) fn new(
        group: Group,
        mode: Option<TailMode>,
        delivery: Delivery,
        opened: Opened,
        screens: &BTreeMap<StreamId, Window>,
    ) -> Self {
        let Opened { snapshot, pages, connection, breaks } = opened;
        let (snapshot, now) = (Arc::new(snapshot), Instant::now());
        let mut session = Self {
            spot_checks: SpotChecks::new(&group, connection.way),
            offers: OfferWatch::default(),
            is_upstream_down: false,
            is_reachable: true,
            is_outdated: false,
            breaks,
            group,
            mode,
            tenure: snapshot.statement().value.tenure,
            tail: mode.map(|_| Tail::new(connection, &snapshot, &delivery.modes, breaks)),
            snapshot,
            cursors: delivery.starts(),
            delivery,
            newest: None,
            gaps: Gaps::default(),
            screens: BTreeMap::new(),
            channels_root: None,
            opening: None,
            erasing: None,
            unread_since: now,
        };
        session.tell_lost(true);
        session.absorb(pages, screens);
        session
    }

    /// The group, to write to, to page and to store the [state](Group::state) of.
    pub fn group(&self) -> &Group {
        &self.group
    }

    /// The latest snapshot, without its pages.
    pub fn snapshot(&self) -> &Arc<VerifiedSnapshot> {
        &self.snapshot
    }

    /// A stream's settings, roots and head as far as the open tail has been verified.
    pub fn follower(&self, stream: StreamId) -> Option<&Follower> {
        self.tail.as_ref()?.follower(stream)
    }

    /// Whether the open tail comes through the user's home.
    pub fn is_via_home(&self) -> bool {
        self.tail.as_ref().is_some_and(|tail| tail.connection.way == Way::Home)
    }

    /// Whether a tail is open, as opposed to being reopened.
    pub fn is_connected(&self) -> bool {
        self.tail.is_some()
    }

    /// Makes the next spot check at once. [`Session::next`] does the work.
    pub fn spot_check(&mut self) {
        self.spot_checks.hasten();
    }

    /// Opens the tail again, for an application that knows its connection to be dead.
    pub fn reconnect(&mut self) {
        self.group.client().forget_connections();
        self.tail = None;
    }

    /// The next event, or `None` once the user is in no stream or a session without a tail has
    /// caught up. After an error, calling again tries again with no gap. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Event>, Error> {
        let event = self.take().await?;
        while self.delivery.confirm() {}
        Ok(event)
    }

    /// As [`Session::next`], but a [state](Group::state) counts the event as delivered only after
    /// [`Session::confirm`]. For an application that may save, or stop, while it is handling one.
    pub async fn take(&mut self) -> Result<Option<Event>, Error> {
        loop {
            // A later copy may bring back what the application is about to drop. Only a state that
            // has this loss would then deliver it again.
            if self.delivery.is_loss_next() {
                self.group.persist_aside().await?;
            }
            if let Some(event) = self.delivery.take() {
                return Ok(Some(event));
            }
            if let Some(opening) = &mut self.opening {
                let opened = opening.await;
                self.opening = None;
                self.take_opened(opened?);
            } else if self.is_outdated || self.delivery.is_rewound() || self.has_crossed_loss() {
                self.reopen();
            } else if let Some(newest) = &mut self.newest {
                let screens = newest.await;
                (self.newest, self.is_outdated) = (None, screens.is_err());
                match screens {
                    Err(Error::Refused(Refusal::NoAccess)) => {}
                    screens => screens?.into_iter().for_each(|it| self.delivery.tell(it)),
                }
            } else if !self.gaps.is_empty() {
                match self.gaps.next(&self.group).await {
                    Err(Error::Refused(Refusal::NoAccess)) => self.reopen(),
                    commits => self.fill_gap(commits?),
                }
            } else if self.mode.is_none() || self.cursors.is_empty() {
                self.tail = None;
                return Ok(None);
            } else if let Some(tail) = &mut self.tail {
                self.spot_checks.excuse(self.unread_since.elapsed());
                let reading = Reading(&mut self.unread_since);
                self.spot_checks.compare_receipts(&self.group, tail);
                if self.spot_checks.compare_heads(tail) {
                    drop(reading);
                    self.tell_reachable();
                    continue;
                }
                let way = tail.connection.way;
                let is_relayed = self.group.finder().is_relayed(self.group.client(), way);
                self.spot_checks.set_looks_live(&self.group, is_relayed && self.is_reachable);
                let news = tokio::select! {
                    biased;
                    // Before the tail, which a home could keep ready for good.
                    checked = self.spot_checks.next(&self.group, &self.delivery.modes, way) => checked.map(|()| News::Checked),
                    () = self.offers.changed(&self.group) => {
                        self.delivery.tell(Event::Offers);
                        continue;
                    }
                    news = tail.next(&self.group) => news,
                };
                drop(reading);
                match news {
                    Ok(News::Advanced(head, commits)) => self.advanced(head, commits),
                    Ok(News::Chain) => self.announce_tenures(u32::MAX),
                    Ok(News::Offers) => self.offers.announce(&self.group),
                    Ok(News::Status(status)) => {
                        self.spot_checks.take_status(status);
                        self.set_upstream_down(status.is_down());
                    }
                    // A former authority may keep a tail open and quiet for as long as it likes.
                    Ok(News::Checked) if self.is_tail_outdated() => self.ended(End::Renew)?,
                    Ok(News::Checked) => self.tell_reachable(),
                    Err(end) => self.ended(end)?,
                }
            } else {
                self.reopen();
            }
        }
    }

    /// Notes that the oldest event which was [taken](Session::take) and not confirmed is handled.
    pub fn confirm(&mut self) {
        self.delivery.confirm();
    }

    pub(crate) fn confirm_before(&mut self, position: u64) {
        self.delivery.confirm_before(position);
    }

    /// How far this session has got in `stream`, with the events that are not confirmed.
    pub fn cursor(&self, stream: StreamId) -> Option<Cursor> {
        self.delivery.cursor(stream)
    }

    /// Whether the tail is direct, and a later tenure than its own has answered a spot check.
    fn is_tail_outdated(&self) -> bool {
        let own = self.snapshot.statement().value.tenure;
        self.tail.as_ref().is_some_and(|tail| tail.connection.way == Way::Direct)
            && self.spot_checks.owed().is_some_and(|shown| shown.tenure > own)
    }

    fn take_opened(&mut self, Opened { snapshot, pages, connection, breaks }: Opened) {
        self.tail =
            self.mode.map(|_| Tail::new(connection, &snapshot, &self.delivery.modes, breaks));
        self.snapshot = Arc::new(snapshot);
        self.is_outdated = false;
        self.unread_since = Instant::now();
        self.spot_checks.settle();
        self.set_upstream_down(false);
        // The group may have moved on since the snapshot, which must not look like going back.
        self.announce_tenures(self.snapshot.statement().value.tenure);
        let has_crossed = std::mem::replace(&mut self.breaks, breaks) != breaks;
        if has_crossed {
            // A branch that wins may have fewer tenures.
            self.tenure = self.tenure.min(self.snapshot.statement().value.tenure);
        }
        self.tell_lost(has_crossed);
        let screens = std::mem::take(&mut self.screens);
        self.absorb(pages, &screens);
        self.announce_tenures(u32::MAX);
    }

    fn has_crossed_loss(&self) -> bool {
        self.breaks != self.group.reader().breaks
    }

    fn follow_rewinds(&mut self) {
        for (stream, position) in self.delivery.follow_rewinds() {
            self.cursors.entry(stream).and_modify(|next| *next = position.min(*next));
        }
    }

    /// Turns a new snapshot into events and gaps.
    fn absorb(&mut self, pages: Vec<Vec<Commit>>, screens: &BTreeMap<StreamId, Window>) {
        let (snapshot, is_resumed) = (self.snapshot.clone(), self.delivery.is_resumed());
        let mut before = std::mem::take(&mut self.cursors);
        self.erasing = self.group.review_erasures_aside(snapshot.clone());
        // It names every stream's head, so all gaps share one copy.
        let statement = LazyCell::new(|| Arc::new(snapshot.statement().clone()));
        self.delivery.tell(Event::Snapshot(snapshot.clone()));
        self.tell_channels();
        let members = snapshot.streams().first().map_or(0, |it| it.tip().roots().members);
        self.group.tell_router(router::Event::Counted { members });
        let mut newest = Vec::new();
        for (stream, page) in snapshot.streams().iter().zip(pages) {
            let (id, head) = (stream.id(), stream.signed_head());
            let start = |window: &Window| match window.skips() {
                true => page.first().map_or(stream.indexes().end, Commit::index),
                false => stream.within(*window).start,
            };
            let screen = screens.get(&id).map(start);
            let counted = page
                .last()
                .map_or(u64::MAX, |last| guildhall_protocol::Counts(last.header().messages).all());
            let counted = stream.tip().messages().saturating_sub(counted);
            let screen = screen.map(|index| stream.numbering().position(index));
            self.absorb_stream(stream, page, before.remove(&id), screen, is_resumed);
            let next = stream.numbering().index(self.cursors[&id]).0;
            if next <= head.position {
                let start =
                    self.delivery.cursor(id).map_or(0, |it| it.messages).max(self.cursors[&id]);
                let window = |count| {
                    (id, Window::MessagesBefore { start, end: stream.readable().end, count })
                };
                newest.extend(self.delivery.selection.newest_first.map(window));
                let counted = (self.delivery.modes.of(id) != TailMode::Full).then_some(counted);
                self.gaps.add(
                    next,
                    SignedHead { head, statement: Arc::clone(&statement) },
                    counted,
                );
            }
        }
        self.newest = (!newest.is_empty()).then(|| spawn(newest::read(self.group.clone(), newest)));
        before.into_keys().for_each(|id| self.delivery.remove(id));
        if self.gaps.is_empty() {
            self.delivery.tell(Event::CaughtUp);
        }
    }

    /// `page` is what follows `next`, or else the end of the first screen that begins at `screen`.
    fn absorb_stream(
        &mut self,
        stream: &VerifiedStream,
        mut page: Vec<Commit>,
        next: Option<u64>,
        screen: Option<u64>,
        is_resumed: bool,
    ) {
        let (id, head, numbering) = (stream.id(), stream.signed_head(), stream.numbering());
        let Positions { start: floor, end } = stream.readable();
        let (first, joined) = (stream.first_joined(), stream.member().joined);
        let admission = Admission { floor, first, joined, end };
        let start =
            self.delivery.begin((id, numbering), admission, is_resumed, screen.unwrap_or(end));
        // A tail of heads is ahead of its cursor.
        let first =
            next.map_or(start, |next| numbering.position(numbering.index(next)).clamp(floor, end));
        self.cursors.insert(id, first);
        let is_linked = page.first().is_some_and(|commit| commit.position() <= first);
        // A screen skips purges. Those before the reader's time are owed to no session, and any other takes a gap's read.
        let lacks_purge =
            |pair: &[Commit]| is_resumed && is_linked && pair[0].has_counted_before(&pair[1]);
        if let Some(at) = page.windows(2).rposition(lacks_purge) {
            let (rest, last) = (page.split_off(at + 2), &page[at + 1]);
            if self.delivery.has_left(id) || last.position() > admission.first {
                page.clear();
            } else {
                self.deliver_as(TailMode::Full, last.header().head(), page, Origin::FirstScreen);
                if rest.is_empty() {
                    return;
                }
                page = rest;
            }
        }
        page.retain(|commit| is_linked && first <= commit.position());
        let is_screen = next.is_none() && !(is_resumed && page.is_empty());
        let origin = if is_screen { Origin::FirstScreen } else { Origin::Gap };
        if let Some(last) = page.last() {
            let mode = page_mode(self.delivery.modes.of(id), is_resumed);
            self.deliver_as(mode, last.header().head(), page, origin);
        } else if first < end && self.delivery.modes.of(id) == TailMode::Heads {
            self.deliver(head, Vec::new(), origin);
        }
    }

    fn deliver(&mut self, head: Head, commits: Vec<Commit>, origin: Origin) {
        self.deliver_as(self.delivery.modes.of(head.stream), head, commits, origin);
    }

    /// The cursor moves as in `mode`. In a full one, nothing is left to a later session.
    fn deliver_as(&mut self, mode: TailMode, head: Head, commits: Vec<Commit>, origin: Origin) {
        if self.group.note_commits(self.breaks, &commits) {
            self.erasing = self.group.review_erasures_aside(self.snapshot.clone());
        }
        let followed = self.follower(head.stream).map(|it| &**it.numbering());
        let numbering = followed.or_else(|| Some(self.snapshot.stream(head.stream)?.numbering()));
        let numbering = numbering.expect("only a snapshot's streams are delivered");
        let is_jump = |entry: &Entry| matches!(entry.content, Content::Jump { .. });
        if commits.iter().filter_map(Commit::entry).any(is_jump) {
            self.group.reader().follow_jump(head.stream, numbering);
        }
        let head = numbering.place_head(head);
        let start = self.cursors.insert(head.stream, head.position + 1);
        let start = start.unwrap_or(head.position + 1);
        self.delivery.deliver(start, head, commits, origin, mode);
    }

    fn fill_gap(&mut self, commits: Vec<Commit>) {
        // With none, the user's floor has moved since the snapshot, so they left and came back.
        let Some(last) = commits.last() else { return self.reopen() };
        self.deliver(last.header().head(), commits, Origin::Gap);
        if self.gaps.is_empty() {
            self.delivery.tell(Event::CaughtUp);
        }
    }

    fn removes_user(&self, commit: &Commit) -> bool {
        commit.entry().and_then(Entry::shuts_out) == Some(self.group.client().user())
    }

    fn advanced(&mut self, head: Head, mut commits: Vec<Commit>) {
        let Some(index) = commits.iter().position(|commit| self.removes_user(commit)) else {
            self.deliver(head, commits, Origin::Tail);
            if head.stream == self.group.id().stream() {
                self.tell_channels();
            }
            return;
        };
        commits.truncate(index + 1);
        let removal = commits[index].header().head();
        self.deliver(removal, commits, Origin::Tail);
        self.cursors.remove(&head.stream);
        self.tail.iter_mut().for_each(|tail| tail.unfollow(removal));
        self.delivery.remove(head.stream);
    }

    fn set_upstream_down(&mut self, is_down: bool) {
        if std::mem::replace(&mut self.is_upstream_down, is_down) && !is_down {
            self.spot_checks.retry(&self.group);
        }
        self.tell_reachable();
    }

    fn tell_reachable(&mut self) {
        let is_reachable = !self.is_upstream_down && self.spot_checks.is_confirmed();
        if std::mem::replace(&mut self.is_reachable, is_reachable) != is_reachable {
            self.delivery.tell(Event::Reachable(is_reachable));
        }
    }

    /// Announces those that are known, up to `last`.
    fn announce_tenures(&mut self, last: u32) {
        let Some(chain) = self.group.chain() else { return };
        let new = chain.tenures().iter().skip(self.tenure as usize + 1);
        for tenure in new.take_while(|tenure| tenure.number <= last) {
            self.delivery.tell(Event::Handoff(*tenure));
            self.tenure = tenure.number;
        }
    }

    fn ended(&mut self, end: End) -> Result<(), Error> {
        let Some(Tail { connection, .. }) = self.tail.take() else { return Ok(()) };
        // A server that has frozen has withheld nothing.
        let is_frozen = matches!(end, End::Fault(Fault::Withheld)) && connection.is_silent();
        let fault = match if is_frozen { End::Late } else { end } {
            End::Final(error) => return Err(error),
            End::Fault(fault) => Some(fault),
            End::Late => {
                connection.end_late(&self.group);
                return Ok(());
            }
            End::Renew => None,
        };
        let server = connection.link.server();
        let was_direct = connection.way == Way::Direct;
        connection.end(&self.group, fault.as_ref());
        match fault {
            Some(fault @ (Fault::Lied(_) | Fault::LaterFrame)) if was_direct => {
                Err(Incident { server, fault }.into())
            }
            Some(Fault::Outdated) => Err(Error::Outdated { server }),
            _ => Ok(()),
        }
    }

    fn reopen(&mut self) {
        (self.tail, self.gaps, self.is_outdated) = (None, Gaps::default(), true);
        self.follow_rewinds();
        let (group, pace) = (self.group.clone(), self.group.client().pace());
        for (channel, start) in self.delivery.take_modes() {
            self.cursors.entry(channel).and_modify(|next| *next = start.min(*next));
        }
        let index_of = |id, next| group.reader().losses.jumps(id).index_of(next);
        let mut opener =
            Opener::resuming(index_of, &self.cursors, (&self.delivery.modes, self.mode), pace);
        opener.windows.extend(&self.screens);
        opener.routing = Routing::Reopen;
        self.opening = Some(spawn(opener.run(group)));
    }
}

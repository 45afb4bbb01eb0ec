//! Pages of history.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::Stream;
use guildhall_protocol::limits::{MESSAGE_BYTES_MAX, NAMED_USERS_MAX, PAGE_SLOTS_MAX, READS_MAX};
use guildhall_protocol::verify::{AuthorCheck, Commit, Lie, VerifiedStream, Verifier};
use guildhall_protocol::{
    Ask, Frame, Index, Member, Numbering, Operation, Placed, Positions, PublicKey, Refusal,
    Request, StreamId, Want, Window,
};
use tokio::time::Instant;

use crate::ask::Asker;
use crate::exchange::Exchange;
use crate::question::{Question, Routing, Setback};
use crate::read::admissions::wanted_from;
use crate::read::anchors::Anchors;
use crate::read::read_ahead::{self, Source};
use crate::state::heads::SignedHead;
use crate::{Error, Group};

/// The order in which pages come. Within a page, commits always ascend.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Oldest first.
    Forwards,
    /// Newest first.
    Backwards,
}

/// A stream's current state, and a page proven against its head.
#[derive(Clone, Debug)]
pub struct Reading {
    /// The state, with its page taken out.
    pub stream: VerifiedStream,
    /// The commits, ascending.
    pub page: Vec<Commit>,
}

/// A walk through a range of one stream, which holds one page at a time.
pub struct Pages {
    group: Group,
    stream: StreamId,
    left: Positions,
    direction: Direction,
    page_slots: u32,
    skips: bool,
}

impl Pages {
    /// Has each page count messages, and hold only those, purges and changes of settings. The
    /// rest is skipped with proof, at a cost that does not grow with it. Going backwards, that
    /// includes the purges of other pages.
    pub fn of_messages(self) -> Self {
        Self { skips: true, ..self }
    }

    /// The next page, which is never empty, or `None` at the end. After an error, calling again
    /// asks for the same page. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Vec<Commit>>, Error> {
        while !self.left.is_empty() {
            let mut page = self.read().await?;
            page.retain(|commit| !(self.skips && commit.is_skippable()));
            if !page.is_empty() {
                return Ok(Some(page));
            }
        }
        Ok(None)
    }

    async fn read(&mut self) -> Result<Vec<Commit>, Error> {
        let Positions { start, end } = self.left;
        let count = (end - start).min(self.page_slots.into()) as u32;
        let window = match (self.direction, self.skips) {
            (Direction::Forwards, false) => Window::From { start, count },
            (Direction::Backwards, false) => Window::Before { end, count },
            (Direction::Forwards, true) => Window::MessagesFrom { start, end, count },
            (Direction::Backwards, true) => Window::MessagesBefore { start, end, count },
        };
        let Reading { stream, mut page } = self.group.read(self.stream, window).await?;
        self.group.check_floor(&stream, &page, stream.numbering().index(start).0).await?;
        let readable = stream.readable();
        self.left = start.max(readable.start)..end.min(readable.end);
        page.retain(|commit| self.left.contains(&commit.position()));
        match (page.first().zip(page.last()), self.direction) {
            (None, _) => self.left = 0..0,
            (Some((_, last)), Direction::Forwards) => self.left.start = last.position() + 1,
            (Some((first, _)), Direction::Backwards) => self.left.end = first.position(),
        }
        Ok(page)
    }

    /// All its commits, of which there must be `count`.
    pub(crate) async fn all(mut self, count: u64) -> Result<Vec<Commit>, Error> {
        let mut commits = self.next().await?.unwrap_or_default();
        while let Some(page) = self.next().await? {
            commits.extend(page);
        }
        // Only leaving and rejoining meanwhile can shorten it, and callers must have no hole.
        (commits.len() as u64 == count).then_some(commits).ok_or(Refusal::NoAccess.into())
    }

    /// The positions still to come. From the first page on, only readable ones.
    pub fn left(&self) -> Positions {
        self.left.clone()
    }
}

struct Read<'a> {
    stream: StreamId,
    window: Window,
    /// Whose rows are wanted too.
    users: &'a [PublicKey],
    authors: &'a dyn AuthorCheck,
    /// See [`Group::read_under`].
    under: Option<SignedHead>,
    asker: Asker,
}

impl Question for Read<'_> {
    type Sent = (Ask, Anchors);
    type Answer = Reading;

    fn routing(&self) -> Routing {
        if self.under.is_some() { Routing::Gap } else { Routing::History }
    }

    fn request(
        &mut self,
        group: &Group,
        tenure: u32,
        via: Option<PublicKey>,
    ) -> Result<(Request, Self::Sent), Error> {
        if self.under.as_ref().is_some_and(|head| group.knowledge().may_have_lost(head)) {
            // That head may be lost, which a new snapshot will show.
            return Err(Refusal::NoAccess.into());
        }
        let held = || Anchors::of(group, Some(self.stream));
        let mut anchors = self.under.clone().map_or_else(held, Anchors::at);
        let known = anchors.proven.first().map(|anchor| anchor.head.position);
        let want = Want { stream: self.stream, known, window: self.window };
        let operation = match self.users {
            [] => Operation::Read(want),
            users => Operation::Members { want, users: users.to_vec() },
        };
        let (request, ask) =
            self.asker.sign_with(group, tenure, via, (operation, anchors.secret(group)));
        Ok((request, (ask, anchors)))
    }

    fn check(
        &mut self,
        group: &Group,
        verifier: Verifier<'_>,
        (ask, anchors): Self::Sent,
        frame: Frame,
    ) -> Result<Reading, Setback> {
        let Frame::Snapshot { statement, streams } = frame else {
            return Err(self.asker.other(group, verifier, &ask, frame));
        };
        let verifier = Verifier { authors: self.authors, ..verifier };
        let statement = Arc::new(statement);
        let mut snapshot = match self.under {
            Some(_) => anchors.verify(group, verifier, &ask, statement.clone(), &streams)?,
            None => anchors.check(group, verifier, &ask, statement.clone(), &streams)?,
        };
        let stream = snapshot.streams_mut().first_mut().ok_or(Lie::Shape)?;
        if let Some(SignedHead { head, .. }) = &self.under {
            let heads = &mut group.reader().heads;
            // A raised floor moves the page past that head, where nothing that is kept vouches for it.
            let fixed = stream.page().partition_point(|it| it.index() <= head.index());
            heads.receipts.confirm(self.stream, &stream.page()[..fixed]);
            // Only the answer's own head vouches for a later purge, so the authority is held to it.
            let mut slots = stream.page().iter().map(Commit::slot);
            if slots.any(|it| it.purge().is_some_and(|purge| purge > head.position))
                && heads.has(self.stream)
            {
                heads.receipts.insert(SignedHead { head: stream.signed_head(), statement });
            }
        }
        let page = stream.take_page();
        Ok(Reading { stream: stream.clone(), page })
    }
}

/// The pages of an export, each converted by the task that has checked it.
#[derive(Clone)]
struct Export<F> {
    stream: StreamId,
    numbering: Numbering,
    convert: F,
}

impl<T: Send + 'static, F: Fn(Vec<Commit>) -> T + Clone + Send + 'static> Source for Export<F> {
    type Page = T;

    fn page_slots(&self) -> u64 {
        1024
    }

    async fn read(
        self,
        group: Group,
        Positions { start, end }: Positions,
    ) -> Result<(u64, T), Error> {
        let count = (end - start) as u32;
        let page = group.read_indexes(self.stream, Window::From { start, count }).await?.page;
        // Only a loss, or leaving and rejoining, can move it meanwhile. Callers must have no hole.
        let start = self.numbering.position(Index(start));
        page.first().filter(|first| first.position() == start).ok_or(Refusal::NoAccess)?;
        Ok((page.len() as u64, (self.convert)(page)))
    }
}

impl Group {
    /// A stream's current state, with one page. The page may stop short of the window's far end.
    pub async fn read(&self, stream: StreamId, window: Window) -> Result<Reading, Error> {
        // The answer itself may be the first to show a loss, and then the window is asked for again.
        for _ in 0..3 {
            let indexes = self.reader().losses.numbering(stream).window(window);
            let reading = self.read_indexes(stream, indexes).await?;
            if reading.stream.numbering().window(window) == indexes {
                return Ok(reading);
            }
        }
        Err(self.authority_lied(Lie::Settings))
    }

    /// As [`Self::read`], for a window of indexes.
    pub(crate) async fn read_indexes(
        &self,
        stream: StreamId,
        window: Window,
    ) -> Result<Reading, Error> {
        self.read_with(stream, window, &*self.client().options().authors).await
    }

    pub(crate) async fn read_with(
        &self,
        stream: StreamId,
        window: Window,
        authors: &dyn AuthorCheck,
    ) -> Result<Reading, Error> {
        let reading = self.read_page(stream, window, authors).await?;
        self.check_receipts(&reading.stream).await?;
        let start = wanted_from(window, &reading.stream, &reading.page);
        self.check_floor(&reading.stream, &reading.page, start).await.map(|()| reading)
    }

    /// One request. Receipts outside the page are not checked.
    pub(crate) async fn read_page(
        &self,
        stream: StreamId,
        window: Window,
        authors: &dyn AuthorCheck,
    ) -> Result<Reading, Error> {
        let (users, under, asker) = Default::default();
        self.read_in_time(Read { stream, window, users, authors, under, asker }).await
    }

    /// The rows of those `users` who are in `stream`. The others are proven not to be. Names are in
    /// the group-wide stream's. It takes one request for each 1,024.
    pub async fn members(
        &self,
        stream: StreamId,
        users: &[PublicKey],
    ) -> Result<BTreeMap<PublicKey, Placed<Member>>, Error> {
        let stream = if stream.is_channel() { self.id().stream() } else { stream };
        let (mut rows, authors) = (BTreeMap::new(), &*self.client().options().authors);
        for users in users.chunks(NAMED_USERS_MAX) {
            let (window, (under, asker)) = (Window::NONE, Default::default());
            let read = Read { stream, window, users, authors, under, asker };
            let shown = self.read_in_time(read).await?.stream;
            self.check_receipts(&shown).await?;
            rows.extend(shown.rows().iter().cloned());
        }
        Ok(rows)
    }

    /// A page of the history that ends in `head`, or one that starts above it. The answer's own
    /// head does not replace the proven one, so such reads need not wait for each other.
    pub(crate) async fn read_under(
        &self,
        head: SignedHead,
        window: Window,
    ) -> Result<Vec<Commit>, Error> {
        let (stream, authors) = (head.head.stream, &*self.client().options().authors);
        let asker = Asker::default();
        let read = Read { stream, window, users: &[], authors, under: Some(head), asker };
        Ok(self.read_in_time(read).await?.page)
    }

    /// If time runs out while the page is arriving, this asks for as many slots as are sure to
    /// arrive. Later reads ask for as few, and for twice as many after each quick one.
    async fn read_in_time(&self, mut read: Read<'_>) -> Result<Reading, Error> {
        loop {
            let most = self.reader().page_slots_max;
            let count = most.min(read.window.count());
            read.window = read.window.with_count(count);
            let (began, exchange) = (Instant::now(), Exchange::new(self));
            let error = match exchange.run(&mut read).await {
                Ok((reading, _)) => {
                    if count == most && began.elapsed() < self.client().options().time_limit / 4 {
                        self.reader().page_slots_max = PAGE_SLOTS_MAX.min(2 * most);
                    }
                    return Ok(reading);
                }
                Err(error) => error,
            };
            let slots = exchange.bytes_heard() / MESSAGE_BYTES_MAX as u64;
            if !error.is_passing() || slots == 0 || count <= 1 {
                return Err(self.or_disputed(read.stream, error));
            }
            self.reader().page_slots_max = (slots.min(count.into()) as u32).div_ceil(2);
        }
    }

    /// Walks `positions` in pages of up to `page_slots`. The walk stays between the user's floor
    /// and the head at its first page, so `0..u64::MAX` is all history and still has an end.
    pub fn pages(
        &self,
        stream: StreamId,
        positions: Positions,
        direction: Direction,
        page_slots: u32,
    ) -> Pages {
        let page_slots = page_slots.clamp(1, PAGE_SLOTS_MAX);
        Pages { group: self.clone(), stream, left: positions, direction, page_slots, skips: false }
    }

    /// What [`Group::pages`] gives going forwards, for long ranges. Signatures take most of the
    /// time, so up to 16 `tasks` each fetch and check a page, and pass it to `convert`. On a slow
    /// link fewer do. The results come in order, and end at the first error.
    pub async fn export<T, F>(
        &self,
        stream: StreamId,
        positions: Positions,
        tasks: usize,
        convert: F,
    ) -> Result<impl Stream<Item = Result<T, Error>> + use<T, F>, Error>
    where
        T: Send + 'static,
        F: Fn(Vec<Commit>) -> T + Clone + Send + 'static,
    {
        let shown = self.read(stream, Window::NONE).await?.stream;
        let (numbering, readable) = (shown.numbering().clone(), shown.indexes());
        let [start, end] = [positions.start, positions.end].map(|it| numbering.index(it));
        self.check_floor(&shown, &[], start.0).await?;
        let (start, end) = (start.max(readable.start), end.min(readable.end));
        let (source, tasks) = (Export { stream, numbering, convert }, tasks.clamp(1, READS_MAX));
        Ok(read_ahead::pages(self.clone(), source, start.0..end.0, tasks))
    }
}

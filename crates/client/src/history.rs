//! Pages of history.

use bytes::Bytes;
use guildhall_protocol::limits::PAGE_SLOTS_MAX;
use guildhall_protocol::verify::{AuthorCheck, Commit, Lie, VerifiedStream, Verifier};
use guildhall_protocol::{Ask, Frame, Operation, Positions, PublicKey, StreamId, Want, Window};

use crate::anchors::Anchors;
use crate::ask::Asker;
use crate::question::{Manner, Question, Setback};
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
}

impl Pages {
    /// The next page, which is never empty, or `None` at the end. After an error, calling again
    /// asks for the same page. Safe to cancel.
    pub async fn next(&mut self) -> Result<Option<Vec<Commit>>, Error> {
        if self.left.is_empty() {
            return Ok(None);
        }
        let Positions { start, end } = self.left;
        let count = (end - start).min(self.page_slots.into()) as u32;
        let window = match self.direction {
            Direction::Forwards => Window::From { start, count },
            Direction::Backwards => Window::Before { end, count },
        };
        let Reading { stream, mut page } = self.group.read(self.stream, window).await?;
        let readable = stream.readable();
        self.left = start.max(readable.start)..end.min(readable.end);
        page.retain(|commit| self.left.contains(&commit.position()));
        let (Some(first), Some(last)) = (page.first(), page.last()) else {
            self.left = 0..0;
            return Ok(None);
        };
        match self.direction {
            Direction::Forwards => self.left.start = last.position() + 1,
            Direction::Backwards => self.left.end = first.position(),
        }
        Ok(Some(page))
    }

    /// The positions still to come. From the first page on, only readable ones.
    pub fn left(&self) -> Positions {
        self.left.clone()
    }
}

struct Read<'a> {
    stream: StreamId,
    window: Window,
    authors: &'a dyn AuthorCheck,
    asker: Asker,
}

impl Question for Read<'_> {
    type Sent = (Ask, Anchors);
    type Answer = Reading;

    fn manner(&self) -> Manner {
        Manner::History
    }

    fn request(
        &mut self,
        group: &Group,
        tenure: u32,
        via: Option<PublicKey>,
    ) -> Result<(Bytes, Self::Sent), Error> {
        let anchors = Anchors::of(group, Some(self.stream));
        let known = anchors.proven.first().map(|anchor| anchor.head.position);
        let want = Want { stream: self.stream, known, window: self.window };
        let (body, ask) = self.asker.sign(group, tenure, via, Operation::Read(want));
        Ok((body, (ask, anchors)))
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
        let mut snapshot = anchors.check(group, verifier, &ask, statement, &streams)?;
        let stream = snapshot.streams_mut().first_mut().ok_or(Lie::Shape)?;
        let page = stream.take_page();
        Ok(Reading { stream: stream.clone(), page })
    }
}

impl Group {
    /// A stream's current state, with one page. The page may stop short of the window's far end.
    pub async fn read(&self, stream: StreamId, window: Window) -> Result<Reading, Error> {
        self.read_with(stream, window, &*self.client().options().authors).await
    }

    pub(crate) async fn read_with(
        &self,
        stream: StreamId,
        window: Window,
        authors: &dyn AuthorCheck,
    ) -> Result<Reading, Error> {
        self.exchange(&mut Read { stream, window, authors, asker: Asker::default() }).await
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
        Pages { group: self.clone(), stream, left: positions, direction, page_slots }
    }
}

//! Reading ranges of history in order, with as many pages under way as the link carries well.

use std::collections::VecDeque;
use std::pin::Pin;
use std::time::Duration;

use futures::future::{MaybeDone, RemoteHandle, maybe_done};
use futures::{FutureExt, Stream, stream};
use guildhall_protocol::Positions;
use tokio::time::{Instant, timeout_at};

use crate::parallel::spawn;
use crate::{Error, Group};

/// If a page takes longer or fails, the user's link or a server is the limit and not the round trips.
/// The others then make way, or they might all miss their time limit together.
const PAGE_TIME_MAX: Duration = Duration::from_secs(3);

/// Where the pages of a range come from, and what is made of each.
pub(crate) trait Source: Clone + Send + 'static {
    type Page: Send + 'static;

    /// Pages end on multiples of this, unless they stop short for their bytes.
    fn page_slots(&self) -> u64;

    /// The first page of `positions`, and how many of them it covers.
    fn read(
        self,
        group: Group,
        positions: Positions,
    ) -> impl Future<Output = Result<(u64, Self::Page), Error>> + Send;
}

/// It holds no more than `pages_max` pages, whatever their commits weigh.
pub(crate) struct ReadAhead<S: Source> {
    /// What is left to read, in the order of delivery.
    parts: VecDeque<Part<S>>,
    pages_max: usize,
    /// How often the pages under way have been halved, less one for each quick page since.
    halvings: u32,
}

struct Part<S: Source> {
    source: S,
    positions: Positions,
    reading: Option<Reading<S::Page>>,
}

/// When a page was asked for, and what comes of that.
type Reading<T> = (Instant, MaybeDone<RemoteHandle<Result<(u64, T), Error>>>);

fn has_failed<T, E>(reading: &MaybeDone<impl Future<Output = Result<T, E>>>) -> bool {
    matches!(reading, MaybeDone::Done(Err(_)))
}

/// The pages of one range, which end at the first error. It begins with one under way, since its
/// reader may pause before it is known what the link carries.
pub(crate) fn pages<S: Source>(
    group: Group,
    source: S,
    positions: Positions,
    pages_max: usize,
) -> impl Stream<Item = Result<S::Page, Error>> {
    let mut reads = ReadAhead { halvings: pages_max.ilog2(), ..ReadAhead::new(pages_max) };
    if !positions.is_empty() {
        reads.add(source, positions);
    }
    Box::pin(stream::try_unfold((reads, group), |(mut reads, group)| async move {
        if reads.is_empty() {
            return Ok(None);
        }
        Ok(Some((reads.next(&group).await?, (reads, group))))
    }))
}

impl<S: Source> ReadAhead<S> {
    pub fn new(pages_max: usize) -> Self {
        Self { parts: VecDeque::new(), pages_max, halvings: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Puts a range before all others.
    pub fn add(&mut self, source: S, positions: Positions) {
        self.parts.push_front(Part { source, positions, reading: None });
    }

    /// The next page. After an error, calling again asks for the same one. Safe to cancel.
    pub async fn next(&mut self, group: &Group) -> Result<S::Page, Error> {
        self.read_ahead(group);
        let mut parts = self.parts.iter_mut();
        let part = parts.next().expect("something is left");
        let (began, reading) = part.reading.as_mut().expect("the first part is being read");
        let is_late = timeout_at(*began + PAGE_TIME_MAX, &mut *reading).await.is_err();
        if is_late || has_failed(reading) {
            self.halvings = self.pages_max.ilog2();
            for later in parts {
                later.reading.take_if(|(_, it)| it.now_or_never().is_none() || has_failed(it));
            }
        } else if began.elapsed() < PAGE_TIME_MAX / 2 {
            self.halvings = self.halvings.saturating_sub(1);
        }
        (&mut *reading).await;
        let page = Pin::new(reading).take_output().expect("it has ended");
        part.reading = None;
        let (count, page) = page?;
        // A page may stop short.
        part.positions.start += count;
        if part.positions.is_empty() {
            self.parts.pop_front();
        }
        Ok(page)
    }

    /// Cuts the first parts down to a page, and has each of them under way.
    fn read_ahead(&mut self, group: &Group) {
        for index in 0..self.pages_max >> self.halvings {
            let Some(part) = self.parts.get_mut(index) else { break };
            if part.reading.is_some() {
                continue;
            }
            let (source, Positions { start, end }) = (part.source.clone(), part.positions.clone());
            let count = (source.page_slots() - start % source.page_slots()).min(end - start);
            let rest =
                Part { source: source.clone(), positions: start + count..end, reading: None };
            part.positions.end = rest.positions.start;
            let reading = spawn(source.read(group.clone(), part.positions.clone()));
            part.reading = Some((Instant::now(), maybe_done(reading)));
            if !rest.positions.is_empty() {
                self.parts.insert(index + 1, rest);
            }
        }
    }
}

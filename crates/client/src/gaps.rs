//! Reading the commits that lie between a session's cursors and its snapshot's heads.

use std::collections::VecDeque;
use std::pin::Pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{MaybeDone, RemoteHandle, maybe_done};
use guildhall_protocol::limits::READS_MAX;
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Positions, Window};
use tokio::time::{Instant, timeout_at};

use crate::heads::SignedHead;
use crate::parallel::spawn;
use crate::{Error, Group};

/// Pages under way at once. The rest of what a replica allows is left to the application.
const PAGES_MAX: usize = READS_MAX * 3 / 4;
/// If a page takes longer or fails, the user's link or a server is the limit and not the round trips.
/// The others then make way, or they might all miss their time limit together.
const PAGE_TIME_MAX: Duration = Duration::from_secs(3);
/// Pages end on multiples of this. So members who return together ask their home for the same
/// ones, and few are cut short for their bytes.
const PAGE_SLOTS: u64 = 2048;

#[derive(Default)]
pub(crate) struct Gaps {
    /// What is left to read, in the order of delivery.
    parts: VecDeque<Part>,
    /// How often the pages under way have been halved, less one for each quick page since.
    halvings: u32,
}

struct Part {
    /// Of the snapshot, which fixes every commit of the part.
    head: SignedHead,
    positions: Positions,
    reading: Option<Reading>,
}

/// When a page was asked for, and what comes of that.
type Reading = (Instant, MaybeDone<RemoteHandle<Result<Vec<Commit>, Error>>>);

fn has_failed<T, E>(reading: &MaybeDone<impl Future<Output = Result<T, E>>>) -> bool {
    matches!(reading, MaybeDone::Done(Err(_)))
}

impl Gaps {
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Adds the positions from `start` up to and including `head`.
    pub fn add(&mut self, start: u64, head: SignedHead) {
        self.parts.push_front(Part {
            positions: start..head.head.position + 1,
            head,
            reading: None,
        });
    }

    /// The next commits, or none if the user's floor has moved past them. After an error, calling
    /// again asks for the same page. Safe to cancel.
    pub async fn next(&mut self, group: &Group) -> Result<Vec<Commit>, Error> {
        self.read_ahead(group);
        let mut parts = self.parts.iter_mut();
        let part = parts.next().expect("there is a gap");
        let (began, reading) = part.reading.as_mut().expect("the first part is being read");
        let is_late = timeout_at(*began + PAGE_TIME_MAX, &mut *reading).await.is_err();
        if is_late || has_failed(reading) {
            self.halvings = PAGES_MAX.ilog2();
            for later in parts {
                later.reading.take_if(|(_, it)| it.now_or_never().is_none() || has_failed(it));
            }
        } else if began.elapsed() < PAGE_TIME_MAX / 2 {
            self.halvings = self.halvings.saturating_sub(1);
        }
        (&mut *reading).await;
        let page = Pin::new(reading).take_output().expect("it has ended");
        part.reading = None;
        let page = page?;
        if page.first().is_none_or(|first| first.position() != part.positions.start) {
            return Ok(Vec::new());
        }
        // A page may stop short.
        part.positions.start += page.len() as u64;
        if part.positions.is_empty() {
            self.parts.pop_front();
        }
        Ok(page)
    }

    /// Cuts the first parts down to a page, and has each of them under way.
    fn read_ahead(&mut self, group: &Group) {
        for index in 0..PAGES_MAX >> self.halvings {
            let Some(part) = self.parts.get_mut(index) else { break };
            if part.reading.is_some() {
                continue;
            }
            let (group, head, Positions { start, end }) =
                (group.clone(), part.head.clone(), part.positions.clone());
            let count = (PAGE_SLOTS - start % PAGE_SLOTS).min(end - start);
            let rest = Part { head: head.clone(), positions: start + count..end, reading: None };
            let window = Window::From { start, count: count as u32 };
            part.positions.end = rest.positions.start;
            let reading = spawn(async move { group.read_under(head, window).await });
            part.reading = Some((Instant::now(), maybe_done(reading)));
            if !rest.positions.is_empty() {
                self.parts.insert(index + 1, rest);
            }
        }
    }
}

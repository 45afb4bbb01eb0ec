//! Reading the commits that lie between a session's cursors and its snapshot's heads.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::RemoteHandle;
use guildhall_protocol::limits::READS_MAX;
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Positions, Window};
use tokio::time::{Instant, timeout_at};

use crate::heads::SignedHead;
use crate::parallel::spawn;
use crate::{Error, Group};

/// Pages under way at once. The rest of what a replica allows is left to the application.
const PAGES_MAX: usize = READS_MAX * 3 / 4;
/// If a page takes longer or fails, the user's link or a server is the limit and not the round trips. The
/// rest are then read one at a time, or they might all miss their time limit together.
const PAGE_TIME_MAX: Duration = Duration::from_secs(3);
/// Pages end on multiples of this. So members who return together ask their home for the same
/// ones, and few are cut short for their bytes.
const PAGE_SLOTS: u64 = 2048;

#[derive(Default)]
pub(crate) struct Gaps {
    /// What is left to read, in the order of delivery.
    parts: VecDeque<Part>,
    is_slow: bool,
}

struct Part {
    /// Of the snapshot, which fixes every commit of the part.
    head: SignedHead,
    positions: Positions,
    reading: Option<Reading>,
}

/// When a page was asked for, and what comes of that.
type Reading = (Instant, RemoteHandle<Result<Vec<Commit>, Error>>);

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
        let soon = timeout_at(*began + PAGE_TIME_MAX, &mut *reading).await;
        if !matches!(soon, Ok(Ok(_))) {
            self.is_slow = true;
            parts.for_each(|later| later.reading = None);
        }
        let page = if let Ok(page) = soon { page } else { reading.await };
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
        for index in 0..if self.is_slow { 1 } else { PAGES_MAX } {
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
            part.reading = Some((Instant::now(), reading));
            if !rest.positions.is_empty() {
                self.parts.insert(index + 1, rest);
            }
        }
    }
}

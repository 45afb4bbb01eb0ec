//! Reading the commits that lie between a session's cursors and its snapshot's heads.

use std::collections::VecDeque;

use futures::future::RemoteHandle;
use guildhall_protocol::limits::READS_MAX;
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Positions, Window};

use crate::heads::SignedHead;
use crate::parallel::spawn;
use crate::{Error, Group};

/// Pages under way at once. The rest of what a replica allows is left to the application.
const PAGES_MAX: u64 = READS_MAX as u64 * 3 / 4;
/// The bytes a second that the user's link must have shown for each of them. The largest page then
/// comes well within its time limit.
const PACE_PER_PAGE: u64 = 128 << 10;
/// Pages end on multiples of this. So members who return together ask their home for the same
/// ones, and few are cut short for their bytes.
const PAGE_SLOTS: u64 = 2048;

/// What is left to read, in the order of delivery.
#[derive(Default)]
pub(crate) struct Gaps(VecDeque<Part>);

struct Part {
    /// Of the snapshot, which fixes every commit of the part.
    head: SignedHead,
    positions: Positions,
    reading: Option<RemoteHandle<Result<Vec<Commit>, Error>>>,
}

impl Gaps {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds the positions from `start` up to and including `head`.
    pub fn add(&mut self, start: u64, head: SignedHead) {
        self.0.push_front(Part { positions: start..head.head.position + 1, head, reading: None });
    }

    /// The next commits, or none if the user's floor has moved past them. After an error, calling
    /// again asks for the same page. Safe to cancel.
    pub async fn next(&mut self, group: &Group) -> Result<Vec<Commit>, Error> {
        self.read_ahead(group);
        let part = self.0.front_mut().expect("there is a gap");
        let page = part.reading.as_mut().expect("the first part is being read").await;
        part.reading = None;
        let page = page?;
        if page.first().is_none_or(|first| first.position() != part.positions.start) {
            return Ok(Vec::new());
        }
        // A page may stop short.
        part.positions.start += page.len() as u64;
        if part.positions.is_empty() {
            self.0.pop_front();
        }
        Ok(page)
    }

    /// Cuts the first parts down to a page, and has each of them under way.
    fn read_ahead(&mut self, group: &Group) {
        let pages = (group.client().pace().unwrap_or(u64::MAX) / PACE_PER_PAGE).clamp(1, PAGES_MAX);
        for index in 0..pages as usize {
            let Some(part) = self.0.get_mut(index) else { break };
            if part.reading.is_some() {
                continue;
            }
            let (group, head, Positions { start, end }) =
                (group.clone(), part.head.clone(), part.positions.clone());
            let count = (PAGE_SLOTS - start % PAGE_SLOTS).min(end - start);
            let rest = Part { head: head.clone(), positions: start + count..end, reading: None };
            let window = Window::From { start, count: count as u32 };
            part.positions.end = rest.positions.start;
            part.reading = Some(spawn(async move { group.read_under(head, window).await }));
            if !rest.positions.is_empty() {
                self.0.insert(index + 1, rest);
            }
        }
    }
}

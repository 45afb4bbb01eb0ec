//! Reading the commits that lie between a session's cursors and its snapshot's heads.

use guildhall_protocol::Window;
use guildhall_protocol::limits::READS_MAX;
use guildhall_protocol::verify::Commit;

use crate::heads::SignedHead;
use crate::read_ahead::{ReadAhead, Source};
use crate::{Error, Group};

/// Pages under way at once. The rest of what a replica allows is left to the application.
const PAGES_MAX: usize = READS_MAX * 3 / 4;

pub(crate) struct Gaps(ReadAhead<SignedHead>);

/// The head is the snapshot's, which fixes every commit of the gap.
impl Source for SignedHead {
    type Page = Vec<Commit>;
    /// Members who return together ask their home for the same pages, and few are cut short.
    const PAGE_SLOTS: u64 = 2048;

    async fn read(self, group: Group, start: u64, count: u32) -> Result<(u64, Vec<Commit>), Error> {
        let mut page = group.read_under(self, Window::From { start, count }).await?;
        if page.first().is_none_or(|first| first.index() != start) {
            page.clear();
        }
        Ok((page.len() as u64, page))
    }
}

impl Default for Gaps {
    fn default() -> Self {
        Self(ReadAhead::new(PAGES_MAX))
    }
}

impl Gaps {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds the positions from `start` up to and including `head`.
    pub fn add(&mut self, start: u64, head: SignedHead) {
        let positions = start..head.head.position + 1;
        self.0.add(head, positions);
    }

    /// The next commits, or none if the user's floor has moved past them. After an error, calling
    /// again asks for the same page. Safe to cancel.
    pub async fn next(&mut self, group: &Group) -> Result<Vec<Commit>, Error> {
        self.0.next(group).await
    }
}

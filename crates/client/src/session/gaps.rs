//! Reading the commits that lie between a session's cursors and its snapshot's heads.

use guildhall_protocol::limits::READS_MAX;
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Index, Positions, Window};

use crate::read::read_ahead::{ReadAhead, Source};
use crate::state::heads::SignedHead;
use crate::{Error, Group};

/// Pages under way at once. The rest of what a replica allows is left to the application.
const PAGES_MAX: usize = READS_MAX * 3 / 4;

/// Members who return together ask their home for the same pages, and few are cut short.
const PAGE_SLOTS: u32 = 2048;

pub(crate) struct Gaps(ReadAhead<Gap>);

#[derive(Clone)]
struct Gap {
    /// The snapshot's, which fixes every commit of the gap.
    head: SignedHead,
    /// Whether only messages are wanted.
    skips: bool,
    /// How many positions a page is expected to cover.
    stride: u64,
}

impl Source for Gap {
    type Page = Vec<Commit>;

    fn page_slots(&self) -> u64 {
        self.stride
    }

    async fn read(self, group: Group, positions: Positions) -> Result<(u64, Vec<Commit>), Error> {
        let Positions { start, end } = positions;
        let window = match self.skips {
            true => Window::MessagesFrom { start, end, count: PAGE_SLOTS },
            false => Window::From { start, count: (end - start) as u32 },
        };
        let mut page = group.read_under(self.head, window).await?;
        if page.first().is_none_or(|first| first.index() != Index(start)) {
            page.clear();
        }
        Ok((page.last().map_or(0, |last| last.index() + 1 - Index(start)), page))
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

    /// Adds the positions from `start` up to and including `head`. A reader of messages says how
    /// many it knows to be `counted`, so that pages can be read side by side.
    pub fn add(&mut self, start: u64, head: SignedHead, counted: Option<u64>) {
        let positions = start..head.head.position + 1;
        let spacing = counted.map_or(1, |counted| (positions.end - start) / counted.max(1));
        let stride = spacing.max(1).saturating_mul(PAGE_SLOTS.into());
        self.0.add(Gap { head, skips: counted.is_some(), stride }, positions);
    }

    /// The next commits, or none if the user's floor has moved past them. After an error, calling
    /// again asks for the same page. Safe to cancel.
    pub async fn next(&mut self, group: &Group) -> Result<Vec<Commit>, Error> {
        self.0.next(group).await
    }
}

//! Entries whose deadline passed under their caller, as when the authority's time leaps.

use std::collections::{BTreeMap, BTreeSet};

use guildhall_protocol::limits::{DEADLINE_S_MAX, PAGE_SLOTS_MAX};
use guildhall_protocol::{Addressed, Hash, Member, StreamId, Time, Window};

use crate::ask::LIFETIME_S;
use crate::record::kinds::author_hash;
use crate::{Direction, Error, Group};

impl Group {
    /// The author hashes of those of the late `entries` that surely never landed.
    pub(super) async fn lapsed(&self, entries: Vec<&Addressed>) -> BTreeSet<Hash> {
        let mut late = BTreeMap::<_, (Time, BTreeSet<_>)>::new();
        for Addressed { stream, entry } in entries {
            let (first, sought) = late.entry(*stream).or_insert((Time::MAX, BTreeSet::new()));
            *first = entry.deadline.min(*first);
            sought.insert(author_hash(entry));
        }
        let mut lapsed = BTreeSet::new();
        for (stream, (deadline, sought)) in late {
            lapsed.extend(self.absent(stream, deadline, sought).await.unwrap_or_default());
        }
        lapsed
    }

    /// Those of `sought` that `stream` lacks. None of them has an earlier `deadline`.
    async fn absent(
        &self,
        stream: StreamId,
        deadline: Time,
        mut sought: BTreeSet<Hash>,
    ) -> Result<BTreeSet<Hash>, Error> {
        let mut pages = self.pages(stream, 0..u64::MAX, Direction::Backwards, PAGE_SLOTS_MAX);
        while let Some(page) = pages.next().await? {
            page.iter().for_each(|commit| _ = sought.remove(&commit.header().author));
            if page.iter().any(|it| it.header().time < deadline.saturating_sub(DEADLINE_S_MAX)) {
                break;
            }
        }
        // Leaving and coming back since the signing would have hidden it.
        let shown = self.read(stream, Window::NONE).await?.stream;
        let Member { floor, joined_at, .. } = *shown.stored_member();
        sought.retain(|_| floor == 0 || joined_at < deadline.saturating_sub(LIFETIME_S));
        Ok(sought)
    }
}

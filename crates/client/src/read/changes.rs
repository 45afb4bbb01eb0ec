//! Reads what has changed in a stream without reading its messages. Each header counts the messages
//! before it, so two slots show whether anything else lies between them.

use std::ops::Range;

use futures::{StreamExt, stream};
use guildhall_protocol::verify::Commit;
use guildhall_protocol::{Counts, Entry, StreamId, Window};

use crate::{Error, Group};

const READS_AT_ONCE: usize = 8;
/// A look at one slot, with its proofs, costs about as much as reading so many short messages.
const SLOTS_WORTH_A_LOOK: u64 = 16;
/// A stretch is cut in so many parts at a time, which saves round trips.
const PARTS: u64 = 4;

/// Indexes, with how many other slots than messages and purges the stream has at each end.
struct Stretch(Range<u64>, [u64; 2]);

fn changes_through(commit: &Commit) -> u64 {
    (commit.index().0 + 1).saturating_sub(Counts(commit.header().messages).all())
}

impl Group {
    /// Shows `each` every readable entry other than messages and purges, in any order and perhaps twice.
    /// Of the rest it reads only what lies close among those.
    pub async fn scan_changes(
        &self,
        id: StreamId,
        mut each: impl FnMut(&Entry),
    ) -> Result<(), Error> {
        let mut show = |page: &[Commit]| {
            let entries = page.iter().filter_map(Commit::entry);
            entries.filter(|it| !it.content.class().is_counted()).for_each(&mut each)
        };
        let readable = self.read(id, Window::NONE).await?.stream.indexes();
        let all = readable.start.0..readable.end.0;
        let mut left = vec![Stretch(all, [0, u64::MAX])];
        while !left.is_empty() {
            let reads = std::mem::take(&mut left).into_iter().map(|it| self.read_stretch(id, it));
            let mut reads = stream::iter(reads).buffer_unordered(READS_AT_ONCE);
            while let Some(read) = reads.next().await {
                let (page, rest) = read?;
                show(&page);
                left.extend(
                    rest.into_iter()
                        .filter(|Stretch(at, ends)| !at.is_empty() && ends[0] < ends[1]),
                );
            }
        }
        Ok(())
    }

    /// Some of its slots, and the stretches between them.
    async fn read_stretch(
        &self,
        id: StreamId,
        Stretch(indexes, [before, through]): Stretch,
    ) -> Result<(Vec<Commit>, Vec<Stretch>), Error> {
        let (length, is_counted) = (indexes.end - indexes.start, through < u64::MAX);
        let is_dense = length <= (through - before).saturating_mul(SLOTS_WORTH_A_LOOK);
        let windows = match is_counted && is_dense {
            true => vec![(indexes.start, length.min(u32::MAX.into()) as u32)],
            // The first look is at the end, which gives the count.
            false if !is_counted => vec![(indexes.end - 1, 1)],
            false => (1..PARTS).map(|part| (indexes.start + length * part / PARTS, 1)).collect(),
        };
        let read = |&(start, count)| self.read_indexes(id, Window::From { start, count });
        let (mut slots, mut rest, mut from) = (Vec::new(), Vec::new(), (indexes.start, before));
        for (reading, window) in
            futures::future::try_join_all(windows.iter().map(read)).await?.into_iter().zip(&windows)
        {
            let page = reading.page;
            // The user has left and come back.
            let (first, last) = page
                .first()
                .zip(page.last())
                .filter(|it| it.0.index().0 == window.0)
                .ok_or(guildhall_protocol::Refusal::NoAccess)?;
            let own = u64::from(!first.header().class.is_counted());
            rest.push(Stretch(
                from.0..first.index().0,
                [from.1, changes_through(first).saturating_sub(own)],
            ));
            from = (last.index().0 + 1, changes_through(last));
            slots.extend(page);
        }
        rest.push(Stretch(from.0..indexes.end, [from.1, through]));
        Ok((slots, rest))
    }
}

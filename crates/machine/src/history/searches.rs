//! What a stopped copy and its successor look up, to compare their histories.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use guildhall_protocol::{Content, Entry, Head, Positions, Slot, Time, decode};
use guildhall_store::Key;

use super::{BLOCK_SLOTS, ReadError, Reader, block_positions, blocks_of};

/// Read at once.
const SCAN_BYTES: usize = 1 << 20;

impl Reader<'_> {
    pub fn has(&self, head: &Head) -> Result<bool, ReadError> {
        Ok(head.position < self.stream.size() && self.id(head.position)? == head.id)
    }

    /// The last commit that a member may have made or asked for. It looks at one block's worth.
    pub fn last_members_commit(&self) -> Result<u64, ReadError> {
        let earliest = self.stream.size().saturating_sub(BLOCK_SLOTS + 1);
        let is_members = |it: &Entry| {
            !it.content.is_by_authority()
                || matches!(it.content, Content::Certify { .. } | Content::CertifyAtHome { .. })
        };
        for position in (earliest + 1..self.stream.size()).rev() {
            if self.slot(position)?.entry().is_none_or(is_members) {
                return Ok(position);
            }
        }
        Ok(earliest)
    }

    /// Whether it has the text of any message in `ranges`.
    pub fn has_message_in(&self, ranges: &[Positions]) -> Result<bool, ReadError> {
        for range in ranges.iter().map(|it| it.start..it.end.min(self.stream.size())) {
            for index in blocks_of(&range) {
                let block = self.block(index)?;
                let mut slots = (block.start()..).zip(block.slots.encoded());
                let has_text =
                    |it| Slot::message_time(it).is_some() && Slot::purge_of(it).is_none();
                if slots.any(|(at, slot)| range.contains(&at) && has_text(slot)) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The slots of the blocks that are known to be damaged. Reads no file.
    pub fn damaged(&self) -> impl Iterator<Item = Positions> {
        let own = self.archive.damaged().into_iter().filter(|it| it.space == self.stream.space);
        own.map(|Key { index, .. }| block_positions(index))
    }

    /// Where it may lack texts that nobody has purged: those that its losses list, and damaged ones.
    pub fn lacking(&self) -> Result<Vec<Positions>, ReadError> {
        let mut ranges = Vec::from_iter(self.damaged());
        for loss in self.stream.state().settings.loss_slots() {
            for index in loss + 1..self.stream.size() {
                let slot = self.slot(index)?;
                let Some(Entry { content: missing @ Content::Missing { .. }, .. }) = slot.entry()
                else {
                    break;
                };
                ranges.extend_from_slice(&missing.purged(self.stream.jumps()));
            }
        }
        Ok(merged(ranges, &BTreeSet::new()))
    }

    /// The commits from `start` on that are dated in `period`.
    pub fn dated_in(
        &self,
        start: u64,
        period: &RangeInclusive<Time>,
    ) -> Result<Positions, ReadError> {
        let first = self.first_dated(start, |time| time >= *period.start())?;
        Ok(first..self.first_dated(first, |time| time > *period.end())?)
    }

    fn first_dated(&self, start: u64, is_late: impl Fn(Time) -> bool) -> Result<u64, ReadError> {
        let mut open = start..self.stream.size();
        while !open.is_empty() {
            let middle = open.start.midpoint(open.end - 1);
            match is_late(self.slot(middle)?.time()) {
                true => open.end = middle,
                false => open.start = middle + 1,
            }
        }
        Ok(open.start)
    }

    /// The slots that have lost a name or a topic, among the first `most` in `ranges`.
    pub fn stripped_in(&self, ranges: &[Positions], mut most: u64) -> Result<Vec<u64>, ReadError> {
        let mut found = Vec::new();
        for range in ranges {
            let mut unread = range.start..range.end.min(range.start + most);
            most -= unread.end - unread.start;
            while !unread.is_empty() {
                let slots = self.slots(unread.clone(), SCAN_BYTES)?;
                let is_stripped =
                    |it: &(u64, &[u8])| matches!(decode(it.1), Ok(Slot::Stripped { .. }));
                found
                    .extend(unread.clone().zip(slots.encoded()).filter(is_stripped).map(|it| it.0));
                unread.start += slots.count().max(1);
            }
        }
        Ok(found)
    }

    /// What the `commits` purge of the first `size` slots. What a loss lists as missing is not purged.
    pub fn purged_by(
        &self,
        mut commits: Positions,
        size: u64,
    ) -> Result<Vec<Positions>, ReadError> {
        let mut ranges = Vec::new();
        while !commits.is_empty() {
            let slots = self.slots(commits.clone(), SCAN_BYTES)?;
            let others = commits.clone().zip(slots.encoded());
            let others = others.filter(|(_, it)| Slot::message_time(it).is_none());
            commits.start += slots.count().max(1);
            for (index, slot) in others.filter_map(|(at, it)| Some((at, decode::<Slot>(it).ok()?)))
            {
                let content = slot.entry().map(|it| &it.content);
                if let Some(Content::Missing { ranges }) = content
                    && self.stream.state().settings.admit_missing(ranges, index)
                {
                    continue;
                }
                let purged = content.map(|it| it.purged(self.stream.jumps())).unwrap_or_default();
                let held = purged.iter().map(|it| it.start..it.end.min(size));
                ranges.extend(held.filter(|it| !it.is_empty()));
            }
            ranges = merged(ranges, &BTreeSet::new());
        }
        Ok(ranges)
    }
}

/// The fewest ascending ranges that hold just `ranges`, and span none of `edges`.
pub(crate) fn merged(mut ranges: Vec<Positions>, edges: &BTreeSet<u64>) -> Vec<Positions> {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, kept| {
        let meets = next.start <= kept.end;
        if meets {
            kept.end = kept.end.max(next.end);
        }
        meets
    });
    let pieces = |Positions { start, end }| {
        let inner = edges.range(start + 1..end).copied();
        std::iter::once(start)
            .chain(inner.clone())
            .zip(inner.chain([end]))
            .map(|(from, to)| from..to)
    };
    ranges.into_iter().flat_map(pieces).collect()
}

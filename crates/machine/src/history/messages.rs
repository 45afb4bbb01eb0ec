//! Builds a page of messages, at a cost that does not grow with the commits between them.
//!
//! It needs no index. Each block opens with the count of messages before it and the hash of the
//! settings, so a run of blocks whose two ends agree on those is passed over unread.

use bytes::Bytes;
use guildhall_protocol::limits::PAGE_SLOTS_MAX;
use guildhall_protocol::tree::{self, Node};
use guildhall_protocol::{Counts, Hash, Last, Page, Positions, Skip, Skips, Slot, Slots, Window};

use super::page::Taken;
use super::{BLOCK_SLOTS, ReadError, Reader, blocks_of};

/// What shows whether commits can be skipped: the counts, and the hash of the settings.
pub(super) type Tally = (Counts, Hash);

/// The next commit of a page, and the skip that leads there.
pub(super) type Hop = (u64, Bytes);

impl Reader<'_> {
    /// The page of a window of messages, which lies in `wanted`.
    pub(super) fn messages(
        &self,
        window: Window,
        wanted: Positions,
        bytes_max: usize,
    ) -> Result<Page, ReadError> {
        let (forwards, ends) = (window.is_forwards(), [wanted.start, wanted.end - 1]);
        let (near, far) = (ends[usize::from(!forwards)], ends[usize::from(forwards)]);
        let (mut slots, mut skips) = (Vec::new(), Vec::new());
        let (mut taken, mut messages, mut position) = (Taken::default(), 0, near);
        let (mut block, mut uncounted) = (self.block(near / BLOCK_SLOTS)?, 0);
        loop {
            let slot = block.packed_slot(position);
            taken.add(&slot[2..]);
            messages += usize::from(Slot::message_time(&slot[2..]).is_some());
            uncounted += usize::from(window.skips_purges() && Slot::is_purge(&slot[2..]));
            slots.push(slot);
            let is_full = window.left_after(slots.len() - uncounted, messages) == 0
                || slots.len() == PAGE_SLOTS_MAX as usize
                || taken.is_full(bytes_max);
            if is_full || position == far {
                break;
            }
            let beside = if forwards { position + 1 } else { position - 1 };
            position = if beside == far || block.unskipped(&(beside..beside + 1), forwards) != 0 {
                beside
            } else {
                let is_shared = block.unskipped(&(position..position + 1), forwards) != 0;
                let (next, skip) = self.hop(position, far, is_shared)?;
                taken.bytes += skip.len();
                skips.push(skip);
                next
            };
            if position / BLOCK_SLOTS != block.start() / BLOCK_SLOTS {
                block = self.block(position / BLOCK_SLOTS)?;
            }
        }
        if !forwards {
            slots.reverse();
            skips.reverse();
        }
        let (slots, skips) = (Slots(slots.concat().into()), Skips(skips.concat().into()));
        self.proven(near.min(position)..near.max(position) + 1, (slots, skips), &taken)
    }

    /// The way from `position` towards `far`. One between two commits that no page skips never
    /// changes, and is kept for all readers.
    fn hop(&self, position: u64, far: u64, is_shared: bool) -> Result<Hop, ReadError> {
        let (key, forwards) = ((self.stream.space, position, position < far), position < far);
        let between = |next: u64| position.min(next) + 1..position.max(next);
        let reach = if forwards { position + 1..far + 1 } else { far..position };
        if let Some(hop) = self.archive.hops.get(&key).filter(|hop| reach.contains(&hop.0)) {
            return Ok(hop);
        }
        let found = self.nearest_unskipped(reach, forwards)?;
        let next = found.unwrap_or(far);
        let skip = Some(between(next)).filter(|it| !it.is_empty()).map(|it| self.skip(it));
        let hop = (next, Skips::from_iter(&skip.transpose()?).0);
        if is_shared && found.is_some() {
            self.archive.hops.insert(key, hop.clone());
        }
        Ok(hop)
    }

    /// The first or last commit of `positions` that readers of messages are sent. Changes of the
    /// settings that undo each other may be missed.
    fn nearest_unskipped(
        &self,
        positions: Positions,
        forwards: bool,
    ) -> Result<Option<u64>, ReadError> {
        let scan = |index: u64| {
            let bits = self.block(index)?.unskipped(&positions, forwards);
            let bit = || if forwards { bits.trailing_zeros() } else { bits.ilog2() };
            Ok((bits != 0).then(|| index * BLOCK_SLOTS + u64::from(bit())))
        };
        let (first, last) = (blocks_of(&positions).start, blocks_of(&positions).end - 1);
        if let Some(found) = scan(if forwards { first } else { last })? {
            return Ok(Some(found));
        }
        let mut unsearched = Vec::from_iter(tree::cover(first + 1, last));
        if forwards {
            unsearched.reverse();
        }
        let tally = |index| {
            let (counts, settings) = self.tally(index)?;
            Ok((if forwards { counts.all() } else { counts.less_purges() }, settings))
        };
        while let Some(blocks) = unsearched.pop() {
            if tally(blocks.start)? == tally(blocks.end())? {
                continue;
            }
            let Some(level) = blocks.level.checked_sub(1) else { return scan(blocks.start) };
            let left = Node { level, start: blocks.start };
            let right = Node { level, start: left.end() };
            unsearched.extend(if forwards { [right, left] } else { [left, right] });
        }
        scan(if forwards { last } else { first })
    }

    /// At the start of a block.
    fn tally(&self, index: u64) -> Result<Tally, ReadError> {
        let key = (self.stream.space, index);
        if let Some(tally) = self.archive.tallies.get(&key) {
            return Ok(tally);
        }
        let opening = &self.block(index)?.opening;
        let tally = (Counts(opening.messages), opening.roots.settings);
        self.archive.tallies.insert(key, tally);
        Ok(tally)
    }

    /// Passes over `positions`, which a slot follows. It reads the blocks in which its subtrees end.
    fn skip(&self, positions: Positions) -> Result<Skip, ReadError> {
        let (Positions { start, end }, last) = (positions.clone(), positions.end - 1);
        let at = |position| Ok(self.block(position / BLOCK_SLOTS)?.bare_opening_at(position));
        let (before, after) = (at(start)?, at(end)?);
        Ok(Skip {
            subtrees: tree::cover(start, last).map(|it| self.node(it)).collect::<Result<_, _>>()?,
            last: match before.messages != after.messages || self.slot(end)?.changes_settings() {
                true => Last::Header(Box::new(self.header(last)?)),
                false => Last::Id(self.id(last)?),
            },
            changes: after.roots.changes_from(&before.roots),
            positions,
        })
    }
}

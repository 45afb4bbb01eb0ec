//! Which positions of a stream are purged, kept as merged ranges, so that a purge costs only what
//! it adds to the earlier ones.

use guildhall_protocol::Positions;
use imbl::OrdMap;

use super::BLOCK_SLOTS;

/// Cloning is cheap, and the clone never changes.
#[derive(Clone, Debug, Default)]
pub struct Purges {
    /// The end of each purged range, by its start. No two ranges touch. A short range is dropped
    /// once it is stored: purging it again then costs a read of at most two blocks.
    covered: OrdMap<u64, u64>,
    /// The ranges that stored blocks may not reflect yet, by start: each one's end, and the first
    /// purge to cover it. They are disjoint, and within `covered`.
    pending: OrdMap<u64, (u64, u64)>,
    /// The slots whose names or topic stored blocks may still hold, each with its purge.
    stripped: OrdMap<u64, u64>,
    /// The pending purges that list missing texts. A slot that they cover names them, and no other.
    missing: OrdMap<u64, ()>,
    /// No later purge has covered anything new.
    latest: u64,
}

impl Purges {
    /// The purges of a stream that was saved at `head`, whose blocks reflect `covered`.
    pub fn restore(covered: OrdMap<u64, u64>, head: u64) -> Self {
        Self { covered, latest: head, ..Self::default() }
    }

    /// Whether a purged range is remembered once it is stored.
    pub fn is_kept(start: u64, end: u64) -> bool {
        end - start >= BLOCK_SLOTS
    }

    pub fn covered(&self) -> &OrdMap<u64, u64> {
        &self.covered
    }

    pub fn latest(&self) -> u64 {
        self.latest
    }

    pub fn pending_ranges(&self) -> usize {
        self.pending.len() + self.stripped.len()
    }

    /// Notes the slots whose text the fold has purged.
    pub fn strip(&mut self, slots: OrdMap<u64, u64>) {
        self.latest = slots.values().copied().fold(self.latest, u64::max);
        self.stripped.extend(slots);
    }

    pub fn note_missing(&mut self, purge: u64) {
        self.missing.insert(purge, ());
    }

    pub fn lists_missing(&self, purge: u64) -> bool {
        self.missing.contains_key(&purge)
    }

    pub fn stripped(&self) -> &OrdMap<u64, u64> {
        &self.stripped
    }

    /// Notes one range of the purge at `position`. Each earlier range that it meets is merged into
    /// it, and so is met only once.
    pub fn add(&mut self, range: &Positions, position: u64) {
        let before = self.covered.get_prev(&range.start).map(|(&start, &end)| start..end);
        let mut merged = match before.filter(|before| before.end >= range.start) {
            Some(before) => before,
            None => range.start..range.start,
        };
        if merged.end >= range.end {
            return;
        }
        while merged.end < range.end {
            let next = self.covered.get_next(&merged.end).map(|(&start, &end)| start..end);
            let next = next.filter(|next| next.start <= range.end);
            let gap_end = next.as_ref().map_or(range.end, |next| next.start);
            self.pending.insert(merged.end, (gap_end, position));
            self.covered.remove(&gap_end);
            merged.end = next.map_or(range.end, |next| next.end);
        }
        self.covered.insert(merged.start, merged.end);
        self.latest = position;
    }

    /// As [`Self::add`], for a purge beyond the stream's `head`. [`Self::latest`] never falls.
    pub fn add_ahead(&mut self, range: &Positions, position: u64, head: u64) {
        self.add(range, position);
        self.latest = self.latest.min(head);
    }

    /// As [`Self::strip`], for the `purge` that would follow the stream's head.
    pub fn strip_ahead(&mut self, slot: u64, purge: u64) {
        self.stripped.insert(slot, purge);
        self.latest = purge - 1;
    }

    /// Forgets that purges from `size` on have covered `ranges`, so that another can take their place.
    pub fn take_back(&mut self, ranges: impl Iterator<Item = Positions>, size: u64) {
        let (pending, latest) = (std::mem::take(&mut self.pending), self.latest);
        for range in ranges.chain(pending.iter().map(|(start, (end, _))| *start..*end)) {
            while let Some((&start, &end)) =
                self.covered.get_prev(&(range.end - 1)).filter(|(_, end)| **end > range.start)
            {
                self.covered.remove(&start);
                let rests = [(start, range.start), (range.end, end)];
                self.covered.extend(rests.into_iter().filter(|(start, end)| start < end));
            }
        }
        for (start, (end, purge)) in pending.into_iter().filter(|(_, (_, purge))| *purge < size) {
            self.add(&(start..end), purge);
        }
        self.latest = latest;
    }

    /// The purge that withholds a message at `position`, unless the store reflects it.
    pub fn pending_at(&self, position: u64) -> Option<u64> {
        let (_, &(end, purge)) = self.pending.get_prev(&position)?;
        (position < end).then_some(purge)
    }

    /// Whether any of `positions`, which are not empty, has a pending purge.
    pub fn meet(&self, positions: Positions) -> bool {
        self.pending.get_prev(&(positions.end - 1)).is_some_and(|(_, run)| run.0 > positions.start)
            || self.stripped.range(positions).next().is_some()
    }

    /// The indices of the blocks that have a pending purge, ascending, each once.
    pub fn pending_blocks(&self) -> impl Iterator<Item = u64> {
        let texts = self.stripped.keys().map(|slot| (*slot, slot + 1));
        let mut ranges =
            Vec::from_iter(self.pending.iter().map(|(start, it)| (*start, it.0)).chain(texts));
        ranges.sort_unstable();
        let mut next = 0;
        ranges.into_iter().flat_map(move |(start, end)| {
            let blocks = (start / BLOCK_SLOTS).max(next)..end.div_ceil(BLOCK_SLOTS).max(next);
            next = blocks.end;
            blocks
        })
    }

    /// Lets go of what `saved`, an earlier version, has put in the store.
    pub fn forget(&mut self, saved: &Self) {
        saved.stripped.keys().for_each(|slot| _ = self.stripped.remove(slot));
        saved.missing.keys().for_each(|purge| _ = self.missing.remove(purge));
        for (start, run) in &saved.pending {
            if self.pending.get(start).is_some_and(|replacement| replacement != run) {
                continue;
            }
            self.pending.remove(start);
            // A range that has grown since holds a later purge, which is still pending.
            if let Some((start, &end)) = saved.covered.get_prev(start)
                && !Self::is_kept(*start, end)
                && self.covered.get(start) == Some(&end)
            {
                self.covered.remove(start);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const SIZE: u64 = 400;

    proptest! {
        /// Checkpoints begin and end between purges, as they do on a server.
        #[test]
        fn a_position_is_withheld_by_the_first_purge_to_cover_it(
            steps in prop::collection::vec(
                (0..SIZE, prop_oneof![1..4_u64, 1..SIZE], any::<bool>()),
                0..60,
            ),
        ) {
            let (mut purges, mut saving) = (Purges::default(), None::<Purges>);
            let (mut first, mut stored) = ([None; SIZE as usize], [None; SIZE as usize]);
            for (position, (start, length, checkpoints)) in (SIZE..).zip(steps) {
                let range = start..SIZE.min(start + length);
                purges.add(&range, position);
                range.for_each(|at| _ = first[at as usize].get_or_insert(position));
                if checkpoints && let Some(saved) = saving.replace(purges.clone()) {
                    for at in saved.pending_blocks().flat_map(|index| index * 64..index * 64 + 64) {
                        if let Some(purge) = saved.pending_at(at) {
                            stored[at as usize].get_or_insert(purge);
                        }
                    }
                    purges.forget(&saved);
                    saving = Some(purges.clone());
                }
                for at in 0..SIZE {
                    let shown = stored[at as usize].or(purges.pending_at(at));
                    prop_assert_eq!(shown, first[at as usize]);
                    prop_assert_eq!(purges.meet(at..at + 1), purges.pending_at(at).is_some());
                }
                prop_assert!(purges.pending_blocks().is_sorted_by(|left, right| left < right));
            }
        }
    }
}

//! Mends a lost block from another server's copy, of which nothing is believed that the stream's own
//! hashes do not prove.

use std::sync::Arc;

use guildhall_protocol::{Jumps, Slot, Tip};
use guildhall_store::{Key, StoreError};

use super::{Archive, BLOCK_SLOTS, Block, Reach, Reader, Stream};

impl Archive {
    /// Stores what `other` adds to the lost block `index` of the stream that `latest` gives. With no skeleton
    /// here, that takes the [holes](Self::holes_written) from before it was asked for, of a server that
    /// had all the stream's purges. Blocks.
    pub fn mend_from(
        &self,
        index: u64,
        (other, holes): (&Block, Option<u64>),
        latest: impl FnOnce() -> Option<Arc<Stream>>,
    ) -> Result<(), StoreError> {
        let mut writer = self.writer();
        let Some(stream) = latest() else { return Ok(()) };
        let key = Key { space: stream.space, index };
        if !self.is_lost(key) || other.slots.iter().any(|slot| slot.is_err()) {
            return Ok(());
        }
        let mended = match self.remains(key) {
            Ok(own) => Some(own.filled_from(other, stream.names()))
                .filter(|filled| filled.lost_texts() < own.lost_texts()),
            Err(_) if holes == Some(self.holes_written()) && self.has_no_remains(key) => {
                Reader::new(&stream, self, Reach::Bulk).linked_copy(index, other)
            }
            Err(_) => None,
        };
        let Some(block) = mended else { return Ok(()) };
        writer.put(key, stream.names(), &block)?;
        writer.commit()
    }
}

impl Reader<'_> {
    /// The block `index`, if `other` leads to what follows that, and has a purge for all that it withholds.
    fn linked_copy(&self, index: u64, other: &Block) -> Option<Block> {
        let (start, (group, id)) = (index * BLOCK_SLOTS, self.stream.names());
        let end = self.stream.size().min(start + BLOCK_SLOTS);
        (other.start() == start && start < end).then_some(())?;
        let slots = other.slots.slice(0, end - start);
        let all = Vec::from_iter(slots.iter().flatten());
        let (mut tip, mut ids) = (Tip::open(group, id, &other.opening).ok()?, Vec::new());
        for (at, slot) in (start..).zip(&all) {
            // One that is still to come may be judged by this very block.
            if let Some(purge) = slot.purge().filter(|purge| *purge < self.stream.size()) {
                let within = all.get(purge.checked_sub(start)? as usize).cloned();
                covers(&within.or_else(|| self.slot(purge).ok())?, at, self.stream.jumps())
                    .then_some(())?;
            }
            ids.push(tip.append(slot).ok()?.0.id().into());
        }
        let block = Block::new(other.opening.clone(), slots, ids);
        (tip.opening() == self.opening(end).ok()?).then_some(block)
    }
}

fn covers(purge: &Slot, index: u64, jumps: &Jumps) -> bool {
    let ranges = purge.entry().map(|entry| entry.content.purged(jumps)).unwrap_or_default();
    ranges.iter().any(|range| range.contains(&index))
}

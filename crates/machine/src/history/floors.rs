//! Finds a member's floor in a channel.

use super::{BLOCK_SLOTS, ReadError, Reader};

impl Reader<'_> {
    /// The first commit of this channel that cites the group-wide one at `index`, or else its size.
    /// It searches back from the head, near which a newcomer's lies.
    pub fn first_citing(&self, index: u64) -> Result<u64, ReadError> {
        let size = self.stream.size();
        if self.stream.tip().roots().citation <= index {
            return Ok(size);
        }
        let opens_before =
            |block| Ok::<_, ReadError>(self.block(block)?.opening.roots.citation <= index);
        // Block 0 opens with no citation.
        let (mut within, mut after, mut step) =
            ((size - 1) / BLOCK_SLOTS, size.div_ceil(BLOCK_SLOTS), 1);
        while !opens_before(within)? {
            (after, within, step) = (within, within.saturating_sub(step), step * 2);
        }
        while within + 1 < after {
            let middle = within.midpoint(after);
            *(if opens_before(middle)? { &mut within } else { &mut after }) = middle;
        }
        let block = self.block(within)?;
        let mut roots = block.opening.roots;
        let earlier = block.slots.encoded().map(super::stored_slot).take_while(|slot| {
            roots = roots.with(slot.changes());
            roots.citation <= index
        });
        Ok(block.start() + earlier.count() as u64)
    }
}

//! Cuts a long pass by time, for a receiver that folds only whole cuts.
//!
//! A group's time never falls along its log. So its commits up to any second are a state that it has had.

use std::collections::BTreeMap;

use guildhall_machine::history::{Archive, BLOCK_SLOTS, Reach, ReadError, Reader};
use guildhall_machine::{BACKLOG_BYTES_MAX, NextStep};
use guildhall_protocol::{Slot, decode};

use super::Pass;

/// The rest of the receiver's room is for a busy second, and for a purge that lies some cuts ahead.
const CUT_BYTES: usize = BACKLOG_BYTES_MAX as usize / 8;

/// The start of a pass, the step that ends it, and the rest.
pub type Split = (Pass, NextStep, Pass);

impl Pass {
    /// Splits it at an early cut, unless it is short.
    pub fn split(&self, archive: &Archive, reach: Reach) -> Result<Option<Split>, ReadError> {
        if self.next(archive, reach)?.1.is_done() {
            return Ok(None);
        }
        let streams = &self.group.streams;
        let readers = BTreeMap::from_iter(
            streams.iter().map(|(id, it)| (*id, Reader::new(it, archive, reach))),
        );
        // Where the cut is so far, and the time of each stream's next slot.
        let mut sizes = BTreeMap::from_iter(streams.iter().map(|(id, it)| (*id, it.size())));
        let mut next = BTreeMap::new();
        for &(count, id, end) in &self.left {
            sizes.insert(id, end - count);
            next.insert((readers[&id].slot(end - count)?.time(), id), end);
        }
        // It must include all that the receiver has.
        let (mut time, mut bytes) = (0, 0);
        for (id, &size) in sizes.iter().filter(|(_, size)| **size > 0) {
            let tip = streams[id].tip();
            let last =
                if size == tip.size() { tip.time() } else { readers[id].slot(size - 1)?.time() };
            time = time.max(last);
        }
        loop {
            let Some(((second, id), end)) = next.pop_first() else { return Ok(None) };
            if bytes >= CUT_BYTES && second > time {
                break;
            }
            let (reader, size) = (&readers[&id], sizes.entry(id).or_default());
            let slots = reader
                .slots(*size..end.min((*size + 1).next_multiple_of(BLOCK_SLOTS)), usize::MAX)?;
            let is_due =
                |slot: &&[u8]| decode::<Slot>(slot).is_ok_and(|slot| slot.time() == second);
            for slot in slots.encoded().take_while(is_due) {
                (*size, bytes) = (*size + 1, bytes + slot.len());
            }
            if *size < end {
                next.insert((reader.slot(*size)?.time(), id), end);
            }
            time = time.max(second);
        }
        let heads = sizes.iter().filter(|(_, size)| **size > 0).map(|(id, &size)| {
            match streams[id].tip() {
                tip if tip.size() == size => Ok(tip.previous()),
                _ => readers[id].id(size - 1),
            }
        });
        let heads = self.group.digest_of_heads(heads.collect::<Result<_, _>>()?);
        let (first, rest): (Vec<_>, Vec<_>) = (self.left.iter())
            .map(|&(count, id, end)| ((id, end - count..sizes[&id]), (id, sizes[&id]..end)))
            .unzip();
        let [first, rest] = [first, rest].map(|left| Self::of(self.group.clone(), left));
        Ok(Some((first, NextStep::Cut { heads, time, taken: None }, rest)))
    }
}

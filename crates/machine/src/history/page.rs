//! Builds a page: slots with the proofs that let them be checked alone.

use std::collections::{BTreeSet, VecDeque};

use guildhall_protocol::{Page, Positions, Slot, Slots, Span, Window};

use super::{BLOCK_SLOTS, ReadError, Reader};

/// A page stops short once its slots pass this size.
pub const PAGE_BYTES_MAX: usize = 1 << 20;
/// Or once its withheld slots name this many purges.
const PURGES_MAX: usize = 32;
/// A page this small is kept with its head for the next reader.
const SCREEN_BYTES_MAX: usize = 64 << 10;

/// What has been taken so far.
#[derive(Clone, Default)]
struct Taken {
    count: u64,
    bytes: usize,
    purges: BTreeSet<u64>,
}

impl Taken {
    /// Takes slots while they fit, and always the first. Returns how many.
    fn take<'a>(&mut self, slots: impl Iterator<Item = &'a [u8]>, bytes_max: usize) -> u64 {
        let before = self.count;
        for slot in slots {
            if self.count > 0 && (self.bytes >= bytes_max || self.purges.len() >= PURGES_MAX) {
                break;
            }
            self.purges.extend(Slot::purge_of(slot));
            self.count += 1;
            self.bytes += slot.len() + 2;
        }
        self.count - before
    }
}

impl Reader<'_> {
    /// The slots of `window` from `floor` on, or `None` if there are none.
    pub fn page(
        &self,
        window: Window,
        floor: u64,
        bytes_max: usize,
    ) -> Result<Option<Page>, ReadError> {
        let wanted = window.within(floor..self.stream.size());
        if wanted.is_empty() {
            return Ok(None);
        }
        let screen = &self.stream.memo.screen;
        if let Some((_, page)) = screen.get().filter(|(positions, _)| *positions == wanted) {
            return Ok(Some(page.clone()));
        }
        let forwards = matches!(window, Window::From { .. });
        let (page, positions) = self.build(wanted.clone(), forwards, bytes_max)?;
        let is_screen = positions == wanted && wanted.end == self.stream.size() && !forwards;
        if is_screen && wanted.start > floor && page.weight() <= SCREEN_BYTES_MAX {
            screen.get_or_init(|| (wanted, page.clone()));
        }
        Ok(Some(page))
    }

    fn build(
        &self,
        wanted: Positions,
        forwards: bool,
        bytes_max: usize,
    ) -> Result<(Page, Positions), ReadError> {
        let (mut taken, mut parts) = (Taken::default(), VecDeque::new());
        let mut pieces = self.pieces(wanted.clone());
        while let Some(piece) = if forwards { pieces.next() } else { pieces.next_back() } {
            let piece = piece?;
            let slots: Vec<_> = piece.encoded().collect();
            let (all, slots) = (slots.len() as u64, slots.into_iter());
            let before = taken.clone();
            let count = match forwards {
                true => taken.take(slots, bytes_max),
                false => taken.take(slots.rev(), bytes_max),
            };
            // A home keeps only whole blocks, so a long page does not stop within one.
            if count < all && before.count >= BLOCK_SLOTS {
                taken = before;
                break;
            }
            match forwards {
                true => parts.push_back(piece.slice(0, count).0),
                false => parts.push_front(piece.slice(all - count, count).0),
            }
            if count < all {
                break;
            }
        }
        let start = if forwards { wanted.start } else { wanted.end - taken.count };
        let end = start + taken.count;
        if taken.purges.last().is_some_and(|&purge| purge >= self.stream.size()) {
            return Err(ReadError::Stale);
        }
        let slots = Slots(parts.make_contiguous().concat().into());
        let span = Span { opening: self.opening(start)?, slots, closing: self.closing(end)? };
        let purges = taken.purges.range(end..).map(|&purge| self.landmark(purge));
        Ok((Page { span, purges: purges.collect::<Result<_, _>>()? }, start..end))
    }
}

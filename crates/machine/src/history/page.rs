//! Builds a page: slots with the proofs that let them be checked alone.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use guildhall_protocol::{Hash, Page, Positions, Skips, Slot, Slots, Span, Window};
use guildhall_store::Key;

use super::{BLOCK_SLOTS, ReadError, Reader, block_positions, blocks_of};

/// A page stops short once its slots pass this size.
pub const PAGE_BYTES_MAX: usize = 1 << 20;
/// Or once its withheld slots name this many purges.
const PURGES_MAX: usize = 64;
/// A page this small is kept with its head for the next reader.
const SCREEN_BYTES_MAX: usize = 64 << 10;

/// A block's worth of slots that have no bytes.
const BLANK: Bytes = Bytes::from_static(&[0; 2 * BLOCK_SLOTS as usize]);

/// The digest of each block that is blank in a page, by its first position.
pub type Blanks = BTreeMap<u64, Hash>;

/// What has been taken so far.
#[derive(Clone, Default)]
pub(super) struct Taken {
    count: u64,
    pub bytes: usize,
    purges: BTreeSet<u64>,
}

impl Taken {
    pub fn add(&mut self, slot: &[u8]) {
        self.purges.extend(Slot::purge_of(slot));
        self.count += 1;
        self.bytes += slot.len() + 2;
    }

    pub fn is_full(&self, bytes_max: usize) -> bool {
        self.count > 0 && (self.bytes >= bytes_max || self.purges.len() >= PURGES_MAX)
    }

    /// Takes slots while they fit, and always the first. Returns how many.
    fn take<'a>(&mut self, slots: impl Iterator<Item = &'a [u8]>, bytes_max: usize) -> u64 {
        let before = self.count;
        for slot in slots {
            if self.is_full(bytes_max) {
                break;
            }
            self.add(slot);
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
        let screen = &self.stream.memo.screens[usize::from(window.skips())];
        let asked = (wanted.clone(), window);
        if let Some((_, page)) = screen.get().map(Box::as_ref).filter(|(kept, _)| *kept == asked) {
            return Ok(Some(page.clone()));
        }
        let page = match window.skips() {
            true => self.messages(window, wanted.clone(), bytes_max)?,
            false => self.build(wanted.clone(), window.is_forwards(), bytes_max, &[])?.0,
        };
        let is_screen = wanted.end == self.stream.size() && !window.is_forwards();
        if is_screen && page.weight() <= SCREEN_BYTES_MAX.min(bytes_max) {
            screen.get_or_init(|| Box::new((asked, page.clone())));
        }
        Ok(Some(page))
    }

    /// The same page, for a home that holds some ascending runs. A block that is one of them may be
    /// blank, if none of it is withheld or needs a warrant. It is then not even read, so a page that the
    /// home has costs little however long it is.
    pub fn page_with_blanks(
        &self,
        window: Window,
        floor: u64,
        bytes_max: usize,
        held: &[Positions],
    ) -> Result<Option<(Page, Blanks)>, ReadError> {
        if window.skips() {
            return Ok(self.page(window, floor, bytes_max)?.map(|page| (page, Blanks::new())));
        }
        let (wanted, forwards) = (window.within(floor..self.stream.size()), window.is_forwards());
        (!wanted.is_empty()).then(|| self.build(wanted, forwards, bytes_max, held)).transpose()
    }

    fn build(
        &self,
        wanted: Positions,
        forwards: bool,
        bytes_max: usize,
        held: &[Positions],
    ) -> Result<(Page, Blanks), ReadError> {
        let is_held = |index: u64| {
            let block = block_positions(index);
            let found = held.binary_search_by_key(&block.start, |run| run.start);
            found.is_ok_and(|at| held[at] == block)
                && wanted.start <= block.start
                && block.end <= wanted.end
        };
        let key = |index| (Key { space: self.stream.space, index }, self.stream.purges.latest());
        let summary = |index| is_held(index).then(|| self.archive.summaries.get(&key(index)))?;
        let mut blocks =
            VecDeque::from_iter(blocks_of(&wanted).map(|index| (index, summary(index))));
        let mut unknown = blocks.iter().filter(|it| it.1.is_none()).map(|it| it.0);
        let first = unknown.next().unwrap_or_default();
        self.expect(first..unknown.next_back().unwrap_or(first) + 1);

        let (mut taken, mut parts, mut blanks) = (Taken::default(), VecDeque::new(), Blanks::new());
        let mut add = |part| if forwards { parts.push_back(part) } else { parts.push_front(part) };
        while let Some((index, summary)) =
            if forwards { blocks.pop_front() } else { blocks.pop_back() }
        {
            if let Some((bytes, digest)) = summary
                && taken.bytes + bytes <= bytes_max
                && taken.purges.len() < PURGES_MAX
            {
                (taken.count, taken.bytes) = (taken.count + BLOCK_SLOTS, taken.bytes + bytes);
                blanks.insert(index * BLOCK_SLOTS, digest);
                add(BLANK);
                continue;
            }
            let piece = self.piece(index, &wanted)?;
            let is_plain = || {
                piece.encoded().all(|slot| Slot::purge_of(slot).is_none())
                    && piece.warranted().next().is_none()
            };
            if is_held(index) && is_plain() {
                self.archive.summaries.insert(key(index), (piece.0.len(), piece.digest()));
            }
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
            add(piece.slice(if forwards { 0 } else { all - count }, count).0);
            if count < all {
                break;
            }
        }
        let start = if forwards { wanted.start } else { wanted.end - taken.count };
        let slots = Slots(parts.make_contiguous().concat().into());
        let page = self.proven(start..start + taken.count, (slots, Skips::default()), &taken)?;
        Ok((page, blanks))
    }

    /// Adds the proofs to what was `taken` of `positions`.
    pub(super) fn proven(
        &self,
        Positions { start, end }: Positions,
        (slots, skips): (Slots, Skips),
        taken: &Taken,
    ) -> Result<Page, ReadError> {
        if taken.purges.last().is_some_and(|&purge| purge >= self.stream.size()) {
            return Err(ReadError::Stale);
        }
        let span = Span { opening: self.opening(start)?, slots, closing: self.closing(end)? };
        let unsent = skips.packed().map(|(skipped, _)| skipped).chain(Some(end..u64::MAX));
        let purges = unsent.flat_map(|it| taken.purges.range(it)).map(|&it| self.landmark(it));
        Ok(Page { span, purges: purges.collect::<Result<_, _>>()?, skips })
    }
}

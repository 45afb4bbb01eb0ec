//! Reads slots and tree nodes from one version of a stream.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use guildhall_protocol::tree::{self, Node, subtree};
use guildhall_protocol::{
    CommitId, Facts, Hash, Header, Inclusion, Opening, Positions, Slot, Slots, Span, Tip,
};
use guildhall_store::Key;

use super::block::{BLOCK_LEVEL, stored_slot};
use super::skeleton::is_lost;
use super::{Archive, BLOCK_SLOTS, Block, ReadError, Stream};

/// How far a reader may go for a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// No further than memory, so it never blocks.
    Memory,
    /// To the disk, keeping what it reads for the next join.
    Disk,
    /// To the disk, without pushing what joins need out of the cache.
    Bulk,
}

/// Makes no judgement of who may see what. Positions must be within the stream.
pub struct Reader<'a> {
    pub(super) stream: &'a Stream,
    pub(super) archive: &'a Archive,
    pub(super) reach: Reach,
    /// The blocks last used, and their bytes. A page returns to its first and last for proofs.
    held: RefCell<(BTreeMap<u64, Arc<Block>>, usize)>,
    /// The blocks that are being read through, and those of them that the last disk read brought.
    ahead: RefCell<(Range<u64>, BTreeMap<u64, Block>)>,
}

const HELD_MAX: usize = 128;
const HELD_BYTES_MAX: usize = 8 << 20;
/// Blocks in one disk read: enough for a page of 1,000 slots.
const RUN_BLOCKS: u64 = 17;

/// The indices of the blocks that `positions` touch.
pub fn blocks_of(&Positions { start, end }: &Positions) -> Range<u64> {
    if start < end { start / BLOCK_SLOTS..end.div_ceil(BLOCK_SLOTS) } else { 0..0 }
}

impl<'a> Reader<'a> {
    pub fn new(stream: &'a Stream, archive: &'a Archive, reach: Reach) -> Self {
        Self { stream, archive, reach, held: RefCell::default(), ahead: RefCell::default() }
    }

    /// A block as of this version: with its purges applied, and no later ones. It may have lost texts.
    pub fn block(&self, index: u64) -> Result<Arc<Block>, ReadError> {
        let stream = self.stream;
        let is_open = index == stream.size() / BLOCK_SLOTS;
        if is_open && stream.open.left_out == 0 {
            let open = stream.memo.open_block.get_or_init(|| Arc::new(stream.open.block()));
            return Ok(open.clone());
        }
        if let Some(block) = self.held.borrow().0.get(&index) {
            return Ok(block.clone());
        }
        let unsaved = match is_open {
            true => Some(Arc::new(stream.open.block())),
            false => stream.unsaved.get(&index).cloned(),
        };
        let block = match unsaved {
            Some(block) => Archive::complete(block.clone(), || self.stored(index, block.left_out))?,
            None => self.stored(index, BLOCK_SLOTS)?,
        };
        let (group, id) = self.stream.names();
        let purged = block.purged(group, id, &stream.purges);
        let block = purged.map_or(block, Arc::new);
        let (held, bytes) = &mut *self.held.borrow_mut();
        if held.len() >= HELD_MAX || *bytes >= HELD_BYTES_MAX {
            (*held, *bytes) = Default::default();
        }
        *bytes += block.slots.0.len();
        held.insert(index, block.clone());
        Ok(block)
    }

    /// The stored block, which has at least `slots` slots.
    fn stored(&self, index: u64, slots: u64) -> Result<Arc<Block>, ReadError> {
        let key = (Key { space: self.stream.space, index }, self.stream.scrubbed, slots);
        if let Some(block) = self.archive.blocks.get(&key) {
            return Ok(block);
        }
        if self.reach == Reach::Memory {
            return Err(ReadError::NotInMemory);
        }
        let block = self.read_ahead(index).map_or_else(|| self.archive.remains(key.0), Ok);
        let block = Arc::new(block.map_err(|error| self.archive.explain(key.0, error))?);
        // A repair may bring lost texts back.
        if self.reach == Reach::Disk && block.lost_texts() == 0 {
            self.archive.blocks.insert(key, block.clone());
        }
        Ok(block)
    }

    fn read_ahead(&self, index: u64) -> Option<Block> {
        let (wanted, fetched) = &mut *self.ahead.borrow_mut();
        if wanted.contains(&index) && !fetched.contains_key(&index) {
            let start = index - (index - wanted.start) % RUN_BLOCKS;
            *fetched =
                self.archive.load_run(self.stream.space, start..wanted.end.min(start + RUN_BLOCKS));
        }
        fetched.remove(&index)
    }

    /// The part of `positions` that lies in each block, in order.
    pub fn pieces(
        &self,
        positions: Positions,
    ) -> impl DoubleEndedIterator<Item = Result<Slots, ReadError>> {
        let blocks = blocks_of(&positions);
        self.expect(blocks.clone());
        blocks.map(move |index| self.piece(index, &positions))
    }

    /// The same, for a caller who needs no message's text. A lost one looks withheld.
    pub fn bare_pieces(
        &self,
        positions: Positions,
    ) -> impl DoubleEndedIterator<Item = Result<Slots, ReadError>> {
        let blocks = blocks_of(&positions);
        self.expect(blocks.clone());
        blocks.map(move |index| self.bare_piece(index, &positions))
    }

    /// Notes that `blocks` are about to be read through.
    pub(super) fn expect(&self, blocks: Range<u64>) {
        self.ahead.borrow_mut().0 = blocks;
    }

    /// The part of `positions` that lies in one block.
    pub(super) fn piece(&self, index: u64, positions: &Positions) -> Result<Slots, ReadError> {
        let (slots, key) =
            (self.bare_piece(index, positions)?, Key { space: self.stream.space, index });
        let is_whole = !slots.encoded().any(is_lost);
        is_whole.then_some(slots).ok_or_else(|| self.archive.explain(key, ReadError::Unreadable))
    }

    fn bare_piece(&self, index: u64, positions: &Positions) -> Result<Slots, ReadError> {
        // A feed asks for the last few slots of each version, which need not be made into a block.
        if index == self.stream.size() / BLOCK_SLOTS
            && let Some(slots) = self.stream.open.newest(self.stream.size() - positions.start)
        {
            return Ok(slots.slice(0, positions.end - positions.start));
        }
        let block = self.block(index)?;
        let first = positions.start.max(block.start());
        Ok(block.slots.slice(first - block.start(), positions.end - first))
    }

    /// The first slots of `positions`: at least one, and then as many as fit in `bytes_max`.
    pub fn slots(&self, positions: Positions, bytes_max: usize) -> Result<Slots, ReadError> {
        let mut packed = Vec::new();
        for piece in self.pieces(positions) {
            let piece = piece?;
            let mut size = 0;
            for slot in piece.encoded() {
                if packed.len() + size > 0 && packed.len() + size + slot.len() + 2 > bytes_max {
                    break;
                }
                size += slot.len() + 2;
            }
            packed.extend_from_slice(&piece.0[..size]);
            if size < piece.0.len() {
                break;
            }
        }
        Ok(Slots(packed.into()))
    }

    /// [`Self::slots`] for a copy. They end with a block where they can, and come with the opening
    /// of their first whole block, from which the receiver can hash them out of turn.
    pub fn run(
        &self,
        positions: Positions,
        bytes_max: usize,
    ) -> Result<(Slots, Option<Opening>), ReadError> {
        let (mut pieces, mut bytes) = (Vec::new(), 0);
        for piece in self.pieces(positions.clone()) {
            let piece = piece?.0;
            bytes += piece.len();
            if bytes > bytes_max {
                break;
            }
            pieces.push(piece);
        }
        if pieces.is_empty() {
            return Ok((self.slots(positions, bytes_max)?, None));
        }
        let first = positions.start.next_multiple_of(BLOCK_SLOTS);
        let opening = (first + BLOCK_SLOTS <= positions.end).then(|| self.opening(first));
        Ok((Slots(pieces.concat().into()), opening.transpose()?))
    }

    /// Each range that one of the first slots of `positions` purges, with that slot's position, and
    /// where those slots end.
    pub fn purges(
        &self,
        positions: Positions,
        bytes_max: usize,
    ) -> Result<(Vec<(u64, Positions)>, u64), ReadError> {
        let (slots, mut purges) = (self.slots(positions.clone(), bytes_max)?, Vec::new());
        for (position, slot) in (positions.start..).zip(slots.encoded().map(stored_slot)) {
            let ranges = slot
                .entry()
                .map(|entry| entry.content.purged(self.stream.jumps()))
                .unwrap_or_default();
            purges.extend(ranges.iter().map(|range| (position, range.clone())));
        }
        Ok((purges, positions.start + slots.count()))
    }

    /// If its text is lost, it looks withheld.
    pub fn slot(&self, position: u64) -> Result<Slot, ReadError> {
        let piece = self.bare_piece(position / BLOCK_SLOTS, &(position..position + 1))?;
        Ok(stored_slot(&piece.0[2..]))
    }

    /// The first slot of `positions` of which anything remains, with its position.
    pub fn first_remaining(&self, positions: Positions) -> Result<Option<(u64, Slot)>, ReadError> {
        for index in blocks_of(&positions) {
            let position = positions.start.max(index * BLOCK_SLOTS);
            match self.slot(position) {
                Err(_) if self.archive.has_no_remains(Key { space: self.stream.space, index }) => {}
                slot => return Ok(Some((position, slot?))),
            }
        }
        Ok(None)
    }

    pub fn id(&self, position: u64) -> Result<CommitId, ReadError> {
        Ok(CommitId(self.node(Node { level: 0, start: position })?.0))
    }

    /// The id of each of `positions`.
    pub fn ids(&self, positions: Positions) -> Result<Vec<Hash>, ReadError> {
        let ((group, id), mut ids) = (self.stream.names(), Vec::new());
        for index in blocks_of(&positions) {
            let offset = |at: u64| at.saturating_sub(index * BLOCK_SLOTS).min(BLOCK_SLOTS) as usize;
            let within = offset(positions.start)..offset(positions.end);
            match index == self.stream.size() / BLOCK_SLOTS {
                true => ids.extend(&self.stream.open.ids[within]),
                false => ids.extend(&self.block(index)?.ids(group, id)[within]),
            }
        }
        Ok(ids)
    }

    pub fn header(&self, position: u64) -> Result<Header, ReadError> {
        self.header_after(&self.opening(position)?)
    }

    /// It hashes that slot alone. The block remembers the ids before it.
    fn header_after(&self, opening: &Opening) -> Result<Header, ReadError> {
        let (group, id) = self.stream.names();
        let mut tip = Tip::open(group, id, opening).expect("a stored opening opens");
        Ok(tip.append(&self.slot(opening.position)?).expect("a stored slot links").0)
    }

    /// What a purge that cites `position` is judged by, if the stream reaches that far.
    pub fn facts(&self, position: u64) -> Result<Option<Facts>, ReadError> {
        (position < self.stream.size()).then(|| Ok(self.slot(position)?.facts())).transpose()
    }

    /// [`Self::facts`] for each of `positions`.
    pub fn facts_at(&self, positions: &[u64]) -> Result<BTreeMap<u64, Facts>, ReadError> {
        let row = |&at: &u64| Some(self.facts(at).transpose()?.map(|facts| (at, facts)));
        positions.iter().filter_map(row).collect()
    }

    /// The tenure in which the stream began, for a copy that starts at `start` and so may need it.
    pub fn born(&self, start: u64) -> Result<u32, ReadError> {
        Ok(if start == 0 { self.opening(0)?.tenure } else { 0 })
    }

    /// The position of the seal that ended `tenure`, if the stream has one.
    pub fn seal_of(&self, tenure: u32) -> Result<Option<u64>, ReadError> {
        if !(self.born(0)?..self.stream.tip().tenure()).contains(&tenure) {
            return Ok(None);
        }
        let (mut within, mut after) = (0, self.stream.size());
        while within + 1 < after {
            let middle = within.midpoint(after);
            match self.opening(middle)?.tenure > tenure {
                true => after = middle,
                false => within = middle,
            }
        }
        Ok(Some(within))
    }

    /// `position` may be the stream's size.
    pub fn opening(&self, position: u64) -> Result<Opening, ReadError> {
        if position == self.stream.size() {
            return Ok(self.stream.tip().opening());
        }
        Ok(self.block(position / BLOCK_SLOTS)?.opening_at(self.stream.tip(), position))
    }

    pub fn node(&self, node: Node) -> Result<Hash, ReadError> {
        let last = (node.end() - 1) / BLOCK_SLOTS;
        if node.level < BLOCK_LEVEL {
            let first = (node.start % BLOCK_SLOTS) as usize;
            let under = first..first + (1 << node.level);
            if last == self.stream.size() / BLOCK_SLOTS {
                return Ok(subtree(&self.stream.open.ids[under]));
            }
            let ((group, id), block) = (self.stream.names(), self.block(last)?);
            return Ok(subtree(&block.ids(group, id)[under]));
        }
        let key = (self.stream.space, node);
        if let Some(hash) = self.archive.nodes.get(&key) {
            return Ok(hash);
        }
        let hash = self.block(last)?.node_ending_here(node.level);
        self.archive.nodes.insert(key, hash);
        Ok(hash)
    }

    /// Proves that the head descends from the first `prefix` commits.
    pub fn closing(&self, prefix: u64) -> Result<Vec<Hash>, ReadError> {
        tree::closing(prefix, self.stream.size()).map(|node| self.node(node)).collect()
    }

    /// The peaks before the head, which are the left siblings of the path to it.
    pub fn head_peaks(&self) -> Result<Vec<Hash>, ReadError> {
        let (memo, head) = (&self.stream.memo.head_peaks, self.stream.size() - 1);
        if let Some(peaks) = memo.get() {
            return Ok(peaks.clone());
        }
        let mut peaks = self.stream.tip().tree().peaks();
        peaks.pop();
        for node in tree::cover(0, head).skip(peaks.len()) {
            peaks.push(match node.level < BLOCK_LEVEL {
                true => self.node(node)?,
                false => self.block(head / BLOCK_SLOTS)?.opening.peaks[peaks.len()],
            });
        }
        Ok(memo.get_or_init(|| peaks).clone())
    }

    pub fn inclusion(&self, position: u64) -> Result<Inclusion, ReadError> {
        let opening = self.opening(position)?;
        let header = self.header_after(&opening)?;
        Ok(Inclusion { header, peaks: opening.peaks, closing: self.closing(position + 1)? })
    }

    /// The span of one seal or purge. These are never withheld, so they can be cached.
    pub fn landmark(&self, position: u64) -> Result<Span, ReadError> {
        let end = tree::closing(position + 1, self.stream.size()).last().map_or(0, Node::end);
        let key = (self.stream.space, position, end);
        if let Some(span) = self.archive.spans.get(&key) {
            return Ok(span);
        }
        let (opening, closing) = (self.opening(position)?, self.closing(position + 1)?);
        let span = Span { opening, slots: self.slots(position..position + 1, 0)?, closing };
        self.archive.spans.insert(key, span.clone());
        Ok(span)
    }
}

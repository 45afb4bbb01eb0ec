//! Finds the texts that a copy lacks, although none of its commits purges them.
//!
//! Such a text was in a block that is lost. Or a fellow sent its slot without it, for a purge that was
//! then lost with the rest of the log. Either way the slot names a purge beyond the stream's end.

use std::collections::{BTreeMap, BTreeSet};

use guildhall_protocol::limits::{JUMP_POSITIONS, MISSING_RANGES_MAX};
use guildhall_protocol::{Index, Numbering, Positions, Slot, StreamId};
use guildhall_store::Key;

use super::{BLOCK_SLOTS, ReadError, Reader};

/// The streams that lack texts, and the positions of those.
pub type MissingTexts = BTreeMap<StreamId, Vec<Positions>>;

/// How far one stream has been read through.
#[derive(Default)]
pub struct Search {
    next_block: u64,
    /// The blocks before that which lacked a text, or could not be read.
    suspects: BTreeSet<u64>,
}

impl Search {
    /// Reads the blocks that it has not read yet. Blocks.
    pub fn run(&mut self, reader: &Reader<'_>) {
        let blocks = self.next_block..reader.stream.size().div_ceil(BLOCK_SLOTS);
        reader.expect(blocks.clone());
        self.suspects.extend(blocks.filter(|index| reader.missing_in(*index) != Ok(Vec::new())));
        self.next_block = reader.stream.size() / BLOCK_SLOTS;
    }

    /// What a [`guildhall_protocol::Content::Missing`] must list, of what it has read. Blocks.
    pub fn ranges(
        &self,
        reader: &Reader<'_>,
        numbering: &Numbering,
    ) -> Result<Vec<Positions>, ReadError> {
        let (stream, mut texts) = (reader.stream, Vec::new());
        // The loss lists those messages in any case, and exactly.
        let is_owed = |at: u64| stream.owed.first_unexpected(at, stream.size()) > at;
        for &block in &self.suspects {
            let slots = reader.missing_in(block)?.into_iter();
            let slots = slots.map(|at| (at, stream.state().has_text_at(at)));
            let unowed = slots.filter(|(at, has_name)| *has_name || !is_owed(*at));
            texts.extend(unowed.map(|(at, has_name)| (numbering.position(Index(at)), has_name)));
        }
        Ok(ranges(&texts, MISSING_RANGES_MAX))
    }
}

impl Reader<'_> {
    /// A block of which nothing remains has none, since no purge would mend it.
    fn missing_in(&self, index: u64) -> Result<Vec<u64>, ReadError> {
        let block = match self.block(index) {
            Err(_) if self.archive.has_no_remains(Key { space: self.stream.space, index }) => {
                return Ok(Vec::new());
            }
            block => block?,
        };
        let slots = (block.start()..).zip(block.slots.encoded());
        let missing = slots.filter(|(_, slot)| Slot::purge_of(slot) >= Some(self.stream.size()));
        Ok(missing.map(|(at, _)| at).collect())
    }
}

/// At most `most` ranges that hold the ascending `texts`, and as little else as they can. A name or
/// a topic gets a range of its own, since it goes only so.
fn ranges(texts: &[(u64, bool)], most: usize) -> Vec<Positions> {
    let gap = |pair: &[(u64, bool)]| {
        let [(one, is_used), (next, is_next_used)] = [pair[0], pair[1]];
        let spans_hole = next - one > JUMP_POSITIONS.start;
        match is_used || is_next_used {
            _ if spans_hole => u64::MAX,
            true => u64::MAX - 1,
            false => next - one - 1,
        }
    };
    let mut cuts = Vec::from_iter(texts.windows(2).map(gap).zip(1..).filter(|(gap, _)| *gap > 0));
    cuts.sort_unstable();
    let widest = cuts.into_iter().rev().take(most - 1).map(|(_, at)| at);
    let edges = Vec::from_iter(BTreeSet::from_iter(widest.chain([0, texts.len()])));
    edges.windows(2).map(|edge| texts[edge[0]].0..texts[edge[1] - 1].0 + 1).collect()
}

#[test]
fn ranges_are_exact_while_they_fit_and_then_bridge_the_narrowest_gaps() {
    const AFTER_LOSS: u64 = (1 << 40) + 40;
    let texts = [1, 2, 3, 4, 6, 20, AFTER_LOSS].map(|position| (position, position == 3));
    let last = AFTER_LOSS..AFTER_LOSS + 1;
    assert_eq!(ranges(&texts, 6), [1..3, 3..4, 4..5, 6..7, 20..21, last.clone()]);
    assert_eq!(ranges(&texts, 5), [1..3, 3..4, 4..7, 20..21, last.clone()]);
    assert_eq!(ranges(&texts, 4), [1..3, 3..4, 4..21, last]);
    assert_eq!(ranges(&[], 4), []);
}

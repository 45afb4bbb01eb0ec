//! Finds circles' ids, names and content in raw response bytes.

use parking_lot::RwLock;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::plan::{StreamNumber, TAG_BYTES};

const WORD_BYTES: usize = 8;
const FILTER_BITS: u32 = 23;

type Mark = [u8; TAG_BYTES];

/// Wherever a mark lies in some bytes, one of its words is aligned with their start, so a search
/// needs one lookup for every word. A word only says where to look: eight bytes of a hexadecimal
/// name hold 32 bits, so many circles share some.
#[derive(Default)]
struct Table {
    words: FxHashSet<u64>,
    marks: FxHashMap<Mark, StreamNumber>,
}

fn words(mark: &Mark) -> impl Iterator<Item = u64> {
    let windows = mark.windows(WORD_BYTES).take(WORD_BYTES);
    windows.filter_map(|window| Some(u64::from_le_bytes(*window.first_chunk()?)))
}

impl Table {
    fn insert(&mut self, bytes: &[u8], circle: StreamNumber) -> Mark {
        let mark = *bytes.first_chunk().expect("ids, names and tags are as long as a mark");
        self.words.extend(words(&mark));
        self.marks.insert(mark, circle);
        mark
    }

    /// Adds the circles with a mark that has `word`, which lies at `offset` of `bytes`.
    fn find(&self, word: u64, (bytes, offset): (&[u8], usize), found: &mut Vec<StreamNumber>) {
        if !self.words.contains(&word) {
            return;
        }
        let starts = offset.saturating_sub(WORD_BYTES - 1)..=offset;
        for circle in starts.filter_map(|start| self.marks.get(bytes[start..].first_chunk()?)) {
            if let Err(place) = found.binary_search(circle) {
                found.insert(place, *circle);
            }
        }
    }
}

/// What to look for.
pub struct Marks {
    /// Rules out most words without touching `early`.
    filter: Vec<u64>,
    early: Table,
    /// Marks that became known during the run, if the scenario can make any.
    late: Option<RwLock<Table>>,
}

fn filter_bit(word: u64) -> (usize, u64) {
    let bit = word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - FILTER_BITS);
    ((bit / 64) as usize, 1 << (bit % 64))
}

impl Marks {
    pub fn new(grows: bool) -> Self {
        let filter = vec![0; 1 << (FILTER_BITS - 6)];
        Self { filter, early: Table::default(), late: grows.then(RwLock::default) }
    }

    /// `mark` has at least [`TAG_BYTES`].
    pub fn insert(&mut self, mark: &[u8], circle: StreamNumber) {
        for (index, bit) in words(&self.early.insert(mark, circle)).map(filter_bit) {
            self.filter[index] |= bit;
        }
    }

    pub fn insert_late(&self, mark: &[u8], circle: StreamNumber) {
        if let Some(late) = &self.late {
            late.write().insert(mark, circle);
        }
    }

    /// Finds the marks that lie wholly within `bytes`.
    fn search(&self, bytes: &[u8], found: &mut Vec<StreamNumber>) {
        let late = self.late.as_ref().map(RwLock::read);
        for (offset, word) in (0..).step_by(WORD_BYTES).zip(bytes.as_chunks().0) {
            let word = u64::from_le_bytes(*word);
            let (index, bit) = filter_bit(word);
            if self.filter[index] & bit != 0 {
                self.early.find(word, (bytes, offset), found);
            }
            late.iter().for_each(|late| late.find(word, (bytes, offset), found));
        }
    }
}

/// Searches one response, however it is cut into chunks.
#[derive(Default)]
pub struct Scanner {
    /// The last bytes, in which a mark may have begun.
    seam: Vec<u8>,
}

impl Scanner {
    /// Adds to `found`, which is sorted.
    pub fn scan(&mut self, marks: &Marks, chunk: &[u8], found: &mut Vec<StreamNumber>) {
        const KEPT: usize = TAG_BYTES - 1;
        let (start, rest) = chunk.split_at(chunk.len().min(KEPT));
        self.seam.extend(start);
        marks.search(&self.seam, found);
        marks.search(chunk, found);
        self.seam.extend(&rest[rest.len().saturating_sub(KEPT)..]);
        self.seam.drain(..self.seam.len().saturating_sub(KEPT));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::derive;

    #[test]
    fn a_mark_is_found_at_any_offset_under_any_chunking() {
        let [early, late, absent] = [0, 1, 2].map(|index| derive(1, "mark", index));
        let mut marks = Marks::new(true);
        marks.insert(&early, 7);
        marks.insert(&absent, 8);
        marks.insert_late(&late, 9);
        for (offset, chunk_bytes) in
            (0..17).flat_map(|offset| (1..20).map(move |size| (offset, size)))
        {
            let response = [&vec![0; offset], &early[..16], &[1, 2, 3], &late[..16]].concat();
            let (mut scanner, mut found) = (Scanner::default(), Vec::new());
            response.chunks(chunk_bytes).for_each(|chunk| scanner.scan(&marks, chunk, &mut found));
            assert_eq!(found, [7, 9]);
        }
    }

    #[test]
    fn the_names_of_fifty_thousand_circles_are_told_apart() {
        let name = |circle: u32| hex::encode(&derive(24, "name", circle.into())[..TAG_BYTES / 2]);
        let mut marks = Marks::new(false);
        (0..50_000).for_each(|circle| marks.insert(name(circle).as_bytes(), circle));
        for (circle, offset) in (0..50_000).flat_map(|one| (0..8).map(move |offset| (one, offset)))
        {
            let mut found = Vec::new();
            let response = [&[0; 8][..offset], name(circle).as_bytes()].concat();
            Scanner::default().scan(&marks, &response, &mut found);
            assert_eq!(found, [circle]);
        }
    }
}

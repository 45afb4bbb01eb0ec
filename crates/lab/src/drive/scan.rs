//! Finds circles' ids, names and content in raw response bytes.

use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use crate::plan::{StreamNumber, TAG_BYTES};

const WORD_BYTES: usize = 8;
const FILTER_BITS: u32 = 20;

/// What to look for. Wherever a mark of 16 bytes lies in a response, one of its 8-byte windows is
/// aligned with the response's start, so a search needs one lookup for every eight bytes.
pub struct Marks {
    /// Rules out most words without touching `words`.
    filter: Vec<u64>,
    words: FxHashMap<u64, StreamNumber>,
    /// Marks that became known during the run, if the scenario can make any.
    late: Option<RwLock<FxHashMap<u64, StreamNumber>>>,
}

fn words(mark: &[u8]) -> impl Iterator<Item = u64> {
    let windows = mark[..TAG_BYTES].windows(WORD_BYTES).take(WORD_BYTES);
    windows.filter_map(|window| Some(u64::from_le_bytes(*window.first_chunk()?)))
}

fn filter_bit(word: u64) -> (usize, u64) {
    let bit = word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - FILTER_BITS);
    ((bit / 64) as usize, 1 << (bit % 64))
}

impl Marks {
    pub fn new(grows: bool) -> Self {
        let filter = vec![0; 1 << (FILTER_BITS - 6)];
        Self { filter, words: FxHashMap::default(), late: grows.then(RwLock::default) }
    }

    /// `mark` has at least [`TAG_BYTES`].
    pub fn insert(&mut self, mark: &[u8], circle: StreamNumber) {
        for word in words(mark) {
            let (index, bit) = filter_bit(word);
            self.filter[index] |= bit;
            self.words.insert(word, circle);
        }
    }

    pub fn insert_late(&self, mark: &[u8], circle: StreamNumber) {
        if let Some(late) = &self.late {
            late.write().extend(words(mark).map(|word| (word, circle)));
        }
    }

    fn search(&self, words: &[[u8; WORD_BYTES]], found: &mut Vec<StreamNumber>) {
        let late = self.late.as_ref().map(RwLock::read);
        for word in words.iter().map(|word| u64::from_le_bytes(*word)) {
            let (index, bit) = filter_bit(word);
            let early = (self.filter[index] & bit != 0).then(|| self.words.get(&word)).flatten();
            if let Some(circle) = early.or_else(|| late.as_ref()?.get(&word))
                && let Err(place) = found.binary_search(circle)
            {
                found.insert(place, *circle);
            }
        }
    }
}

/// Searches one response, however it is cut into chunks.
#[derive(Default)]
pub struct Scanner {
    partial: Vec<u8>,
}

impl Scanner {
    /// Adds to `found`, which is sorted.
    pub fn scan(&mut self, marks: &Marks, mut chunk: &[u8], found: &mut Vec<StreamNumber>) {
        if !self.partial.is_empty() {
            let (start, rest) = chunk.split_at(chunk.len().min(WORD_BYTES - self.partial.len()));
            self.partial.extend(start);
            let Some(word) = self.partial.first_chunk() else { return };
            marks.search(&[*word], found);
            chunk = rest;
        }
        let (words, rest) = chunk.as_chunks();
        marks.search(words, found);
        self.partial.clear();
        self.partial.extend(rest);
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
}

//! Which commit a position names, by the spec's rule for losses and jumps.

use std::ops::Range;

use serde::Serialize;

use crate::record::Fact;

/// The positions of one loss number.
const BAND: u64 = 1 << 40;

/// The index and the position of each of a stream's jumps so far.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Jumps(pub Vec<(u64, u64)>);

impl Jumps {
    /// Takes the commit at `index`.
    pub fn note(&mut self, index: u64, fact: &Fact) {
        if let Fact::Jump(position) = *fact {
            self.0.push((index, position));
        }
    }

    pub fn index(&self, position: u64) -> u64 {
        let last = self.0.iter().rfind(|it| it.1 <= position && it.1 / BAND == position / BAND);
        last.map_or(position % BAND, |(index, from)| index + (position - from))
    }

    pub fn indexes(&self, positions: &Range<u64>) -> Range<u64> {
        self.index(positions.start)..self.index(positions.end)
    }
}

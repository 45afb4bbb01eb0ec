//! Positions, which are never used twice, and the dense indexes behind them.
//!
//! Trees, headers, state and windows count a stream's commits by *index*, with no gaps. After a loss
//! an index is used again. So whatever outlasts a tenure names a *position*: the index, plus 2⁴⁰
//! times the loss number of the tenure that made the commit. Until a loss the two are the same.

use serde::{Deserialize, Serialize};

use crate::{Chain, Header, Index, Position, Positions, Settings, Tenure, Window};

const INDEX_BITS: u32 = 40;
const INDEX_MAX: u64 = (1 << INDEX_BITS) - 1;

/// The index of the commit at `position`.
pub fn index_of(position: u64) -> u64 {
    position & INDEX_MAX
}

/// The loss number of the tenure that made the commit at `position`.
pub fn loss_of(position: u64) -> u32 {
    (position >> INDEX_BITS) as u32
}

/// The position of index 0 under the loss number of `position`.
fn base_of(position: u64) -> u64 {
    position & !INDEX_MAX
}

impl Tenure {
    /// The position of a commit that it makes at `index`.
    pub fn position(&self, index: u64) -> u64 {
        (u64::from(self.loss) << INDEX_BITS).saturating_add(index)
    }
}

impl Chain {
    /// The position of a commit, if the chain has its tenure.
    pub fn position(&self, header: &Header) -> Option<u64> {
        Some(self.tenure(header.tenure)?.position(header.position))
    }
}

/// Which position each index of one stream has. The default is that of a stream with no loss.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbering {
    /// See [`Settings::losses`].
    losses: Vec<u64>,
    /// What is added to the indexes after the last of those.
    base: u64,
}

impl Numbering {
    /// That of a stream which has these settings in `tenure`.
    pub fn new(settings: &Settings, tenure: &Tenure) -> Self {
        Self { losses: settings.losses.clone(), base: tenure.position(0) }
    }

    /// Whether a stream of `size` commits can have it.
    pub fn fits(&self, size: u64) -> bool {
        let bases = self.losses.iter().copied().map(base_of).chain([self.base]);
        let indexes = [0].into_iter().chain(self.losses.iter().copied().map(index_of));
        bases.is_sorted_by(u64::lt) && indexes.chain([size]).is_sorted_by(u64::lt)
    }

    /// Whether each position is its index.
    pub fn is_plain(&self) -> bool {
        self.base == 0
    }

    /// Whether it has the loss number of `tenure`.
    pub fn is_under(&self, tenure: &Tenure) -> bool {
        self.base == tenure.position(0)
    }

    /// The indexes that a window of positions means.
    pub fn window(&self, window: Window) -> Window {
        window.map(|position| self.index(position).0)
    }

    /// The runs of positions that have survived, ascending. The last has no end.
    fn runs(&self) -> impl Iterator<Item = Positions> {
        let starts = [0].into_iter().chain(self.losses.iter().copied().map(index_of));
        let ends = self.losses.iter().copied().chain([self.base + INDEX_MAX]);
        starts.zip(ends).map(|(start, end)| base_of(end) + start..end)
    }

    /// The position of the commit at `index`, or of the one that will be there.
    pub fn position(&self, Index(index): Index) -> Position {
        if index > INDEX_MAX {
            return index;
        }
        let run = self.losses.partition_point(|lost| index_of(*lost) <= index);
        self.losses.get(run).map_or(self.base, |lost| base_of(*lost)).saturating_add(index)
    }

    /// The index of the first commit at or after `position`. For a lost one, that is a loss slot's.
    pub fn index(&self, position: Position) -> Index {
        let run = self.runs().find(|run| position < run.end);
        Index(run.map_or(position, |run| index_of(position.max(run.start))))
    }

    /// Whether the stream has a commit at `position`, or may come to.
    pub fn has(&self, position: u64) -> bool {
        self.runs().any(|run| run.contains(&position))
    }

    /// The parts of `range` that are not lost.
    pub fn survivors(&self, range: Positions) -> impl Iterator<Item = Positions> {
        let parts = self.runs().map(move |run| run.start.max(range.start)..run.end.min(range.end));
        parts.filter(|part| !part.is_empty())
    }

    /// The position after the last commit before `position` that is not lost.
    pub fn kept_before(&self, position: u64) -> u64 {
        self.survivors(0..position).last().map_or(0, |run| run.end)
    }

    /// What a reader must drop whose cursor was at `end`, and is now at `next`. They may have been
    /// shown more than any cursor says, since they can crash before they save it.
    pub fn lost_since(&self, next: u64, end: u64) -> Vec<Positions> {
        let holes = self.losses.iter().map(|lost| *lost..self.position(Index(index_of(*lost))));
        if next == end && base_of(end) <= self.base {
            return holes.filter(|hole| hole.end > next).collect();
        }
        // They have read on another branch, and all from here on comes again.
        let all = self.kept_before(next)..holes.map(|it| it.end).fold(end | INDEX_MAX, u64::max);
        vec![all]
    }

    /// The first index to which `other` gives another position, if they differ.
    pub fn parting(&self, other: &Self) -> Option<Index> {
        let losses = self.losses.iter().chain(&other.losses).copied().map(index_of);
        losses
            .chain([0])
            .map(Index)
            .filter(|index| self.position(*index) != other.position(*index))
            .min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONE: u64 = 1 << INDEX_BITS;

    /// Every numbering of five commits under loss numbers up to 3, with the positions that it means.
    fn all() -> Vec<(Numbering, Vec<u64>)> {
        let numbers =
            (0..4u64.pow(5)).map(|it| Vec::from_iter((0..5).map(|at| it >> (2 * at) & 3)));
        let case = |numbers: Vec<u64>| {
            let positions = Vec::from_iter((0..).zip(&numbers).map(|(at, it)| it * ONE + at));
            let ends = positions.windows(2).filter(|pair| pair[0] + 1 != pair[1]);
            let losses = ends.map(|pair| pair[0] + 1).collect();
            (Numbering { losses, base: numbers[4] * ONE }, positions)
        };
        numbers.filter(|numbers| numbers.is_sorted()).map(case).collect()
    }

    #[test]
    fn a_numbering_agrees_with_the_list_of_its_positions() {
        for (numbering, positions) in all() {
            assert!(numbering.fits(5));
            assert_eq!(
                Vec::from_iter((0..5).map(|index| numbering.position(Index(index)))),
                positions
            );
            let bounds = (0..4).flat_map(|number| (0..5).map(move |index| number * ONE + index));
            for bound in bounds.filter(|bound| *bound <= positions[4]) {
                let before = positions.partition_point(|position| *position < bound);
                assert_eq!(numbering.index(bound), Index(before as u64));
                assert_eq!(numbering.has(bound), positions.contains(&bound));
                assert!(numbering.survivors(0..bound).flatten().eq(positions[..before].to_vec()));
            }
            assert_eq!(numbering.index(u64::MAX), Index(u64::MAX));
            for (other, theirs) in all() {
                let first = positions.iter().zip(theirs).position(|(ours, it)| *ours != it);
                assert_eq!(numbering.parting(&other), first.map(|index| Index(index as u64)));
            }
        }
    }

    #[test]
    fn no_stream_has_a_loss_that_its_chain_lacks_or_that_is_out_of_order() {
        let fits = |losses: &[u64], base| Numbering { losses: losses.to_vec(), base }.fits(9);
        assert!(fits(&[3, ONE + 8], 2 * ONE));
        assert!(!fits(&[3], 0) && !fits(&[0], ONE) && !fits(&[9], ONE));
        assert!(!fits(&[3, 5], ONE) && !fits(&[5, ONE + 5], 2 * ONE));
    }
}

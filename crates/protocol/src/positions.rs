//! Positions, which are never used twice, and the dense indexes behind them.
//!
//! Trees, headers, state and windows count a stream's commits by *index*, with no gaps. After a loss
//! an index is used again. So whatever outlasts a tenure names a *position*: the index, plus 2⁴⁰
//! times the loss number of the tenure that made the commit, plus what the stream has
//! [jumped](Jumps) under that number. Until a loss or a jump the two are the same.

use serde::{Deserialize, Serialize};

use crate::index::{INDEX_MAX, base_of};
use crate::jumps::is_jump;
use crate::{
    Content, Index, Jump, Jumps, Position, Positions, Settings, Tenure, Window, within_loss,
};

/// Which position each index of one stream has. The default is that of a stream with no loss or jump.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Stored", from = "Stored")]
pub struct Numbering {
    /// See [`Settings::losses`].
    losses: Vec<u64>,
    /// The first position of the last loss number.
    base: u64,
    jumps: Jumps,
}

/// The form in which clients have always stored a numbering. Two numbers for each jump follow the
/// losses, and the low bits of the base count the jumps.
#[derive(Serialize, Deserialize)]
struct Stored {
    losses: Vec<u64>,
    base: u64,
}

impl From<Numbering> for Stored {
    fn from(Numbering { mut losses, base, jumps }: Numbering) -> Self {
        losses.extend(jumps.iter().flat_map(|it| [it.index, it.position]));
        Self { losses, base: base + jumps.len() as u64 }
    }
}

impl From<Stored> for Numbering {
    fn from(Stored { mut losses, base }: Stored) -> Self {
        let numbers = losses.split_off(losses.len().saturating_sub(2 * within_loss(base) as usize));
        let jumps = numbers.chunks_exact(2).map(|it| Jump { index: it[0], position: it[1] });
        Self { losses, base: base_of(base), jumps: jumps.collect() }
    }
}

impl Numbering {
    /// That of a stream which has these settings in `tenure`.
    pub fn new(settings: &Settings, tenure: &Tenure) -> Self {
        let (losses, jumps) = (settings.losses.clone(), settings.jumps.clone());
        Self { losses, base: tenure.first_position(), jumps }
    }

    /// Its jumps.
    pub fn jumps(&self) -> &Jumps {
        &self.jumps
    }

    /// See [`Jumps::note`].
    pub(crate) fn note(&mut self, content: &Content, index: u64) {
        self.jumps.note(content, index);
    }

    /// Whether it is `earlier`, but for any later jumps.
    pub fn continues(&self, earlier: &Self) -> bool {
        (self.base, &self.losses) == (earlier.base, &earlier.losses)
            && self.jumps.starts_with(&earlier.jumps)
    }

    /// Without the jumps that it has made since its last loss, from `index` on.
    pub fn before(&self, Index(index): Index) -> Self {
        let kept = self.jumps.iter().filter(|it| it.index < index || it.position < self.base);
        Self { jumps: kept.copied().collect(), ..self.clone() }
    }

    /// Whether a stream of `size` commits can have it.
    pub fn fits(&self, size: u64) -> bool {
        let bases = self.losses.iter().copied().map(base_of).chain([self.base]);
        let runs = Vec::from_iter(self.runs());
        let follows = |pair: &[(u64, Positions)]| {
            let (end, start) = (pair[0].1.end, pair[1].1.start);
            is_jump(end, start) || base_of(end) < base_of(start) && self.losses.contains(&end)
        };
        bases.is_sorted_by(u64::lt)
            && self.jumps.is_sorted_by_key(|it| it.position)
            && runs.len() == 1 + self.losses.len() + self.jumps.len()
            && runs.iter().map(|it| it.0).chain([size]).is_sorted_by(u64::lt)
            && runs.windows(2).all(follows)
    }

    /// Whether each position is its index.
    pub fn is_plain(&self) -> bool {
        self.base == 0 && self.jumps.is_empty()
    }

    /// Whether its loss number is above 0.
    pub fn has_loss(&self) -> bool {
        self.base > 0
    }

    /// Whether it has the loss number of `tenure`.
    pub fn is_under(&self, tenure: &Tenure) -> bool {
        self.base == tenure.first_position()
    }

    /// The indexes that a window of positions means.
    pub fn window(&self, window: Window) -> Window {
        window.map(|position| self.index(position).0)
    }

    /// The first commit of each run of consecutive positions.
    fn starts(&self) -> impl Iterator<Item = Jump> {
        let firsts = [0].into_iter().chain(self.losses.iter().map(|it| self.jumps.index_of(*it)));
        let bases = self.losses.iter().copied().map(base_of).chain([self.base]);
        firsts.zip(bases).flat_map(|(index, base)| {
            let first = Jump { index, position: base.saturating_add(index) };
            [first].into_iter().chain(self.jumps.under(base).iter().copied())
        })
    }

    /// Those runs, ascending, each after its first index. The last has no end.
    fn runs(&self) -> impl Iterator<Item = (u64, Positions)> {
        let ends = self.starts().skip(1).map(Some).chain([None]);
        self.starts().zip(ends).map(|(Jump { index, position }, next)| {
            let end = |next: Jump| position.saturating_add(next.index.saturating_sub(index));
            (index, position..next.map_or(self.base | INDEX_MAX, end))
        })
    }

    /// The position of the commit at `index`, or of the one that will be there unless that jumps.
    pub fn position(&self, Index(index): Index) -> Position {
        if index > INDEX_MAX {
            return index;
        }
        let run = self.losses.partition_point(|lost| self.jumps.index_of(*lost) <= index);
        self.jumps.position_from(self.losses.get(run).map_or(self.base, |it| base_of(*it)), index)
    }

    /// The index of the first commit at or after `position`. In a hole, that is a loss's or a jump's.
    pub fn index(&self, position: Position) -> Index {
        let run = self.runs().find(|(_, run)| position < run.end);
        Index(run.map_or(position, |(first, run)| first + position.saturating_sub(run.start)))
    }

    /// Whether the stream has a commit at `position`, or may come to.
    pub fn has(&self, position: u64) -> bool {
        self.runs().any(|(_, run)| run.contains(&position))
    }

    /// The parts of `range` that are in no hole.
    pub fn survivors(&self, range: Positions) -> impl Iterator<Item = Positions> {
        let part =
            move |(_, run): (_, Positions)| run.start.max(range.start)..run.end.min(range.end);
        self.runs().map(part).filter(|part| !part.is_empty())
    }

    /// The position after the last commit before `position` that is not lost.
    pub fn kept_before(&self, position: u64) -> u64 {
        self.survivors(0..position).last().map_or(0, |run| run.end)
    }

    /// What a reader must drop whose cursor was at `end`, and is now at `next`. They may have been
    /// shown more than any cursor says, since they can crash before they save it. What a jump has
    /// passed over counts only once a loss has followed, since most often nothing was there.
    pub fn lost_since(&self, next: u64, end: u64) -> Vec<Positions> {
        let holes = self.runs().zip(self.starts().skip(1)).map(|(run, to)| run.1.end..to.position);
        let holes = holes.filter(|hole| hole.start < self.base);
        if next == end && base_of(end) <= self.base {
            return holes.filter(|hole| hole.end > next).collect();
        }
        // They have read on another branch, and all from here on comes again.
        let all = self.kept_before(next)..holes.map(|it| it.end).fold(end | INDEX_MAX, u64::max);
        vec![all]
    }

    /// The first index to which `other` gives another position, if they differ.
    pub fn parting(&self, other: &Self) -> Option<Index> {
        let starts = self.starts().chain(other.starts()).map(|it| Index(it.index));
        starts.filter(|index| self.position(*index) != other.position(*index)).min()
    }

    /// The first commit that a cursor under `old` may have passed over. A new loss or jump lies beyond
    /// every cursor, but a later copy, or a branch that wins, can bring commits back. It is the lower of
    /// that index's two positions, so that the cursor lies before a hole there, which is still to be told.
    pub fn brought_back(&self, old: &Self) -> Option<Position> {
        let index = old.parting(self).filter(|it| old.starts().any(|run| run.index >= it.0))?;
        let (was, is) = (old.position(index), self.position(index));
        (base_of(is) <= old.base && !old.continues(self)).then_some(was.min(is))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::index::INDEX_BITS;
    use crate::limits::JUMP_POSITIONS;

    const ONE: u64 = 1 << INDEX_BITS;
    const FAR: u64 = JUMP_POSITIONS.start;

    /// Every numbering of five commits, each of which may be a jump of two lengths, or a loss by one or
    /// two numbers. With the positions that it means.
    fn all() -> Vec<(Numbering, Vec<u64>)> {
        let case = |steps: u64| {
            let base = steps % 2 * ONE;
            let (mut numbering, mut positions) = (Numbering { base, ..<_>::default() }, vec![base]);
            for index in 1..5 {
                let next = positions[index as usize - 1] + 1;
                positions.push(match steps / 2 / 5u64.pow(index as u32 - 1) % 5 {
                    0 => next,
                    step @ (1 | 2) => {
                        let position = next + step * FAR;
                        numbering.jumps.note(&crate::Content::Jump { position }, index);
                        position
                    }
                    step => {
                        numbering.losses.push(next);
                        numbering.base += (step - 2) * ONE;
                        numbering.base + index
                    }
                });
            }
            (numbering, positions)
        };
        (0..2 * 5u64.pow(4)).map(case).collect()
    }

    #[test]
    fn a_numbering_agrees_with_the_list_of_its_positions() {
        let all = all();
        for (numbering, positions) in &all {
            assert!(numbering.fits(5));
            assert_eq!(crate::decode(&crate::encode(numbering)).as_ref(), Ok(numbering));
            for (index, &position) in (0..).zip(positions) {
                assert_eq!(numbering.position(Index(index)), position);
                assert_eq!(numbering.jumps.indexes_of(&(position..position + 1)), index..index + 1);
            }
            let bounds =
                positions.iter().flat_map(|it| [it.saturating_sub(1), *it, it + 1, it + 2]);
            for bound in bounds.filter(|bound| *bound <= positions[4]) {
                let before = positions.partition_point(|position| *position < bound);
                assert_eq!(numbering.index(bound), Index(before as u64));
                assert_eq!(numbering.has(bound), positions.contains(&bound));
                assert!(numbering.survivors(0..bound).flatten().eq(positions[..before].to_vec()));
            }
            assert_eq!(numbering.index(u64::MAX), Index(u64::MAX));
            for (other, theirs) in all.iter().step_by(13) {
                let first = positions.iter().zip(theirs).position(|(ours, it)| ours != it);
                assert_eq!(numbering.parting(other), first.map(|index| Index(index as u64)));
                // A cursor at the other's end misses no commit, unless it is told to go back that far.
                let cursor = numbering.brought_back(other).unwrap_or(theirs[4] + 1);
                assert!(
                    first.is_none_or(|at| cursor <= positions[at]) || other.continues(numbering)
                );
            }
        }
    }

    #[test]
    fn a_jump_tells_of_nothing_until_a_loss_follows() {
        let jumps = Jumps::from_iter([Jump { index: 3, position: FAR + 3 }]);
        let jumped = Numbering { jumps, ..<_>::default() };
        assert_eq!((jumped.lost_since(3, 3), jumped.brought_back(&<_>::default())), (vec![], None));
        let lost = Numbering { losses: vec![FAR + 5], base: ONE, ..jumped };
        assert_eq!(lost.lost_since(4, 4), [3..FAR + 3, FAR + 5..ONE + 5]);
    }

    #[test]
    fn no_stream_has_a_loss_that_its_chain_lacks_or_that_is_out_of_order() {
        let fits = |losses: &[u64], base| {
            Numbering { losses: losses.to_vec(), base, ..<_>::default() }.fits(9)
        };
        assert!(fits(&[3, ONE + 8], 2 * ONE));
        assert!(!fits(&[3], 0) && !fits(&[0], ONE) && !fits(&[9], ONE));
        assert!(!fits(&[3, 5], ONE) && !fits(&[5, ONE + 5], 2 * ONE));
    }

    #[test]
    fn no_stream_has_a_jump_that_is_out_of_order_or_of_bounds() {
        let fits = |jumps: &[(u64, u64)], losses: &[u64]| {
            let jumps = jumps.iter().map(|&(index, position)| Jump { index, position }).collect();
            Numbering { jumps, losses: losses.to_vec(), base: losses.len() as u64 * ONE }.fits(9)
        };
        assert!(fits(&[(3, FAR + 3), (8, 3 * FAR)], &[]) && fits(&[(3, FAR + 3)], &[FAR + 4]));
        for jump in [(3, FAR + 2), (3, 3 * FAR + 3), (0, FAR), (9, 2 * FAR), (3, ONE + FAR + 3)] {
            assert!(!fits(&[jump], &[]), "{jump:?}");
        }
        assert!(!fits(&[(5, 2 * FAR), (3, 4 * FAR)], &[]) && !fits(&[(u64::MAX, u64::MAX)], &[]));
        assert!(!fits(&[(3, FAR + 3)], &[5]) && !fits(&[(3, FAR + 3)], &[FAR + 3]));
    }
}

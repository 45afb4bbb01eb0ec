//! Withheld slots whose purge a forward reader has not reached yet.

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use crate::{Jumps, Positions, ReplayError, Slot};

/// For each purge still to come, the runs of slots that name it, in order and apart. Cloning is cheap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Runs", into = "Runs")]
pub struct Owed(Runs, usize);

type Runs = OrdMap<u64, Vector<Positions>>;

impl From<Runs> for Owed {
    fn from(runs: Runs) -> Self {
        let mut owed = Self::default();
        for (purge, runs) in runs {
            runs.into_iter().for_each(|run| owed.expect(run, purge));
        }
        owed
    }
}

impl From<Owed> for Runs {
    fn from(owed: Owed) -> Self {
        owed.0
    }
}

/// The place of the first run that ends at `position` or later.
fn first_reaching(runs: &Vector<Positions>, position: u64) -> usize {
    runs.binary_search_by_key(&position, |run| run.end).unwrap_or_else(|at| at)
}

impl Owed {
    /// How many runs of slots await a purge.
    pub fn runs(&self) -> usize {
        self.1
    }

    /// Notes the slot at `position`, and settles what was owed by that position.
    pub fn read(&mut self, position: u64, slot: &Slot, jumps: &Jumps) -> Result<(), ReplayError> {
        if !self.0.is_empty()
            && let Some(runs) = self.0.remove(&position)
        {
            self.1 -= runs.len();
            let purged = slot.entry().map(|entry| entry.content.purged(jumps)).unwrap_or_default();
            // The first position of a run that the purge leaves out. It steps by whole ranges.
            let uncovered = |Positions { mut start, end }| {
                let later = &purged[purged.partition_point(|range| range.end <= start)..];
                for range in later {
                    if start >= end || !range.contains(&start) {
                        break;
                    }
                    start = range.end;
                }
                (start < end).then_some(start)
            };
            if let Some(uncovered) = runs.into_iter().find_map(uncovered) {
                return Err(ReplayError::Unjustified(uncovered));
            }
        }
        if let Some(purge) = slot.purge() {
            if purge <= position {
                return Err(ReplayError::Unjustified(position));
            }
            self.expect(position..position + 1, purge);
        }
        Ok(())
    }

    /// Notes that the commit at `purge`, which is still to be read, must purge `positions`.
    pub fn expect(&mut self, mut positions: Positions, purge: u64) {
        let runs = self.0.entry(purge).or_default();
        let at = first_reaching(runs, positions.start);
        while runs.get(at).is_some_and(|run| run.start <= positions.end) {
            let run = runs.remove(at);
            positions = run.start.min(positions.start)..run.end.max(positions.end);
            self.1 -= 1;
        }
        runs.insert(at, positions);
        self.1 += 1;
    }

    /// The runs that await a purge at `position` or later.
    pub fn beyond(&self, position: u64) -> impl Iterator<Item = Positions> {
        self.0.range(position..).flat_map(|(_, runs)| runs.iter().cloned())
    }

    /// The first position from `start` on that `purge` is not yet expected to take.
    pub fn first_unexpected(&self, start: u64, purge: u64) -> u64 {
        let run = self.0.get(&purge).and_then(|runs| runs.get(first_reaching(runs, start)));
        run.filter(|run| run.start <= start).map_or(start, |run| run.end)
    }

    /// Whether a purge is awaited at one of `positions`. If not, messages there need not be read.
    pub fn awaits(&self, positions: Positions) -> bool {
        self.0.range(positions).next().is_some()
    }

    /// Fails if any withheld slot still lacks its purge.
    pub fn settled(&self) -> Result<(), ReplayError> {
        let first = self.0.values().filter_map(|runs| Some(runs.front()?.start)).min();
        first.map_or(Ok(()), |position| Err(ReplayError::Unjustified(position)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Content, Entry, GroupId, SecretKey, StreamId};

    #[test]
    fn runs_that_meet_are_joined_in_whatever_order_they_come() {
        let mut owed = Owed::default();
        [20..22, 1..3, 9..10, 5..7, 3..4, 6..15].into_iter().for_each(|run| owed.expect(run, 99));
        assert_eq!((Vec::from_iter(owed.beyond(0)), owed.runs()), (vec![1..4, 5..15, 20..22], 3));
        assert_eq!([0, 1, 4, 14, 22].map(|at| owed.first_unexpected(at, 99)), [0, 4, 4, 15, 22]);
    }

    #[test]
    fn a_purge_settles_a_run_of_any_length_at_once() {
        const END: u64 = 1 << 39;
        let settle = |ranges| {
            let (key, content) = (SecretKey::from_seed([1; 32]), Content::Purge { ranges });
            let entry = Entry::sign(&key, GroupId::ZERO, StreamId::ZERO, [0; 16], 0, content);
            let mut owed = Owed::from(OrdMap::unit(END, Vector::from_iter([2..3, 5..END])));
            owed.read(END, &Slot::Full { time: 0, entry, changes: Vec::new() }, Jumps::NONE)
        };
        assert_eq!(settle(vec![2..3, 4..9, 9..END]), Ok(()));
        assert_eq!(settle(vec![0..9, 10..END]), Err(ReplayError::Unjustified(9)));
        assert_eq!(settle(vec![3..9, 9..END]), Err(ReplayError::Unjustified(2)));
        assert_eq!(settle(vec![0..1, 1..END - 1]), Err(ReplayError::Unjustified(END - 1)));
    }
}

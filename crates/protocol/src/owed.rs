//! Withheld slots whose purge a forward reader has not reached yet.

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use crate::{Jumps, Positions, ReplayError, Slot};

/// For each purge still to come, the runs of slots that name it. Cloning is cheap.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Runs", into = "Runs")]
pub struct Owed(Runs, usize, Order);

/// Whether each purge's runs are known to ascend, with gaps between them.
#[derive(Clone, Copy, Default, PartialEq)]
enum Order {
    #[default]
    Kept,
    Unknown,
}

type Runs = OrdMap<u64, Vector<Positions>>;

impl From<Runs> for Owed {
    fn from(runs: Runs) -> Self {
        let count = runs.values().map(Vector::len).sum();
        let ascend = |runs: &Vector<Positions>| {
            runs.iter().zip(runs.iter().skip(1)).all(|(one, next)| one.end < next.start)
        };
        let order = if runs.values().all(ascend) { Order::Kept } else { Order::Unknown };
        Self(runs, count, order)
    }
}

/// Without the order, which a load may know better.
impl std::fmt::Debug for Owed {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Owed").field(&self.0).field(&self.1).finish()
    }
}

impl From<Owed> for Runs {
    fn from(owed: Owed) -> Self {
        owed.0
    }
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
    pub fn expect(&mut self, positions: Positions, purge: u64) {
        let runs = self.0.entry(purge).or_default();
        match runs.back_mut() {
            Some(run) if run.end == positions.start => run.end = positions.end,
            last => {
                if last.is_some_and(|run| run.end > positions.start) {
                    self.2 = Order::Unknown;
                }
                runs.push_back(positions);
                self.1 += 1;
            }
        }
    }

    /// Sorts each purge's runs, and joins those that meet, so that they can be searched by halving.
    pub fn put_in_order(&mut self) {
        if self.2 == Order::Unknown {
            for (purge, runs) in std::mem::take(self).0 {
                let (mut runs, mut end) = (Vec::from_iter(runs), 0);
                runs.sort_unstable_by_key(|run| run.start);
                for run in runs {
                    if run.end > end {
                        self.expect(run.start.max(end)..run.end, purge);
                        end = run.end;
                    }
                }
            }
        }
    }

    /// The runs that await a purge at `position` or later.
    pub fn beyond(&self, position: u64) -> impl Iterator<Item = Positions> {
        self.0.range(position..).flat_map(|(_, runs)| runs.iter().cloned())
    }

    /// Each run, with the purge that it awaits.
    pub fn all(&self) -> impl Iterator<Item = (Positions, u64)> {
        self.0.iter().flat_map(|(purge, runs)| runs.iter().map(|run| (run.clone(), *purge)))
    }

    /// The first position from `start` on that `purge` is not yet expected to take.
    pub fn first_unexpected(&self, start: u64, purge: u64) -> u64 {
        if let Some(runs) = self.0.get(&purge).filter(|_| self.2 == Order::Kept) {
            let at = runs.binary_search_by_key(&start, |run| run.end).unwrap_or_else(|at| at);
            return runs.get(at).filter(|run| run.start <= start).map_or(start, |run| run.end);
        }
        let mut runs = Vec::from_iter(self.0.get(&purge).into_iter().flatten());
        runs.sort_unstable_by_key(|run| run.start);
        runs.into_iter().fold(start, |at, run| if run.contains(&at) { run.end } else { at })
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
    fn runs_are_found_alike_once_they_are_in_order() {
        let mut owed = Owed::default();
        [20..22, 1..3, 9..10, 5..7, 3..4, 6..15].into_iter().for_each(|run| owed.expect(run, 99));
        for runs in [6, 3] {
            let found = [0, 1, 4, 14, 22].map(|at| owed.first_unexpected(at, 99));
            assert_eq!((found, owed.runs()), ([0, 4, 4, 15, 22], runs));
            owed.put_in_order();
        }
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

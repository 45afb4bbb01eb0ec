//! Withheld slots whose purge a forward reader has not reached yet.

use imbl::{OrdMap, Vector};
use serde::{Deserialize, Serialize};

use crate::{Positions, ReplayError, Slot};

/// For each purge still to come, the runs of slots that name it. Cloning is cheap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Owed(OrdMap<u64, Vector<Positions>>);

impl Owed {
    /// Notes the slot at `position`, and settles what was owed by that position.
    pub fn read(&mut self, position: u64, slot: &Slot) -> Result<(), ReplayError> {
        if !self.0.is_empty()
            && let Some(runs) = self.0.remove(&position)
        {
            let purges = |at| slot.entry().is_some_and(|entry| entry.content.purges(at));
            if let Some(uncovered) = runs.into_iter().flatten().find(|&at| !purges(at)) {
                return Err(ReplayError::Unjustified(uncovered));
            }
        }
        if let Slot::Withheld { purge, .. } = *slot {
            if purge <= position {
                return Err(ReplayError::Unjustified(position));
            }
            let runs = self.0.entry(purge).or_default();
            match runs.back_mut() {
                Some(run) if run.end == position => run.end += 1,
                _ => runs.push_back(position..position + 1),
            }
        }
        Ok(())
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

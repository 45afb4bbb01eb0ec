//! What is worked out of a copy's run beforehand, so that importing it needs no disk and little
//! hashing.

use std::collections::BTreeMap;

use guildhall_protocol::{Facts, GroupId, Opening, Slot, decode};
use serde::{Deserialize, Serialize};

use super::Run;
use crate::history::Links;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checked {
    pub run: Run,
    pub links: Links,
    /// What its purges are judged by.
    pub cited: BTreeMap<u64, Facts>,
}

/// A run that still lacks the facts of the positions before it that it cites.
pub struct Hashed {
    checked: Checked,
    earlier: Vec<u64>,
}

impl Hashed {
    /// Does all that needs nothing of the stream. `opening` is that of the first whole block.
    pub fn new(group: GroupId, run: Run, opening: Option<Opening>) -> Self {
        let links = Links::check((group, run.stream), run.start, &run.slots, opening.as_ref());
        let slots: Vec<&[u8]> = run.slots.encoded().collect();
        let others = slots.iter().filter(|slot| Slot::message_time(slot).is_none());
        let cites = others.filter_map(|slot| decode::<Slot>(slot).ok()?.entry()?.content.cites());
        let (earlier, within): (Vec<_>, _) = cites.partition(|&position| position < run.start);
        let facts = |position: u64| {
            let slot: Slot = decode(slots.get((position - run.start) as usize)?).ok()?;
            Some((position, slot.facts()))
        };
        let cited = within.into_iter().filter_map(facts).collect();
        Self { checked: Checked { run, links, cited }, earlier }
    }

    pub fn run(&self) -> &Run {
        &self.checked.run
    }

    /// The positions before the run that it cites.
    pub fn earlier(&self) -> &[u64] {
        &self.earlier
    }

    /// `facts` are those of [`Self::earlier`].
    pub fn finish(mut self, facts: BTreeMap<u64, Facts>) -> Checked {
        self.checked.cited.extend(facts);
        self.checked
    }
}

//! A generator's own account of the starting history that it wrote.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{Digest, Fact, Setting};

/// Of the starting history's ids, one in this many is kept.
const ID_EVERY: u64 = 64;

/// A set of positions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bits(Vec<u64>);

impl Bits {
    pub fn insert(&mut self, position: u64) {
        let word = (position / 64) as usize;
        if self.0.len() <= word {
            self.0.resize(word + 1, 0);
        }
        self.0[word] |= 1 << (position % 64);
    }

    pub fn contains(&self, position: u64) -> bool {
        self.0.get((position / 64) as usize).is_some_and(|word| word >> (position % 64) & 1 == 1)
    }

    /// The first of `positions` that it contains.
    pub fn first_in(&self, positions: Range<u64>) -> Option<u64> {
        let (start, end) = (positions.start, positions.end.min(self.0.len() as u64 * 64));
        let first = (start / 64..end.div_ceil(64)).find_map(|index| {
            let passed = start.saturating_sub(index * 64);
            let word = self.0[index as usize] >> passed << passed;
            (word != 0).then(|| index * 64 + u64::from(word.trailing_zeros()))
        });
        first.filter(|first| *first < end)
    }
}

/// A stream before the run. The default is a stream that does not exist yet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StartingStream {
    pub length: u64,
    pub messages: Bits,
    pub purges: Bits,
    pub expired: Bits,
    /// The bytes of the messages that have not expired.
    pub message_bytes: u64,
    /// Of a channel: each position at which [`super::Slot::cited`] moved, and whereto.
    pub citations: Vec<(u64, u64)>,
    /// The latest value of each application key.
    keys: BTreeMap<u64, Option<u64>>,
    /// Every other change of state, with its position and time.
    changes: Vec<(u64, u32, Fact)>,
    sparse_ids: Vec<Digest>,
    last_id: Digest,
}

impl StartingStream {
    /// Notes the next slot. What a purge covers is for the caller to add to `expired`.
    pub fn push(&mut self, id: Digest, time: u32, fact: Fact) {
        match fact {
            Fact::Message => self.messages.insert(self.length),
            Fact::Set(Setting::Key { name, value }) => _ = self.keys.insert(name, value),
            Fact::Purge(_) => self.purges.insert(self.length),
            fact => self.changes.push((self.length, time, fact)),
        }
        if self.length.is_multiple_of(ID_EVERY) {
            self.sparse_ids.push(id);
        }
        self.last_id = id;
        self.length += 1;
    }

    /// Changes that add up to its state, each with a position and a time.
    pub fn changes(&self) -> impl Iterator<Item = (u64, u32, Fact)> {
        let set = |(&name, &value)| (self.length - 1, 0, Fact::Set(Setting::Key { name, value }));
        self.changes.iter().cloned().chain(self.keys.iter().map(set))
    }

    /// The id at a position, if it was kept.
    pub fn id(&self, position: u64) -> Option<Digest> {
        if position + 1 == self.length {
            return Some(self.last_id);
        }
        let kept = position.is_multiple_of(ID_EVERY);
        self.sparse_ids.get((position / ID_EVERY) as usize).copied().filter(|_| kept)
    }

    /// The wrapping sum of the ids in `positions` that were kept.
    pub fn id_sum(&self, positions: Range<u64>) -> Digest {
        let Some(last) = self.length.checked_sub(1) else { return 0 };
        let sparse = positions.start.next_multiple_of(ID_EVERY)..positions.end.min(last);
        let kept =
            sparse.step_by(ID_EVERY as usize).chain(positions.contains(&last).then_some(last));
        kept.filter_map(|position| self.id(position)).fold(0, Digest::wrapping_add)
    }

    /// Whether the checker will know the id at a position, from here or from the final history.
    pub fn id_will_be_known(&self, position: u64) -> bool {
        position + 1 >= self.length || position.is_multiple_of(ID_EVERY)
    }

    /// The messages in `positions` that have not expired.
    pub fn live_messages(&self, positions: Range<u64>) -> impl Iterator<Item = u64> {
        positions.filter(|at| self.messages.contains(*at) && !self.expired.contains(*at))
    }
}

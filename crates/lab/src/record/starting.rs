//! The generator's own account of the starting history that it wrote.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Digest;
use crate::plan::UserNumber;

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
}

/// A stream at the end of setup. The default is a stream that does not exist yet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StartingStream {
    pub length: u64,
    pub messages: Bits,
    pub expired: Bits,
    /// Each member, with the position of their join.
    pub joins: Vec<(UserNumber, u64)>,
    /// Digests of keys and values.
    pub settings: BTreeMap<u64, u64>,
    /// The bytes of the messages that have not expired.
    pub message_bytes: u64,
    sparse_ids: Vec<Digest>,
    last_id: Digest,
}

impl StartingStream {
    /// Notes the id of the next slot.
    pub fn push(&mut self, id: Digest) {
        if self.length.is_multiple_of(ID_EVERY) {
            self.sparse_ids.push(id);
        }
        self.last_id = id;
        self.length += 1;
    }

    /// The id at a position, if it was kept.
    pub fn id(&self, position: u64) -> Option<Digest> {
        if position + 1 == self.length {
            return Some(self.last_id);
        }
        let kept = position.is_multiple_of(ID_EVERY);
        self.sparse_ids.get((position / ID_EVERY) as usize).copied().filter(|_| kept)
    }

    /// Whether the checker will know the id at a position, from here or from the final check.
    pub fn id_will_be_known(&self, position: u64) -> bool {
        position + 1 >= self.length || position.is_multiple_of(ID_EVERY)
    }

    /// The messages in `positions` that have not expired.
    pub fn live_messages(&self, positions: Range<u64>) -> impl Iterator<Item = u64> {
        positions.filter(|at| self.messages.contains(*at) && !self.expired.contains(*at))
    }
}

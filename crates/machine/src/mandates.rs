//! The owners' mandates that wait for their offers, and what a copy still owes to one.

use std::sync::Arc;

use guildhall_protocol::limits::{MANDATE_HEADS_MAX, MANDATE_S};
use guildhall_protocol::{CommitId, Hash, Head, Hint, Order, StreamId, Tagged, Time};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};

/// Mandates in one log, and heads in all of them. One waits for about a round trip, so the oldest
/// make way, and nobody can keep others out by filling the table.
const ROWS_MAX: usize = 1024;
const HEADS_MAX: usize = 16 * MANDATE_HEADS_MAX;

/// A mandate's terms, once its statements have been verified.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Demands {
    pub heads: Vec<Head>,
    /// Streams that the source cannot erase until the time beside each, or during an attempt.
    pub streams: Vec<(StreamId, Time)>,
    pub homes: Vec<Hint>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Mandates {
    /// By the order's digest and the attempt.
    pub(super) rows: OrdMap<(Hash, u64), Arc<Row>>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Row {
    /// The log's time when it came, and then its place among those that are kept.
    arrival: (Time, u64),
    terms: Demands,
}

impl Row {
    fn is_live(&self, now: Time) -> bool {
        now <= self.arrival.0.saturating_add(MANDATE_S)
    }
}

impl Mandates {
    /// The terms on which `attempt` may be accepted at the log's time `now`.
    pub fn find(&self, order: &Order, attempt: u64, now: Time) -> Option<&Demands> {
        let row = self.rows.get(&(order.digest(), attempt)).filter(|row| row.is_live(now))?;
        Some(&row.terms)
    }

    pub(super) fn insert(&mut self, order: &Order, attempt: u64, terms: Demands, now: Time) {
        let mut rows = Vec::from_iter(self.rows.clone());
        rows.sort_by_key(|(_, row)| std::cmp::Reverse(row.arrival));
        let mut heads = terms.heads.len();
        for (later, (key, row)) in (1..).zip(&rows) {
            heads += row.terms.heads.len();
            if !row.is_live(now) || later >= ROWS_MAX || heads > HEADS_MAX {
                self.rows.remove(key);
            }
        }
        let arrival = (now, rows.first().map_or(0, |(_, row)| row.arrival.1 + 1));
        self.rows.insert((order.digest(), attempt), Arc::new(Row { arrival, terms }));
    }

    pub(super) fn remove(&mut self, order: &Order, attempt: u64) {
        self.rows.remove(&(order.digest(), attempt));
    }
}

/// The terms of an incoming copy. It is empty in any other tenure.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Awaited {
    /// Those that have not come yet.
    pub(super) heads: OrdSet<(StreamId, u64, CommitId)>,
    /// Those that it must have, whether or not the owner is in them.
    pub(super) streams: OrdSet<StreamId>,
    pub homes: Vec<Hint>,
    /// Some were added during the copy, so a request that is on its way may be older than they are.
    pub(super) has_grown: bool,
}

impl Awaited {
    pub(super) fn rows(&self) -> usize {
        self.heads.len() + self.streams.len()
    }

    /// The first position of a head in `stream`, from `start` on.
    pub(super) fn next(&self, stream: StreamId, start: u64) -> Option<u64> {
        let (of, position, _) = self.heads.range((stream, start, CommitId::ZERO)..).next()?;
        (*of == stream).then_some(*position)
    }

    pub(super) fn note(&mut self, Head { stream, position, id }: Head) {
        self.heads.remove(&(stream, position, id));
    }
}

#[cfg(test)]
mod tests {
    use guildhall_protocol::{GroupId, PublicKey};

    use super::*;

    const ORDER: Order = Order {
        version: 1,
        group: GroupId::ZERO,
        previous: Hash::ZERO,
        tenure: 1,
        server: PublicKey::ZERO,
    };

    /// The attempts that are left of `count` mandates of one second, with so many heads each.
    fn kept(count: u64, heads: usize) -> Vec<u64> {
        let head = Head { stream: StreamId::ZERO, position: 0, id: CommitId::ZERO };
        let mut mandates = Mandates::default();
        for attempt in (0..count).rev() {
            let terms = Demands { heads: vec![head; heads], ..Demands::default() };
            mandates.insert(&ORDER, attempt, terms, 7);
        }
        (0..count).filter(|attempt| mandates.find(&ORDER, *attempt, 7).is_some()).collect()
    }

    #[test]
    fn the_oldest_make_way() {
        assert_eq!(kept(1030, 1), Vec::from_iter(0..1024));
        assert_eq!(kept(20, MANDATE_HEADS_MAX), Vec::from_iter(0..16));
    }
}

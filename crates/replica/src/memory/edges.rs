//! Keeps the point at which a group is refused from measuring what its members cannot see.
//!
//! A refusal begins somewhere past the limit, and ends somewhere short of it. Each of those points
//! is drawn anew and crossed only once, so nobody can stay beside one and watch a circle come or go.

use std::collections::BTreeMap;

use guildhall_host::Random;
use parking_lot::Mutex;

pub(super) struct Edges<K>(Mutex<BTreeMap<K, Edge>>);

/// It begins shut, so that no restart lets a group that was refused grow again.
#[derive(Default)]
struct Edge {
    is_open: bool,
    /// From the limit. It is drawn once the limit has been crossed.
    distance: Option<u64>,
}

impl<K> Default for Edges<K> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Ord> Edges<K> {
    /// Whether `key` may grow with so much `room` below its limit. No edge is over `width` from that.
    pub fn is_open(&self, key: K, room: i64, width: u64, random: &dyn Random) -> bool {
        let edges = &mut *self.0.lock();
        let edge = edges.entry(key).or_default();
        // Two draws make the ends rare, which would give the limit away sooner than the mean does.
        let draw = || random.below(width / 2 + 1) + random.below(width / 2 + 1);
        if let Ok(past) = u64::try_from(if edge.is_open { -room } else { room })
            && (past > width || past > *edge.distance.get_or_insert_with(draw))
        {
            *edge = Edge { is_open: !edge.is_open, distance: None };
        }
        edge.is_open
    }

    pub fn retain(&self, is_kept: impl Fn(&K) -> bool) {
        self.0.lock().retain(|key, _| is_kept(key));
    }
}

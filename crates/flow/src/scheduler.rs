//! Shares places by class, then by group, then by source.
//!
//! Each group has places of its own, at which its sources take turns. A job that has one of those
//! then waits for one of the places that all groups share, where classes and groups take turns. So
//! a group whose jobs are stuck holds only its own.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;

use crate::{Flow, Room, Turn, Turns};

/// See the module.
pub struct Scheduler<G: Ord + Clone, S: Ord + Clone = ()> {
    all: Turns<G>,
    room_each: Room,
    /// With the size at which those that are unused are dropped.
    each: Mutex<(BTreeMap<G, Turns<S>>, usize)>,
}

/// A job's places, until it is dropped.
pub struct Place<G: Ord + Clone, S: Ord + Clone = ()> {
    _shared: Turn<G>,
    /// Among those of its group.
    pub own: Turn<S>,
}

impl<G: Ord + Clone, S: Ord + Clone> Scheduler<G, S> {
    /// So many `places` in all, and that room for each group.
    pub fn new(places: usize, room_each: Room) -> Self {
        Self { all: Turns::new(Room::of(places)), room_each, each: Mutex::default() }
    }

    /// About how long a new job of `source` would wait for the places of its `group`.
    pub fn wait_in(&self, group: &G, source: &Flow<S>, cost: u32) -> Duration {
        self.each.lock().0.get(group).map_or(Duration::ZERO, |own| own.wait_in(source, cost))
    }

    /// Waits for `cost` places. `source` is asked only if the job must wait within its group. `None`,
    /// at once, if it [may not](Turns::take). Safe to cancel.
    pub async fn take_in(
        &self,
        group: Flow<G>,
        source: impl FnOnce() -> Flow<S>,
        cost: u32,
    ) -> Option<Place<G, S>> {
        let own = {
            let (each, tidy_at) = &mut *self.each.lock();
            if each.len() > *tidy_at {
                each.retain(|_, own| !own.is_unused());
                *tidy_at = 2 * each.len() + 16;
            }
            each.entry(group.key.clone()).or_insert_with(|| Turns::new(self.room_each)).clone()
        };
        let own = own.take_in(source, cost).await?;
        Some(Place { _shared: self.all.take_in(|| group, cost).await?, own })
    }
}

impl<G: Ord + Clone> Scheduler<G> {
    /// For equal groups of one source each, of which any number may wait.
    pub fn with_quota(places: usize, places_each: usize) -> Self {
        Self::new(places, Room::of(places_each))
    }

    /// As [`Self::take_in`], for one that was made [with a quota](Self::with_quota).
    pub async fn take(&self, group: G, cost: u32) -> Place<G> {
        self.take_in(Flow::of(group), || Flow::of(()), cost).await.expect("any number may wait")
    }
}

#[test]
fn a_group_that_holds_its_quota_leaves_the_rest_to_others() {
    use futures::FutureExt;

    let scheduler = Scheduler::with_quota(4, 2);
    let take = |group, cost| scheduler.take(group, cost).now_or_never();
    let first = take(0, 2).unwrap();
    (1..1000).for_each(|group| drop(take(group, 1).unwrap()));
    assert!(take(0, 1).is_none() && scheduler.each.lock().0.len() < 32);
    let _second = take(1, 2).unwrap();
    assert!(take(2, 1).is_none());
    drop(first);
    assert!(take(2, 1).is_some());
}

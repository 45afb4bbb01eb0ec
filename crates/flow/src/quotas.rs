//! [`Turns`] of which no key can hold all, for jobs that may keep their places for long.

use std::collections::BTreeMap;

use parking_lot::Mutex;

use crate::{Flow, Turn, Turns};

/// See the module. Any number may wait.
pub struct Quotas<K: Ord + Clone> {
    all: Turns<K>,
    places_each: usize,
    /// With the size at which those that are unused are dropped.
    each: Mutex<(BTreeMap<K, Turns<()>>, usize)>,
}

/// Places, until it is dropped.
pub struct Quota<K: Ord + Clone> {
    _turns: (Turn<K>, Turn<()>),
}

fn turns<K: Ord + Clone>(places: usize) -> Turns<K> {
    Turns::new(places, usize::MAX, usize::MAX)
}

impl<K: Ord + Clone> Quotas<K> {
    /// So many places in all, and for each key.
    pub fn new(places: usize, places_each: usize) -> Self {
        Self { all: turns(places), places_each, each: Mutex::default() }
    }

    /// Waits until `key` has any place left, and then for its turn at `cost` of them. Safe to cancel.
    pub async fn take(&self, key: K, cost: u32) -> Quota<K> {
        let own = {
            let (each, tidy_at) = &mut *self.each.lock();
            if each.len() > *tidy_at {
                each.retain(|_, own| !own.is_unused());
                *tidy_at = 2 * each.len() + 16;
            }
            each.entry(key.clone()).or_insert_with(|| turns(self.places_each)).clone()
        };
        let own = own.take_in(|| Flow::of(()), cost).await.expect("any number may wait");
        let shared = self.all.take_in(|| Flow::of(key), cost).await.expect("any number may wait");
        Quota { _turns: (shared, own) }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_key_that_holds_its_quota_leaves_the_rest_to_others() {
        let quotas = Quotas::new(4, 2);
        let take = |key, cost| quotas.take(key, cost).now_or_never();
        let first = take(0, 2).unwrap();
        (1..1000).for_each(|key| drop(take(key, 1).unwrap()));
        assert!(take(0, 1).is_none() && quotas.each.lock().0.len() < 32);
        let _second = take(1, 2).unwrap();
        assert!(take(2, 1).is_none());
        drop(first);
        assert!(take(2, 1).is_some());
    }
}

//! A fixed number of places, given out to waiters in turn by key.

use std::collections::{BTreeMap, VecDeque};

/// Lets `places` jobs run at once. The rest wait, and each key with a waiter gets one turn a round.
#[derive(Debug)]
pub struct Window<K, T> {
    free: usize,
    /// No queue is empty, and each has its key once in `turns`.
    queues: BTreeMap<K, VecDeque<T>>,
    turns: VecDeque<K>,
    waiting: usize,
    waiting_max: usize,
    waiting_per_key_max: usize,
}

/// What became of a job that asked for a place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admitted {
    /// It has one, and must [release](Window::release) it.
    Now,
    /// It waits until a release returns it.
    Queued,
    /// Too many wait, in all or under its key.
    Refused,
}

impl<K: Ord + Clone, T> Window<K, T> {
    /// A window of `places`, with room for `waiting_max` waiters, `waiting_per_key_max` of one key.
    pub fn new(places: usize, waiting_max: usize, waiting_per_key_max: usize) -> Self {
        let (queues, turns) = Default::default();
        Self { free: places, queues, turns, waiting: 0, waiting_max, waiting_per_key_max }
    }

    /// Asks for a place. `waiter` is made only if the job must wait.
    pub fn admit(&mut self, key: K, waiter: impl FnOnce() -> T) -> Admitted {
        if self.free > 0 {
            self.free -= 1;
            return Admitted::Now;
        }
        let queued = self.queues.get(&key).map_or(0, VecDeque::len);
        if self.waiting >= self.waiting_max || queued >= self.waiting_per_key_max {
            return Admitted::Refused;
        }
        if queued == 0 {
            self.turns.push_back(key.clone());
        }
        self.queues.entry(key).or_default().push_back(waiter());
        self.waiting += 1;
        Admitted::Queued
    }

    /// Gives up a place. It passes to the waiter returned, if there is one.
    pub fn release(&mut self) -> Option<T> {
        let Some(key) = self.turns.pop_front() else {
            self.free += 1;
            return None;
        };
        let queue = self.queues.get_mut(&key).expect("a key with a turn has a queue");
        let waiter = queue.pop_front();
        match queue.is_empty() {
            true => drop(self.queues.remove(&key)),
            false => self.turns.push_back(key),
        }
        self.waiting -= 1;
        waiter
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_take_turns_however_many_jobs_one_of_them_has() {
        let mut window = Window::new(1, 10, 10);
        assert_eq!(window.admit('a', || 0), Admitted::Now);
        for (key, job) in [('a', 1), ('a', 2), ('a', 3), ('b', 4), ('c', 5), ('b', 6)] {
            assert_eq!(window.admit(key, || job), Admitted::Queued);
        }
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| window.release())), [1, 4, 5, 2, 6, 3]);
        assert_eq!(window.admit('b', || 7), Admitted::Now);
    }

    #[test]
    fn one_key_cannot_take_all_the_room_to_wait() {
        let mut window = Window::new(0, 3, 2);
        let outcomes = ['a', 'a', 'a', 'b', 'c'].map(|key| window.admit(key, || ()));
        use Admitted::*;
        assert_eq!(outcomes, [Queued, Queued, Refused, Queued, Refused]);
    }
}

//! A fixed number of places, given out to waiters in weighted turns.

use std::collections::BTreeMap;

use crate::rota::Rota;

/// Where a job waits. Shares take turns by their weights, and within a share keys do by theirs. So
/// no number of keys in one share takes anything from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flow<K> {
    /// The share's number, and its weight.
    pub share: (u8, u32),
    /// Whose job it is.
    pub key: K,
    /// The key's weight within the share.
    pub weight: u32,
}

impl<K> Flow<K> {
    /// The flow of `key`, where all keys are equal.
    pub fn of(key: K) -> Self {
        Self { share: (0, 1), key, weight: 1 }
    }
}

/// The sizes of a [`Window`].
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// A job starts while any place is free, and takes as many as it costs.
    pub places: usize,
    /// Jobs that may wait in one share,
    pub waiting_max: usize,
    /// and in one flow.
    pub waiting_per_key_max: usize,
    /// A flow with more waiters than this is served newest first. In lasting overload the oldest
    /// are about to give up, so serving in order would finish nothing in time.
    pub in_order_max: usize,
    /// The same for a share's keys. That overrides their weights.
    pub keys_in_order_max: usize,
}

impl Room {
    /// More waiters than this are a crowd.
    pub const CROWD: usize = 128;

    /// For equal keys, whose callers give up if they wait long.
    pub const fn for_crowds(places: usize, waiting_max: usize, waiting_per_key_max: usize) -> Self {
        Self {
            places,
            waiting_max,
            waiting_per_key_max,
            in_order_max: Self::CROWD,
            keys_in_order_max: Self::CROWD,
        }
    }
}

/// What became of a job that asked for a place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admitted {
    /// It has one, and must [release](Window::release) it.
    Now,
    /// It waits under this number until [`Window::start_next`] returns it, or it is cancelled.
    Queued(u64),
    /// Too many wait, in its share or its flow.
    Refused,
}

/// See the module.
#[derive(Debug)]
pub struct Window<K, T> {
    room: Room,
    taken: usize,
    numbers: u64,
    /// No share or flow is empty.
    shares: Rota<u8, Share<K, T>>,
}

#[derive(Debug)]
struct Share<K, T> {
    waiting: usize,
    /// Each waiter by its number, with its cost.
    flows: Rota<K, BTreeMap<u64, (u32, T)>>,
}

impl<K, T> Default for Share<K, T> {
    fn default() -> Self {
        Self { waiting: 0, flows: Rota::default() }
    }
}

impl<K: Ord + Clone, T> Window<K, T> {
    /// A window with every place free.
    pub fn new(room: Room) -> Self {
        Self { room, taken: 0, numbers: 0, shares: Rota::default() }
    }

    /// Takes `cost` places if that needs no wait.
    pub fn try_admit(&mut self, cost: u32) -> bool {
        let has_room = self.taken < self.room.places && self.shares.is_empty();
        self.taken += if has_room { cost as usize } else { 0 };
        has_room
    }

    /// Asks for `cost` places. `waiter` is made only if the job must wait.
    pub fn admit(&mut self, flow: &Flow<K>, cost: u32, waiter: impl FnOnce() -> T) -> Admitted {
        if self.try_admit(cost) {
            return Admitted::Now;
        }
        let (in_share, in_flow) = self.shares.get(&flow.share.0).map_or((0, 0), |share| {
            (share.waiting, share.flows.get(&flow.key).map_or(0, |waiters| waiters.len()))
        });
        if in_share >= self.room.waiting_max || in_flow >= self.room.waiting_per_key_max {
            return Admitted::Refused;
        }
        let share = self.shares.enter(&flow.share.0, flow.share.1, usize::MAX);
        (share.waiting, self.numbers) = (share.waiting + 1, self.numbers + 1);
        let waiters = share.flows.enter(&flow.key, flow.weight, self.room.keys_in_order_max);
        waiters.insert(self.numbers, (cost, waiter()));
        Admitted::Queued(self.numbers)
    }

    /// Removes a waiter, if it still waits. Its flow loses no turn.
    pub fn cancel(&mut self, flow: &Flow<K>, number: u64) -> Option<T> {
        self.remove(flow.share.0, &flow.key, number)
    }

    /// Gives back places. [`Self::start_next`] passes them on.
    pub fn release(&mut self, cost: u32) {
        self.taken -= cost as usize;
    }

    /// Gives places to the waiter whose turn it is, if any is free. Returns it with its cost.
    pub fn start_next(&mut self) -> Option<(u32, T)> {
        let (number, share) = self.shares.next().filter(|_| self.taken < self.room.places)?;
        let (key, waiters) = share.flows.next()?;
        let (&waiter, &(cost, _)) = match waiters.len() > self.room.in_order_max {
            true => waiters.last_key_value()?,
            false => waiters.first_key_value()?,
        };
        share.flows.charge(cost);
        self.shares.charge(cost);
        self.taken += cost as usize;
        Some((cost, self.remove(number, &key, waiter)?))
    }

    fn remove(&mut self, number: u8, key: &K, waiter: u64) -> Option<T> {
        let share = self.shares.get(&number)?;
        let waiters = share.flows.get(key)?;
        let (_, waiter) = waiters.remove(&waiter)?;
        share.waiting -= 1;
        if waiters.is_empty() {
            share.flows.remove(key);
        }
        if share.flows.is_empty() {
            self.shares.remove(&number);
        }
        Some(waiter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ONE_PLACE: Room = Room {
        places: 1,
        waiting_max: usize::MAX,
        waiting_per_key_max: usize::MAX,
        in_order_max: usize::MAX,
        keys_in_order_max: usize::MAX,
    };

    /// The order in which `jobs` run, each with its flow and cost.
    fn order<K: Ord + Clone, T>(
        room: Room,
        jobs: impl IntoIterator<Item = (Flow<K>, u32, T)>,
    ) -> Vec<T> {
        let mut window = Window::new(room);
        assert!(window.try_admit(1));
        for (flow, cost, job) in jobs {
            assert!(matches!(window.admit(&flow, cost, || job), Admitted::Queued(_)));
        }
        window.release(1);
        let next = || window.start_next().inspect(|(cost, _)| window.release(*cost));
        let order = std::iter::from_fn(next).map(|(_, job)| job).collect();
        assert!(window.try_admit(1));
        order
    }

    fn counts<const N: usize>(jobs: &[usize]) -> [usize; N] {
        std::array::from_fn(|kind| jobs.iter().filter(|job| **job == kind).count())
    }

    #[test]
    fn keys_take_turns_however_many_jobs_one_of_them_has() {
        let jobs = [('a', 1), ('a', 2), ('a', 3), ('b', 4), ('c', 5), ('b', 6)];
        let jobs = jobs.map(|(key, job)| (Flow::of(key), 1, job));
        assert_eq!(order(ONE_PLACE, jobs), [1, 4, 5, 2, 6, 3]);
    }

    #[test]
    fn keys_are_served_by_weight_and_a_thousand_fresh_ones_get_only_their_share() {
        let job = |share, key, weight, kind| (Flow { share, key, weight }, 1, kind);
        let jobs = (0..1000).flat_map(|fresh| {
            [job((0, 4), 0, 30, 0), job((0, 4), 1, 10, 1), job((1, 1), fresh, 1, 2)]
        });
        assert_eq!(counts(&order(ONE_PLACE, jobs)[..500]), [300, 100, 100]);
    }

    #[test]
    fn costly_jobs_get_fewer_turns() {
        let jobs = (0..200).flat_map(|_| [(Flow::of(0), 1, 0), (Flow::of(1), 10, 1)]);
        assert_eq!(counts(&order(ONE_PLACE, jobs)[..110]), [100, 10]);
    }

    #[test]
    fn a_long_flow_is_served_newest_first() {
        let jobs = (1..=6).map(|job| (Flow::of(()), 1, job));
        assert_eq!(order(Room { in_order_max: 3, ..ONE_PLACE }, jobs), [6, 5, 4, 1, 2, 3]);
    }

    #[test]
    fn a_crowd_of_keys_is_served_newest_first() {
        let jobs = (1..=6).map(|job| (Flow::of(job), 1, job));
        assert_eq!(order(Room { keys_in_order_max: 2, ..ONE_PLACE }, jobs), [6, 5, 4, 1, 2, 3]);
    }

    #[test]
    fn neither_one_key_nor_one_share_can_take_all_the_room_to_wait() {
        let room = Room { places: 0, waiting_max: 3, waiting_per_key_max: 2, ..ONE_PLACE };
        let mut window = Window::new(room);
        let outcomes = ['a', 'a', 'a', 'b', 'c'].map(|key| window.admit(&Flow::of(key), 1, || ()));
        use Admitted::*;
        assert_eq!(outcomes, [Queued(1), Queued(2), Refused, Queued(3), Refused]);
        assert_eq!(window.admit(&Flow { share: (1, 1), ..Flow::of('c') }, 1, || ()), Queued(4));
    }
}

//! Jobs that wait in weighted turns: by class, and within a class by key.

use std::collections::BTreeMap;

use crate::rota::Rota;

/// Where a job waits. Classes take turns by their weights, and within a class keys do by theirs. So
/// no number of keys in one class takes anything from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flow<K> {
    /// The class's number, and its weight.
    pub class: (u8, u32),
    /// Whose job it is.
    pub key: K,
    /// The key's weight within the class.
    pub weight: u32,
}

impl<K> Flow<K> {
    /// The flow of `key`, where all keys are equal.
    pub fn of(key: K) -> Self {
        Self { class: (0, 1), key, weight: 1 }
    }
}

/// See the module.
#[derive(Debug)]
pub struct FairQueue<K, T> {
    numbers: u64,
    /// No class or flow is empty.
    classes: Rota<u8, Class<K, T>>,
}

#[derive(Debug)]
struct Class<K, T> {
    waiting: usize,
    /// Each job by its number, with its cost.
    flows: Rota<K, BTreeMap<u64, (u32, T)>>,
}

impl<K, T> Default for Class<K, T> {
    fn default() -> Self {
        Self { waiting: 0, flows: Rota::default() }
    }
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        Self { numbers: 0, classes: Rota::default() }
    }
}

impl<K: Ord + Clone, T> FairQueue<K, T> {
    /// Whether no job waits.
    pub fn is_empty(&self) -> bool {
        self.classes.is_empty()
    }

    /// How many jobs wait.
    pub fn len(&self) -> usize {
        self.classes.iter().map(|(.., class)| class.waiting).sum()
    }

    /// How many jobs wait in the class of `flow`, and how many of them in that flow.
    pub fn waiting(&mut self, flow: &Flow<K>) -> (usize, usize) {
        self.classes.get(&flow.class.0).map_or((0, 0), |class| {
            (class.waiting, class.flows.get(&flow.key).map_or(0, |jobs| jobs.len()))
        })
    }

    /// About how many of the jobs that wait would go before a new one of `flow`.
    pub fn ahead_of(&mut self, flow: &Flow<K>) -> usize {
        let (in_class, in_flow) = self.waiting(flow);
        let rivals =
            self.classes.get(&flow.class.0).map_or(0, |it| it.flows.weight_beside(&flow.key));
        let rivals = (in_flow as u64 + 1) * rivals / u64::from(flow.weight.max(1));
        let own = in_class.min(in_flow.saturating_add(rivals.try_into().unwrap_or(usize::MAX)));
        let others = self.classes.iter().filter(|(number, ..)| **number != flow.class.0);
        let passing = |(_, weight, class): (_, u32, &Class<K, T>)| {
            class.waiting.min(own * weight as usize / flow.class.1 as usize)
        };
        own + others.map(passing).sum::<usize>()
    }

    /// Adds a job, and returns its number.
    pub fn push(&mut self, flow: &Flow<K>, cost: u32, job: T) -> u64 {
        let class = self.classes.enter(&flow.class.0, flow.class.1);
        (class.waiting, self.numbers) = (class.waiting + 1, self.numbers + 1);
        class.flows.enter(&flow.key, flow.weight).insert(self.numbers, (cost, job));
        self.numbers
    }

    /// Removes a job, if it still waits. Its flow loses no turn.
    pub fn cancel(&mut self, flow: &Flow<K>, number: u64) -> Option<T> {
        self.remove(flow.class.0, &flow.key, number)
    }

    /// The job whose turn it is, with its cost.
    pub fn pop(&mut self) -> Option<(u32, T)> {
        let (class_number, class) = self.classes.next()?;
        let (key, jobs) = class.flows.next()?;
        let (&number, &(cost, _)) = jobs.first_key_value()?;
        class.flows.charge(cost);
        self.classes.charge(cost);
        Some((cost, self.remove(class_number, &key, number)?))
    }

    fn remove(&mut self, class_number: u8, key: &K, number: u64) -> Option<T> {
        let class = self.classes.get(&class_number)?;
        let jobs = class.flows.get(key)?;
        let (_, job) = jobs.remove(&number)?;
        class.waiting -= 1;
        if jobs.is_empty() {
            class.flows.remove(key);
        }
        if class.flows.is_empty() {
            self.classes.remove(&class_number);
        }
        Some(job)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn queue<K: Ord + Clone, T>(
        jobs: impl IntoIterator<Item = (Flow<K>, u32, T)>,
    ) -> FairQueue<K, T> {
        let mut queue = FairQueue::default();
        jobs.into_iter().for_each(|(flow, cost, job)| _ = queue.push(&flow, cost, job));
        queue
    }

    /// The order in which `jobs` run, each with its flow and cost.
    fn order<K: Ord + Clone, T>(jobs: impl IntoIterator<Item = (Flow<K>, u32, T)>) -> Vec<T> {
        let mut queue = queue(jobs);
        std::iter::from_fn(|| queue.pop()).map(|(_, job)| job).collect()
    }

    fn counts<const N: usize>(jobs: &[usize]) -> [usize; N] {
        std::array::from_fn(|kind| jobs.iter().filter(|job| **job == kind).count())
    }

    #[test]
    fn keys_take_turns_however_many_jobs_one_of_them_has() {
        let jobs = [('a', 1), ('a', 2), ('a', 3), ('b', 4), ('c', 5), ('b', 6)];
        assert_eq!(order(jobs.map(|(key, job)| (Flow::of(key), 1, job))), [1, 4, 5, 2, 6, 3]);
    }

    #[test]
    fn keys_are_served_by_weight_and_a_thousand_fresh_ones_get_only_their_share() {
        let job = |class, key, weight, kind| (Flow { class, key, weight }, 1, kind);
        let jobs = (0..1000).flat_map(|fresh| {
            [job((0, 4), 0, 30, 0), job((0, 4), 1, 10, 1), job((1, 1), fresh, 1, 2)]
        });
        assert_eq!(counts(&order(jobs)[..500]), [300, 100, 100]);
    }

    #[test]
    fn costly_jobs_get_fewer_turns() {
        let jobs = (0..200).flat_map(|_| [(Flow::of(0), 1, 0), (Flow::of(1), 10, 1)]);
        assert_eq!(counts(&order(jobs)[..110]), [100, 10]);
    }

    #[test]
    fn a_newcomer_waits_behind_a_crowd_but_not_behind_one_greedy_key() {
        let ahead = |key_of: fn(u32) -> u32| {
            queue((0..1000).map(|job| (Flow::of(key_of(job)), 1, ()))).ahead_of(&Flow::of(5000))
        };
        assert_eq!([ahead(|job| job), ahead(|_| 0)], [1000, 1]);
    }

    /// K2184: a large home was refused as if it had no more turns than each of a thousand small ones.
    #[test]
    fn a_heavy_key_is_told_the_wait_that_it_will_have() {
        let large = Flow { weight: 1000, ..Flow::of(0) };
        let small = (0..4000).map(|job| (Flow::of(1 + job % 1000), 1, false));
        let mut queue = queue(small.chain((0..2000).map(|_| (large, 1, false))));
        let foreseen = queue.ahead_of(&large);
        queue.push(&large, 1, true);
        let ahead = std::iter::from_fn(|| queue.pop()).position(|(_, is_it)| is_it).unwrap();
        assert!(foreseen.abs_diff(ahead) < 10, "{foreseen} for {ahead}");
    }
}

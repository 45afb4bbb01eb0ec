//! How much each key has used lately. A use fades by a factor of e in each hour, so a limit on a tally
//! allows that much at once, and as much again in each hour.

use std::collections::HashMap;
use std::hash::Hash;

const HOUR_S: u32 = 3600;

/// See the module. Times are in seconds. A key that has been idle for long takes no memory.
#[derive(Debug)]
pub struct Tallies<K> {
    rows: HashMap<K, Tally>,
    /// A tally below this is forgotten.
    negligible: f64,
    /// The size, and the time, at which that is next done.
    tidy_at: (usize, u32),
}

#[derive(Clone, Copy, Debug, Default)]
struct Tally {
    amount: f64,
    as_of: u32,
}

impl Tally {
    fn at(self, now: u32) -> f64 {
        self.amount * (-f64::from(now.saturating_sub(self.as_of)) / f64::from(HOUR_S)).exp()
    }
}

impl<K: Copy + Eq + Hash> Tallies<K> {
    /// For uses of `smallest` or more.
    pub fn new(smallest: u64) -> Self {
        Self { rows: HashMap::new(), negligible: smallest as f64 / 2.0, tidy_at: (0, 0) }
    }

    /// Counts a use.
    pub fn add(&mut self, key: K, amount: u64, now: u32) {
        if self.rows.len() > self.tidy_at.0 || now > self.tidy_at.1 {
            self.rows.retain(|_, tally| tally.at(now) >= self.negligible);
            self.tidy_at = (2 * self.rows.len() + 16, now.saturating_add(HOUR_S));
            self.rows.shrink_to(self.tidy_at.0);
        }
        let tally = self.rows.entry(key).or_default();
        *tally = Tally { amount: tally.at(now) + amount as f64, as_of: tally.as_of.max(now) };
    }

    /// Takes back a use that came to nothing.
    pub fn refund(&mut self, key: &K, amount: u64) {
        if let Some(tally) = self.rows.get_mut(key) {
            tally.amount = (tally.amount - amount as f64).max(0.0);
        }
    }

    /// How many seconds it is until the tally of `key` is at most `level`, unless it is already.
    pub fn wait_s(&self, key: &K, level: u64, now: u32) -> Option<u32> {
        let ratio = self.rows.get(key)?.at(now) / (level as f64).max(self.negligible);
        (ratio > 1.0).then(|| (ratio.ln() * f64::from(HOUR_S)).ceil() as u32)
    }

    /// Every tally, in no order.
    pub fn all(&self, now: u32) -> impl Iterator<Item = (K, u64)> {
        self.rows.iter().map(move |(key, tally)| (*key, tally.at(now) as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_allows_itself_at_once_and_again_in_each_hour() {
        let (mut tallies, mut taken, mut now) = (Tallies::new(1), 0, 0);
        while now <= 3 * HOUR_S {
            if let Some(wait_s) = tallies.wait_s(&(), 99, now) {
                assert!(taken >= 100 && tallies.wait_s(&(), 99, now + wait_s - 1).is_some());
                now += wait_s;
            }
            assert_eq!(tallies.wait_s(&(), 99, now), None);
            tallies.add((), 1, now);
            taken += 1;
        }
        assert!((395..=401).contains(&taken), "{taken}");
    }

    #[test]
    fn only_keys_that_have_long_been_idle_are_forgotten() {
        let mut tallies = Tallies::new(1);
        (0..1000).for_each(|key| tallies.add(key, 1, 0));
        assert_eq!(tallies.all(0).count(), 1000);
        tallies.add(0, 100, 0);
        tallies.add(1, 1, 2 * HOUR_S);
        assert_eq!(tallies.all(2 * HOUR_S).count(), 2);
    }
}

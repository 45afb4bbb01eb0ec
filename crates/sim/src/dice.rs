//! The chances of a run.

use std::ops::Range;
use std::time::Duration;

use guildhall_host::Random;
use guildhall_protocol::SecretKey;
use guildhall_testhost::SeededRandom;

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub struct Dice(SeededRandom);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(SeededRandom::new(seed))
    }

    pub fn within(&self, range: Range<u64>) -> u64 {
        range.start + self.0.below(range.end.saturating_sub(range.start))
    }

    pub fn index(&self, count: usize) -> usize {
        self.0.below(count as u64) as usize
    }

    pub fn one_in(&self, count: u64) -> bool {
        self.0.below(count) == 0
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.index(choices.len())].clone()
    }

    /// Picks in proportion to the weights, of which one at least is not zero.
    pub fn weighted<T: Copy>(&self, choices: &[(T, u64)]) -> T {
        let mut lot = self.0.below(choices.iter().map(|(_, weight)| weight).sum());
        let drawn = choices
            .iter()
            .find(|(_, weight)| lot.checked_sub(*weight).inspect(|rest| lot = *rest).is_none());
        drawn.expect("the lot is below the sum").0
    }

    pub fn key(&self) -> SecretKey {
        let mut seed = [0; 32];
        self.0.fill(&mut seed);
        SecretKey::from_seed(seed)
    }

    pub async fn pause(&self, range_ms: Range<u64>) {
        tokio::time::sleep(ms(self.within(range_ms))).await;
    }
}

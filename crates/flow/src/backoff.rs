//! The one backoff function.

use std::time::Duration;

/// The longest wait after a first failure.
const FIRST: Duration = Duration::from_millis(20);

/// The wait after `failures` in a row, which doubles up to `most`. It is drawn from the whole range
/// by `random`, any uniform number, so that callers who failed together come back apart.
pub fn backoff(failures: u32, most: Duration, random: u64) -> Duration {
    Duration::from_micros(random % (backoff_limit(failures, most).as_micros() as u64 + 1))
}

/// The end of that range. It is the wait itself for a caller who is part of no crowd.
pub fn backoff_limit(failures: u32, most: Duration) -> Duration {
    FIRST.saturating_mul(1 << failures.saturating_sub(1).min(31)).min(most)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waits_fill_a_range_that_doubles_up_to_the_cap() {
        let range = |failures| {
            let waits = (0..=1_000_000).map(|random| backoff(failures, FIRST * 50, random));
            (waits.clone().min().unwrap(), waits.max().unwrap())
        };
        assert_eq!(range(1), (Duration::ZERO, FIRST));
        assert_eq!(range(4), (Duration::ZERO, FIRST * 8));
        assert_eq!(range(u32::MAX), (Duration::ZERO, FIRST * 50));
    }
}

//! Spreads the loading of a large group over the cores. A small one never leaves its caller's thread.

use std::panic::resume_unwind;
use std::thread::{available_parallelism, scope};

/// Fewer rows are not worth a thread.
const ROWS_MIN: usize = 1 << 14;

/// The results of two jobs that go through so many `rows`.
pub fn both<A, B: Send>(
    rows: usize,
    one: impl FnOnce() -> A,
    other: impl FnOnce() -> B + Send,
) -> (A, B) {
    if rows < ROWS_MIN {
        return (one(), other());
    }
    scope(|scope| {
        let other = scope.spawn(other);
        (one(), other.join().unwrap_or_else(|panic| resume_unwind(panic)))
    })
}

/// What `work` makes of each of some runs of `items`, in order.
pub fn runs<T: Sync, U: Send>(rows: usize, items: &[T], work: impl Fn(&[T]) -> U + Sync) -> Vec<U> {
    if rows < ROWS_MIN {
        return vec![work(items)];
    }
    let threads = available_parallelism().map_or(1, usize::from).min(rows / ROWS_MIN);
    scope(|scope| {
        let runs = items.chunks(items.len().div_ceil(threads).max(1));
        let jobs = Vec::from_iter(runs.map(|run| scope.spawn(|| work(run))));
        jobs.into_iter()
            .map(|job| job.join().unwrap_or_else(|panic| resume_unwind(panic)))
            .collect()
    })
}

#[test]
fn runs_cover_all_items_in_order_whatever_their_weight() {
    for (rows, count) in [(0, 0), (0, 5), (9 * ROWS_MIN, 0), (9 * ROWS_MIN, 1), (3 * ROWS_MIN, 100)]
    {
        let items = Vec::from_iter(0..count);
        assert_eq!(runs(rows, &items, <[u32]>::to_vec).concat(), items);
    }
}

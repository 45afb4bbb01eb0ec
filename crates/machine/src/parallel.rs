//! The threads that share the loading of a large group, and the fold of a long import. Small jobs never
//! leave their caller's thread, and no outcome depends on where a job runs.

use std::sync::LazyLock;

use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::panics::{is_panic_contained, marked};

/// Fewer rows are not worth a thread.
const ROWS_MIN: usize = 1 << 12;
/// A request's edits make about sixteen jobs.
const THREADS_MAX: usize = 8;

static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX);
    let pool = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "fold".into());
    pool.build().expect("a few threads can be started")
});

/// See [`guildhall_protocol::Both`].
pub fn join(one: &mut (dyn FnMut() + Send), other: &mut (dyn FnMut() + Send)) {
    both(ROWS_MIN, one, other);
}

/// The results of two jobs that go through so many `rows`.
pub fn both<A: Send, B: Send>(
    rows: usize,
    one: impl FnOnce() -> A + Send,
    other: impl FnOnce() -> B + Send,
) -> (A, B) {
    // A job's panic goes on in its caller.
    let is_contained = is_panic_contained();
    match rows < ROWS_MIN {
        true => (one(), other()),
        false => POOL.join(|| marked(is_contained, one), || marked(is_contained, other)),
    }
}

/// What `work` makes of each of `items`, in order. Together they have so many `rows`.
pub fn map<T: Sync, U: Send>(rows: usize, items: &[T], work: impl Fn(&T) -> U + Sync) -> Vec<U> {
    let is_contained = is_panic_contained();
    let work = |item: &T| marked(is_contained, || work(item));
    match rows < ROWS_MIN {
        true => items.iter().map(work).collect(),
        false => POOL.install(|| items.par_iter().with_max_len(1).map(work).collect()),
    }
}

/// What `work` makes of each of some runs of `rows`, in order.
pub fn runs<T: Sync, U: Send>(rows: &[T], work: impl Fn(&[T]) -> U + Sync) -> Vec<U> {
    map(rows.len(), &Vec::from_iter(rows.chunks(ROWS_MIN)), |run| work(run))
}

/// A stable sort, which works each key out once.
pub fn sort_by_key<T: Send + Sync, K: Ord + Send>(rows: &mut [T], key: impl Fn(&T) -> K + Sync) {
    match rows.len() < ROWS_MIN {
        true => rows.sort_by_cached_key(key),
        false => POOL.install(|| rows.par_sort_by_cached_key(&key)),
    }
}

#[test]
fn a_job_is_contained_just_if_its_caller_is() {
    for is_so in [true, false] {
        let pair = marked(is_so, || both(ROWS_MIN, is_panic_contained, is_panic_contained));
        let each = marked(is_so, || map(ROWS_MIN, &[(); 9], |()| is_panic_contained()));
        assert_eq!((pair, each), ((is_so, is_so), vec![is_so; 9]));
    }
}

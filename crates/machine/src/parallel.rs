//! The threads that share the loading of a large group, and the fold of a long import. Small jobs never
//! leave their caller's thread, and no outcome depends on where a job runs.

use std::sync::LazyLock;

use guildhall_protocol::Share;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::panics::{is_panic_contained, marked};

/// Fewer rows are not worth a thread.
const ROWS_MIN: usize = 1 << 12;
/// So many fit a core's cache while they are unpacked.
const SHARE_ROWS: usize = 1 << 13;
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

/// Those in which so many `rows` are best gone through.
pub fn shares(rows: usize) -> Vec<Share> {
    Share::all(rows / SHARE_ROWS)
}

/// What `work` makes of each of the [`shares`] of a map with so many `rows`.
pub fn map_shares<U: Send>(rows: u64, work: impl Fn(Share) -> U + Sync) -> Vec<U> {
    map(rows as usize, &shares(rows as usize), |share| work(*share))
}

pub fn sort<T: Ord + Send>(rows: &mut [T]) {
    match rows.len() < ROWS_MIN {
        true => rows.sort_unstable(),
        false => POOL.install(|| rows.par_sort_unstable()),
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

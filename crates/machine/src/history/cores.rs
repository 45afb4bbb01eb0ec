//! The threads that share the fold of a long import. No outcome depends on them.

use std::sync::LazyLock;

use rayon::{ThreadPool, ThreadPoolBuilder};

/// A request's edits make about sixteen jobs, and a replica has signatures to check meanwhile.
const THREADS_MAX: usize = 4;

static POOL: LazyLock<ThreadPool> = LazyLock::new(|| {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(THREADS_MAX);
    let pool = ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "fold".into());
    pool.build().expect("a few threads can be started")
});

/// See [`guildhall_protocol::Both`].
pub fn both(one: &mut (dyn FnMut() + Send), other: &mut (dyn FnMut() + Send)) {
    POOL.join(one, other);
}

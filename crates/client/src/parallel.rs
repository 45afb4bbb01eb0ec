//! Spreading one call's work over the runtime's threads.

use futures::future::RemoteHandle;
use futures::{FutureExt, Stream, StreamExt};

/// Runs `job` on a task of its own, until its handle is dropped.
pub(crate) fn spawn<T: Send + 'static>(
    job: impl Future<Output = T> + Send + 'static,
) -> RemoteHandle<T> {
    let (job, outcome) = job.remote_handle();
    tokio::spawn(job);
    outcome
}

/// Runs each job on a task of its own, and yields the results in order.
pub(crate) fn in_parallel<T: Send + 'static>(
    jobs: impl Stream<Item = impl Future<Output = T> + Send + 'static>,
    tasks: usize,
) -> impl Stream<Item = T> {
    jobs.map(spawn).buffered(tasks)
}

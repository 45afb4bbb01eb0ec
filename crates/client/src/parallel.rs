//! Spreading one call's work over the runtime's threads.

use futures::{Stream, StreamExt};
use guildhall_host::Task;
use tokio::sync::oneshot;

/// Runs each job on a task of its own, and yields the results in order.
pub(crate) fn in_parallel<T: Send + 'static>(
    jobs: impl Stream<Item = impl Future<Output = T> + Send + 'static>,
    tasks: usize,
) -> impl Stream<Item = T> {
    let spawn = |job| {
        let (sender, result) = oneshot::channel();
        let task = Task::spawn(async { drop(sender.send(job.await)) });
        async move {
            let _task = task;
            result.await.expect("a task panicked")
        }
    };
    jobs.map(spawn).buffered(tasks)
}

//! Where work runs.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

/// Threads beside the live ones, which `tokio::spawn` reaches.
pub trait Threads: Send + Sync + 'static {
    /// Runs a short job that a commit waits for and that blocks, such as an fsync.
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>);

    /// Runs a short blocking read that a request waits for. Callers decide how many of these there
    /// are, so they must never queue ahead of [`Threads::spawn_blocking`].
    fn spawn_read(&self, job: Box<dyn FnOnce() + Send>) {
        self.spawn_blocking(job);
    }

    /// Runs a long blocking job that writers may come to wait for, such as a checkpoint or a part
    /// of a copy. A few threads take these in turn, at the live threads' priority.
    fn spawn_bulk(&self, job: Box<dyn FnOnce() + Send>);

    /// Runs a long blocking job that no request waits for, at low priority.
    fn spawn_background(&self, job: Box<dyn FnOnce() + Send>);

    /// Runs a task on the history lane's low-priority threads, where it may read the disk.
    fn spawn_history(&self, task: BoxFuture<'static, ()>) -> JoinHandle<()>;

    /// Runs a task on the log lane's one thread, as it does whatever the task spawns. A commit
    /// passes through many short tasks, which there wake no other thread and wait behind no request.
    fn spawn_log(&self, task: BoxFuture<'static, ()>) -> JoinHandle<()> {
        tokio::spawn(task)
    }

    /// Runs a task on the copy lane's threads, as it does whatever the task spawns. A copy's window
    /// goes by how soon it hears of acknowledgements, which there wait behind no request.
    fn spawn_copy(&self, task: BoxFuture<'static, ()>) -> JoinHandle<()> {
        tokio::spawn(task)
    }

    /// Runs a lasting task on a thread of its own. What it spawns runs on the live threads.
    fn spawn_alone(&self, task: BoxFuture<'static, ()>) -> JoinHandle<()> {
        tokio::spawn(task)
    }

    /// Ends `wait` after it is first polled. The runtime's own timers are up to two milliseconds late.
    fn sleep_precisely(&self, wait: Duration) -> BoxFuture<'static, ()> {
        Box::pin(async move { tokio::time::sleep(wait).await })
    }
}

impl dyn Threads {
    /// Awaits the result of [`Threads::spawn_blocking`].
    pub async fn blocking<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        result_of(job, |job| self.spawn_blocking(job)).await
    }

    /// Awaits the result of [`Threads::spawn_read`]. Dropping the future cancels a job that has not begun.
    pub async fn read<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (sender, result) = oneshot::channel();
        self.spawn_read(Box::new(move || {
            if !sender.is_closed() {
                drop(sender.send(job()));
            }
        }));
        finished(result).await
    }

    /// Awaits the result of [`Threads::spawn_bulk`].
    pub async fn bulk<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        result_of(job, |job| self.spawn_bulk(job)).await
    }

    /// The same for a job that changes nothing. Dropping the future frees one that has not begun, with
    /// all that it holds, however long the queue is.
    pub async fn bulk_read<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, result) = oneshot::channel();
        let awaited = Arc::new(Mutex::new(Some(job)));
        let queued = Arc::downgrade(&awaited);
        self.spawn_bulk(Box::new(move || {
            if let Some(job) = queued.upgrade().and_then(|job| job.lock().ok()?.take()) {
                drop(sender.send(job()));
            }
        }));
        finished(result).await
    }

    /// Awaits the result of [`Threads::spawn_background`].
    pub async fn background<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        result_of(job, |job| self.spawn_background(job)).await
    }

    /// Awaits the result of [`Threads::spawn_history`]. Dropping the future cancels the task.
    pub async fn history<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        output_of(task, |task| self.spawn_history(task)).await
    }

    /// The same for [`Threads::spawn_copy`].
    pub async fn copy<T: Send + 'static>(
        &self,
        task: impl Future<Output = T> + Send + 'static,
    ) -> T {
        output_of(task, |task| self.spawn_copy(task)).await
    }
}

async fn output_of<T: Send + 'static>(
    task: impl Future<Output = T> + Send + 'static,
    spawn: impl FnOnce(BoxFuture<'static, ()>) -> JoinHandle<()>,
) -> T {
    let (sender, result) = oneshot::channel();
    let _task = Task(spawn(Box::pin(async { drop(sender.send(task.await)) })));
    finished(result).await
}

async fn result_of<T: Send + 'static>(
    job: impl FnOnce() -> T + Send + 'static,
    spawn: impl FnOnce(Box<dyn FnOnce() + Send>),
) -> T {
    let (sender, result) = oneshot::channel();
    spawn(Box::new(move || drop(sender.send(job()))));
    finished(result).await
}

/// A job vanishes only while the process ends, by a panic or a shutdown.
async fn finished<T>(result: oneshot::Receiver<T>) -> T {
    match result.await {
        Ok(value) => value,
        Err(_) => std::future::pending().await,
    }
}

/// Runs everything on the current runtime, in a repeatable order. For tests and simulations.
pub struct InlineThreads;

impl Threads for InlineThreads {
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        tokio::spawn(async { job() });
    }

    fn spawn_bulk(&self, job: Box<dyn FnOnce() + Send>) {
        self.spawn_blocking(job);
    }

    fn spawn_background(&self, job: Box<dyn FnOnce() + Send>) {
        self.spawn_blocking(job);
    }

    fn spawn_history(&self, task: BoxFuture<'static, ()>) -> JoinHandle<()> {
        tokio::spawn(task)
    }
}

/// A spawned task that is cancelled when its owner drops it.
pub struct Task(pub JoinHandle<()>);

impl Task {
    /// Spawns `task` on the current runtime.
    pub fn spawn(task: impl Future<Output = ()> + Send + 'static) -> Self {
        Self(tokio::spawn(task))
    }
}

impl Drop for Task {
    fn drop(&mut self) {
        self.0.abort();
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_bulk_read_that_nobody_awaits_any_more_holds_nothing() {
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
            let (threads, view): (&dyn Threads, _) = (&InlineThreads, Arc::new(7));
            let read = |view: Arc<u8>| threads.bulk_read(move || *view);
            assert_eq!(read(view.clone()).now_or_never(), None);
            assert_eq!(Arc::strong_count(&view), 1);
            assert_eq!(read(view).await, 7);
        });
    }

    #[test]
    fn a_read_that_nobody_awaits_any_more_is_not_begun() {
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(async {
            let (threads, reads): (&dyn Threads, _) =
                (&InlineThreads, Arc::new(AtomicUsize::new(0)));
            let read = |reads: Arc<AtomicUsize>| threads.read(move || reads.fetch_add(1, Relaxed));
            assert_eq!(read(reads.clone()).now_or_never(), None);
            assert_eq!(read(reads).await, 0);
        });
    }
}

//! Runs the history lane's tasks on processor time that nothing else wants, while there is any.
//!
//! A thread that is merely nice keeps its core for a while after a live thread wakes, and a join
//! wakes many times. A thread in Linux's idle class gives way at once, but a full machine starves
//! it, and it cannot leave that class. So the tasks belong to the nice threads, with their sockets
//! and timers, and are only lent to idle ones.

use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::task::Poll;
use std::time::Duration;

use futures::future::BoxFuture;
use guildhall_host::Task;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// The idle threads are starved if, for this long, they have work and do less than `POLLS_MIN`.
const CHECK: Duration = Duration::from_millis(100);
const POLLS_MIN: u32 = 20;
/// How long tasks then stay with the nice threads. It doubles while the machine stays full.
const RECALL_MIN: Duration = Duration::from_secs(1);
const RECALL_MAX: Duration = Duration::from_secs(16);
const POLL_END_PAUSE: Duration = Duration::from_millis(5);

pub(crate) struct Spare {
    idle: Handle,
    is_starved: watch::Sender<bool>,
    polls: AtomicU32,
}

impl Spare {
    /// Watches `idle` from `nice`, for as long as that runs.
    pub(crate) fn start(nice: &Handle, idle: Handle) -> Arc<Self> {
        let spare = Arc::new(Self { idle, is_starved: watch::Sender::new(false), polls: 0.into() });
        nice.spawn(spare.clone().watch());
        spare
    }

    async fn watch(self: Arc<Self>) {
        let mut recall = RECALL_MIN;
        loop {
            let began = Instant::now();
            while self.keeps_up().await {}
            if began.elapsed() > RECALL_MAX {
                recall = RECALL_MIN;
            }
            self.is_starved.send_replace(true);
            sleep(recall).await;
            self.is_starved.send_replace(false);
            recall = (recall * 2).min(RECALL_MAX);
        }
    }

    async fn keeps_up(&self) -> bool {
        self.polls.store(0, Ordering::Relaxed);
        let probe = Task(self.idle.spawn(async {}));
        sleep(CHECK).await;
        probe.0.is_finished() || self.polls.load(Ordering::Relaxed) >= POLLS_MIN
    }

    /// Runs `task` to its end. Must itself run on the nice threads.
    pub(crate) async fn run(self: Arc<Self>, task: BoxFuture<'static, ()>) {
        let (mut is_starved, mut task) = (self.is_starved.subscribe(), task);
        loop {
            tokio::select! {
                biased;
                _ = is_starved.wait_for(|is_starved| !is_starved) => {}
                () = &mut task => return,
            }
            let lent = Arc::new(Mutex::new(Some(task)));
            let mut loan = Task(self.idle.spawn(self.clone().poll_lent(lent.clone())));
            tokio::select! {
                biased;
                _ = &mut loan.0 => return,
                _ = is_starved.wait_for(|is_starved| *is_starved) => {}
            }
            // A poll that has begun must end on its own thread.
            let back = loop {
                if let Some(back) = lent.try_lock().map(|mut lent| lent.take()) {
                    break back;
                }
                sleep(POLL_END_PAUSE).await;
            };
            let Some(back) = back else { return };
            task = back;
        }
    }

    /// Ends when the task has, or has been taken back.
    fn poll_lent(
        self: Arc<Self>,
        lent: Arc<Mutex<Option<BoxFuture<'static, ()>>>>,
    ) -> impl Future<Output = ()> {
        let nice = Handle::current();
        poll_fn(move |context| {
            self.polls.fetch_add(1, Ordering::Relaxed);
            let (_nice, mut lent) = (nice.enter(), lent.lock());
            // Taken out meanwhile, so that a task that panics is never polled again.
            let Some(mut task) = lent.take() else { return Poll::Ready(()) };
            let polled = task.as_mut().poll(context);
            *lent = polled.is_pending().then_some(task);
            polled
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::runtime::Builder;
    use tokio::sync::mpsc;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_task_goes_on_while_the_idle_threads_are_starved_and_then_returns_to_them() {
        let idle =
            Builder::new_multi_thread().worker_threads(1).thread_name("idle").build().unwrap();
        let spare = Spare::start(&Handle::current(), idle.handle().clone());
        let (sender, mut on_idle) = mpsc::channel(1);
        let _task = Task::spawn(spare.run(Box::pin(async move {
            while sender.send(std::thread::current().name() == Some("idle")).await.is_ok() {
                sleep(Duration::from_millis(1)).await;
            }
        })));
        let mut until = async |wanted| {
            let seen = async { while on_idle.recv().await.unwrap() != wanted {} };
            timeout(Duration::from_secs(60), seen).await.unwrap();
        };
        until(true).await;
        let (release, held) = std::sync::mpsc::channel::<()>();
        idle.spawn(async move { held.recv() });
        until(false).await;
        drop(release);
        until(true).await;
        idle.shutdown_background();
    }
}

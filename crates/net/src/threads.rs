//! The operating system's threads.

use std::cell::Cell;
use std::num::NonZero;
use std::sync::{Arc, OnceLock};
#[cfg(target_os = "linux")]
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use guildhall_host::{OpenFiles, Threads};
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::task::JoinHandle;

use crate::spare::Spare;

const HISTORY_THREADS_MAX: usize = 8;
const COPY_THREADS_MAX: usize = 4;
const BULK_THREADS_MAX: usize = 8;
const BACKGROUND_THREADS_MAX: usize = 4;

thread_local! {
    static IS_LOW_PRIORITY: Cell<bool> = const { Cell::new(false) };
}

/// Thread pools that start when they are first used. On Linux, history and background threads
/// get about a tenth of a core that a live thread wants too.
pub struct SystemThreads {
    live: Handle,
    cores: usize,
    history: OnceLock<Runtime>,
    log: OnceLock<Runtime>,
    copy: OnceLock<Runtime>,
    /// Threads that history tasks are lent to, if this is a server.
    idle: Option<OnceLock<(Runtime, Arc<Spare>)>>,
    /// Of these three, only the pools for blocking jobs are used.
    reads: OnceLock<Runtime>,
    bulk: OnceLock<Runtime>,
    background: OnceLock<Runtime>,
}

impl SystemThreads {
    /// Pools sized for the cores that this process may use, beside the current runtime.
    ///
    /// # Panics
    /// Outside a tokio runtime.
    #[expect(clippy::new_without_default, reason = "it depends on the current runtime")]
    pub fn new() -> Self {
        Self::with_cores(std::thread::available_parallelism().map_or(1, NonZero::get))
    }

    /// Like [`SystemThreads::new`], for a process that should use only `cores` cores.
    pub fn with_cores(cores: usize) -> Self {
        let (history, log, copy, reads, bulk, background) = Default::default();
        Self {
            live: Handle::current(),
            cores,
            history,
            log,
            copy,
            idle: None,
            reads,
            bulk,
            background,
        }
    }

    /// For a server, whose pages must not slow its joins: on Linux, history tasks give way to any
    /// other thread at once, unless that starves them.
    pub fn serving(mut self) -> Self {
        self.idle = cfg!(target_os = "linux").then(OnceLock::new);
        self
    }

    fn spawn_from_live(&self, pool: &Handle, job: Box<dyn FnOnce() + Send>) {
        // A new thread inherits its creator's priority for good, so a live thread must create it.
        if IS_LOW_PRIORITY.get() {
            let pool = pool.clone();
            self.live.spawn(async move { drop(pool.spawn_blocking(job)) });
        } else {
            pool.spawn_blocking(job);
        }
    }
}

impl Threads for SystemThreads {
    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        self.spawn_from_live(&self.live, job);
    }

    fn spawn_read(&self, job: Box<dyn FnOnce() + Send>) {
        let pool = self.reads.get_or_init(|| {
            let count = OpenFiles::of_process().readers();
            start(Builder::new_current_thread().max_blocking_threads(count), "read")
        });
        self.spawn_from_live(pool.handle(), job);
    }

    fn spawn_bulk(&self, job: Box<dyn FnOnce() + Send>) {
        let pool = self.bulk.get_or_init(|| {
            // One more than the cores, because a checkpoint may be waiting for the disk.
            let count = (self.cores + 1).min(BULK_THREADS_MAX);
            start(Builder::new_current_thread().max_blocking_threads(count), "bulk")
        });
        self.spawn_from_live(pool.handle(), job);
    }

    fn spawn_background(&self, job: Box<dyn FnOnce() + Send>) {
        let pool = self.background.get_or_init(|| {
            let count = self.cores.clamp(2, BACKGROUND_THREADS_MAX);
            start_low(Builder::new_current_thread().max_blocking_threads(count), "background")
        });
        self.spawn_from_live(pool.handle(), job);
    }

    fn spawn_history(&self, task: BoxFuture<'static, ()>) -> JoinHandle<()> {
        // Two at least, because one may be waiting for the disk.
        let count = self.cores.clamp(2, HISTORY_THREADS_MAX);
        let pool = self.history.get_or_init(|| {
            start_low(Builder::new_multi_thread().worker_threads(count).enable_all(), "history")
        });
        let Some(idle) = &self.idle else { return pool.spawn(task) };
        let (_, spare) = idle.get_or_init(|| {
            let mut builder = Builder::new_multi_thread();
            let idle = start(builder.worker_threads(count).on_thread_start(become_idle), "idle");
            let spare = Spare::start(pool.handle(), idle.handle().clone());
            (idle, spare)
        });
        pool.spawn(spare.clone().run(task))
    }

    fn spawn_log(&self, task: BoxFuture<'static, ()>) -> JoinHandle<()> {
        let start = || start(Builder::new_multi_thread().worker_threads(1).enable_all(), "log");
        self.log.get_or_init(start).spawn(task)
    }

    fn spawn_copy(&self, task: BoxFuture<'static, ()>) -> JoinHandle<()> {
        let count = self.cores.min(COPY_THREADS_MAX);
        let start =
            || start(Builder::new_multi_thread().worker_threads(count).enable_all(), "copy");
        match self.copy.get() {
            // New threads would inherit this one's priority.
            None if IS_LOW_PRIORITY.get() => self.live.spawn(task),
            _ => self.copy.get_or_init(start).spawn(task),
        }
    }

    fn spawn_alone(&self, task: BoxFuture<'static, ()>) -> JoinHandle<()> {
        let (live, (task, result)) = (self.live.clone(), task.remote_handle());
        let thread = std::thread::Builder::new().name("apply".into());
        thread.spawn(move || live.block_on(task)).expect("the system has no room for a thread");
        self.live.spawn(result)
    }

    #[cfg(target_os = "linux")]
    fn sleep_precisely(&self, wait: Duration) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            // A process that is out of files still has the runtime's timers.
            if wait.is_zero() || kernel_timer(wait).await.is_err() {
                tokio::time::sleep(wait).await;
            }
        })
    }
}

#[cfg(target_os = "linux")]
async fn kernel_timer(wait: Duration) -> std::io::Result<()> {
    use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags};
    use tokio::io::{Interest, unix::AsyncFd};
    let timer = time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
    let it_value = wait.try_into().map_err(std::io::Error::other)?;
    let once = Itimerspec { it_value, it_interval: <_>::default() };
    time::timerfd_settime(&timer, TimerfdTimerFlags::empty(), &once)?;
    // SAFETY: `timer` owns its descriptor, and nothing else can close or replace it.
    #[allow(unsafe_code, reason = "the runtime has no safe way to watch a descriptor")]
    let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
    timer.readable().await.map(drop)
}

impl Drop for SystemThreads {
    fn drop(&mut self) {
        // The last owner may be a task, which must not wait for threads to end.
        let idle = self.idle.take().and_then(OnceLock::into_inner).map(|(idle, _)| idle);
        let pools = [
            self.history.take(),
            self.log.take(),
            self.copy.take(),
            idle,
            self.reads.take(),
            self.bulk.take(),
            self.background.take(),
        ];
        pools.into_iter().flatten().for_each(Runtime::shutdown_background);
    }
}

pub(crate) fn start(builder: &mut Builder, name: &str) -> Runtime {
    builder.thread_name(name).build().expect("the system has no room for another thread pool")
}

fn start_low(builder: &mut Builder, name: &str) -> Runtime {
    start(builder.on_thread_start(lower_priority), name)
}

fn become_idle() {
    IS_LOW_PRIORITY.set(true);
    #[cfg(target_os = "linux")]
    {
        use thread_priority::{NormalThreadSchedulePolicy, ThreadPriority, ThreadSchedulePolicy};
        let idle = ThreadSchedulePolicy::Normal(NormalThreadSchedulePolicy::Idle);
        let thread = thread_priority::thread_native_id();
        // It goes on to set a niceness, which may be refused, and means nothing in this class.
        let _ = thread_priority::set_thread_priority_and_policy(thread, ThreadPriority::Min, idle);
        if thread_priority::thread_schedule_policy() != Ok(idle) {
            tracing::warn!("cannot put a thread in the idle class");
            lower_priority();
        }
    }
}

fn lower_priority() {
    IS_LOW_PRIORITY.set(true);
    // The lowest priority would starve a reader, and whoever waits for a lock that it holds.
    lower_priority_by(10);
}

#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub(crate) fn lower_priority_by(niceness: i32) {
    // Elsewhere, niceness belongs to the whole process.
    #[cfg(target_os = "linux")]
    {
        use rustix::process::{getpid, getpriority_process, setpriority_process};
        let lowered = getpriority_process(Some(getpid()))
            .and_then(|live| setpriority_process(Some(rustix::thread::gettid()), live + niceness));
        if let Err(error) = lowered {
            tracing::warn!(%error, "cannot lower a thread's priority");
        }
    }
}

//! What the program sets up about its own process: panics, threads, logs and signals.

use std::num::NonZero;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;
use std::time::Duration;

use guildhall_host::tight_data_limit_bytes;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::prelude::*;

use crate::failure::{Failure, OrFail, Outcome};

/// Filters the log.
pub const LOG_VARIABLE: &str = "GUILDHALL_LOG";
/// Sizes the thread pools.
pub const THREADS_VARIABLE: &str = "TOKIO_WORKER_THREADS";
/// The lines that wait for whoever reads the log. Any more are dropped.
const LOG_LINES_MAX: usize = 8192;
/// How long a process that is ending waits for someone to read why.
pub const LAST_WORDS: Duration = Duration::from_secs(2);

/// A panic means a broken invariant. A replica that ran on without one of its tasks could look
/// healthy and never commit again, whereas its peers take over from one that has ended.
pub fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if guildhall_server::is_panic_contained() {
            // The log has it, and never waits for its reader.
            return tracing::error!("{panic}");
        }
        end_soon(|| std::process::abort());
        report(panic);
        std::process::abort();
    }));
}

/// Calls `end` unless the process has ended by then, as it has if its output is being read.
pub fn end_soon(end: impl FnOnce() + Send + 'static) {
    drop(std::thread::Builder::new().spawn(|| {
        std::thread::sleep(LAST_WORDS);
        end();
    }));
}

/// How many cores the process should use: what it was told, or what its affinity and cgroup allow,
/// and a limit on data leaves stacks for.
pub fn cores() -> Outcome<usize> {
    const DATA_BYTES_PER_CORE: u64 = 256 << 20;
    let Ok(told) = std::env::var(THREADS_VARIABLE) else {
        let allowed = std::thread::available_parallelism().map_or(1, NonZero::get);
        let fitting = tight_data_limit_bytes().map(|it| it.div_ceil(DATA_BYTES_PER_CORE) as usize);
        return Ok(fitting.map_or(allowed, |fitting| fitting.min(allowed)));
    };
    let wrong = |_| Failure::usage(format!("{THREADS_VARIABLE} is {told:?}, not a number from 1"));
    told.trim().parse().map(NonZero::get).map_err(wrong)
}

/// mimalloc keeps freed pages for a second, which under long messages is twice what is in use. A
/// server with little memory to spare has it keep them for less.
#[allow(unsafe_code, reason = "the allocator has no safe interface")]
pub fn fit_allocator(memory_bytes: u64) {
    /// `mi_option_purge_delay`, which the crate does not name.
    const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
    const SPARE_BYTES_PER_MS: u64 = 4 << 20;
    let delay_ms =
        memory_bytes.saturating_sub(guildhall_host::MEMORY_BYTES_MIN) / SPARE_BYTES_PER_MS;
    // SAFETY: it stores one word, which any thread may read as the old delay or the new.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY, delay_ms.min(1000) as _) }
}

/// The live threads.
pub fn runtime(threads: usize) -> Outcome<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(threads).thread_name("live").enable_all().build().cannot("start threads")
}

/// For a command that makes a few requests, which would take less time than starting threads.
pub fn single_thread() -> Outcome<Runtime> {
    Builder::new_current_thread().enable_all().build().cannot("start the runtime")
}

/// Sends logs to standard error, filtered by `GUILDHALL_LOG` or else by `default`. One thread
/// writes them, so nothing else waits for their reader. Dropping the result writes what is left.
pub fn start_logging(default: &str) -> Outcome<WorkerGuard> {
    let wanted = std::env::var(LOG_VARIABLE).unwrap_or_else(|_| default.into());
    let filter = EnvFilter::try_new(wanted).cannot(format_args!("read {LOG_VARIABLE}"))?;
    // Libraries' lines print log entries, with messages and keys, and come at a stranger's will.
    let own = tracing_subscriber::filter::filter_fn(|line| line.target().starts_with("guildhall"));
    let queue = NonBlockingBuilder::default().lossy(true).buffered_lines_limit(LOG_LINES_MAX);
    let (queue, writer) = queue.thread_name("log-output").finish(std::io::stderr());
    let lines = tracing_subscriber::fmt::layer().with_ansi(false).with_writer(queue);
    tracing_subscriber::registry().with(own).with(filter).with(lines).init();
    Ok(writer)
}

/// The signals that ask a program to end. They are caught from the moment this is made.
pub struct Stop(Vec<Signal>);

impl Stop {
    /// Starts catching SIGINT, SIGTERM, and SIGHUP unless that is ignored, as under `nohup`.
    pub fn catch() -> Outcome<Self> {
        let hangup = Some(SignalKind::hangup()).filter(|kind| !is_ignored(*kind));
        let kinds = [SignalKind::interrupt(), SignalKind::terminate()].into_iter().chain(hangup);
        kinds.map(signal).collect::<Result<_, _>>().cannot("catch signals").map(Self)
    }

    /// Waits for the next one.
    pub async fn requested(&mut self) {
        std::future::poll_fn(|context| {
            let has_come = self.0.iter_mut().any(|signal| signal.poll_recv(context).is_ready());
            if has_come { Poll::Ready(()) } else { Poll::Pending }
        })
        .await
    }
}

#[allow(unsafe_code, reason = "no safe call reads a signal's action without setting it")]
fn is_ignored(kind: SignalKind) -> bool {
    // SAFETY: zeros are a valid `sigaction`, and with no new action the call only fills that in.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(kind.as_raw_value(), std::ptr::null(), &mut action);
        action.sa_sigaction == libc::SIG_IGN
    }
}

/// Puts Ctrl-Z off for as long as any of these lives.
pub struct Unstoppable(());

/// How many there are, and what SIGTSTP did before the first.
static UNSTOPPABLE: Mutex<(usize, libc::sighandler_t)> = Mutex::new((0, libc::SIG_DFL));
static IS_STOP_OWED: AtomicBool = AtomicBool::new(false);

extern "C" fn owe_stop(_: libc::c_int) {
    IS_STOP_OWED.store(true, Ordering::SeqCst);
}

impl Unstoppable {
    /// See the type.
    #[allow(unsafe_code, reason = "no safe call gives a signal its former action back")]
    pub fn begin() -> Self {
        let (count, former) = &mut *UNSTOPPABLE.lock();
        if *count == 0 {
            // SAFETY: the handler only stores to an atomic.
            *former =
                unsafe { libc::signal(libc::SIGTSTP, owe_stop as *const () as libc::sighandler_t) };
        }
        *count += 1;
        Self(())
    }
}

impl Drop for Unstoppable {
    #[allow(unsafe_code, reason = "no safe call gives a signal its former action back")]
    fn drop(&mut self) {
        let (count, former) = &mut *UNSTOPPABLE.lock();
        *count -= 1;
        if *count == 0 {
            // SAFETY: it is the action that the process began with, so the default or to ignore.
            unsafe { libc::signal(libc::SIGTSTP, *former) };
            if IS_STOP_OWED.swap(false, Ordering::SeqCst) {
                let _ = rustix::process::kill_process(
                    rustix::process::getpid(),
                    rustix::process::Signal::TSTP,
                );
            }
        }
    }
}

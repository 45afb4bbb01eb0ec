//! The library's own threads, so that no check of signatures runs on an application's.

use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::Duration;

use tokio::runtime::{Builder, EnterGuard, Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;

use crate::error::{GuildhallError, Result};

/// How long an ending program waits for a store that blocks.
const STORE_WAIT: Duration = Duration::from_secs(30);

const FORKED: &str = "this process was forked after the library had started its threads, and has none of \
                      them; make the first `Client` after the fork, or start workers by `spawn`";
const ENDED: &str = "the library has been shut down, since the program is ending";

struct Threads {
    /// The process that has them.
    process: u32,
    handle: Handle,
    runtime: Mutex<Option<Runtime>>,
}

static THREADS: OnceLock<Threads> = OnceLock::new();

fn start() -> Threads {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(2).thread_name("guildhall").enable_all();
    let runtime = builder.build().expect("threads start");
    let (process, handle) = (std::process::id(), runtime.handle().clone());
    Threads { process, handle, runtime: Some(runtime).into() }
}

fn handle() -> Result<&'static Handle> {
    let threads = THREADS.get_or_init(start);
    let is_here = threads.process == std::process::id();
    is_here.then_some(&threads.handle).ok_or(GuildhallError::Failed(FORKED.into()))
}

/// For a call that does not wait, but may start a task.
pub fn enter() -> Result<EnterGuard<'static>> {
    handle().map(Handle::enter)
}

/// Does `work` there, until the caller gives up. A panic reaches the caller as an exception.
pub async fn run<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> Result<T> {
    AbortOnDropHandle::new(handle()?.spawn(work)).await.map_err(|error| {
        match error.try_into_panic() {
            Ok(panic) => std::panic::resume_unwind(panic),
            Err(_) => GuildhallError::Failed(ENDED.into()),
        }
    })
}

/// Ends the library's threads, once the calls of stores that are under way have returned. Later calls
/// fail. Python's package does this at exit, since the interpreter aborts if a thread then calls into it.
#[uniffi::export]
pub fn shut_down() {
    let own = THREADS.get().filter(|it| it.process == std::process::id());
    let take = |it: &Threads| it.runtime.lock().unwrap_or_else(PoisonError::into_inner).take();
    own.and_then(take).into_iter().for_each(|runtime| runtime.shutdown_timeout(STORE_WAIT));
}

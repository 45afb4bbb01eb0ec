//! The library's own threads, so that no check of signatures runs on an application's.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};
use tokio_util::task::AbortOnDropHandle;

pub static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(2).thread_name("guildhall").enable_all().build().expect("threads start")
});

/// Does `work` there, until the caller gives up. A panic reaches the caller as an exception.
pub async fn run<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    let outcome = AbortOnDropHandle::new(RUNTIME.spawn(work)).await;
    outcome.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

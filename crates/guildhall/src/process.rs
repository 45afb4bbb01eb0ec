//! What the program sets up about its own process: panics, threads, logs and signals.

use std::num::NonZero;

use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::prelude::*;

use crate::failure::{Failure, OrFail, Outcome};

/// Filters the log.
pub const LOG_VARIABLE: &str = "GUILDHALL_LOG";
/// Sizes the thread pools.
pub const THREADS_VARIABLE: &str = "TOKIO_WORKER_THREADS";

/// A panic means a broken invariant. A replica that ran on without one of its tasks could look
/// healthy and never commit again, whereas its peers take over from one that has ended.
pub fn abort_on_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        std::process::abort();
    }));
}

/// How many cores the process should use: what it was told, or what its affinity and cgroup allow.
pub fn cores() -> Outcome<usize> {
    let Ok(told) = std::env::var(THREADS_VARIABLE) else {
        return Ok(std::thread::available_parallelism().map_or(1, NonZero::get));
    };
    let wrong = |_| Failure::usage(format!("{THREADS_VARIABLE} is {told:?}, not a number from 1"));
    told.trim().parse().map(NonZero::get).map_err(wrong)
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

/// Sends logs to standard error, filtered by `GUILDHALL_LOG` or else by `default`.
pub fn start_logging(default: &str) -> Outcome {
    let wanted = std::env::var(LOG_VARIABLE).unwrap_or_else(|_| default.into());
    // The Raft library's lines print log entries, which hold messages and tenure keys.
    let filter = EnvFilter::try_new(wanted).cannot(format_args!("read {LOG_VARIABLE}"))?;
    let private =
        tracing_subscriber::filter::filter_fn(|line| !line.target().starts_with("openraft"));
    let lines = tracing_subscriber::fmt::layer().with_writer(std::io::stderr);
    tracing_subscriber::registry().with(private).with(filter).with(lines).init();
    Ok(())
}

/// The signals that ask a program to end. They are caught from the moment this is made.
pub struct Stop([Signal; 2]);

impl Stop {
    /// Starts catching SIGINT and SIGTERM.
    pub fn catch() -> Outcome<Self> {
        let catch = |kind| signal(kind).cannot("catch signals");
        Ok(Self([catch(SignalKind::interrupt())?, catch(SignalKind::terminate())?]))
    }

    /// Waits for the next one.
    pub async fn requested(&mut self) {
        let [interrupt, terminate] = &mut self.0;
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
}

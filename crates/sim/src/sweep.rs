//! Many seeds at once.

use std::ops::Range;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::{Report, Rule, Violation, run_with};

/// A seed takes about a second. One that takes this long has a task that spins. Waiting for a processor
/// does not count.
const SPIN_LIMIT: Duration = Duration::from_secs(180);

/// Runs `seeds` on `threads` threads, and passes each report to `each` as it comes.
pub fn sweep(
    seeds: Range<u64>,
    focus: Option<&str>,
    threads: usize,
    each: impl FnMut(u64, Report) + Send,
) {
    let (seeds, each) = (Mutex::new(seeds), Mutex::new(each));
    let next = || seeds.lock().next();
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next() {
                    let report = run_watched(seed, focus.map(String::from));
                    each.lock()(seed, report);
                }
            });
        }
    });
}

/// A thread that spins cannot be stopped, and is left behind.
fn run_watched(seed: u64, focus: Option<String>) -> Report {
    let (sender, receiver) = mpsc::channel();
    let runner = thread::Builder::new().name(format!("seed {seed}")).stack_size(8 << 20);
    let (tell_place, place) = mpsc::channel();
    let run = move || {
        _ = tell_place.send(std::fs::canonicalize("/proc/thread-self"));
        sender.send(run_with(seed, focus.as_deref()))
    };
    runner.spawn(run).expect("a thread can be started");
    let (began, place) = (Instant::now(), place.recv().ok().and_then(Result::ok));
    let left = || {
        let queued = place.as_deref().and_then(time_in_queue).unwrap_or_default();
        (SPIN_LIMIT + queued).saturating_sub(began.elapsed())
    };
    let ending = loop {
        match receiver.recv_timeout(left()) {
            Err(RecvTimeoutError::Timeout) if !left().is_zero() => {}
            ending => break ending,
        }
    };
    ending.unwrap_or_else(|error| {
        let detail = match error {
            RecvTimeoutError::Timeout => format!("the run did not end in {SPIN_LIMIT:?}"),
            RecvTimeoutError::Disconnected => "the run ended without a report".into(),
        };
        Report { violations: vec![Violation { rule: Rule::Sound, detail }], ..Report::default() }
    })
}

/// How long the thread at `place` in `/proc` has waited for a processor.
fn time_in_queue(place: &Path) -> Option<Duration> {
    let figures = std::fs::read_to_string(place.join("schedstat")).ok()?;
    figures.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

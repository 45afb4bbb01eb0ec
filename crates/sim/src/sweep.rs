//! Many seeds at once.

use std::ops::Range;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;

use crate::{Report, Rule, Violation, run_with};

/// A seed takes about a second. One that takes this long has a task that spins.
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
    runner
        .spawn(move || sender.send(run_with(seed, focus.as_deref())))
        .expect("a thread can be started");
    receiver.recv_timeout(SPIN_LIMIT).unwrap_or_else(|error| {
        let detail = match error {
            RecvTimeoutError::Timeout => format!("the run did not end in {SPIN_LIMIT:?}"),
            RecvTimeoutError::Disconnected => "the run ended without a report".into(),
        };
        Report { violations: vec![Violation { rule: Rule::Sound, detail }], ..Report::default() }
    })
}

//! How long to wait before trying again.

use std::time::Duration;

use tokio::time::Instant;

/// Longer than an election or a handoff's pause.
const BRIEF: Duration = Duration::from_secs(2);
const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(15);

/// The wait before another try, after `elapsed` of trying. It delays the end of an election by an
/// eighth at most. In a longer outage it grows faster, since everyone who waits is trying, and
/// their tries alone could keep a server's link full.
pub(crate) fn retry_pause(elapsed: Duration) -> Duration {
    (elapsed / 8).max(elapsed.saturating_sub(BRIEF) / 2).clamp(PAUSE_MIN, PAUSE_MAX)
}

/// A run of failures with no answer between. All of a group's requests share it, or each new one
/// would begin with quick tries again.
#[derive(Default)]
pub(crate) struct Outage {
    /// When the run began, and its last failure.
    run: Option<(Instant, Instant)>,
    answered_at: Option<Instant>,
}

impl Outage {
    /// Notes a failure of a request that `began` then. Returns how long it has lasted, or the
    /// outage if that is longer.
    pub fn failed(&mut self, began: Instant) -> Duration {
        let is_current = |(since, last): &(Instant, Instant)| {
            began < *last + BRIEF + retry_pause(*last - *since) * 2
        };
        let start = self.answered_at.map_or(began, |answered_at| answered_at.max(began));
        let since = self.run.filter(is_current).map_or(start, |(since, _)| since.min(start));
        self.run = Some((since, Instant::now()));
        since.min(began).elapsed()
    }

    pub fn end(&mut self) {
        (self.run, self.answered_at) = (None, Some(Instant::now()));
    }
}
